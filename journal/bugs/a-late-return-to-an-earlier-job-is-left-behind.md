# A restore leaves a late return to an earlier job behind (open)

**Found by** an independent trial of the repairs of restores.

**How it shows.** Two deployments are replayed on a restored store, while the old store accepts the first job again. The servers start, and serve the second job's tables. A late `deploy`, `cancel` and `deploy` of one job also passes with only the first two repeated.

**Cause.** Since `5ef093e1`, `LateDeployments.isRepeated` takes the replay of the first deployment for the repeat of the late one. `416f7b0e` compared no deployments at all.

**Fix.** None was tried, for lack of time. It could count all of the old store's deployments that the backup lacks.

**Test.** The script of this name, as an expected failure.
