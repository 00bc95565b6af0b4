# The journal

Each page records one decision: the problem, the options with their numbers, the choice, and the wrong guesses. Pages say what was known when they were written, and [the manual](../docs/README.md) says how things are now.

These decisions explain today's design.

## The engine

- [Track records, and keep all state as sums of sorted segments](design.md).
- [Segments are our own sorted files](file-format.md).
- [Map an old record again, instead of saving its output](retraction.md).
- [Route a hot key's values by their own hash](hot-keys.md).
- [Top-k reads a short head of the saved values](top-k.md).
- [Choose an incremental or a full run by measured cost](switch.md).
- [Compaction gives way to runs](merges.md), and [its long merges go on beside them](compaction-without-pauses.md).
- [A loop saves how its rounds differ](loops.md).
- [Bound the backlog, and slice large runs](bounded-runs.md).

## The store

- [Commit by create-if-absent, in logs that a sleeper cannot harm](logs.md).
- [The same logs work in a bucket](object-store.md).
- [Large bodies lie in blob files](blob-files.md).
- [Read old versions as the newest minus its changes](kept-versions.md).
- [Each request has one outcome, for ever](final-refusals.md).
- [A restore copies, and never replays](restore-copies.md). Replaces [catching up](catching-up.md) and [replay notes](replay-notes.md).

## Input and output

- [An unchanged record is stored as a marker](markers.md). Replaces [only new](only-new.md).
- [A job declares what it sees of a record](ignoring-noise.md).
- [Workers parse uploads, and one server commits them](packs.md).
- [A URL's page is what its latest definite fetch says](latest-fetch.md).
- [An input's order is as fixed as its key](fixed-order.md). Replaces [order events](order-events.md).
- [A source's replay or reload is one batch](one-batch-reloads.md). Replaces [source order and rewinds](source-order-and-rewinds.md).
- [A topic's settings are declared, not guessed](kafka-declarations.md). Replaces [kafka evidence](kafka-evidence.md) and [kafka tombstones](kafka-tombstones.md).
- [Only the sink writes its tables](sole-writer.md). Replaces [postgres rewrites](postgres-rewrites.md).

## A job's code

- [A guard in the JDK refuses what a job has not declared](guard.md).
- [State is kept by module, by what each one loaded](modules.md). Replaces [reuse](reuse.md) and [reuse with libraries](reuse-with-libraries.md).
- [SQL is compiled to a job of modules](sql.md), by [a parser of our own](sql-parser.md).
- [Only the live job judges a record](live-fields.md).
- [A costly map's answers count as input](costly-maps.md).
- [Jobs run in a process that can be ended](one-worker.md). Replaces [hostile records](hostile-records.md) and [resident workers](resident-workers.md).

## The cluster

- [Use only Spark's public API, and put the rest in a plug-in](stock-spark.md).
- [Small runs go to pairs of workers](worker-pairs.md). Replaces [the standby](standby.md) and [homes](spark-homes-and-cache.md).
- [Elect the leader through the store](store-election.md). Replaces [ZooKeeper's election](server.md).
- [A run stays on the pairs unless Spark repays its start](where-runs-go.md).
- [When the pairs cannot finish a run, Spark takes it](handover.md).
- [No zone holds all replicas of anything](zones.md).
- Where the time goes on 500 machines, [before](where-the-time-goes.md) and [after the work on speed](where-the-time-goes-3.md), and [the targets for speed](speed-targets.md).

## The rest

- [All pages](all-pages.md), by subject, with the replaced ones marked. Add each new page there.
- [A page for each cause of bugs](bugs/README.md), and [the leads that are left](leads.md).
- [Renamed words](renamed-words.md) translates the names in older pages.
