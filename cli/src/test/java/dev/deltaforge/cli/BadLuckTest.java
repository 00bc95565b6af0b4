package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.store.RetentionOptions;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Code that changes or cheats, and files that rot. */
class BadLuckTest {
  private Notebook book;

  @BeforeEach
  void build(@TempDir Path folder) throws IOException {
    book = new Notebook(folder);
    book.publish(book.batch("a", "red fox", "b", "red hen"));
  }

  @Test
  void aJarChangedInPlaceMakesAFullRunOnceItIsDeployed() throws IOException {
    Jars.tally(book.jar, "new-");
    assertThat(json("run", book.store).get("mode").asText()).isEqualTo("none");
    json("deploy", book.store, "--pipeline", "com.example.Tally", "--jar", book.jar);

    JsonNode report = book.publish(book.batch("b", null));

    assertThat(report.get("mode").asText()).isEqualTo("full");
    assertThat(report.get("reason").asText()).contains("job changed", "tally.jar");
    assertThat(book.published()).isEqualTo(Map.of("new-red", 1L, "new-fox", 1L));
    assertThat(run("changes", book.store, "words", "--from", 1, "--to", 3).lines()).hasSize(5);
    assertThat(run("changes", book.store, "words", "--from", 2, "--to", 3).lines()).hasSize(4);
    assertThat(book.publish(book.batch("c", "x")).get("mode").asText()).isEqualTo("incremental");
  }

  @Test
  void aDeployedJarTakesOverAndNeedNotStay() throws IOException {
    Path other = book.jar.resolveSibling("other.jar");
    Jars.tally(other, "-");
    json("deploy", book.store, "--pipeline", "com.example.Tally", "--jar", other);
    Files.delete(other);

    assertThat(json("run", book.store).get("mode").asText()).isEqualTo("full");
    assertThat(book.published()).containsOnlyKeys("-red", "-fox", "-hen");
  }

  @Test
  void aMapperThatAnswersDifferentlyFailsTheRunByName() throws IOException {
    book.publish(book.batch("gambler", "dice"));
    json("submit", book.store, book.batch("gambler", "honest"));

    run("run", book.store, "--mode", "incremental").failed(1, "map notes", "gambler", "determin");

    assertThat(json("status", book.store).get("version").asInt()).isEqualTo(2);
    json("run", book.store, "--mode", "full");
    book.assertExact();
  }

  @Test
  void verifyFindsATableThatARerunDoesNotGive() throws IOException {
    book.publish(book.batch("gambler", "dice"));

    Cli.Result found = run("verify", book.store);

    assertThat(found.code()).isEqualTo(1);
    assertThat(found.out()).contains("DOES NOT equal", "DIFFERS");
    json("verify", book.store, "--version", 1);
  }

  @Test
  void damagedStateIsReportedAndThenRecomputed() throws IOException {
    Folders.damage(book.store.resolve("state"));
    run("get", book.store, "words").failed(1, "damaged");
    run("export", book.store, "--out", book.store.resolveSibling("out")).failed(1, "damaged");
    assertThat(book.store.resolveSibling("out")).isEmptyDirectory();
    assertThat(run("verify", book.store).code()).isEqualTo(1);

    JsonNode report = book.publish(book.batch("b", "grey hen"));

    assertThat(report.get("mode").asText()).isEqualTo("full");
    assertThat(report.get("reason").asText()).contains("damaged");
    book.assertExact();
    json("verify", book.store);
  }

  @Test
  void missingStateIsRecomputed() throws IOException {
    for (Path file : Folders.files(book.store.resolve("state"))) {
      Files.delete(file);
    }

    assertThat(book.publish(book.batch("b", "grey hen")).get("mode").asText()).isEqualTo("full");
    book.assertExact();
  }

  @Test
  void damagedInputStopsTheRunAndLeavesTheTablesReadable() throws IOException {
    Map<String, Long> before = book.expected();
    Folders.damage(book.store.resolve("input"));
    json("submit", book.store, book.batch("b", "grey hen"));

    run("run", book.store).failed(1, "damaged", "input/", "backup");
    run("run", book.store, "--mode", "full").failed(1, "damaged", "input/");

    assertThat(book.published()).isEqualTo(before);
  }

  @Test
  void aDamagedPendingBatchStopsTheRun() throws IOException {
    json("submit", book.store, book.batch("b", "grey hen"));
    Folders.damage(book.store.resolve("uploads"));

    run("run", book.store).failed(1, "damaged", "uploads/");

    assertThat(json("status", book.store).get("version").asInt()).isEqualTo(1);
  }

  @Test
  void runsKeepAnHourAndFortyEightVersions() throws IOException {
    for (int version = 2; version <= 50; version++) {
      book.publish(book.batch("a", "v" + version));
    }

    assertThat(run("get", book.store, "words", "v2", "--version", 2).lines()).hasSize(1);

    Clock later = Clock.offset(Clock.systemUTC(), Duration.ofMinutes(61));
    try (Store store = Store.open(Storage.at(book.store.toString()), later)) {
      store.clean(RetentionOptions.NONE);
    }
    assertThat(json("history", book.store).get("versions")).hasSize(48);
    assertThat(run("get", book.store, "words", "v3", "--version", 3).lines()).hasSize(1);
    book.assertExact();
  }
}
