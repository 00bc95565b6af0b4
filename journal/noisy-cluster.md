# Recrawls on a cluster, plain and noisy

**Problem.** On 8 local workers a recrawl of saved pages [cost 0.59 of `e6e3e644`](wide-ingest.md#saved-pages-on-one-machine), and 1.07 if every page was noisy. The targets are 0.5 and 0.8.
[Earlier passes](noisy-day.md) over noisy pages had profiled one server, where the maps read a body from its batch. A cluster takes another path.

## The profile and the floors

Core-seconds a GB of noisy pages, under async-profiler in every process: 12,000 copies of 258 saved pages, on 3 workers of a machine with several times as much work as cores.
A floor is that profile's time in the loops that the work cannot do without, so it is an estimate.

| | before | floor |
| --- | --- | --- |
| unpack, unescape and fingerprint the upload, with HTTP and garbage | 6.5 | 2.5 |
| compress the bodies, and write three replicas | 6.5 | 4 |
| **get the bodies from their batch to the maps** | 13 | 1.5 |
| decode and parse the page, and hash the result | 7.2 | 5 |
| unpack the base, and find the difference | 2.3 | 1.5 |
| **read from DataNodes,** mostly to check that the store has the base | 5.9 | 1.5 |

A plain recrawl needs only the first row and 2% of a build, or about 4. On 8 workers, asking the owners of fingerprints took 1.7 of the ingest processes' 6.5.
The workers' extra cost in a cluster's first two recrawls is the standby's executors warming up, for about 17 core-seconds each.

## What we tried

We timed the kept changes only together. A change's own gain is from the samples under its methods, before on the busy machine and after on a quieter one, so it is rough.

| design | core-seconds a GB | |
| --- | --- | --- |
| Send a large record through the shuffle in the zstd block that its batch has. It had been unpacked, sorted, packed with LZ4, unpacked, spilled and read again | 13 to about 5.5 | kept, 160 lines |
| Read ahead when checking bases, and let a part take up to 12 MiB, not one chunk of 1.5 | 5.9 to 1.9 | kept |
| Chunks of 6 MiB, not 2, where owners are asked; and reuse the rows that wait for the answers | 1.7 to 0.9. Garbage collection went from 1.3 to 0.8 on noisy pages, and stayed at 0.4 on plain ones | kept |
| Do not keep an archive of large new pages as it came, so that they can travel packed | All processes of two clusters side by side: 60.6, 54.6 and 54.1, against 64.4, 57.7 and 56.2. Up to 0.5 of that is the next row's | kept |
| A young generation of 128 MB, not 48, in ingest processes | Halved their garbage collection, which is 2% of a recrawl, for up to 80 MB on each worker | not committed |
| Find a JSON string's escapes 64 bytes at a time | 1.0 to 0.9 in a loop of its own, but 1.3 to 1.5 in a cluster. With 32 bytes and no inner loop, it gained nothing | removed: "Find a JSON string's escapes 64 bytes at a time", `f330150f2` |
| Have the maps read each block from HDFS, with no shuffle | A request for each page costs about 5, as the check of bases showed | not built |
| Have owners [recognize](markers.md) a line's raw bytes | At most 1, for a second table on each owner and a message to fill it | not built |

**Two of these shrink at full size.** A tick of a 48th of the pages has no neighbouring bases to read ahead, and among 1,200 owners nearly each page needs a question of its own, whatever the chunk.
None of them helps one server's ticks.

## The result

These are core-seconds a GB of successive crawls, with one cluster for each row. Every run ended with `verify`. The clusters of 8 workers had 32,000 pages, and those of 2 had 6,000.

| | recrawls 3 to 5 | three noisy crawls |
| --- | --- | --- |
| 8 workers: `e6e3e644`, as measured earlier | 16.3, 16.5, 16.7 | 45.6, 40.6, 41.0 |
| before these changes, as measured earlier | 10.2, 9.3, 9.6 | 46.8, 47.7, 41.4 |
| now, under the profiler and with the search by blocks | 19.3, 12.2, 11.0 | 47.7, 36.4, 32.6 |
| now, on 16 of the 32 cores | 9.8, 9.3, 24.3 | 35.5, 41.5, 42.4 |
| 2 workers, side by side on the busy machine: `e6e3e644` | 26.2, 28.6, 26.5 | 60.1, 57.6, 56.7 |
| now | 21.1, 19.0, 18.1 | 54.8, 51.9, 47.9 |

**Both targets are missed.** Noisy crawls cost 0.93 of `e6e3e644` on 8 workers, and 0.89 on 2. The best recrawl on 8 workers cost 0.56, as before, so the totals show no gain there.
In some crawls on 8 workers every role cost two to four times as much, and we did not trace that. `e6e3e644` failed to start in the run that was to have it beside them, so only the last two rows had equal conditions.
On 2 workers the daemons' fixed cost is about half of a recrawl.
