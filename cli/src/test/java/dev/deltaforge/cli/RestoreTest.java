package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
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
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void lostNewerFilesRefuseTheCopyAndNameTheBatches() throws IOException {
    shop.backUp();
    goOnInEveryWay();
    loseTheInput();

    shop.catchUp("--take-over")
        .failed(2, "'early'", "'undo'", "'pending'", "deployment 2", "--salvage");

    assertThat(shop.restored).doesNotExist();
    shop.submit(shop.old, "unsealed", "a");
  }

  @Test
  void aSalvageListsAllThatIsLackingAndWritesOutThePendingBatch() throws IOException {
    shop.backUp();
    goOnInEveryWay();
    loseTheInput();

    JsonNode resend = shop.salvage("--take-over");

    assertThat(Files.getPosixFilePermissions(shop.salvaged)).hasSize(3);
    assertThat(resend.get("changes").toString()).contains("deployment 2");
    assertThat(resend.findValuesAsText("id"))
        .containsExactly(
            "early", "snapshot", "coloured", "mistake", "undo", "aside", "back", "pending");
    assertThat(Cli.parse(Files.readString(shop.salvaged.resolve("resend.json")))).isEqualTo(resend);
    LeftBehind.find(shop.restored.toString(), shop.old.toString(), lacking -> fail(lacking));
    assertThat(run("submit", shop.old, shop.batches.resolve("first.jsonl")).err())
        .contains("sealed");
    shop.deploy(shop.restored, Shop.COLOURED);
    json("submit", shop.restored, resend.at("/batches/7/files/items").asText(), "--id=pending");
    assertThat(colours()).isEqualTo("a=pending b=null c=null");
  }

  @Test
  void aSalvageOfAStoreThatCanBeCopiedIsACopy() throws IOException {
    shop.backUp();
    goOnInEveryWay();

    shop.catchUp("--salvage", shop.batches).failed(2, "not empty");
    assertCaughtUpBy("copy", "--salvage", shop.salvaged);

    assertThat(shop.salvaged).isEmptyDirectory();
    assertSameLogs();
  }

  @Test
  void aSalvageWritesOutThePublishedRecordsButNoPartOfADamagedBatch() throws IOException {
    shop.deploy(shop.old, Shop.COLOURED);
    shop.backUp();
    shop.publish("published", "a d");
    shop.submit(shop.old, "damaged", "e");
    Folders.damage(shop.old.resolve("uploads"));
    shop.submit(shop.old, "sound", "f");

    JsonNode resend = shop.salvage();

    assertThat(resend.findValues("files")).extracting(JsonNode::size).containsExactly(0, 0, 1);
    assertThat(Folders.files(shop.salvaged))
        .filteredOn(it -> it.toString().contains("batch-"))
        .hasSize(1);
    String records = resend.at("/records/0/file").asText();
    assertThat(run("submit", shop.restored, records).err()).contains("no batch of its own");
    shop.rehearse();
    json("submit", shop.restored, records);
    assertThat(colours()).isEqualTo("a=published b=null c=null d=published");
  }

  @Test
  void aSalvageNamesTheRecordsWhoseBodiesAreLost() throws IOException {
    shop.deploy(shop.old, Shop.COLOURED);
    shop.backUp();
    byte[] noise = new byte[200_000];
    new Random(1).nextBytes(noise);
    String line = "{\"id\": \"big\", \"size\": 9, \"colour\": \"%s\"}";
    json(
        "submit",
        shop.old,
        Files.writeString(
            folder.resolve("big.jsonl"), line.formatted(HexFormat.of().formatHex(noise))));
    json("run", shop.old);
    List<Path> files = Folders.bySize(shop.old.resolve("input"));
    Folders.flipABit(files.get(files.size() - 1));

    JsonNode records = shop.salvage().at("/records/0");

    assertThat(Path.of(records.get("lost_keys").asText())).hasContent("{\"id\":\"big\"}");
    assertThat(Folders.rows(Path.of(records.get("file").asText()))).hasSize(3);
    assertThat(records.get("lost_partitions")).isEmpty();
  }

  @Test
  void aSalvageWritesDeletesAndTheRecordsAfterALostFile() throws IOException {
    shop.backUp();
    json(
        "submit",
        shop.old,
        Files.writeString(folder.resolve("delete.jsonl"), "{\"id\": \"a\", \"deleted\": true}"));
    json("run", shop.old, "--mode=incremental");
    List<Path> earlier = Folders.files(shop.old.resolve("input"));
    shop.submit(shop.old, "lost", "d e f g");
    json("run", shop.old, "--mode=incremental");
    List<Path> lost = new ArrayList<>(Folders.files(shop.old.resolve("input")));
    lost.removeAll(earlier);
    shop.submit(shop.old, "later", "h i j k");
    json("run", shop.old, "--mode=incremental");
    for (Path file : lost) {
      Files.delete(file);
    }

    JsonNode records = shop.salvage("--take-over").at("/records/0");
    json("submit", shop.restored, records.get("file").asText());

    assertThat(colours()).isEqualTo("b=null c=null h=null i=null j=null k=null");
    assertThat(Folders.rows(Path.of(records.get("lost_keys").asText())))
        .map(it -> it.get("id").asText())
        .containsExactlyInAnyOrder("d", "e", "f", "g");
    assertThat(records.get("doubtful_partitions")).isEmpty();
  }

  @Test
  void aSalvagedBatchKeepsItsDeletesAndItsOrder() throws IOException {
    shop = new Shop(folder.resolve("ordered"), Shop::deployOrdered);
    shop.backUp();
    String lines =
        """
        {"id": "a", "size": 9, "colour": "new"}
        {"id": "a", "size": 8, "colour": "old"}
        {"id": "b", "size": 9, "deleted": true}
        {"id": "b", "size": 8, "colour": "old"}
        {"id": "c", "size": null, "deleted": true}
        """;
    json("submit", shop.old, Files.writeString(folder.resolve("mixed.jsonl"), lines));
    Folders.damage(shop.old.resolve("logs/versions"));

    JsonNode resend = shop.salvage("--take-over");

    json("submit", shop.restored, resend.at("/batches/0/files/items").asText());
    assertThat(colours()).isEqualTo("a=new");
  }

  @Test
  void aSalvageMarksADeleteThatOnlyASnapshotsCounterDates() throws IOException {
    shop = new Shop(folder.resolve("ordered"), Shop::deployOrdered);
    shop.backUp();
    shop.publish("snapshot", "a b", "--snapshot");
    shop.submit(shop.old, "pending", "d");
    Folders.damage(shop.old.resolve("uploads"));

    JsonNode records = shop.salvage().at("/records/0");

    assertThat(Path.of(records.get("lost_keys").asText())).isEmptyFile();
    assertThat(Files.readAllLines(Path.of(records.get("file").asText())))
        .contains("{\"id\":\"c\",\"deleted\":true,\"_deltaforge_snapshot\":true,\"size\":8}");
  }

  @Test
  void withoutItsNewerIdsTheOldStoreGivesItsPendingBatchesButNoSeal() throws IOException {
    shop.backUp();
    for (int i = 0; i < 40; i++) {
      shop.submit(shop.old, "archived-" + i, "d");
    }
    json("run", shop.old);
    shop.submit(shop.old, "pending", "e");
    Folders.damage(shop.old.resolve("ids"));

    shop.catchUp().failed(2, "lost ids", "--salvage");
    shop.catchUp("--salvage", shop.salvaged, "--take-over")
        .failed(2, "nothing shows that the backup is of its history");
    JsonNode resend = shop.salvage();

    assertThat(resend.get("unnamed").asInt())
        .isPositive()
        .isEqualTo(41 - resend.get("batches").size());
    assertThat(resend.findValues("items")).hasSize(1);
  }

  @Test
  void theBackupOfAnotherCopyIsRefused() throws IOException {
    Path staging = folder.resolve("staging");
    json("backup", shop.old, staging);
    shop.submit(staging, "test", "t");
    json("backup", staging, shop.backup);

    shop.catchUp("--salvage", shop.salvaged).failed(2, "not in the history");
  }

  @Test
  void eachBatchKeepsTheFieldsOfItsTimeAndACancelledJobStaysCancelled() throws IOException {
    shop.backUp();
    shop.publish("before", "a");
    shop.deploy(shop.old, Shop.COLOURED);
    shop.publish("after", "b");
    shop.deploy(shop.old, Shop.PLAIN);
    shop.submit(shop.old, "during", "c");
    json("cancel", shop.old, "--deployment");
    json("run", shop.old);

    assertCaughtUpBy("copy");

    assertThat(colours()).isEqualTo("a=null b=after c=during");
    assertSameLogs();
  }

  @Test
  void aRefusalStaysFinalAfterASalvage() throws IOException {
    shop.backUp();
    shop.publish("more", "d e f g h i j k");
    Path dump = shop.batches.resolve("first.jsonl");
    run("submit", shop.old, dump, "--id", "dump", "--snapshot").failed(2, "--confirm");

    loseTheInput();
    shop.salvage();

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
    try (Store old =
            Store.open(
                new LocalStorage(shop.old), new Limits(9, 9, 1 << 30, 9, 1, Long.MAX_VALUE));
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
  void aBackupChecksTheTablesOfOlderVersions() throws IOException {
    List<Path> ofFirstVersion = Folders.files(shop.old.resolve("state"));
    shop.submit(shop.old, "second", "a");
    json("run", shop.old, "--mode", "full");
    for (Path file : Folders.files(shop.old.resolve("state"))) {
      if (ofFirstVersion.contains(file)) {
        Folders.damage(file);
      }
    }

    run("backup", shop.old, shop.backup).failed(1, "an older version's table");

    json("run", shop.old, "--mode", "full");
    json("backup", shop.old, folder.resolve("another"));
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
      run("restore", shop.backup, target, "--catch-up-from", shop.old, "--salvage", shop.salvaged)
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
  void aSalvageReadsTheArchivedIdsThatTheOldStoreHasLostFromTheBackup() throws IOException {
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

    assertThat(shop.salvage("--take-over").findValuesAsText("id")).containsExactly("later");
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
      new Restore(backup, shop.restored.toString()).catchUpFrom(old);
    }

    assertThat(hasCleaned).isTrue();
    assertThat(run("get", shop.restored, "large").lines())
        .isEqualTo(run("get", shop.old, "large").lines());
  }

  @Test
  void aRepeatBringsAConsumerThatCameWithoutABatch() throws IOException {
    shop.backUp();
    shop.publish("later", "d");

    assertCaughtUpBy("copy");
    json("consumers", shop.old, "--save", "follower=1");

    assertCaughtUpBy("copy");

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

      assertThatThrownBy(() -> new Restore(backup, shop.restored.toString()).catchUpFrom(old))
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
