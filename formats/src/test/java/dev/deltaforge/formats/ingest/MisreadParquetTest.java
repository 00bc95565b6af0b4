package dev.deltaforge.formats.ingest;

import static dev.deltaforge.errors.ErrorCode.BAD_INPUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.input.Input;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sound Parquet whose columns do not quite mean what the input's fields do. */
class MisreadParquetTest extends SiteTest {
  record Address(String city, Optional<String> zipCode) {}

  record Row(long id, Optional<Address> home, Optional<List<Address>> former) {}

  private static final Input<Row> ROWS = Input.of("rows", Row.class, "id");

  @BeforeEach
  @Override
  protected void open(@TempDir Path folder) {
    site = new Site(folder, ROWS, "id");
  }

  @Test
  void aFloatFillsAWholeNumberOnlyWhileItHasAllItsDigits() throws Exception {
    save("select 20000001::float as id");
    assertRefused(() -> site.submit("a.parquet"), BAD_INPUT, "'id'", "lost digits");

    save("select 16777215::float as id");
    site.submit("a.parquet");
    assertThat(site.records().at("/0/id").asLong()).isEqualTo(16777215);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"{city: 'a', %s: 'b'} as home", "[{city: 'a', %s: 'b'}] as former"})
  void aMissingOptionalColumnIsReportedAtAnyDepth(String column) throws Exception {
    save("select 1 as id, " + column.formatted("zip_code"));
    assertThat(site.submit("a.parquet").warnings()).anyMatch(it -> it.text().contains("zipCode"));

    save("select 1 as id, " + column.formatted("zipcode"));
    assertThat(site.submit("a.parquet").warnings()).noneMatch(it -> it.text().contains("zipCode"));
  }

  @ParameterizedTest
  @CsvSource({"qq, id", "zzzz, city"})
  void aColumnThatIsNamedTwiceIsNamed(String written, String name) throws Exception {
    Path file = save("select 1 as id, 2 as qq, {city: 'a', zzzz: 'b'} as home");
    Files.writeString(file, Files.readString(file, ISO_8859_1).replace(written, name), ISO_8859_1);

    assertRefused(() -> site.submit("a.parquet"), BAD_INPUT, "'" + name + "' twice");
  }

  @Test
  void anOrderValueMayBeALargeDouble() throws Exception {
    Path file =
        save(
            """
            select id, deleted, seq::double as seq
            from (values (1, false, 1760000001), (1, true, 1760000000)) t(id, deleted, seq)""");
    try (Site ordered = new Site(site.folder.resolve("o"), ROWS.orderedBy("seq"), "id")) {
      ordered.submit(file.toString());
      assertThat(ordered.records()).hasSize(1);
    }
  }

  @Test
  void aChangeFeedIsRefusedButNotADataFileWithItsEmptyColumn() throws Exception {
    save("select 1 as id, 'delete' as _change_type");
    assertRefused(() -> site.submit("a.parquet"), BAD_INPUT, "change feed");

    save("select 1 as id, null::varchar as _change_type");
    site.submit("a.parquet");
    assertThat(site.records()).hasSize(1);
  }

  /** pyarrow wrote these, with a duration in seconds where the file's name says. */
  @ParameterizedTest
  @CsvSource({"took, 'took'", "laps, 'laps.time'", "undeclared,"})
  void aDurationMustBeInMicroseconds(String name, String column) throws Exception {
    record Lap(long time) {}
    record Race(long id, long took, List<Lap> laps) {}
    String file =
        Path.of(getClass().getResource("/durations/" + name + ".parquet").toURI()).toString();
    site.close();
    site = new Site(site.folder.resolve("races"), Input.of("races", Race.class, "id"), "id");
    if (column == null) {
      site.submit(file);
      assertThat(site.records().at("/0/took").asLong()).isEqualTo(90_000_000);
    } else {
      assertRefused(
          () -> site.submit(file), BAD_INPUT, "'" + column + "' is a duration in SECONDS");
    }
  }

  private Path save(String query) throws SQLException {
    Path file = site.folder.resolve("a.parquet");
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
      duck.createStatement().execute("copy (%s) to '%s'".formatted(query, file));
    }
    return file;
  }
}
