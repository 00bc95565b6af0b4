# Where the time goes on 500 machines

**The question.** At full size, what do the machines do during the build and during a warm tick, and which of them are last? And what happens beyond a tick: with ticks of 2, 8 and 48 times the size, with 25% of all pages changed, and when the giant domain is deleted?
Stragglers, the grid and the start of 490 executors show only on that many machines. Rehearsals on one machine and on 16 came first.

**`verify` agreed at the end, and every load took 5 to 16 times its limit.** In a tick the workers are idle three quarters of the time: they wait for the NameNode, and for each stage's last machine. In the build they are busy, with twice the work that is needed.
There is no cliff in the wait: each larger tick stayed on the resident workers, and took less than in proportion.

[A second run](where-the-time-goes-3.md) followed the work on speed.

## The run

The build was 0.4.0 (`5413ee671`) with one commit on top, "Log where each attempt's time goes, and give a task ten tries". It ran once, on the cluster of [the scale page](../docs/reference/scale.md): 200 million pages, 490 workers of 1 core, 400 of them in pairs, the hot key, 1% of all attempts failing, and 2,000 reads a second.
Each load began 10 s after the one before was published. The store ended with exactly the 24,502 batches that were sent, and `verify` recomputed all 8.5 billion rows. The cluster was held for 47 minutes.
[The scripts' page](../qa/benchmarks/scale/README.md) has the commands, and [the full tables](../qa/benchmarks/scale/500-machines-0.4.0.md) have every phase of every load.

Times are seconds. For uploads they are the p99 from the first byte until the version is seen, and for the build and the 25% the run alone.

| load | changed pages | took | limit | times the limit | core-seconds | in the stages' tails |
| --- | --- | --- | --- | --- | --- | --- |
| the build | 200 million | 373 | 71 | 5 | 111,000 | 65 |
| a warm tick: the median of ticks 7 to 16, which took 7.7 to 12.1 | 83,000 | 9.8 | 1.0 | 10 | 660 | 1.4 |
| 2 times the size, three of them | 167,000 | 12.6 to 14.6 | 1.3 | 10 | 900 to 950 | 2.2 to 3.5 |
| 8 times, while Spark starts; the next one | 667,000 | 45.7; 32.0 | 2.9 | 16; 11 | 5,700; 3,300 | 6.9; 7.3 |
| 48 times | 4.0 million | 129 | 14 | 9 | 16,500 | 37 |
| the giant domain's pages are deleted | 9.0 million | 46 | 3.8 | 12 | 4,900 | 22 |
| 25% of all pages change; incremental, on Spark | 51 million | 218 | 29 | 8 | 50,000 | 50 |

The first tick took 30.5 s. To check the files before the run took another 63 s in the build, and 34 s for the 25%. We did not time a full run for the 25%, so we do not know which mode is quicker there.

### How the limits are counted

`probe.py` ran on all workers at once. The median one sent and received 73 MB a second, at 8.4 core-seconds a GB, and wrote 283 MB a second. So the network's cost is CPU time, and neither the links nor the disks set a limit.
A limit is the least CPU time, plus 8.4 core-seconds for each GB that must cross the network once, over 490 cores. Uploads add 0.65 s that cannot overlap: two commits, five exchanges and one synced file. That is an estimate, and stragglers and failures count nothing.

| load | least core-seconds, from [the floors](../docs/reference/benchmarks.md#each-load) | GB: input, shuffle, and two remote replicas of what is saved |
| --- | --- | --- |
| the build | 21,500 | 140 + 574 + 864 |
| a tick of n times the size | 125 at n = 1, and 3,500 at n = 48 | 7.1 n, of which 5.8 n are the uploads' replicas |
| the giant | 970: one map of each page | 25 + 45 |
| 25% | 10,900: two maps of each page | 33 + 116 + 240 |

The floors are from a machine whose cores had no other load. With today's tasks and parsing in their place, a tick's limit would be about 1.4 s and the build's 123.

## Each phase

The first three figures are the seconds from the phase's start until so many machines had finished. The next five are per cent of all workers' cores up to the 90%, from the kernel's counters.
*Compute* is the ingest processes and executors. *Send* is the tunnels, the DataNodes and all other CPU time, of which about 5 points are there at rest, with our meters. *Stolen* is what the host took.
The waits are per cent of the task threads' time, from each attempt's own clocks. *Messages* is what the leader's clock shows beyond the worker's: the order's way there, and the report's way back.

| the build | 50% | 90% | last | compute | send | disk | stolen | idle | tasks wait for | why the last tenth was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| scan | 10.8 | 11.8 | 13.0 | 52 | 17 | 0 | 4 | 26 | the core 33, push 20, reads 17 | shared cores, a late wave |
| detect changes | 6.0 | 6.4 | 7.2 | 51 | 17 | 0 | 6 | 27 | inbox 44, the core 18, push 15 | a late wave |
| fetch | 41.3 | 50.5 | 57.3 | 53 | 21 | 0 | 6 | 20 | the core 25, push 22, reads 12 | a late wave |
| map | 121.6 | 137.0 | 160.8 | 60 | 21 | 0 | 8 | 12 | the core 29, inbox 8, push 7 | more work, for 33 of 49 |
| hot keys | 7.7 | 8.5 | 9.8 | 42 | 23 | 1 | 7 | 29 | inbox 34, the core 13, file 12 | a late wave |
| first reducers | 71.1 | 79.4 | 106.4 | 45 | 27 | 0 | 9 | 18 | the core 26, inbox 20, file 11 | a late wave, more work |
| hot keys | 2.6 | 3.0 | 3.6 | 27 | 22 | 0 | 3 | 47 | inbox 38, file 20, push 17 | inbox |
| last reducers | 8.0 | 8.9 | 12.2 | 39 | 28 | 0 | 8 | 25 | file 22, the core 21, inbox 19 | a late wave, more work |

| a warm tick | 50% | 90% | last | compute | send | disk | stolen | idle | tasks wait for | why the last tenth was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| uploads | 3.35 | 3.40 | 3.55 | 7 | 15 | 0 | 1 | 76 | | they end together |
| the leader prepares | | | 0.73 | | | | | | | |
| scan | 0.13 | 0.18 | 0.29 | 13 | 14 | 0 | 1 | 72 | reads 44, messages 13 | reads |
| detect changes | 0.11 | 0.15 | 0.33 | 14 | 11 | 0 | 1 | 73 | messages 34, inbox 8 | inbox |
| fetch | 0.14 | 0.18 | 0.32 | 15 | 11 | 0 | 1 | 72 | messages 32, the core 10 | shared cores |
| map | 1.13 | 1.27 | 1.72 | 12 | 11 | 1 | 1 | 75 | file 53, reads 15 | reads |
| hot keys | 0.10 | 0.13 | 0.19 | 15 | 10 | 1 | 1 | 73 | messages 51 | inbox |
| first reducers | 0.27 | 0.38 | 0.59 | 29 | 9 | 2 | 1 | 58 | reads 16, messages 15 | reads |
| hot keys | 0.10 | 0.12 | 0.20 | 11 | 11 | 0 | 1 | 76 | messages 55 | inbox |
| last reducers | 0.75 | 0.85 | 1.05 | 8 | 13 | 1 | 1 | 76 | file 64 | file |
| commit and notice | 0.84 | 0.88 | 0.94 | 0 | 6 | 0 | 1 | 93 | | |

Of the very last tasks of those 80 stages, 20 waited for reads, 15 behind another task, 12 for their core and 10 for their inbox. Another 12 were retries, and 5 were hedges. The same tenth of the machines took 39% of the places in the tails.

| a request during warm ticks | typical | p99 | slowest |
| --- | --- | --- | --- |
| a read, of 2,000 a second | 2.5 ms | 9.5 ms | 130 ms |
| an upload, until it is acknowledged | 3.3 s | 3.8 s | 3.8 s |
| until its version is seen | 9.8 s | 12.1 s | 12.2 s |

The reads' p99 was 22 ms during the tick of 48 times the size, 28 ms during the giant's deletion and 34 ms in the first tick. In the third tick a reader once went 1.05 s without an answer, for a cause that we do not know.

## Why this tick took 9.8 s, and [the last trial's](resident-on-500.md) 6.8

**The active NameNode's machine lost 26 to 59% of its time to its host,** from tick 3 to tick 16. A task's file followed that closely: over 34 stages, the correlation was 0.91. It took 0.2 s while under 30% was stolen, and 0.65 s above that.
The few retries that wrote after the crowd needed 0.19 s, so it is a queue. The uploads' 980 files pass the same queue: they were acknowledged after 2.1 and 2.3 s in ticks 23 and 2, which had little steal, and after 2.3 to 4.2 s in ticks 4 to 16.
We first suspected the tunnels, which are slow to reach a peer after a silence. But the control machines' counters explain the quick stages as well as the slow ones.

That is bad luck, but one slow machine should not add a third to every tick. Failures that strike retries too, and the tracing itself, also differ from the last trial. We did not measure those apart.

## What to speed up first

1. **Take the NameNode off the tick's path.** A tick waits for it five times: for the uploads' files, to locate them, for the map's files, for the last stage's, and in the commit. Those five phases hold 8.0 of the 9.8 s, though not all of that is the NameNode's. Make fewer files, make them ahead of time, and let later stages start before a file is synced.
2. **Cut the tails of long stages on the resident workers.** They are half of the giant's run, and half of the run for 48 ticks, while 90 spare workers have nothing to do. See the second fault below. A hedge also starts only at twice the median, and then from the beginning.
3. **Do not start Spark for a run that does not use it.** It is the only cliff that we found, and the smallest change.
4. **The build has too much to do.** Its tasks use 47,000 core-seconds against a floor of 21,500, and the workers' machines 127,000 with the check of the files. Compilers and collectors take 19,000 of those. The pages cross the network unpacked, as 389 GB where the files have 140, in a fetch stage of 57 s. Even shards come first, as they are cheap.
5. **Then the leader's messages,** which add 0.05 s to each of seven stages. Forwarding pieces on arrival can gain less than we had guessed: the inbox is at most 8% of a tick's stage, and its tails are under 0.2 s.

Reads need no work. Nor do the disks, which were busy for at most 6% of any stage of the build or of a warm tick.

## What broke

Nothing was lost or wrong, and no run failed or started again after a fault. These cost time, and are not fixed:

- **Spark starts for nothing.** The first tick of 8 times the size, and that of 48, started 490 executors and ran no task on them. Each waited 6 to 7 s for that, and the executors used 2,400 and 2,900 core-seconds.
- **A worker on probation doubles its partner's work.** The partner runs both tasks in turn, however long they are. One such machine ended the last five of the giant's seven stages. Its map ended after 20.6 s, where all others had ended after 13.3 and nine tenths after 7.7. That cost 12 of the run's 43 s.
- **A large run has uneven shards.** It takes a multiple of the pairs' 400, here 1,600 for 2,000 partitions. So a quarter of the tasks have two partitions: 390 MB against 195. Such a task ended the build's map, and had begun only after 99 s.
- **The fetch stage reads far more in a larger tick.** It read 0.6 GB in a tick and 0.9 at twice the size, but 28 GB at 8 times and 166 at 48, which is more than the uploads. That stage then took 3.3 and 16.7 s. [It was in proportion](lighter-builds.md#the-fetch-stage-read-in-proportion): the meter missed what a small tick reads.
- **On few workers, a large tick starts again on Spark when it is nearly done.** In the rehearsal, 9 workers had the same pages each. Their ticks of 8 and 48 times the size had reached the first reducers after 3 and 9 s of the run, and then started again. The runs took 35 and 46 s. That did not happen on 490.
- **`verify` took 655 s,** where the last trial's took 405. It has 334 tasks, and hedged none: one map took 223 s against a median of 146. It ran beside the compaction that followed the 25%, and its checks of the files took 228 s.

## How the attempts are traced

The leader logs one line for each stage, with every attempt's times, if `AttemptLog`'s logger is on. Workers always take the times, which costs a few clock readings for each task, and two for each call to the store.
We did not put them in the run's report, since that is stored with every version, and a summary could not have shown the probation or the shards. Spark's event log lacks a task's inbox and files, and knows nothing of the resident workers.

Calls to the store use CPU time too, so `phases.py` charges a task's time off the core first to its file, then to its reads, and the rest to waiting for the core. The kernel's counters are read five times a second, so their shares blur in stages shorter than that.
