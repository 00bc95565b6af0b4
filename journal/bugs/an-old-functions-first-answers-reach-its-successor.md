# An old function's first answers reached its successor

**Found by** an independent trial of the fixes for changed jobs.

**How it showed.** The live job published its first answer during the build of a job with an edited function, which then kept it.

**Cause.** `deploy` compared only the maps that had answers.

**Fix.** Once there are tables, it also compares with the live job's function of the same label.

**Test.** `CostlyVersionsTest.soIsAnEditWhileTheLiveJobHasYetToGetItsFirstAnswer`.

**Cost.** Such an edit needs another label, although nothing is saved yet.
