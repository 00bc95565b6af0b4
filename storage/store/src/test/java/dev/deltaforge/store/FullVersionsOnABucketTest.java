package dev.deltaforge.store;

import dev.deltaforge.store.faults.Disk;

class FullVersionsOnABucketTest extends FullVersionsTest {
  @Override
  Disk newDisk(long seed) {
    return Disk.bucket("test", seed);
  }
}
