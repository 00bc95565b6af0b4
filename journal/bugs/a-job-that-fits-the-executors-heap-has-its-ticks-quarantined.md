# A job that fitted the executors' heap had every tick's records quarantined

**Found by** an independent trial of the resident workers.

**How it showed.** A model of 1.3 GB was built on executors of 2 GB. Each tick then ended the resident workers, which have 1 GB, and its sound records were quarantined.

**Cause.** Deaths were counted, and the second chance was taken, on workers with less heap than the build's. Nothing tried a record that was known to be sound.

**Fix.** The pairs blame no record for a death or a full heap: the leader [hands the run to Spark](../handover.md). A run with a quarantine also maps one kept record of that input, and fails if that lacks heap too. This covers a lone server that is restarted with less.

**Test.** `HandoverTest`, `QuarantineTest.aHeapThatIsTooSmallForKeptRecordsTooQuarantinesNothing`.

**Cost.** Such a job's ticks are Spark jobs, and ever rarer tries end workers, until `--jvm ingest=-Xmx…` gives them the heap. A kept record that never touches the model is no evidence.
