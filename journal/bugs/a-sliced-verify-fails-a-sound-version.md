# A sliced `verify` failed a sound version

**Found by** an independent trial of the fixes of sinks and disks.

**How it showed.** A job insisted that each record's parent exists. On a small scratch disk, `verify` blamed the job. No release had this bug.

**Cause.** A slice shows the job a part of its input, which no version ever had.

**Fix.** If the job fails before the last slice, `Rerun` takes all the rest at once, as a run does.

**Test.** `SliceSizesTest.verifyDoesNotBlameAJobThatFailsOnlyOnAPartOfItsInput`.

**Cost.** The rest must fit the scratch disk. If it does not, `verify` says that the disk is full.
