package dev.deltaforge.store;

import dev.deltaforge.store.faults.Disk;

class BranchEveryStepOnABucketTest extends BranchEveryStepTest {
  @Override
  Disk newDisk(long seed) {
    return Disk.bucket("test", seed);
  }
}
