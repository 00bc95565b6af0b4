package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks, and batches over several inputs, as commands show them on any target. */
abstract class LibraryContract {
  @TempDir Path folder;
  Path store;
  String target;

  abstract String reach(Path location) throws IOException;

  /** Returns once the newest deployment has been built, or held. */
  abstract void awaitBuild(Predicate<JsonNode> status) throws InterruptedException;

  @BeforeEach
  void publishTenDocuments() throws IOException {
    store = folder.resolve("store");
    json(
        "init",
        store,
        "--pipeline",
        "com.example.Library",
        "--jar",
        jar("", ""),
        "--partitions",
        3);
    target = reach(store);
    json("submit", target, "--into", docs("0123456789", "public"), grants("0123456789", "all"));
    json("run", target);
  }

  @Test
  void aBatchOverTwoInputsIsAcceptedWholeOrNotAtAll() throws IOException {
    String secret = docs("1", "secret");
    Path broken = Files.writeString(folder.resolve("broken.jsonl"), "{\"id\": \"1\"}\n");
    run("submit", target, "--id", "t", "--into", secret, "grants=" + broken)
        .failed(2, "broken.jsonl");
    run("submit", target, "--id", "t", "--into", secret, "grunts=" + broken).failed(2, "grants");
    run("submit", target, "--into", broken).failed(2, "INPUT=PATH");
    Object[] snapshot = {
      "submit",
      target,
      "--id",
      "t",
      "--snapshot-of",
      "grants",
      "--into",
      secret,
      grants("1", "boss")
    };
    run(snapshot).failed(2, "'grants'", "--confirm");
    assertThat(json("status", target).get("accepted").asLong()).isEqualTo(1);

    // The guard would let it pass now, but a refusal is final.
    json("submit", target, "--snapshot", "--confirm", "--into", grants("12", "all"));
    run(snapshot).failed(2, "a refusal is final");
    json(
        "submit",
        target,
        "--id",
        "t",
        "--confirm",
        "--snapshot-of",
        "grants",
        "--into",
        secret,
        grants("1", "boss"));

    assertThat(json("run", target).get("input_version").asLong()).isEqualTo(3);
    assertThat(column("index", "text")).hasSize(10).containsOnlyOnce("secret");
    assertThat(column("readers", "reader")).containsExactly("boss");
    assertThat(json("batches", target).at("/batches/0/input").asText()).isEqualTo("docs,grants");
  }

  @Test
  void aRepeatMustHaveTheSameLinesForEachInputEvenAfterADeployment() throws IOException {
    json("submit", target, "--id", "t", "--into", docs("1", "secret"), grants("12", "boss"));
    json("run", target);
    json("clean", target, "--keep", 1);
    deploy(", Optional<String> colour", "");

    JsonNode repeat =
        json(
            "submit",
            target,
            "--id",
            "t",
            "--into",
            grants("1", "boss"),
            "--into",
            docs("1", "secret"),
            grants("2", "boss"));
    assertThat(repeat.get("duplicate").asBoolean()).isTrue();
    assertThat(repeat.get("lacks_new_fields").asBoolean()).isTrue();
    run("submit", target, "--id", "t", "--into", docs("1", "secret"), grants("12", "all"))
        .failed(2, "accepted before");
    run("submit", target, "--id", "t", "--into", docs("1", "secret")).failed(2, "accepted before");
    run(
            "submit",
            target,
            "--id",
            "t",
            "--snapshot",
            "--into",
            docs("1", "secret"),
            grants("12", "boss"))
        .failed(2, "accepted before");
    assertThat(json("status", target).get("accepted").asLong()).isEqualTo(2);
  }

  @Test
  void anApprovalCoversOnlyTheBatchesThatItWasShown() throws IOException {
    json("submit", target, "--snapshot", "--into", docs("012345", "public"));
    run("run", target).failed(1, "'index' would shrink from 10 rows to 6", "20%", "approve");
    String shown = json("status", target).at("/holds/0/id").asText();
    json("submit", target, "--into", docs("0", ""));
    run("run", target).failed(1, "'blank' must be empty");
    assertThat(run("status", target).out())
        .contains("{\"id\":\"0\",\"text\":\"\"}", "2 batches are pending");
    assertThat(column("index", "id")).hasSize(10);

    run("approve", target).failed(2, "Nothing was approved", "'blank' must be empty", "--hold");
    json("approve", target, "--hold", shown);
    run("run", target).failed(1, "'blank' must be empty");
    assertThat(column("index", "text")).hasSize(6).containsOnly("public");

    assertThat(run("approve", target, "--hold", newestHold(target)).succeeded().out())
        .contains("'blank'")
        .doesNotContain("'index'");
    json("run", target);
    json("submit", target, "--into", docs("1", "edited"));
    assertThat(json("run", target).get("input_version").asLong()).isEqualTo(4);
    run("approve", target).failed(2, "No check holds anything");
  }

  @Test
  void aRollbackEndsAHoldAndItsApproval() throws IOException {
    json("submit", target, "--snapshot", "--into", docs("012345", "public"));
    run("run", target).failed(1, "would shrink");
    json("submit", target, "--into", docs("1", "the same figures"));
    run("run", target).failed(1, "would shrink");
    run("approve", target)
        .failed(2, "Nothing was approved", "approve " + target + " --hold " + newestHold(target));
    approveNewest(target);
    json("rollback", target, "--to", 1, "--confirm");

    assertThat(json("status", target).has("holds")).isFalse();
    assertThat(json("run", target).get("version").asLong()).isEqualTo(2);
    assertThat(column("index", "id")).hasSize(10);
  }

  @Test
  void aNewJobThatFailsACheckGoesLiveOnlyOnceApproved() throws Exception {
    deploy("", "0123");
    awaitBuild(status -> status.has("holds"));
    assertThat(run("status", target).out()).contains("holds deployment 2", "from 10 rows to 6");
    json("submit", target, "--into", docs("9", "edited"));
    run("run", target);
    assertThat(column("index", "text")).hasSize(10).contains("edited");

    approveNewest(target);
    awaitBuild(status -> !status.has("deployment"));
    assertThat(column("index", "text")).hasSize(6).contains("edited");
    assertThat(json("status", target).has("holds")).isFalse();
  }

  @Test
  void aKeptRecordOneKeysChangesAndAPastRunsStepsCanBeLookedUp() throws IOException {
    json("submit", target, "--into", docs("1", "edited"));
    json("quarantine", target, "2", "--input", "docs");
    json("run", target);

    assertThat(run("get", target, "--input", "docs", 1).out())
        .isEqualTo("{\"id\":\"1\",\"text\":\"edited\"}\n");
    assertThat(
            json("get", target, "--input", "docs", 1, "--version", 1).at("/rows/0/text").asText())
        .isEqualTo("public");
    assertThat(run("get", target, "--input", "docs", 2).lines()).isEmpty();
    run("get", target, "--input", "docs", 1, 2).failed(2, "one record");
    run("get", target, "--input", "dogs", 1).failed(2, "docs");
    assertThat(run("history", target, "--steps", "--version", 1).succeeded().out())
        .contains("Version 1", "map docs", "map grants");
    assertThat(run("changes", target, "index", 1).lines())
        .map(line -> line.get("op").asText() + line.at("/row/text").asText())
        .containsExactly("-public", "+edited");
    assertThat(run("changes", target, "index", 2, "--from", 0, "--to", 1).lines()).hasSize(1);
    assertThat(run("changes", target, "index", 3).lines()).isEmpty();
    run("changes", target, "index", 1, 2).failed(2, "2 fields were given");
    run("history", target, "--steps", "--version", 9).failed(2, "9");
  }

  String docs(String ids, String text) throws IOException {
    return into("docs", ids, "text", text);
  }

  String grants(String ids, String reader) throws IOException {
    return into("grants", ids, "reader", reader);
  }

  List<String> column(String table, String field) {
    return run("changes", target, table, "--from", 0, "--to", json("status", target).get("version"))
        .lines()
        .stream()
        .map(line -> line.get("row").get(field).asText())
        .toList();
  }

  void deploy(String fields, String hidden) throws IOException {
    json("deploy", store, "--pipeline", "com.example.Library", "--jar", jar(fields, hidden));
  }

  /** Writes a file with a line for each character of {@code ids}, and returns INPUT=PATH. */
  private String into(String input, String ids, String field, String value) throws IOException {
    String line = "{\"id\": \"%c\", \"%s\": \"%s\", \"colour\": \"red\"}";
    Path file = folder.resolve(input + ids + value + ".jsonl");
    return input
        + "="
        + Files.write(file, ids.chars().mapToObj(id -> line.formatted(id, field, value)).toList());
  }

  private Path jar(String fields, String hidden) throws IOException {
    Path jar = folder.resolve("library" + fields.length() + hidden + ".jar");
    if (!Files.exists(jar)) {
      Jars.library(jar, fields, hidden);
    }
    return jar;
  }

  static String newestHold(Object where) {
    return json("status", where).at("/holds/0/id").asText();
  }

  static void approveNewest(Object where) {
    json("approve", where, "--hold", newestHold(where));
  }
}
