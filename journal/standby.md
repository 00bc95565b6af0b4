# A standby with warm executors

**Replaced** by [Pairs of workers, in place of a standby](worker-pairs.md).

A killed leader added 11 s to a tick on 16 workers, and 32 to 37 s on 1,000. [Most of that](new-leader.md) was new executors: they end with their driver, and a new JVM needs seconds to start and more to compile.

| option | why, or why not |
| --- | --- |
| A driver in a process of its own | A prototype lost under 2 s to a killed leader, and 23 s to that process. So it needs a second application too, and a remote `Runner` and a second election besides. It could save at most the 1.1 s that are left now. Not built further |
| Half of the workers in a second application | A build would have half of the cores, and the two halves would need caches of their own. Not built |
| **A second executor on every worker, held by the next in line** | Chosen. Shards go by hosts, so the standby finds the leader's disk caches. It takes about 700 lines |

Spark's master gives all of a worker's cores to the first application. So a worker offers twice its cores, and one unit of a custom resource for each server. That needs no private type of Spark.

## What to rehearse

Pending batches are gone two seconds after they arrive, or do not come for half an hour, and one may hold a record that fills the heap. So the standby undoes the last run instead, with the code of a rollback, in a draft that it deletes.
That works whenever the leader pauses, on records that the job has mapped before. We did not measure a standby that never rehearses.

At first a rehearsal went on when the leader published. Clean-up then deleted its draft, every task failed ten times, and the standby excluded its own executors. It now stops before that.

## Results

`qa/benchmarks/run ticks`, five trials each: the extra wait in seconds, as median and range. The first two rows are of 16 workers on a quiet machine of 32 cores, where a calm tick took 1.55 s and 20 core-seconds.
The others are of 6 workers with the same load each, on a machine with two to five times as much work as cores. The figures before are single tries, on 16 workers but for the NameNode's.

| | before | now |
| --- | --- | --- |
| leader, and so the driver, killed | 11 | 1.1 (1.1 to 1.3) |
| leader frozen | 16 | 5.3 (5.0 to 5.6) |
| leader cut off | 55 | 5.3 (4.0 to 9.7) |
| worker frozen | 5.8 | 1.7 (1.5 to 2.2) |
| worker killed, four ticks apart | 2.1 | 0.5 (0.1 to 1.1) |
| worker killed, one tick apart | | 3.1 (0.3 to 4.9) |
| NameNode frozen | 9.6 | 3.7 (3.3 to 4.1) |

The 9.7 s came just after five of the six workers had been killed in turn. The standby's new executors had not rehearsed yet, since it does that at most every ten minutes.
With kills one tick apart, the last victim's new executor is still cold. Nothing warms a leader's replaced executor.

A standby executor held 320 to 360 MB with its JVM sized for 4 GiB. A worker's daemons had [peaked at 2.7 GB](thousand-run.md). Its start and three rehearsals took 15 to 20 core-seconds on the busy machine, and the next two minutes under one.
The three ticks after a change of leader took up to 3.9 s, since the next standby starts meanwhile.

Calm ticks on 16 workers, in three turns with `e6e3e644` on a quiet machine, have the standby together with packs, ingest processes and the cheaper engine. Each figure is one run's median.

| | `e6e3e644` | `c11c0138` | share | target |
| --- | --- | --- | --- | --- |
| the build's runs, s | 27.0, 23.1, 19.8 | 18.9, 17.9, 19.2 | 0.82 | 1 |
| uploads acknowledged, s | 0.83, 0.79, 0.81 | 0.52, 0.50, 0.55 | 0.64 | |
| a tick's runs, s | 0.66, 0.63, 0.70 | 0.64, 0.62, 0.67 | 0.97 | |
| freshness, s | 1.77, 1.61, 1.72 | 1.51, 1.37, 1.47 | 0.85 | 0.5 |
| a tick's core-seconds | 19.8, 17.8, 19.0 | 19.3, 18.6, 19.3 | 1.02 | 0.6 |
| of which servers | 5.5, 5.0, 5.5 | 2.2, 2.0, 2.3 | 0.40 | |
| of which DataNodes | 4.8, 4.4, 4.7 | 3.2, 2.8, 3.0 | 0.65 | |
| p99 of 2,000 reads a second, ms; now with `at_least` | 99, 93, 122 | 26.7, 7.1, 6.8 | | 10 ms |

Freshness and cost miss their targets, and the reads do in one run. The processes that the benchmark does not list went from 2.4 to 7.3 core-seconds, which takes back what servers and DataNodes saved.
The ingest processes and standby executors are among them. About 0.3 s of the freshness lies in neither the uploads nor the run.

## An ended application is not cut off

An independent review found that `run --spark` failed beside a standby. It ends both applications, whose executors fall silent at once and leave 5 s later. The master tells neither driver.
The leader took itself for cut off and resigned, and its successor ended the command's application. A driver that hears no executor now asks the master twice a second, and stops at the first answer that lacks it.
The leader waits a second for that. Asking the standby whether it hears its own executors would not do, since idle ones may be silent for long.

## Frozen workers and NameNodes

An executor was given up after 5 s of silence, and until then each stage waited for it anew. Giving it up sooner would restart healthy ones on a busy network. So it now only gets no new task, from 2 s on, until it is heard again.

A NameNode's failover took 4.4 s, and then each executor waited out its own 5 s at the frozen one. A shorter timeout would have a thousand clients fail over whenever the NameNode is busy. Instead each stage names the driver's NameNode.
The NameNode's controller also waits 2.5 s and not 3, so that the failover ends before the driver's third try. Our first version refused the call without making any, which left Hadoop's id for it unused, and every later call of that thread failed.
A test on mocks could not have shown that, so the test uses real NameNodes.

**Not done.** A frozen DataNode added 10 s, in one try with five DataNodes: a write is hedged only after 1.5 s, and may meet the same DataNode again.
