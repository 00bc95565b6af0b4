# After an upgrade, a new job that failed stopped every run

**Found by** an independent trial of the operator's tools.

**How it showed.** On a store without a server, a job with a bug was deployed before the upgraded release's first run. It stayed `building`, every `run` failed, and the error advised to quarantine a sound record.

**Cause.** No job could continue the old state, so `run` took the new job for an ordinary run, which records no failure.

**Fix.** `run` builds it as a server does, if there is a live job to go back to.

**Test.** `LiveJobTest.aNewJobThatFailsAfterAnUpgradeLeavesTheOldOneLive`.

**Cost.** None.
