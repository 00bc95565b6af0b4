package dev.deltaforge.shuffle;

import dev.deltaforge.shuffle.fetch.Fetching;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import org.apache.spark.TaskFailedReason;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;

/** Starts an executor's fetching and its heartbeat, and ends them with it. */
final class ShuffleExecutor implements ExecutorPlugin {
  private static final ThreadLocal<Long> TASK_START_NANOS = new ThreadLocal<>();

  private Fetching fetching;
  private Heartbeat heartbeat;

  /** Returns how long this thread's task has run. */
  static Duration taskTime() {
    return Duration.ofNanos(System.nanoTime() - TASK_START_NANOS.get());
  }

  @Override
  public void init(PluginContext context, Map<String, String> fromDriver) {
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
    heartbeat.taskStarted();
  }

  @Override
  public void onTaskSucceeded() {
    heartbeat.taskEnded();
  }

  @Override
  public void onTaskFailed(TaskFailedReason reason) {
    heartbeat.taskEnded();
  }

  @Override
  public void shutdown() {
    heartbeat.close();
    fetching.close();
  }
}
