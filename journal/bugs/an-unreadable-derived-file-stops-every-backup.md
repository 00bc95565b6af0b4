# One unreadable derived file stopped every backup

**Found by** an independent trial of the operator's tools.

**How it showed.** After a bad sector in `state/` and the repair, every backup failed until the old version expired.

**Cause.** Any file that existed had to be copied.

**Fix.** A derived file that cannot be read is left out. If the newest version needs it, the check of the copy fails.

**Test.** `BackupTest.aDerivedFileIsLeftOutOnlyIfItStaysUnreadable` in `store`.

**Cost.** The copy cannot show the older tables that needed that file, as its original cannot.
