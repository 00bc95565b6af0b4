package dev.deltaforge.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A store that runs a user's own jar, beside a plain count of the words that it was given. */
final class Notebook {
  final Path store;
  final Path jar;
  private final Path folder;
  private final Map<String, String> notes = new HashMap<>();
  private final Random random = new Random(1);
  private int files;

  Notebook(Path folder) throws IOException {
    this.folder = folder;
    this.store = folder.resolve("store");
    this.jar = folder.resolve("tally.jar");
    Jars.tally(jar, "");
    Cli.json("init", store, "--pipeline", "com.example.Tally", "--jar", jar, "--partitions", 8);
  }

  /** Writes a batch of ids and texts in turn, and from now on expects it. A null text deletes. */
  Path batch(String... idsAndTexts) throws IOException {
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < idsAndTexts.length; i += 2) {
      String id = idsAndTexts[i];
      String text = idsAndTexts[i + 1];
      notes.compute(id, (key, old) -> text);
      String rest = text == null ? "\"deleted\": true" : "\"text\": \"" + text + "\"";
      lines.append("{\"id\": \"%s\", %s}\n".formatted(id, rest));
    }
    return file(lines.toString());
  }

  /** Writes a batch that gives new texts to {@code count} of the notes below {@code ids}. */
  Path randomBatch(int count, int ids) throws IOException {
    String[] idsAndTexts = new String[2 * count];
    for (int i = 0; i < count; i++) {
      idsAndTexts[2 * i] = "note" + random.nextInt(ids);
      idsAndTexts[2 * i + 1] =
          random.ints(12, 0, ids).mapToObj(word -> "w" + word).collect(Collectors.joining(" "));
    }
    return batch(idsAndTexts);
  }

  /** Writes a file that is not expected to be accepted. */
  Path file(String content) throws IOException {
    return Files.writeString(folder.resolve("batch-" + files++ + ".jsonl"), content);
  }

  /** Submits a batch, runs, and returns the run's report. */
  JsonNode publish(Path batch) {
    Cli.json("submit", store, batch);
    return Cli.json("run", store, "--mode", "incremental");
  }

  Map<String, Long> expected() {
    Map<String, Long> counts = new TreeMap<>();
    for (String text : notes.values()) {
      for (String word : text.split(" ")) {
        counts.merge(word, 1L, Long::sum);
      }
    }
    return counts;
  }

  Map<String, Long> published() {
    return counts(Cli.run("get", store, "words").lines());
  }

  void assertExact() {
    assertThat(published()).isEqualTo(expected());
  }

  static Map<String, Long> counts(List<JsonNode> rows) {
    return rows.stream()
        .collect(
            Collectors.toMap(row -> row.get("word").asText(), row -> row.get("count").asLong()));
  }
}
