# The way back to an expired version discarded quarantined records

**Found by** an independent trial of the operator's tools.

**How it showed.** The last good version had expired, so the operator followed the runbook: `export --input` on a backup, then `submit --snapshot`. A record that had been in quarantine all along was gone, without a word.

**Cause.** An export leaves quarantined records out, and a snapshot deletes all that it does not mention.

**Fix.** The names of the exported files say if records were left out, and a snapshot of such a file needs `--confirm`. The refusal and the runbook say how to add the missing lines.
To export them as well would bring them to life in any other store. To refuse every snapshot that lacks a quarantined record would stop a crawler whose poison page has gone.

**Test.** `TargetContract.anExportThatLeftOutQuarantinedRecordsIsNoSnapshotUnlessConfirmed`, on a store and through a server, and the script of this name.

**Cost.** `GET /v1/versions/{n}/inputs` has one more field. Files that were renamed, piped or sent without their names are not recognized, nor are those of an earlier release's export. Staged files needed [a further fix](a-staged-export-discards-quarantined-records.md).
