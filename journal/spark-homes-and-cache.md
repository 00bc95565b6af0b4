# Homes, and the cache

**Partly replaced** by [Pairs of workers, in place of a standby](worker-pairs.md).

A tick probes state at random, so it is fast only where that state is on the local disk. Workers come and go, and a
lane is a range of partitions, so any change in the number of lanes shifts every range.

## Which worker is home

The share of 2,000 partitions that change home when one worker leaves for good, averaged over ten choices of worker:

| workers | a lane for each worker, in order | ours | our lanes |
| --- | --- | --- | --- |
| 16 to 15 | 36% | 62% | 16 to 15 |
| 250 to 249 | 34% | 55% | 250 to 223 |
| 251 to 250 | 34% | 1.3% | 250 |
| 260 to 259 | 33% | 0.7% | 250 |
| 995 to 994 | 33% | 0.1% | 667 |

Ours takes the fewest lanes whose longest is as short as the cores allow, and matches them to workers by rendezvous
hashing with bounded loads (94 ms for 995 workers, once for each change). On a large cluster the number of lanes then
seldom changes, and the workers left over stand in for others.

When it does change, ours moves more than the plain order would. We had expected that hashing by partition would keep
more than it does. We chose it all the same, because the common event is a restart or a pause, and for five minutes that moves
only the absent worker's lanes. **A cluster does well to have a few workers more than a divisor of its partitions:**
255 rather than 250, for 2,000.

A small run is not given fewer lanes. It has tasks only where it has work, and a wider lane would span several caches.

A worker is named by its host and its cache folder, which its executor reports as it starts. (The first version asked
Spark's plugin context for the host. That works in local mode, and throws in every real executor.)

## What the cache keeps

None of these choices was measured against the others; they come from reasoning.

- *Whole files on a miss* would make a stand-in copy a gigabyte for one tick, and *exact ranges* would never make
  it warm. It fetches pages of 64 KiB, which should take about as long to send as a request does to make.
- *A file for each page* costs an open for each probe. A copy is one sparse file, and a probe one read.
- *Syncing copies* would slow every write. Instead each page has a checksum, which a process checks when it first reads that
  page. What rots later is caught by the segment's own checksums, and the copy is dropped.
- *An index and a lock* would make a new executor wait for the old one, which may be frozen. The folder is its own index, and
  is listed after each sixteenth of its size has been written.
