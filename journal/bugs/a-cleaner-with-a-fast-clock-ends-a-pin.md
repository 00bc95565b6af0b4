# A cleaner with a fast clock ended a pin

**Found by** an independent trial of the core.

**How it showed.** A clean-up on a machine that was a quarter of an hour ahead expired a version, seconds into its pin of ten minutes.

**Cause.** The cleaner judged leases, the age of versions and abandoned uploads by its own clock alone.

**Fix.** If it is over 30 s ahead of the storage's, it goes by that one. A version that was just published shows that it is not; otherwise it makes an empty file and looks at its time.

**Test.** `VersionsTest.aCleanerWithAFastClockEndsNoPin`.

**Cost.** One more look at the storage, and that file in a clean-up that follows no run. If the storage's clock is behind, things are kept longer by as much. A cleaner that cannot make the file, as on a full disk, believes its own clock.
