package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades the stores that each release wrote, with the jars that are in them. */
class ReleasedStoresTest extends UpgradeChecks {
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

    assertKeptVersionsReadTheSame(released, upgraded);
    assertRepeatsAreDuplicates(released, upgraded);
    assertSameLists(upgraded, fresh);

    json("run", upgraded);
    json("run", fresh);
    assertSameRows(released, upgraded, fresh);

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
    assertSameRows(released, upgraded, fresh);

    for (Path store : List.of(upgraded, fresh)) {
      json("rollback", store, "--to", 1, "--id", "back");
      json("run", store);
    }
    assertSameRows(released, upgraded, fresh);
    assertKeptVersionsReadTheSame(released, upgraded);

    json("clean", upgraded, "--keep", 1, "--keep-for", 0);
    assertThat(json("history", upgraded).get("versions"))
        .extracting(version -> version.get("version").asLong())
        .contains((long) PINNED)
        .doesNotContain(1L);
    assertThat(export(upgraded, "--version=" + PINNED))
        .isEqualTo(tablesIn(released.exports().resolve("" + PINNED)));
    assertRepeatsAreDuplicates(released, upgraded);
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

    Folders.damage(old.resolve("input"));
    JsonNode salvaged =
        json(
            "restore",
            backup,
            folder.resolve("salvaged"),
            "--catch-up-from",
            old,
            "--salvage",
            folder.resolve("out"));
    assertThat(salvaged.get("resend").findValuesAsText("id")).containsExactly("next");
  }

  @Test
  void aStoreThatHasLostAnEntryIsSealedAllTheSame() throws IOException {
    Path old = ReleasedStore.unpack(8, "notes", folder).path();
    Path backup = ReleasedStore.unpack(8, "notes", folder.resolve("backup")).path();
    Files.delete(old.resolve("logs/batches/0/1"));
    Path out = folder.resolve("out");
    Path restored = folder.resolve("restored");

    json("restore", backup, restored, "--catch-up-from", old, "--take-over", "--salvage", out);

    json("submit", restored, Files.writeString(folder.resolve("next"), nextBatch("notes")));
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
  void aHeldJobDoesNotReplaceARefusedOneUnasked() throws IOException {
    ReleasedStore released = ReleasedStore.unpack(1, "unsealed", folder);
    JsonNode before = json("status", released.path()).get("version");
    mend(released, "--hold").succeeded();

    run("run", released.path()).failed(1, "--hold");

    assertThat(json("status", released.path()).get("version")).isEqualTo(before);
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
}
