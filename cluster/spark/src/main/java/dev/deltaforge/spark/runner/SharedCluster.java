package dev.deltaforge.spark.runner;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import java.time.Duration;
import java.util.Optional;
import org.apache.spark.SparkConf;

/**
 * The settings for a cluster that others use too, where we hold only the executors that we need.
 *
 * @param mostExecutors how many a large run may have, those that cache the state included
 * @param idle how long the others are kept after a large run, in case another follows
 */
record SharedCluster(int mostExecutors, Duration idle) {
  /**
   * Setting it makes the application give back, between large runs, every executor that is not a
   * preferred worker: 12 of 16 in the trial of journal/own-cluster.md. It is off on a standalone
   * master, whose cores are usually ours anyway, because new executors are cold: asking for them
   * added 23 s to a run. Set it if other applications need those cores. On YARN and Kubernetes it
   * is on.
   */
  private static final String MOST = "spark.deltaforge.executors.max";

  private static final String DYNAMIC = "spark.dynamicAllocation.enabled";

  /** Completes the settings of an application on that master. */
  static void configure(SparkConf conf, String masterUrl) {
    boolean hasContainers = masterUrl.equals("yarn") || masterUrl.startsWith("k8s://");
    Usage.require(
        !masterUrl.equals("yarn") || !System.getenv().getOrDefault("SPARK_HOME", "").isEmpty(),
        "--spark %s needs that cluster's own Spark. Set SPARK_HOME to it.".formatted(masterUrl));
    if (hasContainers || conf.getBoolean(DYNAMIC, false)) {
      conf.setIfMissing(MOST, conf.get("spark.dynamicAllocation.maxExecutors", "100"));
    }
    // Spark would give back the executors that cache the state, since they are mostly idle.
    conf.set(DYNAMIC, "false");
  }

  /** Returns nothing if the application is to keep every executor that it is given. */
  static Optional<SharedCluster> of(SparkConf conf) {
    if (!conf.contains(MOST) || conf.get("spark.master").startsWith("local[")) {
      return Optional.empty();
    } else if (!conf.get(MOST).matches("[1-9]\\d{0,9}")) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "%s must be a number of executors, not '%s'.".formatted(MOST, conf.get(MOST)));
    }
    return Optional.of(
        new SharedCluster(
            (int) Math.min(Short.MAX_VALUE, Long.parseLong(conf.get(MOST))),
            Duration.ofMillis(conf.getTimeAsMs("spark.deltaforge.executors.idle"))));
  }
}
