package dev.deltaforge.dist;

import static dev.deltaforge.dist.TeamCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import dev.deltaforge.dist.Product.Outcome;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.slf4j.Logger;

/** One distribution runs on standalone clusters of several releases, with their own jars. */
@Tag("long")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
@Tag("online")
class OwnSparkIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path folder;

  private static Product product;
  private static Crawl crawl;
  private static TeamCluster hdfs;

  static Stream<String> releases() {
    return Stream.of("4.0.5", "4.1.4", "4.3.0");
  }

  @BeforeAll
  static void start() throws Exception {
    product = new Product(folder);
    crawl = Crawl.generate(product, folder.resolve("crawl"));
    hdfs = new TeamCluster(folder.resolve("hdfs"));
    hdfs.startHdfs(product);
    product.environment.put("HADOOP_CONF_DIR", hdfs.hadoopConf.toString());
  }

  @AfterAll
  static void stop() {
    hdfs.close();
  }

  @ParameterizedTest
  @MethodSource("releases")
  void buildsRefreshesAndVerifiesWithTheSameDigestsAsOneMachine(String release) throws Exception {
    try (TeamCluster team = new TeamCluster(folder.resolve(release))) {
      String url = team.startStandalone(useSpark(release), hdfs.hadoopConf);
      use(team, "spark.deltaforge.preferredWorkers.runBytes 1");
      String store = "hdfs://team/stores/" + release;
      Crawl.init(product, store);

      product.run("submit", store, crawl.build()).json();
      product.run("run", store, "--spark", url).json();
      product.run("submit", store, crawl.changes()).json();
      JsonNode refresh = product.run("run", store, "--spark", url, "--mode=incremental").json();
      JsonNode verified = product.run("verify", store, "--spark", url).json();

      assertThat(refresh.get("mode").asText()).isEqualTo("incremental");
      assertThat(verified.get("tables")).isEqualTo(crawl.tables());
      assertThat(team.log("master")).contains("version " + release, "Registered app deltaforge-");
      // Executors write these with our Parquet, and not with the older one that they have.
      product
          .run("export", store, "--spark", url, "--format=parquet", "--out", store + "-out")
          .json();
    }
  }

  /** With the default settings, the refresh runs on the workers inside their executors. */
  @ParameterizedTest
  @MethodSource("releases")
  void aSmallRefreshRunsInTheirExecutors(String release) throws Exception {
    try (TeamCluster team = new TeamCluster(folder.resolve("small-" + release))) {
      String url = team.startStandalone(useSpark(release), hdfs.hadoopConf);
      Path events = Files.createDirectory(folder.resolve("events-" + release));
      use(
          team,
          "spark.deltaforge.eventLog true",
          "spark.eventLog.compress false",
          "spark.eventLog.rolling.enabled false",
          "spark.eventLog.dir " + events.toUri());
      String store = "hdfs://team/stores/small-" + release;
      Crawl.init(product, store);
      product.run("submit", store, crawl.build()).json();
      product.run("run", store, "--spark", url).json();
      long ofTheBuild = countIn(events, "SparkListenerJobStart");
      product.run("submit", store, crawl.changes()).json();

      JsonNode refresh = product.run("run", store, "--spark", url, "--mode=incremental").json();

      assertThat(countIn(events, "SparkListenerApplicationStart")).isEqualTo(2);
      assertThat(countIn(events, "SparkListenerJobStart")).isPositive().isEqualTo(ofTheBuild);
      assertThat(refresh.get("mode").asText()).isEqualTo("incremental");
      assertThat(product.run("verify", store, "--spark", url).json().get("tables"))
          .isEqualTo(crawl.tables());
    }
  }

  /** No Spark has the libraries for this, or our client of HDFS. */
  @ParameterizedTest
  @CsvSource({"4.0.5, true", "4.3.0, false"})
  void executorsParseAWebArchive(String release, boolean hasSparkHome) throws Exception {
    String name = "archive-" + release;
    try (TeamCluster team = new TeamCluster(folder.resolve(name))) {
      String url = team.startStandalone(useSpark(release), hdfs.hadoopConf);
      use(team);
      if (!hasSparkHome) {
        product.environment.put("SPARK_HOME", "");
      }
      String store = "hdfs://team/stores/" + name;
      Crawl.init(product, store);
      Path archive = Crawl.archiveWithBrotli(folder.resolve(name + ".warc"));
      String source = store + ".warc";
      hdfs.put(product, archive, source);
      Path kept = folder.resolve(name + "-kept");

      product.run("submit", store, source, "--spark", url).json();
      product.run("run", store, "--spark", url).json();
      product
          .run("export", store, "--spark", url, "--format=parquet", "--out", store + "-out")
          .json();

      product.run("verify", store).json();
      product.run("export", store, "--input=crawl", "--out", kept).json();
      assertThat(linesIn(kept)).singleElement().asString().contains(Crawl.BROTLI_TEXT);
    }
  }

  @Test
  void shufflePluginRunsOnItsOwnReleaseAndRefusesTheOthers() throws Exception {
    try (TeamCluster team = new TeamCluster(folder.resolve("plug-in"))) {
      String url = team.startStandalone(useSpark("4.3.0"), hdfs.hadoopConf);
      use(
          team,
          "spark.deltaforge.shufflePlugin true",
          "spark.deltaforge.preferredWorkers.runBytes 1");
      Path store = folder.resolve("crawl/store");

      JsonNode verified = product.run("verify", store, "--spark", url).json();

      assertThat(verified.get("tables")).isEqualTo(crawl.tables());
      for (String other : List.of("4.0.5", "4.1.4")) {
        useSpark(other);
        Outcome refused = product.run("verify", store, "--spark", url);
        assertThat(refused.exitCode()).isNotZero();
        assertThat(refused.out() + refused.err())
            .contains("works only on Spark 4.3, and this is Spark " + other);
      }
    }
  }

  /** The master starts an executor on every free core, before it can be told otherwise. */
  @Test
  void sharedStandaloneClusterGetsItsCoresBackAndLendsThemAgain() throws Exception {
    try (TeamCluster team = new TeamCluster(folder.resolve("shared"))) {
      String url = team.startStandalone(useSpark("4.3.0"), hdfs.hadoopConf);
      use(
          team,
          "spark.deltaforge.shufflePlugin true",
          "spark.deltaforge.preferredWorkers.runBytes 512k",
          "spark.deltaforge.executors.idle 15s",
          "spark.executor.cores 1",
          "spark.executor.memory 1g",
          "spark.dynamicAllocation.enabled true",
          "spark.dynamicAllocation.maxExecutors 4");
      String store = "hdfs://team/stores/shared";
      Crawl.init(product, store);
      TeamServer server = TeamServer.start(product, team, store, "--spark=" + url);
      JsonNode preferredWorkers = server.preferredWorkers();
      await(() -> executors(team, "Asked to kill") == 2);

      server.publish(crawl.build());
      await(() -> executors(team, "Asked to kill") == 4);
      server.publish(crawl.changes());

      assertThat(executors(team, "Asked to launch")).isEqualTo(4 + 2);
      assertThat(server.preferredWorkers()).isNotEmpty().isEqualTo(preferredWorkers);
      assertThat(server.verifiedTables()).isEqualTo(crawl.tables());
    }
  }

  /** No real Kubernetes can be had here, so this shows only that Spark is told to call it. */
  @Test
  void kubernetesUrlIsPassedToSpark() throws Exception {
    Queue<String> requests = new ConcurrentLinkedQueue<>();
    HttpServer api = HttpServer.create(new InetSocketAddress(TeamCluster.HOST, 0), 0);
    api.createContext(
        "/",
        exchange -> {
          requests.add(exchange.getRequestURI().getPath());
          exchange.sendResponseHeaders(403, -1);
          exchange.close();
        });
    api.start();
    try {
      useSpark("4.3.0");
      use(hdfs, "spark.kubernetes.container.image none", "spark.kubernetes.namespace team");
      String url = "k8s://http://" + TeamCluster.HOST + ":" + api.getAddress().getPort();

      Outcome refused = product.run("verify", folder.resolve("crawl/store"), "--spark", url);

      assertThat(refused.out() + refused.err()).contains("Cannot start an application");
      assertThat(requests).anyMatch(path -> path.startsWith("/api/v1/namespaces/team/"));
    } finally {
      api.stop(0);
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void noClassClashesWithTheirsAndEveryCallLinks(String release) throws Exception {
    Path theirs = TeamCluster.spark(release).resolve("jars");
    try (Linkage linkage = new Linkage(product.lib("shaded"), theirs)) {
      // ZonePlacement runs only in the launcher's NameNodes.
      String onTheirJars = "dev/deltaforge/(?!shuffle/|launcher/|hdfs/ZonePlacement).*";
      List<String> missing = linkage.missingFor(name -> name.matches(onTheirJars));

      assertThat(linkage.clashes).as("Rename or leave these out in dist/shaded/pom.xml").isEmpty();
      // BlobDictionary does without this one.
      assertThat(missing)
          .isEqualTo(
              release.startsWith("4.0.")
                  ? List.of("com/github/luben/zstd/ZstdDictTrainer.<init>(III)V")
                  : List.of());
    }
  }

  @Test
  void jobWithItsOwnSlf4jIsTheSameJobWithTheirSparkAndWithout() throws Exception {
    useSpark("4.0.5");
    use(hdfs);
    Path store = folder.resolve("logging");
    Path jar = folder.resolve("logging.jar");
    Path tool = Path.of(System.getProperty("java.home"), "bin", "jar");
    Product.system(tool, "cf", jar, "-C", "target/test-classes", "dev");
    Path slf4j = Path.of(Logger.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    product
        .run("init", store, "--pipeline", LoggingJob.class.getName(), "--jar", jar, "--jar", slf4j)
        .json();
    product.run("submit", store, crawl.build()).json();
    product.run("run", store).json();
    product.run("submit", store, crawl.changes()).json();

    Outcome refresh = product.run("run", store, "--spark=local[1]", "--mode=incremental");

    assertThat(refresh.err()).doesNotContain("SLF4J(E)", "multiple SLF4J providers");
  }

  @Test
  void refusesASparkHomeWithoutSpark4() throws Exception {
    product.environment.put("SPARK_HOME", folder.toString());

    Outcome refused = product.run("run", folder.resolve("crawl/store"), "--spark=local");

    assertThat(refused.exitCode()).isNotZero();
    assertThat(refused.err()).contains("has no Spark 4");
  }

  private static long countIn(Path eventLogs, String event) throws IOException {
    long count = 0;
    try (Stream<Path> files = Files.list(eventLogs)) {
      for (Path log : files.filter(it -> !it.toString().endsWith(".crc")).toList()) {
        count += Files.readAllLines(log).stream().filter(line -> line.contains(event)).count();
      }
    }
    return count;
  }

  private static List<String> linesIn(Path export) throws IOException {
    List<String> lines = new ArrayList<>();
    try (Stream<Path> files = Files.walk(export)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".jsonl")).toList()) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines;
  }

  /** Counts the executors of which a worker's log says so. */
  private static long executors(TeamCluster team, String verb) throws IOException {
    return (team.log("worker-127.0.0.2") + team.log("worker-127.0.0.3"))
        .lines()
        .filter(line -> line.contains(verb + " executor app-"))
        .count();
  }

  private static Path useSpark(String release) throws Exception {
    Path home = TeamCluster.spark(release);
    product.environment.put("SPARK_HOME", home.toString());
    product.environment.put("SPARK_LOCAL_IP", TeamCluster.HOST);
    return home;
  }

  private static void use(TeamCluster team, String... settings) throws IOException {
    product.environment.put("SPARK_CONF_DIR", team.sparkConf(settings).toString());
  }
}
