# An export left tables of two versions in its folder

**Found by** an independent trial of reading and access.

**How it showed.** After a deployment renamed a table, the usual export exited 0 and left the old table beside the new ones.

**Cause.** The check looked only at the tables of the exported version.

**Fix.** It looks into every folder that it can read, and refuses.

**Test.** `ExportFolderTest.aTableThatTheVersionNoLongerHasIsNotLeftBesideIt`.

**Cost.** One listing for each folder. After such a deployment the operator must move the old folder away.
