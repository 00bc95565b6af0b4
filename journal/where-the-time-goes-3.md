# Where the time goes on 500 machines, after the work on speed

**The question.** [The first table](where-the-time-goes.md) found every load at 5 to 16 times its limit. What do the same loads take on as many machines now, and what do the machines wait for? And do the answers stay right when a worker, the leader and a zone are lost during the heaviest tick?
[Forty workers](where-the-time-goes-2.md) showed neither the grid, nor a queue at the NameNode, nor uneven shards, so only the full size can tell. A rehearsal on 60 workers comes first, as the smallest cluster that has a grid.

**The answers were right, and once warm, every load took 5 to 11 times its limit. A warm tick took 8.4 s, which misses the must of 5.5.** Nine tenths of the machines now end a tick's phases in half the time. But the tails have grown, and are nearly half of a tick: it waits for one slow sender, and then for a slow machine in each of eight stages.
**`verify` did not end before the machines had to go back.** A full run gave the same digests instead, so the rows were checked and the files were not.

## The run

`75a3e30bb` ran once, for 50 minutes, on as many machines and with the same files as the first run: 490 workers of 1 core, 400 of them in pairs, the hot key, 1% of all attempts failing, and 2,000 reads a second. Each load began 8 s after the one before was published, where the first run had waited 10.
The store ended with exactly the 25,482 batches that were sent. [The full tables](../qa/benchmarks/scale/500-machines.md) have every phase.

**One run of each build, hours apart and on other hosts, is no alternating measurement.** 0.4.0's own two runs differ by 44% in a tick, and by 35% in the build. So the table measures no gain, and we trust only changes of shape.

Times are seconds. For uploads they are the p99 from the first byte until the version is seen, and for the build and the 25% the run alone. [The limits](where-the-time-goes.md#how-the-limits-are-counted) are the first run's; we did not probe the network again.

| load | took | limit | times the limit | first run | [0.4.0's earlier trial](resident-on-500.md) | core-s: now; first run | in the stages' tails: now; first run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the build | 347 | 71 | 5 | 373 | 277: **now worse** | 94,000; 111,000 | 84; 65: **worse** |
| the check of its files, before that | 84: **worse** | | | 63 | | | |
| the first tick | 32.6: **worse** | 1.0 | 33 | 30.5 | 26 | 2,400; 3,200 | 19.6 |
| a warm tick: the median of ticks 7 to 16 | 8.4 (6.9 to 11.0) | 1.0 | 8 | 9.8 (7.7 to 12.1) | 6.8 (6.3 to 9.2): **now worse** | 590; 660 | 2.3; 1.4: **worse** |
| 2 times the size, three of them | 9.2 to 10.6 | 1.3 | 7 to 8 | 12.6 to 14.6 | | 830 to 980; 900 to 950 | 2.9 to 3.2; 2.2 to 3.5 |
| 8 times, twice | 32.7, 26.9 | 2.9 | 11, 9 | 45.7, 32.0 | | 2,700, 2,500; 5,700, 3,300 | 7.3, 8.0; 6.9, 7.3 |
| 48 times | 112 | 14 | 8 | 129 | | 11,900; 16,500 | 37; 37 |
| the giant domain's pages are deleted | 42 | 3.8 | 11 | 46 | | 5,000; 4,900 | 21; 22 |
| 25% of all pages change; now on the pairs | 182 | 29 | 6 | 218 | | 28,000; 50,000 | 80; 50: **worse** |

| a request during warm ticks | typical | p99 | slowest | p99 of the first run |
| --- | --- | --- | --- | --- |
| a read | 3.0 ms | 23 ms: **worse** | 110 ms | 9.5 ms |
| an upload, until it is acknowledged | 1.2 s | 2.3 s | 5.5 s | 3.8 s |
| until its version is seen | 8.2 s | 11.0 s | 11.0 s | 12.1 s |

The reads' p99 was 26 ms during the tick of 48 times the size, and 21 ms during the giant's deletion and the 25%.

### Stolen CPU time

| of the time that they wanted to run, the hosts took | now | first run |
| --- | --- | --- |
| from the workers, in warm ticks | 14% | 4.5% |
| from the workers, in the build | 13% | 9% |
| from the active NameNode's machine, in warm ticks | 8 to 39% | 26 to 59% |
| from the leader's; from the other two servers' | 1 to 3%; 5 to 46% | |

So the NameNode had it easier, which flatters the uploads and files, and the workers had it harder, which lengthens the tails. The other servers' and the readers' steal may explain the slower reads; we did not measure that apart.
The workers also differed more than their steal shows. To generate the build's files took the median one 38 s, and five of them 111 to 162 s. We let the generator write the later loads at a low priority meanwhile. It still ran on 67 workers when the check of the files began, and on 12 when the build's run did, so both figures are somewhat too high.

## Each phase

[The first page](where-the-time-goes.md#each-phase) explains the columns. The 90 spare workers count as idle in all but the build.

| the build | 50% | 90% | last | compute | send | disk | stolen | idle | tasks wait for | why the last tenth was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| scan | 2.9 | 2.9 | 3.0 | 52 | 9 | 0 | 4 | 36 | lost attempts 35, the core 34 | a late wave |
| fetch | 37.6 | 45.7 | 63.7 | 49 | 20 | 0 | 9 | 21 | the core 23, push 20, reads 18 | a late wave, hedges |
| map | 106.4 | 115.9 | 159.2 | 60 | 21 | 0 | 10 | 11 | the core 27, push 9, inbox 7 | a late wave, for 37 of 49 |
| hot keys | 8.7 | 9.7 | 12.3 | 37 | 20 | 1 | 9 | 34 | inbox 36, file 13, push 13 | inbox, a late wave |
| first reducers | 66.3 | 72.3 | 87.7 | 44 | 26 | 0 | 11 | 19 | the core 26, inbox 20, file 12 | a late wave |
| hot keys | 3.2 | 4.9 | 7.1 | 17 | 16 | 0 | 6 | 61 | inbox 34, file 15, push 13 | inbox |
| last reducers | 7.8 | 8.8 | 11.2 | 36 | 26 | 0 | 9 | 29 | file 25, inbox 19, the core 18 | inbox, a late wave |

| a warm tick | 50% | 90% | last | compute | send | disk | stolen | idle | tasks wait for | why the last tenth was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| uploads | 1.20 | 1.63 | 3.04 | 12 | 21 | 0 | 5 | 60 | | one sender was last in 7 of 10 ticks |
| the leader prepares | | | 0.23 | | | | | | | |
| scan | 0.10 | 0.17 | 0.42 | 12 | 16 | 0 | 4 | 67 | reads 33, messages 10 | reads |
| detect changes | 0.08 | 0.12 | 0.33 | 15 | 14 | 0 | 4 | 67 | messages 30, the core 7 | shared cores |
| fetch | 0.09 | 0.14 | 0.37 | 17 | 16 | 0 | 4 | 62 | messages 24, the core 9 | shared cores |
| map | 0.26 | 0.41 | 1.00 | 28 | 14 | 1 | 4 | 53 | reads 15, the core 10, file 0 | reads, shared cores |
| hot keys | 0.07 | 0.09 | 0.21 | 11 | 10 | 0 | 3 | 75 | messages 41 | reads |
| first reducers | 0.19 | 0.30 | 0.77 | 28 | 10 | 1 | 4 | 57 | reads 15, messages 12 | reads |
| hot keys | 0.07 | 0.09 | 0.20 | 10 | 8 | 0 | 3 | 78 | messages 46 | shared cores |
| last reducers | 0.24 | 0.36 | 0.75 | 16 | 14 | 1 | 4 | 65 | file 28, messages 10 | file |
| commit and notice | 0.37 | 0.42 | 0.45 | 1 | 6 | 0 | 2 | 90 | | |

| the long phases of other loads | 50% | 90% | last | compute | send | disk | stolen | idle | tasks wait for | why the last tenth was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **48 times:** uploads | 25.4 | 33.2 | 84.4 | 25 | 32 | 0 | 9 | 34 | | the same sender was last |
| fetch | 2.9 | 5.4 | 11.2 | 18 | 22 | 0 | 5 | 54 | reads 46 | reads |
| map | 4.3 | 7.3 | 21.6 | 35 | 13 | 0 | 5 | 47 | the core 15 | behind another task, shared cores |
| **the giant:** map | 5.2 | 7.7 | 16.4 | 47 | 12 | 0 | 5 | 37 | the core 18 | shared or slow cores |
| **25%:** map | 42.3 | 61.0 | 98.7 | 42 | 14 | 0 | 6 | 38 | the core 28 | shared cores, hedges |
| first reducers | 16.0 | 22.0 | 46.0 | 39 | 18 | 0 | 7 | 36 | the core 20, file 8 | shared or slow cores |

Of the very last tasks of the warm ticks' 80 stages, 19 were hedges, 17 waited for their core, 17 behind another task and 16 for reads. Only 2 were retries and none waited for its inbox, against 12 and 10 in the first run. The same tenth of the machines took 43% of the places in the tails.

## What changed its shape, and what stands in the way

- **A tick no longer queues for its files.** The map's tasks waited 53% of their time for one, and now nothing. Up to the 90%, the uploads took 1.6 s instead of 3.4, and the eight stages 1.7 s instead of 3.3.
- **A tick without tails would take 4 s.** The uploads' tail adds 1.4 s, and the stages' 2.3. The leader [holds a run back](../server/src/main/java/dev/deltaforge/server/schedule/BatchDebouncer.java) while any upload is under way, so two uploads of 980 set the p99 of all: in the slowest warm tick, 99% were acknowledged after 2.4 s, and the last after 5.5.
  To start without the last 1% would have gained 0.9 s in the median tick and 3 s in that one, and would cost a second run for each. That was not built.
- **Spark no longer starts for nothing,** and the 25% stayed on the pairs, with 57% of the core-seconds. But there each machine has one task, so its tails rose from 50 s to 80. The slowest machine ends a long stage at two to three times the median, hedged or not. [Smaller tasks](long-tails.md#what-stands-in-the-way) would cure that.
- **The build's shards are even,** and none of the map's last tenth had more work, against 33 of 49. Its pages travel packed, as 168 GB instead of 389, and its collectors take half as long. Its tasks still use 41,700 core-seconds against a floor of 21,500, and the workers' machines 108,000. But slow machines' maps ran for up to 127 s, against a median of 24.
- **The first tick is mostly tails.** Its first reducers were 90% done after 0.8 s. One owner did not finish, and its partner's hedge spent 8.5 s in its queue and waiting for its core.

## The faults

They struck a second tick of 48 times the size, which left the giant deleted and had 4.0 million changes, like the first. That is the heaviest load by its input. The 25% costs more, but there was no time to run it twice.

| seconds after the run began | fault | what happened |
| --- | --- | --- |
| 10 | a paired worker is destroyed, with its disk | The run went on. That stage ended after 5.6 s, against 3.1 without a fault |
| 24 | the leader is killed | Another server led after 0.7 s, and ran again from the scan |
| 43 | a zone is cut off, with that new leader and the active NameNode | The other NameNode was active after 11 s, and the third server led after 18. Readers had no answer for 4.5 s, and the slowest read took 9.2 s |
| 62 | | The run began again on 324 workers, and stayed on them. It took 201 s instead of 57, and published while the zone was still away |

The tick was seen after 308 s by the typical sender, and after 318 s by those that were cut off, against 100 and 112 s without faults.
Its map took 93 s instead of 22. HDFS began to copy the zone's blocks just then, so DataNodes, tunnels and kernels had nearly four times the tasks' CPU time. Further attempts took another 27% of the task threads' time, on cores that were nearly full.

No local test shows this cost. It is a ratio of times, and tests never assert on time. It also needs a zone's share of a large store, copied between machines that each have one core: a local store's blocks are copied in seconds, by DataNodes that share all cores with the tasks. No count or row differs from a run without the fault.

We had no time for faults in warm ticks at this size.

## The check

`verify` began 45 s after the zone had returned. After five minutes it was still mapping, and could not have ended in the time that was left. So we asked for a full run beside it, which recomputes every table from the kept input.
That took 380 s, and **all four tables had the same rows and digests as the last incremental version,** 8.5 billion rows in all. Unlike `verify`, it does not read the tables' files against their digests.

To save time we had frozen the Spark workers of the 11 slowest machines, and during the check we removed two servers and three readers. That bears only on the check's own time.

## What broke

Nothing was lost or wrong. Each of these was seen once:

- **Nine of 478 executors were killed, with exit code 137,** in that full run. We suspect the kernel's lack of memory, but did not save its log. Large runs now stay on the pairs, and an ingest process keeps what it has once used: 0.6 GB after the build, and 1.4 GB after the 25%. An executor takes up to 2.0 GB of the machine's 4 GiB, and the other daemons 0.4. Twice both copies of a block were lost, and a stage waited for its maps again. The executor's heap [is now smaller](bugs/executors-outgrow-a-machine-of-one-core.md), which has not run at this size.
- **`verify` has one wave of long tasks,** on three quarters of the cores that it finds at its start. Its 250 maps took 175 s each, nine tenths had ended after 236 s, and the last after 546, beside the full run and after a killed executor. We gave it up after 11.5 minutes, in its second stage of five.
  This is open, and `SparkRunnerTest.aLargeVerifyIsCutIntoSeveralWavesOfTasks` is expected to fail. Having few shards is how background work leaves a quarter of the cores to runs. More shards need another limit on its running tasks, which Spark does not offer.
- **105 of the zone's 163 Spark workers were not back after 45 s,** which is why `verify` had 250 tasks and not 334. All were back after 125 s, and the ingest processes after 17. Those that we looked at had logged nothing, so their old connections were probably waiting to retransmit.
- **The full run spent 90 s on erasing removed data,** and then reported that `verify`'s pin had prevented that. As that began, the leader logged closed links to 33 workers; by reading, those were spares that it had dropped during the cut.

## The rehearsal

`8cca03a01` ran on 60 workers with 2.4 million pages, and `verify` agreed. Against ticks of 3.2 and 3.4 s, one with a killed worker took 2.6 s, with a killed leader 4.4, and with a frozen one 7.2.
The three faults together made a large tick take 164 s. A new leader lost its links to 15 sound workers, for [a cause that is still unknown](leads.md#operating), so Spark took the run. Two stages before its end, it [began again as a full run](bugs/a-stage-for-hot-keys-turns-a-run-into-a-full-one.md). And calls to the silent NameNode [failed over one by one](bugs/calls-take-turns-at-a-silent-namenode.md).
The last two were fixed before the run at full size, where none of the three recurred. It could not have shown the second, which came with the giant's pages returning: we left those out, since a full run would have hidden every earlier version from the check.
