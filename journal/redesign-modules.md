# The redesign, steps three and four: modules and words

[The overview](redesign.md) has the figures for all steps.

## Z-sets get a module, and the top level shows the product

The algebra lay in `store.sorted`, between the logs and the readers, and no page named it. It is now the module `zset`, whose README teaches it. It needed three things from outside.
From `api` it takes one class, the byte buffer `RowWriter`; that stays, since a copy would be worse. From `store` it took the file interfaces and the exceptions.

**Files.** We had planned to split `Storage`, but the split existed: its parent `FileSystem` could only create and read immutable files. It lacked a name of its own, as Hadoop and the JDK have one too, and anything to hold it apart.
It is now `FileIO`, in `zset`, which cannot see `Storage` or `CommitLog`. `ArchitectureTest` keeps operators, the planner, the shuffle and compaction away from both.
`Storage` remains the folder under the logs. Uploads, clean-up and exports still rename and create-if-absent through it, so S3 needs more than a new `CommitLog`.

**Exceptions.** A failed checksum must be the `DamagedFileException` that the engine recovers from. We weighed four homes for it and its parent.
An exception of `zset`'s own would need translating wherever a cursor moves. In `zset` itself, a user of the HTTP client would import its errors from the algebra.
In `api`, as Iceberg has them, they would be shared with a job's class loader, so an error of a client that a job calls would pass for the engine's own.
So `store.error` moved whole to a module `errors`, which needs only the JDK. That costs one more jar.

Two lists name modules where no compiler looks: the jars that the Spark runner sends to executors, and the packages in which `ForcedStop` must not stop a thread.
Left alone, the second would have taken a cursor for the job's code, and could have stopped a thread inside the shared block cache.

The benchmarks, fault tests, models and Spark tests moved to `qa/`. The module `cluster` became `launcher`, as it starts a cluster and is not one.

## Three modules came out of the engine

Only a test kept the engine from importing its parsers and its phases. Now `formats` and `lifecycle` are modules above it, and the compiler does.
Parquet, Snappy, jwarc and Brotli are dependencies of `formats`; of ASM, the engine keeps only the core jar, for rewriting a job's classes.

The client had taken its records from the jars of the engine and the store, with all their dependencies excluded. We saw three ways on.

- **Exclude more.** The client would need four large jars. It also failed at once: Maven takes the nearest path to a jar, so the server got the store through the client, without its dependencies, and did not compile. A user of both the client and the test kit would have met the same.
- **Copies of the records in the client.** The commands use one `Service` for a local store and a remote one, so each record would need a conversion.
- **A module for them, below the store.** We chose this, as `protocol`. Three of them lost methods that named the engine's classes, and `BatchFiles` lost the half that reads a storage.
  `Parallel` and `SlowStart` had no user below the client, and moved there.

The Spark runner depends on `lifecycle` although it calls nothing there: rollback and costly maps have tasks of their own, so it must send that jar to the executors.
`ForcedStop` tells our frames from a job's by their packages, and would have taken the new ones for a job's.

The tests of the formats now run on an engine without phases. `RollbackTest` needs one, and went to `lifecycle`. `OriginalLinesTest` kept its package, since the class that it tests is not public.

## Fewer, larger files

After step two one changed page still ran 341 source files, since each plug-in point had added as many as the phases took away. Nearly all of the way from there to 270 was
nesting small classes in their owners. That gives a reader fewer files to open, but the same lines run, and it should not be taken for less work.

### Fewer files on the store's main path

One changed page ran 94 source files of `store`, `zset` and `protocol` (`qa/benchmarks/main-path`), many of them a record or a helper of one other class. It now runs 74. The same code runs, so this gains reading time and no speed.
Nested in their owner: `CachedIndexes`, `PagePool`, `ContextPool`, `Layout`, `DraftFolders`, `Accepted`, `BlobReadAhead`, `DictionaryCodec`, `BlobUsage`, `Slots`, `BatchProposal`, `Receipt`, `StoreMetadata`, `VersionTables`, `KeyPrefixes`, `Page`, `RowQuery` and `ExactTree`. `BatchCodec` became methods of `BatchEntry` and `BatchLog`.
Left apart: `BatchTail`, whose nesting made a circle of `BatchLog` and `GroupCommitter`; `StateCodec`, `EntryFile` and `Blocks`, which each define one stored format; `Workspace` and `CoalescedCall`, which have several unrelated users; `LocalFiles`, since `LocalStorage` would have 400 lines;
and the records of `protocol` and `store.model`, which are the vocabulary of other modules. No storage call was changed or moved.

### Operators, planner and kept input: fewer files on the main path

- Nested in their owners: `BufferedRows` and `OutputHash` (`MapOutput`), `SmallUploads` (`PendingScan`), `BodyReference` (`ChangeDetector`), `InputConfig` (`InputCoordinator`), `Lookups` (`PrefetchingCursor`), `PendingOperations` (`PendingInput`), `Subtotal` (`Totals`), `PartialValues` (`Combiner`), `SkewRouter` (`SkewedKeys.Router`), and the `Update` passes of `TopKCombiner`, `MergeTree` and `TopKFilter`. `PerKeyCursor` became `GroupCursor.foldEachKey`.
- The per-row lambdas of three planner rules moved to `ChannelSinks` and `Flow`, so that these rules now only plan. One changed page ran 61 files of these packages, and now runs 45. Speed was not measured: the per-row code only moved.
- Not folded: `OperatorStats`, `ShardInput`, `BackfillScope`, `InputChange` and `PlannedStep`, which other packages use by themselves; `InputStores` and `RecordWriter`, because `InputStore` would be three ideas in over 400 lines; `BlobCompactionPolicy`, which has its own test.
- Operators keep their stored names. Only the labels of "sieve X" and "X (relay)" changed, to "detect changes in X" and "X (bucket routing)". The console matches a saved report to the plan by label, so after an upgrade those boxes lack numbers until the next run.

### The engine's core on the main path

One changed page ran 90 files of `engine` outside its operators, planner and input store, many of them a record of twenty lines. It now runs 68; the aim was 66.
Folded into their owners, under their old names: `Additions` and `StageRows` (`ResultAccumulator`), `ModeSelector` (`ModeChoice`), `RowLimit` (`RowMeter`), `RowProfile` (`FanOutGuard`), `TaskResult` (`StageTask`), `RowBuffer` (`SortBuffer`), `ChannelInput` and `ChannelOutput` (`Channel`), `Addition` (`StateEdit`), `AnswerSets` (`SetNames`), `TaskThreads` (`ThreadRunner`), `RunTiming` (`CostModel`), `InputVolume` (`MapWork`), `OverlappingSegments` and `CompactionSelection` (`CompactionPolicy`), `SchemaUsage` (`InputSchema`), `BatchContent` (`BatchSchema`).
Three formats now each have their writer and reader in one file: `DeferredWrites`, `ShuffleBlockFormat` and `BodyFormat`. This moved code and removed none, so the same lines run.
Not folded: `Destination`, `Stage` and `WorkflowStatus`, which many packages use and none owns; `CancelRequests`, `RowSorter`, `Coordinators` and `TaskBuilder`, which are ideas of their own and would make files of over 300 lines; and all of `watch`, whose classes rewritten jobs call by name or find in stack frames.

### Fewer files on the main path: `formats` and `server`

One changed page ran 32 files of `formats` and 30 of `server`, and now runs 24 and 28 (`qa/benchmarks/main-path`). This is regrouping: the same work is done.
Folded into their owners: `SourceParser` and `ParseConfig` (`Parser`, which no longer opens its fields to the package), `ThrottledUpload` (`UploadAdmission`),
`Chunk` (`Chunker`), `ContentHash` (`ParsedFile`), `SourceFormat` (`Source`), `StagedBatch` (`Ingest`; its check went to `BatchIngestion`), `RequestQueue` (`Scheduler`) and `Tokens` (`AccessCheck`).
Not folded: the JSON parser and the gzip decoder, whose loops are tuned; `Fingerprints`, whose security argument should be read alone; and `Quota`, `BulkStream` and `Signal`, which have several users.
`ParsedFile.gaps` keeps its name, because the receipts that clients carry between servers hold it.

### One changed page enters 7 files of `lifecycle`, and not 12

`Rollout` and `JobOrigin` are parts of one stored record, so they are nested in `Deployment`, and the code that writes that record moved out to `DeploymentWriter`. `CapturedValues` is half of the check for drift, and is nested in `DriftDetector`.
Reading a setting moved from `JdkCalls` to `ExternalRead`, and `PoisonPolicy` is asked once, when the engine is made. We did not merge `Jobs` with `Deployments` (530 lines), nor move `CodeHasher`'s two stored records away from the code that fills them. The check for drift still runs every time.

A job's revision was a hash of `Signatures.Found.toString()`, which has class and field names in it. We tried a store from before the renaming. With the job live, deploying it again built nothing, as the saved signatures are compared first.
With a shadow build pending, it gave another revision, which would restart a build that an old server had under way. The tables were right. The revision now hashes the encoded values, and `SignaturesTest` pins that hash; so it changes this once, and not with later renames.

## Review of the modules, the names and the folds

A compiler does not see a renamed JSON field, so an independent review compared the components of every record, the constants of every enum, every string in the product and the names of all tests with those before the redesign. No stored name had changed.
The new code then continued stores that the old code had left with pending JSON Lines, WARC and Parquet batches, an inbox batch, a quarantine, a rollback, a pin, the answers of a failed run and a killed deployment. Wherever both ran, they gave the same tables. An old and a new server also took turns as leader on one ZooKeeper.

It found three things:

- `explain` failed with a `NullPointerException` if the leader was of the earlier release, which sends no rules.
- `export` to a local folder needs a command and servers of the same release, because the route for splits was renamed. The changelog now says so.
- `ArchitectureTest` skipped a package or class that no longer existed. It now fails on such a name.

`UploadReadAhead` has its own file again. It is a stream that another package uses, and nobody would look for it in `UploadAdmission`.
