# `backup` succeeded on damaged data

**Found by** an independent trial of the known losses.

**How it showed.** With one bit flipped in a pending batch or in kept input, `backup` exited 0, and its copy could not be restored.

**Cause.** It compared only sizes.

**Fix.** Before the copy becomes a store, `StoreCheck` and `BackupCheck` read it against its checksums: logs, ids, schemas, jars, pending batches, all of the newest version, and the input of every kept version. The derived files of older versions are not judged, since a repair leaves them damaged and no restore needs them. The result of the last rename is no longer ignored.

**Test.** `RestorableTest`, and `BackupTest.aBackupFailsOnABodyThatOnlyAnOlderVersionHas` in `cli`.

**Cost.** A backup reads its copy once more; not measured. A damaged store can be copied only with the file system's tools.
