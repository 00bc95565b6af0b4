package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.deltaforge.lifecycle.restore.Restore;
import dev.deltaforge.lifecycle.restore.Takeover;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A salvage of a store whose sources and deployments have moved on since its backup. */
class SalvageStepsTest extends SourceCase {
  private Path backup;
  private Path restored;

  @BeforeEach
  void nameTheCopies() {
    backup = folder.resolve("backup");
    restored = folder.resolve("restored");
  }

  @Test
  void aTablesSourceAsksForAReload() throws IOException {
    Path upstream = followATable();
    publish(upstream, "a=2");
    synced(store);
    publish(upstream, "a=1");

    assertThat(salvage(task -> {})).anyMatch(it -> it.contains("--reload"));

    sync(restored).failed(2, "a salvage", "--reload");
    assertThat(synced(restored, "--reload", OVERWRITE)).isEqualTo("a=1");
  }

  @Test
  void aTablesSourceThatHasNotMovedReadsOn() throws IOException {
    Path upstream = followATable();
    publish(store, "z=1");
    publish(upstream, "a=2");

    salvage(task -> {});

    assertThat(synced(restored)).isEqualTo("a=2 z=1");
  }

  @Test
  void aFoldersSourceUndoesNoLaterBatch() throws IOException {
    correctAFile();

    assertThat(salvage(task -> {})).noneMatch(it -> it.contains("source"));

    assertThat(synced(restored)).isEqualTo("a=1 b=5");
    json("clean", restored);
    arrive("3.jsonl", "c=1");
    assertThat(synced(restored)).isEqualTo("a=1 b=5 c=1");
    json("verify", restored);
  }

  @Test
  void norDoesItsReplayAfterARollback() throws IOException {
    correctAFile();
    salvage(task -> {});
    undoAWrongFile();
    write("wrong.jsonl", "c=1");

    assertThat(synced(restored, "--replay", "--corrected=wrong.jsonl", OVERWRITE))
        .isEqualTo("a=1 b=5 c=1");
  }

  @Test
  void aSkipAfterASalvageLeavesOutOnlyWhatTheRollbackUndid() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    take("2.jsonl", "a=2");
    salvage(task -> {});
    undoAWrongFile();

    assertThat(synced(restored, "--skip")).isEqualTo("a=2");
    assertThat(synced(restored, "--reload", OVERWRITE)).isEqualTo("a=2");
  }

  @Test
  void aReplayFromBeforeASalvageTakesAllSinceTheBackup() throws IOException {
    correctAFile();
    salvage(task -> {});
    json("run", restored);
    json("rollback", restored, "--to", 1, "--confirm");
    json("rollback", restored, "--to", json("run", restored).get("version").asLong());

    assertThat(synced(restored, "--replay")).isEqualTo("a=1 b=1");
  }

  @Test
  void norDoesOneThatWasAddedAfterTheBackup() throws IOException {
    json("source", "remove", store, "in");
    json("backup", store, backup);
    json("source", "add", store, "in", "--from", drop);
    take("1.jsonl", "a=1 b=1");
    publish(store, "b=5");

    salvage(task -> {});

    json("source", "add", restored, "in", "--from", drop);
    assertThat(synced(restored)).isEqualTo("a=1 b=5");
  }

  @Test
  void aSourceTakesAgainOnlyItsLostBatch() throws IOException {
    correctAFile();
    arrive("3.jsonl", "c=1");
    sync(store).succeeded();

    assertThat(salvageWithoutUploads(task -> {})).isEmpty();

    assertThat(published(restored)).isEqualTo("a=1 b=5 c=1");
    assertThat(synced(restored)).isEqualTo("a=1 b=5 c=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLostBatchUndoesNoLaterOneWhoseFileIsGone(boolean hasNewFile) throws IOException {
    loseABatch();
    arrive("3.jsonl", "b=2 c=2");
    sync(store).succeeded();
    Files.delete(drop.resolve("3.jsonl"));
    if (hasNewFile) {
      arrive("4.jsonl", "c=3");
    }

    assertThat(follow(salvageSteps(), task -> {}, MISSING)).isEmpty();

    assertThat(synced(restored)).isEqualTo(hasNewFile ? "a=1 b=2 c=3" : "a=1 b=2 c=2");
  }

  @Test
  void aSourceThatWasRemovedIsNotReplayedUnasked() throws IOException {
    loseABatch();
    json("source", "remove", store, "in");

    List<String> tasks =
        salvageWithoutUploads(
            task -> {
              if (task.contains("a change to the connector")) {
                json("source", "remove", restored, "in");
              }
            });

    assertThat(tasks).anyMatch(it -> it.contains("add it again") && it.contains("--replay"));
    json("source", "add", restored, "in", "--from", drop);
    assertThat(synced(restored, "--replay", OVERWRITE)).isEqualTo("a=1 b=1 c=1");
  }

  @Test
  void aRepeatOfABatchAmongTheRecordsCountsOnce() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    json("submit", store, file("b=1"), "--id=first");
    publish(store, "b=2");

    salvage(task -> {});

    for (int i = 0; i < 2; i++) {
      assertThat(json("submit", restored, file("b=1"), "--id=first").get("duplicate").asBoolean())
          .isTrue();
      run("submit", restored, file("b=3"), "--id=first").failed(2, "first");
      assertThat(published(restored)).isEqualTo("a=1 b=2");
      // So the ids are archived.
      for (int batch = 0; i == 0 && batch < 35; batch++) {
        json("submit", restored, file("a=1"));
      }
      json("run", restored);
      json("clean", restored, "--keep", 1, "--keep-for", 0);
    }
  }

  @Test
  void withoutTheStepsItIsAccepted() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    json("submit", store, file("b=1"), "--id=first");
    json("run", store);
    json("submit", store, file("lost=1"));
    loseUploads();
    salvageSteps();

    json("submit", restored, file("b=1"), "--id=first");

    assertThat(published(restored)).isEqualTo("a=1 b=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theStepsEndWithAVersionNewerThanTheOldStores(boolean hasBatch) throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    if (hasBatch) {
      json("submit", store, file("b=1"));
    }
    long seen = json("run", store, "--mode=full").get("version").asLong();

    salvage(task -> {});

    assertThat(json("status", restored).get("version").asLong()).isGreaterThan(seen);
  }

  @Test
  void soTheyDoIfThatVersionIsDamaged() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    long seen = json("run", store, "--mode=full").get("version").asLong();
    loseNewestVersion();

    follow(salvageSteps(), task -> {});

    assertThat(json("status", restored).get("version").asLong()).isGreaterThan(seen);
  }

  private void loseNewestVersion() throws IOException {
    Files.write(lastEntryOf("logs/versions/0"), new byte[0]);
  }

  @Test
  void aQuarantineOfAnEarlierRevisionSparesTheCorrection() throws IOException {
    take("1.jsonl", "a=1 b=1");
    json("backup", store, backup);
    json("quarantine", store, "a");
    json("run", store);
    String bad = json("quarantined", store).at("/records/0/fingerprint").asText();
    json("submit", store, file("lost=1"));
    loseUploads();
    json("submit", store, file("a=2"));
    json("quarantine", store, "a", "--fingerprint", bad);

    follow(salvageSteps(), task -> {});

    assertThat(published(restored)).isEqualTo("a=2 b=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReleaseByFingerprintOutlastsADroppedField(boolean followsALostBatch) throws IOException {
    store = folder.resolve("wide");
    Path wide = jar("wide", "int size, Optional<String> colour");
    json("init", store, "--pipeline=com.example.Sizes", "--jar", wide, "--partitions=2");
    json("backup", store, backup);
    String line = "{\"id\": \"a\", \"size\": 1, \"colour\": \"red\"}";
    json("submit", store, Files.writeString(folder.resolve("red.jsonl"), line));
    json("quarantine", store, "a");
    publish(store, "b=1");
    Path narrow = jar("narrow", Shop.PLAIN);
    json("deploy", store, "--jar", narrow, "--wait");
    String name = json("quarantined", store).at("/records/0/fingerprint").asText();
    if (followsALostBatch) {
      json("submit", store, file("lost=1"));
    }
    json("release", store, "a", "--fingerprint", name);
    // This one names no record of its key, and so does nothing.
    json("quarantine", store, "b", "--fingerprint", name);
    // A later entry of the log has no say in either.
    json("submit", store, file("lost=2"));
    Path entry = lastEntry();
    json("submit", store, file("lost=3"));
    Files.delete(entry);

    salvageWithoutUploads(
        task -> {
          if (task.contains("deployment")) {
            json("deploy", restored, "--jar", narrow, "--wait");
          } else if (followsALostBatch && task.contains("(release)")) {
            json("release", restored, "a");
          }
        });

    assertThat(published(restored)).isEqualTo("a=1 b=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBatchThatACheckHoldsIsNotPublishedUnasked(boolean hasSource) throws IOException {
    salvageAHeldBatch(hasSource);

    run("run", restored).failed(1, "would shrink");
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void norIsItIfTheNewestVersionIsDamaged(boolean wasHeld, boolean hasRecords) throws IOException {
    Path checked = folder.resolve("checked.jar");
    Jars.checkedSizes(checked, Shop.PLAIN);
    json("deploy", store, "--jar", checked);
    take("1.jsonl", "a=1 b=1");
    json("backup", store, backup);
    if (hasRecords) {
      publish(store, "a=2");
    }
    Path more = file("c=1 d=1");
    json("submit", store, more, "--id=more");
    json("run", store);
    json("submit", store, deletes("cd"));
    if (wasHeld) {
      run("run", store).failed(1, "would shrink");
    }
    loseNewestVersion();
    JsonNode steps = salvageSteps();

    ((ArrayNode) steps).remove(steps.size() - 1);
    follow(
        steps,
        task -> {
          if (task.startsWith("Send 'more'")) {
            json("submit", restored, more, "--id=more");
          }
        });

    run("run", restored).failed(1, "would shrink from 4 rows to 2");
    long version = json("status", restored).get("version").asLong();
    json("rollback", restored, "--to", version, "--confirm");
    assertThat(published(restored)).endsWith("b=1 c=1 d=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norIfNoRunCanComeBetweenASourcesBatches(boolean hasRecords) throws IOException {
    Path checked = folder.resolve("checked.jar");
    Jars.checkedSizes(checked, Shop.PLAIN);
    json("deploy", store, "--jar", checked);
    take("1.jsonl", "a=1 b=1");
    json("backup", store, backup);
    if (hasRecords) {
      publish(store, "a=2");
    }
    arrive("2.jsonl", "c=1 d=1");
    sync(store).succeeded();
    runAndKeepUploads();
    json("submit", store, deletes("cd"));
    arrive("3.jsonl", "a=3");
    sync(store).succeeded();
    run("run", store).failed(1, "would shrink");
    loseNewestVersion();
    JsonNode steps = salvageSteps();

    ((ArrayNode) steps).remove(steps.size() - 1);
    follow(steps, task -> {});

    run("run", restored).failed(1, "would shrink from 4 rows to 2");
  }

  @Test
  @ExpectedToFail(
      value = "one run takes the replay and the held batch",
      withExceptions = AssertionError.class)
  void thatVersionsRowsArePublishedMeanwhile() throws IOException {
    norIfOnlyAReplayBringsThatVersionsBatch();

    assertThat(json("status", restored).get("input_version").asLong()).isGreaterThan(1);
  }

  @Test
  void norIfOnlyAReplayBringsThatVersionsBatch() throws IOException {
    Path checked = folder.resolve("checked.jar");
    Jars.checkedSizes(checked, Shop.PLAIN);
    json("deploy", store, "--jar", checked);
    take("1.jsonl", "a=1 b=1");
    json("backup", store, backup);
    take("2.jsonl", "c=1 d=1");
    json("submit", store, deletes("ab"));
    run("run", store).failed(1, "would shrink");
    loseNewestVersion();
    JsonNode steps = salvageSteps();

    ((ArrayNode) steps).remove(steps.size() - 1);
    follow(steps, task -> {});
    sync(restored, "--replay", OVERWRITE).succeeded();

    run("run", restored).failed(1, "would shrink from 4 rows to 2");
  }

  @Test
  void norIfNoRunHasJudgedItBesideASourcesBatch() throws IOException {
    backUpWithACheck("a=1 b=1");
    take("2.jsonl", "c=1 d=1");
    json("submit", store, deletes("ab"));
    loseNewestVersion();
    JsonNode steps = salvageSteps();

    ((ArrayNode) steps).remove(steps.size() - 1);
    follow(steps, task -> {});
    sync(restored, "--replay", OVERWRITE).succeeded();

    run("run", restored).failed(1, "would have 2 rows, and its size before the salvage is lost");
    json("approve", restored, "--hold", json("status", restored).at("/holds/0/id").asText());
    json("run", restored);
    assertThat(published(restored)).isEqualTo("c=1 d=1");
    json("submit", restored, deletes("cd"));
    run("run", restored).failed(1, "would shrink from 2 rows to 0");
  }

  @Test
  void norIfTheOldHoldHasOnlyAnotherTablesSize() throws IOException {
    Path checked = folder.resolve("checked.jar");
    Jars.checkedSizes(
        checked,
        Shop.PLAIN,
        """
        shrinksAtMost(0.34);
        pipeline.output("ones", items.filter(item -> item.size() == 1), "id");
        pipeline.expect("ones").shrinksAtMost(0.34)""");
    json("deploy", store, "--jar", checked);
    take("1.jsonl", "a=1 b=1 e=2 f=2 g=2");
    json("backup", store, backup);
    take("2.jsonl", "c=1 d=1");
    json("submit", store, file("a=2 b=2"));
    run("run", store).failed(1, "'ones' would shrink");
    json("submit", store, file("a=1 b=1"));
    json("submit", store, deletes("efg"));
    loseNewestVersion();
    JsonNode steps = salvageSteps();

    ((ArrayNode) steps).remove(steps.size() - 1);
    follow(steps, task -> {});
    sync(restored, "--replay", OVERWRITE).succeeded();

    run("run", restored).failed(1, "'large' would have 4 rows");
  }

  @Test
  void aCopyOfAHeldSalvageIsHeldToo() throws IOException {
    norIfOnlyAReplayBringsThatVersionsBatch();
    Path second = folder.resolve("second-backup");
    Path copy = folder.resolve("copy");

    json("backup", restored, second);
    json("restore", second, copy, "--catch-up-from", restored, "--take-over");

    run("run", copy).failed(1, "would shrink from 4 rows to 2");
  }

  @Test
  @ExpectedToFail(value = "a run comes before each batch", withExceptions = AssertionError.class)
  void noVersionHasARecordThatWasQuarantinedWhileItWasPending() throws IOException {
    backUpWithACheck("a=1 b=1");
    json("submit", store, file("bad=1"));
    json("quarantine", store, "bad");
    runAndKeepUploads();
    loseNewestVersion();

    follow(salvageSteps(), task -> {});

    for (JsonNode version : json("history", restored).findValues("version")) {
      assertThat(run("get", restored, "large", "--version", version.asLong()).lines())
          .noneMatch(it -> it.get("id").asText().equals("bad"));
    }
  }

  @Test
  void aShrinkThatWasApprovedIsNotHeldAgain() throws IOException {
    backUpWithACheck("a=1 b=1 c=1 d=1 e=1");
    json("submit", store, deletes("cde"));
    approveTheRun();
    json("submit", store, file("lost=1"));
    loseUploads();
    json("submit", store, deletes("b"));
    JsonNode steps = salvageSteps();

    ((ArrayNode) steps).remove(steps.size() - 1);
    follow(steps, task -> {});

    run("run", restored).failed(1, "would shrink from 2 rows to 1");
  }

  @Test
  @ExpectedToFail(value = "no step brings an approval", withExceptions = AssertionError.class)
  void rowsThatWereApprovedAreNotHeldAgain() throws IOException {
    Path checked = folder.resolve("checked.jar");
    Jars.checkedSizes(checked, Shop.PLAIN, "isEmpty()");
    json("deploy", store, "--jar", checked, "--wait");
    json("backup", store, backup);
    json("submit", store, file("a=1"));
    approveTheRun();

    salvage(task -> {});

    assertThat(published(restored)).isEqualTo("a=1");
  }

  private void backUpWithACheck(String items) throws IOException {
    Path checked = folder.resolve("checked.jar");
    Jars.checkedSizes(checked, Shop.PLAIN);
    json("deploy", store, "--jar", checked);
    take("1.jsonl", items);
    json("backup", store, backup);
  }

  private void approveTheRun() {
    run("run", store).failed(1, "A check holds");
    json("approve", store, "--hold", json("status", store).at("/holds/0/id").asText());
    json("run", store);
  }

  /** A server would have left them for its next clean-up. */
  private void runAndKeepUploads() throws IOException {
    Map<Path, byte[]> uploads = new HashMap<>();
    for (Path upload : Folders.files(store.resolve("uploads"))) {
      uploads.put(upload, Files.readAllBytes(upload));
    }
    json("run", store);
    for (var upload : uploads.entrySet()) {
      Files.createDirectories(upload.getKey().getParent());
      Files.write(upload.getKey(), upload.getValue());
    }
  }

  @Test
  void aSourcesBatchThatIsDiscardedWithItCanBeReplayed() throws IOException {
    salvageAHeldBatch(true);
    long version = json("status", restored).get("version").asLong();

    json("rollback", restored, "--to", version, "--confirm");

    assertThat(synced(restored, "--replay", OVERWRITE)).isEqualTo("a=2 b=1 c=1 d=1 e=5");
  }

  @Test
  void oneThatIsApprovedWithItIsNotTakenAgain() throws IOException {
    salvageAHeldBatch(true);
    run("run", restored).failed(1, "would shrink");
    json("approve", restored, "--hold", json("status", restored).at("/holds/0/id").asText());
    json("submit", restored, file("a=3"));
    undoAWrongFile();
    write("wrong.jsonl", "f=1");

    assertThat(synced(restored, "--replay", "--corrected=wrong.jsonl", OVERWRITE))
        .isEqualTo("a=3 b=1 e=5 f=1");
  }

  @Test
  void smallLossesSinceTheBackupStillAddUp() throws IOException {
    Path checked = folder.resolve("checked.jar");
    Jars.checkedSizes(checked, Shop.PLAIN);
    json("deploy", store, "--jar", checked);
    take("1.jsonl", "a=1 b=1");
    json("backup", store, backup);
    publish(store, "c=1 d=1");
    json("submit", store, deletes("c"));
    json("run", store);
    json("submit", store, file("a=1"));
    loseUploads();
    json("submit", store, deletes("d"));
    JsonNode steps = salvageSteps();

    ((ArrayNode) steps).remove(steps.size() - 1);
    follow(steps, task -> {});

    run("run", restored).failed(1, "would shrink from 4 rows to 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theChecksKnowTheRowsThatTheRecordsLack(boolean hasTheirBatch) throws IOException {
    Path checked = folder.resolve("checked.jar");
    Jars.checkedSizes(checked, Shop.PLAIN);
    json("deploy", store, "--jar", checked);
    take("1.jsonl", "a=1 b=1");
    json("backup", store, backup);
    json("submit", store, file("c=1 d=1"));
    if (hasTheirBatch) {
      runAndKeepUploads();
      json("submit", store, deletes("ab"));
    } else {
      json("run", store);
    }
    Folders.damage(store.resolve("input"));
    JsonNode steps = salvageSteps();

    ((ArrayNode) steps).remove(steps.size() - 1);
    follow(steps, task -> {});

    run("run", restored).failed(1, "would shrink from 4 rows to 2");
  }

  private Path deletes(String keys) throws IOException {
    String lines = keys.replaceAll(".", "{\"id\": \"$0\", \"deleted\": true}\n");
    return Files.writeString(folder.resolve("wrong.jsonl"), lines);
  }

  /** Takes all steps but the last run. */
  private void salvageAHeldBatch(boolean hasSource) throws IOException {
    Path checked = folder.resolve("checked.jar");
    Jars.checkedSizes(checked, Shop.PLAIN);
    json("deploy", store, "--jar", checked);
    take("1.jsonl", "a=1 b=1");
    json("backup", store, backup);
    take("1a.jsonl", "e=1");
    publish(store, "c=1 d=1 e=5");
    json("submit", store, file("a=1"));
    loseUploads();
    if (hasSource) {
      arrive("2.jsonl", "a=2");
      sync(store).succeeded();
    }
    json("submit", store, deletes("cd"));
    JsonNode steps = salvageSteps();

    ((ArrayNode) steps).remove(steps.size() - 1);
    follow(steps, task -> {});
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSalvageGetsPastALostEntryOfTheBatchLog(boolean isDeleted) throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    publish(store, "b=1");
    Path entry = lastEntry();
    json("submit", store, file("c=1"));
    Files.write(entry, new byte[0]);
    if (isDeleted) {
      Files.delete(entry);
    }

    run("restore", backup, restored, "--catch-up-from", store).failed(1, "--salvage");
    assertThat(follow(salvageSteps(), task -> {})).isEmpty();

    assertThat(synced(restored)).isEqualTo("a=1 b=1 c=1");
  }

  @ParameterizedTest
  @EnumSource(names = {"KEPT", "EXPIRED"})
  void aRepeatOfAPublishedBatchInItCountsOnce(ItsVersion version) throws IOException {
    assertThat(salvageWithoutTheEntryOfFirst(version)).isEmpty();

    run("submit", restored, file("b=1"), "--id=first").failed(2, "that batch stands");

    assertThat(published(restored)).isEqualTo("a=1 b=2");
  }

  @Test
  void aStepWarnsOfARepeatIfNoVersionHasItsId() throws IOException {
    assertThat(salvageWithoutTheEntryOfFirst(ItsVersion.LOST))
        .singleElement()
        .asString()
        .contains("repeat no batch", "from input version 2 to 2");
  }

  @Test
  @ExpectedToFail(value = "no file has that id", withExceptions = AssertionError.class)
  void aRepeatCountsOnceEvenThen() throws IOException {
    salvageWithoutTheEntryOfFirst(ItsVersion.LOST);

    run("submit", restored, file("b=1"), "--id=first");

    assertThat(published(restored)).isEqualTo("a=1 b=2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"first\"", "salvage-"})
  void aSecondSalvageWarnsIfTheEntryOfTheFirstsIdsIsLost(String inLostEntries) throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    json("submit", store, file("b=1"), "--id=first");
    publish(store, "b=2");
    salvage(task -> {});
    publish(restored, "c=1");
    for (Path entry : Folders.files(restored.resolve("logs/batches"))) {
      if (Files.readString(entry, ISO_8859_1).contains(inLostEntries)) {
        Files.write(entry, new byte[0]);
      }
    }
    store = restored;
    restored = folder.resolve("again");
    Files.move(folder.resolve("out"), folder.resolve("first-out"));

    assertThat(follow(salvageSteps(), task -> {})).anyMatch(it -> it.contains("repeat no batch"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBatchThatOnlyAVersionStillHasCountsOnce(boolean logEndsAtTheBackup) throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    if (!logEndsAtTheBackup) {
      publish(store, "b=0");
    }
    json("submit", store, file("b=1"), "--id=first");
    json("run", store);
    loseLastEntryAndItsWitness();

    follow(salvageSteps(), task -> {});

    assertThat(synced(restored)).isEqualTo("a=1 b=1");
    publish(restored, "b=2");
    run("submit", restored, file("b=1"), "--id=first").failed(2, "that batch stands");
    assertThat(published(restored)).isEqualTo("a=1 b=2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSourceWhosePositionWentWithTheLogsEndUndoesNothing(boolean isDeleted) throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    take("2.jsonl", "b=1");
    Path ofSource = lastEntry();
    publish(store, "b=5");
    if (isDeleted) {
      loseLastEntryAndItsWitness();
      loseLastEntryAndItsWitness();
    } else {
      Files.write(lastEntry(), new byte[0]);
      Files.write(ofSource, new byte[0]);
    }
    Path out = folder.resolve("out");

    JsonNode report = json("restore", backup, restored, "--catch-up-from", store, "--salvage", out);
    json("restore", backup, restored, "--no-catch-up");
    follow(report.at("/resend/steps"), task -> {});

    sync(restored).failed(2, "a salvage", "--replay");
    assertThat(published(restored)).isEqualTo("a=1 b=5");
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aRollbackThatOnlyAVersionStillHasPausesItsSource(boolean isDeleted, boolean undoesBackup)
      throws IOException {
    take("1.jsonl", "a=1");
    if (!undoesBackup) {
      json("backup", store, backup);
    }
    take("2.jsonl", "b=1");
    if (undoesBackup) {
      json("backup", store, backup);
    }
    json("rollback", store, "--to", 1);
    json("run", store);
    if (isDeleted) {
      loseLastEntryAndItsWitness();
    } else {
      Files.write(lastEntry(), new byte[0]);
    }

    follow(salvageStepsWithoutSeal(), task -> {});

    assertThat(published(restored)).isEqualTo("a=1");
    sync(restored).failed(2, "paused");
    assertThat(synced(restored, "--replay", OVERWRITE)).isEqualTo("a=1 b=1");
  }

  @Test
  void oneThatWasAnsweredBeforeTheLogsEndDoesNot() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    take("2.jsonl", "b=1");
    json("rollback", store, "--to", 1);
    synced(store, "--skip");
    publish(store, "c=1");
    loseLastEntryAndItsWitness();

    follow(salvageSteps(), task -> {});

    assertThat(synced(restored)).isEqualTo("a=1 c=1");
  }

  @Test
  void noStepClaimsABatchThatALostLastEntryOnlyMayHaveHad() throws IOException {
    json("backup", store, backup);
    publish(store, "a=1");
    Files.write(lastEntry(), new byte[0]);

    assertThat(follow(salvageStepsWithoutSeal(), task -> {}))
        .filteredOn(it -> it.contains("batch 2"))
        .singleElement()
        .asString()
        .contains("if a receipt had");
  }

  private JsonNode salvageStepsWithoutSeal() {
    Path out = folder.resolve("out");
    JsonNode report = json("restore", backup, restored, "--catch-up-from", store, "--salvage", out);
    json("restore", backup, restored, "--no-catch-up");
    return report.at("/resend/steps");
  }

  @Test
  void aStepAsksForWhatOnlyADamagedVersionMayHaveHad() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    publish(store, "b=1");
    loseLastEntryAndItsWitness();
    Files.write(store.resolve("logs/versions/0/2"), new byte[0]);

    assertThat(follow(salvageSteps(), task -> {})).anyMatch(it -> it.contains("above 1"));
  }

  /** As the error about a missing last entry advises. */
  private void loseLastEntryAndItsWitness() throws IOException {
    Path entry = lastEntry();
    Files.delete(entry);
    try (var witnesses =
        Files.newDirectoryStream(entry.getParent(), ".won-" + entry.getFileName() + "-*")) {
      for (Path witness : witnesses) {
        Files.delete(witness);
      }
    }
  }

  @Test
  void stepsThatAreTakenAgainUndoNothing() throws IOException {
    take("1.jsonl", "a=1");
    json("quarantine", store, "a");
    json("run", store);
    json("backup", store, backup);
    publish(store, "a=2 b=1 q=1");
    Path entry = lastEntry();
    json("quarantine", store, "q");
    json("run", store);
    json("submit", store, file("b=2 c=1 q=2"));
    Files.delete(entry);
    JsonNode steps = salvageSteps();
    follow(steps, task -> {});
    json("quarantine", restored, "a");

    follow(steps, task -> {});

    assertThat(published(restored)).isEqualTo("b=2 c=1 q=2");
  }

  @Test
  void norDoesAReplayAmongThem() throws IOException {
    loseABatch();
    JsonNode steps = salvageSteps();
    assertThat(steps.toString()).contains("--replay");
    follow(steps, task -> {});
    publish(restored, "b=2");

    follow(steps, task -> {});

    assertThat(synced(restored)).isEqualTo("a=1 b=2 c=1");
  }

  @Test
  void aRepeatAfterTheHandOverGivesTheStepsAgainOrFails() throws IOException {
    correctAFile();
    json("submit", store, file("lost=1"));
    loseUploads();
    Path early = folder.resolve("rehearsal");
    json("restore", backup, restored, "--catch-up-from", store, "--salvage", early);
    JsonNode steps = salvageSteps();

    assertThat(salvageSteps()).isNotEmpty().isEqualTo(steps);

    run("restore", backup, restored, "--catch-up-from", store, "--take-over", "--salvage", early)
        .failed(2, "by a salvage");
    run("restore", backup, restored, "--catch-up-from", store, "--take-over")
        .failed(2, "by a salvage", "resend.json");
  }

  @Test
  void aFolderOfATakeoverThatWasCutShortIsNotFinal() throws IOException {
    correctAFile();
    json("submit", store, file("lost=1"));
    loseUploads();
    Path early = folder.resolve("early");
    var disk = new LocalStorage(store);
    InvocationHandler endingAtHandOver =
        (proxy, method, arguments) -> {
          if (Files.exists(restored.resolve("logs/no-catch-up"))) {
            throw new IllegalStateException("killed");
          }
          try {
            return method.invoke(disk, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    assertThatThrownBy(
            () -> {
              try (Store old = Store.open(Intercepted.storage(endingAtHandOver));
                  Store copy = Store.openToCopy(new LocalStorage(backup))) {
                new Takeover(new Restore(copy, restored.toString()), old).runOrSalvage(early);
              }
            })
        .hasStackTraceContaining("killed");
    JsonNode steps = salvageSteps();
    follow(steps, task -> {});
    json("clean", restored, "--keep", 1, "--keep-for", 0);

    run("restore", backup, restored, "--catch-up-from", store, "--take-over", "--salvage", early)
        .failed(2, "by a salvage");
    assertThat(salvageSteps()).isEqualTo(steps);
    Files.delete(restored.resolve("salvaged-steps"));
    run("restore", backup, restored, "--catch-up-from", store, "--take-over", "--salvage", early)
        .failed(2, "by a salvage");
  }

  enum ItsVersion {
    KEPT,
    EXPIRED,
    LOST
  }

  private List<String> salvageWithoutTheEntryOfFirst(ItsVersion version) throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    json("submit", store, file("b=1"), "--id=first");
    Path entry = lastEntry();
    json("run", store);
    publish(store, "b=2");
    if (version != ItsVersion.KEPT) {
      json("clean", store, "--keep", 1, "--keep-for", 0);
    }
    if (version == ItsVersion.LOST) {
      Files.write(store.resolve("logs/versions/0/2"), new byte[0]);
    }
    Files.write(entry, new byte[0]);
    return follow(salvageSteps(), task -> {});
  }

  @Test
  void aPendingBatchInItIsAskedForInItsPlace() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    json("submit", store, file("b=1 c=1"));
    long number = json("submit", store, file("b=2 c=2")).get("input_version").asLong();
    Path entry = lastEntry();
    json("submit", store, file("c=3"));
    Files.delete(entry);

    Path again = file("b=2 c=2");
    List<String> tasks = follow(salvageSteps(), task -> json("submit", restored, again));

    assertThat(tasks).singleElement().asString().contains("batch " + number);
    assertThat(synced(restored)).isEqualTo("a=1 b=2 c=3");
  }

  @Test
  void aSourceCanReplayItsBatchInALostEntry() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    arrive("2.jsonl", "b=1");
    sync(store).succeeded();
    Path entry = lastEntry();
    json("submit", store, file("c=1"));
    Files.delete(entry);

    assertThat(follow(salvageSteps(), task -> {})).anyMatch(it -> it.contains("--replay"));

    assertThat(synced(restored, "--replay", OVERWRITE)).isEqualTo("a=1 b=1 c=1");
  }

  @Test
  void aLostEntryAfterTheArchivedOnesCostsOnlyItsBatch() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    for (int i = 0; i < 35; i++) {
      json("submit", store, file("b=" + i));
    }
    json("run", store);
    json("clean", store, "--keep", 1, "--keep-for", 0);
    json("submit", store, file("c=1"));
    assertThat(store.resolve("logs/batches/0")).doesNotExist();
    Files.write(store.resolve("logs/batches/32/32"), new byte[0]);

    assertThat(follow(salvageSteps(), task -> {})).isEmpty();

    assertThat(folder.resolve("out/resend.json")).content().contains("\"unnamed\":1,");
    assertThat(synced(restored)).isEqualTo("a=1 b=34 c=1");
  }

  @Test
  void aStoreWithoutItsLastEntryIsSalvagedButNotSealed() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    publish(store, "b=1");
    json("submit", store, file("c=1"));
    json("submit", store, file("d=1"));
    Files.write(lastEntry(), new byte[0]);
    Path out = folder.resolve("out");

    run("restore", backup, restored, "--catch-up-from", store, "--take-over", "--salvage", out)
        .failed(1, "Cannot seal", "only the backup", "without --take-over", "--no-catch-up");
    JsonNode report = json("restore", backup, restored, "--catch-up-from", store, "--salvage", out);
    json("restore", backup, restored, "--no-catch-up");

    assertThat(follow(report.at("/resend/steps"), task -> {}))
        .satisfiesExactly(
            task -> assertThat(task).contains("batch 4"),
            task -> assertThat(task).contains("further batches", "above 4"));
    assertThat(synced(restored)).isEqualTo("a=1 b=1 c=1");
  }

  @Test
  void theLastEntriesOfBothLogsCostOnlyTheirBatch() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    publish(store, "b=1");
    publish(store, "c=1");

    assertThat(salvageWithoutBothLastEntries())
        .satisfiesExactly(
            task -> assertThat(task).contains("batch 3"),
            task -> assertThat(task).contains("further batches", "above 3"));
    assertThat(synced(restored)).isEqualTo("a=1 b=1");
  }

  @Test
  void everyBatchOfALostVersionIsAskedForWithoutBothLogsEnds() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    json("submit", store, file("b=1"), "--id=first");
    publish(store, "c=1");

    assertThat(salvageWithoutBothLastEntries())
        .satisfiesExactly(
            task -> assertThat(task).contains("Send 'first'"),
            task -> assertThat(task).contains("batch 3"),
            task -> assertThat(task).contains("further batches", "above 3"));
  }

  @Test
  void aSourceTakesAgainItsBatchInTheLastEntriesOfBothLogs() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    take("2.jsonl", "b=1");

    assertThat(salvageWithoutBothLastEntries()).anyMatch(it -> it.contains("batch 2"));

    assertThat(synced(restored)).isEqualTo("a=1 b=1");
  }

  @Test
  void aStoreThatHasLostItsOnlyBatchAndVersionIsSalvaged() throws IOException {
    json("backup", store, backup);
    take("1.jsonl", "a=1");

    assertThat(salvageWithoutBothLastEntries()).anyMatch(it -> it.contains("further batches"));

    assertThat(synced(restored)).isEqualTo("a=1");
  }

  private List<String> salvageWithoutBothLastEntries() throws IOException {
    long newest = json("status", store).get("version").asLong();
    Files.write(store.resolve("logs/versions/0/" + newest), new byte[0]);
    Files.write(lastEntry(), new byte[0]);
    Path out = folder.resolve("out");

    JsonNode report = json("restore", backup, restored, "--catch-up-from", store, "--salvage", out);

    assertThat(report.get("catch_up").asText()).isEqualTo("salvage");
    json("restore", backup, restored, "--no-catch-up");
    return follow(report.at("/resend/steps"), task -> {});
  }

  @Test
  void theRecordsOutlastEveryEntry() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    take("2.jsonl", "a=2");
    publish(store, "a=3 b=1");
    Folders.damage(store.resolve("logs/batches"));
    Path out = folder.resolve("out");

    JsonNode report = json("restore", backup, restored, "--catch-up-from", store, "--salvage", out);
    json("restore", backup, restored, "--no-catch-up");
    follow(report.at("/resend/steps"), task -> {});

    assertThat(published(restored)).isEqualTo("a=3 b=1");
    sync(restored).failed(2, "a salvage", "--replay");
  }

  private Path lastEntry() throws IOException {
    return lastEntryOf("logs/batches/0");
  }

  private Path lastEntryOf(String epoch) throws IOException {
    return Folders.files(store.resolve(epoch)).stream()
        .filter(it -> !it.getFileName().toString().startsWith("."))
        .max(Comparator.comparing(it -> Integer.parseInt(it.getFileName().toString())))
        .orElseThrow();
  }

  private void loseABatch() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    arrive("2.jsonl", "b=1 c=1");
    sync(store).succeeded();
    loseUploads();
  }

  @Test
  void aSourceBringsBackItsLostRecords() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    take("2.jsonl", "b=2");
    Folders.damage(store.resolve("input"));

    salvageWithoutUploads(task -> {});

    assertThat(synced(restored)).isEqualTo("a=1 b=2");
  }

  @Test
  void itLeavesOutAFileThatWasRolledBackAndSkipped() throws IOException {
    rollBackAWrongFile();
    synced(store, "--skip");
    take("3.jsonl", "c=3");
    Folders.damage(store.resolve("input"));

    List<String> tasks = follow(salvageSteps(), task -> {});

    boolean reloads = tasks.stream().anyMatch(it -> it.contains("--reload"));
    assertThat(synced(restored, reloads ? "--reload" : "--replay", OVERWRITE))
        .isEqualTo("a=1 b=2 c=3");
  }

  @Test
  void itsStepSaysIfARollbackStillWaitsForAnAnswer() throws IOException {
    rollBackAWrongFile();
    Folders.damage(store.resolve("input"));

    assertThat(follow(salvageSteps(), task -> {})).anyMatch(it -> it.contains("--corrected"));

    write("wrong.jsonl", "c=3");
    assertThat(synced(restored, "--replay", "--corrected=wrong.jsonl", OVERWRITE))
        .isEqualTo("a=1 b=2 c=3");
  }

  @Test
  void aSkipThatAnswersTheBackupsRollbackNeedsNoReload() throws IOException {
    rollBackAWrongFile();
    backup = folder.resolve("later");
    json("backup", store, backup);
    synced(store, "--skip");
    take("3.jsonl", "c=3");
    Folders.damage(store.resolve("input"));

    assertThat(follow(salvageSteps(), task -> {})).noneMatch(it -> it.contains("--reload"));

    assertThat(published(restored)).isEqualTo("a=1 b=2 c=3");
  }

  private void rollBackAWrongFile() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    take("2.jsonl", "b=2");
    take("wrong.jsonl", "a=666");
    json("rollback", store, "--to", 2);
    json("run", store);
  }

  @Test
  void withoutTheStepsItStopsAndCanStillBringThemBack() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    take("2.jsonl", "b=2");
    Folders.damage(store.resolve("input"));
    Path out = folder.resolve("out");

    json("restore", backup, restored, "--catch-up-from", store, "--take-over", "--salvage", out);

    sync(restored).failed(2, "a salvage", "--replay");
    assertThat(synced(restored, "--replay")).isEqualTo("a=1 b=2");
  }

  @Test
  void aSourceWaitsIfItsLostBatchWouldUndoALaterOne() throws IOException {
    correctAFile();
    arrive("3.jsonl", "c=1");
    sync(store).succeeded();
    json("submit", store, file("c=5"), "--id=later");

    assertThat(salvage(task -> {})).anyMatch(it -> it.contains("from 'later' on"));

    sync(restored).failed(2, "a salvage", "--replay");
    assertThat(synced(restored, "--replay", OVERWRITE)).isEqualTo("a=1 b=5 c=1");
  }

  @Test
  void aSourceThatHasLostItsMarksWaitsToo() throws IOException {
    correctAFile();
    for (Path file : Folders.files(store.resolve("ids"))) {
      if (file.getFileName().toString().startsWith("marks.")) {
        Files.delete(file);
      }
    }

    assertThat(salvage(task -> {})).anyMatch(it -> it.contains("from 'correction' on"));

    sync(restored).failed(2, "a salvage", "--replay");
    assertThat(synced(restored, "--replay", OVERWRITE)).isEqualTo("a=1 b=1");
  }

  @Test
  void aSourceThatARollbackHadPausedStaysSo() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    take("2.jsonl", "b=1");
    take("wrong.jsonl", "b=666");
    json("rollback", store, "--to", 2);
    json("run", store);

    salvage(task -> {});

    sync(restored).failed(2, "paused");
    assertThat(synced(restored, "--skip")).isEqualTo("a=1 b=1");
  }

  @Test
  void theLiveJobComesFirstAndACancelledOneNever() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    Path live = jar("live", "int size, Optional<String> shade");
    json("deploy", store, "--jar", live, "--wait");
    publish(store, "b=2");
    json("deploy", store, "--jar", jar("cancelled", Shop.COLOURED), "--hold", "--wait");
    json("cancel", store, "--deployment");

    assertThat(deploymentsAmong(salvage(task -> {})))
        .singleElement()
        .asString()
        .contains("deployment 2", "--wait");
  }

  @Test
  void aPreviewStaysOne() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    json("deploy", store, "--jar", jar("preview", Shop.COLOURED), "--hold", "--wait");

    assertThat(deploymentsAmong(salvage(task -> {})))
        .singleElement()
        .asString()
        .contains("deployment 2", "--hold");
  }

  @Test
  void aDeploymentThatWasCancelledSinceTheBackupIsCancelledAgain() throws IOException {
    take("1.jsonl", "a=1");
    json("deploy", store, "--jar", jar("cancelled", Shop.COLOURED));
    json("backup", store, backup);
    json("cancel", store, "--deployment");

    assertThat(deploymentsAmong(salvage(task -> {})))
        .singleElement()
        .asString()
        .startsWith("Cancel deployment 2");
  }

  @Test
  void recordsWithoutADroppedFieldAreAccepted() throws IOException {
    store = folder.resolve("wide");
    Path wide = jar("wide", "int size, String colour");
    json("init", store, "--pipeline=com.example.Sizes", "--jar", wide, "--partitions=2");
    json("backup", store, backup);
    Path narrow = jar("narrow", Shop.PLAIN);
    json("run", store);
    json("deploy", store, "--jar", narrow, "--wait");
    publish(store, "b=2");

    salvage(
        task -> {
          if (task.contains("deployment")) {
            json("deploy", restored, "--jar", narrow, "--wait=" + task.contains("--wait"));
          }
        });

    assertThat(published(restored)).isEqualTo("b=2");
  }

  private static List<String> deploymentsAmong(List<String> tasks) {
    return tasks.stream().filter(it -> it.contains("deployment")).toList();
  }

  private Path jar(String name, String fields) throws IOException {
    Path jar = folder.resolve(name + ".jar");
    Jars.sizes(jar, fields);
    return jar;
  }

  private Path followATable() throws IOException {
    Path upstream = init("upstream");
    publish(upstream, "a=1");
    json("source", "remove", store, "in");
    json("source", "add", store, "in", "--from", "deltaforge:" + upstream + "#large");
    synced(store);
    json("backup", store, backup);
    return upstream;
  }

  private void correctAFile() throws IOException {
    take("1.jsonl", "a=1");
    json("backup", store, backup);
    take("2.jsonl", "b=1");
    json("submit", store, file("b=5"), "--id=correction");
    json("run", store);
  }

  private void undoAWrongFile() throws IOException {
    long version = json("run", restored).get("version").asLong();
    arrive("wrong.jsonl", "a=666");
    synced(restored);
    json("rollback", restored, "--to", version);
  }

  private void publish(Path target, String items) throws IOException {
    json("submit", target, file(items));
    json("run", target);
  }

  private Path file(String items) throws IOException {
    return Files.write(Files.createTempFile(folder, "", ".jsonl"), lines(items));
  }

  /** Loses a pending batch, runs the salvage's commands, and returns its other steps. */
  private List<String> salvage(Consumer<String> doTask) throws IOException {
    json("submit", store, file("lost=1"));
    return salvageWithoutUploads(doTask);
  }

  private List<String> salvageWithoutUploads(Consumer<String> doTask) throws IOException {
    loseUploads();
    return follow(salvageSteps(), doTask);
  }

  private void loseUploads() throws IOException {
    for (Path upload : Folders.files(store.resolve("uploads"))) {
      Files.delete(upload);
    }
  }

  private JsonNode salvageSteps() {
    Path out = folder.resolve("out");
    return json(
            "restore", backup, restored, "--catch-up-from", store, "--take-over", "--salvage", out)
        .at("/resend/steps");
  }

  private List<String> follow(JsonNode steps, Consumer<String> doTask, String... forReplay) {
    List<String> tasks = new ArrayList<>();
    for (JsonNode step : steps) {
      if (step.has("task")) {
        tasks.add(step.get("task").asText());
        doTask.accept(step.get("task").asText());
      } else {
        List<String> words = new ArrayList<>();
        step.get("command").forEach(it -> words.add(it.asText()));
        words.addAll(words.contains("--replay") ? List.of(forReplay) : List.of());
        Cli.run(words.toArray()).succeeded();
      }
    }
    return tasks;
  }
}
