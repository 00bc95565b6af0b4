# Closed leads

Suspicions that were followed up and changed nothing, each with its reason. [The open leads](leads.md) have their own page.

## Tried, and left as they are

- A cutover [does not wait](bugs/a-cutover-published-a-debezium-inputs-unfilled-field.md) for a chained or lake source, so a new field is empty until a version has that source's next batch. That batch fills all older rows (`SourceRewindTest.aChainedInputGetsANewFieldInAllItsRows`, `LakeSourceContract.aNewFieldOfTheInputIsFilledInForAllRows`). The guides say that a new field is empty until its records come again, and promise no wait.
- A producer that is four times as fast as the maps, with poison in each batch, delayed the next version by 73 to 184 s, against 16 to 19 s. That is the price of [letting uploads through](bugs/one-poison-record-holds-all-uploads-for-a-sound-batchs-maps.md) for two steps. The third holds them, and the run ends (`QuarantineTest.aRunThatIsOvertakenAgainAndAgainHoldsUploadsUntilItsEnd`).
- By reading only: an approval covers 4,000 rows of an `isEmpty` table that still changes. Approvals add up, and a larger one would grow the log's entry. Nothing unapproved is published.
- By reading only: if the live job and a build share a map with `concurrency(1)`, a tick waits for a task of the build. To let both call would break the job's own limit. With 2, each has one call.
- By reading only: `cancel` first asks for a route that a server of 0.4.0 lacks. Clients are upgraded with the servers, and without that route a late copy would stop a later run.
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

- Lines that end as a salvage's `_deltaforge_sent` does, in stores that were never salvaged: 200 records of up to 3 MB, with that field declared or not, with `readAs`, CRLF, repeats and quarantines. Every table was right.
- After a second salvage from the same backup, or a plain restore of a salvaged store, a repeat of the first store's batch is still a duplicate, [unless its entry is lost](bugs/a-second-salvage-loses-the-firsts-ids-in-silence.md).
- `webindex` with `noise=ignore` matched a model of random fetches, revisits, 304s, snapshots, quarantines and rollbacks across two salvages with pending batches. No revisit confirmed a wrong page. The pending batches had no revisits.
- If the live job can never load again, the newest job publishes through an ordinary run. By reading, its checks still apply. One that was deployed with `--hold` publishes nothing (`ReleasedStoresTest.aHeldJobDoesNotReplaceARefusedOneUnasked`).
- A constructor that loops only when it is read back escapes the record's budget, but not the limit on a stuck call. With a budget of 1 s the run failed after 30 s, named the key, and replaced its worker. Like any stuck call, it is quarantined only by hand.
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
