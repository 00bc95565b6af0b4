# The guide's wait for a held deployment never ended

**Found by** an independent trial of the guides.

**How it showed.** A release script waited in silence.

**Cause.** A held deployment was reported as `building`.

**Fix.** It is reported as `held`.

**Test.** `HeldDeploymentsTest.aHeldDeploymentSaysSoUntilItIsApproved`.

**Cost.** Scripts see a new state.
