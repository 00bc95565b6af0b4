# A repeated restore that filled the disk could not be cleaned

**Found by** an independent trial of the journal's leads.

**How it showed.** The error advised `clean`, which freed nothing.

**Cause.** The `RestoreFence` fell only with a restore or a version, and both need room.

**Fix.** Each try has its own marker. One that fills the disk before it swaps the logs deletes that marker and those of earlier tries, whose unfinished logs it has already deleted. A later try's marker stays.

**Test.** `FullDiskTest.aRepeatedRestoreThatFillsTheDiskLetsCleanUpIn`.

**Cost.** A clean-up may then delete files that the next try must copy again.
