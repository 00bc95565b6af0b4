package dev.deltaforge.store;

import dev.deltaforge.store.faults.Disk;

class SimulationOnABucketTest extends SimulationTest {
  @Override
  Disk newDisk(long seed) {
    return Disk.bucket("test", seed);
  }
}
