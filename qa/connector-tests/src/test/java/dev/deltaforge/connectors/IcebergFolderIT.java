package dev.deltaforge.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.s3server.FreePorts;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadataParser;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Iceberg sink without a catalog, as pyiceberg and Spark SQL see it. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IcebergFolderIT {
  private static final int STEPS_BETWEEN_SWEEPS = 16;

  @TempDir Path folder;
  private Path lake;
  private Library library;
  private PyIceberg reader;

  @BeforeEach
  void open() throws IOException {
    lake = folder.resolve("the lake");
    library = new Library(folder);
    reader = new PyIceberg(Map.of());
  }

  @AfterEach
  void close() {
    library.close();
    Optional.ofNullable(reader).ifPresent(PyIceberg::close);
  }

  @Test
  void aReloadMakesLostIndexFoldersAgain() throws IOException {
    add(lake, Map.of());
    library.publish("a", "red");
    sync();
    for (Path table : files("", "")) {
      Files.move(table.resolve("_deltaforge"), folder.resolve(table.getFileName()));
    }

    library.sync("lake", /* reload= */ true, null);
    library.publish("a", "grey");
    sync();

    compare(library.export(), "v2");
  }

  @Test
  void aStepUnderAFastClockStopsNoLaterOne() throws IOException {
    add(lake, Map.of());
    library.publish("a", "red");
    sync();
    var first = library.export();
    for (Path table : files("", "")) {
      for (Path metadata : files(table.getFileName() + "/metadata", ".json")) {
        postdate(metadata);
      }
    }

    library.publish("a", "grey");
    sync();

    compare(first, "v1");
    compare(library.export(), "v2");
  }

  @Test
  void aMachineWhoseClockIsBehindTheStoragesMisdatesNothing() throws IOException {
    add(lake, Map.of());
    library.publish("a", "red");
    sync();
    for (Path table : files("", "")) {
      for (Path metadata : files(table.getFileName() + "/metadata", ".json")) {
        postdate(metadata);
        Files.setLastModifiedTime(metadata, FileTime.from(Instant.now().plusSeconds(7200)));
      }
    }

    library.publish("a", "grey");

    assertThatThrownBy(this::sync).hasMessageContaining("Check the clocks");
  }

  @Test
  void aUuidColumnHasNoBoundsThatIcebergWouldMisread() throws IOException {
    record Named(String id, UUID uuid) {}
    add(lake, Map.of());
    library.deploy(
        "named",
        (pipeline, books) ->
            pipeline.output(
                "books", books.map(Named.class, it -> new Named(it.id(), new UUID(1, 2))), "id"));
    library.publish("a", "red");
    sync();

    byte[] file = Files.readAllBytes(files("books/data", ".parquet").get(0));
    int size = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - 8);
    var footer =
        Util.readFileMetaData(new ByteArrayInputStream(file, file.length - 8 - size, size));

    assertThat(footer.getRow_groups().get(0).getColumns())
        .extracting(it -> it.getMeta_data().getStatistics())
        .extracting(it -> it != null && it.isSetMin_value())
        .containsExactly(true, false);
  }

  /** Moves the times in a metadata file far into the future. */
  static void postdate(Path metadata) throws IOException {
    Files.writeString(
        metadata, Files.readString(metadata).replaceAll("(-ms\" ?: ?)(\\d)", "$11$2"));
  }

  @Test
  void eachVersionHasItsTagWhileFilesAreCompactedAndExpired() throws IOException {
    add(lake, Map.of("versions", "4", "grace", "0"));
    var random = new Random(1);
    Map<Long, Map<String, List<JsonNode>>> exports = new HashMap<>();
    library.publishRandom(random, 600);
    sync();
    for (int round = 0; round < 20; round++) {
      exports.clear();
      for (int i = 0; i < 4; i++) {
        library.publishRandom(random, 1 + random.nextInt(12));
        exports.put(library.store.head().number(), library.export());
      }
      sync();
      for (var version : exports.entrySet()) {
        compare(version.getValue(), "v" + version.getKey());
      }
    }

    assertThatThrownBy(() -> rows("books", "v77")).hasMessageContaining("KeyError");
    // Unused files go at the second sweep, so those of the last 32 steps may be left.
    assertThat(files("books/data", ".parquet")).hasSizeLessThan(60);
    assertThat(files("books/metadata", ".json")).hasSizeLessThan(33);
    Map<String, String> summary = summaryOfBooks();
    assertThat(Long.valueOf(summary.get("total-data-files"))).isLessThan(20);
    assertThat(Long.valueOf(summary.get("total-position-deletes")))
        .isLessThan(Long.parseLong(summary.get("total-records")) * 3 / 4);
  }

  @Test
  @Tag("long")
  void largeFilesThatShareAPartitionAreMerged() throws IOException {
    library.deploy("plain", (pipeline, books) -> pipeline.output("books", books, "id"));
    add(lake, Map.of("writers", "1"));
    var random = new Random(6);
    byte[] noise = new byte[30_000];
    for (int version = 0; version < 9; version++) {
      List<String> books = new ArrayList<>();
      for (int key = 45 * version; key < 45 * version + 50; key++) {
        random.nextBytes(noise);
        books.addAll(List.of("b" + key, Base64.getEncoder().encodeToString(noise)));
      }
      library.publish(books.toArray(String[]::new));
      sync();
    }

    compare(library.export(), "v9");
    assertThat(summaryOfBooks()).containsEntry("total-data-files", "2");
  }

  @Test
  void aVersionThatCannotBeHeldIsLeftOutOfEveryTableAndLeavesNoFiles() throws IOException {
    library.deploy(
        "texts",
        (pipeline, books) -> {
          pipeline.output("books", books, "id");
          pipeline.output(
              "texts",
              books.map(
                  SinkContract.ByText.class, it -> new SinkContract.ByText(it.text(), it.id())),
              "text");
        });
    add(lake, Map.of());
    library.publish("a", "red");
    sync();
    library.publish("b", "red");
    for (int i = 0; i < 3; i++) {
      assertThatThrownBy(this::sync).hasMessageContaining("not unique");
    }
    library.publish("b", "blue");
    sync();

    compare(library.export(), "v3");
    assertThatThrownBy(() -> rows("books", "v2")).hasMessageContaining("KeyError");
    assertThat(files("books/data", ".parquet")).hasSize(2);
  }

  @Test
  void rivalProcessesGiveEachVersionOneSnapshot() throws IOException {
    add(lake, Map.of());
    var random = new Random(2);
    for (int version = 1; version <= 12; version++) {
      library.publishRandom(random, 100);
      Stream.generate(
              () -> CompletableFuture.runAsync(this::sync, work -> new Thread(work).start()))
          .limit(3)
          .toList()
          .forEach(rival -> rival.exceptionally(lost -> null).join());
      sync();
      compare(library.export(), "main");
    }
    assertThat(files("books/metadata", ".json")).hasSize(1 + 12);
  }

  @Test
  void lostOrDamagedFilesAreMendedByALoad() throws IOException {
    add(lake, Map.of());
    var random = new Random(3);
    library.publishRandom(random, 600);
    sync();
    library.publishRandom(random, 20);
    sync();
    for (Path vectors : files("books/data", ".puffin")) {
      Files.write(vectors, new byte[(int) Files.size(vectors)]);
    }
    library.publishRandom(random, 20);
    assertThatThrownBy(this::sync).hasMessageContaining("The next try mends that");
    sync();
    compare(library.export(), "v3");

    for (Path index : files("books/_deltaforge", "")) {
      Files.delete(index);
    }
    library.publishRandom(random, 20);
    assertThatThrownBy(this::sync).hasMessageContaining("--reload");
    for (Path manifest : files("books/metadata", ".avro")) {
      Files.delete(manifest);
    }
    library.sync("lake", /* reload= */ true, null);
    compare(library.export(), "v4");
  }

  /** One sweep lists the first version's files as unused, and the second deletes them. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void metadataThatIsPutBackLeadsToWholeTables(int sweeps) throws IOException {
    add(lake, Map.of("versions", "1", "grace", "0"));
    library.publishRandom(new Random(7), 600);
    sync();
    Map<Path, byte[]> backup = new HashMap<>();
    for (Path file : metadataFiles()) {
      backup.put(file, Files.readAllBytes(file));
    }
    for (int step = 0; step < sweeps * STEPS_BETWEEN_SWEEPS; step++) {
      library.sync("lake", /* reload= */ true, null);
    }
    for (Path file : metadataFiles()) {
      Files.delete(file);
    }
    for (var file : backup.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }

    for (int step = 0; step < STEPS_BETWEEN_SWEEPS; step++) {
      library.publish("new", "text" + step);
      sync();
    }

    compare(library.export(), "main");
  }

  @Test
  void aSweeperWithASlowClockShortensNoGrace() throws IOException {
    add(lake, Map.of("versions", "1"));
    library.publish("a", "red");
    sync();
    List<Path> first = files("books/data", ".parquet");

    for (int step = 0; step < 2 * STEPS_BETWEEN_SWEEPS; step++) {
      library.sync("lake", /* reload= */ true, null);
      for (Path file : files("books/_deltaforge", "")) {
        Files.move(file, Path.of(file.toString().replaceFirst("unused-\\d+$", "unused-1000")));
      }
    }

    assertThat(files("books/_deltaforge", "unused-1000")).hasSize(1);
    assertThat(first).isNotEmpty().allMatch(Files::exists);
  }

  /** So it is if a frozen process wakes in a restored lake, writes its file, and dies. */
  @Test
  void aSnapshotOfAnotherVersionUnderTheSameStepIsNotBuiltOn() throws IOException {
    add(lake, Map.of());
    library.publish("a", "red");
    sync();
    List<Path> backup = metadataFiles();
    library.publish("a", "grey");
    sync();
    Path third = lake.resolve("deltaforge/books/metadata/v3.metadata.json");
    byte[] stale = Files.readAllBytes(third);
    for (Path file : metadataFiles()) {
      if (!backup.contains(file)) {
        Files.delete(file);
      }
    }
    library.publish("a", "blue");
    library.service.removeConnector(ConnectorSpec.Kind.SINK, "lake");
    add(lake, Map.of("versions", "1"));
    sync();
    Files.write(third.resolveSibling("v4.metadata.json"), stale);

    library.publish("b", "hen");
    sync();

    compare(library.export(), "v4");
  }

  @Test
  void tablesThatForbidGarbageCollectionGoOnAndKeepTheirFiles() throws IOException {
    add(lake, Map.of("versions", "1", "grace", "0"));
    library.publish("a", "red");
    sync();
    List<Path> first = files("books/data", ".parquet");
    for (Path file : metadataFiles()) {
      Files.writeString(
          file,
          Files.readString(file)
              .replace("\"properties\":{", "\"properties\":{\"gc.enabled\":\"false\","));
    }

    for (int step = 0; step < 2 * STEPS_BETWEEN_SWEEPS; step++) {
      library.publish("a", "text" + step);
      sync();
    }

    compare(library.export(), "main");
    assertThat(first).isNotEmpty().allMatch(Files::exists);
  }

  @Test
  void aVersionThatTheWorkersRefuseIsLeftOutToo() throws IOException {
    library.deploy(
        "texts",
        (pipeline, books) ->
            pipeline.output(
                "texts",
                books.map(
                    SinkContract.ByText.class, it -> new SinkContract.ByText(it.text(), it.id())),
                "text"));
    add(lake, Map.of());
    library.publish("a", "red");
    sync();
    byte[] noise = new byte[300_000];
    new Random(8).nextBytes(noise);
    library.publish("b", "red", "large", Base64.getEncoder().encodeToString(noise));
    library.publish("b", "blue");
    sync();

    assertThat(library.stages).hasPositiveValue();
    compare(library.export(), "v3");
  }

  @Test
  void refusesASecretInTheUrlOfAnOption() throws IOException {
    String catalog = "http://127.0.0.1:" + FreePorts.claim();
    for (String url : List.of(catalog + "/?client_secret=x", catalog.replace("//", "//id:x@"))) {
      assertThatThrownBy(() -> add(catalog, Map.of("oauth2-server-uri", url)))
          .hasMessageContaining("would keep that password");
    }
  }

  @Test
  void leavesAFolderWithOtherFilesAlone() throws IOException {
    Path mine =
        Files.writeString(
            Files.createDirectories(lake.resolve("deltaforge/words")).resolve("mine"), "1");
    add(lake, Map.of());
    library.publish("a", "red");

    assertThatThrownBy(this::sync).hasMessageContaining("did not make");
    assertThat(files("", "")).containsExactly(mine.getParent());
    assertThat(files("words", "")).containsExactly(mine);
  }

  @Test
  void refusesWhatCanNeverWork() {
    for (String location : List.of("", "relative/folder", "gs://bucket", "http://")) {
      assertThatThrownBy(() -> add(location, Map.of())).hasMessageContaining("absolute path");
    }
    Map.of("versions", "0", "prefix", "../", "namespace", "a/b", "grace", "1h", "warehouse", "w")
        .forEach(
            (option, value) ->
                assertThatThrownBy(() -> add(lake, Map.of(option, value)))
                    .hasMessageContaining("'" + option + "'"));
    assertThatThrownBy(
            () -> add("http://127.0.0.1:" + FreePorts.claim(), Map.of("warehouse", "env:NONE")))
        .hasMessageContaining("env:");
  }

  @Test
  void pyicebergReadsEveryType() throws IOException {
    SinkContract.publishEveryType(library);
    add(lake, Map.of());
    sync();

    assertThat(rows("typed", "v1"))
        .containsExactly(
            TargetServer.parse(
                """
        {"id": "a", "flag": true, "small": -7, "single": 1.5, "wide": "NaN", "exact": 1.5,
         "day": "-0043-03-15", "time": "2027-01-31 09:30:00.123456+00:00",
         "uuid": "00000000-0000-0000-0000-000000000001", "bytes": "b'\\\\x00\\\\xff'", "colour": "RED", "none": null,
         "list": [{"id": "a", "text": "x\\\\\\"y"}], "map": [["", 1]]}"""));
  }

  @Test
  @Tag("long")
  @Tag("online")
  void sparkSqlReadsEachVersionFromAFolderAndFromACatalog(@TempDir Path home) throws Exception {
    try (var catalog = new IcebergCatalog(home)) {
      add(lake, Map.of());
      library.service.addConnector(ConnectorSpec.sink("rest", catalog.url(catalog.port)), null);
      var random = new Random(5);
      Map<String, List<JsonNode>> expected = new LinkedHashMap<>();
      for (int version = 1; version <= 10; version++) {
        library.publishRandom(random, version == 1 ? 600 : 20);
        sync();
        library.sync("rest", false, null);
        for (var table : library.export().entrySet()) {
          for (String from : List.of("folder", "rest")) {
            expected.put(
                "SELECT * FROM %s.deltaforge.%s VERSION AS OF 'v%d'"
                    .formatted(from, table.getKey(), version),
                table.getValue());
          }
        }
      }
      try (var typed = new Library(Files.createDirectory(folder.resolve("typed")))) {
        SinkContract.publishEveryType(typed);
        typed.service.addConnector(ConnectorSpec.sink("typed", "iceberg:" + lake), null);
        typed.sync("typed", false, null);
      }
      expected.put(
          "SELECT * FROM folder.deltaforge.typed",
          List.of(
              TargetServer.parse(
                  """
          {"id": "a", "flag": true, "small": -7, "single": 1.5, "wide": "NaN", "exact": 1.500000000000000000,
           "day": "-0043-03-15", "time": "2027-01-31T09:30:00.123Z",
           "uuid": "00000000-0000-0000-0000-000000000001", "bytes": "AP8=", "colour": "RED",
           "list": [{"id": "a", "text": "x\\\\\\"y"}], "map": {"": 1}}""")));

      try (var spark = new SparkSql(folder, lake, SparkSql.restCatalogAt(catalog.port))) {
        for (var query : expected.entrySet()) {
          assertThat(spark.sql(query.getKey()))
              .as(query.getKey())
              .containsExactlyInAnyOrderElementsOf(query.getValue());
        }
      }
    }
  }

  private Map<String, String> summaryOfBooks() throws IOException {
    String file =
        "deltaforge/books/metadata/v%d.metadata.json".formatted(library.store.head().number() + 1);
    return TableMetadataParser.fromJson(Files.readString(lake.resolve(file)))
        .currentSnapshot()
        .summary();
  }

  private void add(Object location, Map<String, String> options) {
    library.service.addConnector(
        new ConnectorSpec(
            ConnectorSpec.Kind.SINK, "lake", "iceberg:" + location, List.of(), Map.of(), options),
        null);
  }

  private void sync() {
    library.sync("lake", /* reload= */ false, null);
  }

  private void compare(Map<String, List<JsonNode>> export, String ref) throws IOException {
    for (var table : export.entrySet()) {
      assertThat(SinkContract.texts(rows(table.getKey(), ref)))
          .as(table.getKey() + " at " + ref)
          .isEqualTo(SinkContract.texts(table.getValue()));
    }
  }

  private List<JsonNode> rows(String table, String ref) throws IOException {
    return reader.rows(lake.resolve("deltaforge/" + table), ref);
  }

  private List<Path> metadataFiles() throws IOException {
    try (Stream<Path> files = Files.walk(lake)) {
      return files.filter(file -> file.toString().endsWith(".metadata.json")).toList();
    }
  }

  private List<Path> files(String under, String ending) throws IOException {
    try (Stream<Path> files = Files.list(lake.resolve("deltaforge/" + under))) {
      return files.filter(file -> file.toString().endsWith(ending)).toList();
    }
  }
}
