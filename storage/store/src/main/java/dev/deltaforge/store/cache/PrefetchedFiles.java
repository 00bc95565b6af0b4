package dev.deltaforge.store.cache;

import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reads hinted files into memory, many at a time. They stay there for later stages, until they are
 * too old or newer ones need the room. If a prefetch fails or is late, its readers go to the store
 * as they would have without it, so every error that they see is their own. Thread-safe.
 */
final class PrefetchedFiles implements FileIO {
  private static final int FILES_AT_ONCE = 32;

  /** A file is kept for this many times the timeout, which outlasts the stages that read it. */
  private static final int LIFE_IN_TIMEOUTS = 8;

  private record Prefetch(Future<byte[]> bytes, int length, long hintNanos) {
    long nanosLeftOf(Duration span) {
      return hintNanos + span.toNanos() - System.nanoTime();
    }
  }

  private final FileIO store;
  private final long budgetBytes;
  private final Duration timeout;
  private final ExecutorService threads = Daemons.pool("prefetch", FILES_AT_ONCE);
  private final Map<String, Prefetch> oldestFirst = new LinkedHashMap<>();
  private long heldBytes;

  /**
   * A read that is stuck keeps its buffer after its file is dropped, so these are counted apart.
   */
  private final AtomicLong loadingBytes = new AtomicLong();

  /**
   * Wraps {@code store}.
   *
   * @param timeout how long readers wait for a prefetch. It counts from the hint, so any number of
   *     stuck prefetches delay a task by this much at most
   */
  PrefetchedFiles(FileIO store, long budgetBytes, Duration timeout) {
    this.timeout = timeout;
    this.store = store;
    this.budgetBytes = budgetBytes;
  }

  @Override
  public NewFile create(String path) {
    return store.create(path);
  }

  @Override
  public Optional<NewFile> createAhead(String path, byte[] start) {
    return store.createAhead(path, start);
  }

  @Override
  public OpenFile open(String path) {
    Prefetch prefetch = find(path);
    return prefetch == null ? store.open(path) : new Reader(path, prefetch);
  }

  @Override
  public synchronized void prefetch(String path, int length) {
    if (length <= budgetBytes && find(path) == null) {
      trimTo(budgetBytes - length);
      Future<byte[]> bytes = threads.submit(() -> load(path, length));
      oldestFirst.put(path, new Prefetch(bytes, length, System.nanoTime()));
      heldBytes += length;
    }
  }

  /** Returns null if unfinished reads have used up the budget. */
  private byte[] load(String path, int length) {
    try {
      return loadingBytes.addAndGet(length) <= budgetBytes
          ? OpenFile.readStart(store, path, length)
          : null;
    } finally {
      loadingBytes.addAndGet(-length);
    }
  }

  private synchronized Prefetch find(String path) {
    trimTo(budgetBytes);
    return oldestFirst.get(path);
  }

  /** Drops the files that are too old, and then the oldest until the rest fit. */
  private void trimTo(long bytes) {
    while (!oldestFirst.isEmpty()) {
      var oldest = oldestFirst.entrySet().iterator().next();
      if (heldBytes <= bytes
          && oldest.getValue().nanosLeftOf(timeout.multipliedBy(LIFE_IN_TIMEOUTS)) > 0) {
        return;
      }
      drop(oldest.getKey());
    }
  }

  private synchronized void drop(String path) {
    Prefetch dropped = oldestFirst.remove(path);
    if (dropped != null) {
      dropped.bytes().cancel(false);
      heldBytes -= dropped.length();
    }
  }

  /** Opens the real file only for bytes that the prefetch does not deliver. */
  private final class Reader implements OpenFile {
    private final String path;
    private Prefetch prefetch;
    private OpenFile original;

    Reader(String path, Prefetch prefetch) {
      this.path = path;
      this.prefetch = prefetch;
    }

    @Override
    public synchronized void read(long position, byte[] into, int offset, int length) {
      byte[] bytes = prefetch != null && position + length <= prefetch.length() ? await() : null;
      if (bytes != null) {
        System.arraycopy(bytes, (int) position, into, offset, length);
        return;
      }
      if (original == null) {
        original = store.open(path);
      }
      original.read(position, into, offset, length);
    }

    @Override
    public synchronized boolean distrust() {
      drop(path);
      boolean wasPrefetched = prefetch != null;
      prefetch = null;
      return (original != null && original.distrust()) || wasPrefetched;
    }

    @Override
    public synchronized void close() {
      if (original != null) {
        original.close();
      }
    }

    /** Returns the prefetched bytes, or null. */
    private byte[] await() {
      try {
        return prefetch.bytes().get(prefetch.nanosLeftOf(timeout), TimeUnit.NANOSECONDS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return null;
      } catch (ExecutionException | TimeoutException | CancellationException failedOrLate) {
        return null;
      }
    }
  }
}
