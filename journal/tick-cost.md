# What a tick costs

## The problem

A tick of the synthetic crawl uploads 20,833 of a million pages, of which about 420 have changed. We wanted it to cost at most 0.7 of what it cost in 0.1,
and 0.4 with `submit --only-new`. With blob files, bags, the new gzip decoder and the lookup cache together, it cost about as much as before.
**We found one saving of 8%, and missed both targets.**

## Where the time goes

This is a profile of ticks 15 to 30 after the build, taken with async-profiler at `a6f8620`, including the kernel. A tick cost 0.91 core-seconds under the profiler.

| part | share | of which |
| --- | --- | --- |
| the run's tasks | 44% | lookups 18, the job's maps 5, writing rows 4, planning once for each task 1 |
| the upload | 22% | gzip 9, writing the bodies 3, JSON 2.5 |
| the JIT compiler | 15% | |
| compaction | 5% | it rose to 10% in ticks 49 to 84 |
| clean-up | 3% | deleting files 2 |
| scheduling, encoding the state and committing | 3% | |
| the collector | 2% | |

No method takes more than 5%. We had suspected the fixed costs of a version: encoding its state, listing folders and syncing files. Together they are under a tenth.
Within lookups, two thirds is getting hold of the block (a copy from the cache 4, a read from the file 4, filling the cache 2, LZ4 1.5), and not searching it.

## What we tried

Servers of each variant ran side by side on the same 8 cores of a busy virtual machine, on copies of one store, and took the same gzip files in turns, each file as a batch.
Figures are means of ticks 13 to 48, with compaction and clean-up. Two copies of one variant differ by about 0.03, and only rows of one table can be compared.
The switches are in `b34c7d6`.

| | core-seconds | its tasks | its compiler | median wait, s |
| --- | --- | --- | --- | --- |
| 8 lanes | 0.96 | 0.49 | 0.14 | 0.24 |
| **4 lanes** | 0.88 | 0.42 | 0.14 | 0.24 |
| 8 lanes on 2 threads | 1.00 | 0.52 | 0.13 | 0.37 |
| one plan for all tasks, and blocks cached from their first read | 0.93 | 0.46 | 0.15 | 0.24 |
| compaction with a fan-in of 4, not 6 | 0.94 | 0.48 | 0.14 | 0.29 |
| with a fan-in of 10 | 0.92 | 0.47 | 0.12 | 0.22 |
| ten times the thresholds for the optimizing compiler | 0.97 | 0.53 | 0.10 | 0.25 |

In another comparison, over ticks 61 to 96, 2 lanes cost 0.70 against 0.83, but the median wait rose from 0.21 s to 0.32 s.

We guessed that fewer lanes were cheaper because fewer threads disturb each other. That was wrong, since 8 lanes on 2 threads saved nothing.
In a profile, the clearest difference is in the files that each lane creates and syncs. Compiling less only moved the time from the compiler to the tasks.
The other gains are within the noise, or near it. We left them, because a shared plan would share more of a job's objects between threads,
and caching from the first read would let scattered lookups fill the cache.

## Lanes by forecast

A run cut its lanes by the size of its batches, although 98% of a tick's records are never mapped. Now it expects the share that changed in the last run (`Forecast`),
and starts again on more lanes if it finds four times as much. So the first large change after some ticks compares its fingerprints twice. Batches
of more than 128 MiB get no forecast, which bounds that cost. We did not measure it.

| | core-seconds | its tasks | median wait, s |
| --- | --- | --- | --- |
| before (`a6f8620`), two copies | 0.95, 0.98 | 0.48, 0.51 | 0.37, 0.29 |
| **with the forecast** (`b64390f`), two copies | 0.88, 0.89 | 0.43, 0.44 | 0.31, 0.33 |
| the same without the lookup cache | 0.92 | 0.47 | 0.34 |
| 4 lanes, one plan, and blocks cached from their first read | 0.87 | 0.41 | 0.33 |

The lookup cache saved 0.03 to 0.05 core-seconds in three comparisons, and raised the server's peak memory from 860 MB to 1,580 MB with a heap of 8 GiB.

## The result

One round of `benchmarks/run --only new,old,only-new --loads tickx48` against 0.1, at `324f937`. The machine was overloaded, and tests ran on the same cores at a low priority.

| 36 ticks | mean core-seconds | median | share of 0.1's mean | target | slowest wait against the median |
| --- | --- | --- | --- | --- | --- |
| 0.1 | 0.90 | 0.90 | | | 1.3 |
| this work | 0.875 | 0.84 | 0.97 | 0.7 | 1.3 |
| with `--only-new` | 0.58 | 0.55 | 0.65 | 0.4 | 1.4 |

In core-seconds, the p99 against the median was 1.26 for 0.1, 1.56 for this work, and 2.56 with `--only-new`, which misses the limit of 2. All three ended with equal digests.
So few ticks say little about the p99, and we have still not traced the tail that [an earlier measurement](warm-lookups.md#the-result) showed.
To reach 0.4, a run would have to look up and write far fewer rows, since even free compaction, clean-up and commits would save only about 0.1 core-seconds.
