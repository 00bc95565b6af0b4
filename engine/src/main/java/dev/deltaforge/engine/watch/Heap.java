package dev.deltaforge.engine.watch;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;

/** How full this process's heap is. */
public final class Heap {
  public static final long MAX_BYTES = Runtime.getRuntime().maxMemory();

  private Heap() {}

  /** Collects the garbage, and returns whether at least 40% of the heap is then free. */
  public static boolean hasRoom() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory() < MAX_BYTES * 0.6;
  }

  /** Returns whether the old generation is nearly full, and was so after its last collection. */
  static boolean isNearlyFull() {
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      // Young generations support no such threshold, as they fill up all the time.
      if (pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported()) {
        MemoryUsage now = pool.getUsage();
        MemoryUsage collected = pool.getCollectionUsage();
        return collected != null
            && now.getMax() > 0
            && Math.min(now.getUsed(), collected.getUsed()) > now.getMax() * 0.85;
      }
    }
    return false;
  }
}
