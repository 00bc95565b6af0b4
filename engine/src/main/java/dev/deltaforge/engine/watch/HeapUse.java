package dev.deltaforge.engine.watch;

import com.sun.management.ThreadMXBean;
import dev.deltaforge.errors.DeltaForgeException;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells whether it was an isolated task that filled the heap. Isolation keeps out other tasks, but
 * not a server's requests, and those free their memory just as the task fails.
 *
 * @param usedBytes what was in use as the task began
 * @param ownBytes what the task's thread had allocated by then
 * @param othersBytes the same for each thread that does not work for a job, by its id
 * @param fullCollections how many there had been by then
 */
record HeapUse(
    long usedBytes,
    long ownBytes,
    Map<Long, Long> othersBytes,
    long fullCollections,
    RequestGarbage requests) {
  /**
   * Collects the garbage. Call it on the task's thread, before the task, and close its requests.
   */
  static HeapUse afterCollecting() {
    var unused = Heap.hasRoom();
    Heap.resetPeak();
    return new HeapUse(
        Heap.usedBytes() - Headroom.bytes(),
        Watchdog.allocatedByThisThread(),
        allocatedByOthers(),
        Heap.fullCollections(),
        RequestGarbage.count());
  }

  /** Returns what to report, once the task has ended with this failure. */
  DeltaForgeException verdictOn(OutOfHeapException failure) {
    long own = Watchdog.allocatedByThisThread() - failure.allocatedBeforeSuspect().orElse(ownBytes);
    // Only one huge array is refused though every collection has left room.
    if (Heap.ranOut(failure)
        && Heap.fullCollections() > fullCollections
        && Heap.mostLiveBytes() < Heap.ROOMY_BYTES) {
      return failure.confirmed();
    }
    boolean hasRoom = Heap.hasRoom();
    Map<Long, Long> byThread = allocatedByOthers();
    byThread.replaceAll((id, bytes) -> Math.max(0, bytes - othersBytes.getOrDefault(id, 0L)));
    if (hasRoom) {
      // Most of what others allocate is garbage, so a task that outdoes them all is to blame.
      boolean mayBeOthers =
          usedBytes + requests.mostHeldOf(byThread) > Math.max(own, Heap.ROOMY_BYTES);
      return mayBeOthers ? failure.crowdedOut() : failure.confirmed();
    }
    long others = byThread.values().stream().mapToLong(it -> it).sum();
    // What stays in use is a leak of the job's, unless others may have taken the room meanwhile.
    return others > Math.max(own, Heap.MAX_BYTES - Heap.ROOMY_BYTES)
        ? failure.crowdedOut()
        : failure;
  }

  private static Map<Long, Long> allocatedByOthers() {
    Map<Long, Long> bytes = new HashMap<>();
    if (ManagementFactory.getThreadMXBean() instanceof ThreadMXBean counters) {
      for (Thread thread : Thread.getAllStackTraces().keySet()) {
        if (!thread.equals(Thread.currentThread())
            && !(thread.getContextClassLoader() instanceof JobClasses)) {
          bytes.put(thread.getId(), counters.getThreadAllocatedBytes(thread.getId()));
        }
      }
    }
    return bytes;
  }
}
