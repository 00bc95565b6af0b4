# The stand-in for 0.3

**The question.** Do uploads at the workers, failover and the build's shuffle hold on 1,000 machines? Each depends on the number of connections and on the slowest of many machines.

[The run on 250 workers](two-hundred-fifty.md) had not gone well enough to ask that: a killed leader cost 289 s, and a lost machine stalled the benchmark. So two smaller trials come first.

1. Ten workers rehearse the scripts, whose loads now follow a timetable.
2. 250 workers with 75 million pages show whether a new leader now keeps the width. That is the smallest store with more than the 32 preferred workers at which the standby had stuck.
   We go on only if the tables verify, the scripts need no help, a warm tick is fresh within the target of 8 s, and no fault costs more than twice its target.

**Two runs on 250 workers missed that bar, so we did not start the 1,000 machines.** Their question is still open.

The rehearsal paid for itself: [every executor crashed](class-archives.md). The timetable then outlived one machine that we destroyed, and later one that vanished.

## The two runs

Both had the same shape and timetable, on other machines and seeds. [The scale page](../docs/reference/scale.md) has the method. The second went on for 30 more ticks after its `verify`, with faults three ticks apart. Times are each tick's p99 of freshness.

| | `c9c17ada` | `7fc4ecf8` | its later ticks |
| --- | --- | --- | --- |
| the build's run | 252 s | 246 s | |
| tick 1; its uploads | 45 s; 11.7 s | 53 s; 8.7 s | |
| ticks 2 to 5 | 15, 16, 14, 10 | 22, 15, 19, 12 | |
| ticks 6 to 9 | 8.2, 7.4, 7.4, 8.3 | 9.7, 7.8, 9.9, 11.4 | twelve warm ones: 7.6 to 8.5 |
| worker killed | 11.7 | 12.9 | 23.1 |
| worker frozen | 16.8 | 23.1 | 28.2 |
| leader killed | 21.4 | 22.7 | 23.8, 21.8 |
| leader frozen, with 1% of the tasks failing; the next tick | 24.5; 13.4 | 17.2; 24.1 | |
| `verify` | we stopped it, to save machines' time | equal | not run again |

So a new leader now keeps the width, and costs 14 s where it had cost 289.

## What we tried between them

The three changes ran only together, and once, so each verdict rests on the stages and workers that it should have affected.

| seen in the first run | change | in the second |
| --- | --- | --- |
| A new leader's first two stages took 6.1 s against 1.3. Rehearsals undo a run, and so never read an upload | The standby compares the pending keys beside three runs | 2.1 s, and 1.5 s after the freeze. But 4.6 and 5.7 s at the later kills; the last had three stand-ins that it had not warmed. Kept, on that weak evidence |
| Every run beside a rehearsal took 10 to 16 s against 5 | A rehearsal gives way to uploads and runs, up to six times (`37a9f7ca`, `4d2911c6`) | The pause between the uploads and their run cost a second yield, so six lasted four ticks. The rehearsals then slowed later ticks. Removed in `090b4252` |
| A replaced executor took its shard back cold, and delayed the new leader by 7 s | The stand-in keeps the shard (`69f20eb6`) | The stand-in delayed the new leader by 8 s. Removed in `a8a83ff0` |

The release has those two removals, and has not run at this width with just the first change.

## Where the time goes

**A lost worker costs what its stand-in costs.** In the three later losses, one worker was late by 10.9, 16.5 and 19.3 s, and the runs by 11, 15 and 20. Its map took 6 to 9 s against a median of 0.5, and it was slow in every stage.
The first kills cost only 4 to 5 s. Those executors had made the build, while a later leader's spare workers have run almost nothing, since rehearsals use the preferred workers. So we infer cold code, on top of the kept input that a stand-in does not cache.
The local benchmark cannot show this, because 16 workers are all preferred.

**A killed leader's** successor was elected within a second. Its first run's tasks used about 95 core-seconds against 55, and the same few cold workers ended each stage.

**A warm run** spends 1.9 s in its median tasks, 2.2 s more waiting for the slowest, and 1.5 s in shuffles and scheduling. Its 58 core-seconds would fill 63 workers for 0.9 s.

## Next

- Rehearse on the standby replicas too, in both applications.
- In both runs a second series of rehearsals began ten minutes after the standby's start, and met the faults. Executors that join during the start probably count as replaced ones.
- Then repeat this trial, and only then the one on 1,000 machines.
