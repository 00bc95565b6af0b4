# A new Java let a held deployment replace the live job

**Found by** an independent trial of platforms.

**How it showed.** After an upgrade of Java the held job made the runs. Approving a sound batch's hold made it live.

**Cause.** If no job had the newest version's exact identity, the newest deployment published.

**Fix.** A live job that still loads stays the publisher.

**Test.** `LiveJobTest.afterAnUpgradeTheLiveJobMakesTheRunsUntilTheCutover`, and `RandomDeploymentsTest`.

**Cost.** The old job may make one full run besides the build.
