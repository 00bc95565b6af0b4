package dev.deltaforge.dist;

import static dev.deltaforge.dist.Product.system;
import static dev.deltaforge.dist.TeamCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Servers run on a YARN that has room for one ApplicationMaster and four executors. */
@Tag("long")
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class YarnIT {
  private static final String STORE = "hdfs://team/store";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private Product product;
  private Crawl crawl;
  private TeamCluster team;
  private URI yarn;

  private record Server(Process process, String url) {}

  @BeforeEach
  void start() throws Exception {
    team = new TeamCluster(folder.resolve("team"));
    product = new Product(folder);
    crawl = Crawl.generate(product, folder.resolve("crawl"));
    team.startHdfs(product);
    yarn = team.startYarn("3.5.0", 1536, 3, 2);
    product.environment.put("HADOOP_CONF_DIR", team.hadoopConf.toString());
    product.environment.put("SPARK_LOCAL_IP", TeamCluster.HOST);
    product.environment.put("DELTAFORGE_JAVA_OPTS", "-Xmx1g");
    Crawl.init(product, STORE);
  }

  @AfterEach
  void stop() {
    team.close();
  }

  @Test
  void newLeaderTakesTheWholeClusterFromAFrozenOne() throws Exception {
    Path spark = useSpark("4.0.5", "spark.deltaforge.homes 4");
    String election = "--zookeeper=" + team.startZooKeeper(spark);
    Server first = serve("first", election);
    publish(first, crawl.build());
    await(() -> metric("availableMB") == 0);
    JsonNode frozen = applications("RUNNING").get(0);
    Server second = serve("second", election);

    system("kill", "-STOP", first.process().pid());
    await(() -> get(second.url() + "/healthz").get("leader").asBoolean());
    publish(second, crawl.changes());

    assertThat(applications("KILLED").findValues("id")).containsExactly(frozen.get("id"));
    JsonNode successor = applications("RUNNING").get(0).get("id");
    system("kill", "-CONT", first.process().pid());
    await(() -> !get(first.url() + "/healthz").get("leader").asBoolean());
    assertThat(product.run("verify", first.url()).json().get("tables")).isEqualTo(crawl.tables());
    assertThat(applications("RUNNING").findValues("id")).containsExactly(successor);
  }

  @Test
  void holdsOnlyTheExecutorsThatCacheTheStateAndBorrowsMoreForLargeRuns() throws Exception {
    useSpark(
        "4.3.0",
        "spark.deltaforge.homes 2",
        "spark.deltaforge.homes.runBytes 512k",
        "spark.deltaforge.executors.max 4",
        "spark.deltaforge.executors.idle 15s");
    Server server = serve("server");
    JsonNode homes = workers(server).get("homes");
    assertThat(homes).hasSize(2);
    assertThat(metric("containersAllocated") + metric("containersPending")).isEqualTo(1 + 2);

    publish(server, crawl.build());
    // So small a run may end before the containers have started.
    while (executorsThatWorked() < 4) {
      product.run("run", server.url(), "--mode=full").json();
    }
    assertThat(workers(server).get("homes")).isEqualTo(homes);
    await(() -> metric("containersAllocated") == 1 + 2);
    int started = executorLogs().size();

    assertThat(publish(server, crawl.changes()).get("mode").asText()).isEqualTo("incremental");

    assertThat(metric("containersAllocated") + metric("containersPending")).isEqualTo(1 + 2);
    assertThat(executorLogs()).hasSize(started);
    assertThat(workers(server).get("homes")).isEqualTo(homes);
    assertThat(product.run("verify", server.url()).json().get("tables")).isEqualTo(crawl.tables());
  }

  private Path useSpark(String release, String... settings) throws Exception {
    Path home = TeamCluster.spark(release);
    List<String> all = new ArrayList<>(List.of(settings));
    all.add("spark.executor.memory 1g");
    all.add("spark.driver.host " + TeamCluster.HOST);
    all.add("spark.executorEnv.SPARK_LOCAL_IP " + TeamCluster.HOST);
    all.add("spark.yarn.jars local:" + home.resolve("jars/*"));
    product.environment.put("SPARK_HOME", home.toString());
    product.environment.put(
        "SPARK_CONF_DIR", team.sparkConf(all.toArray(String[]::new)).toString());
    return home;
  }

  private Server serve(String name, String... options) throws Exception {
    int port = TeamCluster.freePort();
    ProcessBuilder serve = product.command("serve", STORE, "--spark=yarn", "--every=off");
    serve.command().add("--port=" + port);
    serve.command().addAll(List.of(options));
    Process process = team.start(name, serve);
    TeamCluster.awaitPort(process, port);
    return new Server(process, "http://" + TeamCluster.HOST + ":" + port);
  }

  private JsonNode publish(Server server, Path batch) throws Exception {
    product.run("submit", server.url(), batch).json();
    return product.run("run", server.url()).json();
  }

  private static JsonNode workers(Server server) throws IOException {
    return get(server.url() + "/v1/workers");
  }

  private int metric(String name) throws IOException {
    return get(yarn.resolve("metrics").toString()).get("clusterMetrics").get(name).asInt();
  }

  private JsonNode applications(String state) throws IOException {
    return get(yarn.resolve("apps?states=" + state).toString()).get("apps").path("app");
  }

  private long executorsThatWorked() throws IOException {
    return executorLogs().stream().filter(log -> log.contains("Finished task")).count();
  }

  private List<String> executorLogs() throws IOException {
    List<String> logs = new ArrayList<>();
    for (Path file : team.containerLogs()) {
      logs.add(Files.readString(file));
    }
    return logs;
  }

  private static JsonNode get(String url) throws IOException {
    var connection = URI.create(url).toURL().openConnection();
    connection.setRequestProperty("Accept", "application/json");
    try (var body = connection.getInputStream()) {
      return Product.JSON.readTree(body);
    }
  }
}
