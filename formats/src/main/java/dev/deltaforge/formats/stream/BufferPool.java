package dev.deltaforge.formats.stream;

import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;

/**
 * Lends arrays out of a memory budget, first come first served. Thread-safe.
 *
 * <p>One borrower at a time may outgrow its array, for a very long line. It needs nothing further
 * from the budget to finish, so there is no deadlock. If its record is huge, it also takes most of
 * the memory of the Parquet readers. They may be waiting for it, so it does not wait long for them.
 */
public final class BufferPool {
  /** The bytes of an array's header, which would push it into one more region of the heap. */
  private static final int HEADER = 64;

  /** What a borrower takes besides its array, to encode and compress it. */
  static final int OVERHEAD_MIB = 1;

  private static final Duration WAIT_FOR_READERS = Duration.ofSeconds(20);

  private final Duration waitForReaders;
  private final int budgetMib;
  private final Quota freeMib;
  private final Quota oversized;
  private final HeapLimits limits;
  private final int readersMib;
  private final Quota freeReadersMib;

  /** The last that was used comes first, since it may still be in a cache. */
  private final Deque<byte[]> idle = new ConcurrentLinkedDeque<>();

  /** A borrower that has waited for {@code timeout} fails as {@code OVERLOADED}. */
  public BufferPool(long budgetBytes, Duration timeout, HeapLimits limits) {
    this.limits = limits;
    this.waitForReaders = timeout.compareTo(WAIT_FOR_READERS) < 0 ? timeout : WAIT_FOR_READERS;
    this.readersMib = (int) Math.max(1, Math.min(Integer.MAX_VALUE, limits.heapBytes() / 4 >> 20));
    this.freeReadersMib = new Quota(readersMib, timeout);
    this.budgetMib = (int) Math.max(1, budgetBytes >> 20);
    this.freeMib = new Quota(budgetMib, timeout);
    this.oversized = new Quota(1, timeout);
  }

  /** Waits for an array of very nearly {@code mib} MiB. */
  Loan borrow(int mib) {
    int cost = take(mib);
    int size = (mib << 20) - HEADER;
    byte[] bytes = takeIdle(size);
    try {
      return new Loan(bytes == null ? new byte[size] : bytes, cost);
    } catch (OutOfMemoryError e) {
      freeMib.release(cost);
      throw e;
    }
  }

  /** Returns null after dropping as much, so that idle and lent arrays together fit the budget. */
  private byte[] takeIdle(int size) {
    for (byte[] bytes : idle) {
      if (bytes.length == size && idle.remove(bytes)) {
        return bytes;
      }
    }
    for (long dropped = 0; dropped < size; ) {
      byte[] oldest = idle.pollLast();
      dropped += oldest == null ? size : oldest.length;
    }
    return null;
  }

  public HeapLimits limits() {
    return limits;
  }

  /**
   * Waits for memory that the reader of a file keeps from chunk to chunk, and returns what gives it
   * back. It comes from a budget of its own, and the caller must hold nothing of either.
   *
   * @param mayGiveUp whether the wait may time out, which suits only a client that can try again
   */
  public Runnable reserveForReader(long bytes, boolean mayGiveUp) {
    limits.checkParquetPages(bytes);
    int cost = (int) Math.min(readersMib, (bytes >> 20) + 1);
    if (mayGiveUp) {
      freeReadersMib.acquire(cost);
    } else {
      freeReadersMib.acquire(cost, Duration.ofDays(1));
    }
    return () -> freeReadersMib.release(cost);
  }

  /** Does some work in the turn of the one borrower that may outgrow its array. */
  public <T> T oversized(Supplier<T> work) {
    try (Loan loan = reserve(0)) {
      loan.outgrow();
      return work.get();
    }
  }

  /** Waits for as much of the budget as {@link #borrow} does, for arrays of the caller's own. */
  Loan reserve(int mib) {
    int cost = take(mib);
    // The idle arrays may lie in the very room that was taken.
    idle.clear();
    return new Loan(null, cost);
  }

  private int take(int mib) {
    int cost = Math.min(mib + OVERHEAD_MIB, budgetMib);
    freeMib.acquire(cost);
    return cost;
  }

  /** What a borrower does when a huge record finds the memory of the Parquet readers in use. */
  public enum Borrower {
    /** It fails as {@code OVERLOADED}, and its client tries again. */
    UPLOAD,
    /** It goes on after a while, since those may be files of its own batch on every try. */
    FILE,
    /** It is one of them, and its rows are smaller. */
    READER
  }

  /** An array on loan, or only room for one. It may pass from one thread to another. */
  final class Loan implements AutoCloseable {
    byte[] bytes;
    private final int cost;
    private boolean grown;
    private boolean isHuge;
    private boolean isClosed;
    private int takenFromReaders;

    private Loan(byte[] bytes, int cost) {
      this.bytes = bytes;
      this.cost = cost;
    }

    /** Waits until it may hold a large record of so many bytes, and all its copies. */
    void hold(long recordBytes, Borrower borrower) {
      outgrow();
      if (recordBytes > limits.hugeRecord() && !isHuge && borrower != Borrower.READER) {
        int most = readersMib - readersMib / 4;
        if (freeReadersMib.tryAcquire(most, waitForReaders)) {
          takenFromReaders = most;
        } else if (borrower == Borrower.UPLOAD) {
          throw Quota.overloaded();
        }
        isHuge = true;
      }
    }

    /** Waits for the turn to hold more than was borrowed. */
    void outgrow() {
      if (!grown) {
        oversized.acquire(1);
        grown = true;
      }
    }

    boolean hasOutgrown() {
      return grown;
    }

    @Override
    public synchronized void close() {
      if (isClosed) {
        return;
      }
      isClosed = true;
      if (grown) {
        freeReadersMib.release(takenFromReaders);
        oversized.release(1);
      } else if (bytes != null) {
        idle.addFirst(bytes);
      }
      bytes = null;
      freeMib.release(cost);
    }
  }
}
