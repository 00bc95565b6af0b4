# A version lacks records that its input version has

**Found by** an independent attack on the first fix for [a stream with poison records](a-stream-with-poison-records-is-never-published.md).

**How it showed.** A version had a poison record in quarantine, although the batch that said so lay after its input version.

**Cause.** That fix had a run publish what it had when it could not reach its quarantines in the log.

**Fix.** That is undone. A version always includes its quarantines, and the run holds back uploads or fails instead.

**Test.** `QuarantineTest.aVersionHasItsQuarantinesThoughEachAttemptIsFollowedByAnotherPoisonRecord`.

**Cost.** See the other page.

**Open again.** [The fix for a stream through another server](a-poison-stream-through-another-server-is-never-published.md) lets one batch stand for several records, and the log names only the first. The script counts one record for each batch, and so fails at times. It is unchanged, and expected to fail.
