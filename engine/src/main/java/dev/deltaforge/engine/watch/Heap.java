package dev.deltaforge.engine.watch;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** How full this process's heap is. */
public final class Heap {
  public static final long MAX_BYTES = Runtime.getRuntime().maxMemory();

  /** A heap with less than this in use has room for any sound record. */
  private static final long ROOMY_BYTES = MAX_BYTES / 5 * 3;

  private static final String[] OTHER_MEMORY = {
    "native thread", "Metaspace", "class space", "buffer memory"
  };
  private static final int DEEPEST_CAUSE = 16;
  private static final Set<String> FULL_COLLECTORS =
      Set.of("G1 Old Generation", "PS MarkSweep", "MarkSweepCompact");
  private static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int RESERVE_BYTES = 4 << 20;

  /** This is released when the heap runs out, to leave room for reporting that. */
  private static volatile byte[] reserve;

  private Heap() {}

  /** Collects the garbage, and returns whether at least 40% of the heap is then free. */
  public static boolean hasRoom() {
    long deadline = System.nanoTime() + LONGEST_WAIT_NANOS;
    long before = fullCollections();
    // The JVM skips the collection while any thread's native code holds an array, as it does to
    // inflate a class or compress a batch. Garbage would then be taken for a leak.
    do {
      System.gc();
      if (usedBytes() < ROOMY_BYTES) {
        return true;
      }
    } while (fullCollections() < before + 2 && System.nanoTime() - deadline < 0);
    return false;
  }

  /**
   * Returns whether this is an {@link OutOfMemoryError} of the heap or wraps one, and if so frees
   * the reserve. Call it before anything that allocates.
   */
  public static boolean ranOut(Throwable thrown) {
    Throwable lack = lackOfMemoryIn(thrown, /* asksTheJob= */ true);
    return lack != null && isAboutHeap(lack.getMessage());
  }

  /**
   * As {@link #ranOut}, for any kind of memory and for a hook. It calls no {@code getCause} of the
   * job's, which might reach a hook again. What such an exception wraps has passed one already.
   */
  static boolean isOutOfMemory(Throwable thrown) {
    return lackOfMemoryIn(thrown, /* asksTheJob= */ false) != null;
  }

  private static Throwable lackOfMemoryIn(Throwable thrown, boolean asksTheJob) {
    Throwable cause = thrown;
    for (int depth = 0; cause != null && depth < DEEPEST_CAUSE; depth++) {
      if (cause instanceof OutOfMemoryError) {
        reserve = null;
        return cause;
      }
      boolean mayAsk = asksTheJob || !(cause.getClass().getClassLoader() instanceof JobClasses);
      cause = mayAsk ? cause.getCause() : null;
    }
    return null;
  }

  /** Returns whether the JVM itself has failed, as for lack of threads or of any kind of memory. */
  public static boolean isFaultOfJvm(Throwable thrown) {
    return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
        .limit(DEEPEST_CAUSE)
        .anyMatch(it -> it instanceof VirtualMachineError && !(it instanceof StackOverflowError));
  }

  /** Allocates the reserve if it has been released, and returns whether there was room for it. */
  static boolean keepReserve() {
    try {
      if (reserve == null) {
        reserve = new byte[RESERVE_BYTES];
      }
      return true;
    } catch (OutOfMemoryError full) {
      return false;
    }
  }

  /** Counts garbage too, and allocates nothing. */
  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static long fullCollections() {
    long count = 0;
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      count += FULL_COLLECTORS.contains(collector.getName()) ? collector.getCollectionCount() : 0;
    }
    return count;
  }

  /** Threads, classes and direct buffers run out through no fault of the record that meets that. */
  private static boolean isAboutHeap(String message) {
    for (String other : OTHER_MEMORY) {
      if (message != null && message.contains(other)) {
        return false;
      }
    }
    return true;
  }
}
