package dev.deltaforge.formats.ingest;

import static dev.deltaforge.errors.ErrorCode.BAD_INPUT;
import static dev.deltaforge.errors.ErrorCode.UNAVAILABLE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.Submission;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.metadata.ColumnPath;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetTest extends SiteTest {
  record Item(String name, Optional<Integer> count) {}

  record Order(
      long id,
      boolean paid,
      double weight,
      BigDecimal price,
      BigDecimal total,
      Optional<String> note,
      List<Item> items,
      List<Long> tags,
      String day,
      String at) {}

  private static final Path MAPS = Path.of("/proc/self/maps");

  private static final String ORDERS =
      """
      select i as id, i % 2 = 0 as paid, i / 4 as weight, (i / 100)::decimal(9, 2) as price,
        i::decimal(30, 3) as total, case when i % 3 = 0 then 'é"' || chr(10) || i % 5 end as note,
        [{name: 'a', count: i::int}, {name: 'b', count: null}][1:i % 3] as items, range(i % 4) as tags,
        date '2027-01-04' as day, timestamp '2027-01-04 10:00:00.5' as "at", i = 7 as deleted,
        '\\xFF'::blob as ignored
      from range(5000) t(i)""";

  @ParameterizedTest
  @CsvSource({"snappy,v1", "zstd,v2", "gzip,v1", "lz4_raw,v2", "uncompressed,v1"})
  void rowsMeanWhatTheirJsonDoes(String codec, String version) throws Exception {
    try (Site shop =
        new Site(site.folder.resolve("shop"), Input.of("orders", Order.class, "id"), "id")) {
      copy(
          ORDERS,
          "shop/a.parquet",
          "row_group_size 2048, compression %s, parquet_version %s".formatted(codec, version));
      copy(
          """
          select * exclude (ignored) replace ('2027-01-04T10:00:00.500Z' as "at",
            price::varchar as price, total::varchar as total) from (%s)"""
              .formatted(ORDERS),
          "shop/a.jsonl",
          "format json");
      // DuckDB's JSON would drop the decimals' trailing zeros, so it wrote them in quotes.
      String quoted = Files.readString(shop.folder.resolve("a.jsonl"));
      shop.file("a.jsonl", quoted.replaceAll("(\"price\":|\"total\":)\"([^\"]*)\"", "$1$2"));
      Submission same = Submission.fresh();

      shop.submit(same, "a.parquet");

      assertThat(shop.submit(same, "a.jsonl").duplicate()).isTrue();
      assertThat(shop.records()).hasSize(4999);
    }
  }

  record Sale(long id, Optional<Long> netCents, Optional<Item> item, Optional<byte[]> rawData) {}

  @Test
  void columnsAreMatchedInAnyLetterCase() throws Exception {
    try (Site shop =
        new Site(site.folder.resolve("shop"), Input.of("sales", Sale.class, "id"), "id")) {
      copy(
          """
          select i as ID, 5 as netcents, {NAME: 'a', COUNT: 2} as Item, '\\xFF'::blob as rawdata,
            i = 1 as DELETED from range(2) t(i)""",
          "shop/a.parquet",
          "format parquet");
      shop.submit("a.parquet");
      assertThat(shop.records().toString().replace('"', '\''))
          .isEqualTo("[{'id':0,'netCents':5,'item':{'name':'a','count':2},'rawData':'/w=='}]");
    }
  }

  @ParameterizedTest
  @CsvSource({"i", "timestamp '2025-01-01' + to_seconds(i)"})
  void anUndeclaredColumnOrdersTheRows(String value) throws Exception {
    try (Site ordered =
        new Site(site.folder.resolve("ordered"), Site.PAGES.orderedBy("seen"), "url")) {
      copy(
          "select 'a' as url, i::varchar as html, %s as seen from range(9, 0, -1) t(i)"
              .formatted(value),
          "ordered/a.parquet",
          "format parquet");
      ordered.submit("a.parquet");
      assertThat(ordered.publish()).containsEntry("a", "9");
    }
  }

  @Test
  void aDeleteMarkerIsABooleanOrNull() throws Exception {
    String rows = "from (values ('a', 'x', null), ('b', 'y', %s)) t(url, html, deleted)";
    copy(rows.formatted("1"), "number.parquet", "format parquet");
    copy(rows.formatted("true"), "boolean.parquet", "format parquet");

    assertRefused(() -> site.submit("number.parquet"), BAD_INPUT, "row 2 of", "true or false");
    site.submit("boolean.parquet");
    assertThat(site.publish()).containsOnlyKeys("a");
  }

  @Test
  void uploadIsCheckedLikeAFile() throws Exception {
    Path file =
        copy("from (values ('a', 'x'), ('b', null)) t(url, html)", "a.parquet", "format parquet");
    byte[] bytes = Files.readAllBytes(file);

    assertRefused(() -> upload(bytes), BAD_INPUT, "row 2 of up.parquet", "not a string");
    assertRefused(() -> upload(Arrays.copyOf(bytes, bytes.length - 1)), BAD_INPUT, "cut short");
    Arrays.fill(bytes, 4, 20, (byte) -1);
    assertRefused(() -> upload(bytes), BAD_INPUT, "row 1 of up.parquet cannot be read");
  }

  @Test
  void aFooterThatDisagreesOnTheRowsIsRefused() throws Exception {
    String rows = "select i::varchar as url, 'x' as html from range(1000) t(i)";
    byte[] sound = Files.readAllBytes(copy(rows, "a.parquet", "format parquet"));
    int end = sound.length - 8;
    int start = end - ByteBuffer.wrap(sound).order(ByteOrder.LITTLE_ENDIAN).getInt(end);
    FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(sound, start, end));
    footer.getRow_groups().get(0).setNum_rows(488);
    var damaged = new ByteArrayOutputStream();
    damaged.write(sound, 0, start);
    Util.writeFileMetaData(footer, damaged);
    damaged.write(sound, end, 8);

    assertRefused(() -> upload(damaged.toByteArray()), BAD_INPUT, "numbers of rows");
    upload(sound);
  }

  @Test
  void filesThatWereJoinedAreRefused() throws Exception {
    String rows = "select '%s' as url, 'PAR1PAR1' as html";
    String options = "compression uncompressed";
    byte[] second = Files.readAllBytes(copy(rows.formatted("b"), "b.parquet", options));
    var joined = new ByteArrayOutputStream();
    joined.write(Files.readAllBytes(copy(rows.formatted("a"), "a.parquet", options)));
    joined.write(second);

    assertRefused(() -> upload(joined.toByteArray()), BAD_INPUT, "several files");
    upload(second);
    // Bloom filters leave bytes unexplained, and the first value looks like a seam.
    String lookalike = "select 'PAR1PAR1' as url, (i % 100)::varchar as html from range(5000) t(i)";
    upload(Files.readAllBytes(copy(lookalike, "c.parquet", options)));
  }

  @Test
  void aFooterThatHasLostAColumnsNameIsRefused() throws Exception {
    String rows = "select 'a' as url, 'x' as html, true as deleted";
    String sound = Files.readString(copy(rows, "a.parquet", "format parquet"), ISO_8859_1);

    assertRefused(
        () -> upload(sound.replaceFirst("deleted", "deleued").getBytes(ISO_8859_1)),
        BAD_INPUT,
        "corrupt");
  }

  /** The first of each pair stands for what a release without that check accepted. */
  @Test
  void aRepeatNeedNotPassTheChecksOfFoldersAndCalendars() throws Exception {
    String row = "select 'a' as url, date '1500-06-15' as html";
    copy(row, "a.parquet", "format parquet");
    copy(row, "b.parquet", "format parquet, kv_metadata {'org.apache.spark.legacyDateTime': ''}");
    site.file("deleted=true/c.json", Site.page("a", "1500-06-15"));
    Submission batch = Submission.fresh();
    site.submit(batch, "a.parquet");

    assertThat(site.submit(batch, "b.parquet").duplicate()).isTrue();
    assertThat(site.submit(batch, "deleted=true").duplicate()).isTrue();
  }

  @Test
  void theLibraryKeepsNoNameOfAColumn() throws Exception {
    copy("select 'a' as url, 'x' as html, 1 as seen_once", "a.parquet", "format parquet");

    site.submit("a.parquet");

    // The library answers with the first equal path that it was given.
    String name = "seen_once";
    assertThat(ColumnPath.get(name).toArray()[0]).isSameAs(name);
  }

  @Test
  void aRepeatedColumnOfNoValuesIsRefused() throws Exception {
    Path file = copy("select ['a'] as url, 'x' as html", "a.parquet", "format parquet");
    byte[] sound = Files.readAllBytes(file);
    int end = sound.length - 8;
    int start = end - ByteBuffer.wrap(sound).order(ByteOrder.LITTLE_ENDIAN).getInt(end);
    FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(sound, start, end));
    footer.getRow_groups().get(0).getColumns().get(0).getMeta_data().setNum_values(0);
    var damaged = new ByteArrayOutputStream();
    damaged.write(sound, 0, start);
    Util.writeFileMetaData(footer, damaged);
    damaged.write(sound, end, 8);

    assertRefused(() -> upload(damaged.toByteArray()), BAD_INPUT, "rows but no values");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"map {'colour': 'red', 'other': 'x'}", "{colour: 'red', other: '\\xFF'::blob}"})
  void aRecordTakesItsFieldsFromAMapOrAStructAndNoOthers(String tags) throws Exception {
    record Tags(Optional<String> colour) {}
    record Tagged(long id, Tags tags) {}
    try (Site shop =
        new Site(site.folder.resolve("shop"), Input.of("in", Tagged.class, "id"), "id")) {
      copy("select 1 as id, %s as tags".formatted(tags), "shop/a.parquet", "format parquet");
      shop.file("a.jsonl", "{\"id\": 1, \"tags\": {\"colour\": \"red\"}}");
      Submission same = Submission.fresh();

      shop.submit(same, "a.parquet");

      assertThat(shop.submit(same, "a.jsonl").duplicate()).isTrue();
    }
  }

  @Test
  void theBinariesOfAStructFillAMapAsTheyAre() throws Exception {
    record Summed(long id, Map<String, byte[]> sums) {}
    try (Site files =
        new Site(site.folder.resolve("sums"), Input.of("in", Summed.class, "id"), "id")) {
      copy("select 1 as id, {md5: 'abcd'::blob} as sums", "sums/a.parquet", "format parquet");

      files.submit("a.parquet");

      assertThat(files.records().at("/0/sums/md5").asText()).isEqualTo("YWJjZA==");
    }
  }

  /** The file is pyarrow's, with a small {@code data_page_size}. */
  @Test
  void aPageOfNoValuesIsPassedOver() throws Exception {
    record Listed(long id, Optional<List<String>> ls) {}
    try (Site lists = new Site(site.folder.resolve("l"), Input.of("in", Listed.class, "id"), "id");
        InputStream file = getClass().getResourceAsStream("empty-page.parquet")) {
      lists.file("a.parquet", file.readAllBytes());

      lists.submit("a.parquet");

      assertThat(lists.records().findValues("ls"))
          .map(Object::toString)
          .containsExactlyInAnyOrder("[\"s10\",\"s67\"]", "null");
    }
  }

  @Test
  void aLinkHidesNoFolderThatGivesAField() throws Exception {
    Path part = site.file("deleted=true/part.json", Site.page("a", "x"));
    Files.createSymbolicLink(site.folder.resolve("file"), part);
    Files.createSymbolicLink(site.folder.resolve("folder"), part.getParent());

    assertRefused(() -> site.submit("file"), BAD_INPUT, "its folder 'deleted=true'");
    assertRefused(() -> site.submit("folder"), BAD_INPUT, "its folder 'deleted=true'");
  }

  @Test
  void linesWhoseFieldOnlyAFolderGivesAreRefused() throws Exception {
    String rows =
        "from (values ('a', 'x', true, 1), ('b', 'y', false, 1)) t(url, html, deleted, day)";
    copy(rows, "kept", "format parquet, partition_by (deleted), write_partition_columns true");
    copy(rows, "undeclared", "format parquet, partition_by (day)");
    site.file("lines/deleted=true/part-0.json", Site.page("a", "x".repeat(2 << 20)));
    site.file("whole/deleted=False/part-0.json", Site.page("c", "x"));
    site.file("whole/html=x/part-0.json", Site.page("c", "x"));
    site.file("whole/html=x/part-1.json", Site.delete("d"));

    assertRefused(() -> site.submit("lines"), BAD_INPUT, "its folder 'deleted=true'");
    site.submit("kept", "undeclared", "whole");
    assertThat(site.publish()).containsOnlyKeys("b", "c");
  }

  @ParameterizedTest
  @ValueSource(strings = {"parquet", "csv"})
  void foldersGiveTheirValues(String format) throws Exception {
    String rows = "from (values ('a', 'x', true), ('b', 'é/1+1=2 %', false)) t(url, html, deleted)";
    copy(rows, "moved", "format %s, partition_by (deleted, html)".formatted(format));
    site.file("first.jsonl", Site.page("a", "old"));

    assertThat(site.submit("first.jsonl", "moved").warnings()).isEmpty();

    assertThat(site.publish()).isEqualTo(Map.of("b", "é/1+1=2 %"));
  }

  @Test
  void aFolderGivesANumberOrNoneAndAMissingColumnIsReported() throws Exception {
    byte[] file = Files.readAllBytes(copy("select ''::blob as rawData", "a", "format parquet"));
    try (Site shop =
        new Site(site.folder.resolve("shop"), Input.of("sales", Sale.class, "id"), "id")) {
      shop.file("t/id=07/netcents=__HIVE_DEFAULT_PARTITION__/a.parquet", file);

      assertThat(shop.submit("t").warnings()).singleElement().asString().contains("column 'item'");

      assertThat(shop.records().toString()).startsWith("[{\"id\":7,\"netCents\":null");
    }
  }

  @Test
  void foldersThatDisagreeAreRefused() throws Exception {
    site.file(
        "html=x/html=y/a", Files.readAllBytes(copy("select 'a' as url", "a", "format parquet")));
    assertRefused(() -> site.submit("html=x"), BAD_INPUT, "several values");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"000000_0", "a.PARQUET", "a.parquet.gzip", "a.parquet.gz", "store/inbox/a"})
  void theFirstBytesTellParquetUnderAnyName(String name) throws Exception {
    copy("select 'a' as url, 'x' as html", name, "format parquet, compression gzip");
    site.submit(name);
    assertThat(site.publish()).containsOnlyKeys("a");
  }

  @Test
  void aSumOfIntegersFillsALong() throws Exception {
    try (Site shop =
        new Site(site.folder.resolve("shop"), Input.of("sales", Sale.class, "id"), "id")) {
      copy("select sum(i) as id from range(100000) t(i)", "shop/a.parquet", "format parquet");
      shop.submit("a.parquet");
      assertThat(shop.records().at("/0/id").asLong()).isEqualTo(4_999_950_000L);
    }
  }

  /** The file is pyarrow's. */
  @Test
  void brotliAndHalfPrecisionAreRead() throws Exception {
    record Embedded(long id, List<Float> vector) {}
    try (Site vectors =
            new Site(site.folder.resolve("v"), Input.of("in", Embedded.class, "id"), "id");
        InputStream file = getClass().getResourceAsStream("brotli-float16.parquet")) {
      vectors.file("a.parquet", file.readAllBytes());
      vectors.submit("a.parquet");
      assertThat(vectors.records().at("/0/vector"))
          .map(number -> Float.valueOf(number.asText()))
          .containsExactly(0.5f, -1f, 0x1p-24f, 65504f, Float.POSITIVE_INFINITY);
    }
  }

  @Test
  void theOlderLz4AndANewerTypeAreRead() throws Exception {
    String rows = "select 'a' as url, 'x' as html, uuid() as extra";
    byte[] sound = Files.readAllBytes(copy(rows, "a.parquet", "compression lz4_raw"));
    int end = sound.length - 8;
    int start = end - ByteBuffer.wrap(sound).order(ByteOrder.LITTLE_ENDIAN).getInt(end);
    FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(sound, start, end));
    footer
        .getRow_groups()
        .get(0)
        .getColumns()
        .forEach(it -> it.getMeta_data().setCodec(CompressionCodec.LZ4));
    var edited = new ByteArrayOutputStream();
    edited.write(sound, 0, start);
    Util.writeFileMetaData(footer, edited);
    edited.write(sound, end, 8);
    // In Thrift: the logical type 14, which is UUID, becomes 9, which is not assigned.
    String known = edited.toString(ISO_8859_1);
    assertThat(known).contains("extra\154\354");

    upload(known.replace("extra\154\354", "extra\154\234").getBytes(ISO_8859_1));

    assertThat(site.publish()).containsEntry("a", "x");
  }

  @Test
  void aPartitionWhoseColumnStartsWithAnUnderscoreIsRead() throws Exception {
    copy("select 'a' as url, 'x' as html, 1 as _day", "out", "format parquet, partition_by (_day)");
    site.file("store/inbox/out/_day=1/b.json", Site.page("b", "x"));
    site.file("out/_temporary/_day=1/c.json", Site.page("c", "x"));

    site.submit("out", "store/inbox/out");

    assertThat(site.publish()).containsOnlyKeys("a", "b");
  }

  @Test
  void anIntervalIsNoText() throws Exception {
    copy("select 'a' as url, interval 1 day as html", "a.parquet", "format parquet");

    assertRefused(() -> site.submit("a.parquet"), BAD_INPUT, "INTERVAL");
  }

  @Test
  void theFirstUpsertDecidesWhetherAFolderGivesAField() throws Exception {
    String delete = Site.delete("d");
    site.file("deleted=true/lacks.json", delete + delete + Site.page("c", "x"));
    site.file("html=x/has.json", delete + Site.page("c", "x"));

    assertRefused(() -> site.submit("deleted=true"), BAD_INPUT, "its folder 'deleted=true'");
    site.submit("html=x");
  }

  @Test
  void aTemporaryFolderThatFailsIsNoFaultOfTheFile() throws Exception {
    String rows = "from (values ('a', 'x')) t(url, html)";
    byte[] bytes = Files.readAllBytes(copy(rows, "a.parquet", "compression snappy"));
    String temporary = System.setProperty("java.io.tmpdir", site.folder + "/missing");
    try {
      assertRefused(() -> upload(bytes), UNAVAILABLE, "Make room");
    } finally {
      System.setProperty("java.io.tmpdir", temporary);
    }

    upload(bytes);
    // A native library would have had to be unpacked into that folder, which is tried only once.
    try (Stream<String> mapped = Files.exists(MAPS) ? Files.lines(MAPS) : Stream.empty()) {
      assertThat(mapped).noneMatch(line -> line.contains("snappyjava"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "date '1500-06-15', date '1582-10-15'",
    "timestamptz '1899-06-15 00:00:00Z', timestamptz '1900-01-01 00:00:00Z'"
  })
  void anEarlyTimeInSparksLegacyCalendarIsRefused(String early, String later) throws Exception {
    String row = "select 'a' as url, %s as html";
    String legacy = "format parquet, kv_metadata {'org.apache.spark.legacyDateTime': ''}";
    copy(row.formatted(early), "early.parquet", legacy);
    copy(row.formatted(later), "later.parquet", legacy);
    copy(row.formatted(early), "corrected.parquet", "format parquet");

    assertRefused(() -> site.submit("early.parquet"), BAD_INPUT, "legacy calendar");
    copy(
        row.formatted(early),
        "spark2.parquet",
        legacy.replace("legacyDateTime", "sql.parquet.row.metadata"));
    assertRefused(() -> site.submit("spark2.parquet"), BAD_INPUT, "legacy calendar");
    site.submit("later.parquet", "corrected.parquet");
  }

  private void upload(byte[] bytes) {
    site.ingest.submit(
        Submission.fresh(),
        "up.parquet",
        StreamCompression.UNSTATED,
        new ByteArrayInputStream(bytes));
  }

  private Path copy(String query, String name, String options) throws SQLException {
    Path file = site.folder.resolve(name);
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
      duck.createStatement().execute("copy (%s) to '%s' (%s)".formatted(query, file, options));
    }
    return file;
  }
}
