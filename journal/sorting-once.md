# Sorting once, and sharing a sort

## The problem

After [lists](lists.md), a small build cost 0.85 of `e6e3e644` cold and a warm full run 0.90, against targets of 0.8 and 0.7.
In a profile of a warm build, buffering, sorting and merging rows took about 15%, making the terms' rows 14, their totals 18, the job's parser 14, the upload 10, and packing bodies 6.

## What we tried

Five servers ran side by side on 12 cores of a very busy machine, on 200,000 small pages, and ended with equal digests. A warm build follows a snapshot that empties the store, and includes its upload.
Each line includes those above it. These are the core-seconds of one round, and repeats differ by up to 7%.

| | cold | two warm builds | by itself |
| --- | --- | --- | --- |
| `e6e3e644` | 79.0 | 52.9, 52.4 | |
| before this work | 70.9 | 45.8, 47.8 | |
| fewer cache misses | 67.2 | 44.6, 41.7 | 0.93 |
| a shared sort | 64.5 | 41.3, 41.6 | 0.96 |
| sorting at the receiver, removed again | 63.1 | 41.4, 44.2 | 1.01 |

- **Fewer cache misses.** The sort buffer looks for repeated rows in batches, and seldom if it finds few. A sender counts only as many keys as its shards call for. A list's repeated suffixes are added up before their sort. Short ranges are copied and compared as words.
  By the profile, the sort buffer saved about 2% of the build, and each of the others under 1%.
- **A shared sort** (`SharedSortRule`, about 200 lines). `page scores` is added up from the sorted rows of `inlinks`, so links are shuffled once for both. The planner proves from the bytecode that the table has the totals' key and values.
  Only totals share, and only with a table. Joins and reducers with one key still sort apart.
  A table that shares is always shuffled, even if its rows could have stayed in their sender's task, as after a join by its first field. We have not measured what that costs.
- **Sorting at the receiver.** Senders only put the rows of tables and rankings into blocks for their shards. That moved the sort and did not shrink it, and unsorted blocks cannot leave out shared prefixes.
  The code is in `9ed1cfc3`, "Sort tables and rankings at the receiver". We did not try it with thousands of senders.

| also tried | cold | warm |
| --- | --- | --- |
| keep only 32 MB of blocks on the heap, and spill the rest | 0.98 | 1.08 |
| the JVM's usual limits on inlining | 1.29 | 1.01, 0.94 |
| no AVX-512 | 1.00 | 1.01, 1.07 |
| `-XX:+AlwaysTenure`, which we did not try on ticks, and did not keep | 0.97 | 0.93, 0.98 |

## Against `e6e3e644`

On a machine that ran nothing else, four servers ran at once on 8 cores each, with 400,000 pages of a new seed. Some had a patch that leaves out [the guard's hooks and the sampled check](sampled-check.md). All digests were equal.
Each cell has three rounds of `c7c3a01b`.

| | share of `e6e3e644` | target | with the guard and the check, over without |
| --- | --- | --- | --- |
| cold build | 0.89, 0.84, 0.85 | 0.8 | 0.98, 0.99, 0.94 |
| warm builds | 0.87, 0.88, 0.88 | 0.7 | 0.99, 1.02, 1.01 |
| the first 24 ticks | 1.01, 1.07, 0.99 | 0.75 | 1.01, 1.02, 0.98 |
| the next 48 | 1.04, 1.07, 1.00 | 0.75 | 1.00, 1.02, 1.03 |

**Both builds miss their targets.** The busy machine had shown 0.82 and 0.79, so it overstates the gains, probably because a cache miss costs more there. The code before this work did not run here, so its gain on a quiet machine is unknown, and may be small.
The guard and the check stay within their 3% in the median round. The worst round of ticks cost 3.5% more.

What is left is flat. The largest single item is that a first load's small bodies pass through the shuffle: about 4% of a warm build, and with the collector's work 9% of a cold one.
