# Decompressing gzip uploads

## The problem

A crawler sends whole pages, and most of them have not changed. On pages from the open web, receiving the upload was 70% of the cost of a
refresh in 0.1, and an independent profile put 57% of that in the JDK's zlib. Clients that can use zstd avoid this cost,
but gzip is what most crawlers already write.

## The options

The figures are CPU seconds for each GB of decompressed lines. Each is the median of 11 passes on a busy machine, with the decoders taking turns.

| input | the JDK's zlib | our decoder | libdeflate (jlibdeflate 0.1.0) |
| --- | --- | --- | --- |
| synthetic pages, gzip level 1 | 2.78 | 1.58 | 0.98 |
| synthetic pages, level 6 | 2.78 | 1.67 | 1.13 |
| saved web pages, level 1 | 2.10 | 1.27 | 0.81 |
| saved web pages, level 6 | 1.94 | 1.27 | 0.81 |

**libdeflate is the fastest, but we do not use it** ([we tried](#libdeflate-one-block-at-a-time)). It has no streaming interface: it needs a whole gzip member and all of its output in memory.
An upload is often a single member of several gigabytes, and a server takes hundreds of uploads at once.

**We wrote a streaming decoder in Java,** although we would rather depend on a library. It borrows two ideas from libdeflate. It reads
its input eight bytes at a time, so that one load serves a whole length and distance pair. And it copies matches eight bytes at a time into a
window that has room to overrun. That saves 35 to 43% of zlib's time.

**What keeps it right.** Every gzip member ends with a CRC-32 and a length, which we check, so a decoding error refuses the batch instead of
changing it. `InflateTest` compares the decoder with zlib on random and on damaged streams, and on streams with the longest
code words and the farthest matches, which zlib's compressor never writes.

## What it costs elsewhere

An open gzip stream now holds about 175 KB of heap, most of it the window, and tables are built more slowly than in zlib. An independent review
timed inputs that are nearly all set-up. The figures are milliseconds, the best of four passes.

| input | the JDK's zlib | our decoder |
| --- | --- | --- |
| 10,000 files of 300 bytes | 41 | 97 |
| 100,000 members of 60 bytes | 36 | 15 |
| 20,000 members of 2 KB | 58 | 71 |
| 200,000 empty blocks with dynamic codes | 141 | 181 |
| the same, each followed by a block with the fixed codes | 128 | 156 |

The last row took 687 ms at first, because the fixed codes were rebuilt after every dynamic block. They are now built once for the process.

## A wrong guess

We expected that keeping a bit buffer in a local variable, and refilling it only when it runs low, would close some of the gap to libdeflate.
It gained nothing (1.61, 1.72, 1.28 and 1.29 for the four rows above), so the simpler version stayed. That variant was never committed.

## libdeflate, one block at a time

With markers, unpacking gzip was half of a web recrawl, a fifth of a web tick and a tenth of a small one. Where two threads share a core, libdeflate took only 0.52 to 0.69 of our decoder's time.
We found no streaming library as fast. Intel's GKL wraps ISA-L, but its jar has one build for Linux and one for macOS, and we did not time it.

So in `204e1a051` each long block becomes a stream of its own: a stored block with the last 32 KiB, and then the block, shifted to a byte's start and marked as the last. The Java decoder still reads every header, and decodes any block
that libdeflate declines, so damaged data gives the same errors, and a platform without the native library only loses the speed. The binding, jlibdeflate, has had a single release.

**The hard part is the bit at which a block ends,** since libdeflate reports only the byte.

| rule | result |
| --- | --- |
| Take the one bit that follows the end-of-block word | That word is often all ones, so 14 to 30% of the blocks were ambiguous and were decoded twice. No gain was left |
| Prefer the bit at which a dynamic block seems to start | Fast, but a guess. Among billions of gzip members it would refuse some sound file |
| **Also rule out each bit at which no valid block can start** | Exact. It decodes 92 to 100% as many blocks natively as the guess |

| times libdeflate's time for the whole file | our decoder | by blocks |
| --- | --- | --- |
| small pages; generated web pages (zlib, level 1) | 1.92; 1.79 | 1.21; 1.18 |
| saved pages, zlib at level 1; at level 6 | 1.72; 1.44 | 1.20; 1.28 |
| saved pages, GNU gzip | 1.52 | 1.45 |

GNU gzip gains little: its blocks vary so much in size that some outgrow the input that we copy for them. In a server, unpacking takes 0.78 to 0.84 of what it took in `e6e3e644`.
It cost about 300 lines. A stream with long blocks now holds about 0.4 MB, and at most 1.2, and each thread that is decoding borrows 1 MB more.

**An independent review removed it.** It had not been seen to decode wrongly, but it did not earn its place:

- It gained 1 to 4% of four loads, and next to nothing on the files of GNU gzip. Only the web recrawl gained more: by the profile, about a tenth.
- Every upload's bytes went to native code from a binding with a single release. A fault there ends the server, where one in Java refuses a batch.
- It was a second decoder beside the first, with a test for the library, a fallback, and a search for a bit that libdeflate does not report.

The web recrawl so misses its must of 0.6, on which it lay. A sender who needs that tenth saves more with zstd. A well-kept streaming decoder could replace ours whole.

## Links that are not for the web

The same profile showed `javascript:` and `mailto:` links reaching `java.net.URL`, which searches the class path for a handler and then throws.
`webindex` now drops those and `tel:` links before jsoup sees them, and resolves `//host/path` itself. On the saved web pages, resolving links
fell from 1.51 to 0.41 CPU seconds for each GB. The reruns that we compare with use the same extractor, so they gain as much.
