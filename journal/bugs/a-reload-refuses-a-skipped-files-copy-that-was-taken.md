# A reload refuses a skipped file's copy that was taken

**Found by** an independent trial of the upgrade from 0.3.0.

**How it showed.** Under 0.3.0, a file was skipped, and its copy was taken with `--replay-changed`. After the upgrade, `--reload` stopped and called the copy gone.

**Cause.** Format 6 marked a copy that it passed over just like one that it took, and `FolderRewind.repeatsASkipped` assumes the first.

**Fix.** None yet, and none was built. A receipt says that a batch gave records, but not which of its files did.

**Test.** `UpgradedSourcesTest.aReloadTakesASkippedFilesCopyThatWasTakenOnPurpose`, expected to fail.

**Cost.** None.
