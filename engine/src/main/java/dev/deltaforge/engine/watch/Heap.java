package dev.deltaforge.engine.watch;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;

/** How full this process's heap is. */
public final class Heap {
  public static final long MAX_BYTES = Runtime.getRuntime().maxMemory();

  private Heap() {}

  /** Collects the garbage, and returns whether at least 40% of the heap is then free. */
  public static boolean hasRoom() {
    System.gc();
    return usedBytes() < MAX_BYTES * 0.6;
  }

  /** Returns whether the heap is 80% full, and was so after the last collections too. */
  static boolean isNearlyFull() {
    long survived = 0;
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getType() == MemoryType.HEAP && pool.getCollectionUsage() != null) {
        survived += pool.getCollectionUsage().getUsed();
      }
    }
    return Math.min(survived, usedBytes()) > MAX_BYTES * 0.8;
  }

  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
