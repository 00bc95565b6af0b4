# A backup took a failed `stat` for an empty file

**Found by** an independent trial of the local disk.

**How it showed.** One I/O error made `backup` write an empty file in place of kept input, and exit 0.

**Cause.** `LocalStorage.size` used `File.length`, which gives 0 on an error.

**Fix.** It throws. The copy is also [read back](backup-succeeds-on-damaged-data.md).

**Test.** `BackupTest.aSizeThatCannotBeReadIsAFailure` in `store`.

**Cost.** None.
