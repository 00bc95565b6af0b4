# A replay lets a held deployment pass its checks

**Found by** an independent trial of the operator's tools.

**How it showed.** A held deployment that only added a check went live after a replay.

**Cause.** Tables equal to the precedent's passed any job's checks.

**Fix.** The precedent names the live job, and vouches only for a run of that job.

**Test.** `ReplayDecisionsTest.aDeploymentThatItsNewCheckHoldsStaysHeld`.

**Cost.** None.
