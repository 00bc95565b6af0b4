# A file that was added below a walked folder mixed rows

**Found by** an independent trial of the comparison of what a job reads.

**How it showed.** A step loaded its rules with `Files.walk`. One was added in a subfolder, and a version had rows of both sets.

**Cause.** Only the names at the top were compared.

**Fix.** A walk counts all names below the folder, up to 4,096.

**Test.** `RedeployTest.aFileThatAStepIsSeenToReadMixesNoRows`.

**Cost.** Each task walks such a folder too.
