package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.slice.SliceSizes;
import dev.deltaforge.engine.task.ExecutorWait;
import dev.deltaforge.engine.task.LostBlockException;
import dev.deltaforge.engine.task.NoExecutorException;
import dev.deltaforge.engine.watch.Heap;
import dev.deltaforge.engine.watch.OutOfHeapException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.errors.PoisonRecordException;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/**
 * Decides when Spark takes the small runs that the pairs cannot finish. Spark has the heap of the
 * job's build, replaces its executors, and knows a dead one from a broken link. So the pairs never
 * blame a record for a full heap or a lost worker.
 *
 * <p>Spark keeps the runs until it has published one version. If the pairs then fail again at once,
 * it keeps twice as many each time, since each try may end workers. Thread-safe.
 */
final class Handover {
  private static final int MOST_VERSIONS = 256;

  private final LongSupplier head;
  private final Runnable onLoss;
  private final ExecutorWait wait;
  private String job = "";
  private long untilHead = -1;
  private int versions;
  private long headOfLostBlocks = -1;

  /** Null while the pairs have the runs. */
  private String reason;

  /**
   * @param head returns the number of the newest version
   * @param onLoss is run before Spark takes a run in which workers may have ended
   * @param wait may have another server lead, since the workers may reach that one
   */
  Handover(LongSupplier head, Runnable onLoss, ExecutorWait wait) {
    this.wait = wait;
    this.head = head;
    this.onLoss = onLoss;
  }

  /** Returns why Spark has this job's small runs, if it has. */
  Optional<String> reasonFor(String jobKey) {
    if (!isHandedOver(jobKey)) {
      return Optional.empty();
    }
    long now = head.getAsLong();
    synchronized (this) {
      reason = now < untilHead ? reason : null;
      return Optional.ofNullable(reason);
    }
  }

  /** Has the pairs try again, since Spark cannot start. */
  synchronized void takeBack() {
    reason = null;
  }

  /** Takes what has ended a stage on the pairs, and returns what its run should get. */
  Throwable after(String jobKey, Throwable failure) {
    if (failure instanceof PoisonRecordException poison && !has(poison, FailedRecord.Cause.HEAP)) {
      if (has(poison, FailedRecord.Cause.TIME)) {
        // A loop may end each worker that tries it, so its second chance is on Spark.
        handOver(jobKey, "A record has used up its time.");
      }
      return failure;
    } else if (!mayPassOnSpark(failure)
        || (failure instanceof LostBlockException && isFirstLossOfBlocks())
        || (failure instanceof NoExecutorException
            && !wait.goesOn(ChronoUnit.FOREVER.getDuration()))) {
      return failure;
    }
    // The advice in such a message is for a run that has failed.
    String why =
        isLackOfMemory(failure)
            ? "A worker ran out of memory. Give the workers as much heap as an executor has."
            : failure.getMessage();
    if (!(failure instanceof NoExecutorException)) {
      onLoss.run();
    }
    handOver(jobKey, why);
    return LostBlockException.afterProgress("Spark takes it. " + why);
  }

  private synchronized boolean isHandedOver(String jobKey) {
    return reason != null && job.equals(jobKey);
  }

  private void handOver(String jobKey, String why) {
    long now = head.getAsLong();
    synchronized (this) {
      if (!job.equals(jobKey) || now > untilHead) {
        versions = 1;
      } else if (now == untilHead) {
        versions = Math.min(MOST_VERSIONS, 2 * versions);
      }
      job = jobKey;
      untilHead = now + versions;
      reason = why;
      LoggerFactory.getLogger(Handover.class)
          .warn("Small runs go to Spark up to version {}. {}", untilHead, why);
    }
  }

  private boolean isFirstLossOfBlocks() {
    long now = head.getAsLong();
    synchronized (this) {
      boolean isFirst = now != headOfLostBlocks;
      headOfLostBlocks = now;
      return isFirst;
    }
  }

  /** Spark has the same disks, so the run's own remedies for a full one come first. */
  private static boolean mayPassOnSpark(Throwable failure) {
    return isLackOfMemory(failure)
        || (failure instanceof DeltaForgeException known
            && known.code() == ErrorCode.UNAVAILABLE
            && !(known instanceof DiskFullException)
            && !SliceSizes.lacksScratch(known));
  }

  private static boolean isLackOfMemory(Throwable failure) {
    return failure instanceof OutOfMemoryError
        || failure instanceof OutOfHeapException
        // Direct memory is limited to the heap's size.
        || (failure instanceof DeltaForgeException known
            && known.code() == ErrorCode.USER_CODE
            && Heap.isFaultOfJvm(known))
        || (failure instanceof PoisonRecordException poison
            && has(poison, FailedRecord.Cause.HEAP));
  }

  private static boolean has(PoisonRecordException poison, FailedRecord.Cause cause) {
    return poison.records().stream().anyMatch(it -> it.cause() == cause);
  }
}
