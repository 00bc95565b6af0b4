# A sliced `verify` filled the store's disk

**Found by** an independent trial of the fixes of sinks and disks.

**How it showed.** Batches and runs got 503 during a `verify`, which then failed anyway. No release had this bug.

**Cause.** The slices were written until the disk was full.

**Fix.** Like compaction, they leave half of the free room to batches. `Rerun` looks before it begins, and before each slice.

**Test.** `SliceSizesTest.verifyTakesNoSlicesThatWouldLeaveBatchesLittleRoom`.

**Cost.** A sliced `verify` needs twice a build's room. Only a local store reports its room.
