# A release of all freed nothing after a snapshot's version

**Found by** an independent trial of the known limits.

**How it showed.** The file of quarantined records was away when `release --all` was resolved, and came back for a run that got ahead of it. The record stayed in quarantine.

**Cause.** The name that stands for all keys reached only keys that had a pending line.

**Fix.** The run names every quarantined key in its place.

**Test.** `LostOrderTest.thatReleaseAlsoCountsIfItComesAfterTheSnapshotsVersion`.
