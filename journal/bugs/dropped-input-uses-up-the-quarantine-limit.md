# A dropped input uses up the quarantine limit

**Found by** an independent trial of the operator's tools.

**How it showed.** With no record listed in quarantine, one poison page failed every run for exceeding the limit.

**Cause.** The limit and the run's report counted the quarantine of inputs that the job no longer declares.

**Fix.** Both count only the job's inputs, as `quarantined` does.

**Test.** `QuarantineTest.theQuarantineOfADroppedInputDoesNotCountTowardsTheLimit`.

**Cost.** None.
