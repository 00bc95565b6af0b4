# A restore to the same path leaves sinks and sources running

**Found by** an independent trial of plain use.

**How it showed.** PostgreSQL went back to the backup's rows.

**Cause.** A connector's home was a path.

**Fix.** A home has the identity too. See [the design](../store-identity.md).

**Test.** `TakeoverTest.aSourceRunsThroughALinkAndNotInACopyAtTheSamePath`.

**Cost.** None.
