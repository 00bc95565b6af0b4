# Revisits on the keys' owners

## The problem

A crawler that deduplicates sends a revisit record for 98% of its fetches, and the guard compares each with the kept page before the batch is accepted. Four billion pages a day are 46,000 revisits a second.
One of the servers did that for each upload. It opened the files of every shard, read their indexes again, and then raced with the other servers to commit.

## Options

| option | result |
| --- | --- |
| Keep files open and blocks cached on the servers | Not built. Every server would need the indexes of all keys, and the files of all shards |
| Judge in the process that reads the upload | Not built. Each would need the whole state and every pending batch |
| Ask the owners by datagram, as for fingerprints | Not built. A lookup reads files, and would hold up the one thread that answers. A server would send a datagram for nearly each key |
| The leader asks the owners in shared rounds, and judges by their answers | Built, in about 360 lines |

A question names the segments, and not a version. So any process gives the right answer or none, whatever its roster or its copy of the store. The leader reads an unanswered key itself, and for ten seconds asks the next process in that owner's place.
Calls go out a millisecond apart, so with 1,200 owners a round takes over a second and serves all uploads that came during the last. A guard gives up its turn while it waits.
More batches now arrive between a judgement and its commit. So those are filtered by the batch's own keys, where over 100,000 later lines used to force a new judgement.

## Measurements

`qa/benchmarks/run revisits --workers 8 --pages 200000 --ticks 5 --uploads-a-tick 160 --senders 64`, three times alternately on 32 quiet cores. An upload has 250 fetches. These are the fifth ticks.
The changes were measured only together.

| | before | after |
| --- | --- | --- |
| uploads a second | 7.5, 8.4, 6.5 | 50, 74, 80 |
| core-ms a fetch, in all | 6.7, 6.2, 6.4 | 0.90, 0.70, 0.63 |
| of which servers | 2.41, 2.24, 2.28 | 0.20, 0.16, 0.14 |
| DataNodes | 3.09, 2.78, 2.94 | 0.23, 0.17, 0.16 |
| ingest processes | 0.23, 0.20, 0.19 | 0.29, 0.20, 0.21 |

At those rates, 46,000 revisits a second take 7 cores of the servers, and took 105. Nothing was measured on more than 8 workers, or at the 183 uploads a second of such a crawl.

## What stays on the leader

- It reads each upload's keys three times, and scans a hash of each pending line for each upload. With half an hour of such a crawl pending, that scan would take tens of cores. With `--every now` little is pending.
- One process reads all keys of a snapshot that is not confirmed, [at 0.55 s a million](sustained.md#what-broke).
