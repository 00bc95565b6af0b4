# A restore leaves a late quarantine or deployment behind (open)

**Found by** an independent trial of a cluster's restore.

**How it shows, and why.** The servers wait for batches that the old store accepted during a restore, but not for a quarantine, a release or a deployment.

**Fix.** None has been tried yet. `LeftBehind` should name them too. The script passes once quarantines are named, so deployments need a test of their own.

**Test.** The script of this name, which is expected to fail.
