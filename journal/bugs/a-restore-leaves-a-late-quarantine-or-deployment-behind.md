# A restore left a late quarantine or deployment behind

**Found by** an independent trial of a cluster's restore.

**How it showed, and why.** The servers wait for batches that the old store accepted during a restore, but not for a quarantine, a release or a deployment.

**Fix.** `LeftBehind` names every kind of batch but an automatic quarantine, which the restored store's own runs make again. `LateDeployments` names the job that the old store was last given, if it came late and was not repeated,
and a late cancellation of a job that the restored store would build. A repeat counts even if it fails, so an operator can always get the servers to start.

**Test.** `LeftBehindTest.whatAnOperatorDidIsLeftBehindButNotWhatARunWillDoAgain`, `LateDeploymentsTest`, and the script of this name.

**Cost.** The servers wait in more cases. A deployment is late by the clock of the machine that made it. Of several late ones only the last is named.
