# A poll after every read, and a fifth pass

## The problem

After [four passes](early-cutoff.md), a small tick cost 1.06 to 1.10 of what it did in `e6e3e644`, against a target of 0.75. Days and builds missed their targets too.

## The regression

We listed every thread's samples as one tree, for both builds, on 400,000 small pages. Two roots were new, and took 8% of the tick: `RecentVersion.follow` and its reader.
After any read, a server followed the head for a minute, so as to [fetch a new version ahead](fast-reads.md). A single server did that by looking at its store every 20 ms, through a second thread.
The benchmark reads a row after each tick, and then waits over a second for the clean-up. A user who read once a minute would have paid a twentieth of a core all day.

A plain read now starts the follower only if there is a cache on disk to fill. The follower polls twice a second, since the leader announces its versions. That took 20 lines.
With that change alone, a small tick cost 1.00, 1.04 and 1.02.

## What else we tried

Five servers took each batch in turn on 8 cores of a machine that ran only such trials, and had equal digests after each. Figures are shares of the build with the change above. Ticks 33 to 64 and days 3 to 7 count, and each cell has three seeds.

| | tick | day | cold build | code |
| --- | --- | --- | --- | --- |
| Cached blocks on the heap, searched in place without a copy | 1.00, 0.98, 1.01 | 0.97, 1.04, 1.06 | 1.03, 1.13, 0.95 | `036804efc` |
| Buffers that grow fourfold, and short copies by words | 1.00, 1.00, 0.98 | 0.99, 0.98, 1.04 | 1.11, 0.97, 0.94 | `04b2f91d6` |
| Both, with retractions uncompressed and `MaxTenuringThreshold=1` | 1.00, 1.00, 0.98 | 1.03, 1.01, 1.00 | 0.96, 0.99, 0.91 | |

A build does not use the block cache, so the first row's builds show the noise. We removed both designs.
The copy from the cache had been 2.5 to 3.4% of a tick, and growing buffers 28% of its allocations. Our guess is that the search now waits for the memory that the copy used to wait for.

These ran while that machine's host was busy, where equal builds differed by a fifth. Ticks 25 to 48 and days 3 to 6 count. None was kept.

| | tick | day | cold build |
| --- | --- | --- | --- |
| No speculation in the optimizing compiler (`PerMethodTrapLimit=0`), so that ticks recompile less | 1.07, 1.09 | 1.12, 1.11 | 1.03, 1.26 |
| `AlwaysTenure` | 0.99, 1.00 | 1.04, 0.99 | 0.86, 1.05 |
| and a young generation of 384 MB | 0.99 | 1.03 | 0.91 |
| Nine compiler threads | 0.99 | 1.01 | 1.03 |
| No on-stack replacement | 1.00 | 1.05 | 1.20 |
| No profiling code while the optimizing compiler is busy | 1.02 | 1.01 | 1.14 |
| Fewer type profiles and loop optimizations | 1.00 | 1.02 | 1.11 |
| Small bodies read where they lie, not through the shuffle | 1.00, 0.99 | 0.99, 1.04 | 0.93, 1.16 |

## The result

[The benchmarks](../docs/reference/benchmarks.md#each-load) have the shares of `2bf8893b`, with the seeds 93100 to 93402. Its cold builds met their target, which those of `e655b052` had missed an hour before.
They cost about 130 core-seconds both times, while `e6e3e644` went from 146–164 to 170–175, so that is no gain of ours. Six rounds of the daily bill, two on each set of cores, ran into a time limit and gave no figures.
We repeated it without `e6e3e644`. Its ratio fell from 1.3–1.5 to 1.1, in good part because DuckDB cost more on that host.

## Why the targets stay missed

| % of a small tick | |
| --- | --- |
| the run's tasks, of which lookups are about 12 and the maps 6 | 36 |
| the upload, of which gzip is 9 | 27 |
| the JIT compilers | 18 |
| scheduling, commit and clean-up | 8 |
| compaction | 5 |

Free lookups, free compaction and a free commit would together just reach 0.75. Outside the compilers no method takes 3% of a tick, or 4% of a day.
What could still pay has a price that we have not accepted: code compiled ahead of time on a newer Java, [a native gzip decoder](gzip.md#libdeflate-one-block-at-a-time), or [totals that are saved without a lookup](cost-of-a-day.md#what-might-come-next), which weakens the audit.

## The random pipelines

The five seeded methods of `RandomPipelinesTest` ran with the seeds 0 to 3,999, half at `9e6cc63e` and half at `203a88b8`. None failed, but four of the 20,000 cases, with seeds above 3,679, were stopped unfinished.
Their stores had grown to 19 to 103 MB, and 51 million of the test's rows had filled a heap of 8 GB. With 24 GB they were still running after a few minutes.

Under JaCoCo, the first 32 seeds reach every line of the list packer, the hash aggregate, the bulk load, rankings on bytes and early cutoff. They also reach shared sorts, slices and markers.
They reach neither Parquet nor order values, and little of the recognition of lines by their bytes.
