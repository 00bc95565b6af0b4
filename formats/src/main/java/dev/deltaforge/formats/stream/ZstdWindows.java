package dev.deltaforge.formats.stream;

import dev.deltaforge.formats.stream.StreamCompression.Use;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * The memory outside the heap that long zstd windows share, first come first served. Thread-safe.
 *
 * <p>A later frame may ask for a longer window while its reader holds what the other streams wait
 * for. So no wait outlasts a standstill: an upload fails as {@code OVERLOADED}, and a file, which
 * would meet the same on every try, exceeds the budget.
 */
final class ZstdWindows {
  static final ZstdWindows OF_THIS_PROCESS =
      new ZstdWindows(HeapLimits.ofThisProcess().zstdWindow(), System::nanoTime);

  /** The most that zstd uses without {@code --long} or {@code --ultra}. Turns limit those. */
  private static final int SHORT_BYTES = 8 << 20;

  private static final Duration UPLOADS_WAIT = Duration.ofSeconds(60);
  private static final Duration STANDSTILL = Duration.ofSeconds(20);
  private static final int PROGRESS_BYTES = 1 << 20;
  private static final int LOOK_EVERY_MILLIS = 100;

  private final long budgetBytes;
  private final LongSupplier nanoTime;
  private final Queue<Window> waiting = new ArrayDeque<>();
  private long usedBytes;
  private volatile long lastProgressNanos;

  ZstdWindows(long budgetBytes, LongSupplier nanoTime) {
    this.budgetBytes = budgetBytes;
    this.nanoTime = nanoTime;
  }

  Window open(Use use) {
    return new Window(use);
  }

  private synchronized void take(Window window, long bytes) {
    long startNanos = nanoTime.getAsLong();
    waiting.add(window);
    try {
      while (!mayTake(window, bytes)) {
        if (window.use == Use.UPLOAD && hasPassed(UPLOADS_WAIT, startNanos)) {
          throw Quota.overloaded();
        }
        wait(LOOK_EVERY_MILLIS);
      }
      usedBytes += bytes;
      lastProgressNanos = nanoTime.getAsLong();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Quota.overloaded();
    } finally {
      waiting.remove(window);
      notifyAll();
    }
  }

  /** One that holds some passes the queue, which may be waiting for it. */
  private boolean mayTake(Window window, long bytes) {
    boolean hasTurn = window.heldBytes > 0 || window.equals(waiting.peek());
    return hasTurn
        && (usedBytes + bytes <= budgetBytes
            || usedBytes == window.heldBytes
            || (window.use == Use.FILE && hasPassed(STANDSTILL, lastProgressNanos)));
  }

  private boolean hasPassed(Duration time, long sinceNanos) {
    return nanoTime.getAsLong() - sinceNanos > time.toNanos();
  }

  private synchronized void giveBack(long bytes) {
    usedBytes -= bytes;
    notifyAll();
  }

  /** What one stream holds. For one thread at a time. */
  final class Window implements AutoCloseable {
    private final Use use;
    private long heldBytes;
    private long bytesSinceProgress;

    private Window(Use use) {
      this.use = use;
    }

    /**
     * Waits until the stream may have a window of so many bytes. One that exceeds the budget goes
     * alone.
     */
    void growTo(long bytes) {
      if (use != Use.PAGE && bytes > Math.max(SHORT_BYTES, heldBytes)) {
        take(this, bytes - heldBytes);
        heldBytes = bytes;
      }
    }

    void decompressed(int bytes) {
      bytesSinceProgress += bytes;
      if (heldBytes > 0 && bytesSinceProgress >= PROGRESS_BYTES) {
        bytesSinceProgress = 0;
        lastProgressNanos = nanoTime.getAsLong();
      }
    }

    @Override
    public void close() {
      if (heldBytes > 0) {
        giveBack(heldBytes);
        heldBytes = 0;
      }
    }
  }
}
