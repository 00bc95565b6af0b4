# Leads

What independent trials suspected, and had no time to show. None has a script yet. "Read" means that it comes from reading the code; "seen" that it happened once, by hand.
Whoever shows one moves it to [the bugs](bugs/README.md), or to [the known issues](../README.md#known-issues).

## Left by the fixes

Their authors know of these, and [the bugs' pages](bugs/README.md) say more.

- Seen: since the first holds on uploads end after 5 s, a producer four times as fast as the maps, with poison in each batch, delayed the next version by 73 to 184 s, against 16 to 19 s. No test has a run place the renewed hold.
- Read: if the live job can never load again, the newest job publishes through an ordinary run. One approval covers at most 4,000 rows of an `isEmpty` table that changes before the cutover.
- Read: [the shares of the heap](memory-shares.md) add up to more than the heap. A worker held under runs and uploads together, but a server that also has long pages and Kafka sources has not been tried.
- Read: the record budget does not stop a constructor that loops only when it is read back.
- Read: if the live job and a build share a map with `concurrency(1)`, ticks wait for the build's whole task.
- Read: a task that runs alone after a caught lack of memory waits only 10 s for the job's stray threads.
- Read: this release's `cancel` first asks for a route that a server of 0.4.0 lacks.

## Limits of the newer parts

- Seen: `batches` does not name a source's files, so finding the version to roll back to takes guessing.
- Read: beside a deployment's build, a run gets a quarter of the cores, and so takes over four times as long.
- For each upload with revisits, the leader [scans a hash of every pending line](revisit-owners.md#what-stays-on-the-leader), and one process reads all keys of a snapshot that needs a check. `backup` runs on one machine.
- A stalled upload gets 503 if its keys change and its markers' basis expires. Sending a page again does not repair its damaged kept body.
- A slice that fails in a reducer or a retraction, or on over 1,000 poison records, makes the run take all later slices at once.
- Read: only a full run maps small inputs first. A sliced batch that brings a join's guard last is tried in one piece if it fills a scratch disk, but not if it fills the store's.
- When an ingest process joins or leaves, the others' ranges of fingerprints shift, and they read much of them again.
- Three cases of `StoreElectionIT` have margins of only 1 to 3 s.
- Packs, and two writers of one draft's slices, have no model.
- Seen: `ImageIO.getImageWriter(reader)` finds no plug-in of a job. The JDK probably loads its class by the system's loader, which no hook covers.
- Seen: a job with Jackson 2.15 breaks the test kit, whose class path it shares. The tutorial asks for 2.21 or later.

## Jobs

- Seen: some sound SQL is still refused: a ranking in a subquery of `HAVING` or of a window's `ORDER BY`, a `HAVING` that is never true, and one deeply nested outer column.
- Read: on Spark, a speculation's loser that is stopped inside the job's code makes a calling task beside it drop its answers, which are then paid for twice. One answer counts.
- Read: a class that is being initialized while one call of the JDK [exhausts the heap](hostile-records.md#an-error-that-strikes-another-thread) stays unusable until the server restarts.

## Operating

- Seen once: with only 512 threads allowed, about 53 followers can wait, and 12 of 100 followers of a quiet table [gave up after two minutes](bugs/idle-followers-locked-out-runs-and-status.md).
- Read: on HDFS, a slow writer whose try is nearly all one write of over 4 s may lose its turn. On a local disk it kept it.
- Seen: `history` fails while a version that `repair --give-up` has given up is still kept.
- Seen once, [on 500 machines](where-the-time-goes-3.md#what-broke): 105 of a zone's 163 Spark workers took 45 to 125 s to return after a cut of four minutes. A requested full run spent 90 s on erasing what a pin kept. Nine executors died, probably of a lack of memory; their smaller heap has not run at that size.
- Seen once, on 60 workers with a zone cut off: a new leader's links to 15 sound workers closed within 1.4 s, so Spark took the run. Neither end logged why. Both now do.
- Seen once: while a worker's disk froze for 2 s at a time, a full run on Spark took 112 s. The activity named that worker as slow, but it was never excluded.
- Seen once, on a crowded machine: a ninth executor died in `a-killing-record-is-never-quarantined-if-pods-start-slowly`. Eight is the least: two in the small run, and three in each of Spark's searches. A retry that waits 20 s in vain for the news of a death would add one, without a lost count.
- Read: a file with U+F03A in its name, inside a pending folder from a local inbox, makes `backup` fail if the store goes to HDFS and back before its next run. `Hdfs` lists that character as a colon.
- Not tried: a run without the shuffle plug-in on links below the 1 Mbit/s [at which it ends](stock-spark.md#slow-links-and-frozen-peers).

## Unexplained

These three have a likely cause, but none can be replayed, as its seed or its machines are gone. None showed a wrong table.

- A run found 164,999 changed pages of 165,000. The generator [could then make an edit that changed nothing](fewer-copies.md), about once in 5 million lines.
- The map's row count differed by 9% across [the redesign](redesign-costs.md#a-second-look-at-the-web-storm), which removed the bags that rows had been sent in. In four builds of 20,000 pages with other heaps and numbers of cores, that count and the digests were equal,
  while the rows into the stage for hot keys went from 0 to 40,516. So that second count says only which route rows took.
- One fault campaign failed `ONCE` on a batch that [the record of the next load has](fault-campaigns.md#a-batch-that-nobody-had-sent).

## Never tried

YARN and a real Spark installation under faults; an upgrade on YARN; a rolling upgrade between builds with different code; wrong clocks together with the loss of unsynced writes.

## Tried, and left as they are

- By reading only: a local disk's clock that goes back by less than the time since the last version, or is put right in steps, dates versions and pins too early. The store then has the same bytes and times as one whose machine worked at that earlier time and was then off,
  where they must expire. A reader gets `EXPIRED`, and no wrong row. Only the machine's boot id and uptime in each entry could tell the two apart.
- To start the launcher's cluster on a restored store is the takeover, so it fences the old one. A rehearsal stops before that step.
- A storage whose clock is ahead, such as a NameNode's, stretches a pin by as much: with a lead of 30 days, a pin of 30 minutes still held after an hour. The holder cannot tell that from its own clock being slow.
  To judge pins by the storage's clock alone would end them early when that clock jumps ahead, so we keep versions too long instead.
- By reading only: a copy that `distcp -update` writes over its original uses version numbers again if another machine or user publishes next. Those versions have other ids, so `changes` refuses a follower of the earlier history.
- These stops of sound input have the bytes of harmful input. Each loses nothing, comes once, and names its way out.
  - A target that is restored to before a takeover pauses its sink. An operator who goes back to the original store leaves the same checkpoint, which the copy must not overwrite.
  - An expired topic of another partitioner than Java's asks for consent. So does one whose keys have moved, in `KafkaSourceIT.aFirstReadAsksIfAMovedKeysLaterMessagesMayHaveExpired`, and only the expired messages differ.
  - A delete of the key 0 before an incremental snapshot stops a Debezium source, if the old row has no nullable value. An index as the identity sends that event for another row (`RowHistoryTest.aNullableColumnsOldValueShowsThatAKeyIsNotMadeUp`).
  - A column that `include.unknown.datatypes=true` brings before a declared one asks for `altered`. To drop that one, add a `bytea` and add the first again gives the same columns (`RowHistoryTest.aColumnThatTakesTheNameOfTheLastOneIsAnotherColumn`). The upgrade's steps avoid it.
  - Files that `cp` or an archive gives one time stop a source only if they disagree on a key. Their names say no more than `part-9` and `part-10` do. A later file with that key does not end the doubt, since a replay may empty it, and would then take the tied files by name.
- An expired version's quarantined records can be read only by a rollback on a backup that has it, and so by a job that can process that version. `export --input` leaves them out, and says so. To read them by version would be a new feature.

[Restores that compared only ids, a second restore, and a cancelled job that went live](catching-up.md) all showed, and are fixed. So are [three gaps around failovers and speculation](unseen-failovers.md).

## Tried, and held

- By reading only: a probe of a scratch disk needs no deadline. One that hangs withholds its worker's heartbeat or report, as one that fails does, and `DiskWatchdog` ends each process that runs tasks.
- 150 uploads of 11 MB at once in an ingest process of 512 MB, and four kinds of crowd at once on a server of 128 MB ([pushing the limits](pushing-the-limits.md)).
- By reading only: clean-up kept old versions for six minutes after a loss of power. A backup, a `verify` or a build holds a lease of ten minutes, which outlives its process. That delays no version.
- A source's reload can switch an input between times and numbers, with `--confirm reset-order` (`KafkaSourceIT.aReloadCanTakeAnOrderedInputFromNumbersToTimes`). Tables fill no ordered input, and other sources make no snapshot, so there `submit` does it.
- `source add` accepts a missing folder, which its writer may make later, or which only the servers see. Each read then fails with "There is no folder", which `status` shows.
- A Parquet file by DuckDB can get another content hash than its JSON Lines because it has other rows: DuckDB 1.5.5's dictionary merges -0.0 with 0.0, and DuckDB itself read back none of 500. Without the dictionary, the hashes are equal.
- By reading only: a batch that waits under a quarantine's hold has been read to its end, so it [counts as accepted before](../docs/guides/schemas.md) a deployment that comes meanwhile, and lacks its new field.
- A Parquet file of about 100 bytes that describes two billion rows wrote 1.1 GB in 24 s. A heap of 256 MB held, and other uploads took under 0.2 s. [There are no quotas](../docs/operations/security.md), and a limit on the ratio would refuse sound files.
- A store whose folder inherits an erasure-coding policy: its own files are replicated all the same (`HdfsStorageIT.anErasureCodedFileIsNotTakenForAReplicatedOne`).
- A bare `clean` can expire an older version that `verify` or `export` is reading on a folder. They then fail with `EXPIRED`, as [documented](../docs/reference/cli.md#reading), and a pin beforehand would break the promise that they only read a store at rest.
- A restore uses input versions again. They count batches, and no request reads rows by one, and ids say which batches a store has.
- A string that a job makes gets U+FFFD for an unpaired surrogate, in every kind of run, as the page on types defines. To throw would stop each job that cuts a text at a length.
- An upload under the id of a try that took inbox files is accepted for what it sent. That try is then refused, and its files come back (`InboxRetryTest.whatATryTookComesBackIfAnUploadSpendsItsId`).
- A Brotli or zstd page that was cut in its first block is skipped and counted, and the kept page stays: the decoders give only whole blocks.
- A footer with 500,000 columns, flat or nested, is refused in 3 to 6 s by a command with 512 MB or 1 GB, its start included.
- Folders named `Deleted=true/` and `v=NULL/` mean what such columns would: names are case-sensitive, and the second is DuckDB's null.
- An open file that is named by a hard link outside the inbox is copied like any file outside it, and nothing is taken or deleted.
- `export --input` gives the kept records, so a check that the job has gained since refuses that batch, and names the line. Nothing is lost.
- `submit --spark` parses on executors only if every location is a URL. A confirmed snapshot deletes pages whose fetch got a 503 because that is what `--confirm` asks for; without it, it is refused.
- A quarantine without a fingerprint makes one pass over the pending keys: 5 s for 3,000 batches of 1,000 records, on a busy machine.
- A costly map whose service always refuses one value fails each run within its attempts, and says so. Once the record is quarantined by hand, the next run publishes.
- By reading only: on HDFS, an older backup that is renamed onto a deleted store's name, and then renamed again, is refused because of the dead store's claim. The claims are the same if the replaced store itself comes back, which must be refused. The message names the way out, a `backup` to a new name.
- By reading only: a backup of a store in an earlier format only warns of damage to an older version's input. It cannot be told from a restore, which [must go on](bugs/an-earlier-releases-backup-is-refused-by-the-restore.md), and a read of that input fails in the copy as in its source.
- By reading only: a Kafka source's hashes of keys and rows outlast an erasure. They quote nothing, but can confirm a guess, as can the content hash in each batch's receipt. A salt would lie in the same store. [The list of what stays](../docs/operations/security.md#erasing-data) now has them.
- If the old job fails on a pending batch, `run` switches to a new job that may fail on it too. That is the outcome of a batch that comes just after the cutover, and the batch stays pending. To fail the deployment instead would keep a job that cannot publish either.
  Likewise a record that the old job quarantines beside a waiting fix is as one from just before that deployment, and `release` gives it to the fix.
- By reading only: an approved hold with a poison record waits behind a later hold. Its quarantine can only follow the later batches in the log, and a version is a start of the log. Approving that hold, or a rollback, frees both.
- A rollback beside a writer that never pauses gets in as any batch does (`SlowWriterTest`).
- By reading only: a late `deploy` from a jar of another name was never counted as repeated on a restored store. A restore now copies deployments, and counts no repeats.
- By reading only: a stopped `RetryingCaller` makes no call without a permit, since each try first looks whether it is stopped.
