package dev.deltaforge.kubernetes;

import io.fabric8.kubernetes.api.model.ObjectMeta;
import io.fabric8.kubernetes.client.KubernetesClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.SparkContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executors' pods that were deleted, and whose node never confirms that. Spark counts such a pod
 * among those that it has asked for, and so would not replace it.
 */
final class StrandedPods {
  private static final Logger LOG = LoggerFactory.getLogger(StrandedPods.class);
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(10);

  /** When each pod, by its uid, was first seen as deleted. The cluster's clock does not count. */
  private Map<String, Long> deletedNanos = Map.of();

  /** Removes the store's stranded pods, until the application stops. */
  static void keepRemoving(SparkContext spark) {
    StrandedPods stranded = new StrandedPods();
    try (KubernetesClient client = RivalPods.connect(spark.getConf())) {
      while (!spark.isStopped()) {
        try {
          for (String name :
              stranded.among(RivalPods.list(client, spark.appName()), System.nanoTime())) {
            LOG.warn("Removing the pod {}, whose node has not confirmed its end", name);
            client.pods().withName(name).withGracePeriod(0).delete();
          }
        } catch (RuntimeException e) {
          LOG.debug("Will look for stranded pods again", e);
        }
        LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
      }
    }
  }

  /** Returns the names of those pods that have outlived their grace periods. */
  List<String> among(List<ObjectMeta> pods, long nowNanos) {
    Map<String, Long> deleted = new HashMap<>();
    List<String> overdue = new ArrayList<>();
    for (ObjectMeta pod : pods) {
      Long graceSeconds = pod.getDeletionGracePeriodSeconds();
      // With no grace left, only a finalizer holds a pod.
      if (graceSeconds != null && graceSeconds > 0) {
        long since = deletedNanos.getOrDefault(pod.getUid(), nowNanos);
        deleted.put(pod.getUid(), since);
        if (Duration.ofNanos(nowNanos - since).toSeconds() >= graceSeconds) {
          overdue.add(pod.getName());
        }
      }
    }
    deletedNanos = deleted;
    return overdue;
  }
}
