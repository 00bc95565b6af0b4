# The journal

One page for each decision: the problem, the options with their numbers, the choice, and the wrong guesses. Pages say what was
known when they were written; `docs/` says how things are now.

| about | pages |
| --- | --- |
| bugs | [one page for each](bugs/README.md), [the leads that are left](leads.md), [what the fixes cost](cost-of-the-fixes.md) |
| rules that closed bugs | [hangs and wrong clocks](hangs-and-clocks.md), [private stores, and a full run that erases](privacy-and-erasure.md), [every wait has a deadline on its progress](deadlines.md), [doubtful CSV](doubtful-csv.md), [rows that are exactly what the job made](exact-rows.md), [format 7](format-7.md), [iceberg's commits in a bucket](iceberg-commits-in-buckets.md), [a Kafka source takes only what it can show](kafka-evidence.md), [a topic's keys prove that no tombstone was missed](kafka-tombstones.md), [declarations in place of Kafka's evidence](kafka-declarations.md), [late copies of requests](late-copies.md), [shares of memory](memory-shares.md), [real deletes in OpenSearch](opensearch-deletes.md), [what lowers a key's order value](order-events.md), [changing a PostgreSQL column under open snapshots](postgres-rewrites.md), [each table in a target proves its version](proofs-in-targets.md), [real jars for a sealed job](real-jars.md), [a replay decides nothing, and one inventory says what a store needs](replay-and-inventory.md), [what a replay needs of the versions also lies in the retention log](replay-notes.md), [sinks that wait](sinks-that-wait.md), [slices and full disks](slices-and-full-disks.md), [a replay or reload is one batch](one-batch-reloads.md), [a file's place, and when a position moves](source-order-and-rewinds.md), [a store's identity, and the takeover](store-identity.md), [random tests of restores, late copies and passing faults](twins-and-passing-faults.md), [sources after an upgrade](upgraded-sources.md), [a lasting verdict needs evidence](verdicts.md), [a restore copies](restore-copies.md), [an input's order is fixed](fixed-order.md) |
| the idea | [records and sums of segments](design.md), [the file format](file-format.md), [the first whole version](baseline-commit.md), [values that come back](values.md) |
| cost follows the change | [hot keys](hot-keys.md), [routes and thresholds](routes-and-thresholds.md), [a join's delta rule](join-delta-rule.md), [semi and anti joins](semi-joins.md), [loops and saved steps](loops.md), [top-k](top-k.md), [retraction](retraction.md), [incremental or full](switch.md), [a small change that fans out](fan-out.md), [merges](merges.md), [blob files](blob-files.md), [bodies as differences](body-differences.md) |
| the store | [the logs](logs.md), [HDFS](hdfs.md), [reading tables](reading-tables.md), [reads without a hand-over](fast-reads.md), [the inbox and backups](inbox-and-backup.md), [catching up after a restore](catching-up.md), [unseen failovers](unseen-failovers.md), [stores of the releases](released-stores.md), [what may be deleted](what-may-be-deleted.md), [rollbacks](rollback.md), [kept versions](kept-versions.md), [restoring, and giving room back](restore-and-room.md), [format 6](format-6.md), [manifests](manifests.md), [bounded runs](bounded-runs.md), [final refusals](final-refusals.md), [the ids of versions](version-ids.md), [checks of exports](export-checks.md), [a store's own folders](own-folders.md), [a store without folders](object-store.md), [S3](s3.md), [Kubernetes](kubernetes.md) |
| the cluster | [the server](server.md), [the launcher](launcher.md), [zones](zones.md), [operating without outages](operating.md), [Spark's exchange](spark-exchange.md), [a tick's cost](spark-tick.md), [homes and the cache](spark-homes-and-cache.md), [slow workers](spark-slow-workers.md), [253 workers](scale.md), [three of its misses](after-253.md), [wide builds](wide-builds.md), [their shuffle over a grid](grid-shuffle.md), [how wide a run is](width.md), [cold workers](cold-workers.md), [a damaged network](damaged-network.md), [a new leader](new-leader.md), [the election through the store](store-election.md), [the standby](standby.md), [resident workers](resident-workers.md), [one worker that can be ended](one-worker.md), [idle workers](idle-workers.md), [a burst of uploads](upload-bursts.md), [packs and ingest processes](packs.md), [a crawl on many workers](wide-ingest.md), [its cost with noisy pages](noisy-cluster.md), [how deep](depth.md), [full runs](full-runs.md), [prefetching](prefetch.md), [stock Spark](stock-spark.md), [what each mechanism gains](ablation.md), [a team's own cluster](own-cluster.md), [trials on 253, 66 and 260 workers](earlier-trials.md), [the run on 1,000 machines](thousand-run.md), [its misses](thousand.md), [the stand-in on 250 workers](two-hundred-fifty.md), [its slow ticks](slow-ticks.md), [the stand-in for 0.3](thousand-again.md), [class archives and the guard](class-archives.md), [full workers](dense-workers.md), [a frozen DataNode](frozen-datanodes.md), [slow machines](slow-machines.md), [uneven servers](uneven-servers.md), [lookups on a cold cache](cold-lookups.md), [a cluster that never rests](sustained.md), [revisits on the keys' owners](revisit-owners.md) |
| speed | [ingest](ingest.md), [gzip](gzip.md), [extraction](extraction.md), [a page's bytes](bytes-of-a-page.md), [the Spark baseline](baseline.md), [the web crawl, DuckDB and a fair comparison](web-crawl.md), [the engine](speed.md), [fewer copies and stages](fewer-copies.md), [shortlists](shortlists.md), [bags](bags.md), [lists and rankings on bytes](lists.md), [handling each row less often](rows-less-often.md), [narrow rows](narrow-rows.md), [sorting once, and sharing a sort](sorting-once.md), [a third pass over the tick](tick-overheads.md), [early cutoff and a fourth pass](early-cutoff.md), [a poll after every read, and a fifth pass](fifth-pass.md), [earlier benchmarks](earlier-benchmarks.md), [sending only what is new](only-new.md), [markers for unchanged bodies](markers.md), [warm lookups and the cost of compaction](warm-lookups.md), [what a tick costs](tick-cost.md), [the cost of a day](cost-of-a-day.md), [builds on real pages](real-page-builds.md), [the daily bill](daily-bill.md), [the roofline of a noisy day](noisy-day.md), [ignoring noise](ignoring-noise.md), [WARC into rows](warc-into-rows.md), [ordinary files](ordinary-files.md), [idle servers](idle-servers.md) |
| a job's code | [its class loader, its plan, and when it changes](job-identity.md), [parameters and schema versions](schemas.md), [what a changed job keeps](reuse.md), [switching to a new job](switchover.md), [bundles](bundles.md), [the guard](guard.md), [the sampled check, and what it and the guard cost](sampled-check.md), [saving the answers of costly maps](costly-maps.md), [when a costly function is the same](costly-identity.md), [deploying the same jars again](redeploying.md), [jobs that are not live](jobs-that-are-not-live.md), [keeping state in a job that uses libraries](reuse-with-libraries.md), [what a small edit costs](cost-of-a-changed-job.md), [reusing state by module](modules.md), [other releases of Java](other-javas.md) |
| using it | [sources](sources.md), [Kafka](kafka.md), [lake tables as sources](lake-sources.md), [the Python client](python-client.md), [starting a project](new-project.md), [sinks and named consumers](sinks.md), [Iceberg](iceberg.md), [only the sink writes its tables](sole-writer.md), [a guide that is tested](api-guide.md), [everyday types](everyday-types.md), [ordered inputs](ordered-inputs.md), [one batch over several inputs](several-inputs.md), [checks before publishing](checks.md), [names in another letter case](letter-case.md), [quarantine](quarantine.md), [quarantined bodies](quarantined-bodies.md), [web archives](web-archives.md), [the latest fetch](latest-fetch.md), [consents](consents.md), [misread files](misread-files.md), [showing a run's progress](progress.md), [what a first user met](first-use.md), [finishing the console](console.md), [what became of those stumbles](first-hour.md), [aggregates and top-k as rows](aggregates.md), [ordering the docs](ordering-the-docs.md), [what a first-time reader met](first-reader.md) |
| the code | [one redesign](redesign.md): [deleting](redesign-deleting.md), [the core](redesign-core.md), [modules and words](redesign-modules.md), [what the loads cost before and after](redesign-costs.md); [where the tests' time went](test-time.md), [tests from one queue](test-shards.md), [fault tests that lost their faults](lost-faults.md), [folding the scripts of bugs](folding-the-scripts.md), [rows that several steps read](shared-rows.md), [a search for lines to delete](smaller.md) |
| faults | [the checker](fault-checker.md), [the new promises](promises.md), [campaigns](fault-campaigns.md), [separate machines](separate-machines.md), [a review of the safety core](safety-review.md), [a forgotten application](forgotten-application.md), [hostile records](hostile-records.md), [a crowd at a cold server](slow-start.md) |

## Renamed words

[The redesign](redesign.md) replaced our private words with the field's. Earlier pages stay as they were written, and this table translates them.

| in the journal | now |
| --- | --- |
| set; to take back | Z-set; to retract |
| merge (of saved segments); stack; waste | compaction; overlapping segments; space amplification |
| home (of a key); shortlist; exchange | owning partition; top-k pushdown; shuffle |
| rebuild (of the changed steps); switchover; shadow | backfill; cutover; shadow build |
| to set aside; hostile record | to quarantine; poison record |
| dear; to mend | costly; to fix |
| home (a worker); `Homes`; `HomeCount`; `HomeFile`; `HomesIT` | preferred worker; `ShardAssignment`; `PreferredWorkerCount`; `FileToCache`; `PreferredWorkersIT` |
| understudy, reserve; stand-in; heir | standby replica; substitute; successor |
| twin; `WriteRace` | speculative attempt; `SpeculativeWrite` |
| `Roster`; `Attendance`; `Arrivals`; `Turnout` | `ExecutorRegistry`; `WorkerMembership`; `StartupWait`; `ShardCoverage` |
| `Stock`; `Sidelines`; `Readers` (Spark) | `CacheAssignment`; `BackgroundPlacement`; `ReadLocality` |
| bench, `Bench`; to rest, `Rests` | excluded executors, `ExcludedExecutors`; to back off, `IdleExecutors` |
| `Pulse`; `Silences`; patience | `Heartbeat`; `FailureDetector`; timeout, or hedge delay |
| `spark.exchange`; `Exchange`; `Addresses`; `LaneRdd`; `ExchangeBenchmark` | `spark.shuffle`; `ShufflePlanner`; `ShuffleLayout`; `ShardRdd`; `ShuffleBenchmark` |
| parcel (on Spark); `Mail`; tray; `Transit` | bundle; `StageOutput`; destination; `InlineRelay` |
| `Race`; `Way`; `Errand` (of a fetch); `Wanted`; `Holders`; `CutOff` | `Hedged`; `Attempt`; `RelayRequest`; `BlockRequest`; `ReplicaLocations`; `ExecutorIsolatedException` |
| `Site`; `Upkeep`; `Warmer`; `Turns`; `Launches`; `Sweeper`; `Stakes` | `ExecutorResources`; `ExecutorMaintenance`; `CacheWarmer`; `CallLease`; `AttemptTracker`; `ShuffleCleaner`; `WorkInProgress` |
| settings `spark.deltaforge.homes`, `.homes.runBytes`, `.exchange.*`, `.faults.twin` | `.preferredWorkers`, `.preferredWorkers.runBytes`, `.shuffle.*`, `.faults.stall` |
| council; `Council`, `SoleCouncil`, `ZooKeeperCouncil` | election; `Election`, `SingleServerElection`, `ZooKeeperElection` |
| order; `Order`, `Orders`, `OrderRoutes`, `Mailbox` | leader request; `LeaderRequest`, `RequestQueue`, `LeaderRoutes`, `RequestForwarder` |
| errand (of a server) | admin task |
| `Noticeboard`; `Bell`; `Announcer`; `Logbook` | `StatusBroadcast`; `Signal`; `ActivityReporter`; `RunRecorder` |
| `Ballot`; `LeaderWatch` | `ElectionWatcher`; `LeaderCrashDetector` |
| `Timetable`; `Burst`; `Housekeeping` | `RunTrigger`; `BatchDebouncer`; `Maintenance` |
| `Rebuilder`; `Repairs` | `DeploymentPoller`; `RepairRequester` |
| gate; `Gate` | request limiter; `RequestLimiter` |
| `Head`; `Latest`; `Answers` (of the server) | `HeadReader`; `CoalescingReader`; `Responses` |
| `/v1/…/shards/{i}`; `downloadShard` | `/v1/…/splits/{i}`; `downloadSplit` |
| `Keeper`; `Survey`; `Site` (of the launcher) | `DaemonSupervisor`; `HealthCheck`; `ClusterFolder` |
| `HostileRecordIT`; `StalledStrangerIT` | `PoisonRecordIT`; `StalledClientIT` |
| module `cluster`, package `dev.deltaforge.cluster` | module `launcher`, package `dev.deltaforge.launcher` |
| `benchmarks`, `fault-tests`, `model`, `spark-tests` | the same, under `qa/` |
| package `store.sorted` | module and package `zset` |
| package `store.error` | module and package `errors` |
| `FileSystem` | `FileIO` (in `zset.io`, with `NewFile` and `OpenFile`) |
| `Merge` (the cursor) | `MergingCursor` |
| `LookupCache` | `BlockCache` |
| `Index` (of a segment) | `BlockIndex` |
| `engine.ingest`; `.ingest.convert`, `.json`, `.source`, `.stream`; `.ingest.part`; `engine.export` | module `formats`: `formats.ingest`; `formats.convert`, `.json`, `.source`, `.stream`; `formats.parse`; `formats.export` |
| `engine.lifecycle`; `engine.deploy`, `.rollback`, `.quarantine`; `engine.reuse`; `engine.reuse.code`; `engine.answers` | module `lifecycle`: `lifecycle`; `lifecycle.deploy`, `.rollback`, `.quarantine`; `lifecycle.backfill`; `lifecycle.codehash`; `lifecycle.costly` |
| the packages of `RunReport`, `RunStatus`, `Explanation`, `Verification`, `Mode`, `Progress`, `Machines`, `TaskCounts`, `Export`, `Format`, `Submission`, `Submitted`, `BatchFiles`, `QuarantineList`, `QuarantineRequest`, `CleanUp`, `BatchList`, `BatchSummary`, `RolledBack`; `store.json` | module `protocol`: `protocol`; `protocol.json` |
| `store.io.Parallel`, `store.io.SlowStart` | `client.Parallel`, `client.SlowStart` |
| package `store.ledger` | `store.metadata` |
| `Ledger` (in `store.ledger`) | `StoreLogs` |
| `Tables` (in `store.read`) | `TableReader` |
| package `engine.exchange` | `engine.shuffle` |
| package `engine.merge` | `engine.compaction` |
| package `engine.operator.shortlist` | `engine.operator.topk` |
| `Bodies` (in `engine.batch`) | `BodyReader` |
| `Parts` (in `engine.batch`) | `PartLayout` |
| `Walker` (in `engine.job`) | `ObjectWalker` |
| `Merger` (in `engine.merge`) | `Compactor` |
| `Assignment` (in `engine.operator`) | `ShardInput` |
| `Findings` (in `engine.operator`) | `OperatorStats` |
| `Step` (in `engine.operator`) | `OperatorContext` |
| `Answer` (in `engine.operator.costly`) | `AnswerLookup` |
| `Ask` (in `engine.operator.costly`) | `CallOperator` |
| `Fetch` (in `engine.operator.input`) | `BodyFetch` |
| `QuarantineSieve` (in `engine.operator.input`) | `QuarantineChangeDetector` |
| `HeldRows` (in `engine.operator.input`) | `BufferedRows` |
| `ShardJoin` (in `engine.operator.join`) | `BucketJoin` |
| `Contract` (in `engine.operator.reduce`) | `FinalAggregate` |
| `Spread` (in `engine.operator.reduce`) | `PartialAggregate` |
| `Gather` (in `engine.operator.reduce`) | `PartialTotals` |
| `HeadAndTail` (in `engine.operator.reduce`) | `TopKCombiner` |
| `Survivors` (in `engine.operator.reduce`) | `PartialValues` |
| `SpreadRouter` (in `engine.operator.skew`) | `SkewRouter` |
| `Tally` (in `engine.run`) | `ResultAccumulator` |
| `Tasks` (in `engine.run`) | `TaskBuilder` |
| `Inflow` (in `formats.stream`) | `UploadThrottle` |
| `RebuildPlan` (in `lifecycle.backfill`) | `BackfillPlan` |
| `Drift` (in `lifecycle.backfill`) | `DriftDetector` |
| `HeldValues` (in `lifecycle.backfill`) | `CapturedValues` |
| `Restorer` (in `lifecycle.rollback`) | `RollbackPhase` |
| lane | shard |
| shard (of a join's hot key) | bucket |
| `Runner.homes`; `homeLanes`; `homes` in `GET /v1/workers` | `preferredWorkers`; `shardsOnPreferredWorkers`; `preferred_workers` |
| precious | source of truth |
| family; detour (of a hot key); doubt | key prefix; skew path; unknown dependency |
| `docs/hostile-records.md`; the lookup cache | `docs/poison-records.md`; the block cache |
| `BufferedRows`, `OutputHash`; `SmallUploads`; `BodyReference`; `InputConfig`; `Lookups`; `PendingOperations`; `Subtotal`; `PartialValues` | nested in `MapOutput`; `PendingScan`; `ChangeDetector`; `InputCoordinator`; `PrefetchingCursor`; `PendingInput`; `Totals`; `Combiner` |
| `TopKUpdate`; `MergeTreeUpdate`; `TopKFilterUpdate`; `SkewRouter`; `PerKeyCursor` | `TopKCombiner.Update`; `MergeTree.Update`; `TopKFilter.Update`; `SkewedKeys.Router`; `GroupCursor.foldEachKey` |
| survivor; to contract; word (of a join); relay (of a join) | partial value; to combine; control row; bucket router |
| stages "sieve X"; "X (relay)" | "detect changes in X"; "X (bucket routing)" |
| `Route`; `Outbox` (in `spark.shuffle`) | `ShuffleRange`; `BundleWriter` |
| to unpack; packing (of an upload) | to decompress; compression |
| upkeep log; charter (the stored names `logs/upkeep`, `logs/charter` stay) | retention log; store metadata |
| checkpoint (of the store); hold | full version; rollback lease |
| to fold (batch ids) | to archive |
| `HostileStorage`, package `store.hostile`; `CheckpointsTest` | `FaultyStorage`, `store.faults`; `FullVersionsTest` |
| `BatchCodec`; `BlobReadAhead` | methods of `BatchEntry`; `BlobReader.ReadAhead` |
| to hand over (a small file); `Handover`, `Handovers` | to defer a write; `DeferredWrites` |
| the quiet (between runs); merge budget | idle period; compaction budget |
| tally; width; wish (in `engine.run`) | totals; parallelism; requested mode |
| stretch; scrap (in the shuffle) | sorted run; small block |
| the switch (of an input's schema) | cutover |
| errands (of a fault campaign); `--errands`; campaigns `errands`, `local-errands`, `local-blobs-errands` | admin tasks; `--admin-tasks`; `admin`, `local-admin`, `local-blobs-admin` |
| the promise `SET_ASIDE`; `Errands`; `Makers`; `Crew`; `RollerBack`; `Wear` (in the fault tests) | `QUARANTINED`; `AdminTasks`; `VersionJobs`; `ClientGroup`; `RollbackClient`; `SustainedDamage` |
| `HostileRunnerTest`; `HostileStorageTest` (in `testkit`); `MeddlingRunner`; `UnrulyCodeTest`; `FickleService` | `FaultyRunnerTest`; `StorageFaultsTest`; `InterceptingRunner`; `MisbehavingCodeTest`; `NondeterministicService` |
| `AbandonedMergesTest`; `OldAgeTest`; `FreedRoomTest`; `HandoverTest` | `AbandonedCompactionsTest`; `BackgroundCompactionTest`; `ReclaimedSpaceTest`; `DeferredWritesTest` |
| `ShortlistTest`; `SpreadRoutesTest`; `SwitchTest`; `WidthTest`; `ShardsForecastTest` | `TopKPushdownTest`; `SkewPathTest`; `ModeSelectionTest`; `ParallelismTest`; `ShardCountEstimateTest` |
| `Rollout`, `JobOrigin`; `HeldValues`; `Deployment.make`, `EarlierJobs`; `CostlySteps` | nested in `Deployment`; `DriftDetector.CapturedValues`; `DeploymentWriter`; part of `BackfillPlan` |
| to salvage answers; to adopt another run's answers; the switch | to keep uncommitted answers; to import them; the cutover |
| `RandomHeldValuesTest` | `RandomCapturedValuesTest` |
