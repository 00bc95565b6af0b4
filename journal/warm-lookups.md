# Warm lookups, and what compaction costs

## The problem

In 0.1 every run started cold. A tick on a million pages looked up 60,000 rows, each in about six segments, and read 120 MB of blocks and
indexes that the last tick had mostly read too. Compaction took 3.1 of a day's 10.3 core-seconds. We planned what RocksDB and Feldera do: Bloom filters,
the young segments summed in memory like a memtable, and cached indexes. We estimated that this would save a quarter of a tick and an eighth of a day.

**That estimate was wrong.** While the files are in the page cache, no kind of cache saved more than a few percent. The cache that we kept pays where
they are not, and for readers.

## How we measured

Servers of each variant ran side by side on the same 4 cores of a busy virtual machine, and took the same gzip batches of the synthetic crawl:
12 ticks to warm up, 36 measured ticks, 2 days to warm up, and 12 or 30 measured days. Figures are mean core-seconds, compaction included. *Tasks* counts only the
threads that do runs and compaction, without the upload, the compiler and the collector. The variants of a comparison ended with equal digests.
Two copies of one variant differ by about 3%, and only the rows of one table can be compared with each other.

## Filters and sums in memory

Commit `1831201`, on 200,000 pages and 12 days.

| | tick | its tasks | day | its tasks | peak memory, MiB |
| --- | --- | --- | --- | --- | --- |
| no cache | 0.283 | 0.112 | 1.93 | 1.72 | 956 |
| **cached indexes and blocks** | 0.275 | 0.105 | 1.92 | 1.72 | 1,148 |
| and Bloom filters on all but the largest segments | 0.287 | 0.115 | 1.98 | 1.80 | 1,175 |
| and young segments summed in memory, four at a time | 0.294 | 0.109 | 1.88 | 1.69 | 1,297 |

The filters cost more than they saved, and the sums made no difference beyond the noise, so we removed both (`796e9c9`). Our explanation is that a run's lookups are sorted, unlike
a key-value store's. A cursor that already stands beyond the next key is skipped with one comparison of integers, which is cheaper than a probe of a filter.
A filter could not spare the largest segment either, since the old value is usually there. Summing in memory repeats the work of the next compaction.

These filters were built in memory, on a segment's third use. We did not try filters that are stored in the file, which might pay on a cold disk.

## The cache

It keeps parsed indexes on the heap and decompressed blocks outside it. A block is kept from its second read on. Every run visits the same sets from end
to end, which is the worst case for LRU, so a full cache evicts idle segments first and then the largest: a lookup reads one block of each segment,
so a small segment's bytes are hit most often. A segment that eight runs in a row did not use is dropped, so that its pages serve its successor.

On a million pages, at `4446e01`, with and without the cache:

| a tick | core-seconds | its tasks | wait, s | read, MB | peak memory, MiB |
| --- | --- | --- | --- | --- | --- |
| files in the page cache, 4 cores, heap of 8 GiB: without | 0.683 | 0.383 | 0.31 | 179 | 760 |
| with | 0.687 | 0.372 | 0.31 | 58 | 1,508 |
| files dropped from the page cache before each tick, 1 core, heap of 2,400 MiB: without | 1.05 | 0.70 | 1.87 | 158 | 705 |
| with | **0.82** | 0.48 | **1.34** | 68 | 1,037 |

The first two rows are means of 42 ticks, and the others of 14. A hit saves a system call and the decompression, but still copies the block from main memory and
searches it, and new pages must be faulted in. An operator whose state fits in the page cache loses nothing by turning the cache off.

Readers have a cache of their own, of a 32nd of the heap, in front of [`RecentReads`](reading-tables.md). Random single keys of that store, from 8 threads on 4 cores and without HTTP,
in the last three of four rounds:

| thousand lookups a second | `pages` | `domains` |
| --- | --- | --- |
| without | 113 to 149 | 105 to 110 |
| **with 256 MiB** | 226 to 291 | 220 to 247 |
| with 4 MB, so that it is always full | 151 to 154 | 147 to 151 |

## What else lost

| tried | against what we kept | commit |
| --- | --- | --- |
| Blocks on the heap, with restart points | tick 0.253 against 0.239, and day 1.78 against 1.66 | `2d84779` |
| Comparing short rows a word at a time | tick 0.246 against 0.239, and an equal day | `d093ec4` |
| Leaving blocks with retractions uncompressed | on 400,000 pages a day wrote 343 MB against 176, and cost 4.09 against 3.73 | `2709ccf` |
| Compressing those only if that halves them | 266 MB against 176, and 4.23 against 3.90 | `2709ccf` |
| Leaving them uncompressed in derived state only | 131 MB against 95, and 1.85 against 1.78, on the build described in the next section | `2bba4a5` |
| LZ4's acceleration of 4 | on the two largest tables it saved none and 38% of the compression, and left blocks 8% and 12% larger | not committed |

## Compaction

We tuned the policy on a trial merge with blob files and bags, since record bodies would otherwise dominate it (200,000 pages, 30 days, two versions kept).
A stack is rewritten whole once so many bytes would cancel for each one that is left, which is its *waste*. [The first journal page](merges.md) explains fan-in and growth.

| fan-in, growth, waste | day | written, MB | read, MB | mean disk, MB |
| --- | --- | --- | --- | --- |
| 6, 2, 0.4 (as it was) | 1.78 | 95 | 240 | 729 |
| 10, 4, 0.4 | 1.86 | 96 | 247 | 751 |
| **6, 2, 0.7** | 1.77 | 61 | 206 | 682 |
| 10, 4, 0.7 | 1.73 | 63 | 216 | 678 |

The rewriting of whole stacks was most of what compaction wrote, so we raised the waste to 0.7. A day writes a third less, but its CPU time hardly moves, because
lookups now pass more cancelled rows. Deeper stacks saved no bytes and would cost every reader, so the fan-in stays. A set can now reach 1.7 times
its compacted size. The mean disk fell all the same, since a rewrite holds the old and the new files for a while.

In that build compaction is 14% of a day, and all lookups are 19%. No single method takes more than 5%, so a further large saving needs fewer rows, or another layout of them.

## The check that no row falls below zero

Each row that a table retracts is still looked up before the commit, in all its segments, and none is sampled. With the cache these lookups are 4.3% of a day and 1.9% of
a tick in that build. We found no cheaper complete check. A digest cannot show that a weight is negative, and a filter cannot show that a row is present.

## The result

Commit `0b5204f` against 0.1, on 200,000 pages, without blob files and bags. The days are two copies of each, side by side, over 30 days. The ticks are two
rounds of 300, after 24 to warm up, in which the servers took turns.

| | 0.1 | `0b5204f` |
| --- | --- | --- |
| day, core-seconds | 1.78, 1.82 | 1.72, 1.67 |
| day, MB written | 103, 108 | 74, 77 |
| tick, core-seconds | 0.195, 0.192 | 0.188, 0.187 |
| tick, MB read | 45 | 11 |
| the p99 tick against the median, in core-seconds | 1.7, 1.7 | 2.0, 2.04 |
| the same for the tasks alone, slowest against median | 1.8, 1.5 | 1.6, 1.6 |

So this work takes about 6% off a day and 3% off a tick, far less than we planned. The p99 is at its limit of 2, and just over it in one round. The excess is outside
the tasks, and we have not traced it. In the first 48 ticks of a new JVM a tick costs 5% to 9% more than in 0.1, also outside the tasks.
