# A rollback, a snapshot and a release in one run lost a record

**Found by** an independent trial of the operator's tools, and `RandomQuarantinesTest` with all its seeds.

**How it showed.** A rollback led to a version in which a key was quarantined. A snapshot with that key and its release were pending too. The run dropped the record from the tables and the kept input, and `verify` passed.

**Cause.** Our own fix for a damaged batch that a snapshot supersedes left such parts unread, the rollback's among them. The change detector still skipped the key's first line as the rollback's delete, and that was now the snapshot's. No release had this. The everyday quarter of the seeds did not reach it, and the others had not been run.

**Fix.** A line is the rollback's only if its part comes before the last snapshot.

**Test.** `QuarantineTest.aRecordOutlastsARollbackASnapshotAndItsReleaseInOneRun`.

**Cost.** None.
