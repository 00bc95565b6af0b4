# A scratch folder that a library deleted failed the run

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A step made three levels of folders for each record, and had a library delete them. After some thousands the run failed, as a folder had changed.

**Cause.** Only the deepest folder was known as the job's own, and a listing was kept after its folder was deleted.

**Fix.** Each folder that a call makes is the job's own, and a write or a delete drops the listings that it changes.

**Test.** `RedeployTest.aJobMayListAndDeleteTheFoldersThatItMakes`, and the script.

**Cost.** None.
