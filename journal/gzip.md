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

**libdeflate is the fastest, and we cannot use it.** It has no streaming interface: it needs a whole gzip member and all of its output in memory.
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

## Links that are not for the web

The same profile showed `javascript:` and `mailto:` links reaching `java.net.URL`, which searches the class path for a handler and then throws.
`webindex` now drops those and `tel:` links before jsoup sees them, and resolves `//host/path` itself. On the saved web pages, resolving links
fell from 1.51 to 0.41 CPU seconds for each GB. The reruns that we compare with use the same extractor, so they gain as much.
