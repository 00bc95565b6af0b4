# A version lacks records that its input version has

**Found by** an independent attack on the first fix for [a stream with poison records](a-stream-with-poison-records-is-never-published.md).

**How it showed.** A version had a poison record in quarantine, although the batch that said so lay after its input version.

**Cause.** That fix had a run publish what it had when it could not reach its quarantines in the log.

**Fix.** That is undone. A version always includes its quarantines, and the run holds back uploads or fails instead.

**Test.** `QuarantineTest.aVersionHasItsQuarantinesThoughEachAttemptIsFollowedByAnotherPoisonRecord`.

**Cost.** See the other page.

**It came back** with [the fix for a stream through another server](a-poison-stream-through-another-server-is-never-published.md), which let one batch stand for several records while the log named only the first. `release --all` missed the others too.

**Second fix.** Each record has a batch that names it. No run can achieve that while writers go on appending poison between its last look and its batch, so they must wait. A batch that names several records has the same gap.
The run places an `UploadHold` in the store, which all processes obey. Under it, it runs only the batches that it has not seen, without the earlier ones, so a long run does not mean a long hold. If such steps are slow, up to two go without a hold first.
The hold is no part of the argument for safety: the run still checks the places that its batches got.

**Tests.** `QuarantineTest.theLogNamesEachPoisonRecordThatCameDuringTheRun` and `soHasOneWhoseAttemptsAreFollowedByThoseOfAnotherProcess`, whose producer may now be held back; `UploadHoldTest`.

**Cost.** Each upload lists the store's top folder. If batches arrive during a run that quarantines, they are run once more, and uploads wait meanwhile, [however long that takes](a-stream-of-slow-poison-records-is-never-published.md). After a kill, the hold lasts until the next such run, or until one upload has waited it out.
A run fails after ten rounds if the hold does not help: if uploads go through an earlier release, or if they can only be run in full. Versions that were published with one batch for several records stay as they are, and a pending one does nothing, like any of a run that did not publish.
