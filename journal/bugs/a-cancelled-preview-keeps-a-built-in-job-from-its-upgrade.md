# A cancelled preview kept a built-in job from its upgrade

**Found by** an independent trial of the operator's tools.

**How it showed.** A preview was held while a patch release went in, and was cancelled. The store kept the earlier release's job for good.

**Cause.** The new jars had come with the preview, and so counted as code that was here before.

**Fix.** A newer release is deployed if the last deployment failed, and was a preview or of another job than the live one.

**Test.** `JobsTest.anUpgradeThatCameOnlyWithACancelledJobIsMadeAgain`.
