package dev.deltaforge.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeftBehindTest {
  @Test
  void onlyWhatCameDuringTheRestoreAndWasNotSentAgainIsLeftBehind(@TempDir Path folder) {
    try (Store old = Store.create(new LocalStorage(folder.resolve("old")), 1)) {
      old.copyTo(new LocalStorage(folder.resolve("restored")));
      Store restored = Store.open(new LocalStorage(folder.resolve("restored")));
      Instant began = LeftBehind.beginningOf(restored);
      accept(old, "unwanted", began.minusSeconds(1));
      List.of("first", "sent-again", "last").forEach(id -> accept(old, id, began.plusSeconds(1)));
      accept(restored, "sent-again", began.plusSeconds(2));

      assertThat(LeftBehind.find(restored, old, began)).containsExactly("first", "last");
    }
  }

  @Test
  void soIsAllOfAStoreThatANewClusterMadeBeforeTheRestore(@TempDir Path folder) {
    Store empty = Store.create(new LocalStorage(folder.resolve("empty")), 1);
    accept(empty, "retried", Instant.now().minusSeconds(60));
    Store made = Store.create(new LocalStorage(folder.resolve("lost")), 1);
    made.copyTo(new LocalStorage(folder.resolve("restored")));
    Store restored = Store.open(new LocalStorage(folder.resolve("restored")));

    assertThat(LeftBehind.find(restored, empty, LeftBehind.beginningOf(restored)))
        .containsExactly("retried");
    assertThat(LeftBehind.find(made, empty, LeftBehind.beginningOf(made))).isEmpty();
  }

  @Test
  void theOldStoresVersionsMayBeDamaged(@TempDir Path folder) throws IOException {
    Store old = Store.create(new LocalStorage(folder.resolve("old")), 1);
    old.copyTo(new LocalStorage(folder.resolve("restored")));
    accept(old, "late", Instant.now());
    Files.write(folder.resolve("old/logs/versions/0/0"), new byte[8]);

    assertThat(
            LeftBehind.find(
                Store.open(new LocalStorage(folder.resolve("restored"))),
                Store.open(new LocalStorage(folder.resolve("old"))),
                Instant.EPOCH))
        .containsExactly("late");
  }

  @Test
  void aReplayThatTouchesEveryFolderHidesNoBatch(@TempDir Path folder) throws IOException {
    Store old = Store.create(new LocalStorage(folder.resolve("old")), 1);
    old.copyTo(new LocalStorage(folder.resolve("restored")));
    Instant late = Instant.now().plusSeconds(60);
    accept(old, "late", late);
    for (String name : Folders.DATA) {
      Files.setLastModifiedTime(
          folder.resolve("restored").resolve(name), FileTime.from(late.plusSeconds(60)));
    }
    Store restored = Store.open(new LocalStorage(folder.resolve("restored")));

    assertThat(LeftBehind.find(restored, old, LeftBehind.beginningOf(restored)))
        .containsExactly("late");
  }

  @Test
  void whatAnOperatorDidIsLeftBehindButNotWhatARunWillDoAgain(@TempDir Path folder) {
    Store old = Store.create(new LocalStorage(folder.resolve("old")), 1);
    old.copyTo(new LocalStorage(folder.resolve("restored")));
    Operation quarantine = new Operation.Quarantine(List.of(), "");
    Instant now = Instant.now();
    accept(old, Batch.of("by-hand", "pages", "quarantine-1", now, quarantine));
    accept(old, Batch.of("automatic", "pages", "quarantine-for-version-1 job", now, quarantine));
    accept(old, Batch.of("release", "pages", "release-1", now, new Operation.Release(List.of())));
    old.rollBack("undo", 0, true);
    Store restored = Store.open(new LocalStorage(folder.resolve("restored")));

    assertThat(LeftBehind.find(restored, old, Instant.EPOCH))
        .containsExactly("by-hand", "release", "undo");
  }

  @Test
  void aReleaseIsLeftBehindOnlyIfItsRecordIsInQuarantine(@TempDir Path folder) throws IOException {
    Notebook book = new Notebook(folder);
    Path copy = folder.resolve("restored");
    book.publish(book.batch("a", "red", "ab", "green"));
    Cli.json("quarantine", book.store, "a", "--id", "as-if-by-a-run");
    Cli.json("run", book.store);
    Cli.json("backup", book.store, copy);
    Cli.json("release", book.store, "a", "--id", "late");
    Supplier<List<String>> missed =
        () -> {
          try (Store restored = Store.open(new LocalStorage(copy));
              Store old = Store.open(new LocalStorage(book.store))) {
            return LeftBehind.find(restored, old, Instant.EPOCH);
          }
        };
    assertThat(missed.get()).containsExactly("late");

    Cli.json("release", copy, "a");
    Cli.json("quarantine", copy, "ab");
    Cli.json("run", copy);
    assertThat(missed.get()).isEmpty();

    Cli.json("quarantine", copy, "a");
    assertThat(missed.get()).containsExactly("late");
  }

  private static void accept(Store store, String id, Instant received) {
    accept(store, new Batch(id, "pages", id, false, received, List.of()));
  }

  private static void accept(Store store, Batch batch) {
    try (Upload upload = store.upload()) {
      upload.accept(batch);
    }
  }
}
