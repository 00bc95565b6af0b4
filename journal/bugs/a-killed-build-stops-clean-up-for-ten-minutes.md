# A killed build stopped clean-up for ten minutes, even after `cancel`

**Found by** an independent trial of the known losses and hangs.

**How it showed.** `clean --keep 1` freed nothing after the build was killed and its deployment cancelled.

**Cause.** Only the build's own process ended its lease.

**Fix.** `cancel --deployment` makes the leases of all builds run out. One that lives renews its own. Without a `cancel` the lease still lasts ten minutes.

**Test.** `RetentionTest.cancellingADeploymentEndsTheLeaseOfItsKilledBuild`.

**Cost.** None measured.
