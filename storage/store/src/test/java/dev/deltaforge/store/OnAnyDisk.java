package dev.deltaforge.store;

import dev.deltaforge.store.faults.Disk;

/** Tests that run on a file system, and that a subclass repeats on a bucket. */
abstract class OnAnyDisk {
  Disk newDisk(long seed) {
    return new Disk(seed);
  }
}
