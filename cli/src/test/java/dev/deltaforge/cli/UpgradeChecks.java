package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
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
import org.junit.jupiter.api.io.TempDir;

/** What must hold of a {@link ReleasedStore} after its upgrade. A store is a path or a URL. */
abstract class UpgradeChecks {
  /** The table of a costly map's answers, which differ from call to call. */
  static final String ANSWERS = "stamps";

  static final int PINNED = 2;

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

  static String nextBatch(String name) {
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

  void assertKeptVersionsReadTheSame(ReleasedStore released, Object upgraded) throws IOException {
    for (Path version : foldersIn(released.exports())) {
      assertThat(export(upgraded, "--version=" + version.getFileName()))
          .isEqualTo(tablesIn(version));
    }
  }

  static void assertRepeatsAreDuplicates(ReleasedStore released, Object upgraded)
      throws IOException {
    assertThat(released.commandsFor(upgraded))
        .filteredOn(command -> List.of("submit", "quarantine").contains(command[0]))
        .isNotEmpty()
        .allSatisfy(command -> assertThat(json(command).get("duplicate").asBoolean()).isTrue());
  }

  static void assertSameLists(Object upgraded, Path fresh) {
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

  void assertSameRows(ReleasedStore released, Object upgraded, Path fresh) throws IOException {
    Map<String, List<JsonNode>> actual = export(upgraded, "--format=jsonl");
    Map<String, List<JsonNode>> expected = export(fresh, "--format=jsonl");
    if (expected.containsKey(ANSWERS)) {
      List<JsonNode> answers = actual.remove(ANSWERS);
      assertThat(answers.stream().map(row -> row.get("text")))
          .isEqualTo(expected.remove(ANSWERS).stream().map(row -> row.get("text")).toList());
      assertNoSavedAnswerWasAskedForAgain(released, answers);
    }
    assertThat(actual).isEqualTo(expected);
    String input = released.name().equals("crawl") ? "--input=crawl" : "--input=notes";
    assertThat(recordsOf(upgraded, input)).isEqualTo(recordsOf(fresh, input));
    assertSameLists(upgraded, fresh);
  }

  /** Leaves out the dates of fetches and of deletes, which no earlier release kept. */
  private Map<String, List<JsonNode>> recordsOf(Object store, String input) throws IOException {
    Map<String, List<JsonNode>> lines = export(store, input);
    for (List<JsonNode> all : lines.values()) {
      all.removeIf(line -> line.has("deleted") && line.has(Stamp.ARCHIVE_DATE));
      all.forEach(line -> ((ObjectNode) line).remove(Stamp.ARCHIVE_DATE));
    }
    return lines;
  }

  static void assertNoSavedAnswerWasAskedForAgain(ReleasedStore released, List<JsonNode> answers)
      throws IOException {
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

  Map<String, List<JsonNode>> export(Object store, String option) throws IOException {
    Path out = Files.createTempDirectory(folder, "export");
    json("export", store, "--out", out, option, "--confirm");
    return tablesIn(out);
  }

  static Map<String, List<JsonNode>> tablesIn(Path export) throws IOException {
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
