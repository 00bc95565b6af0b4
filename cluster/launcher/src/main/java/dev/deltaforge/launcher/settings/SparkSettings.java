package dev.deltaforge.launcher.settings;

import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Description;
import dev.deltaforge.launcher.process.JavaCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes {@code spark-defaults.conf}. */
public final class SparkSettings {
  public static final String FILE = "spark-defaults.conf";

  /** The variable through which each worker gives its executor a port of its own. */
  public static final String EXECUTOR_PORT = "DELTAFORGE_EXECUTOR_PORT";

  private static final int EXECUTOR_GIB_A_CORE = 2;

  /** Of 4 GiB, the resident worker takes 1.4, the other daemons 0.4, and an executor's JVM 0.4. */
  private static final String EXECUTOR_OF_A_LONE_CORE = "1536m";

  private static final int EXECUTOR_PORTS = 4;

  /**
   * What outlives one collection is mostly blocks of the shuffle, which last as long as their task.
   * So they are copied once, and the heap does not shrink between tasks
   * (journal/lighter-builds.md).
   */
  private static final String ON_ONE_CORE =
      "-XX:+UseSerialGC -XX:MaxTenuringThreshold=1 -XX:MinHeapFreeRatio=45 -XX:MaxHeapFreeRatio=90";

  private static final Path HUGE_PAGES = Path.of("/sys/kernel/mm/transparent_hugepage/enabled");

  private SparkSettings() {}

  /** Java knows the option only on Linux. This machine speaks for the workers. */
  private static boolean givesHugePagesOnRequest() throws IOException {
    return Files.isReadable(HUGE_PAGES) && Files.readString(HUGE_PAGES).contains("[madvise]");
  }

  /** Returns false if a worker has more executors than ports for them. They then take free ones. */
  public static boolean haveFixedPorts(Description description) {
    return description.workerCores() < (EXECUTOR_PORTS + 1L) * executorCores(description);
  }

  private static int executorCores(Description description) {
    String given = description.settings().getOrDefault("spark.executor.cores", "").strip();
    // Spark refuses any other value, and says why.
    return given.matches("[1-9]\\d{0,8}") ? Integer.parseInt(given) : description.workerCores();
  }

  public static void writeForDaemon(ClusterFolder cluster, Path conf) throws IOException {
    SettingsFile.defaults("spark-daemon")
        .set("spark.authenticate.secret", cluster.secret().password("spark"))
        .set("spark.deploy.zookeeper.url", cluster.topology().zooKeepers())
        .described(cluster, "spark")
        .writeProperties(conf.resolve(FILE));
  }

  public static void writeForServer(ClusterFolder cluster, Path conf, Daemon server)
      throws IOException {
    writeForDriver(cluster, conf, server.host(), server.port("driver"));
  }

  public static void writeForOperator(ClusterFolder cluster, Path conf, String host)
      throws IOException {
    writeForDriver(cluster, conf, host, cluster.topology().operatorPort());
  }

  /** For a driver that listens on {@code port} and the next. It passes these on to executors. */
  private static void writeForDriver(ClusterFolder cluster, Path conf, String host, int port)
      throws IOException {
    Description description = cluster.description();
    int cores = executorCores(description);
    String executorOptions =
        String.join(
            " ",
            cores == 1 ? ON_ONE_CORE : "-XX:+UseParallelGC",
            givesHugePagesOnRequest() ? "-XX:+UseTransparentHugePages" : "",
            JavaCommand.FIXED_LOCALE,
            JavaCommand.FEW_WAKE_UPS,
            "-XX:ActiveProcessorCount=" + cores,
            "-XX:+ExitOnOutOfMemoryError -XX:-UsePerfData -Djava.io.tmpdir=.",
            description.jvm().getOrDefault("executor", ""));
    SettingsFile.defaults("spark-driver")
        .set("spark.authenticate.secret", cluster.secret().password("spark"))
        .set("spark.driver.host", host)
        .set("spark.driver.port", port)
        .set("spark.driver.blockManager.port", port + 1)
        .set(
            "spark.blockManager.port",
            haveFixedPorts(description) ? "${env:" + EXECUTOR_PORT + "}" : "0")
        .set(
            "spark.executor.memory",
            description.workerCores() == 1
                ? EXECUTOR_OF_A_LONE_CORE
                : EXECUTOR_GIB_A_CORE * cores + "g")
        .set("spark.executor.extraJavaOptions", executorOptions.strip())
        .described(cluster, "spark")
        .writeProperties(conf.resolve(FILE));
  }
}
