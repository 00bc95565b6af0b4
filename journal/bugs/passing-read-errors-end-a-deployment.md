# Passing read errors ended a deployment

**Found by** an independent trial of the local disk.

**How it showed.** After two failed reads of the new job's jar, the deployment was `failed` for good, and `status` blamed the job.

**Cause.** Loading the job retried only for a failure of circumstance, and an unreadable file counts as one of data.

**Fix.** Loading follows the same rule as the build: only a fault of the job ends its deployment.

**Test.** `LiveJobTest.aJarThatCannotBeReadForAWhileDoesNotEndItsDeployment`.

**Cost.** A deployment whose jar is really damaged stays `building`, and shows the error, until it is deployed again or cancelled.
