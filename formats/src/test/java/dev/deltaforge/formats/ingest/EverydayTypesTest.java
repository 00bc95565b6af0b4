package dev.deltaforge.formats.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.formats.export.Exporter;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.read.TableReader;
import dev.deltaforge.store.read.TableReader.RowQuery;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Dates, instants, UUIDs, floats, bytes, sets and maps, on their way into a store and out. */
class EverydayTypesTest {
  record Slot(DayOfWeek day, @Descending int hour) {}

  record Visit(
      UUID id,
      @Descending LocalDate day,
      Instant at,
      float score,
      @Descending byte[] body,
      Set<String> tags,
      Map<Integer, Optional<byte[]>> parts,
      @Descending Optional<Map<Slot, List<Set<LocalDate>>>> slots) {}

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Input<Visit> VISITS = Input.of("visits", Visit.class, "id", "day");

  private static final String SHOWN =
      """
      {"id":"f23e4567-e89b-12d3-a456-426614174000","day":"2027-01-31",\
      "at":"2027-01-31T09:30:00.500Z","score":0.1,"body":"AAH/","tags":["a","b"],\
      "parts":{"-1":null,"2":"/w==","10":""},\
      "slots":[{"key":{"day":"MONDAY","hour":9},"value":[["1969-12-31","2027-01-01"]]},\
      {"key":{"day":"MONDAY","hour":8},"value":[]}]}""";

  @TempDir Path folder;
  private Site site;

  @BeforeEach
  void open() {
    site = new Site(folder.resolve("site"), VISITS, "id");
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void equalValuesAreOneRecordHoweverTheyAreWritten() throws IOException {
    site.file("plain", SHOWN);
    site.file(
        "other",
        """
        {"id":"F23E4567-E89B-12D3-A456-426614174000","day":"2027-01-31",\
        "at":"2027-01-31T11:00:00.500000+01:30","score":1.00000001e-1,"body":"AAH\\/",\
        "tags":["b","a","\\u0062"],"parts":{"10":"AAAA","2":"/w","-1":null,"10":""},\
        "slots":[{"value":[],"key":{"day":"MONDAY","hour":8}},\
        {"key":{"day":"MONDAY","hour":9},"value":[["2027-01-01","1969-12-31","2027-01-01"]]}]}""");
    Submission same = Submission.fresh();

    site.submit(same, "other");

    assertThat(site.submit(same, "plain").duplicate()).isTrue();
    assertThat(site.records().toString()).isEqualTo("[" + SHOWN + "]");
  }

  @Test
  void aValueThatDoesNotFitIsNamedWithAnExample() throws IOException {
    String[][] cases = {
      {"id", "\"1-2-3-4-5\"", "\"id\" that is not a UUID such as"},
      {"day", "\"2027-02-30\"", "\"day\" that is not a date such as"},
      {"at", "\"2027-01-31T09:30:00\"", "\"at\" that is not a time with an offset"},
      {"at", "1800000000", "\"at\" that is not a time with an offset"},
      {"score", "\"1f\"", "\"score\" that is not a number"},
      {"body", "\"a b\"", "\"body\" that is not a string in Base64"},
      {"tags", "[null]", "\"tags\" that is not a string"},
      {"parts", "{\"1.5\":null}", "\"parts.key\" that is not a 32-bit integer"},
      {"parts", "{\"4294967296\":null}", "\"parts.key\" that is not a 32-bit integer"},
      {"parts", "{\"1\":2}", "\"parts.value\" that is not a string in Base64"},
      {"slots", "{}", "\"slots\" that is not a list of keys and values"}
    };
    for (String[] bad : cases) {
      site.file("bad", shownWith(bad[0], bad[1]));

      assertThatThrownBy(() -> site.submit("bad")).hasMessageContaining(bad[2]);
    }
  }

  @Test
  void duckDbReadsTheRealTypes() throws Exception {
    site.file("one", SHOWN);
    site.submit("one");
    site.records();
    String files = "'" + exportParquet(1).resolve("*.parquet") + "'";

    assertThat(query("select column_type from (describe from " + files + ")"))
        .containsExactly(
            "UUID",
            "DATE",
            "TIMESTAMP WITH TIME ZONE",
            "FLOAT",
            "BLOB",
            "VARCHAR[]",
            "MAP(INTEGER, BLOB)",
            "MAP(STRUCT(\"day\" VARCHAR, \"hour\" INTEGER), DATE[][])");
    assertThat(
            query(
                """
                select concat_ws(' ', id, day, epoch_ms("at"), score, hex(body), tags,
                  map_keys(parts), hex(parts[2]), map_values(slots)) from """
                    + " "
                    + files))
        .containsExactly(
            "f23e4567-e89b-12d3-a456-426614174000 2027-01-31 1801387800500 0.1 0001FF [a, b]"
                + " [-1, 2, 10] FF [[[1969-12-31, 2027-01-01]], []]");
  }

  @Test
  void whatDuckDbWritesMeansWhatItsJsonDoes() throws Exception {
    site.file("one", SHOWN);
    for (String time : List.of("timestamptz", "timestamp_ms", "timestamp_ns")) {
      query(
          """
          copy (select uuid 'f23e4567-e89b-12d3-a456-426614174000' as id, date '2027-01-31' as day,
            '2027-01-31 09:30:00.5+00'::%s as "at", 0.1::float as score,
            '\\x00\\x01\\xFF'::blob as body, ['b', 'a', 'b'] as tags,
            map {10: ''::blob, 2: '\\xFF'::blob, -1: null} as parts,
            map([{day: 'MONDAY', hour: 8}, {day: 'MONDAY', hour: 9}],
              [[], [[date '2027-01-01', date '1969-12-31']]]) as slots) to '%s'"""
              .formatted(time, site.folder.resolve("one.parquet")));
      Submission same = Submission.fresh();

      site.submit(same, "one.parquet");

      assertThat(site.submit(same, "one").duplicate()).as(time).isTrue();
    }
  }

  @Test
  void randomRecordsComeBackFromEveryKindOfExport() throws IOException {
    Random random = new Random(1);
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < 500; i++) {
      lines.append(anyVisit(random)).append('\n');
    }
    site.file("all", lines.toString());
    site.submit("all");
    assertThat(site.records()).hasSize(500);
    Exporter exporter = new Exporter(site.store, site.runner, site.job);
    exporter.exportInputs(1, List.of("visits"), folder.resolve("input").toString());
    exporter.export(1, List.of("copy"), Format.JSONL, folder.resolve("json").toString());

    for (Path files :
        List.of(folder.resolve("input/visits"), folder.resolve("json/copy"), exportParquet(1))) {
      try (Site copy = new Site(Path.of(files.getParent() + "-copy"), VISITS, "id")) {
        copy.submit(files.toString());
        copy.records();

        assertThat(copy.store.head().tables()).isEqualTo(site.store.head().tables());
      }
    }
  }

  @Test
  void jsonHoldsWhatParquetCannot() throws IOException {
    String[][] cases = {
      {"at", Instant.MAX.truncatedTo(ChronoUnit.MICROS).toString(), "TIMESTAMP(MICROS)"},
      {"at", Instant.MIN.toString(), "TIMESTAMP(MICROS)"},
      {"day", LocalDate.MAX.toString(), "DATE"}
    };
    for (String[] wide : cases) {
      site.file("wide", shownWith(wide[0], '"' + wide[1] + '"'));
      site.submit("wide");

      assertThat(site.records().findValuesAsText(wide[0])).contains(wide[1]);
      assertThatThrownBy(() -> exportParquet(site.store.head().number()))
          .hasMessageContainingAll(wide[2], "Nothing was exported");
      site.file(
          "gone",
          shownWith(wide[0], '"' + wide[1] + '"').replaceFirst("\\{", "{\"deleted\":true,"));
      site.submit("gone");
    }
  }

  @Test
  void parquetTellsAPresentRecordWithoutFieldsFromAnAbsentOne() throws Exception {
    record Mark() {}
    record Marked(long id, Optional<Mark> seen) {}
    site.close();
    site = new Site(folder.resolve("marks"), Input.of("marks", Marked.class, "id"), "id");
    site.file("marks", "{\"id\":1,\"seen\":{}}\n{\"id\":2}");
    site.submit("marks");
    JsonNode sent = site.records();

    site.submit(exportParquet(1).toString());

    assertThat(site.records()).isEqualTo(sent);
  }

  @Test
  void aDecimalOfAThousandDigitsIsTakenInTheFormInWhichItIsShown() throws Exception {
    record Long1000(long id, BigDecimal number) {}
    site.close();
    site = new Site(folder.resolve("long"), Input.of("long", Long1000.class, "id"), "id");
    String line = "{\"id\":1,\"number\":%s}";
    site.file("shown", line.formatted(new BigDecimal("-" + "1".repeat(1000) + "e5")));
    site.file("longer", line.formatted("1".repeat(1001)));

    site.submit("shown");
    assertThatThrownBy(() -> site.submit("longer")).hasMessageContaining("1000 digits");
  }

  @Test
  void parquetRefusesToDropTheDigitsBelowAMicrosecond() throws Exception {
    record Times(long id, Map<Instant, Instant> ends, Instant at) {}
    String line = "{\"id\":1,\"ends\":{\"%s\":\"%2$s\"},\"at\":\"%2$s\"}";
    String fine = "1969-12-31T23:59:59.123456999Z";
    site.close();
    site = new Site(folder.resolve("times"), Input.of("times", Times.class, "id"), "id");
    String coarse = fine.replace("999Z", "Z");
    site.file("values", line.formatted(Instant.EPOCH, coarse));
    site.submit("values");
    assertThat(site.records().findValuesAsText("at")).containsExactly(coarse);

    assertThat(
            query(
                "select epoch_us(\"at\") || ' ' || epoch_us(map_values(ends)[1]) from '%s'"
                    .formatted(exportParquet(1).resolve("*.parquet"))))
        .containsExactly("-876544 -876544");

    site.file("keys", line.formatted(fine, coarse));
    site.submit("keys");
    site.records();
    assertThatThrownBy(() -> exportParquet(2))
        .hasMessageContainingAll(fine, "truncatedTo", "Nothing was exported");

    site.file("fine", line.formatted(Instant.EPOCH, fine));
    site.submit("fine");
    assertThat(site.records().findValuesAsText("at")).containsExactly(fine);
    assertThatThrownBy(() -> exportParquet(3))
        .hasMessageContainingAll(fine, "truncatedTo", "Nothing was exported");
  }

  record Lookup(Key key, long n) {}

  record Key(Instant at, byte[] hash, float f, Set<UUID> ids, Map<Long, LocalDate> days) {}

  @Test
  void aKeyIsFoundHoweverItIsWrittenAndItsRowsComeInPages() throws IOException {
    String ids = "\"%s\",\"%s\"";
    UUID low = new UUID(1, 1);
    UUID high = new UUID(-1, -1);
    String stored =
        """
        {"at":"2027-01-31T09:30:00Z","hash":"//8=","f":"NaN","ids":[%s],\
        "days":{"1":"2027-01-01","2":"2027-01-02"}}"""
            .formatted(ids.formatted(low, high));
    String asked =
        """
        {"at":"2027-01-31T10:30+01:00","hash":"//8","f":"NaN","ids":[%s],\
        "days":{"2":"2027-01-02","1":"2027-01-01"}}"""
            .formatted(ids.formatted(high, low).replace('f', 'F'));
    try (Site keys =
            new Site(folder.resolve("keys"), Input.of("keys", Lookup.class, "key", "n"), "key");
        TableReader tables = new TableReader(keys.store)) {
      String line = "{\"key\":%s,\"n\":%d}\n";
      keys.file(
          "all",
          line.formatted(stored, 1)
              + line.formatted(asked, 2)
              + line.formatted(stored.replace("//8=", "//4="), 3));
      keys.submit("all");
      keys.records();

      List<String> found = new ArrayList<>();
      Optional<String> after = Optional.empty();
      do {
        var page =
            tables.rows(new RowQuery("copy", List.of(asked), OptionalLong.empty(), after, 1));
        JSON.readTree(page.json()).get("rows").forEach(row -> found.add(row + "\n"));
        after = page.next();
      } while (after.isPresent());

      assertThat(found).containsExactly(line.formatted(stored, 1), line.formatted(stored, 2));
    }
  }

  private static JsonNode anyVisit(Random random) {
    ObjectNode visit = JSON.createObjectNode();
    visit.put("id", new UUID(random.nextLong(), random.nextLong()).toString());
    visit.put("day", anyDate(random));
    Instant at = Instant.EPOCH.plus(random.nextLong() >> 2 + random.nextInt(60), ChronoUnit.MICROS);
    visit.put("at", at.atOffset(ZoneOffset.ofHours(random.nextInt(-12, 12))).toString());
    float[] scores = {
      -0f, Float.NaN, Float.NEGATIVE_INFINITY, Float.intBitsToFloat(random.nextInt())
    };
    visit.put("score", scores[Math.min(3, random.nextInt(12))]);
    visit.put("body", anyBytes(random));
    var tags = visit.putArray("tags");
    random.ints(random.nextInt(5), 0, 4).forEach(i -> tags.add("\0é".repeat(i)));
    ObjectNode parts = visit.putObject("parts");
    random
        .ints(random.nextInt(4))
        .forEach(key -> parts.put("" + key, random.nextBoolean() ? null : anyBytes(random)));
    if (random.nextBoolean()) {
      var slots = visit.putArray("slots");
      for (int left = random.nextInt(4); left > 0; left--) {
        ObjectNode entry = slots.addObject();
        entry.putObject("key").put("day", "FRIDAY").put("hour", random.nextInt(3));
        entry.putArray("value").addArray().add(anyDate(random)).add(anyDate(random));
      }
    }
    return visit;
  }

  private static String anyDate(Random random) {
    return LocalDate.ofEpochDay(random.nextInt() >> random.nextInt(32)).toString();
  }

  private static byte[] anyBytes(Random random) {
    byte[] bytes = new byte[random.nextInt(200)];
    random.nextBytes(bytes);
    return bytes;
  }

  private static String shownWith(String field, String value) throws IOException {
    return ((ObjectNode) JSON.readTree(SHOWN)).set(field, JSON.readTree(value)).toString();
  }

  private Path exportParquet(long version) {
    Path out = folder.resolve("parquet" + version);
    new Exporter(site.store, site.runner, site.job)
        .export(version, List.of("copy"), Format.PARQUET, out.toString());
    return out.resolve("copy");
  }

  /** Returns the first column of the result, if there is one. */
  private static List<String> query(String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        var statement = duck.createStatement()) {
      if (statement.execute(sql)) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          values.add(rows.getString(1));
        }
      }
    }
    return values;
  }
}
