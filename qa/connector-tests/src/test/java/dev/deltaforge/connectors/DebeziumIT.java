package dev.deltaforge.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Resume;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A table of PostgreSQL reaches a job through Debezium, Kafka Connect and a broker. */
@Tag("long")
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DebeziumIT {
  private static final String TOPIC = "shop.public.items";

  record Size(int width) {}

  record Item(
      long id,
      String body,
      BigDecimal price,
      BigDecimal ratio,
      LocalDate day,
      Instant at,
      Instant zoned,
      List<LocalDate> days,
      Size size,
      Optional<String> note) {}

  record Large(
      long id,
      Optional<List<String>> texts,
      Optional<List<Integer>> ints,
      Optional<List<Long>> longs,
      Optional<List<String>> uuids,
      Optional<List<LocalDate>> days,
      Optional<List<String>> blobs,
      Optional<String> blob,
      Optional<Map<String, String>> tags) {}

  record Scored(long id, Optional<String> note, Optional<List<Double>> scores) {}

  record Counted(long id, long n, Optional<String> note) {}

  record Scalars(
      long id,
      Optional<byte[]> bits,
      Optional<BigDecimal> amount,
      Optional<byte[]> blob,
      Optional<BigDecimal> price,
      Optional<byte[]> flags) {}

  @TempDir Path folder;
  private KafkaBroker kafka;
  private PostgresServer database;
  private Library library;

  @Test
  void theInputEndsEqualToTheTable(
      @TempDir Path databaseHome, @TempDir Path kafkaHome, @TempDir Path connectHome)
      throws Exception {
    try (var postgres = new PostgresServer(databaseHome);
        var broker = new KafkaBroker(kafkaHome);
        var store = new Library(folder)) {
      database = postgres;
      kafka = broker;
      library = store;
      library.deploy(
          "items",
          (pipeline, books) ->
              pipeline.output("items", pipeline.input(Input.of("items", Item.class, "id")), "id"));
      String url = kafka.create(TOPIC, 1);
      add(url, Map.of("format", "debezium"));
      database.sql(
          """
          CREATE TABLE items (id bigint PRIMARY KEY, body text, price numeric(20, 2), ratio numeric,
            day date, at timestamp, zoned timestamptz, days date[], size jsonb, note text, unused text);
          ALTER TABLE items ALTER body SET STORAGE EXTERNAL, ALTER unused SET STORAGE EXTERNAL;
          ALTER TABLE items REPLICA IDENTITY FULL;
          INSERT INTO items SELECT i, repeat('é', CASE i WHEN 1 THEN 9000 ELSE 3 END),
            -123456789012345678.90, 0.125, '2027-01-31', '1969-01-31 09:30:00.123456',
            '2027-01-31 10:30:00+01', '{2027-02-01}', '{"width": 3}', NULL, repeat('x', 9000)
            FROM generate_series(1, 5) i""");
      try (var connect = new Connect(connectHome)) {
        connect.snapshot("first");
        compareAt(5);
        database.sql(
            """
            UPDATE items SET note = 'sold' WHERE id = 2;
            DELETE FROM items WHERE id = 3;
            UPDATE items SET id = 40 WHERE id = 4""");
        compareAt(11);

        database.sql("ALTER TABLE items REPLICA IDENTITY DEFAULT");
        database.sql("UPDATE items SET price = 1.10 WHERE id = 1; DELETE FROM items WHERE id = 5");
        assertThatThrownBy(() -> compareAt(14))
            .hasMessageContainingAll(
                "offset 11", "unchanged column 'body'", "REPLICA IDENTITY FULL");
        database.sql("ALTER TABLE items REPLICA IDENTITY FULL");
        connect.kill();
        connect.snapshot("second");
        add(url, Map.of("format", "debezium", "partial_updates", "skip"));
        String snapshot = snapshotThatStops(17);
        add(url, Map.of("format", "debezium", "partial_updates", "skip", "snapshots", snapshot));
        compareAt(17);
        database.sql("UPDATE items SET price = 2.20 WHERE id = 1");
        compareAt(18);

        database.sql("TRUNCATE items");
        assertThatThrownBy(() -> compareAt(19)).hasMessageContaining("truncates");
      }
    }
  }

  @Test
  void ordinaryChangesNeverStopTheSource(
      @TempDir Path databaseHome, @TempDir Path kafkaHome, @TempDir Path connectHome)
      throws Exception {
    try (var postgres = new PostgresServer(databaseHome);
        var broker = new KafkaBroker(kafkaHome);
        var store = new Library(folder);
        var connect = new Connect(connectHome)) {
      database = postgres;
      kafka = broker;
      library = store;
      library.deploy(
          "items",
          (pipeline, books) ->
              pipeline.output(
                  "items", pipeline.input(Input.of("items", Counted.class, "id")), "id"));
      add(kafka.create(TOPIC, 3), Map.of("format", "debezium"));
      database.sql(
          """
          CREATE TYPE mood AS ENUM ('good');
          CREATE TABLE items (id bigint PRIMARY KEY, n bigint NOT NULL, note text DEFAULT 'none',
            state text NOT NULL DEFAULT 'new', price numeric(9, 2) NOT NULL, ratio numeric NOT NULL,
            day date NOT NULL, at timestamp NOT NULL, zoned timestamptz NOT NULL, clock timetz NOT NULL,
            span interval NOT NULL, uid uuid NOT NULL, doc jsonb NOT NULL, blob bytea NOT NULL,
            flag boolean NOT NULL, score float8 NOT NULL, ints int[] NOT NULL, mood mood NOT NULL);
          ALTER TABLE items REPLICA IDENTITY FULL;
          CREATE FUNCTION put(i int) RETURNS void LANGUAGE sql AS $$
            INSERT INTO items VALUES (i, i, DEFAULT, DEFAULT, 1.5, 1.5, now(), now(), now(), now(),
              '1 day', md5('')::uuid, '[1]', 'x', true, 1.5, '{1}', 'good') ON CONFLICT DO NOTHING $$;
          SELECT put(i) FROM generate_series(0, 5) i""");
      String[] settings = {
        "value.converter=org.apache.kafka.connect.json.JsonConverter",
        "value.converter.replace.null.with.default=false",
        "event.converting.failure.handling.mode=fail"
      };
      connect.snapshot("first", settings);
      awaitTheTable();

      var random = new Random(1);
      for (int transaction = 0; transaction < 60; transaction++) {
        var statements = new StringBuilder();
        for (int i = 0; i < 12; i++) {
          statements.append(anyStatement(random, /* changesKey= */ i == 6)).append(';');
        }
        database.sql(statements.toString());
      }
      database.sql("SELECT put(i) FROM generate_series(100, 120) i");
      awaitTheTable();

      connect.kill();
      database.sql("UPDATE items SET n = n + 1");
      connect.snapshot("second", settings);
      awaitTheTable();
    }
  }

  /** The transformation drops a TRUNCATE, so no later event could be trusted. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void theFirstFlattenedEventStopsTheSourceUntilTheTransformationIsGone(
      boolean schemas,
      @TempDir Path databaseHome,
      @TempDir Path kafkaHome,
      @TempDir Path connectHome)
      throws Exception {
    try (var postgres = new PostgresServer(databaseHome);
        var broker = new KafkaBroker(kafkaHome);
        var store = new Library(folder);
        var connect = new Connect(connectHome)) {
      database = postgres;
      kafka = broker;
      library = store;
      library.deploy(
          "items",
          (pipeline, books) ->
              pipeline.output(
                  "items", pipeline.input(Input.of("items", Counted.class, "id")), "id"));
      String url = kafka.create(TOPIC, 1);
      database.sql(
          """
          CREATE TABLE items (id bigint PRIMARY KEY, n bigint NOT NULL, note text);
          ALTER TABLE items REPLICA IDENTITY FULL;
          INSERT INTO items VALUES (1, 1, 'new'), (2, 2, 'new')""");
      connect.snapshot(
          "first",
          "value.converter=org.apache.kafka.connect.json.JsonConverter",
          "value.converter.schemas.enable=" + schemas,
          "transforms=flat",
          "transforms.flat.type=io.debezium.transforms.ExtractNewRecordState");
      add(url, Map.of("format", "debezium"));
      assertThatThrownBy(() -> syncAt(2))
          .hasMessageContainingAll("offset 0", "ExtractNewRecordState")
          .hasMessageNotContaining("skip=0:0");

      connect.kill();
      connect.snapshot("second");
      add(url, Map.of("format", "debezium", "skip", "0:0-1"));
      String snapshot = snapshotThatStops(4);
      add(url, Map.of("format", "debezium", "skip", "0:0-1", "snapshots", snapshot));
      database.sql("DELETE FROM items WHERE id = 1");
      awaitTheTable();
    }
  }

  @Test
  void thePlaceholderOfEachTypeStopsTheSource(
      @TempDir Path databaseHome, @TempDir Path kafkaHome, @TempDir Path connectHome)
      throws Exception {
    try (var postgres = new PostgresServer(databaseHome);
        var broker = new KafkaBroker(kafkaHome);
        var store = new Library(folder);
        var connect = new Connect(connectHome)) {
      database = postgres;
      kafka = broker;
      library = store;
      library.deploy(
          "items",
          (pipeline, books) ->
              pipeline.output("items", pipeline.input(Input.of("items", Large.class, "id")), "id"));
      String url = kafka.create(TOPIC, 1);
      database.sql(
          """
          CREATE EXTENSION hstore;
          CREATE VIEW large AS SELECT array_agg(i::text) texts, array_agg(i) ints,
            array_agg(i::bigint) longs, array_agg(md5(i::text)::uuid) uuids,
            array_agg(date '2027-01-01' + i) days, array_agg(i::text::bytea) blobs,
            repeat('x', 9000)::bytea blob, hstore(array_agg(i::text)) tags
            FROM generate_series(1, 3000) i;
          CREATE TABLE items (id bigint PRIMARY KEY, note text, LIKE large)""");
      List<String> columns =
          List.of("texts", "ints", "longs", "uuids", "days", "blobs", "blob", "tags");
      int rows = columns.size();
      for (int row = 0; row < rows; row++) {
        database.sql(
            """
            ALTER TABLE items ALTER %s SET STORAGE EXTERNAL;
            INSERT INTO items (id, %1$s) SELECT %d, %1$s FROM large"""
                .formatted(columns.get(row), row));
      }
      connect.snapshot("first");
      kafka.awaitEnd(TOPIC, 0, rows);

      for (int row = 0; row < rows; row++) {
        int offset = rows + row;
        add(url, Map.of("format", "debezium", "skip", "0:0-" + (offset - 1)));
        database.sql("UPDATE items SET note = 'seen' WHERE id = " + row);
        assertThatThrownBy(() -> syncAt(offset + 1))
            .hasMessageContaining("unchanged column '%s'", columns.get(row));
      }
    }
  }

  @Test
  void aNullThatMayStandForAnUnchangedArrayStopsTheSource(
      @TempDir Path databaseHome, @TempDir Path kafkaHome, @TempDir Path connectHome)
      throws Exception {
    try (var postgres = new PostgresServer(databaseHome);
        var broker = new KafkaBroker(kafkaHome);
        var store = new Library(folder);
        var connect = new Connect(connectHome)) {
      database = postgres;
      kafka = broker;
      library = store;
      library.deploy(
          "items",
          (pipeline, books) ->
              pipeline.output(
                  "items", pipeline.input(Input.of("items", Scored.class, "id")), "id"));
      String url = kafka.create(TOPIC, 1);
      add(url, Map.of("format", "debezium"));
      database.sql(
          """
          CREATE TABLE items (id bigint PRIMARY KEY, shop int NOT NULL, note text,
            scores float8[], CONSTRAINT wide UNIQUE (id, shop));
          ALTER TABLE items ALTER scores SET STORAGE EXTERNAL;
          INSERT INTO items SELECT 1, 1, 'new', array_agg(i + 0.5) FROM generate_series(1, 3000) i""");
      connect.snapshot("first");
      kafka.awaitEnd(TOPIC, 0, 1);
      database.sql(
          """
          INSERT INTO items VALUES (2, 1, 'new', NULL);
          ALTER TABLE items REPLICA IDENTITY FULL;
          UPDATE items SET note = 'full'""");
      syncAt(4);

      database.sql(
          """
          ALTER TABLE items REPLICA IDENTITY DEFAULT;
          UPDATE items SET note = 'default' WHERE id = 1;
          UPDATE items SET id = 3 WHERE id = 1;
          ALTER TABLE items REPLICA IDENTITY USING INDEX wide;
          UPDATE items SET shop = 2 WHERE id = 3""");
      for (int offset : List.of(4, 7, 8)) {
        add(url, Map.of("format", "debezium", "skip", "0:0-" + (offset - 1)));
        assertThatThrownBy(() -> syncAt(9))
            .hasMessageContainingAll("offset " + offset, "'scores'", "REPLICA IDENTITY FULL");
      }

      database.sql("ALTER TABLE items REPLICA IDENTITY FULL");
      connect.kill();
      connect.snapshot("second");
      kafka.awaitEnd(TOPIC, 0, 11);
      database.sql("UPDATE items SET id = 4 WHERE id = 3; UPDATE items SET id = 5 WHERE id = 2");
      var options =
          new HashMap<>(Map.of("format", "debezium", "partial_updates", "skip", "nulls", "take"));
      add(url, options);
      assertThatThrownBy(() -> syncAt(17)).hasMessageContainingAll("offset 8", "old row");
      options.put("skip", "0:8");
      add(url, options);
      options.put("snapshots", snapshotThatStops(17));
      add(url, options);
      syncAt(17);
      library.service.run(Mode.AUTO, status -> {});
      assertThat(library.export().get("items"))
          .hasSize(2)
          .containsExactlyInAnyOrderElementsOf(
              database.rows("(SELECT id, note, scores FROM items)"));
    }
  }

  @ParameterizedTest
  @CsvSource({"base64", "bytes"})
  void soDoesOneThatMayStandForAnUnchangedScalar(
      String binaryMode,
      @TempDir Path databaseHome,
      @TempDir Path kafkaHome,
      @TempDir Path connectHome)
      throws Exception {
    try (var postgres = new PostgresServer(databaseHome);
        var broker = new KafkaBroker(kafkaHome);
        var store = new Library(folder);
        var connect = new Connect(connectHome)) {
      database = postgres;
      kafka = broker;
      library = store;
      library.deploy(
          "items",
          (pipeline, books) ->
              pipeline.output(
                  "items", pipeline.input(Input.of("items", Scalars.class, "id")), "id"));
      String url = kafka.create(TOPIC, 1);
      var options = new HashMap<>(Map.of("format", "debezium", "binary.handling.mode", binaryMode));
      add(url, options);
      database.sql(
          """
          CREATE TABLE items (id bigint PRIMARY KEY, note text, bits varbit, amount numeric(1000),
            blob bytea, price numeric(20, 2), flags bit(8));
          ALTER TABLE items ALTER note SET STORAGE PLAIN, ALTER bits SET STORAGE EXTERNAL,
            ALTER amount SET STORAGE EXTERNAL, ALTER blob SET STORAGE EXTERNAL;
          INSERT INTO items (id, bits) VALUES (0, repeat('1', 90000)::varbit);
          INSERT INTO items (id, note, amount) VALUES (1, repeat('x', 3000), repeat('7', 90)::numeric);
          INSERT INTO items (id, blob) VALUES (2, repeat('x', 9000)::bytea);
          INSERT INTO items VALUES (3, '', '101', 1, 'x', NULL, NULL)""");
      connect.snapshot("first", "binary.handling.mode=" + binaryMode);
      kafka.awaitEnd(TOPIC, 0, 4);
      // True nulls pass.
      database.sql(
          """
          ALTER TABLE items REPLICA IDENTITY FULL;
          UPDATE items SET note = 'seen' WHERE id = 3;
          ALTER TABLE items REPLICA IDENTITY DEFAULT""");
      syncAt(5);

      List<String> columns = List.of("bits", "amount", "blob");
      SoftAssertions each = new SoftAssertions();
      for (int row = 0; row < columns.size(); row++) {
        int offset = 5 + row;
        options.put("skip", "0:0-" + (offset - 1));
        add(url, options);
        String others =
            row == 0
                ? "amount = 1, blob = 'x'"
                : row == 1 ? "bits = '1', blob = 'x'" : "bits = '1', amount = 1";
        database.sql(
            "UPDATE items SET %s, price = 1, flags = 1::bit(8), note = coalesce(note, '') WHERE id = %d"
                .formatted(others, row));
        each.assertThat(catchThrowable(() -> syncAt(offset + 1)))
            .as(columns.get(row))
            .hasMessageContainingAll(
                "offset " + offset, "'" + columns.get(row) + "'", "REPLICA IDENTITY FULL")
            .hasMessageNotContaining("skip=");
      }
      // Each change of a key is a delete, a tombstone and a create.
      for (int row : List.of(0, 2)) {
        int offset = row == 0 ? 10 : 13;
        options.put("skip", "0:0-" + (offset - 1));
        add(url, options);
        database.sql("UPDATE items SET id = id + 10 WHERE id = " + row);
        each.assertThat(catchThrowable(() -> syncAt(offset + 1)))
            .hasMessageContainingAll(
                "offset " + offset, "'" + columns.get(row) + "'", "REPLICA IDENTITY FULL");
      }
      each.assertAll();
    }
  }

  @Test
  @ExpectedToFail(
      value = "PostgreSQL logs no row of a partition that is dropped",
      withExceptions = AssertionError.class)
  void theRowsOfADroppedPartitionLeaveTheInput(
      @TempDir Path databaseHome, @TempDir Path kafkaHome, @TempDir Path connectHome)
      throws Exception {
    compareAfter("DROP TABLE one", databaseHome, kafkaHome, connectHome);
  }

  @Test
  @ExpectedToFail(
      value = "PostgreSQL logs no row that an ALTER TABLE rewrites",
      withExceptions = AssertionError.class)
  void aRewrittenValueReachesTheInput(
      @TempDir Path databaseHome, @TempDir Path kafkaHome, @TempDir Path connectHome)
      throws Exception {
    compareAfter(
        "ALTER TABLE items ALTER n TYPE bigint USING n * 100",
        databaseHome,
        kafkaHome,
        connectHome);
  }

  private void compareAfter(String statement, Path databaseHome, Path kafkaHome, Path connectHome)
      throws Exception {
    try (var postgres = new PostgresServer(databaseHome);
        var broker = new KafkaBroker(kafkaHome);
        var store = new Library(folder);
        var connect = new Connect(connectHome)) {
      database = postgres;
      kafka = broker;
      library = store;
      library.deploy(
          "items",
          (pipeline, books) ->
              pipeline.output(
                  "items", pipeline.input(Input.of("items", Counted.class, "id")), "id"));
      add(kafka.create(TOPIC, 1), Map.of("format", "debezium"));
      database.sql(
          """
          CREATE TABLE items (id bigint PRIMARY KEY, n bigint NOT NULL, note text) PARTITION BY LIST (id);
          CREATE TABLE one PARTITION OF items FOR VALUES IN (1);
          CREATE TABLE rest PARTITION OF items DEFAULT;
          INSERT INTO items VALUES (1, 1, 'old')""");
      connect.snapshot(
          "first",
          "table.include.list=public.items",
          "publication.autocreate.mode=filtered",
          "publish.via.partition.root=true");
      syncAt(1);
      database.sql(statement + "; INSERT INTO items VALUES (2, 2, 'new')");
      syncAt(2);
      library.service.run(Mode.AUTO, status -> {});
      assertThat(library.export().get("items")).isEqualTo(database.rows("(SELECT * FROM items)"));
    }
  }

  private static String anyStatement(Random random, boolean changesKey) {
    int id = random.nextInt(6);
    int other = random.nextInt(6);
    return switch (changesKey ? 4 : random.nextInt(4)) {
      case 0 -> "DELETE FROM items WHERE id = " + id;
      case 1 -> "UPDATE items SET n = n + 1, note = NULL WHERE id = " + id;
      case 4 ->
          "UPDATE items SET id = %d WHERE id = %d AND %1$d NOT IN (SELECT id FROM items)"
              .formatted(other, id);
      default -> "SELECT put(%d)".formatted(id);
    };
  }

  /** Fails if the source stops, and runs into the test's timeout if the rows stay different. */
  private void awaitTheTable() throws Exception {
    var table = Set.copyOf(database.rows("(SELECT id, n, note FROM items)"));
    do {
      Thread.sleep(200);
      syncAt(0);
      library.service.run(Mode.AUTO, status -> {});
    } while (!table.equals(Set.copyOf(library.export().getOrDefault("items", List.of()))));
  }

  private void add(String url, Map<String, String> given) {
    Map<String, String> options = new HashMap<>(given);
    options.putAll(Map.of("settings", KafkaBroker.DEBEZIUM_SETTINGS, "time.zone", "UTC"));
    library.service.removeConnector(ConnectorSpec.Kind.SOURCE, "in");
    library.service.addConnector(
        new ConnectorSpec(
            ConnectorSpec.Kind.SOURCE, "in", url, List.of("items"), Map.of(), options),
        null);
  }

  private void syncAt(long offset) throws Exception {
    kafka.awaitEnd(TOPIC, 0, offset);
    library.service.syncConnector(ConnectorSpec.Kind.SOURCE, "in", Resume.NONE);
  }

  private String snapshotThatStops(long offset) {
    Throwable stop = catchThrowable(() -> syncAt(offset));
    assertThat(stop).hasMessageContaining("begins a new snapshot");
    return stop.getMessage().replaceFirst("(?s).*snapshots=(\\d+).*", "$1");
  }

  private void compareAt(long offset) throws Exception {
    syncAt(offset);
    library.service.run(Mode.AUTO, status -> {});
    List<JsonNode> table =
        database.rows(
            """
            (SELECT id, body, price, ratio, day, replace(at || 'Z', ' ', 'T') AS at, days, size, note,
              replace((zoned AT TIME ZONE 'UTC') || 'Z', ' ', 'T') AS zoned FROM items)""");
    assertThat(library.export().get("items"))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(table);
  }

  private final class Connect extends ServerProcess {
    Connect(Path home) throws IOException {
      super(home);
    }

    /** Starts a connector of a new name, which begins with a snapshot. */
    void snapshot(String name, String... settings) throws Exception {
      Files.writeString(
          folder.resolve("worker.properties"),
          """
          bootstrap.servers=%s
          listeners=http://127.0.0.1:%d
          key.converter=org.apache.kafka.connect.json.JsonConverter
          value.converter=org.apache.kafka.connect.json.JsonConverter
          value.converter.replace.null.with.default=false
          offset.storage.file.filename=offsets
          plugin.discovery=service_load
          producer.enable.metrics.push=false
          """
              .formatted(kafka.address(), port));
      Files.writeString(
          folder.resolve("connector.properties"),
          """
          name=%s
          slot.name=%1$s
          connector.class=io.debezium.connector.postgresql.PostgresConnector
          plugin.name=pgoutput
          topic.prefix=shop
          skipped.operations=none
          database.hostname=127.0.0.1
          database.port=%d
          database.user=test
          database.password=%s
          database.dbname=postgres
          %s
          """
              .formatted(
                  name, database.port, PostgresServer.PASSWORD, String.join("\n", settings)));
      start();
    }

    @Override
    List<String> command() {
      return java(
          "org.apache.kafka.connect.cli.ConnectStandalone",
          "worker.properties",
          "connector.properties");
    }

    @Override
    void probe() throws IOException {
      URI.create("http://127.0.0.1:" + port + "/health").toURL().openStream().close();
    }
  }
}
