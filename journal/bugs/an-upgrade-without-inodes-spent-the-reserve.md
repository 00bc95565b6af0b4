# An upgrade without inodes spent the reserve

**Found by** a review of restore and links, by reading.

**How it showed.** On a disk without inodes, the first `clean` of this release upgraded the store, and then failed. The earlier release was shut out, and the reserve was gone.

**Cause.** The reserve has four inodes. The upgrade takes three, and clean-up needs two more before it frees any.

**Fix.** An upgrade first proves that six files fit. Otherwise it changes nothing, and names the ways out: to delete other files, or the earlier release's `clean`. The reserve is also taken back after work that fails.

**Test.** `FullDiskTest.anUpgradeWithoutInodesLeavesTheStoreAndItsReserveAsTheyWere`.

**Cost.** Six empty files, once.
