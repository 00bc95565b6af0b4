# Two backups into one folder spoiled the one that had succeeded

**Found by** an independent trial of the operator's tools, as a lead, which we then reproduced.

**How it showed.** One backup stalled after it had seen that its folder was empty. Another succeeded there meanwhile. The first then deleted that one's files, and failed.

**Cause.** To look and to begin were two steps, and nothing kept a second writer out.

**Fix.** A backup first creates the file `backup-under-way`, which only one can, and looks again. It deletes that file at the end.

**Test.** `BackupTest.ofTwoBackupsIntoOneFolderTheOneThatSucceedsIsWhole` in `store`, and the script of this name.

**Cost.** One small file is written and deleted. A backup that is killed just as it ends may leave it, which does no harm.
