# The redesign, step two: a core with plug-in points

[The overview](redesign.md) has the figures for all steps. Classes have the names that they had at the time; [the index](renamed-words.md) has the new ones.

## A snapshot is an upload like any other

**A snapshot no longer reuses the files of the last one.** A file with the same bytes used to be hashed instead of parsed, for which the store kept a compressed copy of each input's
last snapshot, and the batch log and clean-up each had a rule of their own. But every line of a recrawl has a new fetch time, so none of our loads could gain. Now the store treats a
snapshot's upload like any other. The product has 329 lines and two files fewer. Measured with 100,000 synthetic pages in 8 files, three times each on a busy machine:

| | before | after |
| --- | --- | --- |
| CPU to submit a recrawl as a snapshot | 5.8 to 6.3 s | 6.2 to 6.6 s |
| CPU to submit the very same files again | 2.8 to 3.0 s | 5.8 to 6.3 s |
| the store, once a snapshot is published | 293 MiB | 212 MiB |

Earlier releases left such copies, and a pending snapshot of theirs may name parts in them. The first entry in which this release accepts a batch claims them all, so they go once that
batch is published. We first meant to wait for the input's next snapshot, which takes more code and may never come. We also thought that only the log's list of kept snapshots
protects a pending one, but its own entry claims the same uploads. To ignore that list would still be wrong: a published snapshot's upload would look abandoned, and files that
0.1 took from the inbox would come back as unaccepted. `KeptSnapshotsTest` opens stores that 0.1 and e80d6dd2 wrote, and fails if claims are not made or not honoured.
Snapshots' bodies are still compressed while they wait, since they are as large as the whole input; we did not measure the alternative.

Of the support for running 0.1 servers, only a staged file without a delete marker could go. The header `DeltaForge-Batch` is part of the HTTP API. The defaults in `RunReport`,
`Activity` and `RunStatus` also read what 0.1 left in the version log and in ZooKeeper, and `UnderWay` needs its own for lists that it leaves out when empty.

## The run knows no stage by number

Five classes of the run used the constants `SCAN`, `SIEVE`, `FETCH` and `MAP`. `Tasks` knew which of those stages reads which parts, and six fields of `Assignment` and four of `Findings` served the input's operators alone.
Now each operator states a `Role`, and a stage has the earliest role among its operators. `InputCoordinator` deals out the parts and adds up the change.

**All inputs share one coordinator.** One for each input would have matched the other steps, but the limit of 256 files that are read in place holds for the whole run, as do the one reading of the schemas and the size of the change.
At first the run made that class itself, which `ArchitectureTest` forbids. We kept the rule, and the run sees only the interface `SourceCoordinator`.

**A task's size.** We serialized every task of an incremental run of 40 batches on 8 shards. These are the mean bytes of a task:

| | scan | sieve | fetch | map | a later stage |
| --- | --- | --- | --- | --- | --- |
| before | 5,648 | 4,081 | 5,444 | 3,916 | 3,846 |
| each config with the timeline and the schemas | 5,678 | 4,189 | 5,621 | 4,218 | 3,618 |
| each with only the one that it reads | 5,606 | 4,117 | 5,500 | 4,093 | 3,618 |
| before, with records that are read in place | 5,648 | 17,548 | | 17,391 | 3,846 |
| after, with such records | 5,606 | 17,502 | | 17,478 | 3,618 |

A map task has two configs for each input, but they refer to the same parts, so Java serializes those once. What it gained does not depend on the batches; with two inputs it was 257 bytes.
We did not time this change. It added about 200 lines, so it buys a boundary and no brevity.

## Only the input's store knows how a record is kept

`Step`, `Assignment`, `Findings` and `Tally` carried blob files for one operator's sake. Rollback, export and the list of quarantined records each built a `BlobReader` of their own, and two classes converted schema versions with the same three lines.
All that is now in `engine.input`. These are the engine's files, and packages, that name each idea outside comments and strings:

| | blob files | schemas | the layout of a quarantined row | quarantine at all |
| --- | --- | --- | --- | --- |
| before | 33 in 11 | 41 in 16 | 8 in 4 | 32 in 11 |
| after | 23 in 6 | 38 in 13 | 5 in 1 | 33 in 10 |

Outside `input`, only `state` imports `store.blob`, because a state lists its blob files; the other mentions pass that list on, or are thresholds. Most that name a schema are ingest and deployment, which write the versions.
Quarantine is still named as widely, since its commands, reports and operators are features and not layout.

**One `InputStore` was not enough.** A task looks up keys, an export walks a whole version, a rollback walks a difference, and compaction moves bodies without unpacking them.
We did not force those into one class, which would have had four constructors. Each has its own, and they share the private `RecordWriter`, `RecordDecoder` and `BlobChanges`.

**The dictionary is now chosen when the map tasks are described,** and no longer before every run, so `Destination` does not carry it to each task of each stage. A run in which no record changes trains none.
The price is that a run which starts again after its maps trains a second one. Clean-up deletes the first, as it does any file that no version names.

**Without quarantined records,** a run no longer makes a `QuarantineSieve` or opens the quarantined set. It still runs 11 lines of `QuarantineWriter`, which is planned for every input and finds nothing to do.

The work for each record is the same calls on the same buffers, and we did not time it. The change added about 370 lines, so it buys a boundary and no brevity.

## Reducers and joins keep their own books

To see what the run still knew of particular operators, we asked what a new stateful operator with two inputs would have to edit. Besides its own class, the API, the planner and the test kit, it was
a list of replayable nodes in `RebuildPlan` and three chains of `instanceof` in `PlanFingerprint` and `Signatures`. Two of those ended in a cast to `Zip`. With hot keys it also needed fields in `Assignment` and `Findings`.

**Spread keys** now have a coordinator. Its list is needed by the operators that *send* to the step, which a coordinator could not reach.
Giving every sender its receivers' configurations would have sent an input's pending parts to tasks that do not read them, so a coordinator must ask for it (`configuresSenders`).
Before, every task of every stage carried all hashes; now only the step's own tasks and its senders do. A note for each step would have been simpler than one that all share, but is another stored format.

**The audit** had two fields, `results` and `passedOn`, and each operator chose a formula over them. It now has one rule: the audited sets change by what the operator declares, plus what it received if it saves rows as they come.
That showed a weak spot. In a backfill, `Replay` had set `results` to the digest of what was written, so that for replayed totals the check compared the cutoffs with themselves. `Totals` now declares them as in any other run.

**Whether a step can be replayed** is its operators' own statement. A default of true would give a wrong answer to someone who overlooked it, and one of false would make each operator repeat what the audit knows.
So it is true where the audit proves that the operator's own set holds the rows that it received. `Sum`, `Totals`, `Contract` and `Answer` say so themselves.

Left as it was: `Signatures` knows that a top-k's limit is signed apart from its code, and the lifecycle knows costly maps by their nodes and sets. Neither concerns a new operator.

**What an independent review found.** Where a job uses one costly map twice, the first use's `Ask` has an edge to the second, only to make that wait. The default took the edge for results that could not be replayed,
so every deployment mapped the input again and rebuilt that use and all steps after it. The tables were right, so the random edits did not notice. `Ask` now says that it can be replayed, and a test holds it to that.

## The planner is a list of rules

Which operators a step got was decided by conditions in four classes, and a user could not see that a filter in front of a top-k cost it the pushdown.
Now `Planner` lists twelve strategies and three optimizations, and each notes its reason for `explain`. A reason is kept as a template and its values, so only `explain` formats it.

We did not copy Catalyst's rewriting of a finished tree. Channel numbers and operator names are part of the saved state, so the rules work on one step at a time, in the old order.
Two things that sound like optimizations are strategies, because the operator cannot be built without them: a join's skew buckets, and totals as table with its route for hot first fields.
A rule that only printed a sentence for them would have made the list longer and less true.

We dumped the plans of 6,000 random jobs and four examples with the old and the new planner: channels, stages, names, sets, the layout hash of each signature, and every route with the values that it captures.
They were equal. The product grew by about 720 lines for this and the next section, most of it reasons, and the imports of one file for each rule.
Each rule was first a class with a name and a test of the declaration's type. An independent review moved both into the list, which left one method for each rule and saved 167 of those lines.

## A loaded job is planned once

We guessed that planning was too cheap to matter. But a run of one changed `webindex` page planned eight times, once in each task and twice on the driver, for 3.6 ms of CPU in a server's first runs and 1.2 ms after a hundred.
Now the job's class loader keeps the plan. Two servers with 2,000 pages, one with that switched off, ran 200 such runs at the same time on a very busy machine, five times. Cells are ratios of medians, with their range.

| with one plan for each job | the CPU time that the run reports | wall time |
| --- | --- | --- |
| runs 4 to 50 | 0.83 (0.80 to 0.85) | 0.91 (0.86 to 0.97) |
| runs 101 to 200 | 0.89 (0.86 to 0.91) | 0.96 (0.95 to 1.03) |

Sharing is safe because operators hold no state, and a job's reducers were already shared by its tasks. The test kit's jobs have no such loader and share no plan, so `PlanRulesTest` searches the plans of 200 jobs for a buffer or a field that can change.
Two things change a loaded job's plan, borrowed inputs and the binding of its costly maps, and both make it plan again.
A static map from graphs to plans would have kept retired jobs loaded, and an executor makes a new `Graph` for each task. We did not measure a cluster.

## Rollback, saved answers and quarantine became phases around a run

One changed page entered `AutoQuarantine` (20 lines), `SavedAnswers` (11) and `Restorer` (7), although none had work, and `Engine` and `NextVersion` imported all three. The cost in time was not the point, and we did not measure it: a reader of the commit protocol had to know them, and the core could not be built without them.

We considered three shapes for `RunPhase`.

- **Hooks** (before, after, on failure). A rollback must carry its expected digests from the first to the second, and automatic quarantine runs the rest many times. Both would need state between hooks.
- **One flat chain of interceptors**, with the retry after damaged state as one of them. But that retry needs the draft and the damage that compaction found, and an engine without it would be stuck on a damaged file. A job that is built on a branch must also skip automatic quarantine, which accepts batches.
- **Two chains, outside and inside that retry.** We chose this. It is the nesting that the code had, so no phase had to change its logic.

A condition stands beside each phase in `Lifecycle`, and not in the phase's class, so that a plain run does not enter that class. A test looks at the stack during a plain run and during a rollback.
With `--on-poison quarantine`, every run still enters `AutoQuarantine`, as nobody knows beforehand whether a record will fail.

The end of the chain refuses a pending rollback, and a costly map whose answers no phase looks after. The second would not publish a wrong table, but a failed run would lose answers that were paid for.
Two things stayed in the core. `Run.irreplaceable` must outlive a failed attempt, and the coordinator that fills it is the core's. `Explainer` and `verify` read a pending rollback from the stored batches, without running it.

This added lines and did not remove any. Stores of the earlier code were continued with the same digest of every set.

## Deployment and backfill leave the core

`Engine`, `NextVersion` and five classes of `engine.run` imported signatures or deployments, and `engine.job` held both the class loader and the store's list of deployments.
So the engine could not be compiled without either. Now `engine.job` only loads a job and knows its identity, and the list is in `engine.deploy`, with the switchover.
The run keeps the ability to replay saved rows (`Replays`), but is told which operators take part. The price of the split is that `JobLoader`, `StoredJar` and some methods of their neighbours are public.

Backfill, and borrowing another job's input, became phases that are entered only when they have work. We expected the same of the rest, and three things did not fit.

- **`Drift` has work in every run.** Any process may have loaded the job with other values, and an unmarked run would let the next deployment keep mixed state.
- **A run may turn full halfway,** and the job must be inspected before the maps fill its caches. To inspect it before every run would add a second `define` and an analysis to each new process.
  So the run calls `beforeFullRun`, and the phase saves the signatures afterwards.
- **`explain`, `verify` and a run without batches** have no chain of phases, yet need the forecast of a backfill, the check of the jars and the warnings.

These are behind one interface, `Provenance`, which is also the innermost phase. We considered listing its three phases with the others. But then an engine could be given the one that saves signatures
without the one that marks them as stale. An engine that records nothing makes a full run of a changed job, and drops the signatures at each run, so the core knows the name of that one note.
Without the drop, a run with another value of a setting went unnoticed, and the next deployment kept its rows; `RedeployTest` has that case.

The digests and notes of stores that the earlier code made are the same. No cost was measured.

## One interface for all phases

An independent review found three lists of phases, in two classes, and an `Engine` that took three arguments for them. `Provenance` is now folded into `Phases`, and `Lifecycle` lists all eight.
The danger above stays closed, since an engine gets all phases or none. The two chains stay too. With automatic quarantine inside the retry after damage,
that retry would forget the quarantines that were just accepted, and a failed compaction could follow their acceptance.

Three phases are still entered without certain work. `Drift` must look at each loaded job, as nearly every step has a record of its held values. Signing is one check unless the run turns full.
Automatic quarantine could be entered only after a failure, but would then need a second way to start, to save a loop that runs once.

The review compared the old and the new code on stores of 0.1 and of `e80d6dd2`, through rollbacks across deployments and a change of schema, damaged state, salvaged answers and a borrowed input.
Modes, reasons, calls of the costly map and the digests of every version agreed. Of nine bugs planted in the phases, three got past the tests near them, and now have tests: answers that outlive
a job's last costly map, a damaged jar in `verify`, and a cache that a new process fills before `Drift` has looked.

## A run reads batches without the formats

Six packages of the run imported `Parts`, `Bodies` or `KeyScales` from `ingest`, so the engine could not compile without its parsers.
We had planned one interface for reading a batch. But nearly all of what the run imported is no format: ingest has already encoded each record as a row, and those classes only know how the rows are laid out.
They moved to `engine.batch` and `engine.schema`. One thing does need a parser: JSON Lines that were kept as they came, whose lines are unpacked and parsed again when they turn out to have changed.
That is the interface `OriginalFormat`, with two methods. It adds one call through an interface to each line that is parsed again, and nothing to any other. We did not time that.

The implementation is found by `ServiceLoader`, under the engine's class loader, since a task's thread may have the job's. To pass it in, the assignment, the check of batches and the sampling for dictionaries would each have had to carry it.
Without one, a task refuses such a part and names the file. The Spark runner sends the provider's jar to the executors, as it does for storage.

In the other direction, `Ingest` asked the deployments for the current and the outgoing job. It is now given both, by `Jobs.ingest`.
`InputFormat` and `FormatParser` stay in `schema` despite their names: they write and read the text of a schema that a store keeps, and know no file format.
Parquet, Hadoop's signatures, Snappy, jwarc and Brotli are used by the formats alone, and `ArchitectureTest` keeps it so.
