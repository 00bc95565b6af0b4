package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.parse;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** What every command promises, whether its TARGET is a store or a server. */
abstract class TargetContract {
  @TempDir Path folder;
  private Notebook book;
  private String target;

  abstract String reach(Path store) throws IOException;

  private boolean isRemote() {
    return !target.equals(book.store.toString());
  }

  @BeforeEach
  void createStore() throws IOException {
    book = new Notebook(folder);
    target = reach(book.store);
  }

  @Test
  void answersInTheDocumentedJson() throws IOException {
    assertThat(json("status", target)).isEqualTo(status(0, 0, 0));
    Path first = book.batch("a", "red fox", "b", "red hen");
    assertThat(json("submit", target, first, "--id", "first"))
        .isEqualTo(parse("{\"input_version\":1,\"duplicate\":false}"));
    assertThat(json("submit", target, first, "--id", "first"))
        .isEqualTo(parse("{\"input_version\":1,\"duplicate\":true}"));
    assertThat(json("status", target)).isEqualTo(status(0, 0, 1));
    assertThat(json("run", target).get("mode").asText()).isEqualTo("full");
    json("submit", target, book.batch("b", "grey hen"), "--id", "second");
    assertThat(json("explain", target).at("/next/pending_batches").asInt()).isEqualTo(1);

    JsonNode second = json("run", target, "--mode", "incremental");

    assertThat(second.toString())
        .startsWith("{\"version\":2,\"version_id\":\"" + idOf(2) + "\",")
        .contains("\"input_version\":2,\"mode\":\"incremental\",\"reason\":")
        .contains("\"changed_records\":1,", "\"wall_s\":", "\"retried\":0,\"speculated\":0");
    assertThat(json("run", target).get("mode").asText()).isEqualTo("none");
    assertThat(json("history", target).findValues("batches"))
        .hasToString("[[\"second\"], [\"first\"]]");
    assertThat(json("get", target, "words", "red", "--version", 1).get("rows"))
        .hasToString("[{\"word\":\"red\",\"count\":2}]");
    run("changes", target, "words", "--from", 1, "--from-id", "another").failed(2, "no version 1");
    assertThat(run("changes", target, "words", "--from", 1, "--to", 2).lines())
        .containsExactlyInAnyOrder(
            change("-", "red", 2), change("+", "red", 1), change("+", "grey", 1));
    assertThat(json("verify", target).get("ok").asBoolean()).isTrue();
  }

  @Test
  void logShowsEachChangeOfARowWithItsBatchesAndFiles() throws IOException {
    json("submit", target, book.batch("a", "red fox"), "--id", "first");
    json("run", target);
    json("submit", target, book.batch("b", "hen"));
    json("run", target);
    Path watched = Files.createDirectory(folder.resolve("watched"));
    Path file = Files.move(book.batch("c", "red"), watched.resolve("monday.jsonl"));
    json("source", "add", target, "in", "--from", watched);
    json("source", "sync", target, "in");
    assertThat(json("batches", target).at("/batches/0/files/names/0").asText())
        .isEqualTo("" + file);
    json("run", target);
    Jars.tally(book.jar, "new-");
    json("deploy", book.store, "--jar", book.jar, "--wait");

    JsonNode log = json("log", target, "words", "red");

    assertThat(log.get("entries").findValuesAsText("version")).containsExactly("4", "3", "1");
    assertThat(log.at("/entries/0/job").asText()).startsWith("com.example.Tally");
    assertThat(log.at("/entries/1/changes"))
        .containsExactly(change("-", "red", 1), change("+", "red", 2));
    assertThat(run("log", target, "words", "red").succeeded().out())
        .contains("a new deployment", "monday.jsonl", "batch first");
    assertThat(run("batches", target).out()).contains("monday.jsonl");
    assertThat(run("log", target, "words", "red", "--limit", 2).out())
        .contains("--before 3")
        .doesNotContain("batch first");
    assertThat(json("log", target, "words", "red", "--before", 3).get("entries")).hasSize(1);
    assertThat(run("log", target, "words", "owl").out()).contains("No version has had");
    run("log", target, "wrds", "red").failed(2, "words");
    json("clean", target, "--keep", 2, "--keep-for", "0");
    assertThat(run("log", target, "words", "red").out())
        .contains("Version 4", "no longer has the changes up to version 3");
  }

  @Test
  void aHeldDeploymentShowsItsRowsAndGoesLiveOnlyOnceApproved() throws IOException {
    Jars.tally(book.jar, "new-");
    run("deploy", book.store, "--jar", book.jar, "--hold").failed(2, "nothing to compare");
    json("submit", target, book.batch("a", "red fox"));
    json("run", target);
    json("submit", target, book.batch("b", "hen"));
    run("changes", target, "words", "--to", "candidate").failed(2, "No deployment is held");

    JsonNode hold = json("deploy", book.store, "--jar", book.jar, "--hold", "--wait").get("hold");

    // Without a server, waiting is a run, in which the old job first publishes the pending batch.
    List<String> compared = isRemote() ? List.of("red", "fox") : List.of("red", "fox", "hen");
    assertThat(hold.toString()).contains("'words' (%1$d rows to %1$d)".formatted(compared.size()));
    while (json("status", target).get("holds") == null) {
      Thread.onSpinWait();
    }
    assertThat(run("changes", target, "words", "--to", "candidate").lines())
        .containsExactlyInAnyOrderElementsOf(
            compared.stream()
                .flatMap(word -> Stream.of(change("-", word, 1), change("+", "new-" + word, 1)))
                .toList());
    assertThat(run("changes", target, "words", "new-red", "--to", "candidate").lines())
        .containsExactly(change("+", "new-red", 1));
    json("run", target);
    assertThat(json("get", target, "words").findValuesAsText("word"))
        .containsExactlyInAnyOrder("red", "fox", "hen");
    assertThat(run("status", target, "--check"))
        .satisfies(it -> assertThat(it.code()).isOne())
        .satisfies(it -> assertThat(it.err()).contains("deployment 2 is held"));

    json("approve", target, "--hold", hold.get("id").asText());
    do {
      json("run", target);
    } while (json("status", target).has("deployment"));

    assertThat(json("get", target, "words").findValuesAsText("word"))
        .containsExactlyInAnyOrder("new-red", "new-fox", "new-hen");
    assertThat(json("status", target, "--check").get("problems")).isEmpty();
    assertThat(json("verify", target).get("ok").asBoolean()).isTrue();
  }

  @Test
  void aFailedBuildOrRunFailsTheWaitAndTheCheck() throws IOException {
    json("submit", target, book.batch("a", "red fox"));
    json("run", target);
    Jars.tallyThatFailsOn(book.jar, "fox");

    assertThat(run("deploy", book.store, "--jar", book.jar, "--wait").code()).isOne();
    json("submit", target, book.batch("b", "boom"));
    assertThat(run("run", target).code()).isOne();

    assertThat(run("status", target, "--check", "--json").json().get("problems"))
        .hasToString("[\"the last run failed\",\"the build of deployment 2 failed\"]");
    run("status", target).succeeded();
  }

  @Test
  void aGlobalAggregateIsATableWithoutAKey() throws IOException {
    String total =
        """
        record Total(long words) {}
        pipeline.output("total", counts.groupAll().aggregate("total", Total.class, Reducers.sum(Word::count)));
        pipeline.output(""";
    Jars.editedTally(book.jar, "pipeline.output(", total);
    json("deploy", book.store, "--pipeline", "com.example.Tally", "--jar", book.jar);

    // The old and the new row lie in any two partitions, and yet the old one must go first.
    for (int words = 1; words <= 6; words++) {
      json("submit", target, book.batch("note" + words, "red"));
      long version = json("run", target).get("version").asLong();

      assertThat(run("get", target, "total").lines())
          .hasToString("[{\"words\":%d}]".formatted(words));
      if (words > 1) {
        assertThat(run("changes", target, "total", "--from", version - 1, "--to", version).lines())
            .extracting(line -> line.get("op").asText() + line.at("/row/words"))
            .containsExactly("-" + (words - 1), "+" + words);
      }
    }
    run("get", target, "total", "6").failed(2, "'total' has no key");
    for (String format : new String[] {"parquet", "jsonl"}) {
      json(
          "export",
          target,
          "--out",
          folder.resolve(format),
          "--table",
          "total",
          "--format",
          format);
    }
    StringBuilder exported = new StringBuilder();
    for (File file :
        folder.resolve("jsonl/total").toFile().listFiles((dir, name) -> name.endsWith(".jsonl"))) {
      exported.append(Files.readString(file.toPath()));
    }
    assertThat(exported).hasToString("{\"words\":6}\n");
    assertThat(folder.resolve("parquet/total")).isDirectoryContaining("glob:**.parquet");
  }

  @Test
  void aDeleteMarkerThatOnlyAFolderGivesIsRefused() throws IOException {
    Path deletes = Files.createDirectories(folder.resolve("hive/deleted=true"));
    Files.writeString(deletes.resolve("part-0.json"), "{\"id\": \"a\", \"text\": \"fox\"}");

    run("submit", target, deletes.getParent()).failed(2, "its folder 'deleted=true'");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFileThatIsStillOpenIsRefused() throws IOException {
    Path dump = book.batch("a", "red fox");
    try (var producer = Files.newOutputStream(dump, StandardOpenOption.APPEND)) {
      producer.write('\n');

      run("submit", target, dump).failed(2, "still open for writing");
    }
    assertThat(json("submit", target, dump).get("input_version").asInt()).isOne();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void anInboxFileThatIsStillOpenIsRefused() throws IOException {
    Path day = Files.createDirectories(book.store.resolve("inbox/day"));
    try (var producer = Files.newOutputStream(day.resolve("part.jsonl"))) {
      Files.copy(book.batch("a", "red fox"), producer);

      run("submit", target, day).failed(2, "still open for writing");
    }
    assertThat(json("submit", target, day).get("input_version").asInt()).isOne();
  }

  @Test
  void aFileOfATableWithALogIsTakenOnlyIfAsked() throws IOException {
    Path table = Files.createDirectories(folder.resolve("table/_delta_log")).getParent();
    Path part = Files.copy(book.batch("a", "red fox"), table.resolve("part-0.json"));

    run("submit", target, part).failed(2, "_delta_log", "--ignore-table-log");
    assertThat(json("submit", target, part, "--ignore-table-log").get("input_version").asInt())
        .isOne();
  }

  @Test
  void lostPagesAreReportedApartFromOtherRecords() throws IOException {
    String record =
        "WARC/1.1\r\nWARC-Type: %s\r\nWARC-Target-URI: http://a.com/\r\nContent-Length: 19\r\n\r\n%s\r\n\r\n\r\n\r\n";
    Path crawl =
        Files.writeString(
            folder.resolve("crawl.warc"),
            record.formatted("request", "GET /a HTTP/1.1")
                + record.formatted("response", "HTTP/1.1 503 No"));

    assertThat(json("submit", target, crawl).get("lost").toString())
        .isEqualTo("[{\"reason\":\"status 503\",\"records\":1,\"example\":\"http://a.com/\"}]");
    assertThat(Cli.onTerminal("submit", target, crawl).out())
        .contains(
            "Skipped 1 archive record ",
            "1 page could not",
            "status 503: 1, such as http://a.com/");
  }

  @Test
  void revisitRecordsAreReportedAndKeptOutOfSnapshots() throws IOException {
    Path jar = folder.resolve("index.jar");
    Jars.tallyByUrl(jar);
    json("deploy", book.store, "--pipeline", "com.example.Tally", "--jar", jar);
    String revisit =
        """
        WARC/1.1\r
        WARC-Type: revisit\r
        WARC-Target-URI: http://a.com/\r
        WARC-Refers-To-Target-URI: %s\r
        Content-Length: 0\r
        \r
        \r
        \r
        """;
    Path same = Files.writeString(folder.resolve("1.warc"), revisit.formatted("http://a.com/"));
    Path other = Files.writeString(folder.resolve("2.warc"), revisit.formatted("http://b.com/"));

    run("submit", target, same, other, "--snapshot", "--confirm").failed(2, "found unchanged");
    run("submit", target, same, other).failed(2, "http://a.com/", "--skip-revisits");
    assertThat(json("submit", target, same, other, "--skip-revisits").toString())
        .endsWith(
            "\"skipped\":2,\"other_url_revisits\":1,\"refetch\":{\"count\":1,\"urls\":[\"http://a.com/\"]}}");
    json("submit", target, same, other, "--skip-revisits", "--id", "twice");
    assertThat(json("submit", target, same, other, "--id", "twice").toString())
        .contains("\"duplicate\":true", "http://a.com/");
    assertThat(Cli.onTerminal("submit", target, other, "--skip-revisits").out())
        .contains("Fetch 1 URL again", "http://a.com/");
  }

  @Test
  void runAndVerifyReportTheirMachinesAndKeepProgressOffStandardOutput() throws IOException {
    json("submit", target, book.batch("a", "red fox"));

    Cli.Result ran = run("run", target, "--json");
    Cli.Result verified = run("verify", target, "--json");

    assertThat(ran.json().get("machines"))
        .hasToString("{\"slowest\":[],\"excluded\":[],\"excluded_count\":0}");
    assertThat(json("history", target).at("/versions/0/run/machines"))
        .isEqualTo(ran.json().get("machines"));
    assertThat(ran.err()).contains("Running: ");
    assertThat(verified.json().get("ok").asBoolean()).isTrue();
    assertThat(verified.err()).contains("Verifying: ");
  }

  @Test
  void theWithdrawnOptionOnlyNewIsRefusedAndNothingIsAccepted() throws IOException {
    Path batch = book.batch("a", "ant");

    run("submit", target, "--only-new", folder, batch).failed(2, "--only-new");
    run("submit", target, batch, "--only-new", folder).failed(2, "--only-new");

    assertThat(json("status", target)).isEqualTo(status(0, 0, 0));
  }

  @Test
  void aDeployedJobGetsItsParametersAndItsInputGainsAField() throws Exception {
    Path a = book.file("{\"id\":\"a\",\"size\":5,\"colour\":\"red\"}");
    Path b = book.file("{\"id\":\"b\",\"size\":1}");
    deploySizes("int size", "least=0").succeeded();
    json("submit", target, a, b, "--id", "staged ü");
    json("run", target);

    deploySizes("int size", "lest=2").failed(2, "never reads the parameter 'lest'");
    deploySizes("int size, String colour", "least=2").failed(2, "'colour' is required");
    deploySizes("Optional<String> colour, long size", "least=2").succeeded();

    assertThat(json("submit", target, a, b, "--id", "staged ü").get("duplicate").asBoolean())
        .isTrue();
    json("submit", target, a, b);
    settledStatus();
    assertThat(run("get", target, "large").lines())
        .containsExactly(parse("{\"id\":\"a\",\"colour\":\"red\",\"size\":5}"));

    json("submit", target, a, b);
    Path blue = book.file("{\"id\":\"a\",\"size\":5,\"colour\":\"blue\"}");
    json("submit", target, blue);
    json("run", target);
    assertThat(run("get", target, "large").out()).contains("blue");
    assertThat(json("verify", target).get("ok").asBoolean()).isTrue();
  }

  @Test
  void aFieldThatWasDroppedCannotReturn() throws Exception {
    String line = "{\"id\":\"%s\",\"size\":5,\"colour\":\"red\"}";
    Path plain = book.file(line.formatted("plain"));
    Path resent = book.file(line.formatted("resent"));
    deploySizes("int size, Optional<String> colour", "least=0").succeeded();
    json("submit", target, book.file(line.formatted("idle")), plain, resent);
    json("run", target);
    deploySizes("int size", "least=0").succeeded();
    json("submit", target, resent);
    settledStatus();

    json("submit", target, resent);
    json("submit", target, plain);
    json("run", target);
    var before = run("get", target, "large").lines();

    deploySizes("int size, Optional<String> colour", "least=0")
        .failed(2, "'colour' was dropped", "another name");

    settledStatus();
    assertThat(run("get", target, "large").lines()).hasSize(3).isEqualTo(before);
  }

  private Cli.Result deploySizes(String fields, String parameter) throws IOException {
    Path jar = folder.resolve("sizes.jar");
    Jars.sizes(jar, fields);
    return run(
        "deploy",
        book.store,
        "--pipeline",
        "com.example.Sizes",
        "--jar",
        jar,
        "--param",
        parameter);
  }

  @Test
  void speaksPlainlyToAPerson() throws IOException {
    Path batch = book.batch("a", "red red \\u001b[2J");

    assertThat(run("submit", target, batch).out()).contains("input version 1");
    assertThat(run("status", target).out()).contains("1 batch is pending");
    assertThat(run("explain", target).out())
        .contains("count words", "invertible", "first version")
        .containsPattern("cost of a change.*\n +1  ")
        .contains("\n  count words\n    invertible reducer: 'count words' only counts rows");
    assertThat(json("explain", target).get("rules").toString())
        .contains(
            "{\"step\":\"count words\",\"name\":\"invertible reducer\",\"applied\":true,\"reason\":");
    assertThat(run("run", target, "--steps").out()).contains("Published version 1", "count words");
    assertThat(run("history", target).out()).contains("full", "ago");
    assertThat(run("verify", target).out()).contains("Version 1 equals");
    assertThat(Cli.onTerminal("get", target, "words").out())
        .containsPattern("red +2")
        .contains("(2 rows of version 1)")
        .doesNotContain("\u001b");
  }

  @Test
  void getsAWholeTableAcrossPages() throws IOException {
    publish(book.randomBatch(3_000, 20_000));

    assertThat(book.expected()).hasSizeGreaterThan(10_000);
    assertThat(Notebook.counts(run("get", target, "words").lines())).isEqualTo(book.expected());
    assertThat(json("get", target, "words", "--limit", 5_001).get("rows")).hasSize(5_001);
    run("get", target, "wrods").failed(2, "Did you mean 'words'?");
    run("get", target, "words", "--version", 9).failed(2, "no version 9");
  }

  @Test
  void refusesABatchWholeForOneBadLine() throws IOException {
    Path good = book.file("{\"id\": \"a\", \"text\": \"x\"}\n");
    Path bad = book.file("{\"id\": \"b\", \"text\": \"x\"}\n\n{\"text\": \"no id\"}\n");

    run("submit", target, good, bad).failed(2, bad.getFileName().toString(), "line 3");

    assertThat(json("status", target)).isEqualTo(status(0, 0, 0));
  }

  @Test
  void refusesAnArchiveThatIsCutShort() throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(packed)) {
      Files.copy(book.randomBatch(200, 200), gzip);
    }
    for (int lost : new int[] {1, 8, packed.size() / 2}) {
      Path cut = folder.resolve("cut.jsonl.gz");
      Files.write(cut, Arrays.copyOf(packed.toByteArray(), packed.size() - lost));

      run("submit", target, cut).failed(2, "cut.jsonl.gz");
    }
    assertThat(json("status", target)).isEqualTo(status(0, 0, 0));
  }

  @Test
  void refusesAnIdThatNamesOtherLines() throws IOException {
    json("submit", target, book.batch("a", "one"), "--id", "monday");

    run("submit", target, book.file("{\"id\":\"a\",\"text\":\"two\"}"), "--id", "monday")
        .failed(2, "monday");

    json("run", target);
    book.assertExact();
  }

  @Test
  void keepsABatchThatMakesTheJobThrowUntilALaterOneFixesIt() throws IOException {
    publish(book.batch("a", "calm"));
    json("submit", target, book.batch("b", "fine", "culprit", "boom"));

    run("run", target).failed(1, "map notes", "culprit", "too loud");

    JsonNode status = json("status", target);
    assertThat(status.toString())
        .startsWith("{\"version\":1,")
        .contains("\"input_version\":1,\"accepted\":2,");
    assertThat(status.at("/last_failure/message").asText()).contains("culprit");
    assertThat(run("status", target).out()).contains("The last run failed", "culprit");

    assertThat(publish(book.batch("culprit", null)).get("mode").asText()).isEqualTo("incremental");
    assertThat(statusWithoutSample()).isEqualTo(status(2, 3, 3));
    assertThat(json("status", target).at("/sample/round_runs").asInt()).isEqualTo(2);
    assertThat(run("status", target).out()).contains("A pass over all takes about 2 runs");
    book.assertExact();
  }

  @Test
  void quarantinesARecordListsItAndReleasesIt() throws IOException {
    publish(book.batch("a", "calm", "b/ü &", "quiet"));
    json("submit", target, book.file("{\"id\":\"culprit\",\"text\":\"boom\"}"));
    run("run", target).failed(1, "culprit");

    run("quarantine", target, "nobody").failed(2, "no record with the key 'nobody'");
    run("release", target, "a").failed(2, "no quarantined record");
    json("quarantine", target, "culprit", "b/ü &", "--reason", "too loud");
    assertThat(run("quarantined", target).out()).contains("0 records", "applies 1 batch");
    assertThat(run("run", target).out()).contains("1 record, and 2 in quarantine");

    assertThat(book.published()).containsOnlyKeys("calm");
    assertThat(run("quarantined", target).out()).contains("2 records", "culprit", "too loud");
    assertThat(json("quarantined", target, "--limit", 1).get("records")).hasSize(1);
    assertThat(json("quarantined", target, "culprit"))
        .isEqualTo(parse("{\"id\":\"culprit\",\"text\":\"boom\"}"));

    assertThat(json("release", target, "b/ü &", "--id", "r").get("duplicate").asBoolean())
        .isFalse();
    assertThat(json("release", target, "b/ü &", "--id", "r").get("duplicate").asBoolean()).isTrue();
    run("release", target, "culprit", "--id", "r").failed(2, "other content");
    json("submit", target, book.batch("culprit", "sorry"));
    json("release", target, "--all");
    assertThat(json("run", target).get("quarantined_records").asInt()).isZero();
    book.assertExact();
  }

  @Test
  void replacesAnEarlierExportAndNeverMixesWithIt() throws IOException {
    Path out = folder.resolve("out");
    publish(book.batch("a", "old words"));
    Map<String, Long> first = book.expected();
    publish(book.batch("a", "new words words"));

    json("export", target, "--out", out, "--format", "parquet");
    json("export", target, "--out", out, "--version", 1);
    assertThat(Notebook.counts(Folders.rows(out.resolve("words")))).isEqualTo(first);
    assertThat(json("export", target, "--out", out).at("/tables/0/rows").asInt()).isEqualTo(2);
    assertThat(Notebook.counts(Folders.rows(out.resolve("words")))).isEqualTo(book.expected());
    assertThat(out.toFile().list())
        .filteredOn(name -> !name.startsWith(".manifest-"))
        .containsExactly("words");

    Path mine = Files.writeString(out.resolve("words/mine.jsonl"), "{}");
    run("export", target, "--out", out).failed(2, "mine.jsonl");
    run("export", target, "--out", out, "--table", "word").failed(2, "Did you mean 'words'?");
    assertThat(mine).exists();
  }

  @Test
  void cleansUpAllButTheNewestAndThePinned() throws IOException {
    for (int version = 1; version <= 4; version++) {
      publish(book.batch("a", "v" + version));
    }
    assertThat(json("clean", target, "--keep", 1, "--keep-for", "1d").toString())
        .contains("\"versions_expired\":0,");
    json("pin", target, "--version", 3, "--for", "2h");

    assertThat(json("clean", target, "--keep", 1).toString())
        .startsWith("{\"oldest_kept\":3,\"versions_expired\":2,");

    assertThat(run("get", target, "words", "v3", "--version", 3).lines()).hasSize(1);
    run("get", target, "words", "--version", 2).failed(2, "ersion 2");
    run("changes", target, "words", "--from", 2, "--to", 4).failed(2, "ersion 2");
  }

  @Test
  void undoesAMistakenSnapshotWhetherItIsPendingOrPublished() throws IOException {
    publish(book.batch("a", "red fox", "b", "red hen"));
    Path wrong = book.file("{\"id\": \"z\", \"text\": \"oops\"}");
    json("submit", target, wrong, "--snapshot", "--confirm", "--id", "mistake");

    run("rollback", target, "--to", 1).failed(2, "snapshot 'mistake', pending", "--confirm");
    assertThat(run("rollback", target, "--to", 1, "--confirm", "--id", "undo").succeeded().out())
        .contains("undoes 1 batch", "mistake");
    assertThat(json("run", target).get("changed_records").asInt()).isZero();
    json("submit", target, wrong, "--snapshot", "--confirm", "--id", "again");
    json("run", target);
    run("rollback", target, "--to", 2).failed(2, "would delete the only record", "--confirm");
    assertThat(json("rollback", target, "--to", 2, "--confirm").at("/undone/batches/0/id").asText())
        .isEqualTo("again");
    assertThat(run("explain", target).out()).contains("back to version 2");
    assertThat(json("clean", target, "--keep", 1).get("oldest_kept").asInt()).isEqualTo(2);
    assertThat(publish(book.batch("b", "grey hen")).get("version").asInt()).isEqualTo(4);

    book.assertExact();
    assertThat(json("verify", target).get("ok").asBoolean()).isTrue();
    json("clean", target, "--keep", 1);
    run("rollback", target, "--to", 2).failed(2, "version 2", "expired");
    assertThat(json("rollback", target, "--to", 1, "--id", "undo").get("duplicate").asBoolean())
        .isTrue();
    assertThat(json("batches", target).findValuesAsText("kind"))
        .containsExactly("changes", "rollback", "snapshot", "rollback", "snapshot", "changes");
    assertThat(run("batches", target, "--limit", 2).out())
        .contains("rollback to version 2", "published in version 4", "--before 5");
  }

  @Test
  void aRollbackThatRemovesMostOfAnInputNeedsConfirmation() throws IOException {
    publish(book.batch("a", "fox"));
    publish(book.batch("b", "hen"));
    publish(book.batch("c", "owl", "d", "cat"));

    run("rollback", target, "--to", 0).failed(2, "'notes'", "from 4 to 0", "--confirm");
    run("rollback", target, "--to", 1).failed(2, "from 4 to 1", "Nothing was accepted");
    assertThat(statusWithoutSample()).isEqualTo(status(3, 3, 3));

    json("rollback", target, "--to", 2, "--id", "half");
    assertThat(publish(book.batch("c", "owl", "d", "cat", "e", "bee")).get("records").asInt())
        .isEqualTo(5);
    assertThat(json("rollback", target, "--to", 2, "--id", "half").get("duplicate").asBoolean())
        .isTrue();
    json("rollback", target, "--to", 0, "--confirm");
    assertThat(json("run", target).get("records").asInt()).isZero();
  }

  @Test
  void aRollbackToAsManyOtherRecordsNeedsConfirmation() throws IOException {
    publish(book.batch("a", "fox", "b", "hen", "c", "owl"));
    Path others =
        book.file(
            """
        {"id": "a", "text": "fox"}
        {"id": "y", "text": "cat"}
        {"id": "z", "text": "bee"}""");
    json("submit", target, others, "--snapshot", "--confirm");
    json("run", target);

    run("rollback", target, "--to", 1).failed(2, "2 of the 3 records", "--confirm");
    json("rollback", target, "--to", 1, "--confirm");
  }

  @Test
  void aRecordThatStopsARunComesWithItsQuarantineCommand() throws IOException {
    publish(book.batch("a", "red fox"));
    json("submit", target, book.file("{\"id\": \"-it's $x\", \"text\": \"boom\"}"));
    var failed = run("run", target);
    String fingerprint = json("status", target).at("/last_failure/records/0/fingerprint").asText();
    String command =
        "deltaforge quarantine %s --input notes --fingerprint %s -- '-it'\\''s $x'"
            .formatted(target, fingerprint);

    failed.failed(1, command);
    assertThat(run("status", target).out()).contains(command);

    run("quarantine", target, "--input", "notes", "--fingerprint", fingerprint, "--", "-it's $x")
        .succeeded();
    json("run", target);
    book.assertExact();
  }

  @Test
  void thePrintedCommandSparesARecordThatWasFixedMeanwhile() throws IOException {
    json("submit", target, book.file("{\"id\": \"a\", \"text\": \"boom\"}"));
    Object[] command = quarantineCommandOfARun();
    json("submit", target, book.batch("a", "red fox"));

    run(command).succeeded();

    assertThat(json("run", target).get("records").asInt()).isEqualTo(1);
    book.assertExact();
  }

  @Test
  void thePrintedCommandFindsAKeyThatIsTooLongToPrint() throws IOException {
    publish(book.batch("a", "red fox"));
    json(
        "submit",
        target,
        book.file("{\"id\": \"%s\", \"text\": \"boom\"}".formatted("x".repeat(400))));

    run(quarantineCommandOfARun()).succeeded();

    assertThat(json("run", target).get("quarantined_records").asInt()).isEqualTo(1);
    book.assertExact();
  }

  private Object[] quarantineCommandOfARun() {
    String error = run("run", target).err();
    return error
        .substring(error.indexOf("deltaforge quarantine") + "deltaforge".length())
        .strip()
        .split(" ");
  }

  @Test
  void exportsAnInputAsLinesThatItTakesBack() throws IOException {
    Path out = folder.resolve("out");
    publish(book.randomBatch(300, 200));
    JsonNode tables = json("history", target).at("/versions/0/tables");
    json("rollback", target, "--to", 0, "--confirm");
    json("run", target);

    assertThat(json("export", target, "--input", "notes", "--out", out).at("/tables/0/rows"))
        .hasToString("0");
    json("export", target, "--input", "notes", "--out", out, "--version", 1);
    publish(out.resolve("notes"));

    assertThat(json("history", target).at("/versions/0/tables")).isNotEmpty().isEqualTo(tables);
    run("export", target, "--input", "note", "--out", out).failed(2, "Did you mean 'notes'?");
    run("export", target, "--input", "notes", "--table", "words", "--out", out)
        .failed(2, "--table");
  }

  @Test
  void anExportThatLeftOutQuarantinedRecordsIsNoSnapshotUnlessConfirmed() throws IOException {
    Path out = folder.resolve("out");
    Path saved = out.resolve("notes");
    publish(book.batch("a", "red", "b", "green", "c", "blue"));
    json("quarantine", target, "c");
    json("run", target);
    run("export", target, "--input", "notes", "--out", out).failed(2, "quarantined", "--confirm");
    json("export", target, "--input", "notes", "--out", out, "--confirm");

    run("submit", target, saved, "--snapshot").failed(2, "quarantined");

    json("submit", target, saved);
    Path line = book.file(json("quarantined", target, "c").toString());
    json("submit", target, saved, line, "--snapshot", "--id", "back", "--confirm");
    json("submit", target, saved, line, "--snapshot", "--id", "back");
    json("release", target, "--all");
    assertThat(json("run", target).get("records").asInt()).isEqualTo(3);
    json("export", target, "--input", "notes", "--out", out);
    json("submit", target, saved, "--snapshot");
  }

  /** A server builds by itself, even if it runs only when asked. On a store, a run builds. */
  @Test
  void aNewJobGoesLiveAndOneThatFailsLeavesItRunning() throws IOException, InterruptedException {
    publish(book.batch("a", "red fox"));

    deploy(jar -> Jars.tally(jar, "new-"));
    assertThat(settledStatus().has("deployment")).isFalse();
    assertThat(Notebook.counts(run("get", target, "words").lines())).containsKey("new-fox");
    assertThat(json("verify", target, "--version", 1).get("ok").asBoolean()).isTrue();

    deploy(jar -> Jars.tallyThatFailsOn(jar, "fox"));
    JsonNode failed = settledStatus().get("deployment");
    assertThat(failed.at("/failure/records/0/input").asText()).isEqualTo("notes");
    assertThat(run("status", target).out()).contains("Deployment 3", "failed", "too loud");
    assertThat(publish(book.batch("b", "hen")).get("mode").asText()).isEqualTo("incremental");
    assertThat(Notebook.counts(run("get", target, "words").lines())).containsKey("new-hen");
    assertThat(json("deployments", target).findValuesAsText("state"))
        .containsExactly("failed", "live", "retired");
    assertThat(run("deployments", target).out()).contains("retired", "too loud");
    assertThat(run("cancel", target, "--deployment").out()).contains("No deployment");
  }

  private void deploy(ThrowingConsumer<Path> build) {
    build.accept(book.jar);
    json("deploy", book.store, "--pipeline", "com.example.Tally", "--jar", book.jar);
  }

  private JsonNode settledStatus() throws InterruptedException {
    run("run", target);
    while (json("status", target).at("/deployment/state").asText().equals("building")) {
      assertThat(isRemote()).isTrue();
      Thread.sleep(100);
    }
    return json("status", target);
  }

  private JsonNode publish(Path batch) {
    json("submit", target, batch);
    return json("run", target, "--mode", "incremental");
  }

  private String idOf(int version) {
    return version == 0
        ? "0".repeat(16)
        : json("get", target, "words", "--version", version).path("version_id").asText();
  }

  private JsonNode statusWithoutSample() {
    return ((ObjectNode) json("status", target)).without("sample");
  }

  private JsonNode status(int version, int inputVersion, int accepted) {
    return parse(
        "{\"version\":%d,\"version_id\":\"%s\",\"input_version\":%d,\"accepted\":%d}"
            .formatted(version, idOf(version), inputVersion, accepted));
  }

  private static JsonNode change(String op, String word, int count) {
    return parse(
        "{\"op\":\"%s\",\"row\":{\"word\":\"%s\",\"count\":%d}}".formatted(op, word, count));
  }
}
