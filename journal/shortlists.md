# Shortlists, and other savings on a day

**Problem.** After [fewer copies](fewer-copies.md) a day still cost a 13th of a Spark rerun, where a 20th is wanted.

**Outcome.** A day costs 7% less, a tick 2 to 9% less, and a fresh store is 9% smaller. The build is as it was. **The limit is still missed.**

| a million pages, three times | before (`04f4d82`) | after |
| --- | --- | --- |
| build | 197, 176, 196 | 194, 179, 195 |
| tick, mean of 10 | 0.94, 0.93, 0.93 | 0.90, 0.91, 0.85 |
| day, mean of 8 | 10.45, 9.63, 9.50 | 9.68, 8.87, 8.85 |
| written by the build | 2,300 MB | 2,084 MB |
| on disk at the end, with three versions | 3,631 MB | 3,263 MB |

Figures are core-seconds in one process, merges included. The variants of a comparison ran at the same time on the same six cores of a very
busy machine, under a profiler, and their tables had equal digests. Code that two variants share differed by up to 10% between them, so the steps below
add up to more than the whole.

## The tail that need not be kept

`top terms` kept a second copy of 42 million counts, in order, in case a leader went. We had judged before that it could be rebuilt from the table, but
that a deletion would then cost a pass over its domain. A bound on that pass settles it.

| option | |
| --- | --- |
| Keep the tail, and merge it more seldom | Its merges were 3 of the 12.6 core-seconds that eight days merged. It would still be sorted, sent and written. Not built. |
| A new operator for "totals and their top" | More API, and a second top-k. Not built. |
| **Filter at the sender (`79e5523`)** | `Totals` saves a cutoff for each first field, and sends only the rows above it. The reducer is unchanged. |

The engine cannot see that a key function returns the first field, but it need not: it compares the bytes row by row, and a row that differs just passes.
A cutoff moves when too few rows are left above it, or far too many. That takes a pass, so a family of over 100,000 rows is sent whole, as before.

`top terms` now receives 2.4 million rows in a build, not 42, and 0.2 million in a day, not 1.4. Alone this took a day from 11.4 to 10.3, in one run.
We expected the build to gain 7%. It gained nothing that we could measure: every row must still be decoded and ranked.

## Smaller steps

| step | result | kept |
| --- | --- | --- |
| Empty a file by copying its segments' blocks as they are | Unpacking and packing them had been 11% of merging. Not timed alone. | `9beb4fb` |
| Skip segments that are ahead of a lookup, and short rows by their first byte | day 9.14, 8.92, 9.42 to 8.91, 8.76, 9.00 | `0ff4435` |
| LZ4 in place of zstd for blocks of kept input that hold a retraction | 45 days: 3.00, 2.98, 2.94 to 2.86, 2.89, 2.85. A day writes 8% more. The live size hardly moves. | `9a4f446` |
| Bear a waste of 1.5, not 0.4, in stacks under four deep (`6507e3a`) | merges of 8 days: 1.27, 1.33, 1.33 to 1.09, 1.02, 1.08. Of 45 days: 0.78 to 0.83 | no |
| One running total for `Sum` and `Totals` (`10c808a`) | Adding up took 35 to 38% longer in a day's profile, in two runs: 0.7% of the day. It was also 33 lines longer. | no |

The runs of 45 days had 250,000 pages.

**A wrong guess.** The rule on waste won three times out of three over eight days, because it put merges off beyond the end of the run.
Over 45 days merges are 27% of the cost, and over eight only 15%. A change to merging must be judged on the long run.

## What is left

Mapping is 26% of a day, lookups 22% and merges 14%. Nothing that we found avoids more than a few percent. A lookup of a kept record unpacks a block of
every young segment, mostly in vain. A filter of keys would end that, for at most 4%, but a segment does not know where its rows' keys end.
