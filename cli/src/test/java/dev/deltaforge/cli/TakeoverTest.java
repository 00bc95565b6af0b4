package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DeltaForgeException;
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
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only one of a store and its copies accepts batches, and nothing takes one for the other. */
class TakeoverTest {
  @TempDir Path folder;
  private Shop shop;

  @BeforeEach
  void backUpAShop() throws IOException {
    shop = new Shop(folder);
    shop.backUp();
  }

  @Test
  void aTakeoverBringsTheLateBatchAndSealsTheOldStore() {
    shop.catchUp().succeeded();
    submit(shop.old, "late").succeeded();
    assertThat(submit(shop.restored, "own").err()).contains("--take-over");

    try (Store server = Store.open(new LocalStorage(shop.old))) {
      assertThat(server.accepted()).isEqualTo(2);
      shop.catchUp("--take-over").succeeded();
      assertThatThrownBy(() -> server.rollBack("undo", 1, true)).hasMessageContaining("sealed");
      assertThatThrownBy(() -> server.deploy(new byte[1])).hasMessageContaining("sealed");
    }

    assertThat(submit(shop.old, "later").err()).contains("sealed");
    submit(shop.old, "late").succeeded();
    submit(shop.restored, "own").succeeded();
    shop.catchUp("--take-over").succeeded();
    assertThat(run("batches", shop.restored).out()).contains("late", "own").doesNotContain("later");
  }

  @Test
  void noStoreTakesOverWithAnOlderVersionThanReadersHaveSeen() throws IOException {
    shop = new Shop(folder.resolve("moving"));
    submit(shop.old, "pending").succeeded();
    json("backup", shop.old, shop.backup, "--partitions=3");
    long seen = json("run", shop.old).get("version").asLong();

    shop.catchUp("--take-over").failed(2, "readers may have seen");
    List<String> lacking = new ArrayList<>();
    LeftBehind.find(shop.restored.toString(), shop.old.toString(), lacking::add);
    assertThat(lacking).containsExactly("a version as new as " + seen);

    json("run", shop.restored);
    shop.catchUp("--take-over").succeeded();
    assertThat(json("status", shop.restored).get("input_version").asLong()).isEqualTo(2);
  }

  @Test
  void aSealedStoreGivesOnlyTheVersionsThatAreAskedForByNumber() {
    shop.catchUp("--take-over").succeeded();

    run("status", shop.old).failed(2, "sealed", shop.restored.toString());
    run("get", shop.old, "large").failed(2, "sealed");
    run("get", shop.old, "--input=items", "a").failed(2, "sealed");
    run("export", shop.old, "--out", folder.resolve("out")).failed(2, "sealed");
    assertThat(run("get", shop.old, "large", "--version=1").succeeded().lines()).hasSize(3);
  }

  @Test
  void aRehearsalLeavesTheOldStoreAtWork() {
    shop.catchUp().succeeded();
    json("restore", shop.backup, shop.restored, "--no-catch-up");
    submit(shop.restored, "trial").succeeded();

    shop.catchUp("--take-over").failed(2, "trial");
    submit(shop.old, "late").succeeded();
  }

  @Test
  void aTakeoverThatWasCutShortGoesOnAndNoSecondStoreTakesOver() {
    Path other = folder.resolve("other");
    try (Store old = Store.open(new LocalStorage(shop.old))) {
      old.succession().sealFor(other.toString());
    }
    shop.catchUp("--take-over").succeeded();

    run("restore", shop.backup, other, "--catch-up-from", shop.old, "--take-over")
        .failed(2, "taken over already");
    assertThat(submit(other, "own").err()).contains("no batch of its own");
    submit(shop.restored, "own").succeeded();
  }

  @Test
  void aRepeatAfterTheLaunchersTakeoverNeitherReplacesTheLogsNorClosesTheStore() {
    shop.catchUp().succeeded();
    LeftBehind.takeOver(shop.restored.toString(), shop.old.toString());

    try (Store served = Store.open(new LocalStorage(shop.restored));
        Store old = Store.open(new LocalStorage(shop.old))) {
      shop.catchUp().succeeded();
      submit(shop.restored, "own").succeeded();
      try (Store after = Store.open(new LocalStorage(shop.restored))) {
        assertThat(after.identity()).isEqualTo(served.identity());
      }

      // This is the last step of a repeat that began before the takeover.
      served.succession().follow(old);
      submit(shop.restored, "next").succeeded();
    }
  }

  @Test
  void theLauncherOpensNoStoreWhoseLogsARepeatIsAboutToReplace() {
    shop.catchUp().succeeded();

    replaceLogs(
        () -> {
          LeftBehind.takeOver(shop.restored.toString(), shop.old.toString());
          assertThat(submit(shop.restored, "own").err()).contains("no batch of its own");
        });

    LeftBehind.takeOver(shop.restored.toString(), shop.old.toString());
    submit(shop.restored, "own").succeeded();
  }

  @Test
  void aRepeatThatBeganBeforeTheLaunchersTakeoverReplacesNoLogs() {
    shop.catchUp().succeeded();
    LeftBehind.takeOver(shop.restored.toString(), shop.old.toString());

    assertThatThrownBy(() -> replaceLogs(() -> {})).hasMessageContaining("has begun to serve");
  }

  @Test
  void aRepeatThatBeganBeforeARehearsalReplacesNoLogs() {
    shop.catchUp().succeeded();
    shop.rehearse();

    assertThatThrownBy(() -> replaceLogs(() -> {})).hasMessageContaining("nothing was copied");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreThatWasOpenedKeepsItsLogsAndStaysOpen(boolean isBehind) {
    shop.catchUp().succeeded();
    shop.rehearse();
    if (isBehind) {
      submit(shop.old, "late").succeeded();
    }

    try (Store served = Store.open(new LocalStorage(shop.restored))) {
      assertThat(shop.catchUp().err().contains("Restore to another place")).isEqualTo(isBehind);
      served.identityGuard().check();
    }
    submit(shop.restored, "own").succeeded();
    assertThat(run("batches", shop.restored).out()).doesNotContain("late");
  }

  @Test
  void aStoreThatIsOpenedWhileARepeatCopiesKeepsItsLogsAndStaysOpen() {
    shop.catchUp().succeeded();
    var hasOpened = new AtomicBoolean();
    Runnable open =
        () -> {
          if (restoredHas(".new-") && !hasOpened.getAndSet(true)) {
            shop.rehearse();
          }
        };

    try (Store served = Store.open(new LocalStorage(shop.restored))) {
      assertThatThrownBy(() -> catchUpWith(open)).isInstanceOf(DeltaForgeException.class);
      served.identityGuard().check();
    }
    submit(shop.restored, "own").succeeded();
  }

  @Test
  void aSourceThatWasAddedJustBeforeTheLaunchersTakeoverComesWithARepeat() {
    shop.catchUp().succeeded();
    json("source", "add", shop.old, "files", "--from", shop.batches);
    LeftBehind.find(shop.restored.toString(), shop.old.toString(), lacking -> shop.catchUp());
    LeftBehind.takeOver(shop.restored.toString(), shop.old.toString());
    shop.catchUp().succeeded();

    assertThat(run("source", "list", shop.restored).out()).contains("files");
  }

  @Test
  void theLauncherWaitsForANewSourceAlsoAfterARehearsal() {
    shop.catchUp().succeeded();
    shop.rehearse();
    shop.catchUp().succeeded();
    json("source", "add", shop.old, "files", "--from", shop.batches);

    List<String> lacking = new ArrayList<>();
    LeftBehind.find(shop.restored.toString(), shop.old.toString(), lacking::add);

    assertThat(lacking).containsExactly("a change to the connector source/files");
  }

  private boolean restoredHas(String prefix) {
    return new LocalStorage(shop.restored).list("").stream().anyMatch(it -> it.startsWith(prefix));
  }

  private void catchUpWith(Runnable beforeEachCallToOld) {
    var disk = new LocalStorage(shop.old);
    InvocationHandler acting =
        (proxy, method, arguments) -> {
          beforeEachCallToOld.run();
          try {
            return method.invoke(disk, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    try (Store old = Store.open(Intercepted.storage(acting));
        Store backup = Store.open(new LocalStorage(shop.backup))) {

      new Restore(backup, shop.restored.toString()).catchUpFrom(old);
    }
  }

  private void replaceLogs(Runnable justBefore) {
    try (Store old = Store.open(new LocalStorage(shop.old));
        Store backup = Store.open(new LocalStorage(shop.backup))) {
      old.restoreTo(new LocalStorage(shop.restored), backup, copy -> justBefore.run());
    }
  }

  @Test
  void theLaunchersFenceOpensOnlyAStoreThatFollowsTheFencedOne() {
    shop.catchUp().succeeded();
    LeftBehind.takeOver(shop.restored.toString(), shop.backup.toString());
    assertThat(submit(shop.restored, "own").err()).contains("--take-over");

    LeftBehind.takeOver(shop.restored.toString(), shop.old.toString());
    submit(shop.restored, "own").succeeded();
  }

  @Test
  void aSourceRunsThroughALinkAndNotInACopyAtTheSamePath() throws IOException {
    json("source", "add", shop.old, "files", "--from", shop.batches);
    Path link = Files.createSymbolicLink(folder.resolve("link"), shop.old);
    assertThat(run("source", "list", link).out()).contains("files").doesNotContain("paused");

    Path broken = Files.move(shop.old, folder.resolve("broken"));
    json("backup", broken, shop.old);
    json("source", "add", shop.old, "files", "--from", shop.batches);
    assertThat(run("source", "list", shop.old).out()).contains("paused");
  }

  @Test
  void aScriptThatFollowsATableMustNameItsVersion() {
    String id = json("status", shop.old).get("version_id").asText();
    String table = tableOf(shop.old);

    assertThat(run("changes", shop.old, table, "--from", 0).err()).contains("1 --from-id " + id);
    run("changes", shop.old, table, "--from", 1).failed(2, "--from-id");
    for (List<String> option : List.of(List.of("--from-id", id), List.of("--to", "1"))) {
      run("changes", shop.old, table, "--from", 1, option.get(0), option.get(1)).succeeded();
    }
  }

  @Test
  void aCopyOfAChainedStoreIsAnotherConsumer() throws IOException {
    Path up = folder.resolve("up");
    Path down = folder.resolve("down");
    Path copy = folder.resolve("copy");
    Path jar = folder.resolve("relay.jar");
    try (var out = new JarOutputStream(Files.newOutputStream(jar))) {
      for (Class<?> type : List.of(Relay.class, Relay.Item.class)) {
        String name = type.getName().replace('.', '/') + ".class";
        out.putNextEntry(new JarEntry(name));
        try (var in = type.getResourceAsStream("/" + name)) {
          in.transferTo(out);
        }
      }
    }
    for (Path store : List.of(up, down)) {
      json("init", store, "--pipeline", Relay.class.getName(), "--jar", jar, "--partitions", 1);
    }
    submit(up, "first").succeeded();
    json("run", up);
    json("source", "add", down, "chain", "--from", "deltaforge:" + up + "#out");
    json("source", "sync", down, "chain");
    json("backup", down, copy);
    json("source", "sync", copy, "chain");

    assertThat(json("status", up).get("consumers").size()).isEqualTo(2);
  }

  @Test
  void aCopyThatPublishesDuringTheLastCheckLeavesTheTakeoverToAnother() {
    submit(shop.old, "pending").succeeded();
    var checks = new AtomicInteger();
    Consumer<Object> publish =
        listed -> {
          if (listed.equals("state") && isOldSealed() && checks.getAndIncrement() == 0) {
            json("run", shop.restored);
          }
        };

    assertThatThrownBy(() -> takeOverWith(() -> submit(shop.old, "late").succeeded(), publish))
        .hasMessageContainingAll("is sealed", "'late'", "another place");

    assertThat(submit(shop.restored, "own").err()).contains("no batch of its own");
    Path other = folder.resolve("other");
    json("restore", shop.backup, other, "--catch-up-from", shop.old, "--take-over");
    assertThat(run("batches", other).out()).contains("late");
  }

  @Test
  void aBatchThatOvertakesACopyWithOtherPartitionsComesWithANewCopy() throws IOException {
    shop = new Shop(folder.resolve("moving"));
    json("backup", shop.old, shop.backup, "--partitions=3");

    assertThatThrownBy(() -> takeOverWith(() -> submit(shop.old, "late").succeeded(), listed -> {}))
        .hasMessageContainingAll("'late'", "make it again");

    Path copy = folder.resolve("copy");
    Path other = folder.resolve("other");
    json("backup", shop.old, copy, "--partitions=3");
    json("restore", copy, other, "--catch-up-from", shop.old, "--take-over");
    submit(other, "own").succeeded();
    assertThat(run("batches", other).out()).contains("late");
  }

  @Test
  void aSealedStoreKeepsItsBatchesUntilItHasASuccessor() throws IOException {
    shop = new Shop(folder.resolve("moving"));
    json("backup", shop.old, shop.backup, "--partitions=3");
    submit(shop.old, "late").succeeded();
    try (Store old = Store.open(new LocalStorage(shop.old))) {
      old.succession().sealFor(shop.restored.toString());
    }
    json("run", shop.old);
    json("clean", shop.old);

    assertThat(shop.salvage("--take-over").at("/batches/0/files")).hasSize(1);
  }

  @Test
  void theBackupsCharterDoesNotLiftTheSeal() throws IOException {
    shop.catchUp("--take-over").succeeded();
    Files.write(
        shop.old.resolve("logs/charter"), Files.readAllBytes(shop.backup.resolve("logs/charter")));

    assertThat(submit(shop.old, "late").err()).contains("sealed");
  }

  @Test
  void aRepeatedCatchUpDropsTheSourcesThatTheOldStoreHasRemoved() {
    json("source", "add", shop.old, "retired", "--from", shop.batches);
    submit(shop.old, "pending").succeeded();
    shop.catchUp().succeeded();
    json("source", "remove", shop.old, "retired");
    shop.catchUp("--take-over").succeeded();

    assertThat(run("source", "list", shop.restored).out()).doesNotContain("retired");
  }

  /** Takes over, and acts once the first catch-up has made the new store, and at each listing. */
  private void takeOverWith(Runnable meanwhile, Consumer<Object> onList) {
    var disk = new LocalStorage(shop.old);
    var hasActed = new AtomicBoolean();
    InvocationHandler acting =
        (proxy, method, arguments) -> {
          if (Files.exists(shop.restored.resolve("logs/charter")) && !hasActed.getAndSet(true)) {
            meanwhile.run();
          } else if (method.getName().equals("list")) {
            onList.accept(arguments[0]);
          }
          try {
            return method.invoke(disk, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    try (Store old = Store.open(Intercepted.storage(acting));
        Store backup = Store.open(new LocalStorage(shop.backup))) {

      new Takeover(new Restore(backup, shop.restored.toString()), old).run();
    }
  }

  private boolean isOldSealed() {
    try (Store old = Store.open(new LocalStorage(shop.old))) {
      return old.succession().seal().isPresent();
    }
  }

  private static String tableOf(Path location) {
    try (Store store = Store.open(new LocalStorage(location))) {
      return store.head().tables().get(0).name();
    }
  }

  private Cli.Result submit(Path store, String id) {
    return run("submit", store, shop.batches.resolve("first.jsonl"), "--id", id);
  }
}
