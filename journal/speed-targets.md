# The targets for speed, and what stands in their way

The first eight rows are from [the second run on 500 machines](where-the-time-goes-3.md). That was one run, on hosts that took three times as much from the workers' ticks as in [the first](where-the-time-goes.md), and no alternating measurement. For the other rows, "met" means only at the size that is named.

| target | state | what stands in the way |
| --- | --- | --- |
| a warm tick in 5.5 s | **missed:** 8.4 (6.9 to 11.0). 0.4.0 took 6.8 and 9.8 | the tails. Up to the 90%, its phases add up to 4.0 s. The run waits 1.4 s more for the last upload, and its eight stages 2.3 s for their last machines |
| its core-seconds, no more than 453 to 591 | **missed:** 530 to 713, with a median of 590. The first run had 581 to 735 | not traced. Tasks take only 138, and compilers still 46 to 126 |
| ticks of 2, 8 and 48 times the size, in proportion | met, and the goal too: at most 1.3, 3.9 and 13 times the wait, and 1.7, 4.6 and 20 times the cost | |
| 25% of the pages, within 1.2 of the cheaper mode | met: the incremental run took 182 s, and a full run's stages 290, beside a `verify`. Its tasks took 14,800 core-seconds against 35,300 | |
| the build: its table, and toward twice its limit | the table is there. The goal is **missed:** 347 s is five times the limit, and 0.4.0 took 277 and 373 | tasks use twice their floor, and the machines 2.6 times the tasks. Tails add 84 s |
| the first tick, 3 times a warm one | **missed:** 3.9 | 19.6 of its 32.6 s are tails, on cold code and caches. Its last upload took 9 s |
| reads: their table, and a p99 of 20 ms | the table is there. The goal is **missed:** 23 ms, against 9.5 in the first run and 12 to 90 before | not traced. Two of the servers lost up to 46% of their time to their hosts |
| no longer waits after faults | **not shown** for warm ticks at full size. On 60 workers a lost one cost nothing, a killed leader 1.1 s and a frozen one 3.9 | a worker, the leader and a zone with the active NameNode together cost the largest tick 206 s. HDFS copies the zone on the cores that the run needs |
| a noisy GB in 16 core-seconds | [10.9, once](where-runs-go.md#the-targets), on a store of a 13th of the real size | a trial at the real size needs more disk than we had |
| compaction keeps up with 2 GB in a partition | [met on a lone server](compaction-without-pauses.md). A cluster ran only 1 GB | the median wait rose by a fifth |
| a local cluster's build, 1.1 of `d0316ed3` | **missed:** [0.98 to 1.35](lighter-builds.md) | its first run now starts during the uploads |
| a web tick's wait, 1.1 of it | **missed:** [1.07 to 1.33](lighter-builds.md) | probably the way to the tasks' process; not timed |
| TPC-H's CPU, 1.1 of it | **missed:** [1.23 to 1.25](tpch-cpu-again.md) | it pays for half the wait |
