package dev.deltaforge.shuffle.health;

import dev.deltaforge.shuffle.fetch.ReplicaLocations;
import dev.deltaforge.spark.spi.RunnerState;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.ExecutorProcessLost;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.cluster.CoarseGrainedClusterMessages.RemoveExecutor;
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend;
import org.apache.spark.util.ThreadUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Keeps tasks from excluded executors, and gives up silent ones. Spark would give them up too, but
 * after one fixed time, which is either too long for a small run or too short for a full run.
 */
public final class Supervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  private static final Duration ROUND = Duration.ofMillis(250);

  /** A suspicion is renewed in every round, and so ends soon after the next heartbeat. */
  private static final Duration SUSPICION = ROUND.multipliedBy(3);

  private final FailureDetector detector;
  private final RunnerState runner;
  private Set<String> excluded = Set.of();
  private final ScheduledExecutorService rounds =
      ThreadUtils.newDaemonSingleThreadScheduledExecutor("supervisor");

  public Supervisor(SparkContext spark, FailureDetector detector, RunnerState runner) {
    this.detector = detector;
    this.runner = runner;
    if (spark.schedulerBackend() instanceof CoarseGrainedSchedulerBackend backend) {
      spark.addSparkListener(
          new SparkListener() {
            /** A task that fails at once would use up its retries before the next round. */
            @Override
            public void onTaskEnd(SparkListenerTaskEnd task) {
              if (!task.taskInfo().successful()) {
                applyExclusions(backend);
              }
            }

            /** Spark has been told that output outlives its executor, but only replicas do. */
            @Override
            public void onExecutorRemoved(SparkListenerExecutorRemoved removed) {
              ((MapOutputTrackerMaster) spark.env().mapOutputTracker())
                  .removeOutputsOnExecutor(ReplicaLocations.only(removed.executorId()));
            }
          });
      long millis = ROUND.toMillis();
      var unused =
          rounds.scheduleWithFixedDelay(
              () -> makeRound(backend), millis, millis, TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void close() {
    rounds.shutdownNow();
  }

  private void makeRound(CoarseGrainedSchedulerBackend backend) {

    detector.listened(ROUND);
    for (String executor : detector.overdue(runner.oldestWorkflow())) {
      LOG.warn("Executor {} has been silent for too long. Others will do its work.", executor);
      detector.forget(executor);
      replace(executor, backend);
    }
    for (String executor : detector.suspects(runner.oldestWorkflow())) {
      runner.exclude(executor, "its heartbeat is late", Instant.now().plus(SUSPICION));
    }
    runner.setCutOff(detector.isCutOff(runner.oldestWorkflow()));
    applyExclusions(backend);
  }

  /** Spark offers no task to an executor that it thinks may be lost, and yet keeps its output. */
  private synchronized void applyExclusions(CoarseGrainedSchedulerBackend backend) {
    Set<String> now = runner.excluded();
    if (!now.equals(excluded)) {
      LOG.warn("Executors that get no tasks for a while, as they fail or stall: {}", now);
      synchronized (backend) {
        excluded.forEach(backend.executorsPendingLossReason()::remove);
        now.forEach(backend.executorsPendingLossReason()::add);
      }
      excluded = now;
    }
  }

  /** Does not wait for the master, which may be frozen as well. */
  private static void replace(String executor, CoarseGrainedSchedulerBackend backend) {
    backend.doKillExecutors(CollectionConverters.asScala(List.of(executor)).toList());
    backend
        .driverEndpoint()
        .send(
            new RemoveExecutor(
                executor,
                new ExecutorProcessLost("it was silent for too long", Option.empty(), false)));
  }
}
