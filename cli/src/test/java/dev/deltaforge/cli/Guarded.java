package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Stores of a job that fails on the text "boom", unless its prefix is "fixed:". Its table may
 * shrink by a quarter, and no draft may be without its note. The producer keeps each batch under
 * its id.
 */
record Guarded(Path jar, Path folder) {
  static Path compile(Path folder) throws IOException {
    Path jar = folder.resolve("labels.jar");
    Jars.labels(
        jar,
        """
        String prefix = read(pipeline.file("prefix"));
        var drafts = pipeline.input(Input.of("drafts", Note.class, "id"));""",
        """
        .map(Note.class, note -> {
          if (note.text().equals("boom") && !prefix.equals("fixed:")) {
            throw new IllegalStateException();
          }
          while (note.text().equals("slow") && prefix.equals("slow:")) {
            if (java.lang.management.ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() > 3e9) {
              break;
            }
          }
          return new Note(note.id(), prefix.replace("strict", "1") + note.text().strip());
        }), "id");
        pipeline.expect("labels").shrinksAtMost(0.25);
        pipeline.output("orphans", drafts.groupBy(String.class, Note::id)
            .antiJoin("no note", notes.groupBy(String.class, Note::id)), "id");
        pipeline.expect("orphans").isEmpty();
        if (prefix.equals("strict:")) {
          pipeline.expect("drafted").isEmpty();
        }
        pipeline.output("drafted", drafts""");
    return jar;
  }

  Path batches() {
    return folder.resolve("batches");
  }

  /** Runs {@code init} or {@code deploy}. */
  Cli.Result giveJob(String command, Path store, String prefix) throws IOException {
    Path file = Files.writeString(folder.resolve("prefix"), prefix);
    return run(
        command,
        store,
        "--pipeline=com.example.Labels",
        "--jar",
        jar,
        "--file",
        "prefix=" + file,
        command.equals("init") ? "--partitions=2" : "--json");
  }

  /** Submits notes with one text, or deletes them if that is null. */
  Cli.Result submit(Path store, String id, String input, String keys, String text)
      throws IOException {
    return run("submit", store, write(id + ".jsonl", keys, text), "--id", id, "--input", input);
  }

  Path write(String name, String keys, String text) throws IOException {
    Path file = batches().resolve(name);
    Files.createDirectories(file.getParent());
    String rest = text == null ? "\"deleted\": true" : "\"text\": \"%s\"".formatted(text);
    return Files.write(
        file,
        Stream.of(keys.split(" "))
            .map(key -> "{\"id\": \"%s\", %s}".formatted(key, rest))
            .toList());
  }

  static String rows(Path store, String table) {
    return run("get", store, table).lines().stream()
        .map(row -> row.get("id").asText() + "=" + row.get("text").asText())
        .sorted()
        .collect(Collectors.joining(" "));
  }
}
