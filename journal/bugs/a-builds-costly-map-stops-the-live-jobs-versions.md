# A build's costly map stopped the live job's versions

**Found by** an independent trial of the fixes.

**How it showed.** A deployment added a slow map with `concurrency(1)`. The live job's ticks, which called another service, waited for the build.

**Cause.** [An earlier fix](a-build-doubles-the-calls-of-a-costly-map.md) shared one pair of halves among all the maps of a store.

**Fix.** `CallShare` has a pair for each map's name. If both jobs have the same map, and either allows it one call, a run still waits for a task of the build.

**Test.** `CallShareTest.aBuildsSingleCallHoldsUpNoOtherMap`.
