# Less to do in a build and in a large tick

## The problem

[On 500 machines](where-the-time-goes.md) the build's tasks used 47,000 core-seconds against a floor of 21,500, and the machines 127,000. In larger ticks the fetch stage seemed to read far more than in proportion.

**The profile is flat, and nearly half of the gap to the floor is the price of shared cores.** The same tasks took 178 µs a page on our own machine while it was quiet, 233 while it was busy, and 235 on the 500. The floor is 107.
So the changes below are worth a few per cent each, and the build stays far from twice its limit.

## The fetch stage read in proportion

An upload of up to 8 MiB is kept as it came, and the fetch stage unpacks all of it. The task's meter did not count those bytes. A longer upload is stored in compressed blocks, which it did count.
With the 2.9 GB of a tick's uploads, the stage reads 3.5 GB for each tick's worth: at 1, 8 and 48 times the size alike. The meter now counts both.

But it does read everything to get 2%, since each chunk of 256 KB holds some eight changed pages. We measured reads from a DataNode on the same machine, with the CPU time of both ends:

| one read of | 7 KB | 32 KB | 256 KB | 1 MB | 4 MB |
| --- | --- | --- | --- | --- | --- |
| core-ms | 0.31 | 0.26 to 0.38 | 0.58 to 0.66 | 1.25 | 4.1 to 4.3 |

**Our first plan, to read only the blocks with a changed page, would so have cost three times as much.** A call costs what 300 KB do. The stage now reads up to eight chunks at once, for as long as it needs one after another, so a part of 2.5 MB takes 3 calls in place of 11.
By the table that halves the cost of these reads. On the 500 a call cost 2.7 core-ms, so the gain there should be larger. A local recrawl's fetch stage fell from 0.45 s to 0.29.

Not to read the unchanged pages at all takes [markers](markers.md), which small pages do not get among more than 128 owners.

## What each change gains

These are from profiles of four executors of one core, for 450,000 pages, before and after. The machine was shared, and whole runs of one build differed by a fifth, so the rows rest on the profiles' shares and on counted bytes.

| change | gain | cost |
| --- | --- | --- |
| The warm-up takes only the first lines of a part. A kept file is one part, so it had mapped four whole files | the ingest processes fell from 130 core-s to 26, and the loopback from 9.7 GB to 5.5, with 6 files. With 980 files it is next to nothing | |
| One JSON reader for a kept file, in place of one for each line | 3.0 of the fetch stage's 10.1 core-s, in ticks too | |
| The fetch stage packs a body with the store's dictionary, and the mapper stores those bytes (`BodyPacker`) | pages cross at 0.37 of their size, which saves 0.2 GB on the loopback; LZ4's 3.5 core-s or so go | the mapper unpacks, for 2.4 |
| A first, single batch of records under 8 KB is a [bulk load](narrow-rows.md#a-bulk-load) | no keys are shuffled. On the 500 that was the 7 s of one stage, and part of the scan's 13 | a batch that repeats its keys shuffles every version |
| Huge pages for executors | tasks 37.5 to 36.0 core-s in one executor, and its collector 3.7 to 2.9 | |
| With them, one copy for what survives, and a heap that shrinks late | collector 2.9 to 2.3 | 5% more heap at the peak |
| `webindex` finds terms in UTF-8, eight bytes at a time | 10.9 to 7.2 µs a page, in a loop of its own | 30 lines |

The two rows on flags are four executors of one run, each with its own flags and 225,000 pages, and with the sort buffer and the small blocks of a run on 1,600 shards.

## Together

`64199be5e` and that commit with only these changes took turns on a quiet machine of 32 cores, with equal digests. Each had 8 cores, and the benchmarks of the next section ran on the others.

```sh
deltaforge generate --pages 450000 --seed 4711 --out crawl --loads recrawl --files 8 --compression zst
qa/benchmarks/cluster-build HOME crawl --workers 4 --partitions 2000 --set spark.executor.memory=2g \
  --set spark.deltaforge.shuffle.gridAbove=1 --jvm executor=-XX:MaxRAM=4g --jvm ingest=-Ddeltaforge.fingerprint-cache-bytes=0
```

| | before | after | share of the median |
| --- | --- | --- | --- |
| the build's run, s | 50.1, 45.5, 40.2 | 30.2, 34.8, 33.1 | 0.73 |
| core-s of all daemons | 343, 311, 275 | 166, 190, 180 | 0.58 |
| of which ingest processes | 128, 115, 102 | 22, 25, 23 | 0.20 |
| of which executors | 166, 158, 137 | 120, 135, 129 | 0.82 |
| their tasks | 95, 102, 85 | 75, 87, 83 | 0.87 |
| their collectors | 15.8, 9.7, 9.0 | 4.9, 5.3, 5.5 | 0.55 |
| GB on the loopback | 9.4, 9.4, 9.7 | 5.3, 5.0, 5.3 | 0.56 |
| the recrawl's fetch stage, s | 0.48, 0.44, 0.45 | 0.27, 0.29, 0.32 | 0.64 |
| the recrawl's whole run, s | 3.7, 3.4, 3.4 | 3.4, 3.8, 3.9 | **1.12** |
| its core-s | 15.5, 14.2, 13.8 | 14.9, 16.8, 18.1 | **1.18** |

Most of the gain is the warm-up's, which 500 machines with 980 files will not see. Expect the executors' share there at best, since they too gained from the quieter neighbours.
The first run after the build costs more. We put that down to the shorter warm-up, which leaves it more to compile: 3 core-seconds, for the 90 saved.

## What 0.4.0 made slower

These are shares of `d0316ed3` at `10a518829`, from the same three rounds.

| | share | must |
| --- | --- | --- |
| a local cluster's build, from its first upload to a reader (`ticks`, 8 workers, 200,000 pages) | 0.84, 1.06, 1.00 | |
| the sum of its runs | 0.98, **1.35, 1.25** | 1.1 |
| a web tick's wait | **1.33, 1.16,** 1.07 | 1.1 |
| its CPU time | 1.10, 1.04, 0.98 | |
| the same if the client stages each file by itself, as it did then: the wait | **1.21, 1.24, 1.23** | |
| its CPU time | 1.21, 1.20, 1.22 | |

**The build's runs add up to more because they start sooner.** In all three rounds the first run began while uploads were still arriving, and a second took the rest. In `d0316ed3` the one run, or the first, took nearly all. The reader waits no longer.

**The web tick's wait is not won back, and [our suspect](waits-of-two-jvms.md#the-result) is cleared.** Without the single request the wait stays, and the CPU time rises by a sixth. What is left is the upload's way through the parent to [the child](one-worker.md), which is the price of being able to end a job's code. We did not time that way by itself.

The fixes from `5413ee671` to `64199be5e` did not slow a web tick: in one round on 4 shared cores, its wait was 1.08 and 1.07 of `d0316ed3`'s, and its CPU time 1.04 and 1.03. We did not compare those two on a cluster's build.

## What lost

| tried | result |
| --- | --- |
| To pack bodies on one machine too ("Compress a page once, before it crosses the network", until "Pack bodies inside the input's package, and only for a network") | 1.08 and 1.10 of the CPU time when 25% of the pages change, and 0.99 to 1.07 of a warm build |
| zstd for the shuffle, at level 1 | 0.34 to 0.45 of a block in place of LZ4's 0.49 to 0.63, for 3.4 more core-s a GB. At 8.4 core-s a GB and two crossings it saves 2.9. Its negative levels lose to LZ4 or to level 1 |
| The compiler's usual inlining | no quicker tasks, and 10.4 core-s of the optimizing compiler in each executor in place of 4.0 |
| A first heap of 1 GB, with 256 MB for young objects | collector 1.9 in place of 2.3. But a small run's executor then holds 1 GB in place of 0.43 |
| To skip the scan's empty stage in a bulk load ("Skip the scan's empty stage in a bulk load") | executors start up in whichever stage comes first, so the next one took those 5 s |

We judged two more by their bounds. zstd for the table `inlinks`, in which no run looks anything up, would store about 8% less in all and save half a per cent of the machines' time. A miss in the cache of domains costs 1 µs, or at most 3% of the tasks.

## What stands in the way

Of the tasks' time, compression and unpacking take a fifth, the job's own parsing and terms a fifth, and making, hashing, sorting and merging rows most of the rest. No method of ours has over 3%.
Every shuffled byte crosses the network twice, since [the replica is the grid's first hop](grid-shuffle.md), and every saved byte twice. At 8.4 core-s a GB, those 2,000 GB alone are 34 s of all cores.
