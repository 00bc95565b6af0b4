# A restored store and its original take turns in one sink

**Found by** an independent trial of the documented limits.

**How it showed.** The old server loaded its rows over the new ones.

**Cause.** The checkpoint did not name its writer.

**Fix.** It does, and another store pauses until `sync`. See [the design](../store-identity.md).

**Test.** `SinksTest.anOriginalPausesOnceItsCopyHasTakenOverTheTarget`.

**Cost.** None.
