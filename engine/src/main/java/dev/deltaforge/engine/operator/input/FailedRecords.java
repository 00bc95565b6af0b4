package dev.deltaforge.engine.operator.input;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.operator.KeyText;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.engine.watch.ClassInitializers;
import dev.deltaforge.engine.watch.Heap;
import dev.deltaforge.engine.watch.JobHooks;
import dev.deltaforge.engine.watch.OutOfHeapException;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.engine.watch.TaskStop;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.errors.FailedRecord.Cause;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.zset.Partitions;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Knows which record one task is mapping, and decides whether that record is to blame for a
 * failure. It collects the records that throw, so that a single run can name them all.
 */
final class FailedRecords implements TaskMonitor.Records {
  /** A task looks for no further records once it has spent this long on trying some again. */
  private static final long MOST_RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A job may fill much of the heap, so the process has one fresh copy at a time. */
  private static final Lock ONE_COPY = new ReentrantLock(true);

  private enum Verdict {
    FAILS,
    PASSES,
    UNKNOWN
  }

  private final TaskMonitor monitor = TaskMonitor.current();
  private final String input;
  private final String step;
  private final Shape key;
  private PoisonRecordException failure;
  private RowWriter record;
  private int keyEnd;
  private boolean retraction;
  private long retryNanos;

  FailedRecords(String input, String step, Shape key) {
    this.input = input;
    this.step = step;
    this.key = key;
    monitor.beginRecords(this);
  }

  @Override
  public FailedRecord current() {
    return current(
        Cause.EXECUTOR_DIED,
        "the process died each time that it mapped this record, last with no other task"
            + " running. It may have run out of memory");
  }

  /** After an earlier failure, the loop may come from what that has left behind. */
  @Override
  public DeltaForgeException overBudget() {
    return failure != null ? failure : new PoisonRecordException(List.of(tooSlow()), null);
  }

  private FailedRecord tooSlow() {
    String detail = "it took more than %s s of CPU time, the limit that --record-budget sets";
    BigDecimal seconds = BigDecimal.valueOf(monitor.budgetMillis(), 3).stripTrailingZeros();
    return current(Cause.TIME, detail.formatted(seconds.toPlainString()));
  }

  boolean isEmpty() {
    return failure == null;
  }

  /** Says that this row of the kept input is about to be mapped. */
  void enter(RowWriter row, int endOfKey, boolean isRetraction) {
    record = row;
    keyEnd = endOfKey;
    retraction = isRetraction;
    monitor.enterRecord();
  }

  void leave() {
    monitor.leaveRecord();
  }

  /**
   * Takes what was thrown since {@link #enter}, and returns whether the task has failed and is to
   * go on to other records. If it returns false, the caller throws what it caught.
   *
   * @param afresh loads the job once more, and gives what maps the record in those classes
   */
  boolean blame(Throwable thrown, Supplier<Optional<Runnable>> afresh) {
    boolean outOfMemory = Heap.ranOut(thrown);
    boolean wasSound = failure == null && !monitor.mayHaveMetTaint();
    if (outOfMemory) {
      monitor.noteOutOfMemory();
    } else if (!monitor.isFlushing()) {
      monitor.noteThrown(thrown);
    }
    boolean isOverBudget = monitor.abandonRecord();
    if (monitor.isFlushing()) {
      // The disk, the cluster, or a reducer that combines the rows of many records has failed.
      return false;
    } else if (failure != null
        && monitor.isTainted()
        && (isOverBudget || outOfMemory || thrown instanceof TaskStop)) {
      // This may come from what the record before has left behind.
      throw failure;
    } else if (!isOverBudget && ClassInitializers.areIn(thrown.getStackTrace())) {
      return false;
    } else if (isOverBudget) {
      add(tooSlow(), thrown);
      throw failure;
    } else if (outOfMemory) {
      String detail = "it exhausted the heap of %d MiB, with no other task running";
      throw new OutOfHeapException(
          current(Cause.HEAP, detail.formatted(Heap.MAX_BYTES >> 20)), thrown);
    } else if (!OperatorFailures.isOfRecord(thrown)) {
      return false;
    }
    // Another record's failure, even one that is not noticed yet, may have broken static fields.
    Verdict verdict = wasSound && monitor.isIsolated() ? Verdict.FAILS : retry(afresh);
    if (verdict == Verdict.FAILS || (verdict == Verdict.UNKNOWN && wasSound)) {
      add(
          thrown instanceof JobHooks.ExitError
              ? current(Cause.EXECUTOR_DIED, thrown.getMessage())
              : current(Cause.THREW, OperatorFailures.describe(thrown)),
          thrown);
    } else if (failure == null) {
      // The task will be run again.
      monitor.noteVictim();
      return false;
    }
    if (failure.isFull() || verdict == Verdict.UNKNOWN || retryNanos > MOST_RETRY_NANOS) {
      throw failure;
    }
    return true;
  }

  /** Maps the record once more, in classes that no other record has touched. */
  private Verdict retry(Supplier<Optional<Runnable>> afresh) {
    long start = System.nanoTime();
    try {
      if (!ONE_COPY.tryLock(MOST_RETRY_NANOS / 3, TimeUnit.NANOSECONDS)) {
        return Verdict.UNKNOWN;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Verdict.UNKNOWN;
    }
    try {
      return afresh.get().map(this::verdictOn).orElse(Verdict.FAILS);
    } catch (DeltaForgeException | OutOfMemoryError cannotBeLoaded) {
      return Verdict.UNKNOWN;
    } finally {
      ONE_COPY.unlock();
      retryNanos += System.nanoTime() - start;
    }
  }

  private Verdict verdictOn(Runnable maps) {
    long shortages = TaskMonitor.shortages();
    int interrupts = monitor.interrupts();
    monitor.enterRecord();
    try {
      maps.run();
      monitor.leaveRecord();
      return Verdict.PASSES;
    } catch (Throwable e) {
      // A tainted task that waits is interrupted, whichever classes it waits in.
      boolean wasStopped =
          monitor.abandonRecord() || Heap.ranOut(e) || monitor.interrupts() > interrupts;
      // A lack of memory that the copy has caught discards it. Alone, that is this record's doing.
      boolean ranOutAlone = monitor.isIsolated() && TaskMonitor.shortages() > shortages;
      Throwable own =
          ranOutAlone && e instanceof DeltaForgeException && e.getCause() != null
              ? e.getCause()
              : e;
      return !wasStopped && OperatorFailures.isOfRecord(own) ? Verdict.FAILS : Verdict.UNKNOWN;
    }
  }

  /** Says that no more records follow, and throws if any has failed. */
  void finish() {
    monitor.endRecords();
    if (failure != null) {
      throw failure;
    }
  }

  private void add(FailedRecord failed, Throwable thrown) {
    PoisonRecordException one =
        new PoisonRecordException(List.of(failed), OperatorFailures.unwrap(thrown));
    failure = failure == null ? one : failure.plus(one);
  }

  private FailedRecord current(Cause cause, String detail) {
    byte[] bytes = record.bytes();
    return new FailedRecord(
        input,
        KeyText.of(key, new RowReader().reset(bytes, Partitions.PREFIX)),
        KeyText.fieldsOf(key, new RowReader().reset(bytes, Partitions.PREFIX)),
        HexFormat.of().formatHex(bytes, Partitions.PREFIX, keyEnd),
        HexFormat.of().formatHex(bytes, keyEnd, keyEnd + PartLayout.FINGERPRINT),
        step,
        retraction,
        cause,
        detail);
  }
}
