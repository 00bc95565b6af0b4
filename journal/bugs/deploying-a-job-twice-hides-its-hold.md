# Deploying a job twice hid its hold

**Found by** an independent trial of changing a job.

**How it showed.** The deployment stayed `building`, with no hold to approve.

**Cause.** The build recorded its holds under the first deployment's number.

**Fix.** The build asks for its deployment's number at each try.

**Test.** `HeldDeploymentsTest.aJobThatIsDeployedTwiceStillShowsItsHold`.

**Cost.** None.
