# A replay runs the newest job on the version that a rollback returns to

**Found by** `RandomTwinsTest`.

**How it showed.** A repeated `restore` failed on a poison record that the old store had long replaced. An earlier job had mapped that record, and a rollback had returned to its version.

**Cause.** `Replay.publishEach` makes each version that a rollback needs with the newest job, which never had that input.

**Fix.** If the newest job fails on that input, or its checks hold it, the job that made the old store's version makes this one. It is only the second choice, since each change of job costs a full run, and the store must still remember it.

**Test.** `ReplayedJobsTest.aRollbackReturnsToARecordThatOnlyAnEarlierJobCouldMap`.
