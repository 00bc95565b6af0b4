package dev.deltaforge.store.io;

import dev.deltaforge.protocol.StorageRequests;
import java.io.Serializable;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Adds up the requests to object stores that some processes make over a time, as during a run.
 * Requests are shared and prefetched, so each process counts all of its own. Thread-safe.
 */
public final class RequestMeter {
  private static final long PROCESS = ThreadLocalRandom.current().nextLong();
  private static final AtomicReference<StorageRequests> SO_FAR =
      new AtomicReference<>(StorageRequests.NONE);

  private final Span own = Span.start();
  private final Map<Long, Span> byProcess = new HashMap<>();

  /** A process's counts at two times. */
  public record Span(long process, StorageRequests from, StorageRequests to)
      implements Serializable {
    public static Span start() {
      StorageRequests now = SO_FAR.get();
      return new Span(PROCESS, now, now);
    }

    /** Returns the span up to now, or null if this process has never used an object store. */
    public Span end() {
      StorageRequests now = SO_FAR.get();
      return now.total() == 0 ? null : new Span(process, from, now);
    }

    private Span join(Span other) {
      return new Span(
          process,
          from.total() < other.from.total() ? from : other.from,
          to.total() > other.to.total() ? to : other.to);
    }
  }

  /** Is called by a storage for what it sends. */
  public static void count(StorageRequests requests) {
    SO_FAR.accumulateAndGet(requests, StorageRequests::plus);
  }

  /** Takes in what a task's process reports, which may be null. */
  public synchronized void add(Span span) {
    if (span != null) {
      byProcess.merge(span.process, span, Span::join);
    }
  }

  /** Returns the sum since this meter was made, unless there has been no request. */
  public synchronized Optional<StorageRequests> sum() {
    add(own.end());
    return byProcess.values().stream()
        .map(span -> span.to.minus(span.from))
        .reduce(StorageRequests::plus)
        .filter(sum -> sum.total() > 0);
  }
}
