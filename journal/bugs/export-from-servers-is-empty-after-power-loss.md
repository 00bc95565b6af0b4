# An export from servers was empty after a loss of power

**Found by** an independent trial of reading and access.

**How it showed.** The command had exited 0. After the cut the earlier export was gone, and the new files had no bytes.

**Cause.** Downloaded files were never synced, while the renames were.

**Fix.** Each file is synced, and each table's folder before it is published.

**Test.** `ExportDownloadTest.everyFileIsSyncedBeforeItsFolderAppears`.

**Cost.** A sync for each file and table; not measured.
