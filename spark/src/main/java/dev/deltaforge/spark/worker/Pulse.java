package dev.deltaforge.spark.worker;

import dev.deltaforge.spark.fetch.Fetching;
import dev.deltaforge.spark.fetch.Peer;
import dev.deltaforge.spark.placement.Stock;
import java.io.Serializable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.util.ThreadUtils;
import org.apache.spark.util.Utils;
import org.slf4j.LoggerFactory;

/** An executor's sign of life, far lighter than Spark's heartbeat, and the driver's answer. */
final class Pulse implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** What the driver hears first: in which folder of its host the executor has its cache. */
  record Introduction(String executor, String cache) implements Serializable {}

  /**
   * What it hears from then on: how much of the disk is free, which shuffles are on it, and which
   * executors its fetches are waiting for.
   */
  record Beat(
      String executor, long freeBytes, List<Integer> shuffles, List<String> awaited, boolean isBusy)
      implements Serializable {}

  /**
   * What the driver answers, as bytes, since Spark's own class loader may lack our jars.
   *
   * @param patience how long a peer may be silent in the middle of a fetch
   * @param rest how much later than usual the next pulse may come, unless a task starts
   * @param files those that the cache should hold, or none if they are as before
   * @param departed those of the awaited executors that the driver has given up
   */
  record Answer(
      Duration patience,
      Duration rest,
      Stock.Share files,
      List<Integer> droppedShuffles,
      List<Peer> helpers,
      List<String> departed)
      implements Serializable {}

  private final PluginContext driver;
  private final Fetching fetching;
  private final Warmer warmer;
  private final Sweeper sweeper;
  private final ExecutorService beats = ThreadUtils.newDaemonSingleThreadExecutor("pulse");
  private final Semaphore tasksSinceBeat = new Semaphore(0);

  Pulse(PluginContext driver, Site site, Warmer warmer, Fetching fetching) {
    this.fetching = fetching;
    sweeper = new Sweeper(site);
    this.driver = driver;
    this.warmer = warmer;
    beats.execute(this::keepBeating);
  }

  /** Ends a rest, since a task needs fresh helpers and news of departed peers. */
  void taskStarted() {
    tasksSinceBeat.release();
  }

  @Override
  public void close() {
    beats.shutdownNow();
    sweeper.close();
  }

  private void keepBeating() {
    try {
      while (!beats.isShutdown()) {
        tasksSinceBeat.drainPermits();
        Duration rest = beat();
        Thread.sleep(PERIOD.toMillis());
        var unused = tasksSinceBeat.tryAcquire(rest.toMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the rest that the driver grants. */
  private Duration beat() {
    try {
      Beat beat =
          new Beat(
              driver.executorID(),
              sweeper.freeBytes(),
              sweeper.shuffles(),
              fetching.peers().awaited(),
              warmer.seesTasks() || fetching.awaitsAnswers());
      Answer answer = Utils.deserialize((byte[]) driver.ask(beat), Pulse.class.getClassLoader());
      sweeper.sweep(answer.droppedShuffles());
      fetching.peers().update(answer.helpers(), answer.departed());
      fetching.listened(PERIOD, answer.patience());
      if (!answer.files().isEmpty()) {
        warmer.want(answer.files());
      }
      return answer.rest();
    } catch (Exception e) {
      LoggerFactory.getLogger(Pulse.class).debug("The driver did not hear a beat", e);
      return Duration.ZERO;
    }
  }
}
