# Renamed words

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
| `Stops` (in `kafka`) | `KafkaErrors` |
| `Rests` (in `intake`) | `PollBackoff` |
| `Homes` (in `connect`) | `ConnectorLocation` |
| `Replay` (in `run`) | `OperatorBackfill` |
| `Replays` (in `run`) | `BackfillRun` |
| `Strictness` (in `json`) | `LineValidation` |
| `Marks` (in `kafka`) | `BatchMarks` |
| `Notes` (in `kafka`) | `PositionEvidence` |
| `Witnesses` (in `kafka`) | `LastMessageHashes` |
| `Change` (in `kafka`) | `MessageChange` |
| `Compaction` (in `kafka`) | `TombstoneGuard` |
| `Fetcher` (in `kafka`) | `ConsumerThread` |
| `Rewinds` (in `kafka`) | `RewindConsent` |
| `Rivalry` (in `connect`) | `SinkContention` |
| `Contents` (in `intake`) | `ContentIndex` |
| `Repeats` (in `intake`) | `RepeatPolicy` |
| `Skip` (in `intake`) | `SkippedRollback` |
| `OrderMark` (in `batch`) | `OrderNote` |
| `OriginalMark` (in `io`) | `CopyDetector` |
| `Repeat` (in `ingest`) | `RepeatedBatch` |
| `RightOfWay` (in `metadata`) | `SlowWriterPriority` |
| `Origin` (in `metadata`) | `CopyOrigin` |
| `Items` (in `metadata`) | `StateItems` |
| `History` (in `store`) | `BatchLogComparison` |
| `Inventory` (in `store`) | `RequiredFiles` |
| `Succession` (in `store`) | `TakeoverProtocol` |
| `Sweeps` (in `clean`) | `SweepListings` |
| `Outlook` (in `metadata`) | `UploadContext` |
| `Outlooks` (in `store`) | `UploadContexts` |
| `Identities` (in `opensearch`) | `IndexIdentities` |
| `Arrivals` (in `report`) | `LastBatchTimes` |
| `Detours` (in `convert`) | `TransientResponses` |
| `Utf8` (in `json`) | `Utf8Validator` |
| `Markings` (in `marker`) | `MarkerContext` |
| `Repeat` (in `reduce`) | `WeightMultiplier` |
| `Attempt` (in `metadata`) | `BatchAttempt` |
| `Calls` (in `peer`) | `LongCalls` |
| `Contents` (in `iceberg`) | `SnapshotFiles` |
| `Threads` (in `iceberg`) | `ParallelMap` |
| `Answers` (in `client`) | `ResponseCheck` |
| `Bases` (in `input`) | `BasisRecords` |
