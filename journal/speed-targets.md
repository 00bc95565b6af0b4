# The targets for speed, and what stands in their way

These follow [the table of 500 machines](where-the-time-goes.md). **None of the work below has run at that size yet,** so "met" means only at the size that is named. [One run on 40 machines](where-the-time-goes-2.md) has all the changes together. Each page has its method, its ranges and what failed.

| target | state | what stands in the way |
| --- | --- | --- |
| a warm tick in 5.5 s | not shown. On 24 machines a run [got 0.4 s shorter](early-files.md), and on 32 the uploads [gained nothing](upload-path.md) with a healthy NameNode | the slowest DataNode ends the uploads; fifteen calls in a row before a run, and about thirteen in its notice |
| its core-seconds, no more than before | **missed** in [one run on 40 machines](where-the-time-goes-2.md): 62 against 56 | not traced |
| ticks of 2, 8 and 48 times the size, in proportion | [met on 8 local workers](where-runs-go.md) | a full network restarts a large run |
| 25% of the pages, within 1.2 of the cheaper mode | [met on 3 local workers](where-runs-go.md#the-targets) | |
| the build, toward twice its limit | [0.73 of the time locally](lighter-builds.md), mostly from a fix that large builds do not see | a flat profile, and cores that are shared with the network |
| the first tick, 3 times a warm one | **missed:** [4.9 on 24 machines](early-files.md#the-first-tick) | cold code for uploads, and hedges on cold partners |
| no longer waits after faults | frozen workers and zones [cost less](long-tails.md) in short stages. Leaders were not timed | a silent zone can cost a long run 30 s more |
| a noisy GB in 16 core-seconds | [10.9, once](where-runs-go.md#the-targets), on a store of a 13th of the real size | a trial at the real size needs more disk than we had |
| compaction keeps up with 2 GB in a partition | [met on a lone server](compaction-without-pauses.md). A cluster ran only 1 GB | the median wait rose by a fifth |
| a local cluster's build, 1.1 of `d0316ed3` | **missed:** [0.98 to 1.35](lighter-builds.md) | its first run now starts during the uploads |
| a web tick's wait, 1.1 of it | **missed:** [1.07 to 1.33](lighter-builds.md) | probably the way to the tasks' process; not timed |
| TPC-H's CPU, 1.1 of it | **missed:** [1.23 to 1.25](tpch-cpu-again.md) | it pays for half the wait |
