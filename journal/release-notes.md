# The long notes of releases 0.2.0 to 0.5.0

The changelog keeps only the steps that still apply. These notes are as they were released, with every fix, and with flags that have since gone.

## 0.5.0 (2027-01-10)

[The changelog](../CHANGELOG.md#upgrading-from-040) has the upgrade's steps.

### Changed

- Under `--every now`, compaction keeps up with large partitions. It empties blob files in slices, and merges large segments beside the runs instead of stopping one.
- `backup` and `restore` copy the files of one version side by side, also from a local disk, and a backup no longer starts again if the pending uploads take over ten minutes to copy.
- `verify` checks the saved files with less CPU time.
- A run's report names a step's `dearest_key` only if its group has 10,000 rows, since reports outlast an erasure.
- A small run waits less for HDFS or S3. The maps' file is saved while later stages run, and the bodies that edited records rest on are checked side by side. On HDFS, files and log entries are opened before they are needed.
- Large incremental runs stay on the resident workers, unless Spark's further cores repay its start. `spark.deltaforge.preferredWorkers.runBytes` is now `auto`, and a size that you set there is no longer multiplied by eight. Spark no longer starts for a run that does not use it.
- A build on many machines has even shards, and starts the largest first.
- Pairs may have a shard for each partition, where they had at most half as many.
- A cluster's large runs compress each record once, before it crosses the network, and read large uploads in fewer calls. A first single batch of records under 8 KB skips the search for changes.
- The warm-up beside a first build no longer maps whole files a second time, which could double the cost of a build from a few large files.
- A run's `read` figure now includes the compressed files that were kept as they came.
- On a cluster, idle and spare workers take over long tasks that are slow or queued, and a worker on probation no longer doubles a stage's time. A stage whose tasks all take over 10 s no longer runs them all twice.
- Among more than 48 workers, a run that loses a zone mostly goes on, instead of starting again.
- A task on a resident worker may fail nine times, as on Spark, and `spark.deltaforge.faults.fail` strikes its retries too.
- On HDFS, uploads and the start of their run wait for about half as many calls to the NameNode, and a large batch in the inbox is checked several files at a time.
- A batch with more files than the heap can hold is turned away at once, with the limit. It used to run out of memory minutes later.
- A server without tokens no longer slows down when hundreds of clients connect at once.

### Fixed

- A redirect to nowhere or to another spelling of itself, or a challenge by Imperva, Sucuri or Anubis, no longer removes a page. Whole fetches drop no answer silently.
- `linkgraph` has one link for each source and target, follows addresses with accents, lets no error hide a page, and obeys `noindex` beside any other rule.
- Uploads get 429 while the pending batches take more than half of the store's free room, so that their run still fits. A flood of bad batches gets 429 before its refusals fill the heap.
- A server takes fewer requests at once where `ulimit -u` or its cgroup allows under 11,000 threads, or its heap is under 700 MB. Reads of very old versions leave turns to the others.
- `submit` to a server refuses a batch of too many files before it sends any, and needs a fifth of the heap for the others.
- A large snapshot no longer starves beside refetches, nor a long upload on a machine whose clock is days behind. A killed slow writer holds others up for 35 s at most.
- An upgrade on a disk without inodes changes nothing, and says what to do. Clean-up deletes the lists of URLs to refetch after their 30 days.
- The clients send no part of a file that is rewritten or emptied during a batch, or that a writer in another container has open. Python's `submit_files` takes any number of files.
- After the active NameNode falls silent, waiting calls turn to the other one together, instead of one at a time for up to a minute.
- A change to hot keys no longer makes a nearly finished run start again as a full one.
- One refused call, a failed lookup of a name or a missing route no longer deposes a sound leader. A deposed one never ends its successor's application on Spark.
- `cluster status` counts other machines' ingest processes, and says why `node` refuses a description.
- A quarantine outlasts the undo of a drop, and a drop after noise. `quarantined KEY` prints the order value also once the job declares that field.
- An `OutOfMemoryError` that a future reports, or that the job catches on another thread, quarantines no record. A costly function's fallback for one is not saved.
- An export or a salvage marks a snapshot's deletes with `_deltaforge_snapshot`, so a new store treats late lines as the old one did.
- Only a snapshot with `--reset-order` switches an input between times and numbers. Any other could replace newer records.
- A page that redirects to its host's own spelling with `ß` or `ς` is kept.
- A takeover is refused while the restored store has an older version than the old one's readers may have seen.
- Erasing removes the keys that the version log quotes. Under `spark.io.encryption.enabled`, temporary files are encrypted, and neither the disk cache nor the shuffle plug-in is used.
- A late copy of `cancel` stops no later run. Without a server, `run` publishes the pending batches before a cutover, and not in it.
- A slow upload with noise gets no 503 for a clean-up or a newer upload. No line is noise once a library has loaded a class of the job by a computed name.
- A map that waits for over a second is not blamed for another record's failure. A full run that switches jobs says `NOT erased`.
- `run --mode full` also erases what holds, failed deployments, quarantines' reasons and cancelled builds kept of deleted records. Its reason says `NOT erased` while a pin, a consumer, a build, an unfinished upload or a saved answer still has some.
- On S3, an empty 200 or a gateway's own 404 or 412 no longer loses a batch, drops a snapshot's files, fails a backup or ends a server. A sender's folder may be called `input`.
- A server's first batch no longer takes the place of a lost log entry.
- A user's sort order or partitioning no longer stops the Iceberg sink when its column goes. A commit from outside no longer costs a table a version's tag, and a server with a wrong clock no longer shortens `grace`.
- A Debezium source stops at an old row that its earlier events disprove, at a changed column, and at a type that it cannot convert. It takes a restarted snapshot unasked if that shows every earlier row.
- Decimals and times in Kafka Connect's nested records and maps are converted.
- A cut-off broker, a paused machine, a new leader during a first read, or compaction between two reads no longer hides a tombstone. Neither such a broker nor a clock that is slightly behind costs a source its position, and transactions are not taken for compaction.
- A reload keeps the records of messages without a key. A first read asks if keys have changed partitions and messages have expired.
- A retention below the declared one no longer hides the delete of a key that came from the topic.
- With thousands of kept versions, `backup`, `restore`, `repair`, `log` and `run --mode full` no longer take the square of their number, and reads of an old version no longer fill the heap. A server stops a `log` whose client has gone, and publishes batches while `run --mode full` checks the older versions.
- `log` and `changes` take a table's key after a deployment has changed it.
- A local store whose machine booted with a slow clock keeps its pins, its consumers' unread changes and the versions of `--keep-for` when the clock is put right.
- A lake source keeps a quarantine when a file is rewritten, takes a partition's value before a file's column of that name, and follows a corrected name mapping.
- A lake source notices a file that was replaced at its path, also in Iceberg's format 1 or after its table dropped it, a Delta table that was restored to the same version number, and every repeated key. The unfinished commit of an Iceberg writer no longer stops it.
- The first load of a lake table or of another store's table no longer leaves records that the table lacks, and a chained input no longer merges keys.
- A folder source no longer guesses the order of files whose times are equal.
- A page of some megabytes no longer crashes `submit`. Slow uploads and idle connections neither hold up others nor fill the heap.
- `clean` frees a full HDFS, and full runs and compaction know how much room it has.
- A run no longer takes the result of `readAs` that an upload computed for another job or input. `deploy` notices a changed `@Named` or type argument of such a function, and the TLS settings and timeout of a costly map's `HttpClient`.
- A waiting or cancelled deployment no longer ends a quarantine, drops a fetch, or has sound revisits, lines or snapshots refused. A dropped field ends no quarantine, and `status` shows no build for a held job.
- A snapshot of an ordered input dates its deletes, so a late line or dump revives none. With numbers as order values such a line is refused. A snapshot no longer starves beside refetches.
- Noise no longer brings back the bytes of a record that a delete, snapshot or rollback has removed. An exact batch whose line would lose to a later fetch is refused. After `--reread`, a delete leaves no key behind.
- `release --all` frees every record, even if the file of quarantined records was away.
- An edit of your own steps, or a release that leaves the parser alone, needs no `--reread`. A cancelled preview no longer keeps a built-in job from its upgrade.
- `export --input --version N` has the fields that were dropped since, and `quarantined KEY` prints the record's order value. A table source asks before a new field ends a quarantine.
- A cancelled preview's field of another type empties no other field.
- An expired receipt gets 410, and the clients then stage its file again.
- Under `--every now`, a batch that arrives during a held run starts the next.
- A field of a job that never went live no longer has a sound revisit listed for refetching. A quarantine outlasts the drop of a field that differed in its last line of noise. A lack of memory is seen in any future or thread of a job, even if nobody reads its result.
- After a salvage's steps, a repeat of one of the old store's batches counts once, and readers get no older version. A folder's replay undoes no later batch that the salvage has.
- A salvage gets past a rollback whose version is lost, and the job's checks judge its pending batches by the old store's tables.
- A server no longer publishes a file that it compacted while idle, and that was lost since.
- A dropped input can be exported however many deployments follow. A late `cancel` leaves a later preview its rows.
- Under `spark.io.encryption.enabled`, ingest processes encrypt their temporary files too.
- A salvage gets past lost entries of the batch log, and asks for their pending batches by number. A repeat of a published one is refused, if a kept version has its id.
- A salvage keeps the answers of costly maps since the backup, and the sizes with which `shrinksAtMost` compares.
- `approve` refuses a deployment's hold that an old rollback has closed, instead of succeeding without effect.
- `restore --salvage` writes deletes, order values and quarantined records, finds the current records beside a lost file, and prints the commands that send it all, each with its batch's options.
- `repair` finds lost jars, older versions' tables and log entries, lists lost quarantined records, and installs no file that a backup caught half written.
- A plain copy between a disk and a bucket is told from a missing store.
- After `restore --salvage`, a lake or `deltaforge:` source asks for `--reload` instead of leaving rows that its table no longer has. If you have salvaged such a store, reload the source once.
- After `restore --salvage`, a folder or Kafka source goes on where the old store's stood, instead of taking its lines since the backup again, over later batches. If you have salvaged such a store, repeat under new ids what others had done to that source's keys since the backup.
- `COMMENT ON TABLE` no longer stops the PostgreSQL sink.
- A REST catalog's stale answer no longer makes the Iceberg sink delete a committed version's files.
- In SQL, `CASE` also guards the divisions and casts inside a subquery.
- The Iceberg sink reloads a column that was dropped and added again, keeps an optional column optional, and survives a gateway's 404 and a slow clock. The PostgreSQL sink stays in its schema when its user gets one.
- SQL binds as in PostgreSQL. Views had wrong rows with `::` or `||` after another operator, chains of `USING`, a star over `USING`, a comma before a join, a quoted default in `CASE` or `COALESCE`, an alias in a `FILTER`, or rankings that differ in a cast.
- `CASE` guards a subquery, and a grouped view keeps its whole key whatever else it selects.
- `deploy` refuses a table or column whose letter case changed, which emptied it. A `DECIMAL` that is too narrow for a kept value fails the build.
- In SQL, a subquery with aggregates may use an outer column outside them, as in `(SELECT SUM(n) - o.qty FROM …)`.
- In SQL, a subquery under `GROUP BY` no longer reads another column of its group, or is refused for using one, and a `HAVING` may have several. `CASE` also guards a subquery of many rows, and a `SUBSTRING`, inside a subquery. A `CASE` that tests a `NOT NULL` column for null no longer ends in a `VerifyError`.
- The OpenSearch sink waits for a closed index, and a reload replaces it.
- A job that fits the executors' heap but not the resident workers', or a link that is reset, no longer gets sound records quarantined. Spark takes a run that the workers cannot finish, or that has no worker left.
- A run fails, and quarantines nothing, if its heap is also too small for a record that was mapped before.
- Many records that kill their process are all found and quarantined.
- With `spark.network.crypto.enabled`, `spark.ssl.rpc.enabled`, `spark.authenticate.enableSaslEncryption` or `spark.io.encryption.enabled`, small runs no longer send rows in the clear. They are then Spark jobs, and slower.
- A full or hung scratch disk, or a few workers without a route to the store or to a costly map's service, no longer stop versions or `cancel`. A worker whose disk hangs for two minutes ends.
- A worker that is slow to load a model no longer ends again and again.
- A server without `--elect` goes on publishing after a moment without threads or heap.
- Small runs work behind a firewall that drops the workers' ports. Our settings for Spark follow from your `spark.executor.heartbeatInterval` and `spark.task.maxFailures`.
- A costly map's `concurrency` also holds beside a build, which takes half of it, and beside a frozen leader's executors.
- `status --check` shows a server's failed run after a restart too, and with the store as its target.
- Ingest processes that fail as they start no longer stop versions.
- A map that follows `saved` names the record on which it throws, so that the record can be quarantined.
- Spark also takes a small run whose job lacks direct memory on the workers, or catches an `OutOfMemoryError` there. Such a job's fallback may have been published: `verify` shows that, and `run --mode full` mends it.
- A worker could crash at its start, with exit code 134.
- A task that runs alone after a lack of memory waits for as long as a thread of the job still computes, so a sound record no longer gets its map's fallback.
- `cluster up` no longer gives up on an ingest process that poison records end several times in a row, and `node` starts such a process again without a pause.
- A moment in which no thread can be started no longer leaves a server answering 503, or a source, a sink or a run waiting, until a restart.

## 0.4.0 (2027-01-10)

### Upgrading from 0.3.1

- A run stops if a saved record's accessor gives another value than its field holds, such as a default for null. Move that code to the constructor or a static method.
- Without Spark, `serve` and `run` start a second JVM with the same options. If you set `-Xms`, or an `-Xmx` close to a container's limit, leave room for the server beside it. You may delete a store's folder `crash-notes`.
- `ingest` ends after a check that never returns, or if it runs out of memory. Run it under something that starts it again.
- CSV with a number like `1,250`, whose mark no other number of the file settles, is refused. Mark the input's record `@DecimalMark(POINT)` or `@DecimalMark(COMMA)`.
- CSV is refused if a title would fit the header as a record, or if rows with a trailing separator would also fit shifted. Mark the record `@TrustedCsv` to read such files as before. A row of totals that fits the header is now a record, so have producers leave it out.
- Files and folders whose names start with `_` are now read, except known markers such as `_SUCCESS`. A folder source stops at those that it had ignored: move them away, or take or skip them as it says. Have producers start the names of unfinished files with a dot.
- Parquet durations must be in microseconds. If a store has counts in another unit, send those records again, or write the column as integers in that unit.
- Rows whose undeclared `_change_type` says that they are deleted or old are refused. Leave out old rows, and set the delete marker for deletes.
- The folder `tag=/` now gives an optional text the value `""`. Use `tag=__HIVE_DEFAULT_PARTITION__/` for no value.
- Once an input has a batch, `deploy` refuses to add, change or remove its `orderedBy`, to turn a `float` into a `double`, and to bring back a dropped field's name. Use a new field, or migrate to a new input. What earlier releases have deployed stays. Let a deployment that changes an order go live before you upgrade; if it was cancelled, deploy the live job again.
- A takeover over HTTP needs `call=`, any new text that only its retries share. The Java client has sent it since 0.3.1.
- `verify` takes no slices, and writes nothing. If it fills the scratch disk, use `verify STORE --scratch DIR`.
- `shrinksAtMost` compares with the last 24 hours that had a version. With one run a day those are 24 days, so raise the share if such a table shrinks steadily.
- The test kit refuses a deployable job object that may hold a fake. Pass `JobSetup.NONE.unguarded()` to run that very object.
- A rollback that would bring back a damaged record is refused, and sending the record again no longer helps. Restore the file, or choose another version.
- Each Kafka source stops until you remove it and add it again with `--option format=records` or `--option format=debezium`, which keeps its position. Drop `format=json`, `flattened`, `deferrable`, `replace.null.with.default` and `decimal.handling.mode`. Its user needs the right to describe the topic's configuration.
- For Debezium, first give the connector and the table [all the required settings](../docs/guides/debezium.md), and add `--option settings=confirmed`. If a table was truncated without `skipped.operations=none`, submit a snapshot of the table.
- If Debezium's timestamps have no zone, add `--option time.zone=UTC` to read them as before. If its times fill numeric fields, add `--option time.unit=millis`, `micros` or `nanos`, as the stored records have them. A binary column no longer fills a `String` with Base64, so declare a `byte[]`.
- Give the source of a compacted topic `--option delete.retention.ms=N`, the least value that the topic's setting ever has. If 0.3.0 was the last to read a compacted topic or one of Debezium's, use `source sync --reload`.
- A job whose costly map has no label no longer runs. Add a label, and deploy with `--keep-answers NAME`. If several such maps share a name, label them under 0.3.1 first.
- A repeat of a batch that an earlier release accepted is read by today's rules. If that gives other records, it is refused with the word that the first batch stands: do not send it under another id.
- To keep Spark's event log, set `spark.deltaforge.eventLog=true`. A cluster's `spark.eventLog.enabled` and `spark.decommission.enabled` no longer apply, nor on YARN its `spark.executor.maxNumFailures`.
- A plain copy of a store in a bucket, as by `aws s3 sync` or replication, is now refused, because its original's clean-up could delete its files. Run `deltaforge backup COPY NEW`, and use NEW. A copy that has already published a version is not affected.
- New stores, backups and restored stores have the mode 700. If other users write to the inbox or read the folder, pass `--group` to `init` or `backup`, or give the empty folder the mode 770. Existing stores keep their mode: close them with `chmod 700`.
- Outside Linux, admin requests need a token. Set `DELTAFORGE_ADMIN_TOKEN` for the server and `DELTAFORGE_TOKEN` for its clients.
- `submit --snapshot --confirm` no longer forgets order values and deletes, nor undoes newer records. Where you want that, add `--reset-order`: `reset_order` over HTTP and in Python, and `Kind.CONFIRMED_RESET` in Java.
- `serve --standby` is gone: remove it from your commands and from `serve_options`. `/v1/activity` no longer lists `standby`. With our launcher, open port 9018 among the workers and from the servers.
- On your own Spark, each executor listens on one more port, which the servers and the other executors must reach. `spark.deltaforge.workers.port` fixes it. `spark.deltaforge.shuffle.driverBytes` is gone.
- `restore` no longer replays, so `--batches`, `--skip`, `--skip-lost-ids` and its `--record-budget` are gone. If the old store has lost files that the backup lacks, add `--salvage DIR`, and send again what it lists. Before you upgrade, finish any restore that is under way, and `run` the restored store once.
- Pause the producers for `backup --partitions`, since that copy cannot catch up. Nor can a restored store that has published a version, or was opened with `--no-catch-up`: restore to another place.
- New stores and backups on S3 keep their files under `input/NAME/…`, and likewise in their other folders. Copy the object `file-prefix` with them.
- After `restore --take-over`, the old store's servers answer 410 for their status and latest version, and its sources and sinks stop. Point readers, and stores that follow its tables, at the new store.
- PostgreSQL now refuses other writers of a sink's tables, which are loaded once more. Move your own columns to another table, or the sink stops.
- An instant finer than a microsecond stops PostgreSQL's sink. Call `truncatedTo(MICROS)`, or add the sink again with `--option instants=cut`.
- `iceberg:s3://…` is refused. Remove that sink, and add one through a REST catalog, which loads the tables again.
- PostgreSQL's sink no longer rewrites a table. When a field changes its type, drop the table or run the statement that the failure gives. A new column comes last. Detach tables that inherit from the sink's.
- **`source sync` has fewer flags.** Replace `--replay-remaining` and `--reload-remaining` by `--replay` or `--reload` with `--confirm missing`, and `--replay-changed` and `--skip-changed` by `--replay` or `--skip` with `--confirm changed`. HTTP has `confirm=…`, and Java has `SyncRequest`.
- **A folder's replay or reload needs each file under its old name, with its old bytes.** Move archived files back first, and name each corrected or emptied file with `--corrected`.
- **A replay or reload needs `--confirm overwrite` if the input has another writer,** and so does a table source whose input gains a field (`source sync --replay --confirm overwrite`). Sources of one input no longer replay in turns.
- **Let a replay or reload finish before you upgrade.** Otherwise that source stops until `source sync --reload`. To take again files or messages that 0.3.0 may have skipped needs `--confirm overwrite`.
- **A folder source stops if it might not see a local file's writer,** as on NFS, outside Linux or for another user's file. It used to wait a minute. Have writers rename finished files, and add the source again with `--option renamed=true`.
- The results of `tryFlatMap` need a supported type, with the JDK's plain or immutable collections. Before upgrading, change a job that emits others: return all results from `tryMap`, and divide them by `flatMap`. A row that takes over 4,096 paths through a job must be immutable or copyable too.
- A batch with a revisit or a 304 that cannot be compared with its kept page is now refused. Give `--skip-revisits`, or a source `skip_revisits=true`, and fetch the listed URLs again.
- A `cluster.toml` with over 20 DataNodes needs `[zones]`. Give every host its rack or zone, or put all hosts in one.
- `node` refuses a cluster on HDFS with only three workers, which stopped whenever one was away. Add a fourth before you upgrade.

### Added

- Any job can include the parsed pages and links of `webindex`, and `new DIR --from webindex` starts one. The built-in job `linkgraph` follows redirects and canonical links, clusters near-duplicates and ranks domains.
- `source add --from iceberg:LOCATION#NAMESPACE.TABLE` or `--from delta:PATH` keeps an input equal to an Iceberg or Delta table.
- `Keyed.iterate` runs a loop over a graph, for a number of rounds or until no value changes.
- `Input.readAs` declares what a job sees of each record. A refetch that differs only in what that function ignores is [not stored](../docs/guides/noise.md). `webindex` does this with `--param noise=ignore`. `submit --exact` stores such lines anyway, and `deploy --reread` consents to another function.
- Any workers can be drained and retired together, by `hosts.retired` or `cluster up --retire`. `cluster balance` gives new workers their share of the data, and `node --spot` adds a worker that may go at any time.
- `repair` fetches lost files from a backup while the store is in use, and names the records that must be sent again.
- Patch releases of this one can be rolled out zone by zone. A process of a release that does not fit is refused by name.
- `log` shows each change of a row, with its batches and their files. `deploy --hold --wait` and `changes --to candidate` preview a job, and `status --check` fails when an operator is needed.
- `Rows.saved(name)` keeps a step's rows, so that a deployment fills later steps from them, and runs no earlier map.
- `init` and `deploy --sql FILE` make a job of `CREATE TABLE` and `CREATE MATERIALIZED VIEW`. With `--pipeline` too, views read that Java job's tables.
- `Pipeline.oneRow` gives a row that every version has, and `Pipeline.table` reads a published table again.
- A field of type `Utf8` is sent and saved as a `String` is, but gives a function its bytes, which spares decoding a large text.
- `Input.fetches` takes each fetch of a web archive, with its status, media type, chosen headers and body.

### Changed

- State that is only out of reach is waited for, and a full run for it is abandoned if the file returns. Readers get 503 meanwhile.
- The launcher sizes HDFS and Spark's master from the description, and its NameNodes use G1. A new store gets 40 partitions for each core.
- Clean-up on S3 paces its deletes, and every 503 counts as throttling.
- Small runs go to pairs of workers in different zones, which cache each other's shards. With our launcher they outlive leaders, and Spark's executors exist only during large work.
- A small run chooses its threads by what the last one cost, so jobs with many joins or a slow function publish sooner. A day's changes to `webindex` take about a tenth less CPU time.
- The Python client encodes plain records twice as fast, and `demo` times its second refresh, which is as warm as the rerun beside it.
- Rows print a `float` or `double` with its shortest digits, alike on every Java. A sink loads a table again, once, if its key holds such a number.
- On HDFS, reads and writes keep away from a DataNode with a slow disk or link, and small ones are hedged five times sooner. The Java client sends an upload elsewhere if one ingest process holds it up.
- With three or more servers, a frozen leader is replaced after about 2 s. One slow run no longer delays the next.
- A lost zone holds up writes for about 3 s, and an active NameNode that hears no DataNode gives way to the other.
- Both clients send the small files of a batch in one request, in Python by `submit_files`. `webindex` parses pages as UTF-8, and an idle server wakes less often.
- `generate` has the load `realistic`, and `noisy/4` makes a day of 4 ticks.

### Fixed

- `backup` also checks the tables of older versions.
- A frozen clean-up no longer deletes files of a store that was restored to its place on S3, or on a local disk outside Linux.
- A record that loops, fills the heap or kills its process is named and quarantined on every Java, and readers go on. Without Spark, `serve` and `run` now run the job's code in [a child process](../docs/internals/workers.md).
- A web archive no longer deletes a page for a firewall's marked challenge, a rate limit, a redirect to the same URL, or a browser's request for an image.
- A page that names no encoding is read in the one that the crawler noted in `WARC-Identified-Payload-Type`.
- A crash just after a commit no longer loses URLs that a racing batch added to the list to fetch again.
- `run --mode full` erases removed parts of records, unused saved answers and the notes of failed runs, which used to reach later backups.
- `init` and `deploy` refuse a jar or `--file` that is still being written.
- CSV may have quotes in a column's name, and `""` for a key. MySQL's escapes in quoted cells are refused, and no longer kept as text.
- The Java client no longer searches all processes for the writers of a closed file. It now depends on JNA.
- A sliced build under `--on-poison quarantine` goes on past poison records, instead of mapping its input again.
- An incremental run whose single part outgrows the scratch disk turns into a sliced full run, instead of failing for good.
- A refusal of a time that is over a day ahead is not kept, so a server with a slow clock cannot spend a batch's id.
- The first read of a compacted Kafka topic asks before it takes values that may have outlived their tombstones in another partition.
- Damaged order values no longer need a backup. The error names the input, and a snapshot with `--reset-order` replaces them.
- When a patch of Java changes the rules for time zones, a job that uses them is rebuilt, and workers with other rules are refused. The first run after this upgrade is a full one.
- `webindex` gives Java 17's tables on Java 21 and 25.
- A version that only `--keep-for` keeps costs only its changes. Under `--every now`, each 65th kept a copy of the state.
- A source's replay or reload is one batch, so readers and sinks no longer see old values on its way. It asks before it undoes a `submit` or a `quarantine`, and does not take an overwritten file for a correction.
- A stopped source publishes no empty versions, and the console and the example alerts show it.
- A field that is deployed before an upgraded table source's first read is filled in.
- HDFS keeps each block in three of the zones that `cluster.toml` or `cluster up --zones` gives. `cluster status` names lost files, and `deltaforge_storage_lost_blocks` has an alert.
- `node` replaces a damaged copy of `cluster.toml` in its folder.

## 0.3.1 (2027-01-09)

This release only fixes bugs. Some of them lost or changed data, so after upgrading see what to repair.

### Upgrading

A store of any earlier release opens with its pending batches, ids, saved answers, kept versions, sources and sinks. The runbook has the procedure. From 0.2, also take the steps of 0.3.0.

**Producers and readers, beforehand**

- An input with `orderedBy` refuses a line or file that lacks the order field, deletes and earlier exports included. Send `null` or an empty cell where a line is to win regardless. Kafka's tombstones and Debezium's deletes need nothing.
- Only a snapshot with `--confirm` resets order values, dates of fetches and remembered deletes. Give that option when a counter starts again.
- Close a file before you pass it to `submit` or a client. A flush is no longer enough.
- For an optional text in CSV, `""` is now an empty text unless the file quotes every cell, and an unquoted `\N` is no value. If a producer means "no value" by `""`, have it leave the cell empty. Give all rows as many cells, and end a lone header with a line end.
- A Parquet `TIME` fills a number only if it is in microseconds, and a `FLOAT` fills a whole number only below 2^24. Write other such columns as integers.
- Have a crawler fetch pages without `X-Requested-With: XMLHttpRequest`. HTML that answers such a request now counts as a failed fetch.
- With upserts, a decimal key that is only respelled, as from 1.5 to 1.50, has an upsert and no delete. Have followers compare such keys as numbers.
- The clients refuse changes and splits that come with neither chunks nor a `Content-Length`. Have a gateway answer in HTTP/1.1.

**The connectors' systems, beforehand**

- Give a Kafka source's user the right `DescribeConfigs` on its topic. Give an OpenSearch sink's user `crud`, `indices:admin/get` and `indices:monitor/stats` on the sink's indexes, whose aliases `….write` become `….writers`.
- Keep a topic from being compacted until the upgraded source has read it once, as with `min.compaction.lag.ms`. Otherwise the source may stop and ask for a reload: if its input has keys from elsewhere, or if the topic has grown, has expired or skipped messages, or is not partitioned as Java's producer does it.
- The PostgreSQL sink stops if its table is partitioned, or if a trigger or an extension diverts its rows to inheriting tables. Make such a table a plain one again.

**Before you stop the old release**

- An undeclared column `deleted` no longer deletes Debezium's rows. To go on leaving them out, deploy a job that names another marker with `deletedWhen`, declares the column as an optional field, and filters by it. Do so before the upgrade, or rows that are marked in between will stay.
- Let submits finish. A repeat of an old batch is refused if its files now give other records, or were in the inbox and have been cleaned up. The batch stands.
- Let sinks catch up. A table or optional field that leaves the job in the PostgreSQL sink's first step is left for you to drop.
- Let sources finish their replays and reloads. One that failed under 0.3.0 goes on once its cause has gone, except a table's reload, which stops and asks.
- Take a backup with the old release. It is the only way back: the first change raises a store to format 7, which 0.3.0 refuses.

**Before you start the new release**

- Stop every old process, and upgrade servers, workers, commands and clients together.
- If a store follows another by its path, upgrade the upstream store first, or soon after. Until then the follower's consumer there stays behind, and holds back clean-up.
- Beside each `DELTAFORGE_SINK_<NAME>_PASSWORD` and `DELTAFORGE_SOURCE_<NAME>_PASSWORD`, set `…_PASSWORD_FOR` to the connector's URL. Until then it has no password, and its failure shows the line to set.
- On Linux, a server without tokens answers only its own user and root. If other local users or services use it, set tokens.
- Without `--keep` and `--keep-for`, a version also stays for an hour after it was replaced, which takes more disk under `--every now`. For the old rule, give `serve` or `run` `--keep 48`.
- Raise `--record-budget` if one call of a costly map may wait for over 45 budgets, by default 15 minutes, without waking, or if a static initializer waits for over 200 s or computes for over half an hour.
- `cluster new` needs four workers for HDFS, since three stop when one is lost. A cluster of three still starts, with a warning: add a worker.
- Under the launcher with `spark.executor.cores`, an executor's default heap is 2 GiB for each of its own cores, not of the worker's. Set `spark.executor.memory` to keep more. With over four executors on a worker, open all ports between the cluster's machines.

**Jobs**

The first run is a full one, and readers get the last version until it succeeds.

- If it stops at a sum that does not fit a `long`, correct the records, or deploy the job with `Reducers.decimalSum`. For a checksum that is meant to wrap around, use `Reducers.invertible(Long.class, value, 0L, Long::sum, sum -> -sum)`.
- A record that crosses modules, or that a join, reducer or costly map saves, stops the run if its constructor or accessors would change its values again, as by decoding a URL twice. Move such code to a static method.
- A function under `tryFlatMap` whose results cannot be copied may be called again in another thread. If it emits under a lock that another step takes too, the run stops. Emit immutable records, or emit outside the lock.
- A declared `TZ`, `user.timezone` or `user.language`, which 0.3.0 ignored, sets the job's zone or locale from its next deployment on. Deploy the same jar with the same options, or add `--time-zone` and `--locale` to keep the old values.
- CSV that may mean other rows is refused, as for a row of totals, or `CORP\tom` in TSV. If your producer's files are sound, mark the input's record `@TrustedCsv` and deploy, before you resume the producer.
- A new `orderedBy`, `@CaseSensitive` or `@ReplacesSurrogates` applies from the cutover, and no longer from `deploy`. Let the job go live before you send batches that rely on it.
- While the guard refuses a deployed job, its inputs with checks answer 503. Deploy it again with what it must declare.
- While a job waits that changes both a field's letter case and its type, give each spelling its own column in CSV. A shared column takes only plain words and whole numbers.
- `JobDriver` and `JobCheck` refuse costly maps that `deploy` refuses, so give each a label of its own. They also guard more jobs with a second constructor: declare what those read in `JobSetup`.

**Sources and sinks**

To give one a new option, remove it and add it again under its name, with its old options too. It keeps its position.

| if | then |
| --- | --- |
| a topic has Debezium's events | The source stops where they cannot prove a setting, so give it the options that vouch for yours. With `REPLICA IDENTITY FULL` those are `nulls=take` and `replace.null.with.default=false`. Without it, give `binary.handling.mode` and `decimal.handling.mode` in place of `nulls` |
| Debezium's events are flattened | The source stops. Take `ExtractNewRecordState` out of the connector, or run a second connector without it. Remove the source, submit a dump of the whole input with `--snapshot`, and add the source with `format=debezium` and with `skip` for the messages from before that dump |
| plain records have Debezium's headers, as an outbox's do, or a field `__op` or `__deleted`; or have nulls, and keys that are objects, in a topic named like `a.b.c` | Add `--option flattened=false` |
| the server might not see the writers of local CSV or TSV | The source stops at a file without its last line end. If your writers rename finished files, add `--option renamed=true` |
| old files lie in folders such as `event=mail.open`, which 0.3.0 ignored | The source stops. `source sync --replay-changed` takes them, over any newer values, and `--skip-changed` leaves them out |
| a PostgreSQL sink's URL names a class other than the driver's own for TLS, as with `socketFactory` | Add the sink again without it |

The PostgreSQL sink's first step locks each table briefly, to add a constraint `deltaforge_version`. Readers now wait while a table's fields change. A table that leaves the job is only emptied if it has grants or policies, so drop it yourself.

**Scripts and programs**

- `approve` needs `--hold ID`. Take the id from `holds` in `status --json`, which no longer has `changed`. A deployment that a check holds has the state `held`, and no longer `building`.
- Away from a terminal, `changes --from N` needs `--from-id` or `--to`. The command reports the next id on standard error.
- `export --input` refuses an input that has quarantined records. Add `--confirm` to leave them out, as before.
- `run STORE --spark URL` fails while a server holds all the cores. Name the servers instead, or stop them.
- Add `--take-over` to the last `restore --catch-up-from`, but not to a rehearsal. It seals the old store for good, and until then the restored one takes no batch of its own. Our launcher needs no option if its HDFS serves the old store.
- After `restore --no-catch-up`, a catch-up to the same place replays, and may need `--batches`. For a copy, restore to an empty place.
- A restored or copied store that follows another store's table gets its own consumer upstream. Remove the old store's consumer there when you retire that store.
- `source sync --replay` and `--reload` are refused if files or messages are gone or overwritten, and name them. So empty a wrong file instead of deleting it. They are also refused if they could undo another source's newer records, or bring back Kafka messages, or in a replay a table's rows, that were skipped after a rollback under 0.3.0. `--replay-remaining` and `--reload-remaining` accept those effects.
- A refused replay or reload no longer stays ordered, so `--skip-changed` cannot continue it. Use the source's option `repeats`, or `partial_updates=skip` for Debezium's placeholders and doubtful nulls. A reload no longer takes a change that `--skip-changed` left out.
- Let a source that follows a table read once before you deploy a new field. If it skipped or replayed under 0.3.0, a new field stops it and asks for a reload.
- After a rollback, a source waits until the input's other sources have replayed or skipped their older records, even with an `orderedBy`.
- Your own HTTP requests need the header `DeltaForge-Up-To` to change a source, sink or consumer, to cancel a deployment, or to clean up with options. A refused takeover needs a new `call=` or a new id.
- Staged files that a deployment or a clean-up has overtaken get 410 (`EXPIRED`), not 400. Have your own HTTP senders stage again on that status.
- To submit a live file of a table with a log from Python, pass `ignore_table_log=True`.
- `Intake.lost` now saves the loss. In a source of your own, use `Intake.mismatch` where a corrected URL should resume the source.

**Going back**

Use 0.3.0's `restore --no-catch-up` on the backup, and send the later batches again. That release cannot read the sinks' new checkpoints, so drop PostgreSQL's table `deltaforge_…`, Iceberg's table `_deltaforge_OWNER`, and OpenSearch's indexes `deltaforge.OWNER` and `TABLE.OWNER.…`.
`sink sync` then loads each target again, and Iceberg's earlier tags go.

### Repairing data of 0.3.0

**Tables.** The first run repairs these by itself:

- `sum`, `tally` and `totals` wrapped around.
- A row could change on its way to another module or branch, or through a join, reducer or costly map: a set or map lost its order, or a record's constructor was applied twice or skipped. `tryFlatMap` could share a scratch buffer with later steps, or copy an empty array that they tested with `==`.
- A deployment that kept a module's state could hide that a map reads the clock, and retractions then left wrong sums.
- A full or cleaned scratch folder, or a lack of open files, made failure rows.
- `--time-zone UTC+3` meant UTC, and a job did not see its jars as under `java -cp`: scans by Spring or ClassGraph, relative URLs, package versions and `Files.probeContentType` could differ.

Saved answers stay. So give a costly map a new label if it met any of this, or if you changed an `HttpClient` that it captures.
And `release` sound records that were quarantined for a fault of the machine, for a heap that requests had filled, or for the time that copying their rows took.

**Inputs.** No run repairs a wrong input. Unless its row says otherwise, repair each case below in one of two ways:

- Send the *current* line of every key that may be wrong, deletes included, under a new id. Do not just send an old file again: without an `orderedBy`, it replaces newer records. If files are all that you have, send every later batch again too, in order.
- Or submit a *dump*: pause the producers, let the sources catch up, and submit the current records of the **whole** input with `--snapshot`. That deletes every record that the dump lacks, whoever sent it. Add `--confirm` if the input is ordered.

| if under 0.3.0 | what may be wrong |
| --- | --- |
| CSV had stray quotes, a surplus cell, records above the header, a second header, totals, a rule of dashes, keys that Excel rounded, backslash escapes or lost line ends, or a snapshot had an empty file | Records are lost, changed or made up. Submit a sound dump |
| keys came from a Parquet `FLOAT`, from 2^24 on | Records are merged. Submit a dump with integers |
| Python's `submit` was given a Delta Lake, Hudi or Iceberg table | Dead rows were taken too. Submit a dump of the live rows |
| a submitted file was still being written | Its end is missing |
| files on S3 lay under a folder that an empty object marks, or had a key such as `day//b.jsonl` | They were left out |
| an id was reused with a missing inbox path or an unexpanded wildcard | The batch passed for a repeat, and its files were dropped |
| an ordered input took an unconfirmed snapshot or an export of revisited pages, or a deployment added its order, or removed it and added it again | Older lines won, or newer ones were dropped. Only a dump with `--confirm` resets the order values |
| a job was being built that respelled a field, changed `orderedBy` or `@CaseSensitive`, or widened a number to `BigDecimal` | That time's lines were misread. If a respelling was cancelled, the field stays empty in later lines too, until you deploy the live job again: do that first |
| the job could not be loaded | Records passed by its checks. To find them, submit the files of `export --input` to a scratch store with the same job |
| a server froze during a command for a source, an inbox batch or a source's commit | Late changes replaced newer ones, or a connector went or came back. Look at `batches`, `source list` and `sink list` |
| a watched folder's files were corrected, replayed or archived, landed during a listing or within a second on MinIO, or had another owner | Without an `orderedBy`, older values won |
| a source replayed or reloaded | Records are lost, old or back after a skip, and other sources' newer records are undone. Another reload is no sure repair |
| a Kafka broker was restored, or a topic was made anew | Messages were skipped. If the topic is the input's only writer, `source sync --reload` takes those that it still has |
| a record moved to another Kafka partition while a transaction was open in its old one | Its older message won |
| Kafka's tombstones had text keys in quotes, or were compacted away unread | Deleted records remain, and the key without the quotes is deleted |
| Debezium's events were flattened, began after the topic's first messages had expired, or lacked a setting that the source now asks about; or their keys differed from their rows' | Values are wrong, unchanged rows are missing, or deleted rows remain. Submit a dump |
| a deployment that dropped a field was waiting, beside a Debezium source | The live job's field is erased. If it is still in use, have Debezium take an incremental snapshot |
| an input follows a table whose decimal keys were respelled, or whose fields changed | Keys are missing. `source sync --reload` replaces the whole input by the table |
| an input that follows a table gained a field | Old rows lack it. The source fills it in, unless the input has another writer or a rollback undid one of the source's batches. Then reload likewise |
| the old store went on after a restore | Its later batches are missing. Compare `batches` of both |
| `restore` replayed batches | It could approve holds, quarantine other records, and publish batches that were pending. A repeat missed a cutover or a connector's removal. Review the checked tables, `quarantined`, `deployments`, `source list` and `sink list` |

**Pages from web archives** may be stale or missing. One crawl without deduplication or conditions repairs all of these:

- The answer to a script's request deleted or replaced its page. The page keeps that answer's date, so its archive alone cannot repair it.
- A revisit was accepted for a page that a snapshot had replaced, or a 304 matched only an error. A source named only 100 of each batch's URLs to fetch again.
- Pages were dropped by a waiting deployment's input check, by a replay of `restore`, or for a full scratch folder or a lack of open files. An old page could win by a `WARC-Date` without a zone.

If you still have the files of **all** the input's batches, you can instead stop the servers, and submit an empty `.jsonl` with `--snapshot --confirm`. Then submit each batch that was not rolled back, in order, with its options, a new id and `--skip-revisits`. That releases quarantined records, so quarantine them again. Run only after all that, and fetch the URLs that the batches list under `refetch`.

**Sinks and followers**

- Run `sink sync --reload` once if a target was ever truncated or restored, or lost a shard; if OpenSearch has an async translog, or a template that maps a nested field; or if PostgreSQL has decimal or nested keys, a primary key of yours, a forced policy that hides rows from the sink, or `extra_float_digits` below 1.
- A store and its copy could overwrite each other's target. Remove the sink from one, and run `sink sync --reload` in the other.
- If an OpenSearch alias names two sinks' indexes, remove one of those sinks, delete its indexes, and add it again with a `prefix`.
- A PostgreSQL table whose fields changed lost your columns, grants, policies and indexes, so check the access to it. The sink also changed rows in a table of yours that inherits from its own: check such a table against your backups.
- Rebuild a follower's copy from version 0 if it read upserts across respelled decimal keys or a change of fields, if it ran Python's `follow` behind a proxy, or if it used `changes --from N` across a restored or rebuilt store.

**Stores and secrets**

- Run `verify` on the store, and on your backups, of which it now reads more. A server that outlived its store, or a copy that shared a bind mount, could delete input, and a disk cache could hide damage. The runbook has the repairs.
  0.3.0 dropped a sound copy of a damaged record as unchanged, so send that record once more after `verify` has named it.
- If a costly map sent a secret in a URL, messages may have shown it. Change the secret, and delete the store's `failed-runs/`.
- Pieces of deleted records stay in the compression dictionary until you ask for `run --mode full`, which rewrites the kept records that use it. The first run does not count. The pieces go once older versions expire, but stay in earlier backups.
- If a backup by HDFS's superuser has stopped a store's clean-up, give the store back to its user with `hdfs dfs -chown -R`.
- While the servers are stopped, delete old `deltaforge-source-*` files from their temporary folder.

### Fixed

The bugs above are fixed, and so are these. [The journal](bugs/README.md) describes them all.

- **Batches.** The loss of the batch log's newest file is reported as damage, where it dropped batches unnoticed. A proxy's 429 no longer deletes an accepted batch's file. A repeat is recognized after a deployment changes the input's order, checks or letter case.
  A process that cannot load the job or read a local file answers 503, and no longer refuses the batch for good. A batch that 0.3.0 refused in this way needs a new id.
- **Files.** More CSV is read as it was meant, such as a title that names the key. A missing nested column of Parquet gives a warning, as does a name that a `@CaseSensitive` input ignores, such as `DELETED`. `batches --refetch ID` lists all URLs to fetch again, for 30 days.
- **Runs.** A stalled put to S3, a hung disk, a leader whose port has closed, or a silent costly map or static initializer no longer stops all versions. Nor does a damaged body whose record has been sent again, also after a rollback, or an unchanged record that is too costly for the sampled check.
  A record that kills its process is also quarantined if pods start slowly.
- **Jobs.** Jobs run that use Saxon, Lucene 8 or the JDK's random generators, or that have over twelve branches in a row. A temporary file of `define` no longer makes every run full. A project from `new` builds under a path with `%20`.
- **Deployments.** A frozen `init` or `deploy` no longer replaces later deployments, nor a held deployment the live job after an upgrade. A deployment outlasts more outages, and its paid answers outlast its failure.
  Approvals add up, outlast a change of leader, and end with a rollback. A held deployment goes live once its input is corrected.
- **Sources.** `source sync` and `status` name the files that wait. A repeated put of the last file no longer stops a source, and a source no longer rests four times as long as an outage has lasted.
- **Sinks.** A table that is truncated or restored is loaded again, and a frozen target holds up nothing else. A sink with another `prefix` leaves the first prefix's tables alone. OpenSearch no longer finds a deleted key by its id.
  Iceberg keeps your tags and the ids of fields, and outlasts a restored catalog. An idle timeout, a long key, a publication or `LocalDate.MAX` no longer stops PostgreSQL's sink.
- **Clients.** Both stay with a server while bytes move on a slow link. Java's `rowsAtLeast` is no older than any version that a read has named.
  Python's finds the key `null`, waits for a run of any length, fails over after a gateway's error, and sends NaN and infinity.
- **Backups and exports.** `backup`, `export` and `verify` leave an earlier release's store in its format. A `restore` no longer takes an outage for damage, or deletes batches or logs after a long pause. A repeat brings later deployments, connectors and pins, and `--skip-lost-ids` gets past lost `ids/`.
  An export no longer replaces a table by the input of its name, or mixes two stores' versions.
- **Clean-up.** All servers follow the newest `--keep`, and a wrong clock no longer shortens `--keep-for`, pins or consumers' limits, or defeats `shrinksAtMost`. `clean` names a sink or consumer that keeps old versions, and aborts old unfinished uploads on MinIO too. On Linux and HDFS, a frozen clean-up spares a store that was moved to its path.
- **Disks.** The disk cache keeps within its size and its disk's inodes. A run or `verify` that fills a scratch disk tries smaller slices, and failed tries leave no files behind. A sliced `verify` needs twice a build's room in the store. Consumers and `export URL` work on a full disk.
- **Memory.** Slow readers, many pending files or revisits, long zstd windows, large Kafka messages, long lags and many sums or rankings no longer exhaust the heap.
- **Clusters.** The launcher's cluster recovers from a worker's long pause and a failed scratch disk, and `cluster status` names both. Under TLS it checks the store and the leader, through `/readyz`.
  `run --spark` no longer ends the leader's application, an executor on a lost Kubernetes node is replaced, and a server's name may have an underscore. The settings of `cluster env` outlast a loss of power.
- **Security.** A connector's password goes only to its own URL, crosses Spark's connections encrypted, and like a secret is masked in more encodings. A refused snapshot shows a writer no kept key, and idle connections without a token cannot use up a server's file descriptors.

## 0.3.0 (2027-01-08)

### Upgrading from 0.2

A store of any earlier release opens with its pending batches, ids, saved answers and kept versions. The runbook has the procedure. From 0.1, also take the steps of 0.2.0.

**Before you stop the old release**

- Let submits finish. Receipts of files that are staged but not yet accepted will be refused, so such files must be sent again. A repeat of an old batch gets 409 if its files now give other records, as a web archive with redirects does. The batch stands.
- Let a failed run or build finish, or its costly map's answers are asked for again.
- If a job reads files or variables, and has several costly maps of one name without labels, deploy labels.
- Take a backup. It is the only way back: the first write, even the pin of an `export` or a `verify`, raises a store to format 6, which earlier releases refuse.

**Stores and servers**

- Stop every old process, and upgrade servers, workers and clients together. The first run is a full one.
- The first `run` or `serve` fixes the job's time zone and locale, so start it where runs were made before.
- All folders of a local store but `inbox` must be real folders on one file system. Move a linked or mounted folder back, or go on with a copy that `backup` makes. `take-over-links` is gone.
- A store behind an HDFS Router is refused. Name the store by the name service that holds it.
- Replace `serve --zookeeper …` by `serve --elect`, and drop `DELTAFORGE_ZOOKEEPER_SECRET`. The servers need the same tokens, and must reach each other's HTTP ports, which on several machines takes `--host`.
- A server on HDFS without `--spark` takes its disk cache from `DELTAFORGE_CACHE_DIR` and `DELTAFORGE_CACHE_MIB`, and no longer from Spark's settings.
- The launcher starts an ingest process on each worker, with up to 512 MiB of heap. Open port 9017 to the cluster for TCP and UDP, and with TLS put the keystore there too. `ingest = ""` under `[hosts]` starts none.
- The launcher also starts a second, idle executor of about 400 MB on each worker. `--standby=false` in `serve_options` starts none.
- Spark settings of 0.1 are no longer translated. After `spark.deltaforge.`, write `preferredWorkers` for `homes`, `shuffle.` for `exchange.`, and `faults.stall` for `faults.twin`.
- Restore with `deltaforge restore`, not with `backup`. The launcher's servers wait while a restored store lacks a batch or deployment of the old one, unless you gave `--no-catch-up`.

**Jobs**

- A job that uses only its jars and parameters needs no edit. Any other job publishes nothing until you deploy it with the option that its refusal names, such as `--file`, `--env`, `--secret` or `--allow-native`. Add `--keep-answers MAP` for each costly map. Uploads go on meanwhile, unless the refused code is an input's check, or the `define` of a job with `deletedWhen` from format 1 or 2.
- Turn a path that was a `--param` into a `--file` of the same name. Move a step's calls of services and programs into a costly map, log to the console, and do not call `ZoneRulesProvider.registerProvider`.
- A costly map's function shares no static field with steps. Read secrets and open connections in the function, not in `define`.
- An edit now rebuilds the whole job, beside the live one. To keep the state of costly steps, move them into a module.
- Under `tryFlatMap`, complete a result before you emit it, since later changes no longer count. If results hold objects other than records, arrays and collections, the function is called twice.
- `JobDriver.of` and `JobCheck.of` load the job's class again under the guard, and take its declarations as a `JobSetup`. If a test shares a static field with the job, pass that object to a constructor, or pass `job::define`.

**Producers**

- A full run does not repair input that 0.2.0 misread. Send a snapshot if web archives left stale or missing pages, and send again, under new ids, files whose field names had another letter case.
- A refused request stays refused under its id. To send the same batch once the cause has gone, use a new id. The headers `DeltaForge-Refusals` and `DeltaForge-Retry` are ignored.
- A revisit record of a page that the store lacks, or has with another digest or charset, is refused. Send archives in the order of their crawls, or give `--skip-revisits` and fetch the listed URLs again.
- Field names match in any letter case. If an unrelated field differs only in case from an optional field or the delete marker, mark the input's record `@CaseSensitive`.
- A file under a Delta Lake, Hudi or Iceberg table, or under Spark's streaming sink, is refused. If you name only the live files, add `--ignore-table-log`.

**Readers**

- Over HTTP, `changes` needs `from_id` unless `from` is 0, so save `version_id` with each version. For a position saved earlier, read `id` from `/v1/versions/N` once. Let gateways pass the header `DeltaForge-Version-Id`.
- The Java client's `changes` and `follow` take that id too. Override `Follower.reached(version, versionId)` to save it.
- `export` deletes only the files that its manifests list. Before the first export into an earlier release's folder, remove the tables' folders there.
- An export of an input that took web archives has the field `_deltaforge_fetched`, and delete lines for pages that are gone. Skip the lines with the delete marker.
- The splits of an input with quarantined records need `confirm=true`.

### Added

- Sources fill an input from a folder, a bucket, another store, Kafka or Debezium.
- Sinks keep tables in PostgreSQL, OpenSearch or Iceberg. The store keeps the versions that a named consumer needs.
- A store on S3, which was not tested on Amazon's own service, and an image and a chart for Kubernetes.
- Ingest processes take uploads on the workers, and look up the pages of revisit records there.
- Servers elect their leader through the store, and a standby holds warm executors.
- A large batch or full run goes in slices, and resumes after a crash.
- Modules keep their state when another part of the job changes.
- A job's bundle holds its files, variables, properties, time zone and locale. Runs map a sample of records again, and stop if the rows differ.
- Checks hold back a version that looks wrong.
- Batches may be CSV or TSV, and may span several inputs. With `Input.orderedBy`, the newest record wins however late it arrives.
- A Python client, and `deltaforge new`, which starts a project without a checkout.
- `restore --catch-up-from` replays what the old store accepted after its backup. `backup --partitions` changes the number of partitions.
- `get --input`, `history --steps`, `schema`, reads with `at_least`, and `changes` by key, as upserts or with chosen fields.

### Changed

- A recrawl writes no body for an unchanged record, and a large record skips its later maps if its first map gives the same result.
- Builds cost less, small uploads share files, and a commit writes only what its run changed.
- On a cluster, servers divide the tables that are read, wide runs shuffle over a grid, large records cross the shuffle compressed, and small runs avoid slow machines.
- The launcher gives a new store at least eight partitions for each worker's core.
- `POST /v1/runs` reports the run that it waited for. A run with nothing to do reports the version's totals, and not 0.

### Fixed

- A URL's page is what its latest definite fetch says. A redirect, a 403 or another media type deletes the page, and an older fetch no longer replaces a newer one.
- Sloppy responses in web archives, fields in another letter case and far `INT96` times were lost or misread. Many files that were refused, as for a byte order mark or a quoted number, are now read.
- An edited file, variable or prompt can no longer mix two values in one version, and a job cannot get an earlier job's plug-ins.
- A step that changes an object in a row no longer changes it for other steps.
- A server that woke from a freeze could accept a batch that another had refused.
- A follower could get the changes of a rebuilt store, or lose rows when a table's key changed.
- Files could be deleted wrongly by a store's clone, by an export, and by a clean-up while a folder of logs was away.
- `run --on-poison quarantine` no longer fails a deployment over a record that is poison to the old job too.
- A server no longer accepts more than it can publish: past a stated backlog, uploads get 429. Slow downloads no longer shut out followers.

### Removed

- Jobs' bytecode is no longer inspected. So `run`, `status` and `verify` have no `warnings` about files and settings, a dry run has no action `resize`, and a missing library is reported only when the job needs it.

## 0.2.0

### Upgrading from 0.1

These steps still hold for 0.3.1.

**Stores and servers**

- The first run writes about twice the size of the kept input. Give the servers their `--keep` and `--keep-for` again.
- Send again, under new ids, what 0.1 read wrongly: files that were still open or empty, keys with unpaired surrogates, rounded or infinite numbers, decimals whose trailing zeros matter, garbled WARC pages, files in partition folders, and Parquet with a `MAP` for a record or a `STRUCT` of binaries. After a Delta Lake, Hudi or Iceberg folder, send a snapshot.
- Files that come back as `inbox/published-…` were accepted. Do not submit them again.
- Verify your backups. If an earlier build ran your costly map, give the map a new label if a `cancel`, a speculative attempt or an edit may have spoiled its answers. `release --all` brings back records that were quarantined wrongly.
- A new cluster makes an empty store only under the default name. Under another name, its servers wait for a restore or an `init`.
- `cluster status` must reach the DataNodes' HTTP ports, and `deltaforge.hdfs.hedge-read-after` replaces `dfs.client.hedged.read.*`.
- The launcher's shuffle plug-in replaces your own `spark.shuffle.manager`, and takes twice the scratch disk if there is room.

**Jobs**

- A rebuilt jar must be deployed, and the old job publishes until the new one has caught up. A costly map needs `.version(label)`.
- Some jobs must change, and are told so: those that set the JVM's time zone, locale or properties; have a reducer that breaks its laws; emit rows in another thread; give a table two fields of one name, or an `Optional` in an `Optional`; or have over 256 stages, or 750 steps in a row.
- Decimals keep their scale, so 1.5 and 1.50 are two values for `distinct`, though one key.

**Clients**

- An empty upload needs `Content-Length: 0`, a slash at the end of an id must be `%2F`, a flag such as `snapshot` needs a value, and a delete marker must be `true`, `false` or `null`.
- A record that outgrows the limit for a line once it is encoded, a check that takes over 200 s, and a query of over 100,000 parameters get 400. A WARC snapshot with failed fetches needs `--confirm`.
- Keep version numbers in 64 bits, since those of a restored store jump to 16 digits.
- Failures' messages, reasons for a quarantine, and the sizes and keys in reports need the admin token.
- Scripts must read what a job prints from standard error.

| in 0.1 | now |
| --- | --- |
| `/v1/tables/{table}/shards/{i}` | `/v1/tables/{table}/splits/{i}` |
| the Java client's `Accepted`, `NewBatch.Kind`, `downloadShard` | `Submitted`, `Submission.Kind`, `downloadSplit` |
| JSON trees from `explain`, `verify`, `export`, `clean` | records of `dev.deltaforge.protocol`. `verify` takes a `Progress`, `export` a `Format`, and `clean` an optional age |
| `DeltaForgeException`, `ErrorCode` | in `dev.deltaforge.errors` |
| the stages "sieve X", "X (relay)" | "detect changes in X", "X (bucket routing)" |
| `kind="errands"` in `deltaforge_http_in_flight` | `kind="admin tasks"` |

### Added

Semi and anti joins, aggregates as rows, more types, costly maps, parameters, changes of schema, deployments beside the live job, quarantine, rollback, progress, cancellation, and running on a team's own Spark or YARN.

### Changed

Large records are kept in blob files, and as differences. Refreshes take less CPU time, kept versions less disk, and a new leader publishes sooner.

### Fixed

Some hundreds of bugs, among them losses and wrong answers. [The journal](bugs/README.md) describes them.

## 0.1.0

The first release: typed batch pipelines that stay exact, on one machine or on Spark and HDFS, with a server, a launcher and a test kit.
