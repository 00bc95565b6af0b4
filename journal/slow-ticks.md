# Why some ticks were slow on 250 workers

[That trial](two-hundred-fifty.md) left each run's stage times, each machine's CPU time for every two seconds, and the daemons' warnings. This page is what we read from them, and what we changed.
**The gains below are the delays that the trial shows. None was timed again by itself at that width.**

We expected serial work in the driver, and found little. A warm run began within 0.2 s of the last acknowledgement, spent 0.3 to 0.6 s outside its stages, and was seen 0.5 s after its end.
With 125 shards, the stages' slowest tasks took 6.5 s, and the shuffle about 2 s beyond those.

## Two seconds in every third tick

Eight of the 29 runs from version 19 to 47 spent 1.5 to 2.8 s outside their stages. We first suspected a wait for Spark's events, which has a limit of 2 s, and then the sampled check.
But in the six that we examined, one worker was at work just before the commit, and always the same one. That looked like an overdue compaction.

On a large store a run looks for those in a window of partitions, here one half. The window had the small runs' wide segments that began before it, but not the build's narrow segments below them.
So in the shard that straddled its edge, half of the rows seemed to be retractions. No partition before the window is now judged. That took six lines, and a unit test reproduces the false verdict.

## Twenty seconds of uploads after a build

The first tick's uploads took 22 s, and the workers logged 603 failed reads of one block of HDFS. A trace of all reads on a local cluster showed which file every ingest process reads at that moment.
Going live adds an entry to the deployment log, and each of 1,000 uploads read it in two requests, from three busy DataNodes. Hedging then tripled the requests. Any `deploy` would have done the same.

| option | |
| --- | --- |
| One read for each process | It saves nothing where each worker has one upload. Not built |
| More replicas of each entry | They take seconds to make, and the next uploads do not wait. Not built |
| **Ask a server for the entry, and read the store only if that fails** | Chosen. About 60 lines |

The trace also showed that each process reads the job's jars at its first upload, before any run has given them more replicas. The leader now does that as the processes join.
And every entry of a log took a request for its header and one for each section. On HDFS the first request now takes 32 KiB.

## Cold caches

The first run after the build took 46 s, and **that target stays missed.** Each of 125 workers has 3 GB to fetch, which takes 40 s at the [80 MB/s that we have seen](depth.md#the-first-tick-after-a-build), and the tick came after 10.
Twice the preferred workers would halve that. Fetching during the build would take the same network and cores from the build, and was not tried.

Pausing the filling of caches during a late run (`92d4358b3`) is gone again. With it the sums' median task took 28 s, and without it 2.4 s, though workers had restarted in between. The next tick was still cold, at 40 s against 16.

## A worker that comes back

In a second trial, a worker whose executor had been replaced took its shard back, and its cold JVM delayed that run by 7 s. We had it change places with the spare worker that stood in (`69f20eb6d`).
An independent review found that any later standby replica took the shard too, with an empty cache. Once that was mended, a third trial showed no gain, since the spare was as cold in the standby's application. **It is removed again.**

## Slow hosts

Each worker kept its rating on its own disk. An independent review found that a `verify` or an abandoned run rated hosts too, and that a lost disk made a leader and its standby disagree.
The rating is now a note in the state. It counts only if its run is published, and all servers read the same one.

## Where a local tick's cost goes

These are means of eight ticks on 5 workers, with the usual load for each, on a machine with four times as much work as cores.

| | core-seconds | of which compilers |
| --- | --- | --- |
| executors | 3.0, of which the engine's tasks 0.85 | 0.57 |
| the leader | 2.4 | 0.19 |
| NameNodes and JournalNodes | 2.0 | under 0.03 |
| ingest processes | 1.8 | 0.23 |
| DataNodes | 1.35 | 0.02 |
| two followers | 1.3 | 0.12 |
| the standby's executors | 0.08 | 0.01 |
| all others | 0.2 | 0.03 |

We had suspected the compilers and the standby, but they are a tenth and under a hundredth. The rest is messages between 40 young JVMs, and profiles of each kind of process were flat.
Of the leader's 1.5 s for a run, 1.13 were Spark's jobs, 0.09 the version's entry, 0.07 sealing the draft, and 0.04 each the manifests and the calls before the first stage.
So no small change reaches half of the freshness or 0.6 of the cost of `e6e3e644`. Neither did [resident workers](resident-workers.md).

## The local targets

These are three clusters of `qa/benchmarks/run ticks --recovery 4`, with 16 workers on a machine of 32 cores that ran nothing else. Each fault struck five times.
The machine was virtual, and its cores waited for their host for 66 s in cluster A, 8 s in B and 956 s in C. A and B ran `7fc4ecf88`, and C ran `a5fea4a56`.

| | median and range | target | |
| --- | --- | --- | --- |
| extra wait: leader and driver killed (A) | 1.16 s (0.80 to 1.27) | 4 s | met |
| leader frozen (A) | 4.53 s (4.31 to 5.07) | 8 s | met |
| leader cut off (C) | 6.36 s (6.06 to 8.04) | 8 s | the slowest **missed** |
| worker killed (B) | 0.64 s (0.41 to 0.66) | 3 s | met |
| worker frozen (B) | 1.96 s (1.85 to 2.00) | 4 s | met |
| the first tick after the build (B; C) | 2.88 s; 4.65 s | 5 s more than a warm one | met |
| freshness (B; C) | 1.15 s (1.09 to 1.30); 1.58 s (1.10 to 1.99) | 0.86 s | **missed** |
| a tick's core-seconds (B; C) | 15.0 (13.5 to 18.3); 18.3 (13.9 to 23.1) | 11.4 | **missed** |
| p99 of 2,000 reads a second with `at_least` (A; C) | 38 ms; 74 ms | 10 ms | **missed** |
| without it (B) | 44 ms | | |

The targets for freshness and cost follow from [earlier figures](standby.md#results) of `e6e3e644`, which did not run beside these. There the reads' p99 was 7 ms in two runs of three, and we do not know whether the host or the code made it worse.
Every tick found exactly the changed pages, but only B ended with a `verify`. A stopped for lack of `nft`, and C reached our time limit of 420 s after its last fault.

Three more clusters of `077be073`, without faults, took turns with `c11c0138` and passed `verify`. Their ticks cost 15.3 to 15.6 core-seconds, and their reads' p99 was 20, 12 and 16 ms.
Only one of the older build's three ended within our time limit, with 19.1 core-seconds and 6.8 ms. So the reads' tail has probably become worse since then. We did not find the cause.
