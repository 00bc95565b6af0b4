# A backup dropped a file after one read error

**Found by** an independent trial of the fixes to the operator's tools.

**How it showed.** After one passing error on a derived file of an older version, the copy lacked that file, and nothing said so.

**Cause.** [An earlier fix](an-unreadable-derived-file-stops-every-backup.md) left such a file out at its first error.

**Fix.** It is tried four times, and named in a warning if it is left out.

**Test.** `BackupTest.aDerivedFileIsLeftOutOnlyIfItStaysUnreadable` in `store`.

**Cost.** None measured.
