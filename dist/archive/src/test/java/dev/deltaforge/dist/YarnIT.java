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
@Tag("online")
class YarnIT {
  private static final String STORE = "hdfs://team/store";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private Product product;
  private Crawl crawl;
  private TeamCluster team;
  private URI yarn;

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
    Path spark =
        useSpark(
            "4.0.5", "spark.deltaforge.preferredWorkers 4", "spark.deltaforge.executors.max 4");
    String election = "--elect";
    TeamServer first = TeamServer.start(product, team, STORE, "--spark=yarn", election);
    first.publish(crawl.build());
    await(() -> metric("availableMB") == 0);
    JsonNode frozen = applications("RUNNING").get(0);
    TeamServer second = TeamServer.start(product, team, STORE, "--spark=yarn", election);

    system("kill", "-STOP", first.process().pid());
    await(() -> second.leads());
    second.publish(crawl.changes());

    assertThat(applications("KILLED").findValues("id")).containsExactly(frozen.get("id"));
    JsonNode successor = applications("RUNNING").get(0).get("id");
    system("kill", "-CONT", first.process().pid());
    await(() -> !first.leads());
    assertThat(first.verifiedTables()).isEqualTo(crawl.tables());
    assertThat(applications("RUNNING").findValues("id")).containsExactly(successor);
  }

  @Test
  void holdsOnlyTheExecutorsThatCacheTheStateAndBorrowsMoreForLargeRuns() throws Exception {
    useSpark(
        "4.3.0",
        "spark.deltaforge.preferredWorkers 2",
        "spark.deltaforge.preferredWorkers.runBytes 512k",
        "spark.deltaforge.executors.max 4",
        "spark.deltaforge.executors.idle 15s");
    TeamServer server = TeamServer.start(product, team, STORE, "--spark=yarn");
    JsonNode preferredWorkers = server.preferredWorkers();
    assertThat(preferredWorkers).hasSize(2);
    assertThat(metric("containersAllocated") + metric("containersPending")).isEqualTo(1 + 2);

    server.publish(crawl.build());
    // So small a run may end before the containers have started.
    while (executorsThatWorked() < 4) {
      server.runInFull();
    }
    assertThat(server.preferredWorkers()).isEqualTo(preferredWorkers);
    await(() -> metric("containersAllocated") == 1 + 2);
    int started = containerLogs().size();

    assertThat(server.publish(crawl.changes()).get("mode").asText()).isEqualTo("incremental");

    assertThat(metric("containersAllocated") + metric("containersPending")).isEqualTo(1 + 2);
    assertThat(containerLogs()).hasSize(started);
    assertThat(server.preferredWorkers()).isEqualTo(preferredWorkers);
    assertThat(server.verifiedTables()).isEqualTo(crawl.tables());
  }

  @Test
  void verifyingABackupSparesTheApplicationOfTheOriginal() throws Exception {
    useSpark("4.3.0", "spark.deltaforge.preferredWorkers 1", "spark.deltaforge.executors.max 1");
    TeamServer server = TeamServer.start(product, team, STORE, "--spark=yarn");
    server.publish(crawl.build());
    JsonNode original = applications("RUNNING").get(0).get("id");
    product.run("backup", STORE, STORE + "-copy").json();

    product.run("verify", STORE + "-copy", "--spark=yarn").json();

    assertThat(applications("RUNNING").findValues("id")).containsExactly(original);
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

  private int metric(String name) throws IOException {
    return TeamServer.get(yarn.resolve("metrics").toString())
        .get("clusterMetrics")
        .get(name)
        .asInt();
  }

  private JsonNode applications(String state) throws IOException {
    return TeamServer.get(yarn.resolve("apps?states=" + state).toString()).get("apps").path("app");
  }

  private long executorsThatWorked() throws IOException {
    return containerLogs().stream().filter(log -> log.contains("Finished task")).count();
  }

  private List<String> containerLogs() throws IOException {
    List<String> logs = new ArrayList<>();
    for (Path file : team.containerLogs()) {
      logs.add(Files.readString(file));
    }
    return logs;
  }
}
