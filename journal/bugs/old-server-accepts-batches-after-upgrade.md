# A server of 0.1 accepted batches after the upgrade

**Found by** an independent trial of the operator's tools.

**How it showed.** After this release's first run, a server of 0.1 still answered 200, and stored 100.50 without its scale.

**Cause.** Each log got the new format only when it was next written, and a run writes neither of the two that a server reads to accept a batch.

**Fix.** Before its first version or deployment in a store of an earlier format, this release adds an entry that changes nothing to the logs of batches, of retention and of deployments.

**Test.** `DecimalInputTest.theFirstVersionShutsTheFirstReleaseOutOfEveryLog`.

**Cost.** Three commits, once for each upgrade.
