# A snapshot of many files slipped past its guard

**Found by** an independent trial of sending data.

**How it showed.** A snapshot with 6,000 of 19,000 records, in 2,000 files that were large and small in turn, was accepted without `--confirm`.

**Cause.** From 2,000 parts on, the guard read every n-th and multiplied.

**Fix.** It reads the keys of every part.

**Test.** `SnapshotTest.guardReadsEveryFileOfASnapshot`.

**Cost.** See [the other fix of this guard](snapshot-of-part-of-an-export-deletes-unconfirmed.md).
