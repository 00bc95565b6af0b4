package dev.deltaforge.formats.stream;

import dev.deltaforge.engine.task.Spool;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Admission control: limits how many uploads are parsed at once, because each has an open file and
 * buffers. An upload queues for its turn once it has arrived whole, so its client can no longer
 * hold anyone up. An upload that is too long to buffer whole waits in a separate queue. While slow
 * clients have the turns of that queue, it goes on arriving, to local disk, and once it is whole it
 * takes a turn of a third kind. Thread-safe.
 */
public final class UploadAdmission {
  public static final int SHORT_UPLOAD_BYTES = 8 << 20;

  /** What a file being written may hold in memory. */
  private static final int BYTES_PER_TURN = 6 << 20;

  private static final int MOST_TURNS = 128;

  private static final int SPOOLING_STEP_BYTES = 1 << 20;
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /**
   * The heap holds about this many times less than a spool's file, to find and check its blocks.
   */
  private static final int SPOOLED_BYTES_PER_BYTE = 200;

  private final Path scratch = Path.of(System.getProperty("java.io.tmpdir"));
  private final AtomicLong spoolBudget;
  private final Semaphore copyingTurns =
      new Semaphore(Runtime.getRuntime().availableProcessors(), true);
  private final UploadThrottle throttle;
  private final Quota shortTurns;
  private final Quota longTurns;
  private final Quota spooledTurns;
  private final int turnsOfAKind;
  private final Duration timeout;
  private final long mostSpooledBytes;
  private final AtomicLong spooledBytes = new AtomicLong();

  /** How many uploads have a turn, and wait for their client. */
  private final AtomicInteger idleTurns = new AtomicInteger();

  /** A third of the budget is for waiting bytes, beyond which they wait on local disk. */
  public UploadAdmission(long budgetBytes, Duration timeout) {
    this(budgetBytes, timeout, System::nanoTime);
  }

  UploadAdmission(long budgetBytes, Duration timeout, LongSupplier nanoTime) {
    throttle = new UploadThrottle(nanoTime);
    int turns = (int) Math.max(1, Math.min(MOST_TURNS, budgetBytes / 3 / BYTES_PER_TURN));
    spoolBudget = new AtomicLong(budgetBytes / 3);
    shortTurns = new Quota(turns, timeout);
    longTurns = new Quota(turns, timeout);
    spooledTurns = new Quota(Math.max(1, turns / 4), timeout);
    turnsOfAKind = turns;
    this.timeout = timeout;
    mostSpooledBytes = budgetBytes / 5 * SPOOLED_BYTES_PER_BYTE;
  }

  /** Does the work on what a client sends, when its turn comes. */
  public <T> T receive(
      InputStream client, UploadWait uploadWait, Function<UploadReadAhead, T> work) {
    AtomicLong spooled = new AtomicLong();
    try (ThrottledUpload throttled =
            new ThrottledUpload(client, throttle, uploadWait, copyingTurns);
        UploadReadAhead bytes =
            new UploadReadAhead(throttled, () -> new Spool(scratch, spoolBudget))) {
      bytes.gather(SHORT_UPLOAD_BYTES);
      throttled.stopTakingTurns(bytes.isComplete());
      Quota turns = takeTurn(bytes, spooled);
      throttled.countWaitsIn(idleTurns);
      try {
        return work.apply(bytes);
      } finally {
        turns.release(1);
      }
    } finally {
      spooledBytes.addAndGet(-spooled.get());
    }
  }

  /** Returns whose turn it took, and adds to {@code spooled} what it received meanwhile. */
  private Quota takeTurn(UploadReadAhead bytes, AtomicLong spooled) {
    Quota whenWhole = bytes.isComplete() ? shortTurns : spooledTurns;
    for (Duration left = timeout; !bytes.isComplete(); ) {
      boolean spools = 2 * idleTurns.get() >= turnsOfAKind && hasRoomToSpool();
      if (longTurns.tryAcquire(1, spools || left.isZero() ? Duration.ZERO : LOOK_EVERY)) {
        return longTurns;
      } else if (spools) {
        spooled.addAndGet(SPOOLING_STEP_BYTES);
        spooledBytes.addAndGet(SPOOLING_STEP_BYTES);
        bytes.gather(bytes.gathered() + SPOOLING_STEP_BYTES);
      } else if (left.compareTo(LOOK_EVERY) > 0) {
        left = left.minus(LOOK_EVERY);
      } else {
        throw Quota.overloaded();
      }
    }
    whenWhole.acquire(1);
    return whenWhole;
  }

  /** It leaves half of the disk's free space, which the store may share. */
  private boolean hasRoomToSpool() {
    return spooledBytes.get() < Math.min(mostSpooledBytes, scratch.toFile().getUsableSpace());
  }

  /**
   * A client's stream, whose first bytes only a few threads may copy at once. A thousand threads
   * that all had bytes to copy would leave no CPU for read requests. The turn is given up whenever
   * the client has nothing ready, so a slow one holds nobody up. All but a small upload also wait
   * for room in the {@link UploadThrottle}. For one thread.
   */
  private static final class ThrottledUpload extends FilterInputStream {
    /** A client sends this much whether or not it is read. */
    private static final int UNASKED_BYTES = 32 << 10;

    private final UploadThrottle throttle;
    private final UploadWait uploadWait;
    private final Semaphore turns;
    private UploadThrottle.Turn sending;
    private long received;
    private boolean takingTurns = true;
    private boolean holding;
    private AtomicInteger waits = new AtomicInteger();

    ThrottledUpload(
        InputStream client, UploadThrottle throttle, UploadWait uploadWait, Semaphore turns) {
      super(client);
      this.throttle = throttle;
      this.uploadWait = uploadWait;
      this.turns = turns;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      if (takingTurns && sending == null && received >= UNASKED_BYTES) {
        hold(false);
        sending = throttle.enter(uploadWait);
      }
      hold(takingTurns && in.available() > 0);
      int count;
      waits.incrementAndGet();
      try {
        count = in.read(into, offset, length);
      } finally {
        waits.decrementAndGet();
      }
      if (count > 0) {
        received += count;
        if (sending != null) {
          sending.received(count);
        }
      }
      return count;
    }

    /**
     * From now on, something else bounds how many read at once. An upload that is still arriving
     * goes at its client's pace, and so is no part of the backlog.
     */
    void stopTakingTurns(boolean isWhole) {
      takingTurns = false;
      hold(false);
      if (sending != null && isWhole) {
        sending.arrivedWhole();
      } else {
        close();
      }
    }

    /** From now on, it adds one to {@code count} for as long as it waits for the client. */
    void countWaitsIn(AtomicInteger count) {
      waits = count;
    }

    /** Gives up all turns, and leaves the client's stream open. */
    @Override
    public void close() {
      hold(false);
      if (sending != null) {
        sending.end();
        sending = null;
      }
    }

    private void hold(boolean wanted) {
      if (wanted && !holding) {
        turns.acquireUninterruptibly();
      } else if (holding && !wanted) {
        turns.release();
      }
      holding = wanted;
    }
  }
}
