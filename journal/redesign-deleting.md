# The redesign, step one: delete and merge

[The overview](redesign.md) has the figures for all steps. Classes have the names that they had at the time; [the index](renamed-words.md) has the new ones.

## Bags and `Trial` went, and `Utf8Decoder` stayed

A speed path stays if it saves 5% of one of the loads that we have targets for. We measured three that seemed not to: [bags](bags.md), the `Trial` that paused a sort buffer's search for an equal row,
and [`Utf8Decoder`](real-page-builds.md#two-smaller-steps). Each column below also lacks what the columns before it lack.
The four variants ran at the same time on the same 8 cores of a quiet machine, six times. Cells are shares of the CPU time of `2e80d12b`, with the range over the rounds.

| | `2e80d12b`, core-seconds | no bags | no `Trial` | no `Utf8Decoder` |
| --- | --- | --- | --- | --- |
| 400,000 synthetic pages: build | 131 | 1.01 (0.95 to 1.04) | 1.03 (1.00 to 1.08) | 1.05 (1.01 to 1.11) |
| day | 5.64 | 1.00 (0.99 to 1.04) | 1.01 (0.97 to 1.06) | 1.02 (0.99 to 1.05) |
| tick | 0.46 | 0.98 (0.89 to 1.04) | 1.00 (0.90 to 1.11) | 1.00 (0.91 to 1.04) |
| 16,000 generated web pages: build | 88 | 1.01 (0.98 to 1.03) | 1.01 (0.99 to 1.04) | 1.05 (1.03 to 1.07) |
| day | 2.86 | 1.02 (0.97 to 1.10) | 1.03 (0.94 to 1.10) | **1.08** (1.03 to 1.16) |
| noisy tick | 1.24 | 0.99 (0.93 to 1.02) | 0.99 (0.94 to 1.07) | **1.08** (1.04 to 1.14) |

**The decoder stays.** Without it a noisy tick costs 9.5% more, and the daily bill is 48 of those. We had guessed 2%, from synthetic pages.
It matters less on saved pages: in four rounds of 8,000 on a very busy machine, a noisy tick cost 1.02 times as much without it (0.96 to 1.06).

**Bags (`7d6f8633`) and `Trial` (`ba4f5bb8`) went, but narrowly.** With a million synthetic pages, and 8 cores for each server, a build without both cost **1.057** times as much (1.04 to 1.07 over six pairs), and a day 1.01.
We did not measure them apart at that size. `Trial` is worth 2% above, as it was [when we added it](bags.md#smaller-trials), which leaves about 4% for bags. On the saved pages, build, day and noisy tick stayed within 2%.
Nor did we measure a cluster, where bags may have saved bytes in the shuffle. A job that does little but count millions of composite keys loses the [15 to 19%](bags.md#other-jobs) that bags saved it.

The product lost 664 lines and seven files, of which one, `Shipment`, had only served to let rows and bags share a loop. `explain` no longer has `takes_bags`.

## The run knows no operator by name

`engine.run` used to import nine classes from the operators' packages. The audit had a branch for `Mapper` and one for `Spread`, the run's width had one for `ShardJoin`,
and `CallingStage` existed for costly maps alone. It now imports none, and `ArchitectureTest` holds it to that. Each branch became a method of `Operator`:
`violationIn`, `leastWorkBytes`, `ownRows`, `ownedSets` and `mostTasksAtOnce`. What `CallingStage` did is split in two. Running a stage in waves, and showing later stages what it
wrote, belongs to any `EXTERNAL` stage. Collecting answers, and failing the run once a whole wave is accounted for, belongs to `CostlyCoordinator`, the first `Coordinator`.

This step adds lines: `engine.run` went from 3,259 to 3,185 and `engine.operator` from 6,433 to 6,755, of which 72 only moved from the one to the other.
The coordinator's `configFor` and `applyTo` are there for the inputs, which move onto them next. The digests are the same, and no cost was measured.

For the bytes that `explain` shows, we considered counting each set for the first operator that names it, which needs no new method. But no order fits. By stage, an input's bytes would go to
the step that compares fingerprints and not to its map. By channel, a costly map's answers would go to the step that looks them up. So an operator says which sets it owns.

One behaviour changed. When another job's answers had replaced its own, even a full run started a task in every shard to retract them, although it has nothing to retract. It no longer does.

## One block cache

Table reads went through two caches, each of a 32nd of the heap: `LookupCache`, with parsed indexes and decompressed blocks, and below it `RecentReads`, with compressed
byte ranges. We deleted `RecentReads` (db364c94) and gave `LookupCache` a 16th. Most of that memory lies outside the heap, so a server's limit needs up to a 32nd of the heap more.
The `store` module went from 11,671 to 11,600 lines.

We timed both in turn, three times, on 8 cores of a quiet machine. The first four rows are `benchmarks/run reads --pages 200000 --heap 1600m --seconds 5 --rounds 1`, a fifth of the usual size.
The last two call `Tables.rows` without HTTP, with Zipf keys of a table of a million rows (27 MB on disk) that does not fit in the cache.

| | two caches | one |
| --- | --- | --- |
| during runs, thousand reads a second | 26.4, 27.2, 26.4 | 24.7, 25.7, 27.6 |
| during runs, p99 in ms | 13.6, 12.6, 13.6 | 14.3, 13.1, 12.3 |
| at rest, thousand reads a second | 52.7, 52.1, 57.7 | 52.3, 52.6, 58.7 |
| at rest, p99 in ms | 3.3, 3.5, 2.9 | 3.4, 3.3, 2.9 |
| without HTTP, heap of 128 MiB, thousand a second | 313, 260, 347 | 454, 346, 398 |
| without HTTP, heap of 512 MiB | 459, 463, 487 | 619, 553, 630 |

The lookup itself is about 1.3 times as fast. During runs the median rate is 3% lower and the ranges overlap, so three rounds can neither show nor rule out a loss of that size.

One cache holds less of a large table, because its blocks are decompressed, and it evicts by segment and not by popularity. For those Zipf keys, a lookup made 0.75 reads of a file
where it made 0.42 (128 MiB), and 0.29 where it made 0.12 (512 MiB). In our timings the page cache answered them. On HDFS they go to the server's disk cache first. We timed neither HDFS nor a cold disk.

## The commit log

`Log` became the interface `CommitLog` and its implementation `FolderLog`. `VersionLog` and `Register` no longer know a `Storage`, and one method of `Ledger` chooses the implementation.
No stored byte and no call to the storage changed. It adds 59 lines. We had planned a factory interface as well, but only `Ledger` would have used it, so `create` is a method of the log.
`CommitLogContract` states what another implementation must do. That alone would not put a store on S3: [the store's page](../docs/internals/store.md#a-log) lists what else relies on renames.

## One way to run tasks over shards

Six places opened a workflow for a single stage, each in its own way: rollback, the upkeep of saved answers, compaction, export, parsing, and the check of pending batches.
All now call `ShardRunner.run(stage, shards, tasks)`, which opens and closes the workflow, reports progress, and can be abandoned. Besides it, only a run and a backfill open one.

`verify` used the exporter to read a version's tables, which would have tied the engine to Parquet. Reading is now `engine.scan` (`Split`, which was `export.Shard`, and `VersionScan`), and `export` only adds the formats.

**It saved no lines.** We expected to lose 120, and the product grew by 73. What the six had in common was four or five lines each. The rest is how each divides its work: by partition, by file size or in turn.
`Merger` and `Exporter` are shorter, and the new files cost their imports and comments.

Two things were rejected:

- **`forEachShard(stage, shards, taskOf)`,** which asks for the task of each shard (commit `6fbb2485`). It was 40 lines longer, since three callers deal work to shards and had to turn that round.
  It could also lose data. Parsing finds a file's shard from the files' sizes, and a local file that grows meanwhile can fall past the last shard, whose task would never have been asked for. We found that by reading. A list of tasks cannot skip one.
- **Timing every task in a wrapper.** Only a rollback reports those times, so its task still takes them itself.

Progress changed in two small ways. For a version that is no checkpoint, `verify` now shows the stage "check the tables". And a rollback's stage, or one that tends saved answers, is numbered after any stage before it, where it was always the first of one.

## One service behind the commands, the client and the routes

Each thing that an operator can ask was written in the command line's `Target`, in its two implementations, in `Client`, and in a route or the leader.
Now there is one interface, `Service`. `Client` implements it over HTTP, and `LocalService` in its own process. `LocalService` is also the only class of the
server and the command line that builds an `Engine`. The leader holds one for its term. The routes share one that refuses to run tasks.
Streamed uploads, pages of rows, shared pins and the status keep their direct calls.

| module | main lines before | after | files before | after |
| --- | --- | --- | --- | --- |
| `client` | 1,011 | 1,231 | 15 | 16 |
| `server` | 5,212 | 5,459 | 67 | 69 |
| `cli` | 4,338 | 3,816 | 80 | 76 |
| all three | 10,561 | 10,506 | 162 | 161 |

We had expected to save 400 lines, and saved 55. The adapter around the client and two of its record types went. But a command and a server differ more than we
had thought. A command builds a new deployment within its run, explains the new job, cancels through the store's files, notes its failure there, and pins nothing.
A server does each of these in another way. `CommandService` overrides exactly those points, which had been spread over two classes that looked like copies.

- **`Service` is in `client`,** and the server depends on that module. In a lower module it would have taken `Query` along, and broken the example in the docs of 0.1.
  `NewBatch` and `run(String)` stay for the same reason. With only Jackson and the classes of `client`, `engine` and `store`, that example and the typed calls
  ran against a server from before this change.
- **A download to a local folder stays in the command line,** because it counts the rows of Parquet files, which a client should not need.
- **`release` and `releaseAll` are two methods.** `Target` took an empty list of keys to mean all records. In a public client, that would have turned a refusal into a release of everything.

While testing this we saw a stopping server close a connection without its 503. It is as rare before the change as after: 2 of 5,400 waiting requests, and 2 of 5,220,
on an overloaded machine. An independent review found the cause: Jetty's stop gives every connection an idle timeout of 200 ms, even one whose request is still under way.
The listener now lets requests end before it stops Jetty. With 1,000 waiting readers and the server on one core, 28 of 46,000 got no answer before, and 0 of 45,000 after.
An upload that pauses now also gets the 5 s that the docs promise.
