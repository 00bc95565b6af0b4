package dev.deltaforge.shuffle;

import dev.deltaforge.errors.Usage;
import dev.deltaforge.spark.spi.ShufflePlugin;
import org.apache.spark.SparkConf;

/** Makes an application use this plug-in. It loads no class that another release of Spark lacks. */
public final class Installer implements ShufflePlugin {
  private static final String RELEASE = "4.3";

  @Override
  public void install(SparkConf conf) {
    requireFit(org.apache.spark.package$.MODULE$.SPARK_VERSION());
    // After the runner's plug-in, whose state this one asks for as it starts.
    conf.set("spark.plugins", conf.get("spark.plugins") + "," + ShuffleSparkPlugin.class.getName());
    conf.set("spark.shuffle.manager", ReplicatedShuffleManager.class.getName());
    conf.set("spark.shuffle.sort.io.plugin.class", ReplicatedShuffleIo.class.getName());
    conf.setIfMissing(Replication.AFTER, "20s");
    conf.setIfMissing(Replication.ABOVE, "8m");

    // Slowness must not look like death. The failure detector gives up silent executors, and they
    // give up silent links, sooner than this if little is at stake.
    conf.setIfMissing("spark.executor.heartbeatInterval", "30s");
    conf.setIfMissing("spark.storage.blockManagerHeartbeatTimeoutMs", "120s");
    conf.setIfMissing("spark.shuffle.io.connectionTimeout", "120s");

    // A failed fetch is retried by another way, and not over the same link.
    conf.setIfMissing("spark.shuffle.io.maxRetries", "0");
    conf.setIfMissing("spark.shuffle.io.connectionCreationTimeout", "8s");
    conf.setIfMissing("spark.excludeOnFailure.taskAndStage.enabled", "false");
  }

  static void requireFit(String sparkVersion) {
    Usage.require(
        sparkVersion.startsWith(RELEASE + "."),
        """
          The shuffle plug-in works only on Spark %s, and this is Spark %s. Nothing was started. \
          Set spark.deltaforge.shufflePlugin=false to use Spark's own shuffle."""
            .formatted(RELEASE, sparkVersion));
  }
}
