package dev.deltaforge.kubernetes;

import dev.deltaforge.spark.spi.ClusterManager;
import java.util.function.BooleanSupplier;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;

/**
 * A Kubernetes cluster, with this process as the driver. Every application loads this class, so it
 * names no type that a Spark without Kubernetes lacks.
 */
public final class KubernetesManager implements ClusterManager {
  @Override
  public boolean manages(String masterUrl) {
    return masterUrl.startsWith("k8s://");
  }

  @Override
  public void prepare(SparkConf conf, BooleanSupplier hasNoSuccessor) {
    // Beyond this limit Spark exits the whole server, so a cluster's own setting must not apply.
    conf.set("spark.executor.maxNumFailures", "" + Integer.MAX_VALUE);
    // After one pod ran out of memory, Spark would give all later ones a single core for good.
    conf.setIfMissing("spark.kubernetes.allocation.recoveryMode.enabled", "false");
    // All applications of a process give that map the same name, so one left behind stops the next.
    conf.setIfMissing("spark.kubernetes.executor.disableConfigMap", "true");
    // This driver has no service, and so needs no right to delete any.
    conf.setIfMissing("spark.kubernetes.driver.service.deleteOnTermination", "false");
    try {
      RivalPods.delete(conf, hasNoSuccessor);
    } catch (NoClassDefFoundError e) {
      throw new IllegalStateException("this Spark lacks its jars for Kubernetes", e);
    }
  }

  /** Kubernetes cannot forget an application: the driver itself makes the pods that it lacks. */
  @Override
  public void watch(SparkContext spark, Listener listener) {
    Thread thread = new Thread(() -> StrandedPods.keepRemoving(spark), "deltaforge-pods");
    thread.setDaemon(true);
    thread.start();
  }
}
