# All pages of the journal

[The index](README.md) has the main decisions. † marks a page that a later one replaced, wholly or in part.

## Bugs

- [Bugs](bugs/README.md)
- [Leads](leads.md)
- [What the fixes cost](cost-of-the-fixes.md)

## Rules that closed bugs

- [Rules for hangs and wrong clocks](hangs-and-clocks.md)
- [Private stores, and a full run that erases](privacy-and-erasure.md)
- [Every wait has a deadline on its progress](deadlines.md)
- [Doubtful CSV](doubtful-csv.md)
- [Rows that are exactly what the job made](exact-rows.md)
- [Format 7](format-7.md)
- [A parser of our own for SQL](sql-parser.md)
- [A snapshot dates its deletes](snapshot-dates.md)
- [What a salvage writes](salvage.md)
- [Thousands of kept versions](many-versions.md)
- [Only the live job judges](live-fields.md)
- [Only a partition's current leader says what it holds](kafka-leaders.md)
- [When the pairs cannot finish a run, Spark takes it](handover.md)
- [Format 9](format-9.md)
- [Debezium's old rows must follow from its earlier events](debezium-old-rows.md)
- [Iceberg's commits in a bucket](iceberg-commits-in-buckets.md) †
- [A Kafka source takes only what it can show](kafka-evidence.md) †
- [A topic's keys prove that no tombstone was missed](kafka-tombstones.md) †
- [Declarations in place of Kafka's evidence](kafka-declarations.md)
- [Late copies of requests](late-copies.md)
- [Shares of memory](memory-shares.md)
- [Real deletes in OpenSearch](opensearch-deletes.md)
- [What lowers a key's order value](order-events.md) †
- [Changing a PostgreSQL column under open snapshots](postgres-rewrites.md) †
- [Each table in a target proves its version](proofs-in-targets.md)
- [Real jars for a sealed job](real-jars.md)
- [A replay decides nothing, and one inventory says what a store needs](replay-and-inventory.md) †
- [What a replay needs of the versions also lies in the retention log](replay-notes.md) †
- [Sinks that wait](sinks-that-wait.md)
- [Slices and full disks](slices-and-full-disks.md)
- [A replay or reload is one batch](one-batch-reloads.md)
- [A file's place, and when a position moves](source-order-and-rewinds.md) †
- [A store's identity, and the takeover](store-identity.md)
- [Random tests of restores, late copies and passing faults](twins-and-passing-faults.md)
- [Sources after an upgrade](upgraded-sources.md) †
- [A lasting verdict needs evidence](verdicts.md)
- [A restore copies, and never replays](restore-copies.md)
- [An input's order is as fixed as its key](fixed-order.md)

## The idea

- [Track records, and keep every kind of state as a sum of segments](design.md)
- [Our own sorted file](file-format.md)
- [The first version that does the main job from start to finish](baseline-commit.md)
- [Values that come back](values.md)

## Cost follows the change

- [Hot keys without a routing table to agree on](hot-keys.md)
- [A retraction that took another route than its addition](routes-and-thresholds.md)
- [A join's delta rule that skips pairs which never exist](join-delta-rule.md)
- [Semi and anti joins](semi-joins.md)
- [Loops, and saved steps](loops.md)
- [Whole fetches, and building on `webindex`](whole-fetches.md)
- [Previewing a deployment, and a row's history](previews.md)
- [Top-k from a short head, with a tail for big groups only](top-k.md)
- [Taking back what a record mapped to](retraction.md)
- [The switch](switch.md)
- [When a small change fans out](fan-out.md)
- [Merges that give way](merges.md)
- [Compaction without pauses](compaction-without-pauses.md)
- [TPC-H's CPU time, again](tpch-cpu-again.md)
- [Backup and `verify` at size](backup-and-verify-at-size.md)
- [Record bodies in blob files](blob-files.md)
- [A kept version costs its changed bytes](body-differences.md)

## The store

- [Logs that a sleeper cannot harm](logs.md)
- [A frozen DataNode, and a cure that was worse](hdfs.md)
- [Reading tables](reading-tables.md)
- [Reads without a hand-over](fast-reads.md)
- [Retrying a batch from the inbox, and copying a live store](inbox-and-backup.md)
- [Catching up after a restore](catching-up.md) †
- [Unseen failovers, and a lease that ended too soon](unseen-failovers.md)
- [Stores of the releases as fixtures](released-stores.md)
- [What may be deleted](what-may-be-deleted.md)
- [Rollbacks](rollback.md)
- [Kept versions cost their changes](kept-versions.md)
- [Backups that can be restored, and room that comes back](restore-and-room.md)
- [Format 6](format-6.md)
- [Manifests](manifests.md)
- [Bounded runs](bounded-runs.md)
- [One outcome for each request](final-refusals.md)
- [A version's number does not name its history](version-ids.md)
- [Three things that exports took on trust](export-checks.md)
- [A store writes only to its own folders](own-folders.md)
- [A store without folders](object-store.md)
- [Stores on S3](s3.md)
- [Kubernetes](kubernetes.md)

## The cluster

- [The server](server.md) †
- [The launcher](launcher.md)
- [Zones](zones.md)
- [No ordinary event costs data or hours](operating.md)
- [The fixed cost of a stage on Spark](spark-exchange.md) †
- [What a tick costs on a cluster](spark-tick.md)
- [Homes, and the cache](spark-homes-and-cache.md) †
- [Slow workers, lost workers, and full disks](spark-slow-workers.md)
- [From 5 workers to 253](scale.md)
- [Three misses on 253 workers](after-253.md)
- [Why a wide build is slower for each worker](wide-builds.md)
- [Less to do in a build and in a large tick](lighter-builds.md)
- [A build's shuffle over a grid](grid-shuffle.md)
- [How wide a run is](width.md)
- [A lost worker and a new leader: both were one cold lane](cold-workers.md) †
- [A damaged network: a failed fetch is a fact about one link](damaged-network.md)
- [A new leader: four waits, one after another](new-leader.md) †
- [Electing the leader through the store](store-election.md)
- [A standby with warm executors](standby.md) †
- [Resident workers](resident-workers.md) †
- [One worker, in a process that can be ended](one-worker.md)
- [Pairs of workers, in place of a standby](worker-pairs.md)
- [Where a run goes](where-runs-go.md)
- [What idle workers cost](idle-workers.md)
- [A burst of uploads](upload-bursts.md)
- [Packs, one committer, and ingest processes](packs.md)
- [Taking a crawl in on many workers](wide-ingest.md)
- [From an upload's first byte to its run's first order](upload-path.md)
- [Recrawls on a cluster, plain and noisy](noisy-cluster.md)
- [How deep a small run is](depth.md)
- [Full runs: what still waited for a missing link, and for long tasks](full-runs.md)
- [A warm tick was mostly waiting](prefetch.md)
- [One runner on stock Spark, and the rest as a plug-in](stock-spark.md)
- [What each mechanism gains](ablation.md)
- [A team's own cluster](own-cluster.md)
- [Earlier trials: 253, 66 and 260 workers](earlier-trials.md)
- [The run on 1,000 machines](thousand-run.md)
- [The misses on 1,000 machines](thousand.md)
- [The stand-in on 250 workers](two-hundred-fifty.md)
- [Why some ticks were slow on 250 workers](slow-ticks.md)
- [The stand-in for 0.3](thousand-again.md)
- [Class archives and the guard](class-archives.md)
- [Workers as full as Kestrel's](dense-workers.md)
- [A frozen DataNode](frozen-datanodes.md)
- [Slow and frozen machines](slow-machines.md)
- [Writing past a lost zone](lost-zone.md)
- [A shorter path for a tick](shorter-path.md)
- [A burst on uneven servers](uneven-servers.md)
- [Lookups on a cold cache waited for one round trip each](cold-lookups.md)
- [A cluster that never rests](sustained.md)
- [Revisits on the keys' owners](revisit-owners.md)
- [Noisy pages and a lost zone on 30 machines](noisy-on-thirty.md)
- [Resident workers on 250 machines](resident-on-250.md)
- [Resident workers on 500 machines](resident-on-500.md)
- [Taking the NameNode off a tick's path](early-files.md)
- [Where the time goes on 500 machines](where-the-time-goes.md)
- [The tails of stages on the resident workers](long-tails.md)

## Speed

- [Ingest: where a tick's time goes](ingest.md)
- [Decompressing gzip uploads](gzip.md)
- [Extraction: the floor of every run's cost](extraction.md) †
- [Cheaper pages, with every byte kept](bytes-of-a-page.md)
- [A Spark baseline that is hard to beat](baseline.md)
- [A web crawl, a rerun on DuckDB, and a fair comparison with 0.1](web-crawl.md)
- [Speed on one machine](speed.md)
- [Fewer copies and fewer stages](fewer-copies.md)
- [Shortlists, and other savings on a day](shortlists.md)
- [Bags: shuffling a record's small rows together](bags.md) †
- [Lists, and rankings on bytes](lists.md)
- [Handling each row less often](rows-less-often.md)
- [A tick in two JVMs](two-jvms.md)
- [The waits of two JVMs](waits-of-two-jvms.md)
- [One saved copy of a join's side](shared-join-sides.md)
- [Narrow rows](narrow-rows.md)
- [Sorting once, and sharing a sort](sorting-once.md)
- [A third pass over the tick](tick-overheads.md)
- [Early cutoff, and a fourth pass over the refreshes](early-cutoff.md)
- [A poll after every read, and a fifth pass](fifth-pass.md)
- [Earlier benchmarks on one machine](earlier-benchmarks.md)
- [Sending only what is new](only-new.md) †
- [Markers for unchanged bodies](markers.md)
- [Warm lookups, and what compaction costs](warm-lookups.md)
- [What a tick costs](tick-cost.md)
- [The cost of a day](cost-of-a-day.md)
- [Builds on real pages, and a parser for untidy HTML](real-page-builds.md)
- [Measuring the daily bill](daily-bill.md)
- [The roofline of a noisy day](noisy-day.md)
- [Ignoring noise](ignoring-noise.md)
- [WARC goes straight into rows](warc-into-rows.md)
- [Ordinary files](ordinary-files.md)
- [What an idle server costs](idle-servers.md)
- [Renamed words](renamed-words.md)
- [The targets for speed, and what stands in their way](speed-targets.md)
- [Where the time goes, on 40 machines](where-the-time-goes-2.md)
- [Where the manual of 0.4.0 contradicted itself](contradictions.md)
- [Pushing the limits](pushing-the-limits.md)
- [A second reading of changed tests](second-reading.md)
- [Where the time goes on 500 machines, after the work on speed](where-the-time-goes-3.md)
- [Closed leads](closed-leads.md)
- [The caveats of 0.4.0's defaults](caveats.md)

## A job's code

- [A job's class loader, its plan, and when its code changes](job-identity.md)
- [Parameters, and inputs whose schema changes](schemas.md)
- [What a changed job keeps](reuse.md) †
- [Switching to a new job without going stale](switchover.md)
- [A job is a bundle in the store](bundles.md)
- [The guard](guard.md)
- [The sampled check](sampled-check.md)
- [Saving the answers of costly maps](costly-maps.md)
- [When a costly function is the same](costly-identity.md)
- [Labels, JVM settings, and deploying the same jars again](redeploying.md) †
- [A job that is not live](jobs-that-are-not-live.md)
- [Keeping state in a job that uses libraries](reuse-with-libraries.md) †
- [What a small edit of a job costs](cost-of-a-changed-job.md)
- [Reusing state by module](modules.md)
- [Other releases of Java](other-javas.md)

## Using it

- [Sources](sources.md)
- [Kafka as a source](kafka.md)
- [Lake tables as sources](lake-sources.md)
- [Views in SQL](sql.md)
- [The Python client](python-client.md)
- [Starting a project from the archive](new-project.md)
- [Sinks and named consumers](sinks.md)
- [The Iceberg sink](iceberg.md)
- [Only the sink writes its tables](sole-writer.md)
- [A guide that is tested](api-guide.md)
- [Everyday types](everyday-types.md)
- [Ordered inputs](ordered-inputs.md)
- [One batch over several inputs](several-inputs.md)
- [Checks before publishing](checks.md)
- [Names in another letter case](letter-case.md)
- [Quarantine](quarantine.md)
- [Large quarantined records](quarantined-bodies.md)
- [Web archives: decoding, and what a snapshot may delete](web-archives.md) †
- [A URL's page is what its latest definite fetch says](latest-fetch.md)
- [A consent covers what its refusal named](consents.md)
- [Ordinary files that were silently misread](misread-files.md)
- [Showing a run's progress](progress.md)
- [What a first user met](first-use.md)
- [Finishing the console](console.md)
- [The stumbles of the first hour](first-hour.md)
- [Aggregates, top-k as rows, and steps on `Keyed`](aggregates.md)
- [A manual around tasks](manual.md)
- [The long notes of releases 0.2.0 to 0.5.0](release-notes.md)
- [Ordering the docs](ordering-the-docs.md)
- [What a first-time reader met](first-reader.md)

## The code

- [One redesign](redesign.md)
- [The redesign, step one: delete and merge](redesign-deleting.md)
- [The redesign, step two: a core with plug-in points](redesign-core.md)
- [The redesign, steps three and four: modules and words](redesign-modules.md)
- [What the loads cost before and after the redesign](redesign-costs.md)
- [Tests that people will run](test-time.md)
- [Tests from one queue](test-shards.md)
- [Fault tests that lost their faults](lost-faults.md)
- [Folding the scripts of bugs into the tests](folding-the-scripts.md)
- [Rows that several steps read](shared-rows.md) †
- [A search for lines to delete](smaller.md)
- [Why the migrations are not in one module](migrations.md)

## Faults

- [Checking the promises from outside](fault-checker.md)
- [The new promises under faults](promises.md)
- [The clients' record, with noise, a loop and a lost zone](clients-record.md)
- [Fault campaigns](fault-campaigns.md)
- [What separate machines showed](separate-machines.md)
- [An independent review of the safety core](safety-review.md)
- [An application that its master forgot](forgotten-application.md)
- [Finding the record that stops a run](hostile-records.md) †
- [A crowd at a cold server](slow-start.md)
