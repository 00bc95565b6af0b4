# Compaction never ends without pauses

**Found by** a review of the design, by reading.

**How it showed.** Under `--every now`, a store with 2 GB of bodies in a partition grew to 19 GB, and some versions waited five times as long as the rest.

**Cause.** A job moved all the bodies of a blob file, or merged a whole partition. Each run discarded it, and left its files until the next clean-up. Once it was overdue, a run waited for all of it.

**Fix.** Bodies move in slices, and long merges go on beside the runs. [The decision](../compaction-without-pauses.md) has the figures.

**Test.** `BlobsTest.aRunMovesOnlyASliceOfALargeFileAndLaterRunsFinishIt`, `BlobCompactionPolicyTest` and `LongRoundsTest`.
