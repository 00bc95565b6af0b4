package dev.deltaforge.launcher.process;

import dev.deltaforge.errors.Usage;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A JVM to be started for a daemon: the daemon itself, or a tool that prepares it. */
public final class JavaCommand {
  /** For a daemon that mostly waits: it starts fast, stays small, and compiles little. */
  public static final String QUIET = "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xms32m";

  /** Otherwise an idle JVM wakes four times a second to look for unused monitors. */
  public static final String FEW_WAKE_UPS =
      "-XX:+UnlockDiagnosticVMOptions -XX:AsyncDeflationInterval=10000"
          + " -XX:GuaranteedSafepointInterval=10000";

  /** Keeps the machine's locale out of a job's results, and out of what libraries write. */
  public static final String FIXED_LOCALE =
      "-Duser.language=en -Duser.country=US -Dfile.encoding=UTF-8";

  static final String JAVA = Path.of(System.getProperty("java.home"), "bin", "java").toString();

  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private final ClusterFolder cluster;
  private final Daemon daemon;
  private final String classPath;
  private final List<String> options = new ArrayList<>();
  private final List<String> arguments = new ArrayList<>();
  private final Map<String, String> environment = new HashMap<>();

  private JavaCommand(ClusterFolder cluster, Daemon daemon, String libraries) {
    this.cluster = cluster;
    this.daemon = daemon;
    classPath = cluster.conf(daemon) + File.pathSeparator + libraries;
    tuned("-XX:+ExitOnOutOfMemoryError -XX:-UsePerfData -Djava.net.preferIPv4Stack=true");
    tuned(FIXED_LOCALE);
    tuned(FEW_WAKE_UPS);
    options.add("-Djava.io.tmpdir=" + temporary());
  }

  public static JavaCommand onHdfs(ClusterFolder cluster, Daemon daemon) {
    // Our own jar has the mapping of hosts to zones.
    File[] ours =
        home()
            .resolve("lib/spark")
            .toFile()
            .listFiles((folder, name) -> name.startsWith("deltaforge-store-hdfs"));
    return new JavaCommand(
            cluster, daemon, home().resolve("lib/hdfs/*") + File.pathSeparator + ours[0])
        .tuned("--add-opens=java.base/java.lang=ALL-UNNAMED");
  }

  public static JavaCommand onSpark(ClusterFolder cluster, Daemon daemon) {
    return new JavaCommand(cluster, daemon, sparkLibraries())
        .options(List.of("@" + home().resolve("lib/spark/jvm.options")))
        .options(List.of("-Ddeltaforge.home=" + home()));
  }

  /** Returns the class path of servers and executors, which has every optional folder. */
  public static String sparkLibraries() {
    Path lib = home().resolve("lib");
    String[] optional = lib.toFile().list((folder, name) -> name.startsWith("opt-"));
    return Stream.concat(Stream.of("core", "spark"), Stream.of(optional).sorted())
        .map(folder -> lib.resolve(folder + "/*").toString())
        .collect(Collectors.joining(File.pathSeparator));
  }

  /** Has the log tell what the classes in one package do, and not only their warnings. */
  public JavaCommand logging(String javaPackage) {
    return tuned("-Dorg.slf4j.simpleLogger.log." + javaPackage + "=info");
  }

  /** Adds JVM options that are separated by spaces. */
  public JavaCommand tuned(String spaced) {
    return options(Arrays.stream(spaced.split("\\s+")).filter(word -> !word.isEmpty()).toList());
  }

  public JavaCommand options(List<String> more) {
    options.addAll(more);
    return this;
  }

  /** Adds the main class, and after it its arguments. */
  public JavaCommand arguments(Object... more) {
    Stream.of(more).map(Object::toString).forEach(arguments::add);
    return this;
  }

  public JavaCommand environment(String name, Object value) {
    environment.put(name, value.toString());
    return this;
  }

  /** Starts the daemon, in a session of its own so that it outlives the terminal. */
  public Process start() throws IOException {
    DaemonLog.cutIfLong(cluster.log(daemon));
    options.add(0, Processes.mark(cluster, daemon));
    tuned(cluster.description().jvm().getOrDefault(daemon.role().toString(), ""));
    return spawn(Files.isExecutable(SETSID) ? List.of(SETSID.toString()) : List.of());
  }

  /** Runs a tool to its end, and returns its exit code. */
  public int run() throws IOException, InterruptedException {
    Process process = tuned(QUIET).spawn(List.of());
    try {
      return process.waitFor();
    } finally {
      process.destroyForcibly();
    }
  }

  private Process spawn(List<String> prefix) throws IOException {
    List<String> words = new ArrayList<>(prefix);
    words.add(JAVA);
    words.addAll(options);
    words.addAll(List.of("-cp", classPath));
    words.addAll(arguments);
    Files.createDirectories(temporary());
    Files.createDirectories(cluster.log(daemon).getParent());
    ProcessBuilder builder =
        new ProcessBuilder(words)
            .directory(cluster.scratch(daemon).toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(ProcessBuilder.Redirect.appendTo(cluster.log(daemon).toFile()))
            .redirectErrorStream(true);
    // The description decides, and not the shell that the launcher was started from.
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.matches("(SPARK|HADOOP)_.*|DELTAFORGE_.*TOKEN"));
    builder.environment().putAll(environment);
    return builder.start();
  }

  private Path temporary() {
    return cluster.scratch(daemon).resolve("tmp");
  }

  private static Path home() {
    String home = System.getProperty("deltaforge.home", "");
    Usage.require(
        Files.isDirectory(Path.of(home, "lib", "hdfs")),
        "Cannot find the daemons' libraries in '%s'. Start them with the deltaforge script."
            .formatted(home));
    return Path.of(home).toAbsolutePath();
  }
}
