# A stream with poison records is never published

**Found by** an independent trial of the operator's tools.

**How it showed.** While every batch brought a new poison revision, one run went on for ever, and neither published nor failed.

**Cause.** A run's quarantines land behind the batches that came meanwhile. So it took those in, found the next poison record there, and so on.

**Fix.** After one such round the run publishes the result that it has. Its quarantines are accepted by then, and do nothing in the next version. To hold back all writers for the last round would keep the log's order, but would refuse sound batches.

**Test.** `QuarantineTest.aVersionIsPublishedThoughEachAttemptIsFollowedByAnotherPoisonRecord`.

**Cost.** In that case a version has records in quarantine whose batches lie after its input version.
