package dev.deltaforge.dist;

import static dev.deltaforge.dist.Product.system;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.s3server.FreePorts;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The daemons of a cluster that somebody else runs, on this machine's loopback addresses. None of
 * them has a jar of DeltaForge, or a setting from our launcher.
 */
final class TeamCluster implements AutoCloseable {
  static final String HOST = "127.0.0.1";

  private static final Path JAVA_HOME = Path.of(System.getProperty("java.home"));

  /** What {@code HADOOP_CONF_DIR} is to name. */
  final Path hadoopConf;

  private final Path folder;
  private final List<Process> processes = new ArrayList<>();

  TeamCluster(Path folder) throws IOException {
    this.folder = Files.createDirectories(folder);
    hadoopConf = Files.createDirectories(folder.resolve("hadoop-conf"));
    Files.write(
        folder.resolve("log4j.properties"),
        List.of(
            "log4j.rootLogger=INFO,out",
            "log4j.appender.out=org.apache.log4j.ConsoleAppender",
            "log4j.appender.out.layout=org.apache.log4j.TTCCLayout"));
  }

  /** Returns a folder that can serve as {@code SPARK_HOME}. */
  static Path spark(String release) throws Exception {
    Path home = fetch("spark", release);
    Files.writeString(home.resolve("RELEASE"), "Spark " + release);
    return home;
  }

  /** Starts a NameNode and a DataNode. Clients fail over, from that NameNode to itself. */
  void startHdfs(Product product) throws Exception {
    int port = FreePorts.claim();
    String nameNode = HOST + ":" + port;
    Path conf = Files.createDirectories(folder.resolve("hdfs-conf"));
    for (String pages : List.of("hdfs", "datanode", "static")) {
      Files.createDirectories(conf.resolve("webapps").resolve(pages));
    }
    writeSettings(
        conf.resolve("core-site.xml"),
        "fs.defaultFS=hdfs://" + nameNode,
        "hadoop.tmp.dir=" + folder.resolve("hdfs"));
    writeSettings(
        conf.resolve("hdfs-site.xml"),
        "dfs.namenode.http-address=127.0.0.1:0",
        "dfs.datanode.address=127.0.0.1:0",
        "dfs.datanode.ipc.address=127.0.0.1:0",
        "dfs.datanode.http.address=127.0.0.1:0");
    writeSettings(hadoopConf.resolve("core-site.xml"), "fs.defaultFS=hdfs://team");
    writeSettings(
        hadoopConf.resolve("hdfs-site.xml"),
        "dfs.replication=1",
        "dfs.nameservices=team",
        "dfs.ha.namenodes.team=a,b",
        "dfs.namenode.rpc-address.team.a=" + nameNode,
        "dfs.namenode.rpc-address.team.b=" + nameNode,
        "dfs.client.failover.proxy.provider.team="
            + "org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider");
    String path = folder + ":" + conf + ":" + product.lib("hdfs").resolve("*");
    String server = "org.apache.hadoop.hdfs.server.";
    assertThat(java("format", path, server + "namenode.NameNode", "-format").waitFor()).isZero();
    awaitPort(java("namenode", path, server + "namenode.NameNode"), port);
    java("datanode", path, server + "datanode.DataNode");
    await(() -> log("namenode").contains("processReport"));
  }

  /** Copies a local file to HDFS. */
  void put(Product product, Path file, String url) throws Exception {
    String path = folder + ":" + hadoopConf + ":" + product.lib("hdfs").resolve("*");
    assertThat(java("put", path, "org.apache.hadoop.fs.FsShell", "-put", file, url).waitFor())
        .isZero();
  }

  /** Starts a master and two workers of two cores, and returns the master's URL. */
  String startStandalone(Path sparkHome, Path hadoopConf) throws Exception {
    int port = FreePorts.claim();
    String url = "spark://" + HOST + ":" + port;
    String path = sparkHome.resolve("jars/*").toString();
    Process master =
        java(
            "master",
            path,
            "-Dspark.master.rest.enabled=false",
            "org.apache.spark.deploy.master.Master",
            "--host",
            HOST,
            "--port",
            port,
            "--webui-port",
            0);
    awaitPort(master, port);
    for (String host : List.of("127.0.0.2", "127.0.0.3")) {
      ProcessBuilder worker = command(path, "org.apache.spark.deploy.worker.Worker");
      String options = "--host %s --cores 2 --memory 4g --webui-port 0 --work-dir %s %s";
      worker.command().addAll(List.of(options.formatted(host, work(host), url).split(" ")));
      worker.environment().put("SPARK_HOME", sparkHome.toString());
      worker.environment().put("SPARK_SCALA_VERSION", "2.13");
      worker.environment().put("SPARK_LOCAL_IP", host);
      worker.environment().put("HADOOP_CONF_DIR", hadoopConf.toString());
      worker.environment().put("DELTAFORGE_CACHE_DIR", folder.resolve("cache-" + host).toString());
      start("worker-" + host, worker);
      await(() -> log("worker-" + host).contains("Successfully registered"));
    }
    return url;
  }

  /**
   * Starts a ResourceManager, and a NodeManager for each number of containers. Returns where the
   * ResourceManager's REST API is.
   */
  URI startYarn(String release, int containerMib, int... containers) throws Exception {
    String path = folder + ":" + hadoopConf + ":" + fetch("yarn", release).resolve("jars/*");
    int web = FreePorts.claim();
    List<String> site = new ArrayList<>();
    for (String service : List.of("", "scheduler.", "resource-tracker.", "admin.")) {
      site.add("yarn.resourcemanager.%saddress=%s:%d".formatted(service, HOST, FreePorts.claim()));
    }
    site.add("yarn.resourcemanager.webapp.address=" + HOST + ":" + web);
    site.add("yarn.scheduler.minimum-allocation-mb=" + containerMib);
    writeSettings(hadoopConf.resolve("yarn-site.xml"), site.toArray(String[]::new));
    writeSettings(
        hadoopConf.resolve("capacity-scheduler.xml"),
        "yarn.scheduler.capacity.root.queues=default",
        "yarn.scheduler.capacity.root.default.capacity=100",
        "yarn.scheduler.capacity.maximum-am-resource-percent=0.5");
    String server = "org.apache.hadoop.yarn.server.";
    awaitPort(java("resourcemanager", path, server + "resourcemanager.ResourceManager"), web);
    for (int i = 0; i < containers.length; i++) {
      String name = "nodemanager-" + i;
      java(
          name,
          path,
          server + "nodemanager.NodeManager",
          "-Dyarn.nodemanager.address=127.0.0.1:0",
          "-Dyarn.nodemanager.localizer.address=127.0.0.1:0",
          "-Dyarn.nodemanager.webapp.address=127.0.0.1:0",
          "-Dyarn.nodemanager.resource.memory-mb=" + containers[i] * containerMib,
          "-Dyarn.nodemanager.vmem-check-enabled=false",
          "-Dyarn.nodemanager.disk-health-checker.enable=false",
          // It still checks once at its start, and would shun a disk with under a tenth free.
          "-Dyarn.nodemanager.disk-health-checker.max-disk-utilization-per-disk-percentage=100",
          "-Dyarn.nodemanager.local-dirs=" + work(name).resolve("local"),
          "-Dyarn.nodemanager.log-dirs=" + work("containers"));
      await(() -> log(name).contains("Registered with ResourceManager"));
    }
    return URI.create("http://" + HOST + ":" + web + "/ws/v1/cluster/");
  }

  /** Starts a process that ends with the cluster. */
  Process start(String name, ProcessBuilder command) throws IOException {
    Process process =
        command.redirectErrorStream(true).redirectOutput(logFile(name).toFile()).start();
    processes.add(process);
    return process;
  }

  String log(String name) throws IOException {
    return Files.readString(logFile(name));
  }

  /** Returns the standard error of each container that YARN has ever started. */
  List<Path> containerLogs() throws IOException {
    try (Stream<Path> files = Files.walk(work("containers"))) {
      return files.filter(file -> file.endsWith("stderr")).toList();
    }
  }

  /** Returns what {@code SPARK_CONF_DIR} is to name. */
  Path sparkConf(String... settings) throws IOException {
    Path conf = Files.createTempDirectory(folder, "spark-conf");
    Files.write(conf.resolve("spark-defaults.conf"), List.of(settings));
    return conf;
  }

  /** Executors and containers are among the descendants. */
  @Override
  public void close() {
    // The id of a process that has ended may be another's by now.
    for (Process process : processes.stream().filter(Process::isAlive).toList()) {
      List<ProcessHandle> descendants = process.descendants().toList();
      process.destroyForcibly().onExit().join();
      descendants.forEach(ProcessHandle::destroyForcibly);
    }
  }

  /** The test's time limit fails a condition that never comes true. */
  static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(200);
    }
  }

  static void awaitPort(Process process, int port) throws Exception {
    await(
        () -> {
          assertThat(process.isAlive()).as("the process that should listen on " + port).isTrue();
          try (Socket socket = new Socket(HOST, port)) {
            return socket.isConnected();
          } catch (IOException notYet) {
            return false;
          }
        });
  }

  /** Has Maven put a release's jars into {@code jars}, in the folder that it returns. */
  private static Path fetch(String project, String release) throws Exception {
    Path home = Path.of("target", project + "-" + release).toAbsolutePath();
    system(
        "mvn",
        "-B",
        "-q",
        "-f",
        "src/test/resources/own-cluster/" + project + ".xml",
        "-Dmaven.repo.local=" + System.getProperty("repository"),
        "-Drelease=" + release,
        "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies",
        "-DincludeScope=runtime",
        "-DoutputDirectory=" + home.resolve("jars"));
    return home;
  }

  private Process java(String name, String classPath, Object... words) throws IOException {
    return start(name, command(classPath, words));
  }

  private ProcessBuilder command(String classPath, Object... words) {
    ProcessBuilder java = new ProcessBuilder(JAVA_HOME.resolve("bin/java").toString());
    java.command().addAll(List.of("-Xmx400m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    java.command().addAll(List.of("--add-opens=java.base/java.lang=ALL-UNNAMED", "-cp", classPath));
    Stream.of(words).forEach(word -> java.command().add(word.toString()));
    java.environment().put("JAVA_HOME", JAVA_HOME.toString());
    java.environment().put("SPARK_LOCAL_IP", HOST);
    return java.directory(folder.toFile());
  }

  private Path work(String name) {
    return folder.resolve("work-" + name);
  }

  private Path logFile(String name) {
    return folder.resolve(name + ".log");
  }

  private static void writeSettings(Path file, String... settings) throws IOException {
    Files.writeString(
        file,
        Stream.of(settings)
            .map(setting -> (Object[]) setting.split("=", 2))
            .map("<property><name>%s</name><value>%s</value></property>\n"::formatted)
            .collect(Collectors.joining("", "<configuration>\n", "</configuration>\n")));
  }
}
