# Earlier benchmarks on one machine

These runs were on [the page of benchmarks](../docs/reference/benchmarks.md), which has the method and the present figures. "Now" and "the README" mean those of their time.

## Results of the daily bill

The README's table was of `57a0de08`, which has most of [the fixes](cost-of-the-fixes.md). It took turns with `c24ba823`, from before them, on a virtual machine of 32 cores (AMD EPYC) whose host had other tenants.
Each of three commands had 8 cores of its own (`--seed 11`), and each cell lists all rounds. The disk was the same for both commits.

| generated pages, core-seconds | `c24ba823` | `57a0de08` | GB |
| --- | --- | --- | --- |
| a noisy day | 65.2, 55.4, 54.3 | 66.4, 66.6, 58.2 | 1.03 |
| with a tenth changing visibly | 73.6, 61.9, 62.6 | 73.9, 74.7, 65.1 | 1.14 |
| a quiet day in JSON Lines | 27.5, 23.9, 23.5 | 26.5, 26.7, 24.7 | 0.94 |
| a quiet day in WARC | 27.6, 23.4, 23.6 | 27.2, 27.7, 24.7 | 0.94 |
| a day of idling, from 150 s | 40, 29, 23 | 52, 40, 40 | |
| DuckDB's rerun in the same round | 51.8, 47.8, 42.2 | 51.5, 47.2, 39.4 | 0.95 |

The rest of this section is older. There, *now* is `39707cc3`, and each cell lists all rounds. The generated pages (`--seed 11`) ran on a virtual machine of 32 cores (AMD EPYC) with nothing else on it.
Three commands of two rounds each had 8 cores of their own, and the three quiet rounds shared the other 8.
We have since [dropped two of three small savings](noisy-day.md#what-we-tried) of that commit. All three together were worth about 3% of a noisy day, and we measured only the saved pages again.

**All musts of this table are met, but a noisy day misses both goals:** it costs 1.3 to 1.5 times the CPU time of the cheapest rerun, without idling, where we want 0.7, and takes 1.08 to 1.18 times its disk, where we want no more.
[The roofline](noisy-day.md) says why the first goal is out of this design's reach.

| generated pages | `e80d6dd2` | now | share | must |
| --- | --- | --- | --- | --- |
| a noisy day, core-seconds | 63.2, 63.6, 64.7, 65.0 | 55.0, 56.6, 56.0, 56.0 | 0.87 | 1.0 |
| its mean GB on disk; the most | 2.79; 3.34 | 1.03; 1.06 | 0.37 | 0.7 |
| with a tenth changing visibly (`noisy:12`): core-seconds; GB | 70.3, 71.7; 2.85 | 63.3, 63.5; 1.14 | 0.89; 0.40 | |
| a quiet day in JSON Lines: core-seconds; GB | 25.7, 25.8, 26.3; 0.97 | 24.2, 24.7, 24.4; 0.94 | 0.94; 0.97 | 1.1 |
| a quiet day in WARC | 55.0, 56.3, 58.8 | 23.8, 23.8, 24.0 | 0.42 | 0.85 |
| a day of idling, from the 150 s after the last tick | 207, 201, 213 | 29, 35, 23 | 0.14 | 0.6 |
| the first crawl of those nine rounds: core-seconds; GB | 88 to 121; 0.90 | 80 to 126; 0.90 | 0.97; 1.00 | 1.1 |

The next rounds ran on 8 cores of a busy machine of that kind, where two commands shared those cores. The saved pages are 22,000 edited copies of 1,343 real ones (`--seed 7`).

| a noisy day on the busy machine | `e80d6dd2` | now | share | must |
| --- | --- | --- | --- | --- |
| generated pages, core-seconds | 60.7, 62.0, 60.7 | 53.4, 54.6, 51.5 | 0.87 | 1.0 |
| saved pages, core-seconds | 62.2, 64.4, 62.6 | 55.4, 57.5, 59.4 | 0.91 | 1.0 |
| their mean GB on disk; the most | 2.84; 3.34 | 1.16; 1.25 | 0.41 | 0.7 |

| one nightly rerun | DuckDB, core-seconds | Spark | GB on disk | a noisy day against DuckDB |
| --- | --- | --- | --- | --- |
| generated pages | 43.2, 43.3, 42.1, 43.8 | 65.0, 68.6, 66.1 | 0.95 | 1.27 to 1.33 |
| the same on the busy machine | 41.2, 35.6, 35.6 | 66.0 | 0.95 | 1.30 to 1.53 |
| saved pages | 49.4, 51.4, 41.1 | 85.2 | 0.98 | 1.12 to 1.44 |

A rerun cannot take turns with the servers tick by tick, and its cost depends on what else runs at that moment, so trust the higher ratios. Spark's first three runs were in one JVM, without a check of their digests.
The README's plot is the first round of `39707cc3`, as `qa/benchmarks/daily/plot.py PICTURE.svg LOGS/daily.csv` draws it.

The next rows are of `d3d77872`, which lacks the two dropped savings, on 8 cores of the busy machine (`--seed 23`).

| saved pages | `e80d6dd2` | `d3d77872` | share | must |
| --- | --- | --- | --- | --- |
| a noisy day, core-seconds | 65.0, 60.0, 63.2 | 58.1, 55.4, 59.6 | 0.92 | 1.0 |
| its mean GB on disk; the most | 2.82; 3.32 | 1.14; 1.19 | 0.40 | 0.7 |
| a quiet day in JSON Lines: core-seconds; GB | 26.8; 1.07 | 24.5; 1.04 | 0.91; 0.97 | 1.1 |
| a quiet day in WARC | 52.0 | 23.5 | 0.45 | 0.85 |
| a day of idling, from the 150 s after the last tick | 259 | 35 | 0.13 | 0.6 |

DuckDB's rerun cost 42.5, 47.9 and 47.9 core-seconds in those three noisy rounds, and took 0.98 GB. Two more rows are single rounds of an earlier merge of `52d963ad`, `f69b8d18` and `40baea2f`, on 6 cores.

| saved pages | `e80d6dd2` | that merge | share | must |
| --- | --- | --- | --- | --- |
| with a tenth changing visibly: core-seconds; GB | 67.1; 2.86 | 61.9; 1.30 | 0.92; 0.46 | |
| a day of idling, from 15 minutes, on 2,000 pages | 191 | 13 | 0.07 | 0.6 |

An idle server costs more in the first minutes after its work than later, so the goal of 20 core-seconds a day is met only by the longest measurement.

Without the two dropped savings, an independent review ran single rounds of only 4,000 pages, on 4 cores of the busy machine. A noisy day cost 0.92 of `e80d6dd2` on generated pages and **1.00 on saved ones,** and took 0.31 and 0.37 of its disk.
On saved pages a quiet day cost 0.98 in JSON Lines and 0.73 in WARC, and idling 0.09. A small crawl compares worse with a rerun: the noisy day on generated pages cost 14.8 core-seconds against DuckDB's 7.2.

The disk had not stopped growing: its means on the three days were 0.94, 1.01 and 1.05 GB. [The journal](body-differences.md#thirty-days) follows a small store for 30 days.
It grew by 43% from day 2 to day 20, and in a trial of 60 noisy days it had levelled off by then. **Once the noise had stopped, it took 1.2 times the disk of `e80d6dd2`, and its ticks 1.1 to 1.2 times the CPU time, which misses the limit of 1.1.**

## Results

```sh
qa/benchmarks/run refreshes --against ../e6e3e644 --pages 400000 --loads tickx32,tickx32
qa/benchmarks/run refreshes --against ../e6e3e644 --pages 400000 --loads dayx2,dayx8,recrawl,recrawlx3 --duckdb
qa/benchmarks/run refreshes --against ../e6e3e644 --profile web --pages 8000 --loads tickx32,tickx32,recrawlx3
qa/benchmarks/run refreshes --against ../e6e3e644 --profile web --pages 8000 --loads noisyx32,noisyx32 --duckdb
```

Two servers take each batch in turn on the same 8 cores of a quiet virtual machine (AMD EPYC). Each cell lists three rounds, with the seeds 88101 to 88103 and equal digests. Of a load that is listed twice, the second counts.
Costs are core-seconds a batch. **Every load misses its must.** The measured build had [a native gzip decoder](gzip.md#libdeflate-one-block-at-a-time). Without it, we estimate a tenth more for recrawls of web pages, and up to 4% more for the other loads.

| load | `e6e3e644` | `9f119889` | share | must | in DuckDB reruns | floor |
| --- | --- | --- | --- | --- | --- | --- |
| small tick | 0.42, 0.44, 0.39 | 0.45, 0.47, 0.43 | **1.06, 1.07, 1.10** | 0.75 | 1/86 | 0.15 |
| small day | 4.67, 4.63, 4.03 | 4.63, 4.67, 3.81 | **0.99, 1.01, 0.95** | 0.8 | 1/9 | 1.9 |
| small recrawl | 8.80, 9.78, 8.55 | 8.00, 9.13, 7.61 | **0.91, 0.93, 0.89** | 0.7 | 1/5 | 4 |
| web tick | 0.29, 0.28, 0.26 | 0.26, 0.28, 0.24 | **0.92, 0.97, 0.93** | 0.7 | 0.83 for 48 | 0.10 |
| noisy web tick | 0.59, 0.62, 0.54 | 0.57, 0.59, 0.52 | **0.96, 0.95, 0.96** | 0.8 | 1.8 for 48 | 0.28 |
| web recrawl | 6.94, 6.97, 6.87 | 4.19, 4.29, 4.01 | 0.60, **0.62**, 0.58 | 0.6 | 0.28 | 2.7 |

DuckDB's warm rerun from gzip cost 38.7 core-seconds on the small pages and 15.1 on the web pages, in the first round. The floors are estimates, from a hand-fused program and from loops timed on a busy machine.
A small tick was visible after 0.2 s, and a web tick after 0.1 s. The disk was within 2% of the earlier build's, and peak memory 0.69 to 1.11 of it.

**On pages saved from the open web, ticks gained nothing.** On 5,000 edited copies of 119 such pages, ticks 25 to 48 cost 1.08 and 1.02, noisy ticks 1.03 and 1.07, and recrawls 0.61 and 0.69.
Those two rounds ran on an overloaded machine, and the JIT compiler was still a fifth of such a tick or more. [The journal](early-cutoff.md) has the profiles.

### Disk

On a million small pages and 22,000 web pages, against version 0.1 (`51cd126`):

| GB | commit | fresh: 0.1, that commit | after 30 days with all versions kept: 0.1, that commit | that against a fresh 0.1: 0.1, that commit | must | goal |
| --- | --- | --- | --- | --- | --- | --- |
| synthetic | `6ac7c6f` | 2.09, 2.20 | 15.93, 5.16 | 7.6×, 2.5× | 3× | 2× |
| web | `6ac7c6f` | 0.87, 0.89 | 6.61, 1.52 | 7.6×, 1.7× | 3× | 2× |
| saved pages | `b25c046` | 0.99, 0.99 | 6.83, 1.75 | 6.9×, 1.8× | 3× | 2× |

### Reads

These are three rounds of `qa/benchmarks/run reads` at `b25c046`, on a million synthetic pages. The server and its readers shared 8 cores of a busy machine.

| | 0.1 | `b25c046` | must | goal |
| --- | --- | --- | --- | --- |
| during runs, thousand reads a second | 30.1, 23.5, 28.3 | 32.6, 34.3, 32.8 | no worse | 100 |
| during runs, p99 in ms | 10.2, 12.6, 10.8 | 10.0, 9.3, 10.0 | no worse | 5 |
| at rest, thousand reads a second | 59.4, 52.7, 63.3 | 54.9, 64.7, 54.4 | | |
| at rest, p99 in ms | 2.7, 3.2, 2.6 | 3.2, 2.6, 3.3 | | |

Reads during runs were a little faster in every round. At rest we see no difference.

### Older measurements

The rest of this section was measured before 0.1 was released, at the commits named, and has not been repeated.

At `d3b20c7`, on a million synthetic pages, a build cost 182 to 216 core-seconds, a tick 0.84 to 0.88, a day 8.4 to 10.5 over only six days, and a recrawl 20 to 21.
Their waits were 26 to 30 s, 0.18 s, 1.2 to 1.4 s and 2.8 to 3.0 s. That was another virtual machine and a shorter benchmark, so these figures cannot be compared with those above.

![Core-seconds against churn](../docs/images/churn.svg)

The plot is of `d111a88` and 150,000 pages: the medians of three runs, side by side. `auto` cost at most 1.10 times the better forced mode,
against a limit of 1.15. In a run before that one, with the whole machine busy, it chose the right mode each time but reached 1.28.

**Cores.** Waits in seconds at `20d0436`, one run each, on a noisier machine of the same kind and mostly beside other benchmarks. A build gains
4.6 times from 1 to 8 cores, where 8 would be linear, and 1.7 times from 8 to 32. Small runs gain far less.

| pages, cores | build | tick | day | recrawl |
| --- | --- | --- | --- | --- |
| 200,000, 1 | 41.0 | 0.27 | 2.04 | 5.04 |
| 200,000, 8 | 8.8 | 0.12 | 0.47 | 0.84 |
| a million, 8 | 41.7 | 0.35 | 1.82 | 4.11 |
| a million, 8, each batch one zstd file | 41.8 | 0.30 | 2.14 | 6.98 |
| a million, 32 | 24.2 | 0.29 | 0.76 | 3.00 |

**Small runs** (`qa/benchmarks/small-runs 1000000`, the same commit and machine). A warm server shows one changed page in 83 ms, the median of 100, with three
starts of `curl`; the slowest took 149. A cold `run` of a tick takes 2.5 to 3.6 s.

**Threads against a local cluster** (`qa/benchmarks/local-cluster 8 4`, and `qa/benchmarks/run --no-spark --heap 24g`, both with
`--pages 5000000 --seed 24 --rounds 1 --loads tickx40,dayx2 --cores 32`). Commit `d111a88` on all 32 cores of such a machine, one run each, and both
passed `verify`. Ticks are the last 28.

| core-seconds | build | tick | day |
| --- | --- | --- | --- |
| threads | 1,265 | 3.67 (2.97 to 4.90) | 52.0 |
| cluster, all 39 processes | 1,946 | 13.63 (12.22 to 17.18) | 85.0 |
| of which workers and their executors | 1,592 | 6.26 | 71.8 |
| servers | 193 | 3.34 | 2.2 |
| DataNodes | 146 | 2.91 | 8.8 |
| NameNodes, their journal and failover | 14 | 1.00 | 2.1 |
| ZooKeeper and Spark's masters | 2 | 0.13 | 0.2 |
| ratio without the DataNodes, which should be at most 2 | 1.4 | **2.9: a miss** | 1.5 |
| ratio in all | 1.5 | 3.7 | 1.6 |
| wait in seconds: threads, cluster | 53, 112 | 0.38, 1.03 | 2.2, 4.0 |

Much of a tick's extra cost comes with each Spark task and HDFS file, and so with the number of cores. At 2 million pages on 8 cores (`9a60de8`)
the tick's ratio was 3.2. [The journal](spark-tick.md) has the profile and the steps.

## Cost follows the change

```sh
qa/benchmarks/run growth                      # all six scenarios: about 45 minutes, and perhaps 25 GB under --work
qa/benchmarks/run growth leaders --scale 0.1  # one of them, smaller
qa/benchmarks/run growth dense --cores 1      # with the build on one core too
```

Each prints its figures beside their limits, and the command exits with 3 if one misses. Every run after the first must be
incremental. On `webindex` each must find exactly the pages that changed, and the last version must pass `verify`. On the
giant key every version is held against plain arithmetic.

`dense` runs its server in a cgroup of 4 GiB without swap, which limits the page cache too, and drops the store's files from the page cache before each
tick. What the server holds in its own heap stays, except for the first tick, which has a new JVM. The command needs the right to make a child of its own cgroup,
or of the one that `--cgroup` names. Without that it still runs, but prints `NOT ENFORCED` and counts that as a miss.

These are single runs of `b25c046`, on a virtual machine that was busy with tests. Bold figures miss their must.

| scenario | measure | result | must | goal |
| --- | --- | --- | --- | --- |
| `dense` | six ticks on 3.3 million pages (7.2 GB), with one core, 4 GiB enforced and a cold page cache: the median wait | 4.3 s | 10 s | 3 s |
| | the first of them, in a new JVM | **11.6 s**; the others took 3.8 to 5.2 s | 10 s | 3 s |
| | its build, on 8 cores within the same 4 GiB | 142 s; 2.5 GiB resident at most | | |
| `age` | 300 ticks on a million pages, on 4 cores: the p99 cost against the median | 1.50× (1.02 / 0.68 core-s) | 2× | 1.2× |
| | the same for the wait | 1.86× (0.39 / 0.21 s) | 2× | 1.2× |
| | the last 50 ticks against the first 50 | 0.94× | | |
| | disk, keeping 48 versions, against the first build | 1.31× (2.87 / 2.20 GB) | 2× | |

The other scenarios were last recorded at `90f2b2b`, before 0.1 was released, and have not been repeated. Each ran once, on 4 cores of a 32-core virtual machine (AMD EPYC).
Costs are core-seconds, compaction included. At the later `20d0436`, `corpus` gave 0.94×, `partitions` 0.95×, and `leaders` at 0.3 of its size 0.81 to 1.21×.

| scenario | measure | result | must | goal |
| --- | --- | --- | --- | --- |
| `corpus` | 400 changed pages, on 2 million against 200,000 | 1.07× (0.84 / 0.79) | 1.5× | 1.1× |
| `leaders` | 100 leaders deleted, of 30 million values against 3 million | 0.98× (0.104 / 0.105) | 1.5× | 1.1× |
| | a million deleted at once | 1.14× (20.3 / 17.8) | 1.5× | 1.1× |
| | 100 deleted after that million | 0.93× (0.089 / 0.096) | 1.5× | 1.1× |
| `partitions` | a tick on 2,000 against 64 | 1.03× (1.30 / 1.25) | 2× | 1.1× |

`leaders` has one record for each value, and takes a maximum, a top 10, a top 10 among 1.5 million ties, a distinct count
and a product with no inverse. The key starts cold with 1,000 values, turns hot (218 core-seconds), and at the end turns
cold again (340). `heap` puts the same key through an arbitrary reducer and a join, in a heap of 512 MB.
One new row on the join's small side is paired with all 30 million in 3.2 s, with 3.5 of the 4 cores busy. One changed value
costs the arbitrary reducer 7.3 s, and `explain` names the key in both steps.

### `auto` against the forced modes

`qa/benchmarks/run auto` at `46d11f40`, on 4 cores of a busy virtual machine, with two million sales, a million edges or 100,000 pages. Each figure is `auto` over the better forced mode, summed over the rounds, with the worst round in brackets.
The must is 1.2 and the goal 1.05. [The journal](fan-out.md#the-result) has a quiet machine's figures.

| job and change | rounds | `auto` chose | time | core-seconds |
| --- | --- | --- | --- | --- |
| `webindex`, every page | 4 | full | 1.08 (1.12) | 1.09 (1.16) |
| `pagerank`, 0.04% of the edges | 4 | incremental | 0.97 (1.17) | 0.99 (1.12) |
| `rates`, all rates | 4 | incremental | 1.06 (1.19) | 1.06 (1.10) |
| `ranked_rates`, all rates | 12 | full | 1.15 (1.32) | 1.16 (1.38) |
| `ranked_rates`, a tenth of the rates | 12 | incremental | 1.19 (1.70) | 1.17 (1.62) |
| `deep_rates`, all rates | 12 | full | 1.10 (1.37) | 1.09 (1.24) |

All sums meet the must, as do those of the benchmark's other changes, but single rounds do not. The 12 rounds are two runs of 4 and 8. Taken alone, the first had 1.21 for the cost of `ranked_rates` with all rates,
and the second 1.24 and 1.21 with a tenth. Where [a run may not turn into a full one](../docs/concepts/switch.md#when-a-small-change-fans-out), expect the forced incremental run's figures: for `deep_rates` with all rates, **1.7** and **2.0**.

## Narrow rows

`qa/benchmarks/run tpch --rounds 3 --of OLD,NEW` builds TPC-H's queries 1, 3, 4, 6, 9 and 18 from 8.7 million rows of Parquet on a new server. It then replaces 0.1% of the orders twenty times, and checks each version against DuckDB.
These are core-seconds, uploads included, of three alternating rounds on 8 cores of a quiet AMD EPYC. DuckDB's warm rerun from the same files costs 3.0.

| | `e6e3e644` | `7dc7b581` | share | must | goal |
| --- | --- | --- | --- | --- | --- |
| build | 138 to 152 | 79 to 83 | 0.55 to 0.58 | 0.65 | 0.4 |
| mean refresh | 0.95 to 1.01 | 0.77 to 0.80 | 0.77 to 0.84 | 0.9 | 0.6 |

## A changed job

```sh
qa/benchmarks/changed-job 500000             # webindex with its top 10 pages changed to 20
qa/benchmarks/changed-job 500000 lucene      # the same, with Lucene in the first map
qa/benchmarks/changed-job 500000 top-terms   # the script lists further edits
```

The script edits the source of `webindex`, compiles a new jar and deploys it. It compares the cost of `deploy` and the [backfill](../docs/guides/changing-a-job.md) with that of a full run of the same jar,
and fails unless both give the same tables. These are medians and ranges of three runs on 500,000 generated pages, in core-seconds. Each had 4 cores of a 32-core AMD EPYC machine, on which seven ran side by side.

| edit | each command in a new JVM | through a warm server |
| --- | --- | --- |
| the top 10 pages become 20 | 0.139× (0.136 to 0.139); 17.1 / 123 | 0.073× (0.069 to 0.077); 9.5 / 131 |
| the same, with Lucene in the first map | 0.109× (0.107 to 0.114); 17.0 / 156 | 0.097× (0.090 to 0.098); 9.9 / 102 |
| the top 20 terms become 30, which replays the largest table (one run) | 0.248×; 31.2 / 126 | 0.194×; 25.2 / 130 |

The first two rows must be at most 0.3×, and the goal is 0.1×, which new JVMs miss. Most of their cost is starting and compiling, which does not shrink with the store: on 2,000 pages the second row is 0.76×.
An edit of the first module costs a full run. [The journal](modules.md#measurements) has the cost of dividing the job.

## Release 0.3, against its targets

The manual once had these comparisons. Unless another commit is named, figures are of `2bf8893b`, on 8 cores of an AMD EPYC, with `--against ../e6e3e644`. The rounds ran side by side, on 8 of the machine's 32 cores each.

| load | core-seconds | floor | DuckDB's warm rerun | in reruns | wait, seconds |
| --- | --- | --- | --- | --- | --- |
| small tick | 0.44 to 0.47 | 0.25 | 42 to 43 | 1/90 | 0.2 |
| small day | 4.5 to 4.6 | 3 | 42 to 43 | 1/9 | 0.8 |
| small recrawl | 9.1 to 9.5 | 7 | 42 to 43 | 0.22 | 1.5 to 1.7 |
| small build, warm | 73 to 80 | 43 | 42 to 43 | 1.8 | 11 to 13 |
| small build, in a new JVM | 131 to 135 | | | | 20 |
| web tick (`9f119889`) | 0.24 to 0.28 | 0.10 | 15 | 0.83 for 48 | 0.1 |
| noisy web tick (`9f119889`) | 0.52 to 0.59 | 0.28 | 15 | 1.8 for 48 | |
| web recrawl | 4.6 to 5.5 | 2.7 | 15 to 19 | 0.30 | 0.8 to 1.0 |
| TPC-H build, in a new JVM | 82 to 98 | 24 to 78 | 3.1 to 3.6 | 27 | 21 to 24 |
| TPC-H refresh | 0.80 to 0.86 | 0.4 | 3.1 to 3.6 | 1/4 | 0.7 |

The floor of the small build was measured, with a hand-fused program that saves the same tables and most of the state. The other floors are estimates from that program and from timed loops, all on a busy machine.
TPC-H's build has one for query 1 alone and one for all 22 queries, and its refresh only the latter. Two of TPC-H's three rounds are of `e655b052`.

[Later changes](rows-less-often.md) save about a tenth of a small day or recrawl, and less of a tick or a build.

**Most loads miss their targets,** which are shares of the cost in `e6e3e644`:

| load | share | target | |
| --- | --- | --- | --- |
| small tick | 0.99 to 1.07 | 0.75 | missed |
| small day | 0.93 to 0.95 | 0.8 | missed |
| small recrawl | 0.86 to 0.92 | 0.7 | missed |
| small build, warm | 0.73 to 0.88 | 0.7 | missed |
| small build, in a new JVM | 0.76 to 0.77 | 0.8 | met, but `e655b052` gave 0.81 to 0.88 |
| web tick; noisy web tick (`9f119889`) | 0.92 to 0.97; 0.95 to 0.96 | 0.7; 0.8 | missed |
| web recrawl | 0.58 to 0.63 | 0.6 | missed in two rounds |
| TPC-H build; refresh | 0.38 to 0.57; 0.63 to 0.79 | 0.65; 0.9 | met |
| a cached read; with `at_least` | 0.53 to 0.63; 0.42 to 0.52 | 0.5 | missed; met in two rounds |

`--html FOLDER` uses edited copies of your own pages. On 8,000 copies of 258 pages from the open web, ticks had shares of 0.97 to 1.17. In a single round, noisy ticks had 0.86 and recrawls 0.75. Those rounds shared their cores.

| a day, at `a5fea4a5` | core-seconds | GB on disk |
| --- | --- | --- |
| one nightly rerun on DuckDB | 51 to 52 | 0.96 |
| 48 noisy ticks | 56 to 57 | 1.03 |
| 48 quiet ticks (one round) | 20 | 0.93 |
| in addition, the waiting server | 23 to 35 | |
| once, the first crawl | 135 to 137 | 0.90 |

So 48 noisy versions take the work of 1.1 reruns, and 1.5 to 1.8 with the waiting. On other such machines the rerun has cost as little as 39.

Ticks follow each other within seconds, so the waiting is scaled up from the minutes after the last tick. We have not run a server through a real day.
The disk [goes on growing](body-differences.md#thirty-days) for about 20 noisy days, by some 40%. Smaller crawls compare worse with a rerun.

Each of 64 connections reads random keys of `pages`, and asks again as soon as it has an answer. The readers share the server's cores.
An error or another key's row fails the command, but a row's values are not checked. A reader that waits sends nothing, so a stall lowers the rate more than it raises the p99.

| | thousand reads a second | p99, ms | core-µs a read (estimated floor: 45) |
| --- | --- | --- | --- |
| at rest | 63 to 77 | 2.6 to 2.9 | 56 to 68 |
| with `at_least` | 74 to 81 | 2.1 to 2.3 | 49 to 54 |
| while days run back to back | 31 to 45 | 7.3 to 10.6 | |

- **A warm build** follows the other loads, and a snapshot that empties the store. The JIT compilers still take a sixth of a small tick.

The version after the last refresh must pass `verify`, and equal the rerun's tables. Each version of TPC-H is compared with DuckDB's answers.

The reruns use the same extraction code as `webindex`, parse each page once, and write Parquet without syncing it. They count a domain's terms in hand-written code, because plain SQL cost more.
They read the gzip files, and two runs to warm up are not timed. [DuckDB](web-crawl.md#the-rerun-on-duckdb) is the cheaper one: on the daily bill's pages, [Spark](baseline.md) cost 1.5 times as much at `39707cc3`.
Without a subcommand, `qa/benchmarks/run` compares a million pages with both.

`qa/benchmarks/run growth` takes about 45 minutes, and exits with 3 if a figure misses its limit. Its scenario `dense` needs the right to make a cgroup. These are single runs on busy machines.

| scenario | measure | result | limit | commit |
| --- | --- | --- | --- | --- |
| `corpus` | 400 changed pages, on 2 million against 200,000 | 1.07× | 1.5× | `90f2b2b` |
| `leaders` | deleting a key's top 100 values, of 30 million against 3 million | 0.98× | 1.5× | `90f2b2b` |
| `partitions` | a tick on 2,000 partitions against 64 | 1.03× | 2× | `90f2b2b` |
| `age` | the p99 of 300 ticks against their median: cost; wait | 1.50×; 1.86× | 2× | `b25c046` |
| `dense` | a tick's wait on 3.3 million pages, with one core, 4 GiB and a cold page cache: the median; the first | 4.3 s; **11.6 s** | 10 s | `b25c046` |

With all versions kept, 30 days took a million small pages from 2.2 to 5.2 GB, and 22,000 web pages from 0.9 to 1.5 GB (`6ac7c6f`).

`qa/benchmarks/run churn` finds the crossover between incremental and full runs. `qa/benchmarks/run auto` compares `auto` with the better forced mode.
At `46d11f40`, `auto` cost 0.99 to 1.17 times as much over all rounds of a job, against a limit of 1.2. Single rounds reached 1.62.

`qa/benchmarks/run commit` makes runs of 125 shards on a million segments. At `e26cdd29`, a commit wrote 0.20 MB on average. The median run spent 0.22 s outside its stages, and the slowest 0.71 s.

## A changed job

`qa/benchmarks/changed-job 500000` edits `webindex` and deploys it. It compares the backfill with a full run, and fails unless both give the same tables.
These shares of a full run are medians of three, on 500,000 pages and 4 cores, as recorded at `61b1fafa`.

| edit | in new JVMs | through a warm server |
| --- | --- | --- |
| the top 10 pages become 20 | 0.14 | 0.07 |
| the same, with Lucene in the first map | 0.11 | 0.10 |
| the top 20 terms become 30, which replays the largest table (one run) | 0.25 | 0.19 |

An edit of the first module costs a full run.

These subcommands of `qa/benchmarks/run` start a cluster on this machine, and check its tables at the end.

| subcommand | measures | results |
| --- | --- | --- |
| `ticks` | 96 uploads at once to 16 workers, and with `--failures` what a fault adds | [journal](slow-ticks.md#the-local-targets) |
| `batches` | batches accepted a second | [journal](packs.md#measurements) |
| `recrawl` | core-seconds a GB by role, and the bytes that DataNodes write | [journal](packs.md#measurements) |
| `revisits` | recrawls in WARC, 98% of them revisit records | |
| `sustained` | noisy WARC without a pause, a deployment meanwhile, and a backlog | [journal](sustained.md#measurements) |

On 32 cores at `7fc4ecf8`, a tick was visible after 1.15 s and cost 15 core-seconds. A killed leader added 0.8 to 1.3 s, and a frozen one 4.3 to 5.1 s.
The failure `leader-cut-off` must run under `qa/fault-tests/isolated`, as root and after a build.

`qa/benchmarks/run --servers URLS` drives running servers, which need a new store and `--every off`.
`qa/benchmarks/run spark --master URL` makes the rerun on your own Spark, where every worker needs `qa/benchmarks/target` at the same path.

## Noisy pages on a local cluster, in 0.4.0

On a warm local cluster of 8 workers, noisy pages cost all daemons 12–15 core-seconds a GB in JSON Lines, and 14–17 in WARC. The DataNodes write 3–4% of the pages' bytes. The command is `qa/benchmarks/run recrawl --ignore-noise --pages 12000 --loads cosmeticx6 [--warc]`, on 16 cores. [Thirty machines](noisy-on-thirty.md) have since replaced these figures in the manual.
