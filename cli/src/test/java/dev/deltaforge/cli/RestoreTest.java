package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.lifecycle.restore.Restore;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Limits;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.log.Epochs;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RestoreTest {
  @TempDir Path folder;
  private Shop shop;

  @BeforeEach
  void openAShop() throws IOException {
    shop = new Shop(folder);
  }

  @Test
  void anOldStoreWhoseLostFilesTheBackupHasIsCopiedWithItsWholeHistory() throws IOException {
    shop.backUp();
    goOnInEveryWay();
    Folders.damage(onlyChildOf("input"));
    for (Path file : Folders.files(shop.backup.resolve("jobs"))) {
      Files.delete(shop.old.resolve(shop.backup.relativize(file)));
    }

    assertCaughtUpBy("copy");

    assertThat(json("history", shop.restored)).isEqualTo(json("history", shop.old));
    assertSameLogs();
    assertThat(colours()).isEqualTo("a=pending b=snapshot c=snapshot d=coloured");
    run("verify", shop.restored).succeeded();
  }

  @Test
  void withOnlyItsLogsTheProducersFilesAreReplayedInTheirOrderAndSchemas() throws IOException {
    shop.backUp();
    goOnInEveryWay();
    loseTheInput();

    Cli.Result refused = shop.catchUp();
    refused.failed(
        2, "'early' (changes of 'items') needs its files", "'snapshot' (snapshot", "'coloured'");
    assertThat(refused.err()).doesNotContain("'mistake'", "'pending'", "'aside'");
    assertThat(shop.restored).doesNotExist();

    Files.delete(shop.batches.resolve("mistake.jsonl"));
    Files.delete(shop.batches.resolve("pending.jsonl"));
    assertCaughtUpBy("replay", "--batches", shop.batches);
    assertCaughtUpBy("replay");

    assertSameLogs();
    assertThat(shop.submit(shop.restored, "mistake", "a b c d e").get("duplicate").asBoolean())
        .isTrue();
    assertThat(colours()).isEqualTo("a=pending b=snapshot c=snapshot d=coloured");
    assertThat(json("quarantined", shop.restored).findValuesAsText("id")).containsExactly("f");
    run("verify", shop.restored).succeeded();
  }

  @ParameterizedTest
  @ValueSource(strings = {"copy", "replay"})
  void eachBatchKeepsTheFieldsOfItsTimeAndACancelledJobStaysCancelled(String method)
      throws IOException {
    shop.backUp();
    shop.publish("before", "a");
    shop.deploy(shop.old, Shop.COLOURED);
    shop.publish("after", "b");
    shop.deploy(shop.old, Shop.PLAIN);
    shop.submit(shop.old, "during", "c");
    json("cancel", shop.old, "--deployment");
    json("run", shop.old);
    if (method.equals("replay")) {
      loseTheInput();
    }

    assertCaughtUpBy(method, "--batches", shop.batches);

    assertThat(colours()).isEqualTo("a=null b=after c=during");
    assertSameLogs();
  }

  @Test
  void aFieldThatWasDroppedAndAddedAgainStaysEmpty() throws IOException {
    shop.deploy(shop.old, Shop.COLOURED);
    shop.publish("backed-up", "a");
    shop.backUp();
    shop.publish("before", "b");
    shop.deploy(shop.old, Shop.PLAIN);
    json("run", shop.old);
    shop.publish("without", "c");
    shop.deploy(shop.old, Shop.COLOURED);
    shop.publish("again", "d");
    List<JsonNode> expected = run("get", shop.old, "large").lines();
    loseTheInput();

    assertCaughtUpBy("replay", "--batches", shop.batches);

    json("run", shop.restored);
    assertThat(run("get", shop.restored, "large").lines()).isEqualTo(expected);
  }

  @Test
  void aReplayStopsAtOtherRecordsAndGoesOnFromThere() throws IOException {
    shop.backUp();
    goOnInEveryWay();
    loseTheInput();
    Path file = shop.batches.resolve("coloured.jsonl");
    String right = Files.readString(file);
    Files.writeString(file, right.replace("coloured", "bleached"));

    shop.catchUp("--batches", shop.batches).failed(2, "other records than batch 'coloured'");
    Files.writeString(file, right);
    assertCaughtUpBy("replay", "--batches", shop.batches);

    assertSameLogs();
    assertThat(colours()).isEqualTo("a=pending b=snapshot c=snapshot d=coloured");
  }

  @Test
  void rollbacksMayReturnToTheBackupAndUndoEachOther() throws IOException {
    shop.deploy(shop.old, Shop.COLOURED);
    long good = shop.publish("good", "a");
    shop.submit(shop.old, "mistake", "a b");
    shop.backUp();
    json("rollback", shop.old, "--to", good, "--confirm");
    long wanted = shop.publish("wanted", "c");
    json("rollback", shop.old, "--to", 1);
    shop.publish("astray", "b");
    json("rollback", shop.old, "--to", wanted);
    json("run", shop.old);
    loseTheInput();

    assertCaughtUpBy("replay", "--batches", shop.batches);

    assertThat(colours()).isEqualTo("a=good b=null c=wanted");
  }

  @Test
  void aRollbackMayReturnToTheMiddleOfTheBackupsPendingBatches() throws IOException {
    shop.deploy(shop.old, Shop.COLOURED);
    json("run", shop.old);
    shop.submit(shop.old, "good", "a");
    shop.backUp();
    long good = json("run", shop.old).get("version").asLong();
    shop.submit(shop.old, "mistake", "a b");
    // As if it had come during that run, and the backup right after it.
    for (String name : List.of("uploads", "logs/batches")) {
      for (Path file : Folders.files(shop.old.resolve(name))) {
        Path copy = shop.backup.resolve(shop.old.relativize(file));
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy, StandardCopyOption.REPLACE_EXISTING);
      }
    }
    json("rollback", shop.old, "--to", good, "--confirm");
    shop.publish("later", "c");
    loseTheInput();

    assertCaughtUpBy("replay", "--batches", shop.batches);

    assertThat(colours()).isEqualTo("a=good b=null c=later");
  }

  @Test
  void aSkippedBatchIsLeftOutAndItsIdIsNoDuplicate() throws IOException {
    shop.backUp();
    shop.deploy(shop.old, Shop.COLOURED);
    shop.submit(shop.old, "unwanted", "a");
    shop.submit(shop.old, "wanted", "b");

    shop.catchUp("--skip", "mistyped").failed(2, "no batch 'mistyped'");
    assertCaughtUpBy("replay", "--skip", "unwanted");
    assertCaughtUpBy("replay");

    assertThat(colours()).isEqualTo("a=null b=wanted c=null");
    run("submit", shop.restored, shop.batches.resolve("unwanted.jsonl"), "--id", "unwanted")
        .failed(2, "new id");
  }

  @Test
  void pendingFilesFromTheInboxAreReplayedAndDoNotReturnToIt() throws IOException {
    shop.backUp();
    shop.submit(shop.old, "unwanted", "a");
    Path inbox = Files.createDirectories(shop.old.resolve("inbox/day"));
    String line = "{\"id\": \"%s\", \"size\": 1}\n";
    Files.writeString(inbox.resolve("plain.jsonl"), line.formatted("d"));
    try (var packed =
        new GZIPOutputStream(Files.newOutputStream(inbox.resolve("packed.jsonl.gz")))) {
      packed.write(line.formatted("e").getBytes(StandardCharsets.UTF_8));
    }
    json("submit", shop.old, inbox);

    assertCaughtUpBy("replay", "--skip", "unwanted");

    assertThat(colours()).isEqualTo("a=null b=null c=null d=null e=null");
    assertThat(shop.restored.resolve("uploads")).isEmptyDirectory();
    assertThat(Folders.files(shop.restored)).noneMatch(file -> file.toString().contains("inbox"));
  }

  @Test
  void batchesWhoseEntriesAreGoneAreReplayedWithTheirQuarantine() throws IOException {
    shop.backUp();
    json("quarantine", shop.old, "a", "--id", "aside");
    for (int i = 0; i < 70; i++) {
      shop.submit(shop.old, "b" + i, "b");
    }
    json("run", shop.old);
    Folders.damage(shop.old.resolve("logs/versions"));

    assertCaughtUpBy("replay", "--batches", shop.batches);

    assertThat(json("run", shop.restored).get("input_version").asLong()).isEqualTo(72);
    assertThat(json("quarantined", shop.restored).findValuesAsText("id")).containsExactly("a");
  }

  @Test
  void aRefusalStaysFinalAfterAReplay() throws IOException {
    shop.backUp();
    shop.publish("more", "d e f g h i j k");
    Path dump = shop.batches.resolve("first.jsonl");
    run("submit", shop.old, dump, "--id", "dump", "--snapshot").failed(2, "--confirm");

    assertCaughtUpBy("replay", "--skip", "more");

    run("submit", shop.restored, dump, "--id", "dump", "--snapshot").failed(2, "refusal is final");
    shop.rehearse();
    json("submit", shop.restored, dump, "--id", "another", "--snapshot");
  }

  @Test
  void aCopyGoesOnAfterItWasKilledAndTakesInLateBatches() throws IOException {
    shop.backUp();
    goOnInEveryWay();
    assertCaughtUpBy("copy");
    Files.delete(shop.restored.resolve("logs/charter"));
    Files.write(Folders.files(shop.restored.resolve("input")).get(0), new byte[3]);

    assertCaughtUpBy("copy");
    shop.publish("late", "b");
    assertCaughtUpBy("copy");

    assertThat(colours()).isEqualTo("a=pending b=late c=snapshot d=coloured");
    run("verify", shop.restored).succeeded();
  }

  @Test
  void lostDerivedFilesCostOnlyAFullRun() throws IOException {
    shop.backUp();
    goOnInEveryWay();
    Folders.damage(shop.old.resolve("state"));

    assertCaughtUpBy("copy");

    json("run", shop.restored, "--mode", "full");
    assertThat(colours()).isEqualTo("a=pending b=snapshot c=snapshot d=coloured");
  }

  @Test
  void soTheyDoIfTheyAreLostBeforeARepeat() throws IOException {
    shop.backUp();
    assertCaughtUpBy("copy");
    shop.publish("later", "z");
    Folders.damage(shop.old.resolve("state"));

    assertCaughtUpBy("copy");

    json("run", shop.restored, "--mode", "full");
    assertThat(colours()).contains("z=");
    run("verify", shop.restored).succeeded();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostManifestOfAnOlderVersionStopsNoRestore(boolean catchesUp) throws IOException {
    List<String> manifests;
    try (Store old = Store.open(new LocalStorage(shop.old), new Limits(9, 9, 1 << 30, 9, 1));
        ThreadRunner runner = new ThreadRunner(old.storage(), 1)) {
      Engine engine = Lifecycle.engine(old, runner);
      long older = engine.run(Jobs.current(old), Mode.FULL).version();
      manifests = new ArrayList<>(old.state(older).manifests());
      manifests.removeAll(old.state(engine.run(Jobs.current(old), Mode.FULL).version()).files());
    }
    shop.backUp();
    Files.delete(shop.backup.resolve(manifests.get(0)));
    Files.delete(shop.old.resolve(manifests.get(0)));
    run("backup", shop.old, folder.resolve("another")).failed(1, manifests.get(0));

    Cli.Result restore =
        catchesUp ? shop.catchUp() : run("restore", shop.backup, shop.restored, "--no-catch-up");

    restore.succeeded();
    shop.rehearse();
    shop.submit(shop.restored, "later", "z");
    assertThat(colours()).contains("a=", "z=");
    json("clean", shop.restored, "--keep", 1);
    run("verify", shop.restored).succeeded();
  }

  @Test
  void noStoreWithAHistoryOfItsOwnIsOverwritten() throws IOException {
    shop.backUp();
    Path second = folder.resolve("second-backup");
    json("backup", shop.old, second);
    assertCaughtUpBy("copy");
    shop.rehearse();
    shop.submit(shop.restored, "own", "a");
    shop.submit(shop.old, "late", "a");

    shop.catchUp().failed(2, "has batch 'own'");
    for (Path target : List.of(shop.old, shop.backup, second, shop.batches)) {
      List<Path> before = Folders.files(target);
      run("restore", shop.backup, target, "--catch-up-from", shop.old).failed(2, "empty");
      run("restore", shop.backup, target, "--catch-up-from", shop.old, "--skip", "late")
          .failed(2, "empty");
      assertThat(Folders.files(target)).isEqualTo(before);
    }
  }

  @Test
  void withoutTheOldLogsTheOperatorMustChooseTheBackupAlone() throws IOException {
    shop.backUp();
    shop.publish("lost", "d");
    Folders.damage(shop.old.resolve("logs/batches"));

    run("restore", shop.backup, shop.restored).failed(2, "--catch-up-from", "--no-catch-up");
    shop.catchUp().failed(1, "Cannot read the logs", "--no-catch-up");
    json("restore", shop.backup, shop.restored, "--no-catch-up");

    assertThat(run("get", shop.restored, "large").lines()).hasSize(3);
  }

  @Test
  void aBatchFromBeforeItsInputWasOrderedIsReplayedWithoutAnOrder() throws IOException {
    shop.deploy(shop.old, Shop.COLOURED);
    shop.backUp();
    shop.publish("earlier", "a");
    shop.publish("last", "a");
    shop.deployOrdered(shop.old);
    json("run", shop.old);
    loseTheInput();

    assertCaughtUpBy("replay", "--batches", shop.batches);

    assertThat(colours()).isEqualTo("a=last b=null c=null");
  }

  @Test
  void aBatchKeepsItsOrderThoughItsInputHasNoneAnyMore() throws IOException {
    shop.backUp();
    shop.deployOrdered(shop.old);
    shop.publish("greatest", "a");
    shop.publish("stale", "a");
    shop.deploy(shop.old, Shop.COLOURED);
    json("run", shop.old);
    loseTheInput();

    assertCaughtUpBy("replay", "--batches", shop.batches);

    assertThat(colours()).isEqualTo("a=greatest b=null c=null");
  }

  @Test
  void aRestoreGoesOnOnlyFromTheBackupThatItBeganWith() throws IOException {
    shop.backUp();
    shop.submit(shop.old, "between", "d");
    Path newer = folder.resolve("newer");
    json("backup", shop.old, newer);
    json("restore", shop.backup, shop.restored, "--no-catch-up");
    json("run", shop.restored, "--mode", "full");
    loseTheInput();

    run("restore", newer, shop.restored, "--catch-up-from", shop.old).failed(2, "this backup");
    run("restore", newer, shop.restored, "--no-catch-up").failed(2, "this backup");
  }

  @Test
  void aDamagedStoreIsNotCalledRestoredInItsOwnPlace() throws IOException {
    shop.backUp();
    loseTheInput();
    List<Path> before = Folders.files(shop.old);

    run("restore", shop.backup, shop.old, "--no-catch-up").failed(2, "empty place");

    assertThat(Folders.files(shop.old)).isEqualTo(before);
  }

  @Test
  void aRepeatedCopyTakesInALateRefusal() throws IOException {
    shop.publish("more", "d e f g h i j k");
    shop.backUp();
    assertCaughtUpBy("copy");
    Path dump = shop.batches.resolve("first.jsonl");
    run("submit", shop.old, dump, "--id", "dump", "--snapshot").failed(2, "--confirm");

    assertCaughtUpBy("copy");

    shop.rehearse();
    json("submit", shop.restored, dump, "--id", "another", "--snapshot", "--confirm");
    run("submit", shop.restored, dump, "--id", "dump", "--snapshot").failed(2, "refusal is final");
  }

  @Test
  void aReplayReadsTheArchivedIdsThatTheOldStoreHasLostFromTheBackup() throws IOException {
    shop.publish("more", "d e f g h i j k");
    Path dump = shop.batches.resolve("first.jsonl");
    run("submit", shop.old, dump, "--id", "dump", "--snapshot").failed(2, "--confirm");
    for (int i = 0; i < 35; i++) {
      shop.submit(shop.old, "b" + i, "b");
    }
    json("run", shop.old);
    shop.backUp();
    shop.publish("later", "z");
    loseTheInput();
    Folders.damage(shop.old.resolve("ids"));

    assertThat(
            shop.catchUp("--batches", shop.batches)
                .succeeded()
                .json()
                .get("later_batches")
                .asLong())
        .isOne();
  }

  @Test
  void aCleanUpOfTheOldStoreDuringItsCheckIsNotTakenForDamage() throws IOException {
    shop.backUp();
    shop.publish("second", "a");
    var disk = new LocalStorage(shop.old);
    var hasCleaned = new AtomicBoolean();
    InvocationHandler cleaning =
        (proxy, method, arguments) -> {
          if (method.getName().equals("list")
              && arguments[0].equals("state")
              && !hasCleaned.getAndSet(true)) {
            shop.publish("third", "a b c");
            json("run", shop.old, "--mode", "full", "--keep", 1);
          }
          try {
            return method.invoke(disk, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };

    try (Store old = Store.open(Intercepted.storage(cleaning));
        Store backup = Store.open(new LocalStorage(shop.backup))) {
      new Restore(backup, shop.restored.toString())
          .catchUpFrom(old, new Restore.Options(id -> Optional.empty(), Set.of()));
    }

    assertThat(hasCleaned).isTrue();
    assertThat(run("get", shop.restored, "large").lines())
        .isEqualTo(run("get", shop.old, "large").lines());
  }

  @ParameterizedTest
  @ValueSource(strings = {"copy", "replay"})
  void aRepeatBringsAConsumerThatCameWithoutABatch(String method) throws IOException {
    shop.backUp();
    shop.publish("later", "d");
    if (method.equals("replay")) {
      loseTheInput();
    }
    assertCaughtUpBy(method, "--batches", shop.batches);
    json("consumers", shop.old, "--save", "follower=1");

    assertCaughtUpBy(method);

    assertThat(json("consumers", shop.restored).toString()).contains("follower");
  }

  @Test
  void aFileThatIsDamagedInTheBackupComesFromTheOldStore() throws IOException {
    shop.backUp();
    Folders.damage(shop.backup.resolve("input"));

    assertCaughtUpBy("copy");

    run("verify", shop.restored).succeeded();
  }

  @Test
  void anOutageOfTheOldStoreIsNotTakenForDamage() {
    shop.backUp();
    var disk = new LocalStorage(shop.old);
    var hasFailed = new AtomicBoolean();
    InvocationHandler failing =
        (proxy, method, arguments) -> {
          if (method.getName().equals("list")
              && arguments[0].equals("state")
              && !hasFailed.getAndSet(true)) {
            throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "Too many open files");
          }
          return method.invoke(disk, arguments);
        };

    try (Store old = Store.open(Intercepted.storage(failing));
        Store backup = Store.open(new LocalStorage(shop.backup))) {
      var options = new Restore.Options(id -> Optional.empty(), Set.of());
      assertThatThrownBy(
              () -> new Restore(backup, shop.restored.toString()).catchUpFrom(old, options))
          .hasMessage("Too many open files");
    }
  }

  @Test
  void aRestoreThatSleptThroughItsRepeatDeletesNoBatch() throws IOException {
    shop.backUp();
    var disk = new LocalStorage(shop.backup);
    var hasSlept = new AtomicBoolean();
    InvocationHandler sleeping =
        (proxy, method, arguments) -> {
          if (method.getName().equals("list")
              && arguments[0].equals("uploads")
              && !hasSlept.getAndSet(true)) {
            json("restore", shop.backup, shop.restored, "--no-catch-up");
            shop.submit(shop.restored, "own", "z");
          }
          return method.invoke(disk, arguments);
        };

    try (Store backup = Store.open(Intercepted.storage(sleeping))) {
      assertThatThrownBy(new Restore(backup, shop.restored.toString())::withoutCatchUp)
          .isInstanceOf(DeltaForgeException.class);
    }

    assertThat(colours()).contains("z=");
  }

  @Test
  void aFullRunOfACopyWithoutStateRepairsTheVersionThatAConsumerHas() throws IOException {
    json("consumers", shop.old, "--save", "follower=1");
    shop.publish("lag", "a d");
    List<JsonNode> expected = run("changes", shop.old, "large", "--from=1", "--to=2").lines();
    try (Store store = Store.open(new LocalStorage(shop.old))) {
      store.storage().delete(List.of("state"));
    }

    json("run", shop.old, "--mode=full");

    assertThat(run("changes", shop.old, "large", "--from=1", "--to=3").succeeded().lines())
        .isNotEmpty()
        .isEqualTo(expected);
  }

  @Test
  void withoutItsNewerIdsTheOldStoreGivesTheBatchesInItsLog() throws IOException {
    Path feed = Files.createDirectory(folder.resolve("feed"));
    json("source", "add", shop.old, "feed", "--from", feed);
    shop.backUp();
    Path fed = Files.writeString(feed.resolve("a.jsonl"), "{\"id\": \"fed\", \"size\": 9}\n");
    Files.setLastModifiedTime(fed, FileTime.fromMillis(1_000_000));
    json("source", "sync", shop.old, "feed");
    for (int i = 0; i < 40; i++) {
      shop.submit(shop.old, "archived-" + i, "d");
    }
    json("run", shop.old);
    shop.submit(shop.old, "pending", "e");
    Folders.damage(shop.old.resolve("ids"));

    shop.catchUp("--batches", shop.batches).failed(2, "--skip-lost-ids");
    shop.catchUp("--batches", shop.batches, "--skip-lost-ids", "--take-over").succeeded();

    assertThat(colours()).contains(" e=").doesNotContain("fed=");
    assertThat(run("source", "sync", shop.restored, "feed").err()).contains("lost its position");
  }

  @Test
  void withoutItsIdsTheOldStoreStillKnowsItsOwnBackups() throws IOException {
    Path staging = folder.resolve("staging");
    Path sound = folder.resolve("sound");
    json("backup", shop.old, staging);
    json("backup", staging, sound, "--partitions=3");
    backUpATestBatchAndLoseTheIds(staging);

    shop.catchUp("--batches", shop.batches, "--skip-lost-ids").failed(2, "another copy accepted");
    json(
        "restore",
        sound,
        shop.restored,
        "--catch-up-from",
        shop.old,
        "--batches",
        shop.batches,
        "--skip-lost-ids");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplayedVersionKnowsWhereTheSourcesStood(boolean deploys) throws IOException {
    Path feed = Files.createDirectory(folder.resolve("feed"));
    json("source", "add", shop.old, "feed", "--from", feed);
    json("backup", shop.old, shop.backup, "--partitions=3");
    Files.write(feed.resolve("1.jsonl"), SourceCase.lines("published=1"));
    json("source", "sync", shop.old, "feed");
    if (deploys) {
      shop.deploy(shop.old, Shop.COLOURED);
    }
    String id = json("batches", shop.old).at("/batches/0/id").asText();
    Files.move(feed.resolve("1.jsonl"), shop.batches.resolve(id + ".jsonl"));
    json("run", shop.old);
    Files.write(feed.resolve("2.jsonl"), SourceCase.lines("pending=2"));
    json("source", "sync", shop.old, "feed");
    shop.catchUp("--batches", shop.batches, "--take-over").succeeded();
    long newest = json("run", shop.restored).get("version").asLong();

    json("rollback", shop.restored, "--to", newest - 1, "--confirm");
    assertThat(colours()).contains("published=").doesNotContain("pending=");
    json("source", "sync", shop.restored, "feed", "--replay", "--confirm=overwrite");
    assertThat(colours()).contains("published=", "pending=");
  }

  @Test
  void aLaterDeploymentReachesAStoreInWhichTheReplayHasPublished() throws IOException {
    json("backup", shop.old, shop.backup, "--partitions=3");
    shop.deploy(shop.old, "int size, Optional<String> shape");
    json("run", shop.old);
    shop.catchUp().succeeded();
    shop.deploy(shop.old, Shop.COLOURED);
    json("run", shop.old);
    shop.submit(shop.old, "late", "d");

    shop.catchUp("--take-over").succeeded();
    shop.submit(shop.restored, "own", "e");
    assertThat(colours()).isEqualTo("a=null b=null c=null d=late e=own");
  }

  @Test
  void withoutItsIdsTheOldStoreRefusesTheBackupOfAUsedPlainCopy() throws IOException {
    Path staging = folder.resolve("staging");
    try (var paths = Files.walk(shop.old)) {
      for (Path path : paths.toList()) {
        Files.copy(path, staging.resolve(shop.old.relativize(path)));
      }
    }
    backUpATestBatchAndLoseTheIds(staging);

    shop.catchUp("--batches", shop.batches, "--skip-lost-ids").failed(2, "another copy accepted");
  }

  @Test
  void aKeptVersionShowsThatAnEarlierReleasesBackupIsOfAnotherCopy() throws IOException {
    Path sound = folder.resolve("sound");
    json("backup", shop.old, sound);
    backUpATestBatchOfAnEarlierRelease();
    forgetWhoAccepted(sound);

    shop.catchUp("--batches", shop.batches, "--skip-lost-ids").failed(2, "another copy accepted");
    json(
        "restore",
        sound,
        shop.restored,
        "--catch-up-from",
        shop.old,
        "--batches",
        shop.batches,
        "--skip-lost-ids");
  }

  @Test
  @ExpectedToFail(value = "nothing is left to compare", withExceptions = AssertionError.class)
  void anEarlierReleasesBackupOfAnotherCopyIsRefusedWithoutThatVersion() throws IOException {
    backUpATestBatchOfAnEarlierRelease();
    Folders.damage(shop.old.resolve("logs/versions"));

    shop.catchUp("--batches", shop.batches, "--skip-lost-ids").failed(2, "another copy accepted");
  }

  private void backUpATestBatchOfAnEarlierRelease() throws IOException {
    Path staging = folder.resolve("staging");
    json("backup", shop.old, staging);
    backUpATestBatchAndLoseTheIds(staging);
    forgetWhoAccepted(shop.old);
    forgetWhoAccepted(shop.backup);
  }

  private static void forgetWhoAccepted(Path store) throws IOException {
    Epochs log = new Epochs(new LocalStorage(store), "logs/batches");
    for (Path file : Folders.bySize(store.resolve(log.log()))) {
      log.rewrite(
          Long.parseLong(file.getFileName().toString()),
          json -> {
            ObjectNode entry = (ObjectNode) Cli.parse(new String(json, UTF_8));
            entry.remove("acceptors");
            return entry.toString().getBytes(UTF_8);
          });
    }
  }

  private void backUpATestBatchAndLoseTheIds(Path staging) throws IOException {
    shop.submit(staging, "test", "t");
    json("backup", staging, shop.backup);
    for (int i = 0; i < 40; i++) {
      shop.submit(shop.old, "archived-" + i, "d");
    }
    json("run", shop.old);
    Folders.damage(shop.old.resolve("ids"));
  }

  private void goOnInEveryWay() throws IOException {
    shop.publish("early", "a z");
    shop.deploy(shop.old, Shop.COLOURED);
    shop.publish("snapshot", "a b c f", "--snapshot");
    long good = shop.publish("coloured", "d");
    shop.publish("mistake", "a b c d e");
    json("rollback", shop.old, "--to", good, "--id", "undo");
    json("run", shop.old);
    json("quarantine", shop.old, "b", "f", "--id", "aside");
    json("run", shop.old);
    json("release", shop.old, "b", "--id", "back");
    shop.submit(shop.old, "pending", "a");
  }

  private void loseTheInput() throws IOException {
    Folders.damage(shop.old.resolve("input"));
  }

  /** Returns where the old store has the one folder that the backup has in this top folder. */
  private Path onlyChildOf(String top) throws IOException {
    return shop.old.resolve(
        shop.backup.relativize(Folders.files(shop.backup.resolve(top)).get(0).getParent()));
  }

  private void assertCaughtUpBy(String method, Object... options) {
    assertThat(shop.catchUp(options).succeeded().json().get("catch_up").asText()).isEqualTo(method);
    LeftBehind.find(shop.restored.toString(), shop.old.toString(), lacking -> fail(lacking));
  }

  private void assertSameLogs() {
    assertThat(json("deployments", shop.restored)).isEqualTo(json("deployments", shop.old));
    for (String field : List.of("id", "kind", "input_version")) {
      assertThat(json("batches", shop.restored).findValues(field))
          .isEqualTo(json("batches", shop.old).findValues(field));
    }
  }

  private String colours() {
    json("run", shop.restored);
    return run("get", shop.restored, "large").lines().stream()
        .map(row -> row.get("id").asText() + "=" + row.path("colour").asText("null"))
        .sorted()
        .collect(Collectors.joining(" "));
  }
}
