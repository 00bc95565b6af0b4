# Builds on real pages, and a parser for untidy HTML

## The problem

On pages saved from the open web, a build cost 0.98 of what it cost in 0.1, and a day 0.65. The targets are 0.7 and 0.6. A profile of that build put 27% of the CPU time
into reading HTML. [Our one-pass reader](extraction.md#without-jsoup-where-a-page-is-tidy) took only two pages in five, so 20 of those points were spent in jsoup.
In a day, which also parses the old version of each page, the share was 27% too.

## The options

1. **Add rules to the one-pass reader.** It wrote text as it met it, so it could never follow a parser that moves or copies elements. In `<p><a href=x>one<p>two`,
   for example, the standard makes two anchors. Pages were untidy for many different reasons, and each new rule would have needed its own argument. We did not build this.
2. **Build a small tree by the standard's own algorithm,** skipping what nobody reads: scripts, styles, comments and nearly all attributes. A run of text
   is only two positions in the page. We chose this (`9d96fec0`), and it replaces the one-pass reader.

[We had rejected](extraction.md#without-jsoup-where-a-page-is-tidy) a parser of our own because it could not be shown to equal jsoup. That is still true in the sense of a proof. But the tree
made the comparison stricter: the old reader matched jsoup's text only up to white space, and the new one must match it exactly. It still gives up on rare things, such as
framesets, HTML within SVG and nesting deeper than 500, and jsoup then reads the page.

| on one warm thread | before | now | jsoup alone |
| --- | --- | --- | --- |
| saved pages that we parse ourselves, of 1,343 | 40% | 99.7% (1,339) | |
| µs for a saved page, four passes in two JVMs | | 217, 272, 343, 352 | 886, 991, 1,692, 1,558 |
| µs for a synthetic page, three JVMs each | 5.2, 6.3, 7.1 | 6.7, 7.5, 8.0 | |

It has four costs. The package grew from about 750 lines to 1,950. A small tidy page takes 1 to 3 µs longer, which is about 1% of a synthetic build or day.
A huge tidy page needs more memory: three pages of 64 MiB were read in heaps of 450 to 600 MB before, and now need 800 to 1,100 MB, where jsoup needs 800 to 1,500 MB (we tried seven sizes of heap).
And **the reruns on Spark and DuckDB use the same extractor, so they become cheaper too**: this work lowers our cost, but it will worsen a refresh's ratio to a rerun wherever the refresh parses little.

## How we know that it equals jsoup

`HtmlTest` compares text and anchors on pages that nest well but for a few slips, on pages of arbitrary pieces, and on real pages, both whole and damaged.
The fuzzers found one mistake. If a `<template>` ends while an `<object>` or a cell in it is open, formatting elements outlive it, and we then applied other rules than jsoup does.
Such pages now go to jsoup. After that fix there was no difference on the 1,339 saved pages or in 7.7 million fuzzed ones, of which 5.3 million came from a throwaway generator of short pages with few different tags.

To see whether the tests can fail, we planted 20 small mistakes in the parser, such as a limit that is off by one. The tests caught 18, and we added cases for the other two.

An independent review then read jsoup's code beside ours, and wrote other fuzzers. It found two more mistakes, which the tests now cover:

- In a table, jsoup takes `<input type=hidden>` for hidden, but not `<input TYPE=hidden>`, which it moves to before the table. So `<table>a<input TYPE=hidden>b` has the text `a b`, and we read `ab`.
- jsoup cuts a character reference of over 1,000 digits off where its buffer ends. We leave such pages to jsoup, but missed the reference if it followed a named one in an attribute.

After the fixes, there was no difference on 31 million generated pages that our parser took, or on 41,000 mutated copies of the saved pages. On 32 kinds of hostile page, of 250 kB and 1 MB, we saw no sign of quadratic time.
The worst against jsoup was a page of numeric references that all differ, which took five times as long.

## Two smaller steps

- **Long strings are decoded in bulk** (`Utf8Decoder`, for every job). Java 17 decodes a string one byte at a time if any character in it is not ASCII.
  Reading strings fell from 658 samples to 277 in a synthetic build of about 15,000, and from 948 to 559 in a build of saved pages.
  At first it took 1.6 to 1.8 times as long as the JDK on Russian or Chinese prose. It now samples 16 bytes, and leaves a text to the JDK if most of them are not ASCII.
- **More links are resolved without jsoup.** Of the saved pages' links, 3.6% went to jsoup, and took three quarters of the time for resolving links.
  Most had a second address in their path or query. Handling all links fell only from 606 samples to 554, which may be noise.

## The result

These are core-seconds from `benchmarks/run --against`, with new seeds, on 5 cores of a very busy virtual machine. The two sides took turns, and had equal digests in all rounds.
The runs are shorter than the published benchmark, and the synthetic crawl is smaller.

| | 0.1, by round | `2b0de311`, by round | share of 0.1 (by round) | target |
| --- | --- | --- | --- | --- |
| saved pages: build | 121, 128, 112 | 87, 75, 87 | 0.69 (**0.72**, 0.59, **0.78**) | 0.7 |
| saved pages: mean of 14 days | 4.43, 3.95, 4.03 | 2.32, 2.26, 2.15 | 0.54 (0.52, 0.57, 0.53) | 0.6 |
| generated web pages: build | 145, 123 | 75, 76 | 0.56 (0.52, 0.62) | 0.7 |
| generated web pages: mean of 6 days | 3.99, 4.60 | 2.40, 2.52 | 0.57 (0.60, 0.55) | 0.6 |
| 400,000 synthetic pages: build | 86, 91, 93 | 77, 80, 85 | **0.90** (0.89, 0.88, 0.91) | 0.8 |
| 400,000 synthetic pages: mean of 20 days | 4.02, 3.90, 4.07 | 3.34, 3.25, 3.40 | **0.83** (0.83, 0.83, 0.84) | 0.6 |

So the build on saved pages meets its target only in the mean. **The synthetic crawl misses both targets, and this work did not measurably change its cost.**

## What failed on the synthetic crawl

Variants ran at the same time on the same cores, with 400,000 pages and equal digests. Those without a commit id were changes of a few lines, or JVM options.

| tried | result |
| --- | --- |
| Read small records where the batch has them, keeping one cursor for each part (`9570b756`) | 82.0 and 93.9 core-seconds against 78.8 and 94.7. The reads took 6% of the build, which is as much as the exchange and its garbage collection save |
| Never treat a bag as hot, to bound what summing hot bags at the sender could gain | about 1% of a build's samples: the senders gained 2%, and the receivers lost half of that. We did not build it |
| No LZ4 at all | a day cost 3.50 against 3.53, and the store took 2,130 MB against 1,609. Compression's 5% went into writing more |
| A young generation of 600 MB | 85.5 against 87.9, with 5 s less in the kernel and 3 s more outside it |
| Remember a repeated string's encoding; encode strings without an early exit | no gain beyond the noise. All of a page's strings take only 6 µs to encode when warm |
| Find terms without copying the text; a fast path for white space | no gain beyond the noise |

It was a wrong guess that the collector's 6% is the copying of blocks that wait for the next stage. With the heap touched beforehand (`AlwaysPreTouch`) it fell from 876 samples to 207,
so most of it is the first touch of new memory. That option only moves the cost to the server's start.

## What remains

| % of the samples | saved pages: build | day | synthetic: build | day |
| --- | --- | --- | --- | --- |
| the upload | 18 | 11 | 7 | 2 |
| reading HTML | 12 | 11 | 6 | 4 |
| terms and links | 6 | 6 | 8 | 5 |
| encoding and sending the maps' rows | 9 | 7 | 22 | 11 |
| compressing bodies | 11 | 8 | 6 | 3 |
| totals | 8 | 12 | 16 | 21 |
| tables, ordered reducers and the `zip` | 2 | 8 | 4 | 18 |
| compaction | | 5 | | 12 |
| the JIT compiler | 17 | 10 | 12 | 5 |
| garbage collection | 3 | 1 | 6 | 1 |

The next idea for the synthetic day is the `domains` table. A day replaces over a third of its rows, and each is about 1 KB, although often only one count has changed.
That table and the `zip` before it are 12 of the 27 MB that a day's run writes outside blob files, and about 30% of the time in compaction. If the `zip` read its columns from the table instead of
keeping a copy, and passed unchanged columns on as bytes, we estimate that a day would cost 5% less. That would not reach 0.6, and we see no single change that would.
