# A clean-up just after a cancellation deleted the build's answers

**Found by** an independent trial of changing a job.

**How it showed.** The corrected job paid for all 200 answers of a costly map again.

**Cause.** `cancel --deployment` ended every build's lease at once. A living build noticed up to a second later, and only then moved its answers.

**Fix.** A cancellation ends the leases only if none is being renewed. A living build ends its own.

**Test.** `RetentionTest.cancellingADeploymentLeavesALivingBuildItsFilesUntilItHasSavedItsAnswers`.

**Cost.** A cancellation waits up to two seconds for a living build, and up to eight for one that has just died. A dead build's lease beside a living one lasts its ten minutes.
