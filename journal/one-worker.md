# One worker, in a process that can be ended

## The problem

A record that looped, filled the heap or killed its JVM could stop all versions, and on a lone server the readers too. Release 0.3 fought that inside the process, with `Thread.stop`, a soft reference that every allocation of the job looked at, `Thread.suspend`, and an account of who had allocated what.
Java 20 removed two of those, so a loop was never quarantined there. A loop inside the JDK passed all the checks, and froze the server. And a death was found only by whoever started the process again, from notes in a temporary folder.

## The options

| option | why, or why not |
| --- | --- |
| Finer checks in the process | Each of the last three fixes had a hole. Nothing can stop a thread on Java 21 |
| Restart the whole server under a supervisor | Readers stop with it |
| Run in the process, and take a child only after trouble | The first death still takes the readers, and needs notes that outlive it. Two paths, of which one is rarely tried |
| Send only the job's calls to a child | A call for each record, and the operators hold the job's objects |
| **Send tasks and uploads to a child** | Chosen. Tasks were serializable for Spark already, and Spark's count of deaths (`MapAttempts`) now serves both |

For uploads the child could have been an ingest process with a port of its own. But a container often publishes one port, and a second Jetty must be compiled too. So the request's thread serves the child: it reads the body on demand, and commits.

A lack of memory is still caught in the task, since that names a reducer's key and lets a task that was only crowded run alone. The process is retired afterwards. Ending it at the first error is simpler, but costs three processes for every verdict.

A lone worker's blocks die with it, so the run starts again. Three tries are just enough for the three deaths that name a record.

## What it costs

100,000 small pages, 4 cores, on a machine with two to three times as much work as cores, so these are rough. One round each.

| core-seconds | before | with the child, on Java's serialization |
| --- | --- | --- |
| build in a new JVM | 43.2 | 41.7 |
| ticks 1 to 32 | 0.52 | 0.71 |
| ticks 33 to 64 | 0.33 | 0.44 |

The aim was a tenth more at most, so **ticks this small miss it**. Of the 0.10 s that ticks 41 to 80 added in a second trial, the compilers of two JVMs took 0.035, the links' threads 0.033, and the upload's two ends 0.013.
We had expected the sockets to cost most. It was `ObjectInputStream`, on code that is still cold after a hundred ticks. `MessageCodec` brought the reading threads from 26 ms a tick to 19. A third of what is left is in classes that are no records, such as the operators' results.

With 400,000 pages, two servers side by side took ticks 81 to 120 in two trials. The second has other changes of the day too, and a machine that was busier.

| ms | core, before | with the child | upload and run, before | with the child |
| --- | --- | --- | --- | --- |
| one piece of the body asked ahead | 542 | 608 | 73 + 177 | 107 + 194 |
| up to eight pieces | 458 | 594 | 94 + 231 | 102 + 202 |

So that tick is 12 to 30% dearer. The links' four threads take about 42 ms, and the second JVM's compilers and the upload's second end about 20 each. Larger pieces of the body gained nothing, and would hold a buffer for each slow client.
Not tried: writing small messages from the sender's own thread, and a Unix socket.

The two processes took 430 to 720 MB more, with a heap of 3 GB each.

## On a cluster: the design

The same worker is meant to live in each ingest process, where it outlives leaders. That is built on the branch `workers-cluster`, and not merged: it would leave two ways to make a small run, until the steps below are done.

- **The leader alone picks.** Blocks are named by workflow and attempt, and an order lists the attempts whose blocks count. `qa/model/attempts.pml` checks that with two leaders, false suspicions and restarts. The earlier [resident workers](resident-workers.md) made lost blocks again, so two attempts could be mixed, and the audit had to notice. Now the run starts again instead.
- **Each piece is in two places,** so that this is rare: with its maker and its receiver, or with the partner if those are one. Pushes have no acknowledgement. The leader fetches what lacks, and carries it, which also covers a broken link between two workers.
- **Nothing is ended on suspicion.** A silent worker's tasks start on its partner after a second. `StageRun.best` is the one place that chooses a worker.
- **Costly maps need a permit** that lapses 5 s after it was asked for (`calls.pml`, on the branch). A term in each message was rejected: it does not reach a worker that the new leader cannot reach. The model assumes that an old leader grants nothing 5 s into the next term, and a worker that wakes notices the lapse within 0.1 s.
- **Spark starts on demand,** for full runs, builds and over 16 MiB a shard, and ends a minute later. The number of shards tells `ClusterRunner` which is which. That spared the engine a new call, but is too subtle.

One trial of `ticks`, with 6 workers and 30,000 pages on 8 cores of an overloaded machine, and no standby. It came before the early hedges on HDFS and the quicker election.

| | seconds |
| --- | --- |
| a warm tick's run; its freshness | 0.46; 1.04 |
| the first tick after the build | 5.3 |
| extra: a worker's machine is killed; it comes back | 1.0; 1.4 |
| extra: it is frozen, of which 4 s in the last stage, which writes to HDFS | 5.9 |
| extra: the leader is killed; frozen | 2.2; 7.2 |

On the branch, the short fault campaign held every promise with the new worker killed and frozen. Records that loop, hoard and kill were quarantined on the launcher's cluster in 49, 27 and 22 s.

## What is left, in order

1. **Finish the branch for our launcher.** Run the long fault campaigns and the tests of operations, and move the scripts that strike an `executor` after a small run to the ingest process. That of the hung disk is done, and `a-leader-that-no-executor-reaches-gives-way-late` cannot test as it is.  Remove `Readiness` and `standby` from the election. The workers ignore `spark.deltaforge.recordBudget`, the caches' sizes and the injected faults.
2. **Relays.** Each worker pushes to every other, so a run has 64 shards at most, which is too few for a large store. Take `Grid` from `aaaf6f824`, and let the store's size choose the number, as `PreferredWorkerCount` does.
3. **The executor plug-in,** for a stock Spark: a `Worker` in `ExecutorSide`, and the kept executors as a `WorkerPool`. Its addresses change with each executor, but the count of deaths needs a constant number of shards.
4. **Then delete** the preferred workers in `spark.placement`, the shuffle through the driver, inline relays and broadcasts, and the launcher's seats.
5. **Pairs in the store.** Partners are now neighbours in a list that every server derives alike, so a new worker moves most shards. A build does not leave files on their pair, and a worker that returns takes its shard while it is cold.
6. **`engine.watch` can shrink by 450 more lines,** if a worker retires whenever it discards a job's classes. `JobPools` and its hooks would go. But a server still runs `define` and late checks itself, and a cluster's server parses the uploads that come to it.
