package dev.deltaforge.shuffle;

import dev.deltaforge.shuffle.fetch.Fetching;
import dev.deltaforge.shuffle.fetch.Peer;
import java.io.Serializable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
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
  record Beat(String executor, List<Integer> shuffles, List<String> awaited, boolean isBusy)
      implements Serializable {}

  /**
   * What the driver answers, as bytes, since Spark's own class loader may lack our jars.
   *
   * @param timeout how long a peer may be silent in the middle of a fetch
   * @param backoff how much later than usual the next heartbeat may come, unless a task starts
   * @param departed those of the awaited executors that the driver has given up
   */
  record Answer(
      Duration timeout,
      Duration backoff,
      List<Integer> droppedShuffles,
      List<Peer> relays,
      List<String> departed)
      implements Serializable {}

  private final PluginContext driver;
  private final Fetching fetching;
  private final AtomicInteger runningTasks = new AtomicInteger();
  private final ShuffleCleaner cleaner;
  private final ExecutorService beats = ThreadUtils.newDaemonSingleThreadExecutor("heartbeat");
  private final Semaphore tasksSinceBeat = new Semaphore(0);

  Heartbeat(PluginContext driver, Fetching fetching) {
    this.fetching = fetching;
    cleaner = new ShuffleCleaner();
    this.driver = driver;

    beats.execute(this::keepBeating);
  }

  /** Ends a backoff, since a task needs fresh relays and news of departed peers. */
  void taskStarted() {
    runningTasks.incrementAndGet();
    tasksSinceBeat.release();
  }

  void taskEnded() {
    runningTasks.decrementAndGet();
  }

  @Override
  public void close() {
    beats.shutdownNow();
    cleaner.close();
  }

  private void keepBeating() {
    try {
      while (!beats.isShutdown()) {
        tasksSinceBeat.drainPermits();
        Duration backoff = beat();
        Thread.sleep(PERIOD.toMillis());
        var unused = tasksSinceBeat.tryAcquire(backoff.toMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the backoff that the driver grants. */
  private Duration beat() {
    try {
      Beat beat =
          new Beat(
              driver.executorID(),
              cleaner.shuffles(),
              fetching.peers().awaited(),
              runningTasks.get() > 0 || fetching.awaitsAnswers());
      Answer answer =
          Utils.deserialize((byte[]) driver.ask(beat), Heartbeat.class.getClassLoader());
      cleaner.clean(answer.droppedShuffles());
      fetching.peers().update(answer.relays(), answer.departed());
      fetching.listened(PERIOD, answer.timeout());

      return answer.backoff();
    } catch (Exception e) {
      LoggerFactory.getLogger(Heartbeat.class).debug("The driver did not hear a beat", e);
      return Duration.ZERO;
    }
  }
}
