# A repeated snapshot left deleted rows

**Found by** an independent trial of sources.

**How it showed.** A row that was deleted while Debezium restarted with a snapshot stayed for good.

**Cause.** A snapshot's events were plain upserts.

**Fix.** A snapshot is named by its place in the database's log. One that follows other messages stops the source, unless it is incremental or the option `snapshots` names it.

**Test.** `TopicHistoryTest.onlyTheFirstSnapshotAndIncrementalOnesAreTakenUnasked` and `DebeziumIT`.

**Cost.** A blocking snapshot stops it too, as does a first snapshot that 0.3.0 had only begun to read.
