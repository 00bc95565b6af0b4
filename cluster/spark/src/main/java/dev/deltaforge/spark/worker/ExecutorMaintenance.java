package dev.deltaforge.spark.worker;

import dev.deltaforge.spark.host.AbandonedFolders;
import dev.deltaforge.store.cache.CachedFiles;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.worker.task.CacheWarmer;
import dev.deltaforge.worker.task.FileList;
import java.io.Serializable;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutorService;
import org.slf4j.LoggerFactory;

/**
 * What an executor does between tasks: it asks the driver which files to cache, and frees its disk.
 * This is not a heartbeat: the driver concludes nothing if the calls stop.
 */
final class ExecutorMaintenance implements AutoCloseable {
  static final Duration PERIOD = Duration.ofSeconds(2);

  /** The period of an executor that caches no state, as most in a large cluster do. */
  static final Duration IDLE_PERIOD = Duration.ofSeconds(15);

  /** What the driver hears first: in which folder of its host the executor has its cache. */
  record Introduction(String executor, String cache, String release) implements Serializable {}

  record Question(String executor, long freeBytes) implements Serializable {}

  /**
   * What the driver answers.
   *
   * @param files those that the cache should hold, or none if they are as before
   * @param pause how long to wait before the next question
   * @param isDismissed whether the executor was given back
   */
  record Answer(FileList files, Duration pause, boolean isDismissed) implements Serializable {}

  /** A retired executor waits so long for a pause, since other tasks may need its output. */
  private static final Duration LONGEST_RETIREMENT = Duration.ofMinutes(10);

  private volatile Instant retiredAt;
  private final ExecutorResources resources;
  private final CacheWarmer warmer;
  private final Path scratch;
  private final ExecutorService thread = Daemons.pool("maintenance", 1);

  ExecutorMaintenance(ExecutorResources resources, CacheWarmer warmer, Path scratch) {
    this.resources = resources;
    this.warmer = warmer;
    this.scratch = scratch;
    thread.execute(this::repeat);
  }

  /** Has the executor end at its next pause. */
  void retire(String reason) {
    LoggerFactory.getLogger(ExecutorMaintenance.class)
        .warn("This executor will end, since {}.", reason);
    retiredAt = Instant.now();
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void repeat() {
    AbandonedFolders abandonedFolders = new AbandonedFolders(scratch, "deltaforge.lock");
    IdleHeap heap = new IdleHeap();
    try {
      while (!thread.isShutdown()) {
        // In local mode the folder lies among other programs', and the heap is the driver's.
        if (hasOwnProcess()) {
          abandonedFolders.delete();
          boolean isIdle = warmer.hasHadNoTaskFor(PERIOD);
          if (retiredAt != null
              && (isIdle || retiredAt.plus(LONGEST_RETIREMENT).isBefore(Instant.now()))) {
            System.exit(0);
          } else if (isIdle) {
            heap.shrinkIfLarge();
          }
        }
        Thread.sleep(round().toMillis());
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean hasOwnProcess() {
    return !resources.driver().executorID().equals("driver");
  }

  private Duration round() {
    try {
      resources.cache().ifPresent(CachedFiles::shrinkIfDiskIsFull);
      Question question =
          new Question(resources.driver().executorID(), scratch.toFile().getUsableSpace());
      Answer answer = SparkCalls.ask(resources.driver(), question, Answer.class);
      if (answer.isDismissed() && hasOwnProcess()) {
        System.exit(0);
      }
      if (!answer.files().isEmpty()) {
        warmer.want(answer.files());
      }
      return answer.pause();
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(ExecutorMaintenance.class).debug("Will ask the driver again", e);
      return PERIOD;
    }
  }
}
