# A stream with poison records is never published

**Found by** an independent trial of the operator's tools.

**How it showed.** While every batch brought a new poison revision, one run went on for ever, and neither published nor failed.

**Cause.** A run's quarantines land behind the batches that came meanwhile. So it took those in, found the next poison record there, and so on.

**Fix.** Once it finds a new one there, the run has its process's uploads wait at an `AcceptanceGate`. After four rounds it fails, which frees the way for a fixed job. This is a part of a fix: a stream through other servers, or a run of over 15 s, could still keep it from publishing. [The whole fix](a-poison-stream-through-another-server-is-never-published.md) has replaced it.

**Test.** `QuarantineTest.aVersionHasItsQuarantinesThoughEachAttemptIsFollowedByAnotherPoisonRecord`, and the test after it.

**Cost.** Under such a stream an upload waits for the run under way, for at most 15 s.
