# An outage ended a held build for good

**Found by** an independent trial of changing a job.

**How it showed.** A service was away while a held build caught up. The correcting batch then never made the job live.

**Cause.** Any open hold prevented a new build.

**Fix.** A hold prevents one only until more input is published.

**Test.** `HeldDeploymentsTest.aHeldBuildThatHasEndedStartsAgainOnlyAfterNewInput`.

**Cost.** While batches keep coming, a held deployment is built anew each hour.
