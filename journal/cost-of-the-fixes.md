# What the fixes cost

[Each bug's page](bugs/README.md) says what its fix costs, mostly by reasoning. These are the measurements of all of them together. The two commits took turns, on a machine that ran nothing else.

| load | before | after | runs of each |
| --- | --- | --- | --- |
| `demo --pages 20000`, median wall time | 9.0 s at `c24ba823` | 9.0 s at `d03ae087` | 3 |
| the same, measured later | 6.5 s (6.3 to 6.9) at `c24ba823` | 7.2 s (7.0 to 7.7) at `606f91ea` | 5 |
| its CPU time | 69 s (67 to 79) | 77 s (71 to 79) | 5 |
| of that, the refresh of 405 pages | 1.57 s (1.46 to 1.63) | 1.73 s (1.46 to 1.93) | 5 |
| `demo --pages 20000`, median wall time | 7.6 s (7.0 to 8.0) at `1feecad3` | 7.7 s (7.1 to 7.7) at `33c210b9` | 5 |
| [a noisy day](earlier-benchmarks.md#results-of-the-daily-bill), median core-seconds | 55 (54 to 65) at `c24ba823` | 66 (58 to 67) at `57a0de08` | 3 |
| a quiet day | 24 (24 to 28) | 27 (25 to 27) | 3 |
| a day of idling | 29 (23 to 40) | 40 (40 to 52) | 3 |

So the fixes up to `606f91ea` cost about a tenth on this small load, and we did not look for which. A noisy day cost 2%, 20% and 7% more in the three rounds, and the machine's own speed varied as much. Nothing was measured on a cluster.

## The fixes of 0.3.1

0.3.0 (`b654f06c`) and `0f235ea0` took turns for three rounds, on an otherwise idle machine of 32 cores (AMD EPYC), with a seed that no tuning had used. Later fixes were not measured.

```sh
qa/benchmarks/run refreshes --against ../b654f06c --pages 400000 --seed 90127 \
  --loads tickx32,tickx32,dayx2,dayx8,recrawl,recrawlx3
qa/benchmarks/run ticks --seed 90127 --reads 0 --warmups 6 --ticks 6 \
  --failures leader-killed --trials 2 --recovery 3        # in each checkout
```

The first command uses 8 cores, and fails unless both sides' digests are equal. Each cell has the three rounds.

| load | core-seconds of 0.3.0 | share after the fixes |
| --- | --- | --- |
| build | 82, 82, 90 | 1.06, 1.03, 1.01 |
| tick, warming up | 0.57, 0.55, 0.55 | 1.07, 1.04, 1.05 |
| tick | 0.47, 0.42, 0.50 | 1.03, 1.04, 1.04 |
| day, warming up | 4.3, 4.2, 4.6 | 1.10, 1.03, 1.02 |
| day | 4.1, 4.0, 4.7 | 1.07, 1.09, 1.07 |
| recrawl, warming up | 8.2, 8.2, 9.3 | 1.06, 1.02, 1.05 |
| recrawl | 8.2, 8.2, 9.7 | 1.03, 1.01, 1.05 |

So the fixes cost 1 to 10% in CPU. Both stores had 888 MB after the build; after all loads 0.3.0's had 1,571 MB, and the other 1,704 to 1,724, which is 8 to 10% more. We did not look for which fix costs what.

| on a local cluster of 16 workers | 0.3.0 | after the fixes |
| --- | --- | --- |
| what a killed leader adds to a tick, six trials | 0.9 to 1.6 s | 0.8 to 1.5 s |
| the ticks after it, each round's median | 2.35, 1.97, 2.22 s | 2.40, 2.01, 2.15 s |
| and each round's slowest | 2.81, 2.54, 2.76 s | 3.40, 2.80, 3.29 s |

## The fixes of 0.5.0

0.4.0 (`5413ee671`) and `c68f47161` took turns for three rounds, on an otherwise idle machine of 32 cores (AMD EPYC), with a seed that no tuning had used. So this is the sum of the fixes and of the work on speed. Later fixes were not measured.

```sh
qa/benchmarks/run refreshes --pages 400000 --seed 73411 --loads tickx32,tickx32,dayx4,recrawlx2     # in each checkout
qa/benchmarks/run refreshes --pages 8000 --profile web --seed 73411 --loads tickx32,tickx32,recrawl
```

Both use 8 cores. All six runs had the same digests, and stores of the same size to 1 MB. Each cell has the three rounds.

| load | core-seconds of 0.4.0 | after | share of the medians |
| --- | --- | --- | --- |
| small pages: build | 109, 89, 110 | 84, 105, 105 | 0.96 |
| tick, warming up | 0.59, 0.65, 0.65 | 0.65, 0.70, 0.68 | 1.04 |
| tick | 0.44, 0.48, 0.49 | 0.49, 0.52, 0.47 | 1.02 |
| day | 4.1, 3.8, 3.7 | 3.9, 4.0, 4.4 | 1.05 |
| recrawl | 9.0, 8.8, 8.6 | 9.2, 8.9, 10.3 | 1.05 |
| web pages: build | 37, 47, 41 | 50, 48, 40 | 1.18 |
| tick, warming up | 0.40, 0.43, 0.39 | 0.45, 0.42, 0.42 | 1.07 |
| tick | 0.25, 0.26, 0.26 | 0.29, 0.27, 0.26 | 1.06 |
| recrawl | 5.5, 5.7, 5.6 | 5.8, 5.5, 5.7 | 1.02 |

So on one machine a refresh costs 2 to 7% more CPU. The builds vary by a quarter from round to round, and their ranges overlap, so three rounds neither show nor rule out that a web build costs a sixth more. We did not look for which fix costs what.
These loads have no noise, no source and no cluster. [The targets for speed](speed-targets.md) have what was measured there.
Since then, [commands in a source tree and executors start more slowly](class-archives.md).
