# A file that was added below a walked folder mixed rows

**Found by** an independent trial of the comparison of what a job reads.

**How it showed.** A step loaded its rules with `Files.walk`. One was added in a subfolder, and a version had rows of both sets.

**Cause.** Only the names at the top were compared.

**Fix.** The names of each folder between the top and a file that is read count too. To hash the whole tree [lost](a-shallow-walk-above-the-store-fails-every-run.md).

**Test.** `RedeployTest.aFileThatAStepIsSeenToReadMixesNoRows`.

**Cost.** Each task lists those folders.
