# `repair` and `restore` passed over lost files that the backup has

**Found by** an independent trial of the operator's tools.

**How it showed.** `repair` said "Still lost: 0" without the job's jar, or without an older version's table. Runs, old reads or backups then failed.

**Cause.** Backups checked those files, but the list by which `repair` and `restore` went lacked them. It also skipped an older version whose manifest was lost.

**Fix.** `RequiredFiles.files` has the older tables, and any list that it could not read. `BackupCheck.filesOf` adds the bundles, and is the one list of both commands.

**Test.** `RandomLostFilesTest` in `cli`, which makes a backup after each repair.
