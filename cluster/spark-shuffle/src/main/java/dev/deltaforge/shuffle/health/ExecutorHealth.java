package dev.deltaforge.shuffle.health;

import dev.deltaforge.shuffle.fetch.Peer;
import dev.deltaforge.spark.spi.RunnerState;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.Set;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.scheduler.SparkListenerTaskEnd;

/** Hears from Spark and from the executors themselves how each of them is doing. Thread-safe. */
public final class ExecutorHealth extends SparkListener {
  private final FailureDetector detector = new FailureDetector();
  private final RelayRing ring = new RelayRing();
  private final ExcludedExecutors excluded;
  private final Set<String> executors = new HashSet<>();

  public ExecutorHealth(InstantSource clock, RunnerState runner) {
    excluded = new ExcludedExecutors(clock, runner);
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

  /** Notes a sign of life, unless it comes from an executor that was given up. */
  public synchronized void heard(String executor) {
    if (executors.contains(executor)) {
      detector.heard(executor);
    }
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
  }

  @Override
  public synchronized void onTaskEnd(SparkListenerTaskEnd event) {
    if (executors.contains(event.taskInfo().executorId())) {
      excluded.recordTaskEnd(event.taskInfo(), event.reason(), executors);
    }
  }
}
