# A cancelled deployment's holds crowded out the open ones

**Found by** an independent trial of changing a job.

**How it showed.** The hold that `status` had just shown could not be approved.

**Cause.** Runs and deployments shared 64 places.

**Fix.** Each kind has its own.

**Test.** `HeldDeploymentsTest.aCancelledDeploymentsHoldsLeaveRoomForThoseOfRuns`.

**Cost.** Up to 256 holds are stored.
