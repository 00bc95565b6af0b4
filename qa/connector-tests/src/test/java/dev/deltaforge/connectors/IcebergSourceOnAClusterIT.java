package dev.deltaforge.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.faults.product.Cli;
import dev.deltaforge.faults.product.Cluster;
import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.strike.Signals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The packaged product follows a table that Spark changes, while leaders and workers die. */
@Tag("long")
@Timeout(value = 1800, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IcebergSourceOnAClusterIT {
  private final Cli cli = Cli.in(Path.of("../../dist/target/deltaforge"));
  @TempDir Path folder;

  @Test
  void theExportEqualsThatOfSparksRows() throws Exception {
    Path lake = folder.resolve("lake");
    try (var spark = new SparkSql(folder, lake);
        var cluster =
            new Cluster(
                cli, folder.resolve("cluster"), new Cluster.Shape(2, 2, "now", 4), List.of())) {
      var commits = new RandomCommits(spark, "folder.db.pages", "iceberg", 3);
      cluster.start(Map.of());
      String servers = String.join(",", cluster.servers());
      cli.json("source", "add", servers, "in", "--from", "iceberg:" + lake + "#db.pages");
      for (String victim : List.of("leader", "worker", "leader")) {
        for (int i = 0; i < 10; i++) {
          commits.commit();
        }
        List<Daemon> struck =
            cluster.daemons().stream()
                .filter(it -> it.role().equals(victim) || it.state().equals(victim))
                .limit(1)
                .toList();
        assertThat(struck).hasSize(1);
        Signals.kill(struck);
        commits.upgrade();
        commits.commit();
        cluster.start(Map.of());
      }
      cli.json("source", "sync", servers, "in");
      cli.json("run", servers);
      cli.json("export", servers, "--out", folder.resolve("actual"));
      Files.write(
          folder.resolve("last.jsonl"),
          commits.run("SELECT url, html FROM $t").stream().map(JsonNode::toString).toList());
    }
    Path store = folder.resolve("store");
    cli.json("init", store, "--pipeline", "webindex", "--partitions", 8);
    cli.json("submit", store, folder.resolve("last.jsonl"));
    cli.json("run", store);
    cli.json("export", store, "--out", folder.resolve("expected"));
    for (String table : List.of("pages", "domain_terms", "domains")) {
      assertThat(rows("actual/" + table))
          .as(table)
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(rows("expected/" + table));
    }
  }

  private List<JsonNode> rows(String table) throws IOException {
    return TargetServer.exported(folder.resolve(table));
  }
}
