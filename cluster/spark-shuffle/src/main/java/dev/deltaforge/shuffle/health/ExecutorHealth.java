package dev.deltaforge.shuffle.health;

import dev.deltaforge.shuffle.fetch.Peer;
import dev.deltaforge.spark.spi.RunnerState;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.Set;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.SparkListenerTaskStart;

/** Hears from Spark and from the executors themselves how each of them is doing. Thread-safe. */
public final class ExecutorHealth extends SparkListener {
  private final RunnerState runner;
  private final FailureDetector detector = new FailureDetector();
  private final RelayRing ring = new RelayRing();
  private final ExcludedExecutors excluded;
  private final IdleExecutors idle;
  private final Set<String> executors = new HashSet<>();

  public ExecutorHealth(InstantSource clock, RunnerState runner) {
    this.runner = runner;
    excluded = new ExcludedExecutors(clock, runner);
    idle = new IdleExecutors(clock);
  }

  public FailureDetector detector() {
    return detector;
  }

  public RelayRing ring() {
    return ring;
  }

  /** Notes that an executor is ready to serve blocks. */
  public void introduce(Peer peer) {
    ring.add(peer);
  }

  /**
   * Notes a sign of life, unless it comes from an executor that was given up, and returns how long
   * the next may be put off. Only an executor that no run depends on may do so. A task does not
   * shorten that time, since the executor may hear of it late, or kill it before our code learns of
   * it.
   */
  public synchronized Duration heard(String executor, boolean isBusy) {
    if (!executors.contains(executor)) {
      return Duration.ZERO;
    }
    detector.heard(executor);
    if (isBusy) {
      idle.busy(executor);
    }
    if (!idle.isIdle(executor) || runner.needs(executor)) {
      return Duration.ZERO;
    }
    detector.backsOff(executor, IdleExecutors.BACKOFF);
    return IdleExecutors.BACKOFF;
  }

  @Override
  public synchronized void onExecutorAdded(SparkListenerExecutorAdded event) {
    executors.add(event.executorId());
  }

  @Override
  public synchronized void onExecutorRemoved(SparkListenerExecutorRemoved event) {
    String executor = event.executorId();
    executors.remove(executor);
    ring.remove(executor);
    detector.forget(executor);
    excluded.forget(executor);
    idle.forget(executor);
  }

  @Override
  public synchronized void onTaskStart(SparkListenerTaskStart event) {
    if (executors.contains(event.taskInfo().executorId())) {
      idle.busy(event.taskInfo().executorId());
    }
  }

  @Override
  public synchronized void onTaskEnd(SparkListenerTaskEnd event) {
    if (executors.contains(event.taskInfo().executorId())) {
      excluded.recordTaskEnd(event.taskInfo(), event.reason(), executors);
    }
  }
}
