# A stream with poison records through another server was never published

**Found by** an independent trial of the first fix for such streams.

**How it showed.** Every run failed while a crawler sent new poison revisions to a server that made no runs.

**Cause.** A version must reach its quarantines in the log, and each new quarantine came after further poison records. The run could hold back only its own process's uploads.

**Fix.** The run has batches accepted once. The last of them also stands for the poison records that it then finds before it, within the same limits. The gate for uploads is gone. A hold in the store lost, because it would still fail any run that outlasts an upload's patience.

**Test.** `QuarantineTest.soHasOneWhoseAttemptsAreFollowedByThoseOfAnotherProcess`, which replaces a test that asserted the failure.

**Cost.** Uploads no longer wait. The log's entry names only the batch's first record; the version's quarantine names the batch for each of them.

**Replaced.** That was a bug of its own, and [its fix](a-version-lacks-records-that-its-input-version-has.md) is a hold in the store after all, which covers only the newest batches.
