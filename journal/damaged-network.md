# A damaged network: a failed fetch is a fact about one link

On 994 workers, version 0.1 did not finish `verify`. Up to 75 of the machines could not reach some of their peers. When a task could not fetch,
0.1 blamed its machine; when the retry failed too, it blamed the peer and gave up that peer's shuffle output. Then it cancelled every running task of
the stage. In a big shuffle every worker reads from every other, so one missing link was enough to start this, again and again.

## On one machine

`full-runs` in the fault tests starts a cluster in a network namespace, and drops the packets between chosen pairs of machines, where a machine is a worker and a DataNode.
A damaged machine misses its links to 4 of its 11 peers, one way or both, and the damage moves every 30 s. Each round is a full run and then `verify`, whose
digests must equal those of a local store. All finished rounds below gave the right digests.

The numbers are for 12 workers on 8 cores and 250,000 pages. Each cell is the full run and `verify`, in seconds. **Cells with a fault are single samples**, on a host that was busy
with other work; a row has the same seed throughout. The replicas and the store's copies were forced on for all output, as they are in a long run.

| | 0.1 | detours | detours and replicas (chosen) | copies in the store |
| --- | --- | --- | --- | --- |
| healthy | 12.4, 13.7 | 12.5, 14.6 and 13.6, 12.7 | 12.6, 13.5 and 11.8, 13.7 | 12.8, 14.2 and 11.4, 20.3 |
| 2 machines miss links | 25.5, 59.1 | 17.7, 17.9 | | |
| 3 machines miss links | 175.6, stopped after 95 | | 29.0, 26.6 | 36.9, 29.4 |
| a machine dies every 16 s | | 16.0, 26.4 | 11.3, 26.3 | 19.7, 24.0 |
| tasks retried in that run | | 3 | 1 | 1 |
| one machine's links carry 8 Mbit/s | | | 38.8, 42.1 | |
| a healthy full run's shuffle files, MB | 356 | 356 | 736 | not measured; a replica's size three times over |

With two damaged machines, speculative attempts rescue 0.1, because most tasks are unharmed. With three, most tasks have a missing link,
as they do among 1,000 workers, and 0.1 takes 14 times as long. Its log shows stalled fetches and executors that blame each other.
We did not see it cancel a stage at this size.

## Options

**Detours.** If A cannot reach B, it asks a third executor to fetch the block. This costs nothing while the network is healthy, and the helpers are also witnesses:
B is blamed only if most of them answer and cannot reach it either. But a detour does not help when B is dead or slow. Then B's output has to be made again,
which takes a task of each earlier stage, and a long run may meet the next death before it has recovered from the last.

**Detours and replicas.** A task also has a helper copy its output before it finishes. A death then costs only the task that was running. Short runs do without,
since their output is quick to make again. The cost in time was too small to measure here, but these workers share one disk and talk over the loopback interface.
On real machines the shuffle's bytes cross the network once more. The scratch disk doubles, and a replica is refused if the replicas would exceed a quarter of the free room.

**Copies in the store**, as in Trino's fault-tolerant execution (commit `80f35c8`, with `spark.deltaforge.exchange.copyToStore=true`). Each output is also written to HDFS,
and a stalled fetch reads it from there. It is simpler, and as fast on a healthy network of this size. It was somewhat slower in three of the four samples with faults, but it is also an older commit,
and so few samples do not settle that. We chose replicas for what grows with the cluster: the store makes three more copies where a replica makes one,
each fallback read calls the NameNode, and an HDFS pipeline needs two or three whole links and is slow to find that one is missing.

We could not keep Spark's shuffle reader for any of these, since it fails the task as soon as one block fails. Ours still uses Spark's block transfer service. The price is
three more of Spark's private Scala classes (`BlockManager`, `SerializerManager` and `TempShuffleReadMetrics`), and ten more Java types from its network and shuffle internals.

## Hedges must not stampede

Our first version hedged each silent fetch once a second. That is right for a missing link, but on a tunnelled network the first packet to any peer can take seconds,
and longer when many machines open links at once. An independent review ran the real fetcher over a simulated network:

| one reader | hedging every second, 32 blocks in flight | now |
| --- | --- | --- |
| 32 holders, and every new link takes 2 to 4 s: links opened | 121 | 66 |
| the same, but 8 s | 263 | 87 |
| 1,000 holders with replicas, and every new link takes up to 3 s | 49.8 s | 25.8 s |
| 1,000 holders with replicas, and 30% of the reader's links are missing | 13.5 s | 10.3 s |
| peak threads in that last case, with those of the simulated helpers | 274 | 390 |

Now only eight of an executor's fetches may hedge before 5 s have passed, each further hedge of one fetch waits twice as long, and 64 blocks are in flight.
The review also found that a helper which answered, but could not fetch a replica, was asked first again by every task.

## The job's jars

On 994 workers, 748 logged a failed read of the job's jars, which lay on three DataNodes. The jars now get as many replicas as the square root of the number of workers,
and the first run waits up to 10 s for those. At first it waited so long for each jar in turn, and `webindex` has eight. The gain has not been measured, since it needs many machines.

## What still falls short

- The aim is 1.5 times a healthy run with 5% of the machines damaged. With 17% we measured 1.4, and with 25% about 2.4, on runs so short that a few fixed waits decide them.
- A slow machine made a run three times as long. Its task is speculated only after three times the median, and here each worker has one task in a stage.
- Only the first 4 MiB of an HDFS file were hedged. [Since changed](full-runs.md), as is the rule for speculation in large runs.
- A worker that nobody can reach finishes its task without a replica. The readers find that out later, and the task is then run again.
- A replica that is lost is not made again.
- `full-runs` does not damage a worker's links to the driver or the NameNodes. The campaigns cut a worker off from all others at once.
