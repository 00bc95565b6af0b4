package dev.deltaforge.store;

import dev.deltaforge.store.faults.Disk;

class AcceptOnABucketTest extends AcceptTest {
  @Override
  Disk newDisk(long seed) {
    return Disk.bucket("test", seed);
  }
}
