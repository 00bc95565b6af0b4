package dev.deltaforge.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.faults.product.Cli;
import dev.deltaforge.faults.product.Cluster;
import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.strike.Signals;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The packaged product follows a table that Spark changes, while leaders and workers die. */
@Tag("long")
@Timeout(value = 5400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LakeSourcesOnAClusterIT {
  private static final int KILLS = 12;
  private static final int COMMITS_A_KILL = 25;

  private final Cli cli = Cli.in(Path.of("../../dist/target/deltaforge"));
  @TempDir Path folder;

  @Test
  void iceberg() throws Exception {
    Path lake = folder.resolve("lake");
    try (var spark = new SparkSql(folder, lake)) {
      follow(
          "iceberg:" + lake + "#db.pages",
          new RandomCommits(spark, "folder.db.pages", "iceberg", 3));
    }
  }

  @Test
  void delta() throws Exception {
    try (var spark = SparkSql.withDelta(folder)) {
      follow(
          "delta:" + folder.resolve("spark-warehouse/pages"),
          new RandomCommits(spark, "pages", "delta", 3));
    }
  }

  private void follow(String url, RandomCommits commits) throws Exception {
    var random = new Random(4);
    try (var cluster =
        new Cluster(cli, folder.resolve("cluster"), new Cluster.Shape(2, 2, "now", 4), List.of())) {
      cluster.start(Map.of());
      String servers = String.join(",", cluster.servers());
      cli.json("source", "add", servers, "in", "--from", url);
      for (int round = 0; round < KILLS; round++) {
        if (round == KILLS / 2) {
          commits.upgrade();
        }
        int killAfter = random.nextInt(COMMITS_A_KILL);
        for (int i = 0; i < COMMITS_A_KILL; i++) {
          commits.commit();
          if (i == killAfter) {
            kill(cluster, List.of("leader", "worker", "leader", "ingest").get(round % 4));
          }
        }
        cluster.start(Map.of());
        cli.json("source", "sync", servers, "in");
        cli.json("run", servers);
        compare(servers, commits, Files.createDirectory(folder.resolve("round" + round)));
      }
    }
  }

  private static void kill(Cluster cluster, String victim) throws Exception {
    List<Daemon> struck =
        cluster.daemons().stream()
            .filter(it -> it.role().equals(victim) || it.state().equals(victim))
            .limit(1)
            .toList();
    assertThat(struck).hasSize(1);
    Signals.kill(struck);
  }

  /** The cluster's tables must equal those that a new store makes of Spark's rows. */
  private void compare(String servers, RandomCommits commits, Path work) throws Exception {
    cli.json("export", servers, "--out", work.resolve("actual"));
    Files.write(
        work.resolve("rows.jsonl"),
        commits.run("SELECT url, html FROM $t").stream().map(JsonNode::toString).toList());
    Path store = work.resolve("store");
    cli.json("init", store, "--pipeline", "webindex", "--partitions", 8);
    cli.json("submit", store, work.resolve("rows.jsonl"));
    cli.json("run", store);
    cli.json("export", store, "--out", work.resolve("expected"));
    for (String table : List.of("pages", "domain_terms", "domains")) {
      assertThat(TargetServer.exported(work.resolve("actual/" + table)))
          .as(table)
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(
              TargetServer.exported(work.resolve("expected/" + table)));
    }
  }
}
