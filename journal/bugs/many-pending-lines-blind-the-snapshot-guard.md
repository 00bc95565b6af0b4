# Many pending lines blinded the guard of a snapshot

**Found by** an independent trial of the clients and connectors.

**How it showed.** With five records and a million pending lines for them, an empty snapshot needed no `--confirm`.

**Cause.** The sample was sized by lines, and so was empty.

**Fix.** The sample starts with all keys, and is halved only when it has grown too large.

**Test.** `SnapshotTest.manyPendingLinesOfFewKeysDoNotBlindTheGuard`.

**Cost.** See [the other fix of this guard](snapshot-of-part-of-an-export-deletes-unconfirmed.md).
