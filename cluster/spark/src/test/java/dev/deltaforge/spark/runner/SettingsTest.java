package dev.deltaforge.spark.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.spark.host.CacheSettings;
import dev.deltaforge.spark.worker.WorkerPlugin;
import dev.deltaforge.store.cache.CachedFiles;
import dev.deltaforge.store.io.LocalCipher;
import dev.deltaforge.store.io.LocalStorage;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.spark.SparkConf;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsTest {

  /** Spark counts only a whole block as a sign of life, and begins it anew on each try. */
  @Test
  void executorsGetEveryLibraryOfADistributionButSparks() {
    String classPath =
        "/d/lib/core/juniversalchardet.jar:/d/lib/spark/scala.jar:/d/lib/opt-s3/s3.jar";

    assertThat(Settings.ownJars(Optional.empty(), classPath))
        .contains("/juniversalchardet.jar", "/s3.jar")
        .doesNotContain("/scala.jar");
  }

  @Test
  void aBlockMayTakeAsLongAsOnStockSparkButAFrozenSourceCostsLess() {
    SparkConf conf = Settings.withDefaults(new SparkConf(false));
    long forABlock =
        conf.getTimeAsSeconds(
            "spark.shuffle.io.connectionTimeout", conf.get("spark.network.timeout"));
    int tries = 1 + conf.getInt("spark.shuffle.io.maxRetries", 3);

    assertThat(forABlock).isGreaterThanOrEqualTo(120);
    assertThat(tries * forABlock).isLessThan(4 * 120);
    assertThat(tries * conf.getTimeAsSeconds("spark.shuffle.io.connectionCreationTimeout"))
        .as("seconds for which a missing link is tried")
        .isGreaterThanOrEqualTo(60);
  }

  @Test
  void ourSettingsFollowFromTheTeams() {
    SparkConf conf =
        Settings.withDefaults(
            new SparkConf(false)
                .set("spark.executor.heartbeatInterval", "60s")
                .set("spark.task.maxFailures", "4")
                .set("spark.rpc.message.maxSize", "16"));

    assertThat(conf.getTimeAsSeconds("spark.storage.blockManagerHeartbeatTimeoutMs"))
        .isEqualTo(180);
    assertThat(conf.get("spark.excludeOnFailure.task.maxTaskAttemptsPerNode")).isEqualTo("3");
    assertThat(conf.getSizeAsMb("spark.shuffle.mapOutput.minSizeForBroadcast")).isEqualTo(16);
  }

  @Test
  void ifSparkEncryptsItsFilesNothingOfOursIsLeftInTheClear(@TempDir Path folder) {
    SparkConf team =
        new SparkConf(false)
            .set("spark.io.encryption.enabled", "true")
            .set("spark.deltaforge.shufflePlugin", "true")
            .set("spark.deltaforge.cache.dir", folder.toString());
    try {
      SparkConf conf = Settings.withDefaults(team);

      assertThat(LocalCipher.isOn()).isTrue();
      assertThat(conf.get("spark.deltaforge.shufflePlugin")).isEqualTo("false");
      assertThat(CacheSettings.of(conf).disk().wrap(new LocalStorage(folder), "store"))
          .isNotInstanceOf(CachedFiles.class);
    } finally {
      System.clearProperty(LocalCipher.PROPERTY);
    }
  }

  @Test
  void underEncryptionNoExecutorHoldsAWorker() {
    SparkConf team = new SparkConf(false).set("spark.network.crypto.enabled", "true");

    var unused =
        ExecutorWorkers.runner(
            null,
            team,
            conf -> {
              assertThat(WorkerPlugin.linkSecret(conf)).isEmpty();
              return null;
            });
  }

  @Test
  void aClustersEventLogAndDecommissioningAreNotInherited() {
    SparkConf cluster =
        new SparkConf(false)
            .set("spark.eventLog.enabled", "true")
            .set("spark.decommission.enabled", "true");

    assertThat(Settings.withDefaults(cluster).get("spark.eventLog.enabled")).isEqualTo("false");
    assertThat(cluster.get("spark.decommission.enabled")).isEqualTo("false");
    cluster.set("spark.deltaforge.eventLog", "true");
    assertThat(Settings.withDefaults(cluster).get("spark.eventLog.enabled")).isEqualTo("true");
  }
}
