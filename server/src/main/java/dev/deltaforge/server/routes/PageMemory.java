package dev.deltaforge.server.routes;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.read.TableReader;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * The quarter of the heap that long pages of rows may hold, from when they are made until their
 * clients have read them. Short pages never wait: all reads together fit an eighth. Thread-safe.
 */
public final class PageMemory {
  /** A page's buffer doubles as it grows, and is copied at the end. */
  private static final int COPIES = 4;

  private final long shortBytes;
  private final int budgetKib;
  private final Semaphore freeKib;
  private final Duration longestWait;

  PageMemory(long heapBytes, int readsAtOnce, Duration longestWait) {
    this.longestWait = longestWait;
    shortBytes = heapBytes / 8 / COPIES / readsAtOnce;
    budgetKib = Math.toIntExact(heapBytes / 4 >> 10);
    freeKib = new Semaphore(budgetKib, true);
  }

  /** Returns what one request holds, which is nothing at first. */
  Hold hold() {
    return new Hold();
  }

  /** Throws {@code OVERLOADED} unless a page of so many bytes needs no {@link Hold}. */
  void requireShort(long bytes) {
    if (bytes > shortBytes) {
      throw overloaded();
    }
  }

  private static DeltaForgeException overloaded() {
    return new DeltaForgeException(
        ErrorCode.OVERLOADED,
        "This server is sending too many large pages now. Ask again, here or at another server.");
  }

  /** For one thread. It holds nothing while it waits, so waits cannot deadlock. */
  final class Hold implements TableReader.PageRoom, AutoCloseable {
    private int heldKib;

    @Override
    public void require(long bytes, long mostBytes) {
      int wantedKib = kibOf(COPIES * mostBytes);
      if (bytes <= shortBytes || wantedKib <= heldKib) {
        return;
      }
      close();
      try {
        if (!freeKib.tryAcquire(wantedKib, longestWait.toMillis(), TimeUnit.MILLISECONDS)) {
          throw overloaded();
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw overloaded();
      }
      heldKib = wantedKib;
    }

    /** Keeps only what the finished page takes. */
    void keep(long pageBytes) {
      if (heldKib < kibOf(pageBytes)) {
        require(pageBytes, pageBytes);
      }
      int keptKib = Math.min(heldKib, kibOf(pageBytes));
      freeKib.release(heldKib - keptKib);
      heldKib = keptKib;
    }

    @Override
    public void close() {
      if (heldKib > 0) {
        freeKib.release(heldKib);
        heldKib = 0;
      }
    }

    /** A page that is larger than the budget goes alone. */
    private int kibOf(long bytes) {
      return (int) Math.min(budgetKib, bytes >> 10);
    }
  }
}
