# Where a run goes

## The problem

A cluster has two places for a run: [the pairs](worker-pairs.md), whose caches and code are warm, and Spark. Work went to Spark if it had more shards than the pairs. [On 500 machines](where-the-time-goes.md) that had three costs:

- To learn a number of shards, [Spark started for runs that never used it](bugs/a-recrawl-with-few-changes-waits-for-spark-to-start.md).
- Beyond 128 MiB of changes a shard, a run started again on cold executors, even if those had no more cores. When 25% of the pages changed, it scanned twice, and compilers took 7,200 of its 50,000 core-seconds. By reading, every tick of a real crawl would do so.
- A large run took a multiple of the pairs' shards, here 1,600 for 2,000 partitions. So a quarter of its tasks had twice the work.

## The place is explicit

A runner does its own work, offers a view for `large()` work, and says up to how many bytes it is the better place (`mostBytes`). `Parallelism` holds the place beside the shards. That replaced `roamingShards`, `shardsOnPreferredWorkers`, `wide` and `Pairing.mostShards`.
`OnDemandRunner` still passes on questions about sizes, but only work that has gone to Spark asks them, or a cluster without pairs. To size Spark's work from the list of resident workers would fail just when there are none.

Our first version forgot that a server whose executors hold the workers has one `ClusterRunner` inside another. The outer one did not pass the place on, so no run reached Spark. `CancelledStageIT` showed it.

A run compares its keys on the pairs, and moves only after that. A run that then turns full goes by the same limit. A requested full run and a first build always go to Spark, which has the larger heap.

## Two designs for a large incremental run

| design | commit | what it does |
| --- | --- | --- |
| on Spark | `97950a46d`, "Say where work goes, and ask Spark nothing about work that stays on the pairs" | starts again there beyond 16 MiB a shard, or 128 if most cores are in pairs |
| **on the pairs** | `9b547ba61`, "Keep large incremental runs on the pairs, unless Spark's further cores repay its start" | stays, unless Spark has over 1.5 times the cores and the saving exceeds its start |

Each design ran three times, in turn, on 8 workers of a quiet machine with 32 cores: `qa/benchmarks/run loads --workers 8 --pages 560000 --loads tickx3,tick/24,tick/6,tick/1,storm:25`. To make so small a run move, Spark's design had `preferredWorkers.runBytes=6m`. `verify` agreed each time.

| 25% of the pages change | the run, s | core-seconds |
| --- | --- | --- |
| on Spark | 8.06, 8.30, 8.56 | 80, 82, 87 |
| on the pairs | 7.11, 7.15, 8.55 | 73, 74, 83 |

That is Spark's best case, as its executors were still warm from the build. We did not time a cold start here. The builds and the ticks did not differ. Ticks of 2, 8 and 48 times the size took at most 1.2, 1.7 and 4.6 times as long as a tick, and cost at most 1.1, 1.7 and 5.1 times as much.

The pairs needed no new slices. Their blocks spill to disk, and a run that outgrows the scratch disks is [sliced](bounded-runs.md) as before. With 450,000 pages for each of four workers, as on 500 machines, 25% changed in 45 s. The one full collection that we looked at left 223 MB of a heap of 1 GB.

The limit is `start / (1 − 1.5 × pairs' cores / all cores)` for each shard. The start counts as 256 MiB, about half a minute of a core: on 500 machines, Spark's start and second comparison took 24 s. Where executors hold the workers, it counts as 16 MiB.
The factor 1.5 is the earlier rule's, and we have not measured a cluster with many spare workers. A size in `preferredWorkers.runBytes` overrides the rule, which the fault tests of Spark need.

## The targets

These ran on a local cluster of three workers, on four cores of a busy machine, with `qa/benchmarks/run loads`. `verify` agreed after each sequence.

| 300,000 small pages | upload and run, s | core-seconds |
| --- | --- | --- |
| a warm tick | 0.46 | 2.6 |
| 2, 8 and 48 times the size | 0.62, 1.2 and 5.3 | 3.1, 5.0 and 21 |
| 25% changed, incremental as chosen; three runs | 8.4 to 11.0 | 29 to 40 |
| the same with `--mode full`, in turn with those | 22 to 24 | 69 to 80 |

The full runs' stages alone took 17 to 19 s, and their tasks 40 to 43 core-seconds, against 17 to 23.

**Noisy web pages** cost 10.9 core-seconds a GB, in the first tick after a build: 34.6 GB for three workers, whose run took 10 s (`--web --ignore-noise --pages 16000 --join --loads pause,cosmeticx13`, once).
For lack of disk, that tick was 13 crawls of the same 16,000 pages. So 1.5% of its fetches were changes that count, and the store was a 13th of the real one. A trial with 200,000 pages, beside two other clusters, filled a disk of 79 GB and gave no result.

## Even shards

`Capacity` adds waves until the longest shard has at most 1.125 times the mean number of partitions. On 490 cores that gives 2,000 shards. Each task also reports the 16 shards to which it sent most, and `TaskOrder` starts those first that get an eighth more than the mean.
Both show only with many waves on many machines, so their gain is not measured. The 2,000 shards make a quarter more files than 1,600.

## The restart on 9 workers

In a rehearsal, two large ticks had reached the first reducers when they started again on Spark. We did not have its logs.

**Our first guess was wrong.** We suspected `RowMeter`'s estimate of a fan-out. On 1.8 million pages it was at most 0.2 million rows, and a restart would have needed over 55 million. Nor did the heap fill.

**A full network does restart a run at that stage.** We limited all traffic of four workers to 60 Mbit/s together, with `tc tbf`. Every large run then started again once, with "A worker that holds blocks does not answer". A second time would have handed it to Spark.
By reading, pushes that stall are fetched through the leader, a worker's sign of life queues behind those parcels, and hedges send whole inboxes again: 9 to 21 of them, for 28 tasks.

A run now waits for a silent holder for half of the time that it has spent, if that is over 2 s. So a pause of a few seconds no longer loses minutes of work, and a lost zone can cost a long run up to 30 s more.
**That did not cure the full network,** where the runs still restarted in their first 20 s. The next thing to try is to count a part of a frame as a sign of life. But then a crawling link would hold a run up, so it needs a bound of its own. [That has since been done](bugs/a-full-network-restarts-a-large-run.md).

## Not built

More shards than pairs would let idle workers take a slow one's tasks: with sleeping tasks and one machine at half speed, five for each worker cut a stage from 9.6 to 6.7 s.
But the shards are fixed before the changes are known, so it needs a second comparison. It also makes five times the files and 25 times the pieces, which we could not try at full size.
