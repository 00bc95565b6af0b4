# A run during a sliced `verify` ignored the deployment

**Found by** an independent trial of the fixes of sinks and disks.

**How it showed.** `deploy` and `run` succeeded, but the old job published the batch, and nobody built the new one. No release had this bug.

**Cause.** The run took the lease of `verify`'s branch for another process's build.

**Fix.** That lease is marked `scratch`. Runs and cancellations look only at the others.

**Test.** `SliceSizesTest.aSlicedVerifyDoesNotPassForABuildNorEndWithOne`.

**Cost.** An optional field in format 7.
