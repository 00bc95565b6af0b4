# The run on 1,000 machines

**On 1,000 machines, DeltaForge kept the tables of 200 million pages exact through 17 refreshes, two killed workers and a killed leader.** `verify` then recomputed all 8.6 billion rows from the kept input,
and all four tables agreed. **The run missed five of its seven targets for speed and cost.** A refresh was visible after 20.7 s at the 99th percentile (the target is 15) and cost 537 core-seconds (500),
the build took 294 s (220), the killed leader cost 32 to 37 s (30), and reads had a p99 of 200 ms (100). It met the targets for lost workers and for damaged links.

## The run

Commit `2d18be76` ran once, on 994 workers of 1 core and 4 GiB, three control machines and three servers of 8 cores. It used [our launcher](../docs/operations/cluster.md) with the [shuffle plug-in](../docs/internals/spark.md#the-shuffle-plug-in),
2,000 partitions and `--every now`. The machines were virtual and differed in speed up to twofold. Their network ran in tunnels that used their own cores, and their hosts took some of those cores' time away (*steal time*).

The job was [`webindex`](../docs/reference/webindex.md), on [the synthetic crawl](../docs/reference/corpus.md). After the build came 17 *ticks*. A tick is half an hour of crawling: 990 concurrent uploads with 4.2 million pages, of which 83,000 have changed.
Each began 10 s after the one before was published. Two of the workers also ran readers, which asked for 2,000 keys a second between them. A tick's run uses only the 125 workers that cache the state, which are its [*preferred workers*](../docs/internals/spark.md#how-it-works).

*Freshness* is taken for each upload, from its first byte until its sender sees a version that includes it. Core-seconds count every daemon on every machine until 8 s after that, but not the tunnels.

## The targets

Version 0.1 (`51cd126`) ran once on a cluster of the same shape, with the same crawl. The warm ticks are ticks 4 to 13.

| | 0.1 | now | target | |
| --- | --- | --- | --- | --- |
| the final `verify` | stopped unfinished after 9 minutes | equal, after 338 s | equal | met |
| freshness, p99 of the warm ticks' 9,900 uploads | 33 s | 20.7 s | 15 s | **missed** |
| a warm tick's core-seconds | about 1,000 | 537 on average, and 471 to 613 | 500 | **missed** |
| the build's run | 448 s | 294 s | 220 s | **missed** |
| a full run while 5% of the workers miss links | did not end | 1.22 times a healthy one: 216 s against 178 | 1.5 times | met |
| extra wait when two workers are killed mid-run | 5 s | 9.9 s in freshness, 13.0 s in the run | 15 s | met |
| extra wait when the leader is killed mid-run | 52 s | 31.5 s in freshness, 36.8 s in the run | 30 s | **missed** |
| reads during the warm ticks, p99 | not recorded | 290 ms during uploads, 110 ms during runs, 200 ms together | 100 ms | **missed** |

The extra waits are against the median warm tick, whose freshness had a p99 of 17.7 s and whose run took 5.2 s. For the leader, "the run" is all the time from the last acknowledgement to the new version.
The uploads of both ticks happened to be quick, so the figures for the run are the fairer ones. The killed workers were preferred workers, since a tick would not notice the loss of any others.

The readers did not reach their rate. They got 1,220 answers a second during uploads and 1,680 during runs, because each of their 64 threads waits for one answer before it asks again.
They never went longer than 0.19 s without an answer, even when the leader was killed.

[Another page](thousand.md) has a profile of each miss, the limits of this hardware, and what we would try next. In short:

- **Freshness.** The uploads took 11.2 s in the median tick, and the run 5.2 s. One server's machine lost about 45% of its time to its host while we watched, and was still taking uploads 4 to 6 s after the other two had finished.
- **Cost.** A tick's tasks use 120 core-seconds. The 869 workers that have no task use 180, mostly just by running for the 27 s that are counted.
- **The build.** Its tasks would fill the workers for 45 s. The rest is the shuffle's 4 million pieces, the tunnels, new JVMs, and the wait for each stage's last task.
- **The leader.** Another was elected in 1 s, but it must start new executors. That took 11 s, and their first run 29 s.

Two changes have followed from that, and neither has run on 1,000 machines. Queued uploads now [move to a server with room](uneven-servers.md): on 90 workers, with one of three servers at half speed,
990 uploads were acknowledged in 6 to 7 s instead of 10 to 13. And [lookups that miss a worker's cache](cold-lookups.md), as in the first tick and after a lost worker, are made side by side: on one machine, such a run took 7 s instead of 26.

## Each load

Times are in seconds. Every tick made one incremental run, and no upload was retried. [The report](../qa/benchmarks/scale/1000-machines.md) has the stages, the daemons' shares and the reads.

| load | acknowledged, p99 | run | freshness, p99 | core-s | |
| --- | --- | --- | --- | --- | --- |
| build | 76.8 | 293.5 | 370.8 | 108,007 | to write the files and check them took the first 77 s |
| tick 1 | 13.1 | 40.7 | 55.3 | 3,277 | cold: the preferred workers were still fetching the state |
| tick 2 | 11.1 | 6.5 | 18.5 | 889 | cold |
| tick 3 | 11.9 | 5.9 | 19.1 | 739 | cold |
| tick 4 | 13.1 | 5.5 | 19.6 | 531 | |
| tick 5 | 8.8 | 5.3 | 15.0 | 613 | |
| tick 6 | 10.4 | 6.1 | 17.4 | 591 | |
| tick 7 | 11.8 | 5.1 | 17.9 | 562 | |
| tick 8 | 13.0 | 5.5 | 19.7 | 513 | |
| tick 9 | 13.6 | 6.4 | 20.7 | 551 | |
| tick 10 | 7.5 | 5.1 | 13.3 | 529 | |
| tick 11 | 14.0 | 5.0 | 19.7 | 471 | |
| tick 12 | 10.0 | 4.9 | 15.9 | 528 | |
| tick 13 | 9.4 | 4.5 | 14.6 | 479 | |
| tick 14 | 8.7 | 18.2 | 27.6 | 684 | two preferred workers killed |
| tick 15 | 7.6 | 6.9 | 15.1 | 470 | |
| tick 16 | 6.3 | 28.9 | 49.2 | 4,630 | the leader killed |
| tick 17 | 12.3 | 10.7 | 23.8 | 905 | the new executors' second run |
| `verify` | | 338.0 | | 62,867 | slowed by a worker that also ran a reader |
| a full run | | 177.9 | | 59,708 | on the 992 workers left, with no readers, and a profiler on one worker |
| a full run on damaged links | | 216.2 | | 53,116 | 50 workers each missed 298 peers, and another 50 every minute; 6 tasks were retried |

The build used 108,000 core-seconds, where 0.1 used 122,000. The last three lines all gave the tables that the ticks had left:

| table | rows | digest |
| --- | --- | --- |
| `inlinks` | 2,037,565,393 | `50f198f18b5f1541` |
| `pages` | 429,422,292 | `0d6e59f2d75e0b16` |
| `domain_terms` | 6,140,490,781 | `71116b55d87f14a5` |
| `domains` | 9,998,452 | `6b8a7a2b7a624f90` |

The build wrote 432 GB before replication. An executor's resident memory peaked at 2.3 GB, and that of all of a worker's daemons at 2.7 GB.

## What this does not show

- **It is one run,** and each fault was struck once.
- **The tables were not compared with Spark's rerun.** `verify` uses our own engine and the input that the store kept, so it would not notice a record that was lost on the way in, or a mistake that full and incremental runs share.
  [On 253 workers](earlier-trials.md#the-spark-rerun), before 0.1, the same 200 million pages did give the digests of a plain Spark job over the generator's own crawl. That rerun cost 66,000 core-seconds, or about 120 of these ticks.
- **The faults were killed processes** on machines that stayed up, so their connections were reset at once. A machine that freezes or falls silent takes longer to notice. No disk was lost and no power was cut; [reliability](../docs/internals/reliability.md) has those, on small clusters.
- **Only ticks followed the build.** Larger batches, frozen daemons and web pages are in [the earlier trials](earlier-trials.md), on 253, 66 and 260 workers.

## Version 0.1 on 1,000 machines

In that trial a tick's run took 11 to 15 s, and its freshness had a p99 of 22 to 27 s, or 31 to 34 s in the 4 of 17 ticks that fell into two runs. That was twice as slow and twice as costly as on 253 workers.
All 20,791 batches were published and every run passed its audit, but since `verify` did not finish, the tables were not compared with anything.

It found two problems. A tick was mostly overhead: its 8,671 tasks did only 179 core-seconds of work. And up to 75 machines could not reach some of their peers, so that failed
fetches restarted whole stages. Now [small runs use fewer workers](width.md), so that a tick has 1,250 tasks, and [fetches are relayed](damaged-network.md).
