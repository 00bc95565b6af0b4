package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.assertFails;
import static dev.deltaforge.store.Fixtures.batch;
import static dev.deltaforge.store.Fixtures.part;
import static dev.deltaforge.store.Fixtures.run;
import static dev.deltaforge.store.Fixtures.submit;
import static dev.deltaforge.store.Fixtures.wordsOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.FaultyStorage;
import dev.deltaforge.store.io.FolderCopier;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.model.Part;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store where nothing can be renamed, and where no missing folder stops a late writer. */
class OnABucketTest {
  private final Disk bucket = Disk.bucket("test", 0);

  @Test
  void ofTwoCreatorsOneWinsHoweverLongTheOtherSleeps() {
    boolean struck = true;
    for (int step = 0; struck; step++) {
      Disk empty = bucket.fork(step);
      FaultyStorage sleeper = empty.connect();
      List<Integer> made = new ArrayList<>();
      sleeper.faults().repeatPuts(step % 2);
      sleeper
          .faults()
          .pauseAt(
              step,
              () -> {
                create(empty.connect(), 2, made);
                advance(Store.open(empty.connect()), "b", 34);
                Store.open(empty.connect()).clean(1);
              });

      create(sleeper, 1, made);

      struck = sleeper.faults().struck() > 0;
      Store store = Store.open(empty.connect());
      assertThat(made).containsExactly(store.partitions());
      assertThat(wordsOf(store, store.head().number())).hasSize(struck ? 34 : 0);
    }
  }

  @Test
  void aBackupGoesToADiskAndBackWithoutALateWritersEntry(@TempDir Path folder) {
    Store store = Store.create(bucket.connect(), 1);
    List<String> words = advance(store, "b", 70);
    store.clean(2);
    String versions = StoreLogs.open(store.storage()).home() + "/versions";
    store
        .storage()
        .putIfAbsent(versions + "/0/5", EntryFile.encode(5, 1, new byte[0], new byte[0]));

    store.copyTo(new LocalStorage(folder));
    Disk other = Disk.bucket("other", 0);
    Store.open(new LocalStorage(folder)).copyTo(other.connect());

    assertThat(folder.resolve("logs/versions").toFile().list()).containsExactly("64");
    Store restored = Store.open(other.connect());
    assertThat(wordsOf(restored, 70)).isEqualTo(words);
    assertFails(ErrorCode.EXPIRED, () -> restored.version(5));
    assertThat(submit(restored, "b0").duplicate()).isTrue();
    advance(restored, "c", 1);
    restored.clean(1);
    assertThat(wordsOf(restored, restored.head().number())).hasSize(71);
  }

  @Test
  void aPlainCopyIsRefusedButABackupOfItGoesOnWithOtherVersionNumbers() {
    List<String> words = advance(Store.create(bucket.connect(), 1), "b", 1);
    Disk copy = bucket.copyAs("copy", 0);
    Disk next = Disk.bucket("next", 0);

    assertFails(ErrorCode.BAD_USAGE, () -> Store.open(copy.connect()));
    Store.openToCopy(copy.connect()).copyTo(next.connect());

    assertThat(wordsOf(Store.open(next.connect()), 1)).isEqualTo(words);
    advance(Store.open(next.connect()), "d", 1);
    assertThat(Store.open(next.connect()).head().number()).isGreaterThan(1_000_000);
  }

  @Test
  void aLateFileDoesNotLetASleeperAdoptAnUploadThatWasCleanedUp() {
    Store first = Store.create(bucket.connect(), 1);
    Upload staged = first.upload();
    Part part = part(first, staged, "word");
    boolean struck = true;
    for (int step = 0; struck; step++) {
      Disk disk = bucket.fork(step);
      Store other = Store.open(disk.connect());
      FaultyStorage storage = disk.connect();
      Upload sleeper = Store.open(storage).upload();
      storage
          .faults()
          .pauseAt(
              step,
              () -> {
                var unused = catchThrowable(() -> other.upload().accept(batch("rival", part)));
                advance(other, "b", 34);
                other.clean(1);
                other.storage().putIfAbsent(staged.folder() + "/late", new byte[1]);
              });

      var unused = catchThrowable(() -> sleeper.accept(batch("sleeper", part)));

      struck = storage.faults().struck() > 0;
      submit(other, "last");
      assertThat(wordsOf(other, run(other).number())).containsOnlyOnce("word");
    }
  }

  @Test
  void anUploadThatLateDuplicatesBringBackWholeIsNotAdoptedAgain() {
    Store store = Store.create(bucket.connect(), 1);
    Upload staged = store.upload();
    Part part = part(store, staged, "word");
    Storage before = bucket.fork(0).connect();
    store.upload().accept(batch("first", part));
    advance(store, "b", 34);
    store.clean(1);
    new FolderCopier(before, store.storage(), none -> false, Optional.empty(), true)
        .update(staged.folder(), staged.folder());

    assertFails(
        ErrorCode.UNAVAILABLE,
        () -> Store.open(bucket.connect()).upload().accept(batch("second", part)));

    Store.open(bucket.connect(), Clock.offset(Clock.systemUTC(), Duration.ofDays(2))).clean(1);
    assertThat(store.storage().list("")).doesNotContain("uploads", "spent");
  }

  @Test
  void aLateFileBesideLiveOnesIsFoundAsItsFolderAges() {
    Store store = Store.create(bucket.connect(), 1);
    advance(store, "a", 2);
    store.clean(100);
    String late = "input/" + store.storage().list("input").get(0) + "/late";
    store.storage().putIfAbsent(late, new byte[1]);

    advance(store, "b", 16);
    store.clean(100);

    assertThat(store.storage().size(late)).isEmpty();
    assertThat(wordsOf(store, 18)).hasSize(18);
  }

  private static void create(Storage storage, int partitions, List<Integer> made) {
    try {
      made.add(Store.create(storage, partitions).partitions());
    } catch (DeltaForgeException e) {
      assertThat(e.code()).isEqualTo(ErrorCode.BAD_USAGE);
    }
  }
}
