package dev.deltaforge.standalone;

import dev.deltaforge.spark.spi.ClusterManager;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.SparkContext;
import org.apache.spark.deploy.DeployMessages.MasterStateResponse;
import org.apache.spark.deploy.DeployMessages.UnregisterApplication;
import org.apache.spark.deploy.master.ApplicationInfo;
import org.apache.spark.deploy.master.RecoveryState;
import org.apache.spark.deploy.master.WorkerInfo;
import org.apache.spark.rpc.RpcEndpointRef;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches how an application stands with the leading master, for as long as it runs.
 *
 * <p>A failover can drop an application without a word to its driver, which would then wait for
 * executors for ever. Such an application is stopped, so that the next run starts another.
 */
final class Registration {
  private static final Logger LOG = LoggerFactory.getLogger(Registration.class);
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(5);
  private static final Duration BETWEEN_URGENT_LOOKS = Duration.ofMillis(500);

  /** A deposed master may claim to lead for a moment. */
  private static final int MISSES_TO_STOP = 5;

  private final SparkContext spark;
  private final ClusterManager.Listener runner;
  private volatile boolean hasLed;

  Registration(SparkContext spark, ClusterManager.Listener runner) {
    this.spark = spark;
    this.runner = runner;
  }

  /** Keeps asking one master, and returns when the application has stopped. */
  void watch(String url) {
    int misses = 0;
    while (!spark.isStopped()) {
      misses = isMissingAt(url) ? misses + 1 : 0;
      // Executors that the master ends fall silent some seconds before they leave.
      if (misses == MISSES_TO_STOP || (misses > 0 && runner.isCutOff())) {
        LOG.warn("The Spark master at {} has forgotten {}", url, spark.applicationId());
        spark.stop();
      }
      pause();
    }
  }

  /** Ends early if the application hears no executor, or has just come to lead. */
  private void pause() {
    long start = System.nanoTime();
    do {
      LockSupport.parkNanos(BETWEEN_URGENT_LOOKS.toNanos());
    } while (runner.hasExecutors()
        && !runner.isCutOff()
        && (hasLed || !runner.leads())
        && System.nanoTime() - start < BETWEEN_LOOKS.toNanos());
  }

  /** Returns whether that master leads, and does not know the application. */
  private boolean isMissingAt(String url) {
    try {
      RpcEndpointRef master = Masters.master(spark.env().rpcEnv(), url);
      MasterStateResponse state = Masters.state(master);
      if (!state.status().equals(RecoveryState.ALIVE())) {
        return false;
      }
      if (Arrays.stream(state.activeApps()).noneMatch(this::isOwn)) {
        return true;
      }
      if (runner.leads()) {
        endOtherApplications(master, state);
      }
      runner.clusterHas(
          Arrays.stream(state.workers())
              .filter(WorkerInfo::isAlive)
              .mapToInt(WorkerInfo::cores)
              .sum());
    } catch (Exception e) {
      LOG.debug("The Spark master at {} does not answer", url, e);
    }
    return false;
  }

  /**
   * The master ends them, so their drivers need not answer. Their ages do not count, since those
   * come from several masters' clocks. An application that was ended ends no other.
   *
   * <p>A new leader ends them all. Later it spares guests while it has executors.
   */
  private synchronized void endOtherApplications(RpcEndpointRef master, MasterStateResponse state) {
    if (hasLed && runner.hasExecutors()) {
      return;
    }
    List<String> others =
        Arrays.stream(state.activeApps())
            .filter(it -> displaces(it) && !isOwn(it))
            .filter(any -> runner.hasNoSuccessor())
            .map(ApplicationInfo::id)
            .toList();
    for (String id : others) {
      LOG.info("Ending {}, another application of this store", id);
      master.send(new UnregisterApplication(id));
    }
    hasLed = true;
  }

  private boolean displaces(ApplicationInfo other) {
    return ClusterManager.displaces(spark.appName(), other.desc().name());
  }

  private boolean isOwn(ApplicationInfo application) {
    return application.id().equals(spark.applicationId());
  }
}
