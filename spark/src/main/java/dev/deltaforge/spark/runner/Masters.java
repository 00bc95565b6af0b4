package dev.deltaforge.spark.runner;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.SparkContext;
import org.apache.spark.deploy.DeployMessages;
import org.apache.spark.deploy.master.ApplicationInfo;
import org.apache.spark.deploy.master.WorkerInfo;
import org.apache.spark.rpc.RpcAddress;
import org.apache.spark.rpc.RpcEndpointRef;
import org.apache.spark.util.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.reflect.ClassTag;

/** The masters of a standalone cluster, of which one leads and others may be dead or frozen. */
final class Masters {
  private static final Logger LOG = LoggerFactory.getLogger(Masters.class);

  private Masters() {}

  /**
   * Ends the applications that came before {@code spark} and have its name. The master does it, so
   * their drivers need not answer.
   *
   * @return the cores of all workers, as soon as the leading master has told
   */
  static CompletableFuture<Integer> takeOver(SparkContext spark) {
    CompletableFuture<Integer> cores = new CompletableFuture<>();
    for (String url : Utils.parseStandaloneMasterUrls(spark.master())) {
      Thread asking = new Thread(() -> takeOver(spark, url, cores), "take-over");
      asking.setDaemon(true);
      asking.start();
    }
    return cores;
  }

  private static void takeOver(SparkContext spark, String url, CompletableFuture<Integer> cores) {
    try {
      RpcEndpointRef master =
          spark.env().rpcEnv().setupEndpointRef(RpcAddress.fromSparkURL(url), "Master");
      DeployMessages.MasterStateResponse state =
          master.askSync(
              DeployMessages.RequestMasterState$.MODULE$,
              ClassTag.apply(DeployMessages.MasterStateResponse.class));
      for (ApplicationInfo own : state.activeApps()) {
        if (own.id().equals(spark.applicationId())) {
          for (ApplicationInfo other : state.activeApps()) {
            if (other.desc().name().equals(spark.appName())
                && other.startTime() < own.startTime()) {
              LOG.info("Ending {}, an earlier leader's application", other.id());
              master.send(new DeployMessages.UnregisterApplication(other.id()));
            }
          }
          cores.complete(Arrays.stream(state.workers()).mapToInt(WorkerInfo::cores).sum());
        }
      }
    } catch (Exception e) {
      LOG.info("The Spark master at {} does not answer: {}", url, e.toString());
    }
  }
}
