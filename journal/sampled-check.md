# The sampled check

## The problem

[The guard](guard.md) does not see clocks or random numbers. A run noticed them only when a changed record's old rows did not give their saved hash, so a job whose records are only added was never caught.
Each incremental run now [maps one kept record again for every 32 that changed](../docs/reference/job-access.md#the-sampled-check), and at least one. `SampleRotation` chooses the records, and `Mapper` compares the hashes.

## The design

- **The map tasks do the checking.** A stage of its own would add a round of tasks to every tick.
- **The sample is spread over up to 64 ranges of an input's partitions.** With one cursor, a large sample would fall to one task, which would straggle. The queue of ranges is committed with the state.
- **A task checks last,** after its real changes, so that rows which are only hashed cannot make a key hot.
- **A damaged body is skipped.** The first version failed on it, and so stopped the very run that replaced that body.

A round takes 32 times as long as it takes for as many records to change as there are. At 2% a day that is 1,600 days, so the check soon catches a clock that touches most records, but may take years over a rare one.
It also sees only the maps before the first stateful step. `verify` checks every record and step.

## What the guard and the check cost

Together they may add 3% to a tick or a build, and the goal is 1%. **Builds measured within 3%. Ticks did not: they cost 3 to 5% more, except in WARC.**
Every interval includes 3%, so neither result is certain.

We gave `c8bc20c5` a switch that leaves out the guard's hooks, a switch that empties the sample, and a timer of the thread's CPU time around `SampleScan.walk`. That patch is not kept, since the product has no unguarded mode.
Four servers ran at once, each pinned to 8 of the 32 cores of a quiet machine (AMD EPYC): `e6e3e644`, and the new code with both parts, with the guard alone, and with neither.
They moved to the next group of cores in each of eight rounds, and began each load together. All 32 runs had equal digests after each load; we did not run `verify`.

```sh
./deltaforge generate --seed 71933 --pages 200000 --loads tickx72,dayx6 --out small
./deltaforge generate --seed 71933 --profile web --pages 8000 --files 16 --loads tickx48 --out web
```

Each crawl had a new server with a heap of 16 GB, so only the full run is a warm build. A tick or day was one upload and one run, back to back. The last 24 web ticks were sent as WARC.
Costs are the server's core-seconds, with the background work that follows the load. A ratio is the geometric mean of the eight ratios within a round, with its 95% interval.

| | both, over neither | guard, over neither | both, over guard | the check's own share, by the timer |
| --- | --- | --- | --- | --- |
| small pages: first build | 1.006 (0.98 to 1.03) | 1.006 (0.96 to 1.06) | 1.000 (0.95 to 1.05) | 0.0% |
| the first 24 ticks | 1.033 (1.00 to 1.07) | 1.002 (0.96 to 1.05) | 1.031 (0.98 to 1.08) | 0.2% |
| the next 48 ticks | 1.041 (1.01 to 1.07) | 1.036 (1.00 to 1.07) | 1.005 (0.97 to 1.04) | 0.2% |
| 6 days | 1.030 (1.00 to 1.06) | 1.014 (0.99 to 1.04) | 1.017 (0.99 to 1.05) | 0.4% |
| a warm full run | 1.014 (0.99 to 1.04) | 1.004 (0.98 to 1.03) | 1.010 (0.97 to 1.05) | 0.0% |
| web pages: first build | 0.995 (0.95 to 1.04) | 0.973 (0.93 to 1.02) | 1.022 (0.98 to 1.07) | 0.0% |
| 24 web ticks | 1.049 (0.98 to 1.12) | 0.994 (0.93 to 1.06) | 1.055 (0.99 to 1.12) | 0.4% |
| 24 WARC ticks | 1.014 (0.98 to 1.05) | 1.005 (0.95 to 1.06) | 1.009 (0.97 to 1.05) | 0.4% |

Builds take no sample, so their 1.00 to 1.02 in the third column of figures shows the noise.
The check itself takes 0.2 to 0.4% of a tick, which is far less than the difference between the servers. A smaller sample would therefore gain little, and we changed nothing.
The timer leaves out planning the sample, saving its queue, any task that runs only for it, and the JVM's compilers. We did not profile the rest, which is about 10 ms of a small tick's 260.
These ticks are small: a web tick changes about three pages, and checks one more. Larger ticks would show whether the cost is fixed.

## Against `e6e3e644`

No load may cost over a tenth more. **WARC ticks miss that, at 1.15, and web ticks narrowly, at 1.11.** Small ticks are within it, but their intervals are not. No store was over 2% larger after any load.

| | `e6e3e644`, median | new, median | cost | cost with neither part | wall time |
| --- | --- | --- | --- | --- | --- |
| small pages: first build | 80.5 | 78.6 | 0.978 (0.95 to 1.01) | 0.972 (0.94 to 1.00) | 0.914 (0.89 to 0.94) |
| the first 24 ticks | 9.1 | 10.0 | 1.074 (1.01 to 1.14) | 1.040 (0.98 to 1.11) | 1.039 (0.97 to 1.12) |
| the next 48 ticks | 11.8 | 12.5 | 1.082 (1.03 to 1.13) | 1.039 (1.00 to 1.08) | 1.076 (1.02 to 1.13) |
| 6 days | 16.0 | 16.8 | 1.044 (1.01 to 1.08) | 1.013 (0.98 to 1.05) | 1.050 (1.02 to 1.08) |
| a warm full run | 45.4 | 45.4 | 1.009 (0.97 to 1.05) | 0.995 (0.96 to 1.03) | 1.013 (0.98 to 1.05) |
| web pages: first build | 53.2 | 55.4 | 1.032 (0.99 to 1.08) | 1.037 (1.01 to 1.07) | 0.927 (0.90 to 0.95) |
| 24 web ticks | 8.2 | 9.0 | 1.106 (1.04 to 1.17) | 1.054 (0.98 to 1.14) | 1.032 (1.00 to 1.07) |
| 24 WARC ticks | 6.4 | 7.5 | 1.146 (1.11 to 1.19) | 1.130 (1.09 to 1.18) | 1.056 (1.01 to 1.11) |

WARC ticks cost 1.13 with neither part, so most of their 40 ms more has another cause. [A later profile](tick-overheads.md) traced that of small ticks, but not of these.
The build of the divided `webindex` had [looked 4% dearer](modules.md). On small pages that does not show here; on web pages the build costs 3 to 4% more.
These figures leave out a process's start, where one that loads a job pays 0.2 to 0.7 core-seconds more. In earlier runs that made [a cold `submit`](guard.md#what-it-costs) 11% dearer, which is a miss too.
We did not measure memory, Spark, saved pages of the open web, noisy ticks or recrawls.

## All runs

Core-seconds, in the order of the rounds.

| | `e6e3e644` | both | guard | neither |
| --- | --- | --- | --- | --- |
| small pages: first build | 102.05, 77.01, 83.77, 76.11, 82.38, 70.63, 78.66, 85.42 | 97.79, 73.93, 81.44, 76.92, 80.88, 74.45, 75.08, 80.25 | 96.89, 81.26, 74.44, 76.51, 82.61, 70.81, 79.07, 79.05 | 99.55, 74.90, 78.89, 74.30, 78.24, 74.31, 74.23, 82.96 |
| the first 24 ticks | 10.37, 9.96, 9.23, 8.68, 9.53, 9.05, 8.88, 8.47 | 9.61, 10.41, 10.20, 10.13, 10.10, 9.84, 9.85, 9.40 | 9.22, 9.40, 9.03, 9.87, 10.67, 9.85, 9.71, 9.44 | 9.16, 10.27, 9.59, 9.33, 10.00, 9.51, 9.38, 9.78 |
| the next 48 ticks | 13.74, 11.66, 12.49, 11.33, 12.12, 11.70, 11.38, 11.98 | 16.84, 12.50, 13.01, 12.37, 12.78, 12.36, 12.44, 12.36 | 16.44, 13.21, 12.45, 12.53, 12.72, 11.46, 12.52, 12.77 | 15.27, 12.49, 12.10, 11.91, 11.99, 12.03, 12.24, 12.30 |
| 6 days | 16.10, 16.35, 16.20, 15.69, 16.99, 15.85, 15.97, 15.87 | 17.78, 16.85, 16.42, 17.37, 16.79, 16.21, 16.96, 16.38 | 16.27, 16.64, 16.39, 16.78, 16.48, 16.48, 16.78, 16.70 | 16.80, 16.97, 15.28, 16.31, 16.31, 16.35, 16.62, 16.14 |
| a warm full run | 44.94, 48.58, 43.11, 45.28, 46.28, 45.67, 43.46, 45.58 | 50.01, 46.92, 44.96, 45.92, 46.08, 44.35, 44.39, 43.55 | 44.72, 47.10, 44.67, 47.79, 47.06, 44.81, 42.99, 43.39 | 46.32, 48.11, 44.04, 46.68, 44.46, 45.18, 43.85, 42.32 |
| web pages: first build | 51.95, 56.10, 53.94, 58.27, 49.96, 50.93, 52.41, 56.06 | 51.86, 59.39, 57.62, 58.43, 55.75, 55.07, 52.11, 53.10 | 54.01, 53.55, 55.00, 59.27, 55.04, 50.29, 54.21, 52.26 | 56.92, 58.56, 58.02, 59.21, 51.04, 52.71, 53.41, 55.71 |
| 24 web ticks | 8.36, 8.10, 7.76, 9.10, 7.84, 7.38, 8.67, 8.21 | 9.42, 8.58, 8.24, 9.60, 9.22, 8.21, 8.84, 10.29 | 8.09, 9.07, 8.22, 9.16, 8.44, 8.43, 8.01, 9.14 | 9.63, 8.44, 8.76, 9.25, 7.93, 8.27, 7.63, 9.13 |
| 24 WARC ticks | 7.08, 6.36, 5.61, 7.21, 6.05, 6.40, 6.45, 6.65 | 7.80, 7.24, 6.46, 8.34, 6.85, 6.87, 7.72, 8.15 | 7.20, 7.19, 6.95, 8.11, 7.07, 6.93, 7.23, 8.12 | 8.29, 6.86, 6.79, 8.17, 6.59, 6.78, 7.22, 7.92 |
