# The repeat of an accepted export was called unaccepted

**Found by** an independent trial of the fixes to restore.

**How it showed.** An export without its quarantined records was accepted as a confirmed snapshot. Through a server, its repeat without `--confirm` was told that none of the batch was accepted.

**Cause.** The client refused the names before it asked the server.

**Fix.** [The server checks them](a-staged-export-discards-quarantined-records.md), after it has looked for a duplicate. The runbook also says how to get quarantined records from a backup's older version.

**Test.** `TargetContract.anExportThatLeftOutQuarantinedRecordsIsNoSnapshotUnlessConfirmed`, and the script of this name.

**Cost.** None. Such a snapshot still needs `--confirm` in a store with nothing in quarantine, since the way back after a mistake would otherwise lose the records without a word.
