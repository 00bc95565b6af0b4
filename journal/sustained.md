# A cluster that never rests

## The problem

A worker of a crawl of 4 billion pages takes in 6.1 MB a second, all day, and its cache holds 6% of its store. No load showed that, so [`sustained`](../docs/reference/benchmarks.md#on-a-cluster) does.
Every page is noisy and comes in WARC. The corpus is small, so a round of it, which stands for a day, takes two to five minutes.

## Measurements

Single runs. In each, every table equalled DuckDB's rerun of the latest fetches. Workers had one task slot, but were not pinned to one CPU.

| case | machine | workers, pages | result | limit |
| --- | --- | --- | --- | --- |
| ten minutes' backlog, shuffled, with a dead worker | quiet | 4; 48,000 | published in 116 s; ticks then took 5.5 s | 300 s |
| a deployment, and the giant's new template | quiet | 4; 24,000 | longest wait 9.1 s, 2.6 times the usual | 5 times |
| the same, with ticks of three times the size | overloaded | 4; 24,000 | 4.8 times | 5 times |
| half an hour of ticks | overloaded | 3; 12,000 | see below | level |

The backlog held almost two rounds, so a run often met a key twice and mapped it once. A larger corpus would take up to twice as long.

| five minutes of the half hour | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| most batches pending | 15 | 12 | 9 | 12 | 33 | 87 |
| GB on disk with one replica, uploads included | 0.71 | 0.83 | 0.85 | 0.93 | 1.09 | 1.44 |
| load average of the machine's 32 cores, about | 60 | | | 95 | 265 | 250 |

So the backlog was level until other work starved the machine. A worker used 0.51 cores, its ingest process 0.08, and DataNodes 0.16 for each worker.

The disk cannot level off in 17 rounds, because a blob file stays until half of it is dead, or two thirds if there is no idle time. On 240 pages in one process with no idle time, derived state stayed at 1.3 to 1.7 times a fresh one's from round 10 on.
Kept input reached 1.9 times by round 110, and 2.2 by round 200. The policy bounds it at about three times.

### The half hour again

Two runs at `39724cfc`, each at 6.1 MB a second a worker, on a machine whose load average was about 100. The first had a higher priority, and each worker shared one CPU with its ingest process.
The second had a tiny corpus, so that the half hour held 91 rounds and not 11. Both ended with the tables of DuckDB's rerun.

| five minutes of the half hour | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| 4 workers, 24,000 pages: most batches pending | 16 | 20 | 20 | 12 | 8 | 16 |
| median wait, s | 16 | 8 | 13 | 13 | 8 | 16 |
| longest wait, s | 32 | 41 | 24 | 25 | 18 | 32 |
| GB on the DataNodes | 3.83 | 4.20 | 4.45 | 4.58 | 4.69 | 4.91 |
| 2 workers, 1,500 pages: most batches pending | 4 | 2 | 4 | 4 | 4 | 4 |
| GB on the DataNodes | 0.82 | 1.31 | 1.53 | 1.85 | 1.69 | 1.43 |

**The backlog is level.** A worker and its ingest process used 0.51 of their core. **The disk was not level after 11 rounds.** On the tiny corpus it rose until about round 57 and then fell by a quarter, as the policy for blob files would have it.
That is one swing, and not yet a level. Its 48 kept versions span 16 rounds, so its sizes say nothing of a large store's.

## What broke

- **Bodies pushed derived state out of the cache.** A tick reads each noisy page's old body once, and the cache dropped the least recently opened file. The warmer also fetched all of a worker's files, however small its cache.
  Always dropping kept input first would let compacted state fill the cache for good. So kept input beyond a quarter goes first, after any file that is an hour unused. The gain was not timed by itself.
- **The guard for revisits read every pending batch for each upload.** It now keeps a hash of each pending key (`KeyFilter`), and reads only the parts that match. On the keys' owners, each owner would have had to read each pending part.
- **The guard for snapshots stays in one process.** It added 0.55 s for each million keys, to 2 s for reading the smallest records. That is 40 minutes for a snapshot of 640 TB, and `--confirm` skips it.

## Other partitions

A partition is a range of hashes, so `backup --partitions` needs no shuffle. It works inside the copy before that is installed, so no reader meets two layouts and the format did not change. Rewriting every kept version would cost a full run for each.

The first try kept the blob files and only moved the rows. But a pointer's seal covers its row's partition, so the moved rows passed for records without bodies, and the run's audit passed. Only the comparison with the original's tables refused the copy.

On HDFS, a copy of 0.9 GB took seven minutes on the overloaded machine. Every backup's check opened its files anew for each of 2,000 partitions of 48 versions. That is the likely cause. The check now goes by ranges, which was not timed on HDFS.
