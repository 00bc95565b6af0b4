package dev.deltaforge.connectors;

import static dev.deltaforge.protocol.ConnectorSpec.Kind.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Resume;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An input equals Spark's own reading of a table that Spark changes, or its source stops. */
@Tag("long")
@Timeout(value = 1800, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IcebergSourceIT {
  record Page(String url, long n, String site, String html, List<String> tags) {}

  record Note(long id, Optional<String> text) {}

  record Place(Optional<String> city, Optional<Long> zip) {}

  record Nested(long id, Place place, List<Place> stops, Map<String, Place> named) {}

  record Typed(LocalDate day, BigDecimal price, Instant at, String shop, long id, double wide) {}

  @TempDir static Path home;
  private static SparkSql spark;

  @TempDir Path folder;
  private final String name = "t" + UUID.randomUUID().toString().replace("-", "");
  private Library library;

  @BeforeAll
  static void start() throws Exception {
    spark = new SparkSql(home, home.resolve("lake"));
  }

  @AfterAll
  static void stop() {
    Optional.ofNullable(spark).ifPresent(SparkSql::close);
  }

  @BeforeEach
  void open() {
    library = new Library(folder);
  }

  @AfterEach
  void close() {
    library.close();
  }

  @Test
  void theInputEqualsSparksReadingThroughRandomCommits() throws IOException {
    var commits = new RandomCommits(spark, "folder.db." + name, 1);
    follow(Page.class, "url");
    var random = new Random(2);
    int count = Integer.getInteger("commits", 300);
    for (int i = 1; i <= count; i++) {
      if (i == count / 2) {
        commits.upgrade();
      }
      commits.commit();
      if (random.nextBoolean() || i == count) {
        compare("*");
      }
    }
    assertThat(sql("SELECT DISTINCT concat(content, file_format) kind FROM $t.all_delete_files"))
        .extracting(it -> it.get("kind").asText())
        .containsExactlyInAnyOrder("1PARQUET", "1PUFFIN", "2PARQUET");
  }

  @Test
  void columnsAreFoundByIdThroughRenamesDropsAndWidening() throws IOException {
    sql("CREATE TABLE $t (id int, text string, other string, deleted boolean) USING iceberg");
    sql("INSERT INTO $t VALUES (1, 'a', 'x', true), (2, 'b', 'y', false)");
    follow(Note.class, "id");
    compare("id, text");

    sql("ALTER TABLE $t RENAME COLUMN text TO former");
    assertStops("has a field 'text', but the table has only [id, former, other, deleted]");
    sql("ALTER TABLE $t RENAME COLUMN other TO text");
    compare("id, text");

    sql("ALTER TABLE $t DROP COLUMN text");
    sql("ALTER TABLE $t ADD COLUMN text string");
    sql("ALTER TABLE $t ALTER COLUMN id TYPE bigint");
    sql("INSERT INTO $t (id, text) VALUES (5000000000, 'c')");
    compare("id, text");

    sql("INSERT INTO $t (id, text) VALUES (2, 'again')");
    assertStops("two rows with the key [2]");
  }

  @Test
  void nestedFieldsAreFoundById() throws IOException {
    sql(
        "CREATE TABLE $t (id bigint, place $p, stops array<$p>, named map<string, $p>) USING iceberg"
            .replace("$p", "struct<town: string, city: string, zip: bigint>"));
    sql(
        "INSERT INTO $t VALUES (1, $p, array($p), map('k', $p))"
            .replace("$p", "named_struct('town', 'Ulm', 'city', 'wrong', 'zip', 7L)"));
    for (String parent : List.of("place", "stops.element", "named.value")) {
      sql("ALTER TABLE $t DROP COLUMN %s.city".formatted(parent));
      sql("ALTER TABLE $t RENAME COLUMN %s.town TO city".formatted(parent));
    }
    follow(Nested.class, "id");
    compare("*");
  }

  @Test
  void importedFilesGetTheirPartitionValuesAndCanBeDeletedFrom() throws IOException {
    String columns = "price decimal(9,2), at timestamp, id bigint, wide float, day date, shop string";
    sql("CREATE TABLE %s (%s) USING parquet PARTITIONED BY (day, shop)".formatted(name, columns));
    sql(
        """
        INSERT INTO %s SELECT /*+ COALESCE(1) */ 1.25, timestamp'2026-01-02 03:04:05.678', id, 1.5, date'2026-05-06',
        IF(id < 3, 'NULL', 'a/b c') FROM range(6)"""
            .formatted(name));
    sql(
        "CREATE TABLE $t (%s) USING iceberg PARTITIONED BY (day, shop) TBLPROPERTIES ('write.delete.mode'='merge-on-read')"
            .formatted(columns));
    sql("CALL folder.system.add_files('$t', 'spark_catalog.default.%s')".formatted(name));
    follow(Typed.class, "day", "price", "at", "shop", "id");
    compare("*");

    sql("DELETE FROM $t WHERE id IN (1, 4)");
    sql("ALTER TABLE $t ALTER COLUMN price TYPE decimal(30,2)");
    compare("*");

    sql("INSERT INTO $t SELECT * FROM $t WHERE id = 5");
    assertStops("two rows with the key [2026-05-06, 1.25, 2026-01-02T03:04:05.678Z, a/b c, 5]");
  }

  @Test
  void aRepeatedKeyStopsTheSourceUntilTheTableIsCorrected() throws IOException {
    notes("(1, 'a'), (2, 'b'), (2, 'c')");
    assertStops("two rows with the key [2]");
    sql("DELETE FROM $t WHERE text = 'c'");
    compare("*");

    sql("INSERT INTO $t VALUES (1, 'd'), (9, 'e')");
    assertStops("two rows with the key [1]");
    sql("DELETE FROM $t WHERE text = 'd'");
    compare("*");
  }

  @Test
  void aBatchOpensNoFileThatItsChangeCannotConcern() throws IOException {
    notes("(1, 'a'), (2, 'b')");
    compare("*");
    List<JsonNode> files = sql("SELECT file_path FROM $t.files");
    sql("INSERT INTO $t VALUES (3, 'c'), (4, 'd')");
    for (JsonNode file : files) {
      Files.delete(Path.of(file.get("file_path").asText()));
    }

    assertThat(synced(Resume.NONE)).hasSize(4);
  }

  @Test
  void anExpiredSnapshotNeedsAReload() throws IOException {
    notes("(1, 'a'), (2, 'b')");
    compare("*");
    sql("DELETE FROM $t WHERE id = 1");
    sql("CALL folder.system.expire_snapshots('$t', timestamp'2999-01-01')");

    assertStops("no longer has the snapshot");

    assertThat(synced(Resume.RELOAD)).isEqualTo(sql("SELECT * FROM $t")).hasSize(1);
  }

  @Test
  void aTableThatWasMadeAgainNeedsAReloadEvenIfItIsEmpty() throws IOException {
    notes("(1, 'a')");
    compare("*");
    sql("DROP TABLE $t");
    assertStops("There is no Iceberg table db." + name);
    sql("CREATE TABLE $t (id bigint, text string) USING iceberg");
    assertStops("dropped and made again");

    assertThat(synced(Resume.RELOAD)).isEmpty();

    sql("INSERT INTO $t VALUES (7, 'z')");
    compare("*");
  }

  @Test
  void aReplayTakesAgainWhatARollbackUndid() throws IOException {
    notes("(1, 'a'), (2, 'b')");
    compare("*");
    long version = library.store.head().number();
    sql("DELETE FROM $t WHERE id = 1");
    compare("*");
    library.store.rollBack("undo", version, true);
    assertStops("--replay");

    assertThat(synced(Resume.REPLAY)).isEqualTo(sql("SELECT * FROM $t")).hasSize(1);
  }

  @Test
  void aNewFieldOfTheInputIsFilledInForAllRows() throws IOException {
    sql("CREATE TABLE $t (id string, text string, year bigint) USING iceberg");
    sql("INSERT INTO $t VALUES ('a', 'x', 1999)");
    library.deployBooksOf("String id, String text");
    add("iceberg:%s#db.%s".formatted(home.resolve("lake"), name));
    compare("id, text");

    library.deployBooksOf("String id, String text, java.util.Optional<Long> year");

    compare("*");
  }

  @Test
  void otherFileFormatsAndUnfitInputsAreRefusedByName() throws IOException {
    sql("CREATE TABLE $t (id double, text string) USING iceberg TBLPROPERTIES ('write.format.default'='orc')");
    follow(Note.class, "id");
    assertStops("key 'id', whose column is of the type double");
    sql("ALTER TABLE $t DROP COLUMN id");
    sql("ALTER TABLE $t ADD COLUMN id bigint");
    sql("INSERT INTO $t VALUES ('a', 1)");
    assertStops("is ORC, and only Parquet is read");
    library.service.removeConnector(SOURCE, "in");
    assertThatThrownBy(() -> add("iceberg:/lake#table")).hasMessageContaining("#NAMESPACE.TABLE");
  }

  @Test
  void theSinksTablesAreFollowedThroughARestCatalog() throws Exception {
    try (var catalog = new IcebergCatalog(Files.createDirectory(folder.resolve("catalog")));
        var upstream = new Library(Files.createDirectory(folder.resolve("upstream")))) {
      upstream.service.addConnector(ConnectorSpec.sink("lake", catalog.url(catalog.port)), null);
      add(catalog.url(catalog.port) + "#deltaforge.books");
      for (int round = 0; round < 12; round++) {
        upstream.publish("a", "text " + round, "k" + round, "new", "k" + (round - 3), null);
        upstream.sync("lake", false, null);

        assertThat(synced(Resume.NONE))
            .containsExactlyInAnyOrderElementsOf(upstream.export().get("books"));
      }
    }
  }

  private void notes(String rows) throws IOException {
    sql("CREATE TABLE $t (id bigint, text string) USING iceberg");
    sql("INSERT INTO $t VALUES " + rows);
    follow(Note.class, "id");
  }

  private <T extends Record> void follow(Class<T> type, String... key) {
    library.deploy(Input.of("books", type, key));
    add("iceberg:%s#db.%s".formatted(home.resolve("lake"), name));
  }

  private void add(String url) {
    library.service.addConnector(ConnectorSpec.source("in", url), null);
  }

  private List<JsonNode> sql(String statement) throws IOException {
    return spark.sql(statement.replace("$t", "folder.db." + name));
  }

  private void compare(String columns) throws IOException {
    assertThat(synced(Resume.NONE))
        .containsExactlyInAnyOrderElementsOf(sql("SELECT %s FROM $t".formatted(columns)));
  }

  private List<JsonNode> synced(Resume choice) throws IOException {
    library.service.syncConnector(SOURCE, "in", choice);
    library.service.run(Mode.AUTO, status -> {});
    List<JsonNode> rows = library.export().get("books");
    rows.forEach(row -> ((ObjectNode) row).removeNulls());
    return rows;
  }

  private void assertStops(String reason) {
    assertThatThrownBy(() -> library.service.syncConnector(SOURCE, "in", Resume.NONE))
        .hasMessageContaining(reason);
  }
}
