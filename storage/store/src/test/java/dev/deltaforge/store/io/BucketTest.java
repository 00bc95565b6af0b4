package dev.deltaforge.store.io;

import dev.deltaforge.store.faults.Disk;

class BucketTest extends StorageContract {
  private final Disk bucket = Disk.bucket("test", 0);

  @Override
  protected Storage connect() {
    return bucket.connect();
  }
}
