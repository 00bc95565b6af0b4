# A thorough replay hid the late batches of a restore

**Found by** an independent trial of a cluster's restore.

**How it showed, and why.** A replay with a deployment, an inbox batch and a run that archives ids touches every folder from whose times `LeftBehind` learns when the restore began. A batch that the old store accepted meanwhile is then not missed.

**Fix.** `backup` begins by making the empty file `logs/backup-began`, which nothing touches again. Its time counts beside those of the folders.

**Test.** `LeftBehindTest.aReplayThatTouchesEveryFolderHidesNoBatch`, and the script of this name.

**Cost.** One empty file in each backup, which earlier builds ignore. An old backup gets it when it is restored; a restore that an earlier build made has only its folders' times.
