package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  private static String tableOf(Path location) {
    try (Store store = Store.open(new LocalStorage(location))) {
      return store.head().tables().get(0).name();
    }
  }

  private Cli.Result submit(Path store, String id) {
    return run("submit", store, shop.batches.resolve("first.jsonl"), "--id", id);
  }
}
