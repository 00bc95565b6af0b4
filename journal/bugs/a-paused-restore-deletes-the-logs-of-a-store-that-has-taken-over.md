# A paused restore deleted the logs of a store that had taken over

**Found by** an independent trial of restores beside a running cluster.

**How it showed.** A repeated catch-up slept while it replaced the logs. Another command finished the restore, and the store confirmed and published a batch. The first then woke. The store lost that batch, or all its logs.

**Cause.** `FolderLogs.replace` deleted `logs/`, whatever it held by then.

**Fix.** Logs go only by a rename into a folder that the restore made before its last check. A later restore deletes such folders, and so does whatever opens the store for batches. The sleeper's rename then fails.

**Test.** `TakenPathTest.aRestoreThatSleptLeavesTheLogsOfAnOpenedStore`.

**Cost.** None.
