# What a tick costs on a cluster

**Problem.** A tick on a local cluster cost 4.2 times the thread pool's, against a limit of 2.

Figures are core-seconds a tick, on 4 workers of 2 cores and all daemons within the same 8 cores. The machine's other cores had a load of
20 to 200, which changed the cost of the same work by half or more. So only clusters that ran side by side compare closely.

## Where it went

A million pages at `42d992d`, ticks 13 to 32. The thread pool took 1.37.

| executors | DataNodes | leading server | NameNodes | JournalNodes | the rest | in all |
| --- | --- | --- | --- | --- | --- | --- |
| 2.42 | 1.40 | 1.33 | 0.87 | 0.35 | 0.17 | 6.54 |

The engine's operators were about 0.9 of that, as on threads. Profiles of the executors, the server and the DataNodes divided the rest:

| | core-s | |
| --- | --- | --- |
| HDFS files | about 1.9 | 75 files at 25 ms, of which most is not bytes: calls, journal syncs, pipelines, threads waking |
| compilers | 1.2 | against 0.2 in one JVM. Each executor compiles the engine again |
| Spark | 0.7 | 80 tasks. Java serialization was the largest part, and shuffle files the next |
| packing the batch's bodies | 0.2 | since avoided for short archives (500c9d4) |
| idle daemons | 0.2 | all 28 processes idle at an eighth of a core |

We had suspected garbage collection, idle daemons, the cache and planning in each task. The first was 0.03, and the last 0.01.

## Steps

| step | result | kept |
| --- | --- | --- |
| Hand small files to the last stage | 56 files a run to 16. 6.54 to 4.23, but the host was also quieter: the build went from 518 to 353. JournalNodes 0.35 to 0.17 | 241fdee |
| The optimizing compiler waits for ten times the calls | executors 1.47 to 1.36, server 1.01 to 0.88 | c7cc93d; for a server only on a local cluster |
| The same on the thread pool | 0.91 against 0.91 | no |
| A NameNode without that compiler | 0.51 to 0.40 | c7cc93d, on a local cluster only |
| Spark's classes reach the quick compiler's final code sooner | executors 1.54 to 1.39 | c7cc93d |
| The same in the server | its threads gained what its compiler lost | no |
| Let that compiler have Spark again, now that it waits | executors 1.54 to 1.66 | no |
| The parallel collector in the server | 1.00 to 0.98 | no |
| HDFS's old short-circuit reads, with packets of 256 KB | DataNodes 0.82 to 0.74, and 35 to 25 in the build. The reads only traded one call for another | the packets |
| Small shuffle outputs in memory; no record of tasks for Spark's web pages | not timed alone | ffc9678 |
| All of c7cc93d and ffc9678, at 800,000 pages | tick 5.42 to 4.53, the first twelve 8.70 to 6.44, build 396 to 335 | |
| Inline less | the first twelve ticks 6.25 to 5.41, later ones 4.50 to 4.35 | 9a60de8 |

**The handover.** A task's derived file of under 2 MiB goes as a block to its lane's task in the last stage, which copies the segments
without unpacking them. As a block it is remade like any other if a worker is lost, and the audit holds the copies to the digests of what was
handed over. We did not try a file that stays open on HDFS from stage to stage, since it would die with its executor. Kept input is not handed over.
Nor is anything in a big run, where it would keep whole shuffles on disk until the end.

## For many machines, and not measured there

On 250 workers (`b148b51`) fetching changed bodies took 2.0 s of a run's 7.7, and scanning 0.7: the whole batch crossed the network to
yield 2% of it. Now the driver asks where each part lies, and gives it to a lane on one of those three machines (db6332e). With 1,200
parts placed at random on 250, a test finds over 90% read at home, and no lane above its share. It costs the driver a NameNode call for
each part. **One machine cannot show the gain, and it has not been run on several.**

The same holds for 01c4864. A handed-over file would have crossed the network twice whenever its stage's rows took two hops, so what stays in
its lane now goes apart.

## Where that leaves it

[Still 3.2 times](earlier-benchmarks.md#results) at 2 million pages without the DataNodes, and 3.9 with them. The thread pool became much cheaper
meanwhile, so the ratio hardly moved. The profile is now flat. At 2.4 million pages a tick made 37 files (8 uploads, 16 of the run, about 9 of merges,
and log entries), 22 barriers, and about 70 tasks at 7 to 14 ms of Spark's own.

Next would be to give a small run one lane for each worker, not each core. We did not: it does nothing for workers of one core, it lengthens
the wait, and a tick cannot be told from a day, which wants every core, before its delta is known. One Spark task that runs all of an executor's
lanes in threads would have neither of the last two faults.

**Open.** With 1% of tasks failing, runs on 250 workers took 14 to 25 s in place of 7.7. The likely cause is that a retry leaves its home: once
no task is pending, Spark stops waiting for homes, and the next executor to finish takes it.
