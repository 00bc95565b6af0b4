package dev.deltaforge.shuffle;

import dev.deltaforge.shuffle.fetch.Fetching;
import dev.deltaforge.shuffle.fetch.Peer;
import java.io.Serializable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.util.ThreadUtils;
import org.apache.spark.util.Utils;
import org.slf4j.LoggerFactory;

/** An executor's heartbeat, which is far lighter than Spark's own, and the driver's answer. */
final class Heartbeat implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /**
   * What the driver hears: which shuffles are on the disk, and which executors its fetches are
   * waiting for.
   */
  record Beat(String executor, List<Integer> shuffles, List<String> awaited)
      implements Serializable {}

  /**
   * What the driver answers, as bytes, since Spark's own class loader may lack our jars.
   *
   * @param timeout how long a peer may be silent in the middle of a fetch
   * @param departed those of the awaited executors that the driver has given up
   */
  record Answer(
      Duration timeout, List<Integer> droppedShuffles, List<Peer> relays, List<String> departed)
      implements Serializable {}

  private final PluginContext driver;
  private final Fetching fetching;
  private final ShuffleCleaner cleaner;
  private final ExecutorService beats = ThreadUtils.newDaemonSingleThreadExecutor("heartbeat");

  Heartbeat(PluginContext driver, Fetching fetching) {
    this.fetching = fetching;
    cleaner = new ShuffleCleaner();
    this.driver = driver;

    beats.execute(this::keepBeating);
  }

  @Override
  public void close() {
    beats.shutdownNow();
    cleaner.close();
  }

  private void keepBeating() {
    try {
      while (!beats.isShutdown()) {
        beat();
        Thread.sleep(PERIOD.toMillis());
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private void beat() {
    try {
      Beat beat = new Beat(driver.executorID(), cleaner.shuffles(), fetching.peers().awaited());
      Answer answer =
          Utils.deserialize((byte[]) driver.ask(beat), Heartbeat.class.getClassLoader());
      cleaner.clean(answer.droppedShuffles());
      fetching.peers().update(answer.relays(), answer.departed());
      fetching.listened(PERIOD, answer.timeout());
    } catch (Exception e) {
      LoggerFactory.getLogger(Heartbeat.class).debug("The driver did not hear a beat", e);
    }
  }
}
