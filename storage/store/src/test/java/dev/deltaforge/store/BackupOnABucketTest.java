package dev.deltaforge.store;

import dev.deltaforge.store.faults.Disk;

class BackupOnABucketTest extends BackupTest {
  @Override
  Disk newDisk(long seed) {
    return Disk.bucket("test", seed);
  }
}
