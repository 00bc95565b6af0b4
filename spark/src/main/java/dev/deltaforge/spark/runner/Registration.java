package dev.deltaforge.spark.runner;

import dev.deltaforge.spark.placement.Roster;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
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
  private static final Duration BETWEEN_LOOKS_WITHOUT_EXECUTORS = Duration.ofMillis(500);

  /** A deposed master may claim to lead for a moment. */
  private static final int MISSES_TO_STOP = 5;

  private final SparkContext spark;
  private final Roster roster;
  private volatile int clusterCores = Integer.MAX_VALUE;

  private volatile boolean knowsHomes;

  private Registration(SparkContext spark, Roster roster) {
    this.spark = spark;
    this.roster = roster;
  }

  static Registration watch(SparkContext spark, Roster roster) {
    Registration registration = new Registration(spark, roster);
    Masters.askEach(spark.master(), registration::watch);
    return registration;
  }

  /** Returns the cores of all live workers, or more until the leading master has told. */
  int clusterCores() {
    return clusterCores;
  }

  /** Returns whether the roster knows which workers will come, and so which are the homes. */
  boolean knowsHomes() {
    return knowsHomes;
  }

  private void watch(String url) {
    int misses = 0;
    while (!spark.isStopped()) {
      misses = isMissingAt(url) ? misses + 1 : 0;
      if (misses == MISSES_TO_STOP) {
        LOG.warn("The Spark master at {} has forgotten {}", url, spark.applicationId());
        spark.stop();
      }
      LockSupport.parkNanos(
          (roster.cores() > 0 ? BETWEEN_LOOKS : BETWEEN_LOOKS_WITHOUT_EXECUTORS).toNanos());
    }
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
      if (clusterCores == Integer.MAX_VALUE || roster.cores() == 0) {
        endRivals(master, state);
        announceWorkers(state);
      }
      clusterCores =
          Arrays.stream(state.workers())
              .filter(WorkerInfo::isAlive)
              .mapToInt(WorkerInfo::cores)
              .sum();
    } catch (Exception e) {
      LOG.debug("The Spark master at {} does not answer", url, e);
    }
    return false;
  }

  /**
   * The master ends them, so their drivers need not answer. Their ages do not count, since those
   * come from several masters' clocks. An application that was ended ends no other.
   */
  private void endRivals(RpcEndpointRef master, MasterStateResponse state) {
    for (ApplicationInfo other : state.activeApps()) {
      if (other.desc().name().equals(spark.appName()) && !isOwn(other)) {
        LOG.info("Ending {}, another application of this store", other.id());
        master.send(new UnregisterApplication(other.id()));
      }
    }
  }

  /** Tells the roster which workers will come, unless that depends on the master's choice. */
  private void announceWorkers(MasterStateResponse state) {
    List<WorkerInfo> alive = Arrays.stream(state.workers()).filter(WorkerInfo::isAlive).toList();
    Map<String, Integer> coresByHost =
        alive.stream().collect(Collectors.toMap(WorkerInfo::host, WorkerInfo::cores, Integer::sum));
    boolean allWillCome =
        coresByHost.size() == alive.size()
            && !spark.conf().contains("spark.cores.max")
            && !spark.conf().contains("spark.executor.cores")
            && Arrays.stream(state.activeApps())
                .allMatch(application -> application.desc().name().equals(spark.appName()));
    roster.expect(allWillCome ? coresByHost : Map.of());
    knowsHomes = allWillCome;
  }

  private boolean isOwn(ApplicationInfo application) {
    return application.id().equals(spark.applicationId());
  }
}
