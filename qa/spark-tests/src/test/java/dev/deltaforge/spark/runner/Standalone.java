package dev.deltaforge.spark.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.guard.Outside;
import dev.deltaforge.s3server.FreePorts;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.cache.CacheFolder;
import dev.deltaforge.store.cache.CachedFiles;
import dev.deltaforge.worker.task.FileToCache;
import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.apache.spark.util.Utils;

/**
 * A team's own Spark: a master and workers of one core, each a process with an address of its own,
 * with nothing of DeltaForge installed.
 */
final class Standalone implements AutoCloseable {
  private static final String LOOPBACK = "127.0.0.1";

  private final Path sparkHome;
  private final int workers;
  private final int port;
  private final List<Process> processes = new ArrayList<>();
  private Process master;

  Standalone(Path sparkHome, int workers) throws IOException {
    this.sparkHome = sparkHome;
    this.workers = workers;
    Files.createDirectories(sparkHome.resolve("jars"));
    Files.createFile(sparkHome.resolve("RELEASE"));
    for (String entry : classPath().split(File.pathSeparator, -1)) {
      Path jar = Path.of(entry);
      if (entry.endsWith(".jar")
          && !jar.getFileName()
              .toString()
              .matches("(deltaforge|hash4j|asm|caffeine|jwarc|dec)-.*")) {
        Files.createSymbolicLink(sparkHome.resolve("jars").resolve(jar.getFileName()), jar);
      }
    }
    int status =
        ToolProvider.findFirst("jar")
            .orElseThrow()
            .run(System.out, System.err, "-cf", testJar() + "", "-C", "target/test-classes", "dev");
    assertThat(status).isZero();
    Outside.addTo(testJar());
    port = FreePorts.claim();
    startMaster();
    for (int worker = 0; worker < workers; worker++) {
      startWorker(worker);
    }
  }

  /** Returns the usual settings and the plug-in, with some of ours given as {@code name=value}. */
  static SparkConf settings(String... ours) {
    SparkConf conf =
        Settings.load()
            .set("spark.driver.host", LOOPBACK)
            .setIfMissing("spark.deltaforge.shufflePlugin", "true");
    for (String setting : ours) {
      String[] nameAndValue = setting.split("=", 2);
      conf.set("spark.deltaforge." + nameAndValue[0], nameAndValue[1]);
    }
    return conf;
  }

  /** Returns the settings for an application here whose tasks are the tests' own. */
  SparkConf applicationSettings(String... ours) {
    return settings(ours)
        .set("spark.executor.memory", "512m")
        .set("spark.executor.extraJavaOptions", "-XX:+UseSerialGC -XX:ActiveProcessorCount=1")
        .set("spark.jars", testJar() + "");
  }

  String url() {
    return "spark://" + LOOPBACK + ":" + port;
  }

  Path testJar() {
    return sparkHome.resolve("tests.jar");
  }

  static String hostOf(int worker) {
    return "127.0.0." + (worker + 2);
  }

  Path cacheOf(int worker) {
    return sparkHome.resolve("worker" + worker).resolve("cache");
  }

  void emptyCaches() {
    caches().forEach(Utils::deleteRecursively);
  }

  /** Returns how many workers' caches hold the file. */
  long copies(Store store, FileToCache file) {
    return IntStream.range(0, workers)
        .mapToObj(worker -> new CacheFolder(cacheOf(worker), Long.MAX_VALUE))
        .map(cache -> new CachedFiles(store.storage(), store.id(), cache, path -> true))
        .filter(cache -> cache.holds(file.path(), file.length()))
        .count();
  }

  /** Starts a class of the tests in a process that ends with the cluster. */
  Process launch(Class<?> main, String... arguments) throws IOException {
    return java(main.getSimpleName(), LOOPBACK, classPath(), main.getName(), List.of(arguments));
  }

  /** Replaces the master by one that recovers the workers, but no application. */
  void failOverAndForgetApplications() throws IOException {
    master.destroyForcibly().onExit().join();
    try (DirectoryStream<Path> records = Files.newDirectoryStream(recovery(), "app_*")) {
      for (Path record : records) {
        Files.delete(record);
      }
    }
    startMaster();
  }

  List<ProcessHandle> executors() {
    return processes.stream().flatMap(Process::children).toList();
  }

  static void signal(String signal, long process) throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process).start().waitFor();
  }

  @Override
  public void close() {
    List<ProcessHandle> all =
        processes.stream()
            .flatMap(process -> Stream.concat(Stream.of(process.toHandle()), process.descendants()))
            .toList();
    all.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }

  private Stream<File> caches() {
    return IntStream.range(0, workers).mapToObj(worker -> cacheOf(worker).toFile());
  }

  private Path recovery() {
    return sparkHome.resolve("recovery");
  }

  private void startMaster() throws IOException {
    master = daemon("master", LOOPBACK, "master.Master", "--port", port + "");
  }

  private void startWorker(int worker) throws IOException {
    String name = "worker" + worker;
    String[] arguments = {
      "--cores", "1", "--memory", "2g", "-d", sparkHome.resolve(name) + "", url()
    };
    daemon(name, hostOf(worker), "worker.Worker", arguments);
  }

  private Process daemon(String name, String host, String main, String... arguments)
      throws IOException {
    List<String> all = new ArrayList<>(List.of("--host", host, "--webui-port", "0"));
    all.addAll(List.of(arguments));
    return java(
        name, host, sparkHome.resolve("jars") + "/*", "org.apache.spark.deploy." + main, all);
  }

  private Process java(
      String name, String host, String classPath, String main, List<String> arguments)
      throws IOException {
    Path own = Files.createDirectories(sparkHome.resolve(name));
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../../dist/spark/jvm.options",
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + own,
                "-Dspark.master.rest.enabled=false",
                "-Dspark.deploy.recoveryMode=FILESYSTEM",
                "-Dspark.deploy.recoveryDirectory=" + recovery(),
                "-cp",
                classPath,
                main));
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(own.resolve("log").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "SPARK_HOME", sparkHome.toString(),
                "SPARK_SCALA_VERSION", "2.13",
                "SPARK_LOCAL_IP", host,
                "SPARK_LOCAL_DIRS", own.toString(),
                "DELTAFORGE_CACHE_DIR", own.resolve("cache").toString()));
    Process process = builder.start();
    processes.add(process);
    return process;
  }

  private static String classPath() {
    return System.getProperty("java.class.path");
  }
}
