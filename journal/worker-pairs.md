# Pairs of workers, in place of a standby

## The problem

[On 250 workers](two-hundred-fifty.md), a lost worker or leader added 5 to 20 s to a tick, and the first tick after a build took 53 s. Executors die with their driver, and a spare one has run no task, so its code is cold.
A standby application with rehearsals hid part of that, at the price of a fifth JVM on each machine. In a prototype, an idle spare with a *full cache* still added 5.6 to 7.1 s, and a partner that was at work anyway 0.3 to 0.5 s.

[Resident workers](resident-workers.md) had been tried and removed, since they made a calm run only 1.3 times faster. This time they were judged by failures, and by what they replace.

## The design

The [worker of a lone server](one-worker.md) lives in each ingest process, where it outlives leaders. On a team's Spark it lives in each executor. [The docs](../docs/internals/workers.md#on-a-cluster) have the rules.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Which attempt counts? | The leader names it in each order (`attempts.pml`, `relays.pml`). If its blocks are lost from both their places, the run starts again | To make lost blocks again: two attempts could be mixed, and only the audit would notice |
| When does a relay pass pieces on? | When the next stage starts, by the leader's order. It then knows the reader, also for a hedge | When all its senders have pushed, as before: it needed counts, and a lost sender stalled it |
| Who owns a shard? | A list in the store. A spare inherits one place, and no other shard moves | A sorted list of the live workers: one loss moved nearly all. Rendezvous hashing: 700 lines, and no zones |
| When is a worker warm? | When its shadows keep up. The same rule covers a slow disk or link | To ask its cache: that says nothing of its code. To let its results count if they are first: a worker behind a slow link wins a stage that has no inbox, and then holds the blocks |
| Does a shard stay where a hedge won? | No, unless the loser is still busy | Yes, as at first: one lucky hedge gave the partner two tasks in every later stage |
| How do costly maps stay single? | A permit that lapses 5 s after it was asked for (`calls.pml`), and a worker drops a leader of an earlier term | The term alone: it does not reach a worker that the new leader cannot reach |
| What goes to Spark? | Work with more shards than the pairs have | A new call in the engine. The number is subtler, but nothing above the runner changed |

Gone with that: the standby application with its rehearsals and its seats on Spark's workers, Spark's preferred workers with their standby replicas, the rating of slow hosts, the shuffle through the driver, and the backoff of idle heartbeats.
Inline relays and broadcasts stay. The first serve large incremental runs, and the second keep a frozen peer from stalling a build.

## What went wrong on the way

- **Pieces travelled whole.** A review mapped one record to 1.5 GB, and two of three workers ran out of heap. Parcels now hold 512 KiB, and wait for their link.
- **A failed stage forgot its permits,** so the next run could call a service beside a silent worker. It now waits for them to lapse.
- **250 workers in five JVMs** on an overloaded machine used up its 32,768 thread ids, since a worker has about 100 threads for its links. Before that they showed two faults. Holders that were merely slow started the run again twice. And each answer to a fetch made the leader look at all 62,500 pieces.
  With 250 shards on 64 workers, nine ticks then passed their audits. The leader's thread took about 0.3 s of CPU time for a run, the engine's part included. The waits meant nothing, at five times as much work as cores.
- **Probation never ended** for a machine that was a little slower than its partner, if the partner happened to run the borrowed task first. Its own now comes first.

The first trial had 6 workers and 30,000 pages on 8 cores of an overloaded machine, before early hedges and probation. A warm tick's run took 0.46 s. A killed machine added 1.0 s, its return 1.4 s, a frozen one 5.9 s and a killed leader 2.2 s.

## Both partners run every task

A simulation gave this variant 0.6 s less than hedging on 250 workers, for twice the tasks' CPU time. It is `6a4faeebb`, with its trial `qa/benchmarks/pairs/run`: 16 workers of one core, 130,000 pages, and no HDFS. **The comparison is incomplete.** Each variant finished once, and the second on a machine with five times as much work as cores, so its waits mean nothing. Four further runs timed out under such load.

| | workers' core-seconds in a run | a calm run, s | with a worker frozen in it, s |
| --- | --- | --- | --- |
| hedging | 2.7 to 3.0 | 0.28 to 0.35 | 0.48 to 0.67 |
| both run | 3.7 to 4.1 | 1.9 to 3.8 | 1.7 to 2.5 |

Hedging stays. It leaves the other variant at most a third of a second to gain here, and a tick's core-seconds are over their target already.

## On 250 workers

With 75 million pages and 250 shards, a lost or frozen worker added up to 0.7 s, a killed leader 1.9 and 2.6 s, and a frozen one 3.9 s. A warm run still took 4.5 to 5 s. Recordings of the leader and of one worker showed why. The gains are estimates from those recordings.

| cost in a run | cause | change |
| --- | --- | --- |
| 0.5 s in every map task, which we had taken for its write | All 250 read the one dictionary past their caches, to be sure that the store had it | The leader checks it once |
| 0.55 s before the first stage | The leader asked where 1,000 small uploads lay | Only uploads of 1 MiB are located |
| 0.1 s | The leader looked up each of 62,500 pieces in every stage | Once for each group |
| up to 1 s of a worker's only core, at random | The optimizing compiler, for two fifths of that time on Hadoop and the links | It skips those |
| about 60 ms between two stages | The leader adds up results, and builds and encodes tasks | None |

A zone's loss started the run again twice. The first time was by design, since some pieces had both their places in that zone. Relays chosen across zones would spare that.
The second came 80 s later: the run still named owners that spares had replaced, and each new link to one looked sound. A worker that was never heard now fails no task.

**Still open:** a full run of a tiny store starts Spark too, which takes longer than the run. And a record that loops ends each worker that tries it, the hedge's included.
