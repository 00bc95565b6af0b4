package dev.deltaforge.store;

import dev.deltaforge.store.faults.Disk;

class OpenDraftsOnABucketTest extends OpenDraftsTest {
  @Override
  Disk newDisk(long seed) {
    return Disk.bucket("test", seed);
  }
}
