package dev.deltaforge.spark.runner;

import com.dynatrace.hash4j.hashing.Hashing;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.api.Job;
import dev.deltaforge.engine.task.FaultInjection;
import dev.deltaforge.engine.task.SmallRuns;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.guard.Guard;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.spark.host.CacheSettings;
import dev.deltaforge.spark.shuffle.Routing;
import dev.deltaforge.spark.spi.ShufflePlugin;
import dev.deltaforge.spark.worker.WorkerPlugin;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.StorageProvider;
import dev.deltaforge.worker.link.Link;
import dev.deltaforge.zset.Segment;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.ServiceLoader;
import java.util.TimeZone;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.brotli.dec.BrotliInputStream;
import org.netpreserve.jwarc.WarcReader;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/**
 * Spark's settings: ours, then the shuffle plug-in's, then those in {@code spark-defaults.conf},
 * then system properties.
 */
final class Settings {
  /**
   * Off by default, and turned on by our launcher. On 64 workers, the plug-in let a {@code verify}
   * on damaged links with dying workers end in 157 to 180 s, and without it that run had not ended
   * after 450 s. On 16 workers its inline broadcasts saved 29 to 40% of a warm tick's run. It gains
   * nothing in a healthy full run, and when all links were slow a run took 153 s with it, against
   * 41.
   *
   * <p>It is off because it needs private types of Spark 4.3, and replaces the shuffle that a
   * team's cluster is set up for. Turn it on with that release where workers die or links fail. See
   * journal/stock-spark.md and journal/ablation.md.
   */
  private static final String SHUFFLE_PLUGIN = "spark.deltaforge.shufflePlugin";

  private static final String EXECUTOR_OPTIONS = "spark.executor.defaultJavaOptions";

  private static final String SILENCE = "spark.storage.blockManagerHeartbeatTimeoutMs";
  private static final int HEARTBEATS_TO_MISS = 3;
  private static final String ATTEMPTS_A_NODE =
      "spark.excludeOnFailure.task.maxTaskAttemptsPerNode";
  private static final String BROADCAST_SIZES = "spark.shuffle.mapOutput.minSizeForBroadcast";

  private Settings() {}

  /** Returns the user's settings. */
  static SparkConf load() {
    SparkConf conf = new SparkConf(true);
    String folder = System.getenv("SPARK_CONF_DIR");
    Path file = folder == null ? null : Path.of(folder, "spark-defaults.conf");
    if (file != null && Files.exists(file)) {
      try {
        fillGaps(conf, Files.readString(file));
      } catch (IOException e) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE, "Cannot read Spark's settings in %s: %s.".formatted(file, e), e);
      }
    }
    return conf;
  }

  /** Adds our defaults to {@code conf}, and returns it. */
  static SparkConf withDefaults(SparkConf conf) {
    try (InputStream ours = Settings.class.getResourceAsStream("defaults.conf")) {
      SparkConf team = conf.clone();
      fillGaps(conf, new String(ours.readAllBytes(), StandardCharsets.UTF_8));
      fitTo(team, conf);
      if (CacheSettings.followEncryption(conf)) {
        // Its files are not encrypted, and Spark's own are.
        conf.set(SHUFFLE_PLUGIN, "false");
      }
      // A cluster's own settings must not apply here. An executor that is being decommissioned
      // would
      // keep its shards of small runs, since no public event tells of it.
      conf.set("spark.decommission.enabled", "false");
      return conf.set("spark.eventLog.enabled", conf.get("spark.deltaforge.eventLog"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Spark demands that some settings agree, so ours follow from those that the team has made. */
  private static void fitTo(SparkConf team, SparkConf conf) {
    BiConsumer<String, Object> derive =
        (name, value) -> conf.set(name, team.get(name, value.toString()));
    long silentMillis =
        Math.max(
            HEARTBEATS_TO_MISS * conf.getTimeAsMs("spark.executor.heartbeatInterval"),
            conf.getTimeAsMs("spark.network.timeoutInterval"));
    derive.accept(SILENCE, Math.max(conf.getTimeAsMs(SILENCE), silentMillis) + "ms");

    int failures = conf.getInt("spark.task.maxFailures", 0);
    derive.accept(
        ATTEMPTS_A_NODE, Math.max(1, Math.min(conf.getInt(ATTEMPTS_A_NODE, 0), failures - 1)));
    derive.accept("spark.excludeOnFailure.taskAndStage.enabled", failures > 1);

    long messageBytes = (long) conf.getInt("spark.rpc.message.maxSize", 0) << 20;
    derive.accept(
        BROADCAST_SIZES, Math.min(conf.getSizeAsBytes(BROADCAST_SIZES), messageBytes) + "b");
  }

  /** Returns whether Spark encrypts the rows that it sends. The workers' own links do not. */
  static boolean encrypts(SparkConf conf) {
    return Stream.of(
            "spark.network.crypto.enabled",
            "spark.authenticate.enableSaslEncryption",
            "spark.ssl.rpc.enabled",
            "spark.io.encryption.enabled")
        .anyMatch(name -> Boolean.parseBoolean(conf.get(name, "").strip()));
  }

  /** Returns {@code settings}, completed for an application that works on {@code store}. */
  static SparkConf forApplication(SparkConf settings, String masterUrl, Store store) {
    SparkConf conf = settings.clone().setAppName(applicationName(store));
    WorkerPlugin.install(conf, store.storage().location(), store.id());
    Optional<ShufflePlugin> plugin = shufflePlugin(conf);
    plugin.ifPresent(chosen -> chosen.install(conf));
    withDefaults(conf);
    conf.set(EXECUTOR_OPTIONS, ownDefaults() + " " + conf.get(EXECUTOR_OPTIONS, ""));
    SharedCluster.configure(conf, masterUrl);
    if (masterUrl.matches("local(\\[(\\d+|\\*)])?")) {
      // Unless told otherwise in this way, local mode retries nothing.
      String threads = masterUrl.equals("local") ? "1" : masterUrl.replaceAll("local\\[|]", "");
      conf.setIfMissing("spark.driver.host", "127.0.0.1");
      // There is no other executor to retry on.
      conf.set("spark.excludeOnFailure.taskAndStage.enabled", "false");
      return conf.setMaster("local[%s,%s]".formatted(threads, conf.get("spark.task.maxFailures")));
    }
    if (conf.getBoolean("spark.deltaforge.ship", true)) {
      String own = ownJars(plugin, System.getProperty("java.class.path"));
      conf.set("spark.jars", own + "," + conf.get("spark.jars", ""));
    }
    return conf.setMaster(masterUrl);
  }

  /** Rows must not depend on the machine that made them, so executors get this JVM's defaults. */
  private static String ownDefaults() {
    Locale locale = Locale.getDefault();
    return "-Duser.timezone=%s -Duser.language=%s -Duser.country=%s -Dfile.encoding=%s"
        .formatted(
            TimeZone.getDefault().getID(),
            locale.getLanguage(),
            locale.getCountry(),
            Charset.defaultCharset().name());
  }

  /** Returns whether a large run on so many workers shuffles over the plug-in's grid. */
  static boolean usesGrid(SparkConf conf, int workers) {
    return conf.getBoolean(SHUFFLE_PLUGIN, false) && workers > gridAbove(conf);
  }

  private static int gridAbove(SparkConf conf) {
    return Integer.parseInt(conf.get("spark.deltaforge.shuffle.gridAbove"));
  }

  /** On the grid, a task fetches from few peers without a hop of the runner's. */
  static Routing routing(SparkConf conf, boolean isOnGrid) {
    return new Routing(
        isOnGrid
            ? Integer.MAX_VALUE
            : Integer.parseInt(conf.get("spark.deltaforge.shuffle.directPeers")));
  }

  static SmallRuns smallRuns(SparkConf conf) {
    return new SmallRuns(
        WorkerPlugin.recordBudget(conf),
        fixedWorkers(conf),
        fixedRunBytes(conf),
        gridAbove(conf),
        faults(conf));
  }

  static OptionalInt fixedWorkers(SparkConf conf) {
    String count = conf.get("spark.deltaforge.preferredWorkers");
    Usage.require(
        count.matches("auto|[1-9]\\d{0,5}"),
        "spark.deltaforge.preferredWorkers must be 'auto' or a number of workers, not '%s'."
            .formatted(count));
    return count.equals("auto") ? OptionalInt.empty() : OptionalInt.of(Integer.parseInt(count));
  }

  static OptionalLong fixedRunBytes(SparkConf conf) {
    String name = "spark.deltaforge.preferredWorkers.runBytes";
    return conf.get(name).equals("auto")
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(1, conf.getSizeAsBytes(name)));
  }

  static FaultInjection faults(SparkConf conf) {
    return new FaultInjection(
        conf.getDouble("spark.deltaforge.faults.fail", 0),
        conf.getDouble("spark.deltaforge.faults.stall", 0));
  }

  /**
   * A new application ends all others of its name. A backup has the id of its original, and work on
   * it must not end the application of the original's servers.
   */
  private static String applicationName(Store store) {
    String place = store.id() + store.storage().location();
    return "deltaforge-" + UUID.nameUUIDFromBytes(place.getBytes(StandardCharsets.UTF_8));
  }

  private static void fillGaps(SparkConf conf, String properties) throws IOException {
    Properties settings = new Properties();
    settings.load(new StringReader(properties));
    settings.forEach((key, value) -> conf.setIfMissing((String) key, ((String) value).strip()));
  }

  private static Optional<ShufflePlugin> shufflePlugin(SparkConf conf) {
    if (!conf.getBoolean(SHUFFLE_PLUGIN, false)) {
      return Optional.empty();
    }
    Optional<ShufflePlugin> plugin = ServiceLoader.load(ShufflePlugin.class).findFirst();
    Usage.require(
        plugin.isPresent(),
        "%s is on, but deltaforge-spark-shuffle is not on the class path. Add it, or set that to false."
            .formatted(SHUFFLE_PLUGIN));
    return plugin;
  }

  /** Returns the jars that tasks need, and that a plain installation of Spark lacks. */
  static String ownJars(Optional<ShufflePlugin> plugin, String classPath) {
    Stream<Class<?>> always =
        Stream.of(
            Job.class,
            DeltaForgeException.class,
            Guard.class,
            Segment.class,
            Store.class,
            RunReport.class,
            Task.class,
            Ingest.class,
            Link.class,
            Lifecycle.class,
            Settings.class,
            Hashing.class,
            ClassReader.class,
            ClassNode.class,
            Caffeine.class,
            WarcReader.class,
            BrotliInputStream.class);
    Stream<Class<?>> services =
        ServiceLoader.load(StorageProvider.class, StorageProvider.class.getClassLoader()).stream()
            .map(ServiceLoader.Provider::type);
    Stream<String> jars =
        Stream.of(always, services, plugin.map(Object::getClass).stream())
            .flatMap(types -> types)
            .map(type -> type.getProtectionDomain().getCodeSource().getLocation().toString());
    // Of a distribution whole folders go, so that no library of a parser or a sink is forgotten.
    Stream<String> optional =
        Stream.of(classPath.split(File.pathSeparator))
            .filter(
                entry ->
                    entry.matches(".*/((lib/core|opt-[^/]+)/[^/]+|deltaforge-connect-[^/]+)\\.jar"))
            .map(entry -> new File(entry).toURI().toString());
    return Stream.concat(jars, optional).distinct().collect(Collectors.joining(","));
  }
}
