# `JobCheck` trusted a row's own `equals`

**Found by** an independent trial of the test kit.

**How it showed.** With a record that is equal by its key alone, a job that subtracts in any order passed.

**Cause.** `Contents` and the rerun's groups used the record's `equals`, which the engine never does.

**Fix.** They compare every field. `JobDriver.rows` also refuses a table that the job lacks, for which it gave no rows.

**Test.** `JobMistakesTest.theCheckOfAJobDoesNotTrustARowsOwnEquals`.

**Cost.** None in a run.
