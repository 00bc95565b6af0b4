package dev.deltaforge.engine.task;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Store;
import dev.deltaforge.zset.io.FileIO;
import java.time.Duration;
import java.util.Optional;
import java.util.ServiceLoader;

/** Connects to a cluster, whose libraries are on the class path only when one is used. */
public interface RunnerProvider {
  /**
   * Returns a runner on the cluster at {@code masterUrl}. It takes the cluster from any earlier
   * runner of this store, so call it only as the leader, and close it when leadership is lost.
   *
   * @param recordBudget the CPU time for one input record, if not as Spark's settings say
   */
  Runner connect(String masterUrl, Store store, Optional<Duration> recordBudget, ExecutorWait wait);

  /** As {@link #connectAsGuest}, but takes the cluster from an earlier runner of this kind. */
  Runner connectForOneRun(String masterUrl, Store store, Optional<Duration> recordBudget);

  /** Returns a runner that takes the cluster from nobody, and loses it to a new leader. */
  Runner connectAsGuest(String masterUrl, Store store, Optional<Duration> recordBudget);

  /**
   * Returns what the cluster's settings say of small runs, or nothing if workers must take none.
   */
  Optional<SmallRuns> smallRuns(Optional<Duration> recordBudget);

  /** Returns the store's files through this machine's disk cache, unless they are local anyway. */
  FileIO cached(Store store);

  /** Returns the provider on the class path. */
  static RunnerProvider find() {
    return ServiceLoader.load(RunnerProvider.class)
        .findFirst()
        .orElseThrow(
            () ->
                new DeltaForgeException(
                    ErrorCode.BAD_USAGE,
                    "Cannot use Spark: lib/spark is not on the class path. Start the command"
                        + " through the deltaforge script."));
  }
}
