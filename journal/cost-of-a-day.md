# The cost of a day

## The problem

A *day* changes 2% of the synthetic crawl's pages. With [blob files](blob-files.md), [bags](bags.md) and [the lookup cache](warm-lookups.md) it cost
0.8 to 0.9 of what it costs in 0.1, and the target is 0.6. **The work on this page gains about 3 to 5% more, so the target is missed.**

## How we measured

Servers of each variant ran at the same time on the same 8 cores of a very busy virtual machine, each with a heap of 3 GiB. They took the same gzip batches on
300,000 pages, and always ended with equal digests. Figures are mean core-seconds a day, compaction included, over days 4 to 30 unless others are named.
Most variants ran under async-profiler, which saw the collector and the compiler, and system calls without their kernel frames.
Two copies of one variant differ by up to 4%, partly because their compactions fall on different days. Only figures of one round can be compared.

To see smaller effects we divided a method's samples by those of work that no variant changes: parsing pages, emitting terms and compressing bodies.

## What we kept

**A block of short rows is compressed only if that halves it.** Other blocks must still shrink by a quarter. A row of `domain_terms` takes few bytes once it has lost
the prefix that it shares with the row before, so a block holds hundreds, and is likely to be looked up in any large run. The rule applies below 16 bytes a row, a size that we did not tune.

| | day | compaction's samples, scaled | MB after the days, all versions kept | MB of a fresh `state/` |
| --- | --- | --- | --- | --- |
| as before | 3.12 | 0.83 | 1,465 | 377 |
| **short rows must halve** (`6ada0bb`) | 3.01 | 0.70 | 1,493 | 419 |
| as before, but with retractions uncompressed, except in the table deltas that runs write (`cd6192e`) | 3.03 | 0.78 | 1,552 | |
| both | 3.07 | 0.83 | 1,626 | |

So the rule saves about 3% of a day, and makes fresh derived state 11% larger. A job whose rows are all short can see its state nearly double.
The last two variants also estimated a stack's waste by rows, since uncompressed retractions would otherwise look like more of it. They wrote 114 and 134 MB a day against 84, and we removed them.

**A lookup starts from what it shares with the last one** (`f51b4ea`). Suppose that a cursor stands on `a.com cow` after a lookup of `a.com cat`, and the next key is `a.com dog`.
The row agreed with the old key for longer than the new key does, so it is below the new key, and no byte need be compared. The same holds for the separator of the next block.
Lookups' scaled samples fell from 1.13 to 1.09 and from 1.00 to 0.97 in two rounds. That is about half a percent of a day, which the totals cannot show.

## What lost

| tried | result |
| --- | --- |
| Every LZ4 block must shrink to 62%, or to half | 3.11 both, against 3.12, with a fresh `state/` of 427 and 504 MB. Over days 7 to 22 the second had seemed to save 7%, and that did not last |
| Every LZ4 block must shrink to 35% | **2.88 against 3.12**, but a day wrote 150 MB against 86, and a fresh `state/` took 509 MB. The store took 2,129 MB against 1,890 before its clean-up. We judged that too near the limit on disk, and too dear where files are replicated |
| Blocks of 2 KiB, days 7 to 22 | 3.21 against 3.27. Lookups' samples fell by 4%, and a day wrote 112 MB against 81 |
| Copying and comparing short ranges by words in all cursors (`1522da3`), days 7 to 22 | 3.27 against 3.22 |
| zstd level -1 for bodies, days 7 to 30 | Writing bodies took 4.4% of the samples against 4.5% |
| A stack's waste of 1.5 or 3; a fan-in of 4; a fan-in of 12 with a waste of 1.5; days 7 to 30 | 3.34, 3.12, 3.18 and 3.15, where two servers with the usual policy took 3.27 and 3.14. At a waste of 1.5, compaction fell from 16% to 14% of the samples, and lookups rose from 16% to 20% |

Those without a commit id changed only a constant. We did not build a compaction that copies blocks without decoding them, since a day's changes are scattered over nearly all blocks.
Nor did we join the fingerprints and the rows of pointers into one set: the lookups in both are about 2% of a day.

## The result

Here each server also had time for its clean-up after every run, and tests ran on the same cores.

| | day | share of 0.1 | MB written a day | MB at the end | against a fresh build of 0.1 |
| --- | --- | --- | --- | --- | --- |
| 0.1 | 3.32 | | 167 | 4,752 | 7.8× |
| before this work | 2.98 | 0.90 | 93 | 1,406 | 2.3× |
| after | 2.82 | 0.85 | 85 | 1,533 | 2.5× |
| after, under the profiler | 2.96 | 0.89 | 86 | 1,533 | 2.5× |

| where a day goes | % |
| --- | --- |
| mapping the new pages, and the old ones again | 12 and 9 |
| writing the new bodies, and reading the old | 5 and 2 |
| totals, of which lookups are 8 | 20 |
| tables, of which the check that no row falls below zero is 4 | 6 |
| ordered reducers, and the `zip` | 5 and 4 |
| compaction | 12 |
| the JIT compiler | 6 |
| the upload | 3 |

## What might come next

If compaction cost nothing, a day would still cost about 0.75 of 0.1. To reach 0.6, all lookups would have to be nearly free as well, and they are 16%.
The compaction policy only moves cost between the two.

The one design that we see for both is a merge operator, as in RocksDB. A run would save `(a.com, cat, +1)` without looking the count up, as one row where it now saves a retraction and
an addition, and readers and compaction would add the counts. But a shortlist needs the new count of any row that may pass its cutoff, and both a table's digest and the check that no row falls below zero
need every old count. So it would weaken the audit, and we did not try it. A smaller step is restart points in uncompressed blocks, for the 3% spent in skipping rows.
