package dev.deltaforge.engine.watch;

import java.util.HashMap;
import java.util.Map;

/**
 * What a server's requests allocate while a task runs in isolation. A request that has ended holds
 * nothing, so many small ones cannot have filled the heap, whatever their sum. Thread-safe.
 */
public final class RequestGarbage implements AutoCloseable {
  private static volatile RequestGarbage current;

  private final Map<Long, Long> endedBytesByThread = new HashMap<>();
  private int underWay;
  private int mostAtOnce;
  private long largestBytes;

  private RequestGarbage() {}

  /** Notes that a request begins on this thread, and returns what to run here as it ends. */
  public static Runnable beginRequest() {
    RequestGarbage counting = current;
    return counting == null ? () -> {} : counting.begin();
  }

  /** Counts the requests that begin until the result is closed. */
  static RequestGarbage count() {
    RequestGarbage fresh = new RequestGarbage();
    current = fresh;
    return fresh;
  }

  /** Returns the most that threads can have held at once, given what each has allocated. */
  synchronized long mostHeldOf(Map<Long, Long> bytesByThread) {
    long all = bytesByThread.values().stream().mapToLong(it -> it).sum();
    long ended =
        bytesByThread.keySet().stream()
            .mapToLong(thread -> endedBytesByThread.getOrDefault(thread, 0L))
            .sum();
    return all - ended + Math.min(ended, mostAtOnce * largestBytes);
  }

  @Override
  public void close() {
    if (equals(current)) {
      current = null;
    }
  }

  private synchronized Runnable begin() {
    mostAtOnce = Math.max(mostAtOnce, ++underWay);
    long before = Watchdog.allocatedByThisThread();
    return () -> end(Watchdog.allocatedByThisThread() - before);
  }

  private synchronized void end(long bytes) {
    underWay--;
    largestBytes = Math.max(largestBytes, bytes);
    endedBytesByThread.merge(Thread.currentThread().getId(), bytes, Long::sum);
  }
}
