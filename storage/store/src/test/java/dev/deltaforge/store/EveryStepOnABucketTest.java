package dev.deltaforge.store;

import dev.deltaforge.store.faults.Disk;

class EveryStepOnABucketTest extends EveryStepTest {
  @Override
  Disk newDisk(long seed) {
    return Disk.bucket("test", seed);
  }
}
