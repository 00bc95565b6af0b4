package dev.deltaforge.connectors;

import static dev.deltaforge.protocol.ConnectorSpec.Kind.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.SyncRequest;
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
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An input equals Spark's own reading of a table that Spark changes, or its source stops. */
@Tag("long")
@Timeout(value = 1800, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class LakeSourceContract {
  record Page(String url, long n, String site, String html, List<String> tags) {}

  record Note(long id, Optional<String> text) {}

  record Place(Optional<String> city, Optional<Long> zip) {}

  record Nested(long id, Place place, List<Place> stops, Map<String, Place> named) {}

  record Typed(LocalDate day, BigDecimal price, Instant at, String shop, long id, double wide) {}

  Path home;
  SparkSql spark;

  @TempDir Path folder;
  String name;
  Library library;

  /** Returns what follows USING in a table's definition. */
  abstract String format();

  /** Returns this test's table, as Spark names it. */
  abstract String table();

  abstract String url();

  abstract SparkSql startSpark() throws Exception;

  @BeforeAll
  void start(@TempDir Path shared) throws Exception {
    home = shared;
    spark = startSpark();
  }

  @AfterAll
  void stop() {
    Optional.ofNullable(spark).ifPresent(SparkSql::close);
  }

  @BeforeEach
  void open() {
    name = "t" + UUID.randomUUID().toString().replace("-", "");
    library = new Library(folder);
  }

  @AfterEach
  void close() {
    library.close();
  }

  /** Compares about every other commit, so that some batches span several. */
  void compareThrough(RandomCommits commits) throws IOException {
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
  }

  @Test
  void nestedFieldsAreFoundById() throws IOException {
    sql(
        "CREATE TABLE $t (id bigint, place $p, stops array<$p>, named map<string, $p>) USING $f"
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
    List<JsonNode> files = sql("SELECT DISTINCT input_file_name() file FROM $t");
    assertThat(files).isNotEmpty();
    sql("INSERT INTO $t VALUES (3, 'c'), (4, 'd')");
    for (JsonNode file : files) {
      Files.delete(Path.of(file.get("file").asText().replaceFirst("^file:/+", "/")));
    }

    assertThat(synced(Resume.NONE)).hasSize(4);
  }

  @Test
  void aTableThatWasMadeAgainNeedsAReloadEvenIfItIsEmpty() throws IOException {
    notes("(1, 'a')");
    compare("*");
    sql("DROP TABLE $t");
    assertStops("There is no ");
    sql("CREATE TABLE $t (id bigint, text string) USING $f");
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
    assertThatThrownBy(() -> synced(Resume.SKIP)).hasMessageContaining("cannot skip");

    assertThat(synced(Resume.REPLAY)).isEqualTo(sql("SELECT * FROM $t")).hasSize(1);
  }

  @Test
  void aNewFieldOfTheInputIsFilledInForAllRows() throws IOException {
    sql("CREATE TABLE $t (id string, text string, year bigint) USING $f");
    sql("INSERT INTO $t VALUES ('a', 'x', 1999)");
    library.deployBooksOf("String id, String text");
    add(url());
    compare("id, text");

    library.deployBooksOf("String id, String text, java.util.Optional<Long> year");
    assertThat(library.service.buildDeployment(status -> {})).isPresent();

    compare("*");
  }

  @Test
  void aFirstLoadIntoAnInputWithRecordsAsksForAReload() throws IOException {
    library.publish("gone", "x");
    sql("CREATE TABLE $t (id string, text string) USING $f");
    sql("INSERT INTO $t VALUES ('a', 'x')");
    add(url());
    assertStops("`source sync --reload` makes the input equal");

    var reload = SyncRequest.of(Resume.RELOAD).confirming(SyncRequest.Consent.OVERWRITE);
    library.service.syncConnector(SOURCE, "in", reload);

    compare("*");
  }

  @Test
  void neitherARewriteNorANewFieldEndsAQuarantine() throws IOException {
    sql("CREATE TABLE $t (id string, text string, year bigint) USING $f");
    sql("INSERT INTO $t VALUES ('a', 'x', 1), ('b', 'x', 2), ('c', 'x', 3)");
    library.deployBooksOf("String id, String text");
    add(url());
    compare("id, text");
    library.service.quarantine(QuarantineRequest.of("books", List.of("a")));
    library.service.run(Mode.AUTO, status -> {});

    sql("INSERT OVERWRITE $t SELECT * FROM $t WHERE id != 'c'");
    assertThat(synced(Resume.NONE)).isEqualTo(sql("SELECT id, text FROM $t WHERE id = 'b'"));

    library.deployBooksOf("String id, String text, java.util.Optional<Long> year");
    assertStops("quarantined by hand");
  }

  /** Writes the one file of a folder of notes, by a name that the caller chooses. */
  void export(String rows, Path file) throws IOException {
    Path out = folder.resolve("out");
    sql(
        "INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT /*+ COALESCE(1) */ %s"
            .formatted(out, rows));
    Files.createDirectories(file.getParent());
    try (var written = Files.newDirectoryStream(out, "part-*.parquet")) {
      Files.write(file, Files.readAllBytes(written.iterator().next()));
    }
  }

  void notes(String rows) throws IOException {
    sql("CREATE TABLE $t (id bigint, text string) USING $f");
    sql("INSERT INTO $t VALUES " + rows);
    follow(Note.class, "id");
  }

  <T extends Record> void follow(Class<T> type, String... key) {
    library.deploy(Input.of("books", type, key));
    add(url());
  }

  void add(String url) {
    library.service.addConnector(ConnectorSpec.source("in", url), null);
  }

  List<JsonNode> sql(String statement) throws IOException {
    return spark.sql(statement.replace("$t", table()).replace("$f", format()));
  }

  void compare(String columns) throws IOException {
    assertThat(synced(Resume.NONE))
        .containsExactlyInAnyOrderElementsOf(sql("SELECT %s FROM $t".formatted(columns)));
  }

  List<JsonNode> synced(Resume choice) throws IOException {
    library.service.syncConnector(SOURCE, "in", choice);
    library.service.run(Mode.AUTO, status -> {});
    List<JsonNode> rows = library.export().get("books");
    rows.forEach(row -> ((ObjectNode) row).removeNulls());
    return rows;
  }

  void assertStops(String reason) {
    assertThatThrownBy(() -> library.service.syncConnector(SOURCE, "in", Resume.NONE))
        .hasMessageContaining(reason);
  }
}
