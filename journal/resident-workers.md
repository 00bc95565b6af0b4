# Resident workers

**Replaced** by [One worker, in a process that can be ended](one-worker.md).

On 1,000 machines a tick's run took 5.2 s against a floor of 0.95. [Of that](thousand.md#freshness), 1.4 s lay in the stages beyond their slowest tasks, and the executors spent 78 core-seconds outside the tasks.
A second way to run tasks was to stay only if it made the run 1.5 times faster on 125 machines or more. It made it 1.3 times faster, so its 2,200 lines are gone again.
They came with "Run small runs on resident workers" (`92d4358b3`), and `aaaf6f824` has their last form. The choice of fast hosts and the standby's earlier rehearsal stay.

## The design

A prototype restarted the whole run when a worker was lost, and had no answer to a missing link or a stuck task.

| option | why, or why not |
| --- | --- |
| Restart the run on any trouble | A missing link fails every try, and a false suspicion on a busy network becomes a loop. Not built |
| Fall back on Spark jobs | That code would be cold just when a fault had cost time already. Not built |
| Acknowledge every push, and route around failures | More packets, and a lost worker still needs a mechanism of its own. Not built |
| **Push without guarantees, keep a copy, and let the driver repair** | Chosen. One rule covers retries, speculation, dead relays, missing links, and killed or frozen workers |

Blocks are named by the attempt that made them, so a worker that wakes can do no harm. Nothing is ended on suspicion, which can therefore come after one second.

`PluginContext.hostname` throws in a real executor, though not in local mode, so the worker reads its host from its command line.
At first one thread serialized every task, at 0.2 ms each. That would be 50 ms a stage with 250 shards, so each link now does its own.

## On one machine

The two ways took turns in one application, with 8 workers on a busy machine. These are the last ten ticks of each.

| | Spark jobs | resident workers |
| --- | --- | --- |
| a tick's run, s: median and range | 1.01 (0.77 to 1.34) | 0.68 (0.51 to 1.28) |
| its six stages beyond their slowest tasks | 0.44 | 0.12 |
| each way's first run after the build | 1.79 | 1.03 |

The extra wait for a fault is the median and range of five, with three to eight times as much work as cores. No quiet machine has repeated them.

| | Spark jobs, 8 workers | resident, 8 workers | resident, 6 workers |
| --- | --- | --- | --- |
| worker frozen | 3.5 (3.3 to 4.3) | 1.9 (1.4 to 2.1) | 2.1 (1.8 to 13.3) |
| workers killed, one tick apart | | | 1.4 (1.2 to 2.4) |

In two of those trials on 6 workers, every task that wrote a file took 1 to 2 s, and the substitute ran its two tasks in turn. It then ran them side by side, each with half of the memory. That was not timed.

## On 250 machines

With 200 million pages and 125 shards, a run took 6.4 to 7.2 s. As Spark jobs it took 10.9, 10.8, 8.9 and 9.0 s, and was still warming up. That is only about 1.3 times. With 223 shards it was 1.15 to 1.25 times, and that width gained about a second.

Each stage now ended within 0.1 s of its slowest task, but that took twice the median, and on the same hosts every time. So a full run now rates the hosts, and slow ones are not preferred.
Ticks do not rate them, since a cold cache or a hot shard would look like a slow host, and each move would cause the next. The workers were also short of memory, which may explain much of the difference.

The first runs after the build took 46, 15, 10 and 8 s. The slowest task took 24 s against a median of 2.4, while all idle workers filled their caches from the same DataNodes. They now pause once a run is 3 s old. Neither change has been measured.

## New executors

A killed worker added 1.4 to 2.1 s. But if the last victim's new executor had just taken its shard back, a kill added 4 s, since that executor's map took 2.3 s in place of 0.16.
Speculation made it worse: the standby replica won the first stage and kept the shard, so the new executor was still cold in the next run.
So it repeated its shard's tasks after a run, with writes discarded, before it got any that counted. Spark jobs have no such warm-up. The standby also rehearses again at once if a third of its executors are new.

## Where a local tick's time goes

These are medians of 30 ticks on 8 workers, on a busy machine.

| | seconds |
| --- | --- |
| until the last upload is acknowledged | 0.81 |
| the six stages' slowest tasks | 0.47 |
| the stages beyond those | 0.11 |
| the run outside its stages, mostly calls to the NameNode | 0.13 |
| the pause before the run, its commit, and a follower's read | about 0.5 |

The executors used 3.4 of the tick's 14.6 core-seconds, and the standby's executors under 0.1.

The maps and the last stage each wait about 0.1 s for a synced file. The maps' file could go to the last stage as derived state does, but it holds record bodies, which rows name by their place. We did not try that.
