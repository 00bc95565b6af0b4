package dev.deltaforge.shuffle;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.shuffle.fetch.Fetching;
import dev.deltaforge.shuffle.fetch.Peer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.util.Utils;

/** Starts an executor's fetching and its heartbeat, and ends them with it. */
final class ShuffleExecutor implements ExecutorPlugin {
  private static final ThreadLocal<Long> TASK_START_NANOS = new ThreadLocal<>();

  private static volatile PluginContext driver;

  private Fetching fetching;
  private Heartbeat heartbeat;

  /** Returns how long this thread's task has run. */
  static Duration taskTime() {
    return Duration.ofNanos(System.nanoTime() - TASK_START_NANOS.get());
  }

  /** Asks the driver for the executors that may keep this one's stripes, by row of the grid. */
  static List<List<Peer>> keepers() {
    var question = new ShuffleDriver.WhoKeepsStripes(driver.executorID());
    try {
      return Utils.deserialize((byte[]) driver.ask(question), Peer.class.getClassLoader());
    } catch (Exception e) {
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "A task cannot reach the driver.", e);
    }
  }

  @Override
  public void init(PluginContext context, Map<String, String> fromDriver) {
    driver = context;
    fetching = Fetching.open();
    if (!context.executorID().equals("driver")) {
      try {
        context.send(fetching.self());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    heartbeat = new Heartbeat(context, fetching);
  }

  @Override
  public void onTaskStart() {
    TASK_START_NANOS.set(System.nanoTime());
  }

  @Override
  public void shutdown() {
    heartbeat.close();
    fetching.close();
  }
}
