# A backup's time grew with the square of the kept versions

**Found by** a fault campaign, and without a fault by an independent trial of the known limits.

**How it showed.** A backup of 1,250 small versions took minutes. So did `restore` and `repair`.

**Cause.** The inventory asked for each table of each version, and each answer walked all later deltas.

**Fix.** [One walk](../many-versions.md) lists what each version needs besides the next.

**Test.** `ManyVersionsTest.theInventoryReadsEachVersionAFewTimes`.

**Cost.** None.
