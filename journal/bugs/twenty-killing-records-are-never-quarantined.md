# Twenty records that kill their process were never quarantined

**Found by** an independent trial of the resident workers.

**How it showed.** With such records in four tasks, each run failed with a lost worker, and forgot those that it had found.

**Cause.** A run had three tries, which name a record only if no task is a bystander of another's death.

**Fix.** A try does not count if its death has told a task's range, which each task may do twice. `Suspects` carries a failed run's finds to the next run of that leader. They still get their second chance, so a repaired machine clears them.

**Test.** `MapAttemptsTest.aBystanderNarrowsTheSearchTwiceAndNoMore`, `QuarantineTest.aRunThatFailsLeavesItsSuspectsToTheNext`.

**Cost.** A job that dies in random places takes more tries before its run fails, 103 at most.
