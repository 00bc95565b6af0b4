# A backup at the same path on another machine joined its original's election

**Found by** an independent trial of the fix for [a served copy](a-served-copy-joins-its-originals-election.md).

**How it showed.** A run at the copy answered 200, and its batch was not published.

**Cause.** A local path is no place.

**Fix.** The election's name also depends on where the store's version numbers jump, which differs for each backup. A copy by `cp -a` or a snapshot, at the same path on another machine, still needs a ZooKeeper path of its own.

**Test.** `StoreElectionIT.aBackupInItsOriginalsPlaceHasItsOwnLeader`.

**Cost.** None.
