package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeftBehindTest {
  @TempDir Path folder;
  private Shop shop;

  @BeforeEach
  void backUpAShop() throws IOException {
    shop = new Shop(folder);
    shop.backUp();
  }

  @Test
  void everyKindOfBatchIsLeftBehindUntilTheRestoreIsRepeated() throws IOException {
    shop.catchUp().succeeded();
    json("quarantine", shop.old, "a", "--id", "aside");
    shop.publish("late", "d");
    json("release", shop.old, "a", "--id", "back");
    json("rollback", shop.old, "--to", 1, "--confirm", "--id", "undo");

    assertThat(lacking())
        .containsExactly("batch 'aside'", "batch 'late'", "batch 'back'", "batch 'undo'");
    shop.catchUp().succeeded();
    assertThat(lacking()).isEmpty();
  }

  @Test
  void soIsOneFromBeforeTheRestoreUnlessTheOperatorDoesWithoutIt() throws IOException {
    shop.publish("forgotten", "d");
    json("backup", shop.backup, shop.restored);
    Folders.damage(shop.old.resolve("logs/versions"));

    assertThat(lacking()).containsExactly("batch 'forgotten'");
    json("restore", shop.backup, shop.restored, "--no-catch-up");
    assertThat(lacking()).isEmpty();
  }

  @Test
  void anOperatorWhoCatchesUpAfterAllIsToldOfLateBatchesAgain() throws IOException {
    json("restore", shop.backup, shop.restored, "--no-catch-up");
    shop.catchUp().succeeded();
    shop.submit(shop.old, "late", "d");

    assertThat(lacking()).containsExactly("batch 'late'");
  }

  @Test
  void aBatchThatIsSentToBothStoresDoesNotCountAsCopied() throws IOException {
    shop.catchUp().succeeded();
    for (String id : List.of("one", "two", "three")) {
      shop.submit(shop.old, id, "a");
    }
    LeftBehind.takeOver(shop.restored.toString(), shop.old.toString());
    shop.submit(shop.restored, "two", "a");
    shop.submit(shop.restored, "one", "a");
    shop.submit(shop.restored, "three", "b");

    assertThat(lacking()).containsExactly("batch 'one'", "batch 'two'", "batch 'three'");
  }

  @Test
  void anAutomaticQuarantineIsLeftToTheRestoredStoresRuns() {
    shop.catchUp().succeeded();
    try (Store old = Store.open(new LocalStorage(shop.old));
        Upload upload = old.upload()) {
      Operation quarantine = new Operation.Quarantine(List.of(), "");
      upload.accept(
          Batch.of(
              "automatic", "items", "quarantine-for-version-1 job", Instant.now(), quarantine));
    }

    assertThat(lacking()).isEmpty();
  }

  @Test
  void aLateReturnToAnEarlierJobIsLeftBehind() throws IOException {
    for (String fields : List.of(Shop.COLOURED, Shop.PLAIN)) {
      shop.deploy(shop.old, fields);
      json("run", shop.old);
    }
    shop.catchUp().succeeded();
    assertThat(lacking()).isEmpty();

    shop.deploy(shop.old, Shop.COLOURED);
    assertThat(lacking()).containsExactly("deployment 4 (com.example.Sizes)");

    shop.catchUp().succeeded();
    shop.deploy(shop.restored, "long size");
    assertThat(lacking()).isEmpty();
  }

  @Test
  void soIsALateCancellationEvenIfItsJobHasGoneLiveOnTheRestoredStore() throws IOException {
    shop.deploy(shop.old, Shop.COLOURED);
    shop.catchUp().succeeded();
    json("cancel", shop.old, "--deployment");

    assertThat(lacking()).singleElement().asString().contains("cancellation of deployment 2");
    json("run", shop.restored);
    assertThat(lacking()).singleElement().asString().contains("cancellation of deployment 2");
    shop.catchUp().failed(2, "another place");
  }

  @Test
  void soAreTheBatchesOfAStoreThatANewClusterMadeBeforeTheRestore() throws IOException {
    shop.catchUp().succeeded();
    Shop stray = new Shop(folder.resolve("stray"));
    stray.submit(stray.old, "retried", "a");

    assertThat(lacking(shop.restored, stray.old)).containsExactly("batch 'retried'");
    assertThat(lacking(shop.old, stray.old)).as("a store that is no copy").isEmpty();
    LeftBehind.takeOver(shop.restored.toString(), shop.old.toString());
    shop.submit(shop.restored, "retried", "a");
    assertThat(lacking(shop.restored, stray.old)).isEmpty();
  }

  private List<String> lacking() {
    return lacking(shop.restored, shop.old);
  }

  private static List<String> lacking(Path restored, Path old) {
    List<String> lacking = new ArrayList<>();
    LeftBehind.find(restored.toString(), old.toString(), lacking::add);
    return lacking;
  }
}
