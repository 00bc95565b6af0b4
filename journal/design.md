# Track records, and keep every kind of state as a sum of segments

## The problem

An index of billions of pages changes by 0.04% every half hour, and must be exact. A rerun costs the same whatever changed.

## The kind of engine

| option | why not, or why |
| --- | --- |
| Remember the output of whole tasks | At 0.042% churn a chunk of 10,000 pages holds a change 98% of the time. Nothing is saved. |
| A transaction for each record, on a key-value store | Adding in place is not safe to retry, and no moment has a whole, named input behind it. |
| A streaming engine | In the study that preceded this code, Flink 2.3 on RocksDB spent 1,853 core-seconds on building a million pages, against 243 for a Spark rerun, and stored no output. |
| **Weighted changes over immutable files** | Chosen. Cost follows the records that changed, a retry can only make files that nobody names, and one atomic write publishes all tables. |

Scheduling, replication and election are not our idea, so they are Spark's, HDFS's and ZooKeeper's. On one machine a
thread pool and a directory run the same task code.

## One kind of row

The first sketch had two kinds of saved state: additive rows for multisets, and last-writer-wins rows with tombstones for
the kept input and for accumulators. The second kind needs an order among files, so a merge must take neighbours only,
must know whether it has reached the bottom before it drops a tombstone, and has no digest that adds up.

We kept only the first. To replace a row is to write the old one with weight -1 and the new one with +1. In return:

- any segments can be merged, at any time, also beside a run;
- a set's digest is the sum of its segments', so a table's digest is known without reading it;
- `changes` between two versions is the difference of the segments that they do not share;
- a retraction cannot be dropped without its match, since only a zero is ever dropped.

The price is that a replaced page is written twice. In a tick on a million pages, the old and new bodies together with their
fingerprints were 0.45 MB of the 3.4 MB written. This was decided by reasoning; the other kind was not built.

## Partitions are a prefix

A stack of files for each partition and set would make a version's record grow with partitions: 2,000 × 16 sets × 5 files.
Instead a row starts with its partition, and a segment covers a range of them. A run cuts the partitions into as many lanes
as it deserves, and nothing is counted per partition. After 60 ticks on a million pages a version named 1,224 segments.

## A wrong guess

We first reported a row that fell below zero as a non-deterministic job. The test that delivers a block twice showed that
a faulty runner causes the same symptom, before the digests are compared. It is now an audit failure that mentions both
causes, and each stage's exchange is audited before the next stage builds on it.
