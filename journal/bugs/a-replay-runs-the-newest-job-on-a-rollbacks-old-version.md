# A replay runs the newest job on the version that a rollback returns to

**Found by** `RandomTwinsTest`.

**How it showed.** A repeated `restore` failed on a poison record that the old store had long replaced. An earlier job had mapped that record, and a rollback had returned to its version.

**Cause.** `Replay.publishEach` makes each version that a rollback needs with the newest job, which never had that input.

**Fix.** None yet, and none was tried. Such a version should be made by the job that first made it.

**Test.** `ReplayedJobsTest.aRollbackReturnsToARecordThatOnlyAnEarlierJobCouldMap`, which is expected to fail.
