# A run outgrew a small scratch disk for good

**Found by** an independent trial of the cluster.

**How it showed.** A large batch failed with "No space left on device" at every try, and all later batches waited. With four executors on one disk, far smaller batches did.

**Cause.** The size of a run had a floor, and learned nothing from a failure. `DiskSpace` counted a disk once for each executor.

**Fix.** `SliceSizes` tries smaller slices: see [the decision](../slices-and-full-disks.md). The executors of a host share its room.

**Test.** `SliceSizesTest.aRunThatFillsTheScratchDiskTakesSmallerSlices` and `DiskSpaceTest`.

**Cost.** While something else fills the scratch disk, a run fails only after up to five tries.
