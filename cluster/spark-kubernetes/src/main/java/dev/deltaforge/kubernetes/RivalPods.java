package dev.deltaforge.kubernetes;

import dev.deltaforge.spark.spi.ClusterManager;
import io.fabric8.kubernetes.api.model.ObjectMeta;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.client.KubernetesClient;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.spark.SparkConf;
import org.apache.spark.deploy.k8s.SparkKubernetesClientFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;

/** The executors of a store's other applications. A frozen leader's may fill the whole cluster. */
final class RivalPods {
  private static final Logger LOG = LoggerFactory.getLogger(RivalPods.class);
  private static final String ROLE = "spark-role";
  private static final String APPLICATION_ID = "spark-app-selector";
  private static final String APPLICATION_NAME = "spark-app-name";

  private RivalPods() {}

  /** Deletes those that the application with these settings displaces. */
  static void delete(SparkConf conf, BooleanSupplier hasNoSuccessor) {
    String own = conf.get("spark.app.name");
    try (KubernetesClient client = connect(conf)) {
      List<String> rivals =
          list(client, own).stream()
              .map(pod -> pod.getLabels().get(APPLICATION_ID))
              .distinct()
              .filter(any -> hasNoSuccessor.getAsBoolean())
              .toList();
      for (String rival : rivals) {
        LOG.info("Deleting the pods of {}, another application of this store", rival);
        client
            .pods()
            .withLabel(ROLE, "executor")
            .withLabel(APPLICATION_ID, rival)
            .withGracePeriod(1)
            .delete();
      }
    }
  }

  /** Returns the executors of the applications that have this name, or that it displaces. */
  static List<ObjectMeta> list(KubernetesClient client, String name) {
    return client.pods().withLabel(ROLE, "executor").list().getItems().stream()
        .map(Pod::getMetadata)
        .filter(
            it -> ClusterManager.displaces(name, it.getLabels().getOrDefault(APPLICATION_NAME, "")))
        .toList();
  }

  /** Uses the same credentials as Spark's driver will. */
  static KubernetesClient connect(SparkConf conf) {
    return SparkKubernetesClientFactory.createKubernetesClient(
        conf.get("spark.master").substring("k8s://".length()),
        Option.apply(conf.get("spark.kubernetes.namespace", "default")),
        "spark.kubernetes.authenticate",
        // This is `Driver`, whose accessor has another signature in Spark 4.0.
        SparkKubernetesClientFactory.ClientType$.MODULE$.apply(0),
        conf,
        Option.empty());
  }
}
