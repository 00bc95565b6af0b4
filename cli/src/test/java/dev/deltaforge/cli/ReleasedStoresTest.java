package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.net.InternetDomainName;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.examples.webindex.WebIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jsoup.Jsoup;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades the stores that each release wrote, with the jars that are in them. */
class ReleasedStoresTest {
  /** The table of a costly map's answers, which differ from call to call. */
  private static final String ANSWERS = "stamps";

  private static final int PINNED = 2;

  @TempDir Path folder;

  @BeforeAll
  static void installJobs(@TempDir Path home) throws IOException {
    Jars.copy(home.resolve("lib/jobs"), WebIndex.class, Jsoup.class, InternetDomainName.class);
    System.setProperty("deltaforge.home", home.toString());
  }

  @AfterAll
  static void removeJobs() {
    System.clearProperty("deltaforge.home");
  }

  static Stream<Arguments> stores() {
    return ReleasedStore.FORMATS.stream()
        .flatMap(
            format -> Stream.of("crawl", "notes", "deploying").map(it -> Arguments.of(format, it)));
  }

  @ParameterizedTest(name = "format {0}, {1}")
  @MethodSource("stores")
  void opensWholeAndGoesOnLikeANewStore(int format, String name) throws IOException {
    ReleasedStore released = ReleasedStore.unpack(format, name, folder);
    Path upgraded = released.path();
    Path fresh = folder.resolve("fresh");
    released.commandsFor(fresh).forEach(command -> run(command).succeeded());

    assertKeptVersionsReadTheSame(released);
    assertRepeatsAreDuplicates(released);
    assertSameLists(upgraded, fresh);

    json("run", upgraded);
    json("run", fresh);
    assertSameRows(released, fresh);

    Path batch = Files.writeString(folder.resolve("next.jsonl"), nextBatch(name));
    for (Path store : List.of(upgraded, fresh)) {
      json("submit", store, batch, "--id", "next");
      for (JsonNode key : json("quarantined", store).findValues("key")) {
        String value = key.elements().next().asText();
        json("release", store, value, "--id", "release" + value.hashCode());
      }
      assertThat(json("run", store, "--mode", "incremental").get("mode").asText())
          .isEqualTo("incremental");
    }
    assertSameRows(released, fresh);

    for (Path store : List.of(upgraded, fresh)) {
      json("rollback", store, "--to", 1, "--id", "back");
      json("run", store);
    }
    assertSameRows(released, fresh);
    assertKeptVersionsReadTheSame(released);

    json("clean", upgraded, "--keep", 1, "--keep-for", 0);
    assertThat(json("history", upgraded).get("versions"))
        .extracting(version -> version.get("version").asLong())
        .contains((long) PINNED)
        .doesNotContain(1L);
    assertThat(export(upgraded, "--version=" + PINNED))
        .isEqualTo(tablesIn(released.exports().resolve("" + PINNED)));
    assertRepeatsAreDuplicates(released);
    run("verify", upgraded).succeeded();
  }

  @ParameterizedTest
  @FieldSource("dev.deltaforge.cli.ReleasedStore#FORMATS")
  void theReleasesJobGoesOnIfItsWaitingDeploymentIsCancelled(int format) throws IOException {
    Path store = ReleasedStore.unpack(format, "deploying", folder).path();
    // Release 0.1 made a job live at once.
    if (format > 1) {
      json("cancel", store, "--deployment");
    }

    json("run", store);

    assertThat(run("get", store, "labelled", 12).json().get("text").asText())
        .isEqualTo((format > 1 ? "edition-three" : "four") + ": pending note 12");
  }

  @ParameterizedTest
  @FieldSource("dev.deltaforge.cli.ReleasedStore#FORMATS")
  void aRefusalBeforeTheFirstBatchOfAnUpgradeIsFinal(int format) throws IOException {
    Path store = ReleasedStore.unpack(format, "notes", folder).path();
    Path dump = Files.writeString(folder.resolve("dump.jsonl"), nextBatch("notes"));

    run("submit", store, dump, "--snapshot", "--id=dump").failed(2, "--confirm");
    json("submit", store, dump, "--snapshot", "--confirm");

    run("submit", store, dump, "--snapshot", "--id=dump").failed(2, "refused");
    json("submit", store, dump, "--snapshot", "--id=another");
  }

  @ParameterizedTest
  @FieldSource("dev.deltaforge.cli.ReleasedStore#FORMATS")
  void aCopyFromBeforeTheUpgradeIsRestoredAndCaughtUp(int format) throws IOException {
    Path old = ReleasedStore.unpack(format, "deploying", folder).path();
    Path backup = ReleasedStore.unpack(format, "deploying", folder.resolve("backup")).path();
    Path batches = Files.createDirectory(folder.resolve("batches"));
    json(
        "submit", old, Files.writeString(batches.resolve("next"), nextBatch("notes")), "--id=next");
    json("run", old);
    Map<String, List<JsonNode>> expected = export(old, "--format=jsonl");

    Path copied = folder.resolve("copied");
    json("restore", backup, copied, "--catch-up-from", old);
    assertThat(export(copied, "--format=jsonl")).isEqualTo(expected);

    Path replayed = folder.resolve("replayed");
    Folders.damage(old.resolve("input"));
    json("restore", backup, replayed, "--catch-up-from", old, "--batches", batches);
    json("run", replayed);
    assertThat(export(replayed, "--table=labelled"))
        .containsEntry("labelled", expected.get("labelled"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void uploadsGoOnWhileTheGuardRefusesTheReleasesJob(int format) throws IOException {
    ReleasedStore released = ReleasedStore.unpack(format, "unsealed", folder);
    Path store = released.path();

    json("submit", store, released.file("pending-notes.jsonl"));
    assertThat(run("run", store).err()).contains("--secret PATH");
    mend(released, format > 1 ? "--keep-answers=stamp" : "--json").succeeded();
    json("run", store);

    assertThat(export(store, "--table=labelled").get("labelled"))
        .extracting(row -> row.get("id").asInt())
        .containsExactlyInAnyOrder(0, 1, 3, 4, 5, 6, 7, 8, 9, 12);
    run("verify", store).succeeded();
  }

  @Test
  void theAnswersOfARefusedJobGoToItsFirstLabelOnTheOperatorsWord() throws IOException {
    ReleasedStore released = ReleasedStore.unpack(2, "unsealed", folder);

    mend(released, "--dry-run").failed(2, "--keep-answers 'stamp'", "another name");
    mend(released, "--pipeline=com.example.Notes").failed(2, "--keep-answers 'stamp'");
    mend(released, "--keep-answers=stamp").succeeded();
    json("run", released.path());

    Map<String, List<JsonNode>> tables = export(released.path(), "--format=jsonl");
    assertThat(tables.get("labelled").get(0).get("text").asText()).startsWith("edition-one");
    assertNoSavedAnswerWasAskedForAgain(released, tables.get(ANSWERS));
  }

  private static Cli.Result mend(ReleasedStore released, String option) {
    String jar = "--jar=" + released.file("one.jar");
    return released.format() > 1
        ? run("deploy", released.path(), jar, option, "--param=prefix=edition-")
        : run("deploy", released.path(), jar, option);
  }

  private static String nextBatch(String name) {
    return name.equals("crawl")
        ? """
        {"url": "https://site0.example/0", "html": "<a href='https://site1.example/1'>next</a>"}
        {"url": "https://site2.example/14", "deleted": true}
        """
        : """
        {"id": 13, "author": "author0", "text": "first note 3"}
        {"id": 5, "author": "another", "text": "first note 5"}
        """;
  }

  private void assertKeptVersionsReadTheSame(ReleasedStore released) throws IOException {
    for (Path version : foldersIn(released.exports())) {
      assertThat(export(released.path(), "--version=" + version.getFileName()))
          .isEqualTo(tablesIn(version));
    }
  }

  private static void assertRepeatsAreDuplicates(ReleasedStore released) throws IOException {
    assertThat(released.commandsFor(released.path()))
        .filteredOn(command -> List.of("submit", "quarantine").contains(command[0]))
        .isNotEmpty()
        .allSatisfy(command -> assertThat(json(command).get("duplicate").asBoolean()).isTrue());
  }

  private static void assertSameLists(Path upgraded, Path fresh) {
    Map.of(
            "batches", List.of("id", "kind", "pending"),
            "quarantined", List.of("key", "reason"))
        .forEach(
            (command, fields) -> {
              JsonNode expected = json(command, fresh);
              JsonNode actual = json(command, upgraded);
              for (String field : fields) {
                assertThat(actual.findValues(field)).isEqualTo(expected.findValues(field));
              }
            });
  }

  private void assertSameRows(ReleasedStore released, Path fresh) throws IOException {
    Map<String, List<JsonNode>> actual = export(released.path(), "--format=jsonl");
    Map<String, List<JsonNode>> expected = export(fresh, "--format=jsonl");
    if (expected.containsKey(ANSWERS)) {
      List<JsonNode> answers = actual.remove(ANSWERS);
      assertThat(answers.stream().map(row -> row.get("text")))
          .isEqualTo(expected.remove(ANSWERS).stream().map(row -> row.get("text")).toList());
      assertNoSavedAnswerWasAskedForAgain(released, answers);
    }
    assertThat(actual).isEqualTo(expected);
    String input = released.name().equals("crawl") ? "--input=crawl" : "--input=notes";
    assertThat(recordsOf(released.path(), input)).isEqualTo(recordsOf(fresh, input));
    assertSameLists(released.path(), fresh);
  }

  /** Leaves out the dates of fetches and of deletes, which no earlier release kept. */
  private Map<String, List<JsonNode>> recordsOf(Path store, String input) throws IOException {
    Map<String, List<JsonNode>> lines = export(store, input);
    for (List<JsonNode> all : lines.values()) {
      all.removeIf(line -> line.has("deleted") && line.has(Stamp.ARCHIVE_DATE));
      all.forEach(line -> ((ObjectNode) line).remove(Stamp.ARCHIVE_DATE));
    }
    return lines;
  }

  private static void assertNoSavedAnswerWasAskedForAgain(
      ReleasedStore released, List<JsonNode> answers) throws IOException {
    Map<String, JsonNode> saved = new TreeMap<>();
    for (Path version : foldersIn(released.exports())) {
      for (JsonNode row : tablesIn(version).get(ANSWERS)) {
        saved.put(row.get("text").asText(), row.get("stamp"));
      }
    }
    assertThat(answers)
        .filteredOn(row -> saved.containsKey(row.get("text").asText()))
        .hasSizeGreaterThan(5)
        .allSatisfy(
            row -> assertThat(row.get("stamp")).isEqualTo(saved.get(row.get("text").asText())));
  }

  private Map<String, List<JsonNode>> export(Path store, String option) throws IOException {
    Path out = Files.createTempDirectory(folder, "export");
    json("export", store, "--out", out, option);
    return tablesIn(out);
  }

  private static Map<String, List<JsonNode>> tablesIn(Path export) throws IOException {
    Map<String, List<JsonNode>> tables = new TreeMap<>();
    for (Path table : foldersIn(export)) {
      List<JsonNode> rows = Folders.rows(table);
      rows.sort(Comparator.comparing(JsonNode::toString));
      tables.put(table.getFileName().toString(), rows);
    }
    return tables;
  }

  private static List<Path> foldersIn(Path parent) throws IOException {
    try (Stream<Path> paths = Files.list(parent)) {
      List<Path> folders = paths.filter(Files::isDirectory).toList();
      assertThat(folders).isNotEmpty();
      return folders;
    }
  }
}
