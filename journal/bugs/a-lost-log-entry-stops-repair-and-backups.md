# One lost log entry stopped `repair` and all backups

**Found by** an independent trial of earlier leads.

**How it showed.** HDFS lost the block of an old version's entry. `repair` fetched nothing, and said to try again later.

**Cause.** It waited for that entry to learn what else was needed, and never looked at the logs.

**Fix.** It finds lost entries, and fetches one of the version or batch log if `SharedEntries` proves that the backup's is the same. `--give-up` spared the last entry of a log, which would otherwise go back silently, until it came to [empty it](on-hdfs-a-lost-last-entry-cannot-be-salvaged.md). The name alone [does not](a-log-entry-from-a-backup-is-not-the-originals.md).

**Test.** `RepairCommandTest.aLogEntryIsFetchedOnlyIfItIsTheStoresOwn`, and `RandomLostFilesTest` in `cli`.
