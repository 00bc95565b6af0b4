package dev.deltaforge.yarn;

import dev.deltaforge.spark.spi.ClusterManager;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.yarn.api.records.ApplicationReport;
import org.apache.hadoop.yarn.api.records.YarnApplicationState;
import org.apache.hadoop.yarn.client.api.YarnClient;
import org.apache.hadoop.yarn.conf.YarnConfiguration;
import org.apache.hadoop.yarn.exceptions.YarnException;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Tuple2;

/**
 * A YARN cluster, with this process as the driver.
 *
 * <p>A frozen leader's application may fill the queue, so that not even the next leader's
 * ApplicationMaster could start. It is therefore ended before the new one is submitted.
 */
public final class YarnManager implements ClusterManager {
  private static final Logger LOG = LoggerFactory.getLogger(YarnManager.class);

  /** Hadoop's own timeout with a ResourceManager that does not answer is a quarter of an hour. */
  private static final long TIMEOUT_MILLIS = 30_000;

  private static final EnumSet<YarnApplicationState> LIVE =
      EnumSet.range(YarnApplicationState.NEW, YarnApplicationState.RUNNING);

  @Override
  public boolean manages(String masterUrl) {
    return masterUrl.equals("yarn");
  }

  @Override
  public void prepare(SparkConf conf, BooleanSupplier hasNoSuccessor) {
    // This process is the driver, whatever the cluster's usual way is.
    conf.set("spark.submit.deployMode", "client");
    // YARN copies these once for each machine. The driver would send them to each executor.
    conf.set("spark.yarn.dist.jars", joined(conf, "spark.jars", "spark.yarn.dist.jars"));
    conf.remove("spark.jars");
    // Spark's own limit counts only the executors that we keep, and not those that we borrow.
    conf.set("spark.executor.maxNumFailures", "" + Integer.MAX_VALUE);
    endOtherApplications(conf, hasNoSuccessor);
  }

  /** Spark itself stops an application that YARN has ended or forgotten. */
  @Override
  public void watch(SparkContext spark, Listener listener) {}

  private static void endOtherApplications(SparkConf conf, BooleanSupplier hasNoSuccessor) {
    YarnConfiguration settings = new YarnConfiguration();
    for (Tuple2<String, String> setting : conf.getAllWithPrefix("spark.hadoop.")) {
      settings.set(setting._1(), setting._2());
    }
    settings.setLong(YarnConfiguration.RESOURCEMANAGER_CONNECT_MAX_WAIT_MS, TIMEOUT_MILLIS);
    settings.setLong(YarnConfiguration.RESOURCEMANAGER_CONNECT_RETRY_INTERVAL_MS, 1000);
    settings.setInt("ipc.client.connect.max.retries", 0);
    settings.setBoolean(YarnConfiguration.TIMELINE_SERVICE_ENABLED, false);
    try (YarnClient yarn = YarnClient.createYarnClient()) {
      yarn.init(settings);
      yarn.start();
      for (ApplicationReport other : yarn.getApplications(Set.of("SPARK"), LIVE)) {
        if (ClusterManager.displaces(conf.get("spark.app.name"), other.getName())
            && hasNoSuccessor.getAsBoolean()) {
          end(yarn, other);
        }
      }
    } catch (IOException | YarnException e) {
      throw new IllegalStateException(
          "the ResourceManager that HADOOP_CONF_DIR names does not answer (%s)"
              .formatted(e.toString().lines().findFirst().orElse("")),
          e);
    }
  }

  /** Another user's application may be out of reach. It then costs room, and nothing else. */
  private static void end(YarnClient yarn, ApplicationReport other) {
    LOG.info("Ending {}, another application of this store", other.getApplicationId());
    try {
      yarn.killApplication(other.getApplicationId(), "Another process now runs this store.");
    } catch (IOException | YarnException e) {
      LOG.warn("Cannot end {}: {}", other.getApplicationId(), e.toString());
    }
  }

  private static String joined(SparkConf conf, String... lists) {
    return Stream.of(lists)
        .flatMap(list -> Stream.of(conf.get(list, "").split(",")))
        .filter(item -> !item.isBlank())
        .collect(Collectors.joining(","));
  }
}
