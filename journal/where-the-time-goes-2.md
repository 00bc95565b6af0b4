# Where the time goes, on 40 machines

**The question.** Six changes to the tick's path, the scheduler, the placing of runs and the build were each measured alone. On separate machines, do they together give right answers? Is each load quicker than at `64199be5e`? And do they survive faults during the heaviest tick?

**The answers were right, the faults cost only time, and every load ended sooner.** But this is one run of each build on 40 workers, with half the pages for each, and the older build met busier hosts. It is not the full size, and it does not measure a gain.

## The run

`28ce519b4` ran first, and then `64199be5e` with the same files. There were 8 million pages in 160 partitions, and 40 workers of 1 core in three zones, 32 of them in pairs. Three servers had 3 cores each, and three control machines 2.
As [on 500 machines](where-the-time-goes.md), 1% of attempts failed and markers were off. Readers asked 1,000 times a second, and each load began 8 s after the one before was published.
All machines were the same for both builds, but for one destroyed worker. They were virtual, their network ran in tunnels on their own cores, and we held them for 33 minutes.

**All four tables had the same digests in both builds,** after each of the 20 loads. After the faults, the new build's `verify` recomputed 395 million rows in 224 s, and agreed. Its store had exactly the 1,678 batches that were sent.

Times are seconds. For uploads they are the p99 until the version is seen, and for the build and the 25% the run alone. The limits are those of 500 machines, scaled to a worker's pages. Core-seconds count all daemons, until 6 s after the version.

| load | changed pages | old | new | limit | new, times the limit | core-s: old | new |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the build | 8 million | 172 | 131 | 35 | 4 | 5,400 | 4,500 |
| the check of its files, before that | | 23 | 31: **worse** | | | | |
| the first tick | 3,300 | 17.0 | 7.1 | 0.8 | 9 | 242 | 165 |
| the median of ticks 5 to 12 | 3,300 | 3.9 (3.3–5.4) | 2.9 (2.6–3.3) | 0.8 | 4 | 56 | 62: **worse** |
| 2 times the size, twice | 6,600 | 6.1, 5.7 | 4.8, 3.8 | 1.0 | 4 | 71, 66 | 73, 62 |
| 8 times, twice | 27,000 | 13.0, 12.2 | 8.4, 8.7 | 1.8 | 5 | 189, 164 | 146, 147 |
| 48 times | 161,000 | 60 | 35 | 7.2 | 5 | 835 | 570 |
| the giant's pages are deleted | 454,000 | 24 | 13 | 2.6 | 5 | 354 | 276 |
| 25% change; on the pairs in both | 2.0 million | 86 | 60 | 14 | 4 | 1,600 | 1,350 |

**The hosts favoured the new build.** During the build they took 599 core-seconds from the old one's workers, and 416 from the new one's. In warm ticks, the worst-hit machine outside the workers lost about 68% of its time against 50%.
So we trust the changes of shape more than the ratios. No executor started for the tick of 48 times the size, where they had used 179 core-seconds. The giant's map had the same median in both, 3.0 s, but ended after 5.0 s instead of 11.1. The build sent 75 GB instead of 101.
The largest executor had 1,270 MB, against 981: **worse**.

## Each phase of the new build

[The first page](where-the-time-goes.md#each-phase) explains the columns. The 8 spare workers count as idle in all but the build.

| | 50% | 90% | last | compute | send | disk | stolen | idle | tasks wait for | why the last tenth was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **the build:** scan | 3.7 | 4.1 | 4.7 | 67 | 16 | 0 | 7 | 11 | lost attempts 44, the core 21 | a late wave, messages |
| fetch | 16.8 | 19.2 | 21.7 | 59 | 17 | 0 | 6 | 17 | the core 27, push 21, reads 16 | a late wave |
| map | 50.1 | 54.9 | 57.2 | 58 | 19 | 0 | 7 | 17 | the core 24, inbox 10, push 10 | a late wave |
| hot keys | 3.4 | 3.5 | 3.7 | 37 | 22 | 0 | 5 | 36 | file 16, inbox 10 | unknown: see below |
| first reducers | 32.1 | 34.3 | 34.9 | 46 | 27 | 0 | 11 | 16 | the core 26, inbox 19, file 12 | unknown |
| hot keys | 2.1 | 2.3 | 2.3 | 29 | 26 | 0 | 5 | 39 | push 33, file 20 | unknown |
| last reducers | 3.7 | 4.1 | 5.3 | 37 | 27 | 0 | 8 | 28 | file 34, inbox 17 | a late wave |
| **a warm tick:** uploads | 0.64 | 0.81 | 0.94 | 22 | 19 | 1 | 4 | 54 | | |
| scan | 0.06 | 0.12 | 0.20 | 15 | 16 | 0 | 3 | 66 | reads 30 | reads |
| detect changes | 0.04 | 0.07 | 0.13 | 25 | 16 | 0 | 4 | 55 | the core 13, messages 12 | shared cores |
| fetch | 0.05 | 0.10 | 0.16 | 26 | 14 | 0 | 3 | 56 | the core 18 | shared cores |
| map | 0.15 | 0.24 | 0.34 | 33 | 11 | 1 | 3 | 52 | reads 16, the core 12, file 1 | reads, shared cores |
| hot keys | 0.02 | 0.03 | 0.07 | 26 | 8 | 1 | 3 | 63 | messages 24 | behind another task |
| first reducers | 0.11 | 0.18 | 0.22 | 32 | 8 | 1 | 3 | 56 | reads 18 | reads |
| hot keys | 0.03 | 0.05 | 0.11 | 27 | 9 | 0 | 2 | 62 | messages 16, the core 13 | shared cores |
| last reducers | 0.13 | 0.21 | 0.28 | 18 | 11 | 1 | 3 | 65 | file 36 | file, shared cores |
| commit and notice | 0.18 | 0.28 | 0.30 | 3 | 9 | 0 | 2 | 86 | | |
| **48 times:** uploads | 12.3 | 15.9 | 18.7 | 28 | 31 | 0 | 9 | 30 | | |
| fetch | 1.5 | 2.0 | 3.6 | 22 | 25 | 0 | 4 | 49 | reads 52 | reads |
| map | 2.3 | 3.6 | 4.4 | 41 | 12 | 0 | 3 | 45 | the core 17 | behind another task |
| **25%:** map | 21.0 | 29.0 | 36.9 | 46 | 14 | 0 | 4 | 37 | the core 29 | shared cores |
| first reducers | 8.3 | 10.2 | 12.4 | 39 | 18 | 0 | 5 | 37 | the core 18, file 14 | shared cores |

During warm ticks a read took 16 ms, and 86 at the p99; in the old build, 34 and 180. Half of the reads ask for the latest version.

## The faults

| fault | what happened |
| --- | --- |
| A tick of 48 times the size, which also brings back the giant's pages. A paired worker is destroyed in the fetch, and the leader is killed 6 s later | Another server led within 0.3 s, and ran again from the scan. The tick was seen after 55 s. No reader waited over 0.1 s |
| A tick of 16 times the size. As its run begins, a zone with the active NameNode is cut off for a minute | The other NameNode was active after 7 s. The run started again once, and published 38 s after the cut. Readers had no answer for up to 18 s |
| The zone returns, and a tick follows 12 s later | It took three runs, and 16 s |
| The old build: the same tick, and a zone with the active NameNode is cut off for 84 s | Nothing was published in the 100 s that we watched. That zone was another one, and no worker had been lost before |

## What broke

Nothing was lost or wrong. These are not fixed:

- **After the active NameNode falls silent, some of the leader's calls hang for up to a minute, in both builds.** About 40 calls that were under way failed over one at a time, 1.4 s apart, long after the other NameNode was active. `GET /v1/activity` took 54 s, and 25 s in the old build.
  Half of the senders saw their version over 19 s after the run's last stage, though a third of all were cut off. Our guess is that the calls queue for Hadoop's one connection to the silent machine, and each waits out its own timeout.
- **A slow machine still sets the end of a long stage.** The map of the 25% ended 16 s after its median machine, with only four further attempts.
- **Uploads are over half of a tick of 48 times the size,** and its fetch still read 7.0 GB, for 5.5 GB of uploads.
- **`phases.py` calls every task of three of the build's stages retried,** and of five in the old build. Each has a short attempt without times before its real one. That is probably the first hop of a shuffle, and not a failure.

Forty workers show neither the grid, which begins above 48, nor a queue at the NameNode, nor uneven shards. So the changes that aim at those remain untested at size.
