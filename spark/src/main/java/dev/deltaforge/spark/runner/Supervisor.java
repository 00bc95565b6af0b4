package dev.deltaforge.spark.runner;

import dev.deltaforge.spark.placement.Silences;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.ExecutorProcessLost;
import org.apache.spark.scheduler.cluster.CoarseGrainedClusterMessages.RemoveExecutor;
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend;
import org.apache.spark.util.ThreadUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Gives up silent executors. Spark would too, but after one fixed time, which is either too long
 * for a tick or too short for a build. Thread-safe.
 */
final class Supervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  private static final Duration ROUND = Duration.ofMillis(250);

  private final Silences silences;
  private final Map<Object, Long> startNanosOfWork = new ConcurrentHashMap<>();
  private final ScheduledExecutorService rounds =
      ThreadUtils.newDaemonSingleThreadScheduledExecutor("supervisor");

  Supervisor(SparkContext spark, Silences silences) {
    this.silences = silences;
    if (spark.schedulerBackend() instanceof CoarseGrainedSchedulerBackend backend) {
      long millis = ROUND.toMillis();
      var unused =
          rounds.scheduleWithFixedDelay(
              () -> makeRound(backend), millis, millis, TimeUnit.MILLISECONDS);
    }
  }

  /** Notes that from now on the loss of an executor would set {@code work} back. */
  void began(Object work) {
    startNanosOfWork.put(work, System.nanoTime());
  }

  void ended(Object work) {
    startNanosOfWork.remove(work);
  }

  @Override
  public void close() {
    rounds.shutdownNow();
  }

  private void makeRound(CoarseGrainedSchedulerBackend backend) {
    silences.listened(ROUND);
    long now = System.nanoTime();
    long oldest = startNanosOfWork.values().stream().reduce(now, Math::min);
    for (String executor : silences.overdue(Duration.ofNanos(now - oldest))) {
      LOG.warn("Executor {} has been silent for too long. Others will do its work.", executor);
      silences.forget(executor);
      replace(executor, backend);
    }
  }

  /** Does not wait for the master, which may be frozen as well. */
  private static void replace(String executor, CoarseGrainedSchedulerBackend backend) {
    backend.doKillExecutors(CollectionConverters.asScala(List.of(executor)).toList());
    backend
        .driverEndpoint()
        .send(
            new RemoveExecutor(executor, new ExecutorProcessLost("Silent", Option.empty(), false)));
  }
}
