# Earlier trials: 253, 66 and 260 workers

These runs came before [the one on 1,000 machines](thousand-run.md). Each is set against the targets of its day, which for 253 workers were looser than today's.

## From 5 to 253 workers, before 0.1

**On 253 workers of 1 core and 4 GiB, with 200 million pages, the median tick of 1,250 uploads is visible in 12 s and costs a 140th of Spark's rerun.**
After the build, 39 loads and four faults, all four tables had the digests of that rerun. Short stages are less even than they should be,
reads slow down during uploads, and how well the build scales is in doubt.

All runs had 2,000 partitions, 800,000 pages a worker, `--every now`, and three control machines with the highly available
[set-up](../docs/operations/cluster.md). The machines were virtual and differ in speed up to twofold. Their tunnelled network uses their own cores, and carried 1.8 Gbit/s
in one stream and 3.3 into one control machine. Freshness is taken for each batch, from its first byte until a reader sees its version.
Core-seconds count every daemon on every machine until 8 s after that, but not the tunnels. Each line is one cluster, once.

| workers | pages | control cores | commit | build | pages a second a worker | uploads a tick | tick freshness, p99 | core-s a tick |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 4 M | 3 × 4 | `fd6da7e` | 396 s | 2,020 | 25 | 4.6 to 7.6 s | 18 to 42 |
| 16 | 12.8 M | 3 × 4 | `19ebec5` | 492 s | 1,630 | 80 | 5.4 to 9.6 s | 31 to 95 |
| 64 | 51.2 M | 3 × 8 | `19ebec5` | 738 s | 1,080 | 1,216 | 9.3 to 17.4 s | 161 to 442 |
| 16 | 12.8 M | 3 × 8 | `b148b51` | 409 s | 1,960 | 80 | 7.9 to 12.1 s | 75 to 121 |
| 253 | 200 M | 3 × 8 | `b148b51` | 602 s | 1,310 | 1,250 | 19.4 to 29.5 s | 677 to 1,739 |
| 16 | 12.8 M | 3 × 8 | `f7b4504` | 394 s | 2,030 | 80 | 4.9 to 7.3 s | 35 to 58 |
| 16, faster | 12.8 M | 3 × 8 | `e81cd2b` | 242 s | 3,300 | 80 | 3.9 to 5.6 s | 38 to 57 |
| **253** | 200 M | 3 × 8 | `e81cd2b` | 494 s | 1,600 | 1,250 | 11.3 to 21.7 s | 415 to 1,406 |

The worst figure in each range is the first tick. The build is the run alone. The sections up to [the one on 66 workers](#since-01-66-workers-damaged-links-and-web-pages) are about the last line.
[Another note](after-253.md#on-253-workers-again) sets it beside the earlier run of that size, which missed five targets.

## The targets, on 253 workers

| | measured | must | | goal |
| --- | --- | --- | --- | --- |
| tick freshness, p99 of 20 ticks' uploads | 21.6 s, which is the first tick; from the sixth on, 12.4 at worst | 120 s | met | 15 s |
| a tick against the Spark rerun | 143× cheaper: the median's 463 core-s against 66,000. The mean is 118×, and the first tick 47× | 30× | met | 200× |
| extra wait for a fault mid-run | a worker destroyed, 11 s; an executor frozen, 19 s; the NameNode killed, 3 s; the leader killed, 43 s | 60 s | met | 10 s |
| a tick with 1% of tasks failing | freshness 1.1× in the median of 8, and 1.4× at worst; their runs 1.2× | 1.5× | met | 1.1× |
| build, pages a second a worker, against 16 workers | 49% as measured, on unlike machines; 70 to 79% once [their speed](#the-build-against-16-workers) is allowed for | 70% | **not shown** | 90% |
| slowest task against the median | 1.8 to 2.7× in the build's three long stages, but 3.2 to 4.2× in four of its five short ones, and over 3× in some stages of ticks and days | 3× | **missed** there | 1.5× |
| 1,200 writers at once | 46,250 uploads, each with one place in the order; acknowledged in 6 s once warm | none lost or doubled | met | 1 s |
| 2,000 reads a second from one server | during runs held, with p99 81 ms, or 110 with each run's first and last second; during uploads 1,800 a second, with p99 360 ms | p99 100 ms during runs | **borderline**, and **missed in bursts** | 50,000 |
| longest silence for readers, in those four faults | 1.2 s | 15 s | met | 2 s |

Each fault was struck once. A frozen leader or NameNode, and the other daemons, were struck only [on 64 workers](scale.md#faults-on-64-workers), where they cost 45 s
at most. Lost disks and power are in [the results of fault tests](fault-campaigns.md#what-was-checked-up-to-release-02). Two of the 8 ticks with failing tasks fell into two runs, which together took 1.7 and 1.9 times a calm run.
The two ticks that came before them, on the new leader's cold JVMs, are not counted: the second of them took 1.6 times as long, which is over the limit.

The reads' 81 ms pools the 38 whole seconds inside ten runs. Run by run it was 51 to 120 ms, and with the seconds in which runs began and ended, 110.
The readers asked for 4,899 domains, of a server that did not lead.

[Another note](wide-builds.md#what-is-left) has what we meant to try next.

## Each load

Loads are ticks of 83,000 changed pages unless named, and each began 10 s after the last was published. Every run after the build was
incremental. Waits are p99, in seconds. The store kept 2 versions. Three of the workers had a second core, which the readers used.

| load | acknowledged | runs | seen | core-s | |
| --- | --- | --- | --- | --- | --- |
| 0 | 119.9 | 493.8 | 614.0 | 76,021 | build: 67 s to write the files, 52 s to check them |
| 1 | 12.1 | 6.5 + 5.8 | 21.7 | 1,406 | cold servers |
| 2 | 9.2 | 5.6 | 16.3 | 1,121 | |
| 3 | 7.5 | 4.9 | 13.8 | 633 | |
| 4 | 7.0 | 5.1 | 13.4 | 500 | |
| 5 | 6.9 | 4.8 | 13.3 | 541 | |
| 6 | 6.2 | 4.6 | 12.3 | 459 | |
| 7 | 6.0 | 4.5 | 11.8 | 448 | |
| 8 | 5.9 | 4.4 | 11.8 | 432 | |
| 9 | 5.9 | 4.7 | 11.9 | 415 | |
| 10 | 5.9 | 4.5 | 11.9 | 443 | |
| 11 | 6.1 | 4.8 | 12.3 | 536 | to 20: readers on one server |
| 12 | 6.0 | 4.7 | 11.8 | 444 | |
| 13 | 5.8 | 4.7 | 11.9 | 452 | |
| 14 | 6.1 | 4.4 | 11.8 | 446 | |
| 15 | 5.8 | 4.4 | 11.4 | 447 | |
| 16 | 5.9 | 4.2 | 11.3 | 508 | |
| 17 | 6.0 | 4.3 | 11.4 | 530 | |
| 18 | 5.9 | 4.9 | 12.1 | 466 | |
| 19 | 5.8 | 4.5 | 11.7 | 435 | |
| 20 | 6.4 | 4.9 | 12.4 | 529 | |
| 21 | 5.9 | 15.3 | 22.7 | 606 | a worker destroyed mid-run. To 27: readers on all servers |
| 22 | 6.7 | 6.2 | 14.8 | 541 | |
| 23 | 6.4 | 23.2 | 31.3 | 687 | an executor frozen mid-run |
| 24 | 6.2 | 6.8 | 14.8 | 510 | |
| 25 | 6.3 | 7.0 | 14.8 | 549 | the active NameNode killed mid-run |
| 26 | 5.5 | 69.6 | 76.8 | 3,443 | day: 4.0 million changed, while the lost worker was still awaited |
| 27 | 5.9 | 29.8 | 54.9 | 4,329 | the leader killed mid-run. To 37: 1% of attempts fail |
| 28 | 8.1 | 9.2 | 18.9 | 1,060 | |
| 29 | 6.4 | 47.8 | 55.8 | 5,143 | a second day, to warm the new JVMs |
| 30 | 7.7 | 5.8 | 15.4 | 1,119 | |
| 31 | 8.3 | 5.6 + 3.3 | 16.9 | 663 | |
| 32 | 6.3 | 5.6 | 12.9 | 513 | |
| 33 | 6.6 | 5.4 | 13.4 | 587 | |
| 34 | 5.9 | 5.2 | 12.4 | 542 | |
| 35 | 6.9 | 4.3 + 3.8 | 15.7 | 666 | |
| 36 | 5.4 | 4.7 | 11.1 | 525 | |
| 37 | 5.6 | 5.5 | 12.3 | 540 | |
| 38 | 116.7 | 82.5 | 199.7 | 16,967 | recrawl: 4.0 million changed. A new leader, so cold |
| 39 | 72.7 | 344.8 | 418.6 | 43,878 | storm: 105 million changed; `auto` expected 0.85 of a full run |

A calm tick is 6 s of uploads, a pause to wait for more, and 4.7 s for the run. Of its core-seconds, executors take about 270, DataNodes 100,
servers 70 and NameNodes 12. No day ran undisturbed. The first one's run took twice the 35 s of the earlier cluster's, we think because
[an understudy](cold-workers.md#understudies) did two lanes' work.

| stage | build: wall | median task | slowest | tick: wall | median task | slowest |
| --- | --- | --- | --- | --- | --- | --- |
| scan | 6.3 | 0.9 | 4.0 | 0.23 | 0.09 | 0.16 |
| sieve | 10.4 | 0.3 | 1.3 | 0.37 | 0.05 | 0.12 |
| fetch | 42.8 | 6.7 | 18.1 | 0.39 | 0.17 | 0.32 |
| map | 242.1 | 46.1 | 80.8 | 0.74 | 0.27 | 0.50 |
| hot keys | 14.6 | 1.5 | 3.5 | 0.29 | 0.02 | 0.05 |
| sums, `inlinks`, top links | 160.1 | 26.5 | 58.0 | 0.94 | 0.36 | 0.63 |
| hot keys | 2.2 | 0.2 | 0.6 | 0.16 | 0.01 | 0.04 |
| tops, `domains` | 14.8 | 2.2 | 7.3 | 0.85 | 0.28 | 0.55 |

The build had about 1,000 tasks a stage and a tick 250. A tick's figures are medians of loads 2 to 20. The giant domain has 30 million inlinks.
The slowest task took over three times the median in 10 of those ticks' 152 stages, and in one stage of each day. In the recrawl and the storm it took 2.1 times at most.

## The build against 16 workers

We cannot choose our machines, and the 16 that ran the same commit were much faster than the 253. To see by how much, they also built an earlier commit, which another 16 had built before.

| machines | commit | build | the maps' core-s for a million pages | the rate of the 253 against this |
| --- | --- | --- | --- | --- |
| the 253 | `e81cd2b` | 494 s | 150 | |
| 16 | `f7b4504` | 394 s | 148 | 79% |
| 16, faster | `f7b4504` | 273 s | 104 | |
| the same 16 | `e81cd2b` | 242 s | 92 | 49% |

The 79% flatters, as the later commit is quicker, and the 49% blames scale for the machines. If the first 16 had gained as much from the later commit as the others did,
they would have taken 350 s, which gives 70%. Scaling by the maps' cost gives 79%. Both are arithmetic, so the target is at best narrowly met.
To settle it, build on 16 of a large cluster's own machines.

## The Spark rerun

[The baseline](../docs/reference/benchmarks.md#method) of the same commit ran last, once, on the 252 workers that were left, with the same heap and three replicas, over the generator's own
crawl as load 39 left it. Converting that to Parquet was not timed, and was its only warm-up. It took **546 s and 66,000 core-seconds**.
So our build was 1.15 times dearer; the two days were 19 and 13 times cheaper, the cold recrawl 3.9 times, and the storm 1.5 times. A tick is 74 times cheaper if whole machines are counted, tunnels
and all, and 85 times if Spark is charged only for its tasks' threads.

| table | rows | digest, ours and Spark's |
| --- | --- | --- |
| `inlinks` | 2,037,683,689 | `6c8996c17e86ef3b` |
| `pages` | 429,377,166 | `a34d91ef7b91e9c8` |
| `domain_terms` | 6,149,206,011 | `26170185ee8f2bf1` |
| `domains` | 9,998,412 | `c5d8aac2c1b95e26` |

## The machines

| cores busy, of the whole machine | the build | ticks, pauses included | a burst of uploads |
| --- | --- | --- | --- |
| the median worker, of 1 | 0.73 | 0.19 | 0.22 |
| a control machine, of 8 | 0.4 to 0.8 | 2.0 to 2.2 | 4.8 to 5.7 |

| peak resident memory | executor | DataNode | Spark worker | launcher | server | NameNode | Spark master |
| --- | --- | --- | --- | --- | --- | --- | --- |
| MB | 2,305 | 207 | 136 | 82 | 13,486, of a heap that may grow to 40% of the machine | 597 | 188 |

The store took 389 GiB before replication after the build, and 862 as the storm was published, before any clean-up of it. During the ticks the median worker's disk held 7.4 GiB, cache included.
Of 23 GiB, the fullest had 9.9 left in the build, and 4.0 in the storm.

## Since 0.1: 66 workers, damaged links and web pages

Commit `f4ae621` ran once on 66 virtual machines of 1 core and 4 GiB, with three control machines of 8 cores that also ran the servers.
It had 2,000 partitions, and `spark.deltaforge.homes=16`, so that most workers were idle in a tick, as they are in a large cluster.
Each load came as 64 uploads. Both crawls are about 26 GB of lines, and both ended with a `verify` that agreed. Two readers asked for 2,000 keys a second
during the synthetic crawl, and none during the web crawl.

| | synthetic, 12.8 million pages | web, 160,000 pages |
| --- | --- | --- |
| the build's run | 110 s, 5,060 core-s | 45 s, 2,361 core-s |
| the first tick after it: freshness, p99 | 24.9 s | 4.5 s |
| the second tick | 7.6 s | 2.7 s |
| later ticks | 3.3 to 4.9 s, 55 to 74 core-s | 1.9 to 2.8 s, 23 to 41 core-s |
| noisy ticks | | 3.1 to 5.1 s, 58 to 92 core-s |
| a day | 26.1 s, 412 core-s | 4.8 s, 83 core-s |
| a tick in which two homes were killed | 7.7 s | |
| a tick in which the leader was killed, and the next | 19.3 s and 7.0 s | |
| reads' p99 in the later ticks: during uploads, and during runs | **78 to 140 ms**, and 34 to 77 ms | |

Every burst made one run. The first tick is slow, probably because the homes were still fetching the state that the build wrote on other workers.
The killed daemons' machines stayed up, so their connections were reset at once; a machine that falls silent takes longer to notice.

After those loads, [`damage.py`](../qa/benchmarks/scale/README.md) made four of the workers each miss the links to 20 peers, and chose another four every minute.

| | healthy | damaged | ratio; the limit is 1.5 |
| --- | --- | --- | --- |
| a full run | 74 s | 94 s, with no failed task | 1.27 |
| `verify`, while two more workers lost power | 87 s | 173 s, with one retried task | **2.0** |

The damaged `verify` agreed too. Its slowest tasks were those that read saved files back from HDFS, which took up to 25 s against a median of 2.
The build's fetch stage had one task for each uploaded file, which here was one long task for each worker.
[Both have been worked on since](full-runs.md), and in [a later trial](ablation.md) the ratio was 1.2.

## Since 0.1: 260 workers

Commit `119d742` ran once on 260 virtual machines of 1 core and 4 GiB, with six servers on machines of 8 cores, three of which were also the control machines.
The crawl had 52 million pages, so each worker had as many as 200 million would give each of 1,000, and so did each of the 32 homes. Every load came as 1,024 uploads, each
a quarter of the size that the target has. Two readers asked for 2,000 keys a second. In a cluster of this size, the provider sets up a link only when it is first used.
Every burst made one run, no upload was retried, and the final `verify` agreed, after 178 s.

| | measured | must, at 994 workers |
| --- | --- | --- |
| the build's run | **228 s**; 35,100 core-s with the submission | 220 s |
| the first three ticks: freshness, p99 | 101, 32 and 18 s | |
| six later ticks: freshness, p99 | 11.7 to 13.8 s, of which the run took 7.5 to 9.4 | 15 s |
| their core-seconds, all daemons, with the readers' requests | 316 to 358, for a quarter of the target's tick | 500 |
| their uploads: acknowledged, p99 | 2.5 to 2.9 s | 5 s |
| their reads: p99 during uploads, and during runs | **88 to 120 ms**, and 34 to 64 ms | 100 ms |
| a day | 38 s, 2,209 core-s | |
| extra wait when two homes were killed | 12 s | 15 s |
| extra wait when the leader was killed | **39 s** | 30 s |

The build took twice as long as on 66 workers with the same share each. Its tasks used 15,000 core-seconds, the executors as a whole 28,800, and whole machines,
with their tunnels and the submission, 53,400. The first ticks were slow because each home had to fetch 3.5 GB of state, at about 25 MB a second.
A warm tick's tasks used 1.35 core-seconds on each home, so its run was mostly waiting. A new leader starts new executors, whose first run took 35 s.
