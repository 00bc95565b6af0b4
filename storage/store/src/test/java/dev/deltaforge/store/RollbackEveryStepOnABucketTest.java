package dev.deltaforge.store;

import dev.deltaforge.store.faults.Disk;

class RollbackEveryStepOnABucketTest extends RollbackEveryStepTest {
  @Override
  Disk newDisk(long seed) {
    return Disk.bucket("test", seed);
  }
}
