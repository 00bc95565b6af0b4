# A job that logged to a file and read a model never published

**Found by** an independent trial of the fixes for changed jobs.

**How it showed.** Every run failed, saying that the log had changed during it. The comparison of files had brought that in.

**Cause.** `FileHandler` and some other writers were not known to write, so the log was taken for a file that the step reads.

**Fix.** A file that such a call names, or that ends in `.log`, is left out. The other files of a step that may write cause a rebuild, but stop no run.

**Test.** `RedeployTest.aStepMayReadOneFileAndLogToAnother`.

**Cost.** Workers do not compare the files of such a step.
