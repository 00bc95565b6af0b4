# What a tick costs

## The problem

A tick of the synthetic crawl uploads 20,833 of a million pages, of which about 420 have changed. We wanted it to cost at most 0.7 of what it cost in 0.1,
and 0.4 with `submit --only-new`. With blob files, bags, the new gzip decoder and the lookup cache together, it cost about as much as before.
**We found one saving of 8%, and missed both targets.** [A second pass](#a-second-pass) saved a few percent more, and has a finer profile.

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

## A second pass

We came back with 5 cores of our own, on a virtual machine whose other cores were busy. **What we kept saves an estimated 2 to 4% of a tick, so the target of 0.7 is still missed.**

The largest saving of this pass was to run a tick on 2 lanes instead of 5 (`630f1255`). We [took it back](#what-lost), because it made ticks slower.
**The column "after" and all the figures under "The result" were measured with that change, so they understate what a tick costs now.**
Adding its 70 ms back to the 838 below gives 908 against 922. Subtracting the savings of the other changes from 922 gives 885.

### Where every millisecond goes

These are the means of ticks 13 to 48 on a million pages, after 30 days, in milliseconds of CPU time. async-profiler sampled all threads and the kernel once a millisecond,
and its samples add up to 95% of what Linux charged the process. Both servers started two days before the ticks, on copies of one store, and took the batches in turns.
A server that had also run the build and all 30 days spent 67 ms in the JIT compiler.

| part | before (`dfae5c8`) | of that in the kernel | after (`36d32db4`, on 2 lanes) |
| --- | --- | --- | --- |
| lookups in saved state | 228 | 32 | 217 |
| compaction | 110 | 20 | 92 |
| the JIT compiler | 98 | 5 | 83 |
| upload: gzip | 81 | 1 | 75 |
| the operators' own work | 70 | 3 | 66 |
| the maps, and the records' bodies | 55 | 4 | 50 |
| upload: writing and syncing the lines | 50 | 29 | 52 |
| upload: HTTP, buffers and accepting the batch | 44 | 10 | 43 |
| the exchange | 40 | 1 | 36 |
| upload: JSON, checks and fingerprints | 38 | 0 | 40 |
| writing the run's segments | 27 | 8 | 22 |
| the leader: scheduling, the audit and the commit | 27 | 6 | 17 |
| setting tasks up | 22 | 4 | 17 |
| clean-up, and choosing compactions | 22 | 12 | 20 |
| the collector, and the rest of the JVM | 8 | 3 | 7 |
| **all** | **922** | 138 | **838** |

Lookups are the largest part. A tick visits about 75,000 blocks, at 3 µs each. Four in five come from the lookup cache, and a copy from it takes 1 µs.
That time hardly fell when we made the blocks smaller, so we take it for the latency of main memory. To save much, a run must visit fewer blocks.

### What we kept

| change | saves in a tick, ms | what it costs elsewhere |
| --- | --- | --- |
| A leader on a period, or with `--every off`, sleeps for up to a second. It used to wake every 20 ms | 10, and more the longer a server is idle | |
| The gzip decoder looks the next symbol up before it copies a match, and copies long matches in bulk | 6. Timed alone it was 13% faster on synthetic pages, and 11 to 13% on saved ones | a long match that overlaps itself is copied byte by byte, so data that only repeats 40 bytes took 0.32 ns a byte instead of 0.18 (zlib: 0.46) |
| Skipping a row in a block takes one comparison, where two could not be predicted | 7 | |
| A batch's uncompressed rows get no digest, since nothing read it | 6, estimated from the profile | |
| The check of an only-new upload has a block cache on a local disk | 12 of the check's 41 | up to a sixteenth of the heap's size, outside the heap |
| Small blob files are joined once they are half as large as the rows that must be scanned, and not a sixteenth | about 8, estimated. The scan comes about every 70 ticks instead of every 32, so a benchmark of 48 ticks may see none | two to three times as many small blob files |

A rarer join could merely move its cost beyond the benchmark's 48 ticks, so an independent review ran 1,500 ticks on 100,000 pages. Two servers that differed only in this rule took
the same batches side by side, once. They ended with equal digests, and both passed `verify`.

| | joins | blob files, mean | at most | CPU time of a tick after the first 100, with compaction and clean-up | median wait |
| --- | --- | --- | --- | --- | --- |
| at a sixteenth | 51 | 33 | 56 | 96.1 ms | 86 ms |
| at a half | 10 | 103 | 258 | 94.8 ms | 86 ms |

So the cost does not come back later, but the saving is only about 1%, which one run cannot tell from noise. The files do not pile up, because 256 small ones over a partition
are joined whatever the scan costs. `BlobPolicyTest` simulates 5,000 runs. There the new rule never reads more than the old one, and up to 59% less where the rows are large.

### What lost

**Fewer lanes for a tick** (`630f1255`, reverted in `93bb7e99`). The forecast counted the keys of unchanged records at a sixteenth of their size, so a tick took 2 lanes instead of 5,
or 4 on a machine of 8 cores. That saved about 70 ms of CPU time, nearly a tenth, but the median wait rose from 0.23 s to 0.33 s. Freshness matters more than that saving.

The other variants took turns on the same batches, and only the figures of one row can be compared. The switches are in `caef62b8` and `762c62e5`.

| tried | result |
| --- | --- |
| Blocks of 1 KiB where they are not compressed, and of 2 KiB elsewhere | Lookups took 179 ms against 180, in separate profiles. Skipping rows fell by 10, and searching the indexes rose by 13 |
| The first 64 KiB of a segment uncompressed, and small segments cached from their first read | the tasks took 443 ms against 442 |
| Cache pages in slabs of 64 MiB, with glibc asking for huge pages | a tick cost 1.081 against 1.076 under the profiler |
| A fan-in of 3 and a growth of 1 | 0.896 against 0.914, where the second also counted its blocks |
| Five to eight times the thresholds for the optimizing compiler | 0.799 against 0.799. The compiler saved 24 ms, and the tasks lost 33 |
| gzip without a branch between literals and matches; with larger tables; with `Unsafe` (not committed) | 1.60, 1.67 and 1.60 ns a byte, against 1.33 for the same loop without, and 1.63 before |

### The result

One round of `benchmarks/run --only new,old,only-new --loads tickx48,recrawl --seed 4711` at `4b77399d`, on 5 cores and with equal digests. It has no days before the ticks.
It includes the change of lanes that we took back, as does the run on saved pages below, and we have not repeated either without it.

| core-seconds | 0.1 | this work | share | target | `--only-new` | share | target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| tick | 0.885 | 0.744 | 0.84 | 0.7 | 0.526 | 0.60 | 0.4 |
| recrawl | 20.6 | 17.1 | 0.83 | 0.8 | 7.99 | 0.39 | 0.35 |

On those fewer lanes, a tick's median wait was 0.29 s against 0.24. A recrawl's cost depends much on whether a compaction falls due, and on what fresh pages
cost the kernel: writing the upload took between 0.9 and 4.0 core-seconds in three profiles.

On edited copies of saved pages (`--html FOLDER --loads recrawl --seed 4712`), one recrawl straight after the build cost 16.2 against 21.9, or 0.74 of 0.1, where the target is 0.9.
We did not run the earlier code beside it, so we cannot say how much of that is this work.

### What might come next

1. **Write only the bodies that are likely to have changed.** A server could remember a few bits of each key's fingerprint, copy the bodies that differ, and keep the compressed upload,
   which is a third of the size, in case it guessed wrong. Each part would need a place from which decompression can resume. We estimate 25 ms of a tick and at least 6% of a recrawl.
2. **Filters that are stored in the segments.** [Filters built in memory lost](warm-lookups.md#filters-and-sums-in-memory) on 200,000 pages, but at 3 µs a block a probe should now be far cheaper
   than a visit. The writer and compaction would have to know where a row's key ends. Sparing half of the visits would save a tenth of a tick.
3. **Join blob files without scanning old segments.** In one profile of 18 only-new ticks after 28 days, those scans took 79 ms a tick. A tick's blob file spans all partitions, so each join scans all rows.

None of these brings an only-new tick to 0.4. Its upload is only about 70 ms, and the rest is the run.
