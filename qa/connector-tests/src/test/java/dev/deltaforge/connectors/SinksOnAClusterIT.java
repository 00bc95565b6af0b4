package dev.deltaforge.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.faults.product.Cli;
import dev.deltaforge.faults.product.Cluster;
import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.strike.Cure;
import dev.deltaforge.faults.strike.Signals;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The packaged product keeps its sinks equal to its export, while each part fails in the middle of
 * a step.
 */
@Tag("long")
@Timeout(value = 1200, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SinksOnAClusterIT {
  private static final List<String> SEARCHED = List.of("pages", "domains");
  private static final List<String> ALL = List.of("inlinks", "pages", "domain_terms", "domains");

  /** By then several workers are in the middle of copying rows. */
  private static final int BYTES_INTO_A_LOAD = 6_600_000;

  /** The last of a step's eight writers logs in. Its session lacks the name by which to end it. */
  private static final List<String> INTO_A_STEP =
      thenRepeated("CREATE UNLOGGED TABLE", 8, "SET application_name");

  /** The step is announced, and the last of its four writers opens its table. */
  private static final List<String> INTO_AN_ICEBERG_STEP =
      thenRepeated("POST \\S+/tables/_deltaforge", 4, "GET \\S+/tables/[a-z]");

  /** The tables are made, and a writer that has written one opens the next. */
  private static final List<String> INTO_AN_ICEBERG_LOAD =
      List.of("POST \\S+/tables ", "GET /v1/config", "GET \\S+/inlinks", "GET \\S+/pages");

  private final Cli cli = Cli.in(Path.of("../../dist/target/deltaforge"));
  @TempDir Path folder;
  private Cluster cluster;
  private Gate gate;
  private String servers;
  private String url;

  private void startCluster() {
    cluster.start(
        Map.of(
            "DELTAFORGE_SINK_DB_PASSWORD",
            PostgresServer.PASSWORD,
            "DELTAFORGE_SINK_DB_PASSWORD_FOR",
            url));
  }

  @Test
  void sinksEndEqualToTheExport(@TempDir Path databaseHome, @TempDir Path searchHome)
      throws Exception {
    cli.json("generate", "--pages", 30_000, "--out", folder.resolve("crawl"), "--loads", "dayx4");
    try (var database = new PostgresServer(databaseHome);
        var search = new OpenSearchServer(searchHome);
        var opened = new Gate(database.port);
        var started =
            new Cluster(
                cli, folder.resolve("cluster"), new Cluster.Shape(4, 16, "now", 2), List.of())) {
      gate = opened;
      cluster = started;
      url = database.url(gate.port());
      startCluster();
      servers = String.join(",", cluster.servers());
      cli.json("sink", "add", servers, "db", "--to", database.url(gate.port()));
      cli.json(
          "sink",
          "add",
          servers,
          "search",
          "--to",
          search.url(search.port),
          "--table",
          "pages",
          "--table",
          "domains");

      Gate.Hold load = holdStepOf("000-build", gate.holdAfterBytes(BYTES_INTO_A_LOAD));
      Signals.kill(daemons("worker").limit(3).toList());
      load.isDelivered().complete(false);
      recover();

      Gate.Hold frozen = holdStepOf("001-day", gate.holdAt(INTO_A_STEP));
      Cure wake = Signals.freeze(leader());
      try {
        publish("002-day");
        cli.json("sink", "sync", servers, "db");
      } finally {
        wake.apply();
      }
      frozen.isDelivered().complete(true);
      recover();

      Gate.Hold killed = holdStepOf("003-day", gate.holdAt(INTO_A_STEP));
      Signals.kill(leader());
      database.kill();
      search.kill();
      killed.isDelivered().complete(false);
      publish("004-day");
      database.start();
      search.start();
      awaitNoLag();

      cli.json("export", servers, "--out", folder.resolve("export"));
      compare(database, ALL);
      compare(search, SEARCHED);
    }
    Process grep =
        new ProcessBuilder("grep", "-rl", PostgresServer.PASSWORD, folder.toString()).start();
    assertThat(grep.getInputStream()).as("files with the password").isEmpty();
  }

  @Test
  void icebergHasEachVersionAsItWasExported(@TempDir Path home) throws Exception {
    cli.json("generate", "--pages", 15_000, "--out", folder.resolve("crawl"), "--loads", "dayx4");
    try (var catalog = new IcebergCatalog(home);
        var opened = new Gate(catalog.port);
        var started =
            new Cluster(
                cli, folder.resolve("cluster"), new Cluster.Shape(4, 16, "now", 8), List.of())) {
      gate = opened;
      cluster = started;
      url = catalog.url(gate.port());
      startCluster();
      servers = String.join(",", cluster.servers());
      cli.json("sink", "add", servers, "db", "--to", catalog.url(gate.port()));

      Gate.Hold load = holdStepOf("000-build", gate.holdAt(INTO_AN_ICEBERG_LOAD));
      Signals.kill(daemons("worker").limit(3).toList());
      load.isDelivered().complete(false);
      recover();

      Gate.Hold frozen = holdStepOf("001-day", gate.holdAt(INTO_AN_ICEBERG_STEP));
      Cure wake = Signals.freeze(leader());
      try {
        publish("002-day");
        cli.json("sink", "sync", servers, "db");
      } finally {
        wake.apply();
      }
      frozen.isDelivered().complete(true);
      recover();

      Gate.Hold killed = holdStepOf("003-day", gate.holdAt(INTO_AN_ICEBERG_STEP));
      Signals.kill(leader());
      catalog.kill();
      killed.isDelivered().complete(false);
      publish("004-day");
      catalog.start();
      awaitNoLag();

      for (int version = 1; version <= 5; version++) {
        Path export = folder.resolve("export" + version);
        cli.json("export", servers, "--version", version, "--out", export);
        for (String table : version < 5 ? SEARCHED : ALL) {
          compare(catalog.rows(table, "v" + version), export.resolve(table));
        }
      }
    }
  }

  private void awaitNoLag() throws InterruptedException {
    while (cli.json("status", servers).findValues("lag_versions").stream()
        .anyMatch(lag -> lag.asLong() > 0)) {
      Thread.sleep(500);
    }
  }

  private Gate.Hold holdStepOf(String batch, Gate.Hold hold) {
    publish(batch);
    hold.reached().join();
    return hold;
  }

  private static List<String> thenRepeated(String first, int times, String next) {
    return Stream.concat(Stream.of(first), Stream.generate(() -> next).limit(times)).toList();
  }

  private void publish(String batch) {
    cli.json("submit", servers, folder.resolve("crawl/" + batch), "--id", batch);
    cli.json("run", servers);
  }

  private void recover() {
    startCluster();
    cli.json("sink", "sync", servers, "db");
  }

  private List<Daemon> leader() {
    return daemons("server").filter(it -> it.state().equals("leader")).toList();
  }

  private Stream<Daemon> daemons(String role) {
    return cluster.daemons().stream().filter(it -> it.role().equals(role));
  }

  private void compare(TargetServer target, List<String> tables) throws Exception {
    for (String table : tables) {
      compare(target.rows(table), folder.resolve("export/" + table));
    }
  }

  private static void compare(List<JsonNode> rows, Path table) throws IOException {
    List<JsonNode> exported = TargetServer.exported(table);
    Set<JsonNode> missing = new HashSet<>(exported);
    rows.forEach(missing::remove);
    assertThat(missing).as("%s", table).isEmpty();
    assertThat(rows.size()).as("%s", table).isPositive().isEqualTo(exported.size());
  }
}
