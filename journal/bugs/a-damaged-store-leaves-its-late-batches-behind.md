# A damaged store left its late batches behind

**Found by** an independent trial of [the check for such batches](node-restarts-the-servers-that-a-restore-has-stopped.md).

**How it showed.** The old store had lost an older version's entry, and accepted a batch during the restore. The restored store was served without it.

**Cause.** The check read every kept version, and gave up on any damage.

**Fix.** If that fails, it reads the log of batches alone.

**Test.** `LeftBehindTest.theOldStoresVersionsMayBeDamaged`.

**Cost.** It then misses batches whose entries clean-up has removed.
