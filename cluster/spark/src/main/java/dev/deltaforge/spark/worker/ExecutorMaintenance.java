package dev.deltaforge.spark.worker;

import dev.deltaforge.spark.host.AbandonedFolders;
import dev.deltaforge.store.cache.CachedFiles;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.worker.task.CacheWarmer;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import org.slf4j.LoggerFactory;

/**
 * What an executor does between tasks: it starts its worker, reports to the driver, and frees its
 * disk. This is not a heartbeat: the driver concludes nothing if the calls stop.
 */
final class ExecutorMaintenance implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final Duration WHILE_STARTING = Duration.ofMillis(50);

  record Introduction(String executor, String release) implements Serializable {}

  /** The port is 0 until it has a worker. */
  record Question(String executor, long freeBytes, int workerPort) implements Serializable {}

  /**
   * What the driver answers.
   *
   * @param host null until Spark has told the driver. An executor's plug-in cannot ask for it
   * @param isDismissed whether the executor was given back
   */
  record Answer(String host, int cores, boolean isDismissed) implements Serializable {}

  /** A retired executor waits so long for a pause, since other tasks may need its output. */
  private static final Duration LONGEST_RETIREMENT = Duration.ofMinutes(10);

  private volatile Instant retiredAt;
  private volatile Optional<ExecutorWorker> worker = Optional.empty();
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
    worker.ifPresent(it -> it.worker().retire(reason));
  }

  @Override
  public void close() {
    thread.shutdownNow();
    worker.ifPresent(ExecutorWorker::close);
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
          new Question(
              resources.driver().executorID(),
              scratch.toFile().getUsableSpace(),
              worker.map(it -> it.listener().port()).orElse(0));
      Answer answer = SparkCalls.ask(resources.driver(), question, Answer.class);
      if (answer.isDismissed() && hasOwnProcess()) {
        System.exit(0);
      }
      Optional<byte[]> secret = WorkerPlugin.linkSecret(resources.driver().conf());
      if (secret.isEmpty() || worker.isPresent() || answer.isDismissed()) {
        return PERIOD;
      } else if (answer.host() != null) {
        startWorker(secret.get(), answer);
      }
      return WHILE_STARTING;
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(ExecutorMaintenance.class).debug("Will ask the driver again", e);
      return PERIOD;
    }
  }

  private void startWorker(byte[] secret, Answer own) {
    try {
      worker =
          Optional.of(ExecutorWorker.start(resources, warmer, secret, own.host(), own.cores()));
    } catch (IOException e) {
      LoggerFactory.getLogger(ExecutorMaintenance.class)
          .warn(
              "This executor takes no small runs, since it cannot listen on {}: {}",
              own.host(),
              e.toString());
      throw new UncheckedIOException(e);
    }
    if (thread.isShutdown()) {
      worker.get().close();
    }
  }
}
