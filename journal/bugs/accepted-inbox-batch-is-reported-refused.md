# An accepted inbox batch was reported as refused

**Found by** independent trials of the clients' record and of sending data (also as `repeated-takeover-is-refused-though-accepted`).

**How it showed.** Two tries at one takeover overlapped. One got 400 "None of the batch was accepted" or 500, while the other accepted the batch.

**Cause.** A try took the other's rename for a producer's change. It knew "accepted already", but not "taken, and not yet committed".

**Fix.** After a failure `Ingest` looks where other tries at the same id hold the files, and then whether the id is in the log. If either is news, it starts again, up to five times, and then answers `UNAVAILABLE`. Any other refusal under a spent id says that the id's batch stands.

**Test.** `InboxRetryTest.aTryFollowsTheFilesThatAnotherTakesAndHasNotCommitted`, and `retryThatOvertakesALiveFirstTryKeepsItsFiles`, which used to allow the refusal.

**Cost.** An overtaken try parses its files again. A refusal costs one confirmed read of the batch log. Not measured.
