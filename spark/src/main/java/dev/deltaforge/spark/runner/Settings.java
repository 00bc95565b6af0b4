package dev.deltaforge.spark.runner;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.Job;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.spark.cache.CacheSettings;
import dev.deltaforge.spark.exchange.ParcelShuffle;
import dev.deltaforge.spark.exchange.Replication;
import dev.deltaforge.spark.exchange.Routing;
import dev.deltaforge.spark.placement.HomeCount;
import dev.deltaforge.spark.worker.Faults;
import dev.deltaforge.spark.worker.WorkerPlugin;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/** Spark's settings: ours, then those in {@code spark-defaults.conf}, then system properties. */
final class Settings {
  private Settings() {}

  static SparkConf load() {
    SparkConf conf = new SparkConf(true);
    Properties settings = new Properties();
    String folder = System.getenv("SPARK_CONF_DIR");
    Path file = folder == null ? null : Path.of(folder, "spark-defaults.conf");
    try (InputStream ours = Settings.class.getResourceAsStream("defaults.conf")) {
      settings.load(ours);
      if (file != null && Files.exists(file)) {
        settings.load(new StringReader(Files.readString(file)));
      }
    } catch (IOException e) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE, "Cannot read Spark's settings in %s: %s.".formatted(file, e), e);
    }
    settings.forEach((key, value) -> conf.setIfMissing((String) key, ((String) value).strip()));
    return conf;
  }

  /** Returns {@code settings}, completed for an application that works on {@code store}. */
  static SparkConf forApplication(SparkConf settings, String masterUrl, Store store) {
    SparkConf conf = settings.clone().setAppName("deltaforge-" + store.id());
    WorkerPlugin.install(conf, store.storage().location(), store.id(), store.partitions());
    ParcelShuffle.install(conf);
    if (masterUrl.matches("local(\\[(\\d+|\\*)])?")) {
      // Unless told otherwise in this way, local mode retries nothing.
      String threads = masterUrl.equals("local") ? "1" : masterUrl.replaceAll("local\\[|]", "");
      conf.setIfMissing("spark.driver.host", "127.0.0.1");
      return conf.setMaster("local[%s,%s]".formatted(threads, conf.get("spark.task.maxFailures")));
    }
    if (conf.getBoolean("spark.deltaforge.ship", true)) {
      conf.set("spark.jars", ownJars() + "," + conf.get("spark.jars", ""));
    }
    return conf.setMaster(masterUrl);
  }

  static Routing routing(SparkConf conf) {
    return new Routing(
        conf.getSizeAsBytes("spark.deltaforge.exchange.driverBytes"),
        Integer.parseInt(conf.get("spark.deltaforge.exchange.directPeers")),
        new Replication(
            Duration.ofMillis(conf.getTimeAsMs("spark.deltaforge.exchange.replicateAfter")),
            conf.getSizeAsBytes("spark.deltaforge.exchange.replicateAbove")));
  }

  static HomeCount homeCount(SparkConf conf) {
    String homes = conf.get("spark.deltaforge.homes");
    if (!homes.matches("auto|[1-9]\\d{0,5}")) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "spark.deltaforge.homes must be 'auto' or a number of workers, not '%s'."
              .formatted(homes));
    }
    return new HomeCount(
        homes.equals("auto") ? OptionalInt.empty() : OptionalInt.of(Integer.parseInt(homes)),
        CacheSettings.of(conf).capacityBytes());
  }

  static long smallRunBytes(SparkConf conf) {
    return Math.max(1, conf.getSizeAsBytes("spark.deltaforge.homes.runBytes"));
  }

  static Faults faults(SparkConf conf) {
    return new Faults(
        conf.getDouble("spark.deltaforge.faults.fail", 0),
        conf.getDouble("spark.deltaforge.faults.twin", 0));
  }

  /** Returns the jars that tasks need, and that a plain installation of Spark lacks. */
  private static String ownJars() {
    return Stream.of(
            Job.class,
            Store.class,
            Task.class,
            Settings.class,
            Hashing.class,
            ClassReader.class,
            ClassNode.class)
        .map(type -> type.getProtectionDomain().getCodeSource().getLocation().toString())
        .collect(Collectors.joining(","));
  }
}
