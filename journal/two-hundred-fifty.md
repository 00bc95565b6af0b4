# The stand-in on 250 workers

**The questions.** Do resident workers make a tick's run 1.5 times faster on 125 workers or more, and is twice that width better? Do uploads at the workers, the standby and the shuffle's grid hold at this width, within 4 GiB a machine?
Each depends on hundreds of connections and on the slowest of many machines, which one machine cannot show.

**The trial.** The whole stand-in of 200 million pages ran on 250 workers of 1 core and 4 GiB, with three servers of 8 cores, three control machines and five readers. Each worker sent four of a tick's 1,000 uploads through the Python client.
The machines were virtual, differed in speed up to twofold, and their network ran in tunnels. It was one run, and each fault struck once.

**It was exact, and it missed every target for time.** After 42 ticks and all the faults, a rebuild from the kept input gave the same four digests.

| | measured | target |
| --- | --- | --- |
| the build's run, over [the grid](grid-shuffle.md); not compared with the shuffle before | 590 s | 200 s on four times the workers |
| warm uploads acknowledged, p99 | 2.2 to 3.3 s; [on 1,000 machines](thousand.md) it was 11.2 | |
| freshness, p99: 125 shards, as Spark jobs | 13.4 and 13.7 s | 8 s |
| 125 shards, on resident workers | 10.2 to 11.1 s | |
| 223 shards, as Spark jobs | 9.9 to 11.2 s | |
| 223 shards, on resident workers | 9.1 to 11.3 s | |
| a warm tick's core-seconds | 556 to 861; the higher ones probably include the next tick's uploads | 350 |
| 2,000 reads a second with `at_least`, p99 of each tick | 9 to 49 ms during uploads, 11 to 67 during runs | 20 ms |
| 500 a second without it | 41 to 150 ms | |
| extra wait: a worker killed; frozen | 8 s; 6 s | 5 s |
| the leader killed | **289 s** | 6 s |
| the first tick after the build; after the rebuild | 68 s; 123 s | twice a warm tick |

The faults struck resident workers with 223 shards, where no worker is spare. [Resident workers are gone again](resident-workers.md), and [later runs](thousand-again.md) struck the code without them.
The two widths are not a clean comparison, since we freed the workers' memory between them. The default stays at 125.

## The killed leader

Another was elected in a second. But that standby had started on the empty store, chosen 32 preferred workers for it, and never looked again, because only publishing made a runner do so.
So it rehearsed on 32 workers, and ran the tick on them, each with four times the state and none of it cached. No test saw that, since none had more than 32 workers.
A runner that has not published now asks the store before each run. We did not kill a leader again at this width.

## Memory

After the build each executor kept its heap of 2 GB, of which 170 MB was live on the one that we examined. With the standby and the ingest process, most workers had 150 to 500 MB left for the page cache, and one had 54.
An idle executor now collects a large heap and gives it back, and its heap grows more sparingly.

| both executors of the median worker, MB | before | after |
| --- | --- | --- |
| late in a full run | 2,263 | 1,811, in a rebuild with other shards |
| between ticks | 2,477 | 1,150 |

Four machines vanished during the trial, three before that change and one after it. Their host either took them back or they ran out of memory, and we could not tell which. No surviving machine's kernel had killed a process.
Publishing went on each time. But the benchmark waited for their uploads, and we had to send those from elsewhere by hand. That cost the time for a second comparison of the two ways to run tasks.

## What is left

- **The slowest machine sets each stage's time,** at two to three times the median. Preferring fast hosts came too late to be measured.
- **The first ticks after a build read cold caches.** After the rebuild, the median task of the sums took 28 s, against 2.4 s after the build. The pause in filling caches was new in between, and so was a restart of every worker. [That pause is gone again](slow-ticks.md#cold-caches).
