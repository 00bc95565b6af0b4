package dev.deltaforge.spark.worker;

import dev.deltaforge.spark.fetch.Fetching;
import dev.deltaforge.spark.fetch.Peer;
import dev.deltaforge.spark.placement.Stock;
import java.io.Serializable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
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
  record Beat(String executor, long freeBytes, List<Integer> shuffles, List<String> awaited)
      implements Serializable {}

  /**
   * What the driver answers, as bytes, since Spark's own class loader may lack our jars.
   *
   * @param patience how long a peer may be silent in the middle of a fetch
   * @param files those that the cache should hold, or none if they are as before
   * @param departed those of the awaited executors that the driver has given up
   */
  record Answer(
      Duration patience,
      Stock.Share files,
      List<Integer> droppedShuffles,
      List<Peer> helpers,
      List<String> departed)
      implements Serializable {}

  private final PluginContext driver;
  private final Fetching fetching;
  private final Warmer warmer;
  private final Sweeper sweeper;
  private final ScheduledExecutorService beats =
      ThreadUtils.newDaemonSingleThreadScheduledExecutor("pulse");

  Pulse(PluginContext driver, Site site, Warmer warmer, Fetching fetching) {
    this.fetching = fetching;
    sweeper = new Sweeper(site);
    this.driver = driver;
    this.warmer = warmer;
    var unused =
        beats.scheduleWithFixedDelay(this::beat, 0, PERIOD.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    beats.shutdownNow();
    sweeper.close();
  }

  private void beat() {
    try {
      Beat beat =
          new Beat(
              driver.executorID(),
              sweeper.freeBytes(),
              sweeper.shuffles(),
              fetching.peers().awaited());
      Answer answer = Utils.deserialize((byte[]) driver.ask(beat), Pulse.class.getClassLoader());
      sweeper.sweep(answer.droppedShuffles());
      fetching.peers().update(answer.helpers(), answer.departed());
      fetching.listened(PERIOD, answer.patience());
      if (!answer.files().isEmpty()) {
        warmer.want(answer.files());
      }
    } catch (Exception e) {
      LoggerFactory.getLogger(Pulse.class).debug("The driver did not hear a beat", e);
    }
  }
}
