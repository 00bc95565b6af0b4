# An undone edit of a file stayed in the server

**Found by** an independent trial of the fixes for changed jobs.

**How it showed.** A `verify` read a mistaken edit into a holder class. After the edit was undone, the next run mixed both.

**Cause.** Only a file's first value and its present one were compared.

**Fix.** A loaded job that has once seen a file or setting change is never used for a run again. `verify` looks at its start and its end.

**Test.** `RedeployTest.norDoesAnEditThatAVerificationHasRead…`.

**Cost.** One more load of the job after such an edit.
