# A third pass over the tick

Ticks had become [8% dearer](sampled-check.md#against-e6e3e644) than in `e6e3e644`, and the target is 0.75 of that release. **This pass wins back only part of that loss, and misses the target.** [Two earlier passes](tick-cost.md) came to much the same end.
Unless stated, figures are single rounds of servers that ran side by side on a very busy machine, with equal digests. A tick was eight staged gzip files. Two copies of one variant differ by about 3%.

## Why ticks and starts had become dearer

Under async-profiler, 96 ticks on 200,000 small pages cost 43.8 core-seconds at `9c6ee86f`, against 40.2.

| cause | core-seconds | now |
| --- | --- | --- |
| The guard walked the stack for each of the store's own file calls | 1.5 | 0.3 |
| The JIT compiler, on more code | 0.6 | less than in `e6e3e644` |
| Copies of rows between `webindex`'s modules | 0.15 | 0.1 |
| Many items of under 0.2 each, such as Jetty and the JSON of receipts | the rest | |

`LocalStorage` now marks the path that it is about to use, and the guard lets that very object pass (`OwnPaths`, 30 lines). To pass every path under a store would have let a job read it undeclared.
In a cold `submit`, installing the guard takes 0.18 core-seconds, or 6%: 0.07 to attach the agent, and the rest to rewrite the JDK's classes. That stays.

## The compiler

The compiler was a fifth of those ticks. In a cold build it was 15%, and all threads run slow, profiling code while they wait for it. We lowered `FreqInlineSize` from 150 to 80.

| against the earlier options | cold build | first 24 ticks | later ticks | first days | warm full run |
| --- | --- | --- | --- | --- | --- |
| **`FreqInlineSize=80`** | 0.87 | | | 0.92 | 1.00 |
| `InlineSmallCode=600` | 0.94 | | | 0.91 | 1.01 |
| both | 0.88, 0.89 | 0.83 | 0.96 | 0.95, 0.92 | 1.02, 1.01 |
| both, on web pages | 0.90 | 0.86 | 0.98 | | 1.00 |
| only the quick compiler for Jetty, Jackson, streams and the logs | 1.05 | 0.94 | 0.99 | | |
| thresholds 10 to 20 times as high | 1.68 | 0.79 | 0.97 | | |

This gain fades in a server that has run for long. Still lower limits, fewer loop optimizations and `UseAVX=2` gained nothing more.

## Lookups

On 500,000 pages, lookups are 16% of a tick: copying blocks from the cache 5.3, skipping rows 2.9, and searching indexes 1.1. We built both designs that were left, and removed both.

| on 200,000 pages | tick | its lookups | day | its lookups | code |
| --- | --- | --- | --- | --- | --- |
| **whole blocks** | 1 | 11.2% | 1 | 15.6% | |
| restart points in cached blocks, so that a lookup copies and scans 400 bytes | 1.04 | 11.4% | 1.05 | 16.1% | `aa22a5c6` |
| and a key's blocks found in all segments first, so that their misses overlap | 1.04 | 11.8% | 1.02 | 15.9% | `125a46e8` |
| whole blocks, with glibc asked for huge pages | 1.00 | 10.7% | 1.00 | 13.7% | |

On 500,000 pages, restart points gave 0.99 and 1.06. They halved the skipping, but two small copies took longer than one large one. So a lookup seems to pay for reaching a block at all, and hardly for its bytes.
We did not build [recent changes summed in memory](warm-lookups.md#filters-and-sums-in-memory) a second time.

## What is left

Of that tick on 500,000 pages, the upload is 34%, lookups 16, the other work of the tasks 20, compaction 10, the compiler 10, and the leader's scheduling, commit and clean-up 5.
So the fixed cost of a run is small, and no part of it exceeds 1%. Filters in the segments would spare visits only for keys that few segments have, which we estimate at 3 to 5% of a tick while the state is cached. They should pay more where it is not.

## Against `e6e3e644`

These are shares of that release's core-seconds, in three rounds side by side on 200,000 small pages. They include the markers for unchanged records, the manifests and the other work up to `d9e8907e`.

| cold build | first 24 ticks | next 72 ticks | day | warm full run |
| --- | --- | --- | --- | --- |
| 0.79, 0.80, 0.79 | 1.02, 0.97, 1.01 | **1.06, 1.08, 1.02** | **0.96, 0.99, 0.96** | **0.88, 0.90, 0.81** |

On a quiet machine of 32 cores, with a new seed, two servers of each kind then ran at once on 8 cores each, and changed cores in each of six rounds. A time limit cut off two rounds' full runs.

| | rounds | median | target |
| --- | --- | --- | --- |
| cold build | 0.85, 0.82, 0.91, 0.85, 0.81, 0.89 | **0.85** | 0.8 |
| first 24 ticks | 0.99, 0.95, 0.98, 0.93, 0.96, 0.94 | **0.96** | 0.75 |
| next 36 ticks | 0.98, 1.07, 1.05, 1.04, 1.06, 1.05 | **1.05** | 0.75 |
| 3 days | 0.97, 0.95, 0.91, 0.96, 0.94, 0.98 | **0.96** | 0.8 |
| warm full run | 0.90, 0.90, 0.90, 0.88 | **0.90** | 0.7, for a warm build |

**So every target is missed,** the cold build's too, which only the busy machine met.
If staged files do not name their batch, later ticks cost 1.10 and 1.14, since each file then takes a lease of its own, which is 2.5% of the tick.
One earlier round on 5,000 generated web pages, with such files, gave 0.87 for the cold build, 1.08 for later ticks, 1.02 for noisy ones and 0.94 for a warm full run. We did not measure saved pages or a cluster.
