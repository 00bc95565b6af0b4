# Handling each row less often

## The problem

Profiles of `d0316ed3` put 46% of a day and 59% of a build in handling rows, and only 12 to 15% in lookups. Prototypes promised 0.82 of a warm build from lists alone, and 0.85 of a tick and a day from five changes.
They took shortcuts that no real job allows. **Without those, the changes gain about half as much, and miss their targets.**

## What each gains

Pairs of servers, with and without one change, took each batch in turns and had equal digests after each. Each pair had 6 cores of a virtual machine that ran four or five pairs at once, and 400,000 small pages.
Cells are shares of the CPU time in three rounds. Ticks follow 24 others, and days two.

| change | tick | day | recrawl | warm build | cold build |
| --- | --- | --- | --- | --- | --- |
| none: two equal servers | 1.02, 1.02, 0.99 | 1.02, 0.98, 1.04 | 1.02, 0.98, 0.91 | 0.98, 1.00, 1.09 | 0.94, 0.96, 0.94 |
| lists in the sink | 1.02, 1.00, 1.00 | 0.96, 0.97, 1.01 | 1.00, 0.99, 0.89 | 0.94, 0.95, 1.07 | 0.91, 0.93, 0.96 |
| twin codecs and flat copies | 0.99, 1.00, 0.97 | 0.99, 0.96, 0.92 | 0.95, 1.00, 0.92 | 0.98, 1.03, 0.98 | 0.97, 0.98, 0.96 |
| idle markers | 0.95, 1.01, 0.98 | 0.97, 1.02, 1.01 | 0.90, 0.96, 0.96 | | |
| checked retractions | 1.00, 0.99, 0.99 | 0.98, 0.93, 0.93 | 1.00, 1.00, 0.94 | | |
| shards by cost, before it counted reads | 1.00, 1.04, 1.00 | 0.95, 0.98, 0.95 | 0.96, 1.02, 1.09 | | |
| **all five,** six rounds | **0.95 to 1.00** | **0.79 to 0.93** | **0.85 to 1.03** | **0.91 to 1.04** | **0.90 to 0.95** |
| their waits | 0.85 to 0.94 | 0.83 to 0.97 | 0.84 to 1.06 | 0.89 to 1.09 | 0.87 to 1.08 |
| the targets for CPU time | 0.85 | 0.85 | 0.92 | 0.85 | 0.9 |

Read each row against the first: most single gains are about as large as the noise. All five together save about 4% of a tick, 10% of a day and a recrawl, and 3 to 5% of a build.

In the same rounds, the mean of TPC-H's first 20 refreshes waited 0.62, 0.57 and 0.86 as long as before, for 1.07, 1.05 and 1.41 times the CPU time. The targets were 0.6 and 1.1. Of the five changes, only the choice of shards should matter to that job.

## Lists in the sink

`ListSink` encodes, routes and counts a key's first field once for a run of rows, and writes only the other fields of each (`SplitCodec`, `RowList`). It replaces `ListPacker`, which packed rows that were already whole.
In a build's profile, the path from a page's terms to the shuffle fell from 7.1 to 5.1 of about 50 core-seconds. The prototype saved more by leaving out four things:

- **A hash of each row.** It hashed a list whole. But a job may walk a `Set.of`, whose order differs between processes, and an old record would then seem to map differently. So the output hash still sums rows, each as the product of the secret hashes of its prefix and its suffix. It depends on neither order, routes nor thresholds.
- **The audit of unpacking.** Digests of whole lists would miss a bug there, [as they once did](lists.md). Those of rows cost 1.5% of a build.
- **Hot keys.** A hot list is taken apart and spread by whole keys. To spread whole lists would send the owner each key once from every partition.
- **Jobs with few keys,** which need their map-side combine. So the sample stays (`ListSampler`), though it now only watches. A hash table of 4,096 keys would not cover a job with 50,000.

An updated record's old and new rows still cancel one by one, and the rest are put into lists again. Our first version mixed each row's two hashes, and copied rows with `System.arraycopy`; its warm builds had 0.98, 0.96 and 1.00.
We did not give counts a loop without `GroupCursor`. The profile bounds that at 3% of a build, and it would repeat the handling of the job's failures.

## Twin codecs and flat copies

A `zip` wrote and read another module's values by way of copies in that module's classes. `TwinCodecs` derives the codec again in the reader's classes. Codecs of a job's own, enums and optional values keep the old way.
`FlatCopy` copies a record of plain values with one method handle. It needs no proof from `FieldTracer`, since it compares the fields afterwards, and leaves any doubt to `RowCopier`.
To decode a `zip`'s unchanged columns only once would now save at most 0.4% of a day, so we left it out.

## Idle markers

A marker whose basis has the run's own records changes nothing, unless an earlier line has its key. `IdleMarkers` drops it before its key is looked up.
Markers are still shuffled, which takes about 1% of a recrawl. To drop them in the scan, each task would have to read the indexes of all others.
Our first version never applied, since it asked for no order events, and every batch has one. A profile showed that, and a test now counts the bytes read.

## Checked retractions

A table that only maps feed looks up nothing, since the mapper has just compared the old record's output hash.
The prototype trusted a `zip` too. But nothing saves a hash of what its function gave, so a function that reads the clock would publish rows with negative weights. That lookup stays, for 1% of a day.

## Shards by cost

Shards followed the bytes that were mapped, so TPC-H's refresh ran ten stages on one thread. They now follow the last run's mapped bytes, rows and reads, for each pending byte that is no marker.

- **Processor time** counts only from two seconds on, where it shows a slow function. Below that it is mostly the JIT compiler's, and would make tests depend on the machine.
- **Rows alone** gave that refresh two or four shards, so reads count too.
- **A run that fanned out** is not learned from, or the next small change would take every shard.

Not built: one segment for each set in a small run on several shards. It needs one more stage after the last, and might win back some of TPC-H's extra CPU time.
[A later pass](two-jvms.md) covers resident state and lazier compaction, and [another page](shared-join-sides.md) joins that share a saved side.
