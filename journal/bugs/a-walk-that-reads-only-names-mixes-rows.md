# A walk that read only names mixed rows

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A step used the names of the files below a folder. One was added to a subfolder, and a version had rows of both states.

**Cause.** A subfolder counted [only once a file in it was read](a-shallow-walk-above-the-store-fails-every-run.md).

**Fix.** The job's walk itself reports each folder that it enters (`FolderWalk`), so its depth and the subtrees that it skips are respected. That replaces the matching of files with walks by their paths. A store and `.git` are left out.

**Test.** `RedeployTest.aFileThatAStepIsSeenToReadMixesNoRows`, which has its case of an empty subfolder again, `aJobMayWalkAllOfACheckoutThatHoldsItsStore`, and the script.

**Cost.** A new name anywhere in a walked tree causes a full run, even if the job filters it out. Each task lists those folders, and a walk of over 4,096 makes every run a full one. The format of saved state is raised, since older state has no record of these reads.
