package dev.deltaforge.connectors;

import static dev.deltaforge.connectors.ReleasedConnectors.HOME;
import static dev.deltaforge.connectors.ReleasedConnectors.STORE;
import static dev.deltaforge.connectors.ReleasedConnectors.line;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.faults.product.Shell;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades a release's store beside the topics and targets that the release read and wrote. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleasedConnectorsIT {
  private final ReleasedConnectors today =
      new ReleasedConnectors(Path.of("../../dist/target/deltaforge/deltaforge"));
  private FileChannel lock;

  @BeforeEach
  void lock() throws Exception {
    lock = ReleasedConnectors.lockHome();
  }

  private static void unpack(int format) throws Exception {
    String archive = "src/test/resources/connectors-" + format + ".tar.gz";
    Shell.run("rm", "-rf", HOME);
    Shell.run("tar", "xzf", archive, "-C", Files.createDirectory(HOME));
    // Without their marks, the stores count as the originals and not as copies.
    Shell.run("find", HOME, "-path", "*/logs/original-*", "-delete");
  }

  @AfterEach
  void delete() throws Exception {
    Shell.run("rm", "-rf", HOME);
    lock.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8, 9})
  void everySourceAndSinkGoesOnWithoutAPauseOrASecondReload(int format) throws Exception {
    unpack(format);
    try (var lake = new PyIceberg(Map.of());
        var database = new PostgresServer(Files.createDirectory(HOME.resolve("database")));
        var broker = new KafkaBroker(HOME.resolve("kafka"));
        var search = new OpenSearchServer(HOME.resolve("search"))) {
      database.client("psql", "-v", "ON_ERROR_STOP=1", "-f", HOME.resolve("database.sql"));
      if (format < 8) {
        // A table without the trigger is loaded once, which undoes this.
        database.sql("INSERT INTO files VALUES (99, 'stray')");
      }
      List<String> indexes = search.tables("files");
      for (String kind : List.of("source", "sink")) {
        assertThat(
                TargetServer.parse(today.run(kind, "list", STORE, "--json")).findValues("paused"))
            .hasSize(3)
            .noneMatch(JsonNode::asBoolean);
      }
      followToNewPorts(broker, search, database);

      today.offer(broker, 3);
      today.sync();

      assertThat(search.tables("files")).hasSize(1).isEqualTo(indexes);
      for (String table : List.of("files", "messages", "chained")) {
        String first = line(1, table.equals("chained") ? "offered" : "edited");
        List<JsonNode> expected =
            Stream.of(first, line(2, "offered"), line(3, "offered"))
                .map(TargetServer::parse)
                .toList();
        assertThat(database.rows(table)).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(search.rows(table)).containsExactlyInAnyOrderElementsOf(expected);
        Path inLake = HOME.resolve("lake/deltaforge").resolve(table);
        assertThat(lake.rows(inLake, "main")).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(lake.rows(inLake, "v1")).containsExactly(TargetServer.parse(line(1, "offered")));
      }

      // Only a second reload would undo this.
      database.sql(
          """
          SELECT set_config('deltaforge.writer', tgfoid::regproc::text, true) FROM pg_trigger
            WHERE tgrelid = 'files'::regclass;
          INSERT INTO files VALUES (99, 'stray')""");
      today.offer(broker, 4);
      today.sync();
      assertThat(database.sql("SELECT id FROM files ORDER BY id"))
          .containsExactly("1", "2", "3", "4", "99");
    }
  }

  private void followToNewPorts(
      KafkaBroker broker, OpenSearchServer search, PostgresServer database) {
    String topic = "kafka://" + broker.address() + "/messages";
    today.run("source", "remove", STORE, "messages");
    today.run(
        "source",
        "add",
        STORE,
        "messages",
        "--from",
        topic,
        "--input=messages",
        "--option=format=records");
    today.databaseUrl = database.url(database.port);
    Map.of("search", search.url(search.port), "database", database.url(database.port))
        .forEach(
            (name, url) -> {
              today.run("sink", "remove", STORE, name);
              today.run("sink", "add", STORE, name, "--to", url);
            });
  }
}
