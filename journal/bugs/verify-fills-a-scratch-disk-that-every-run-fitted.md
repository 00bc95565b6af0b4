# `verify` filled a scratch disk that every run had fitted

**Found by** an independent trial of the journal's leads.

**How it showed.** A table that eight runs had built could not be verified.

**Cause.** `verify` computed everything at once.

**Fix.** `Rerun` takes slices if the scratch disks need that, and keeps their state on a branch: see [the decision](../slices-and-full-disks.md).

**Test.** `BoundedRunsTest.verifyTakesNoMoreThanItsWorkersHaveRoomToShuffle` and `SliceSizesTest.soDoesVerifyWhichStillFindsAWrongTableAndLeavesNoFile`.

**Cost.** A sliced `verify` needs a build's room in the store, and holds a lease. Its later slices use the incremental operators, so it is a less independent check of those.
