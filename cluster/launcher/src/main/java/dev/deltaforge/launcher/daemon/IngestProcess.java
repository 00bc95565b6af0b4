package dev.deltaforge.launcher.daemon;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.errors.Product;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.launcher.catchup.Disks;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.DiskFiles;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.process.JavaCommand;
import dev.deltaforge.launcher.process.Probe;
import dev.deltaforge.launcher.settings.HadoopSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The resident worker: it takes uploads and small runs, and outlives leaders. */
final class IngestProcess extends Program {
  private static final String KEYSTORE = "--tls-keystore";

  /** Says which release was started, and on which store. */
  private static final String STARTED = "STARTED";

  /**
   * It starts with its whole heap, whichever the operator sets. From 256 MB, a chunk of pages
   * overflowed the survivor space, and full collections took a tenth of the time.
   */
  private static final String ON_ONE_CORE = "-XX:+UseSerialGC -XX:InitialRAMPercentage=100";

  /** Only the loops over bytes repay a second compilation, since each process has few requests. */
  private static final String FEW_COMPILATIONS =
      "-XX:Tier4InvocationThreshold=50000 -XX:Tier4MinInvocationThreshold=6000"
          + " -XX:Tier4CompileThreshold=150000 -XX:Tier4BackEdgeThreshold=200000"
          + " -XX:MaxInlineLevel=8 -XX:InlineSmallCode=1000 -XX:FreqInlineSize=150";

  /**
   * As in an executor, this code runs too briefly to repay the optimizing compiler, which takes the
   * core from a task for up to a second at a time.
   */
  private static final String UNOPTIMIZED =
      """
      [{match: ["org/apache/hadoop/*.*", "dev/deltaforge/worker/*.*", "java/io/Object*.*",
                "java/lang/invoke/*.*", "java/lang/reflect/*.*", "jdk/internal/reflect/*.*",
                "jdk/internal/org/*.*", "jdk/internal/loader/*.*"],
        c2: {Exclude: true}}]
      """;

  /** Most of its code runs once for an upload, and would be interpreted for the first 200. */
  private static final String EARLY_COMPILATION =
      "-XX:Tier0InvokeNotifyFreqLog=3 -XX:Tier3InvocationThreshold=8"
          + " -XX:Tier3MinInvocationThreshold=4";

  IngestProcess(ClusterFolder cluster, Daemon daemon) {
    super(cluster, daemon);
  }

  @Override
  public JavaCommand prepare(Disks disks) throws IOException {
    // A server listens only once the store exists.
    if (cluster.topology().of(Role.SERVER).stream().noneMatch(IngestProcess::listens)) {
      throw new IOException("a server");
    }
    Path conf = cluster.conf(daemon);
    HadoopSettings.writeForExecutor(cluster, conf);
    DiskFiles.write(conf.resolve(STARTED), toStart());
    Path directives = conf.resolve("compiler.json");
    DiskFiles.write(directives, UNOPTIMIZED);
    int cores = cluster.description().workerCores();
    // Its machine's executors leave the files of a full run there.
    Daemon executors =
        cluster.topology().of(Role.WORKER).stream()
            .filter(it -> it.host().equals(daemon.host()))
            .findFirst()
            .orElse(daemon);
    JavaCommand ingest =
        JavaCommand.onSpark(cluster, daemon)
            .tuned(cores == 1 ? ON_ONE_CORE : "-XX:+UseParallelGC -Xms256m")
            .tuned("-Xmx%sg -XX:ActiveProcessorCount=%s".formatted(cores, cores))
            .tuned(FEW_COMPILATIONS)
            .tuned(EARLY_COMPILATION)
            .tuned("-XX:+UnlockDiagnosticVMOptions")
            .options(List.of("-XX:CompilerDirectivesFile=" + directives))
            .environment("HADOOP_CONF_DIR", conf)
            .environment("DELTAFORGE_FILES_DIR", cluster.scratch(daemon))
            .arguments("dev.deltaforge.cli.Main", "ingest", cluster.topology().storeUrl())
            .arguments("--servers", String.join(",", ClientAccess.servers(cluster)))
            .arguments("--host", daemon.host(), "--port", daemon.port("http"))
            .environment("DELTAFORGE_CACHE_DIR", cluster.scratch(executors).resolve("cache"))
            .arguments("--threads", cores);
    if (!"executors".equals(cluster.description().settings().get("spark.deltaforge.workers"))) {
      ingest.arguments("--task-port", daemon.port("tasks"));
    }
    Optional.ofNullable(cluster.topology().zoneByHost().get(daemon.host()))
        .ifPresent(zone -> ingest.arguments("--zone", zone));
    mibOf("spark.deltaforge.cache.size")
        .ifPresent(mib -> ingest.environment("DELTAFORGE_CACHE_MIB", Math.max(1, mib)));
    mibOf("spark.deltaforge.lookupCache.size")
        .ifPresent(mib -> ingest.arguments("--lookup-cache-mib", mib));
    keystore().ifPresent(file -> ingest.arguments(KEYSTORE, file));
    ClientAccess.tokens(cluster).forEach(ingest::environment);
    return ingest;
  }

  @Override
  public String state() throws IOException {
    if (isOutdated()) {
      throw new IOException("a restart, since it has another release or store");
    }
    JsonNode health =
        ClientAccess.usesTls(cluster)
            ? Probe.getOverTls(daemon, "/healthz")
            : Probe.get(daemon, "/healthz");
    if (!health.path("listed").asBoolean()) {
      throw new IOException("the leading server to list it");
    }
    return "listed";
  }

  /** Uploads and tasks come only once it is listed. */
  @Override
  public boolean runsJobCode() {
    try {
      state();
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  @Override
  public Optional<String> reasonToRestart(Disks disks) throws IOException {
    return isOutdated() ? Optional.of("it has another release or store") : lostFiles();
  }

  /** Its copies of uploads and its sorts go to the temporary folder. */
  @Override
  List<String> neededFiles() {
    return List.of("conf/" + STARTED, "tmp");
  }

  /** A worker's caches are sized as an executor's are. */
  private Optional<Long> mibOf(String setting) {
    return Optional.ofNullable(cluster.description().settings().get(setting))
        .map(size -> bytesOf(setting, size) >> 20);
  }

  private static long bytesOf(String setting, String size) {
    Matcher parts = Pattern.compile("(?i)(\\d{1,15})([kmgt]?)b?").matcher(size.strip());
    Usage.require(
        parts.matches(),
        "%s must be a size such as 512m or 8g, not '%s'.".formatted(setting, size));
    int power = " kmgt".indexOf(parts.group(2).toLowerCase(Locale.ROOT));
    return Long.parseLong(parts.group(1)) << 10 * power;
  }

  private boolean isOutdated() throws IOException {
    Path started = cluster.conf(daemon).resolve(STARTED);
    return Files.exists(started) && !Files.readString(started).equals(toStart());
  }

  private String toStart() {
    return Product.RELEASE + " " + cluster.topology().storeUrl();
  }

  /** Returns the servers' keystore, if they have one. */
  private Optional<String> keystore() {
    return cluster.description().serveOptions().stream()
        .flatMap(
            word -> Stream.of(word.startsWith("--") ? word.split("=", 2) : new String[] {word}))
        .dropWhile(word -> !word.equals(KEYSTORE))
        .skip(1)
        .findFirst();
  }

  private static boolean listens(Daemon server) {
    try {
      Probe.say(server, "http", "");
      return true;
    } catch (IOException away) {
      return false;
    }
  }
}
