# Slow and frozen machines

A worker whose disk stalled for 2 s at a time, or whose link had 256 kbit/s, made every version 10 to 20 times later. A dead one cost less, since a slow one still sends heartbeats.
Reads remembered a slow DataNode, but writes did not. A hedged write could even land on the DataNode that had stalled its first attempt.

## What changed

| change | why |
| --- | --- |
| A hedge gets other DataNodes, and each process remembers those that were overtaken | Each write had to find the slow one anew |
| Small writes hedge after 150 ms, not 750, and small reads after 50, not 250 | A run is a chain of small calls, so their waits add up |
| The Java client sends an upload elsewhere if one ingest process holds it up | That process still answered health checks |
| The pause before a run follows the shorter of the last two runs | One slow run, or a build, delayed the next |
| A leader that no follower hears has 0.6 s to answer, not 3 | Two witnesses rule out one broken link, and a follower's own pause |
| A replaced leader's uploads are not waited for | It counted as live for 3 s |
| The seal is looked for beside a read of the newest version | Before it, the look cost two round trips to the NameNode. It still makes those calls, and we did not time this |

## Measurements on Spark

Three clusters of each took turns on a quiet machine of 32 cores, with one fault of each kind in each. A fault took a whole machine. The command was
`ticks --pages 100000 --slots 48 --warmups 5 --ticks 3 --reads 0 --trials 1 --recovery 1 --failures worker_frozen,leader_frozen`, which has the usual tick on a quarter of the pages.
"After" has all changes but the sixth. We did not time each change alone, so the last column is reasoned. The first cluster of "before" shared its host, and ran out of time before its last row.

| | before | after | owed to |
| --- | --- | --- | --- |
| extra wait for a frozen worker, s | 3.85, 4.63, 4.90 | 2.35, 2.31, 2.22 | the hedges. Of the rest, 1.5 s is Spark's wait for the silent executor |
| extra wait for a frozen leader, s | 4.37, 4.46 | 4.19, 3.70, 3.30 | the election |
| the first tick, times a warm one | 3.71, 2.34, 2.19 | 1.83, 2.02, 1.96 | the pause |
| a calm tick's freshness, s | 1.87, 1.69, 1.49 | 1.56, 1.28, 1.49 | within the noise |

The slow link was tried once on each, with six workers on six cores of a very busy machine. The first tick took 145 s before, and 19 s after. The next two took 16 and 12 s, against a calm 2.8.
**So the target of twice a calm tick is still missed.** Tasks still go to the slow machine, and uploads took 5 to 6 s in each tick, for a reason that we have not traced.
A lost zone added 5.2 s there, and ticks took up to 20 s more while its empty disks were filled.

## On resident workers

One cluster ran `ticks --ticks 6 --reads 0 --trials 5 --recovery 1` at `14ed25345` on a quiet machine of 32 cores, with 400,000 pages and five faults of each kind. Its time ran out before the lost zone and the final `verify`, but every run found exactly the changed pages.

| median (least to most) | measured | target |
| --- | --- | --- |
| freshness, s | 0.96 (0.88 to 1.27) | [see below](#beside-the-last-release) |
| a tick's core-seconds | 14.0 (12.8 to 22.7) | see below |
| the first tick, times a warm one | 1.83, once | 2 |
| extra s: a worker is killed | 0.34 (0.27 to 0.81) | 1.5 |
| it comes back | 1.45 (0.86 to **1.77**) | 1.5 |
| a worker is frozen | 0.72 (0.66 to 1.07); 1.41 before hedges took pieces from their makers | 1.5 |
| it wakes | 0.13 (0.01 to 0.21) | 1.5 |
| the leader is killed | 1.33 (0.31 to 1.71) | 2 |
| the leader is frozen | 2.76 (2.20 to **11.94**) | 3 |
| a stalling disk, times a calm tick: its first tick | **2.22** (1.96 to 2.45) | 2 |
| and the next | 1.93 (1.84 to **2.09**) | 2 |

Two of the frozen leaders cost over 10 s, because both followers had lately lost the lead, and such a server waits longer. That wait guards against leaders that take turns without publishing, so it now ends once the successor has published.
Afterwards five frozen leaders added 1.89 s (1.62 to **4.00**) on a very busy machine.

The rest was measured on 100,000 pages, or less well:

- **A lost zone** added 2.7 s on the quiet machine, once, and with [the first of its fixes](lost-zone.md). The target is 5.
- **A slow link** could not be made on the quiet machine. On the busy one, five trials gave **3.28** times a calm tick at first (2.66 to 3.31), and 1.58 in the next (1.48 to 1.89).
  The first tick pays in turn for the owner of fingerprints, each writer's hedge, the client's patience and the task's hedge, since each process learns of the slow machine by itself. To pass that news through the leader is the next thing to try.
- **Reads** with `at_least` had a p99 of **33 ms** on the quiet machine, against a target of 10. The readers' process also generated the ticks then, on all cores. It no longer does.

## Beside the last release

Today's `ticks --home` drove `d0316ed3` and `66c65dc5f` in turn on a quiet machine of 32 cores, with its defaults and the seeds 9101 to 9103. Only the reads without `at_least` were left out. All six clusters passed `verify`. A cell lists the three rounds, of ten ticks each.

| | `d0316ed3` | now | share | must |
| --- | --- | --- | --- | --- |
| freshness, s: the median | 1.45, 1.19, 1.27 | 0.97, 0.93, 0.89 | 0.67, 0.78, 0.70 | |
| the slowest, which stands for the p99 | 1.59, 1.34, 1.41 | 1.11, 1.15, 1.11 | 0.70, **0.86**, 0.79 | 0.8 |
| a tick's core-seconds, the median | 19.3, 15.3, 17.1 | 13.2, 13.5, 12.9 | 0.68, 0.88, 0.76 | 1.0 |
| p99 of 2,000 reads a second with `at_least`, ms | 76, 166, 17 | **11.7, 10.2, 285** | | 10 |
| the first tick, times a warm one | 2.56, 2.73, 2.21 | 1.96, 1.64, 1.86 | | 2 |
| the build's runs, s | 23.0, 15.5, 17.6 | 23.6, 21.1, 24.0 | **1.02, 1.37, 1.37** | 1.0 |
| from the build's first upload to a reader, s | 32.4, 23.4, 26.7 | 27.6, 24.5, 27.9 | 0.85, 1.05, 1.05 | |

- **The reads and the build's runs miss their targets.** We have traced neither. In the round with 285 ms, the virtual cores waited 93 s for their host, against 2 to 45 s in the others.
- **The meter is wrong when executors exit** during a tick, which gave single ticks of -77 and 113 core-seconds. Use its medians only.
- **Five lost zones were cut short** by our time limit, before `verify`. The two struck ticks were visible after 4.0 and 5.1 s, against a calm 0.9. That cluster's first tick took 2.02 times a warm one.

## Options that lost, and mistakes

- **Hadoop's detection of slow DataNodes** would tell all processes at once. As we understand it, it needs ten DataNodes and many samples, and reports only now and then. We did not try it.
- **Favoured nodes** only express a wish, and a client would have to know all DataNodes and their zones. So `BlockPlacer` adds exclusions to the request for a block instead, at the price of one private field of Hadoop's client.
- **Excluding the DataNodes of every earlier attempt** failed `ZonesIT`. With two zones away it excluded the sound ones, and the NameNode fell back on the silent ones. From the fourth attempt on, nothing is excluded.
- **Asking only for the two zones that a file needs** let a needless hedge cost a file its third zone. Avoidance now gives way to every zone. This and the fix before it came after the measurements.
- **Eight attempts, but only five failures,** could give up while later attempts still ran.
- **A leader that looked for challenges sooner only when it heard nobody** lost the lead when it heard the followers, and they did not hear it. They now tell it so.
