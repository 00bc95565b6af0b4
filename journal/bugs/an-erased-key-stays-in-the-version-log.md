# An erased key stayed in the version log

**Found by** `RandomErasureTest`, once it planted a secret as a key.

**How it showed.** After the erasing steps, two expired versions' entries had the key.

**Cause.** An entry has the key at which the sample of the determinism check stands, and each step's dearest key. It goes only with its epoch of 32.

**Fix.** The sample keeps the shortest start of that key which tells it from the one before. A dearest key is named only if `explain` would show it. If the epoch still quotes a key that is gone, the erasing run [fills it with versions](../privacy-and-erasure.md#keys-in-the-version-log) that change nothing.

**Test.** `RandomErasureTest.theVersionLogNamesNoOrdinaryKey` and `theVersionLogNamesNoHotKey`, in `cli`.
