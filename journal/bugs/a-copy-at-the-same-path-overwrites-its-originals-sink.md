# A copy at the same path overwrites its original's sink

**Found by** an independent trial of the design.

**How it showed.** A drill took the live table from 100 rows to 10.

**Cause.** A connector's home was a path.

**Fix.** A home has the identity too. See [the design](../store-identity.md).

**Test.** `TakeoverTest.aSourceRunsThroughALinkAndNotInACopyAtTheSamePath`.

**Cost.** None.
