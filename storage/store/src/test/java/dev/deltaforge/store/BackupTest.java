package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.openLater;
import static dev.deltaforge.store.Fixtures.run;
import static dev.deltaforge.store.Fixtures.submit;
import static dev.deltaforge.store.Fixtures.wordsOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.faults.Crash;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.FaultyStorage;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.StoreLogs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest extends OnAnyDisk {
  @Test
  void aCopyKeepsItsVersionsUntilItIsServed(@TempDir Path folder) throws IOException {
    Store store = Store.create(new LocalStorage(folder.resolve("store")), 1);
    RetentionOptions options = RetentionOptions.of(new Retention(1, Duration.ofDays(1)));
    store.rememberRetention(options);
    advance(store, "word", 4);
    store.copyTo(new LocalStorage(folder.resolve("copy")));
    Clock later = Clock.offset(Clock.systemUTC(), Duration.ofDays(2));
    Store copy = Store.open(new LocalStorage(folder.resolve("copy")), later);

    Files.setLastModifiedTime(folder.resolve("copy/logs/backup-began"), FileTime.fromMillis(0));

    copy.clean(RetentionOptions.NONE);
    assertThat(copy.version(1).number()).isEqualTo(1);

    copy.rememberRetention(RetentionOptions.NONE);
    copy.clean(RetentionOptions.NONE);
    Store.open(store.storage(), later).clean(RetentionOptions.NONE);
    assertThatThrownBy(() -> copy.version(1)).isInstanceOf(DeltaForgeException.class);
    assertThatThrownBy(() -> store.version(1)).isInstanceOf(DeltaForgeException.class);
  }

  @Test
  void ofTwoBackupsIntoOneFolderTheOneThatSucceedsIsWhole() {
    Store quick = Store.create(newDisk(0).connect(), 1);
    Store slow = Store.create(newDisk(1).connect(), 1);
    advance(quick, "quick", 2);
    advance(slow, "slow", 1);

    for (int step = 1; step <= 5; step++) {
      Disk spare = newDisk(step);
      FaultyStorage target = spare.connect();
      List<Store> done = new ArrayList<>();
      target.faults().pauseAt(step, () -> tryBackup(quick, spare.connect(), done));
      tryBackup(slow, target, done);

      assertThat(done).hasSize(1);
      Store copy = Store.open(spare.connect());
      Set<String> files = Set.copyOf(copy.state(copy.head().number()).files());
      assertThat(copy.accepted()).isEqualTo(done.get(0).accepted());
      assertThat(files).isNotEmpty().allMatch(file -> copy.storage().size(file).isPresent());
    }
  }

  @Test
  void aFinishedRestoreStaysWholeWhereverItsRepeatIsKilled() {
    Store old = Store.create(newDisk(0).connect(), 1);
    advance(old, "early", 3);
    Disk saved = newDisk(1);
    old.copyTo(saved.connect());
    Store backup = Store.open(saved.connect());
    Fixtures.submit(old, "since");
    Disk frozen = newDisk(2);
    old.copyTo(frozen.connect());
    Store oldAtFirst = Store.open(frozen.connect());
    advance(old, "late", 2);
    old.clean(1);

    for (int step = 0; ; step++) {
      Disk disk = newDisk(step);
      oldAtFirst.restoreTo(disk.connect(), backup, copy -> {});
      FaultyStorage target = disk.connect();
      target.faults().crashAt(step);
      Throwable crash = catchThrowable(() -> old.restoreTo(target, backup, copy -> {}));

      Store restored = Store.open(disk.connect());
      List<String> words = Fixtures.wordsOf(restored, Fixtures.run(restored).number());
      assertThat(words).as("step %d", step).startsWith("early0", "early1", "early2", "since");
      if (crash == null) {
        assertThat(words).endsWith("late0", "late1");
        Fixtures.openLater(disk).clean(1);
        assertThat(disk.files().keySet())
            .filteredOn(file -> file.matches("(input|state|uploads)/.*"))
            .hasSameElementsAs(restored.state(restored.head().number()).files());
        return;
      }
      assertThat(target.faults().struck()).as(crash.toString()).isOne();
    }
  }

  @Test
  void aCleanUpDuringARepeatedRestoreTakesNoFileThatItCopies() throws IOException {
    Store old = Store.create(newDisk(0).connect(), 1);
    Disk saved = newDisk(1);
    old.copyTo(saved.connect());
    Store backup = Store.open(saved.connect());
    advance(old, "early", 3);
    Disk disk = newDisk(2);
    old.restoreTo(disk.connect(), backup, copy -> {});
    Fixtures.submit(old, "since");

    old.restoreTo(disk.connect(), backup, copy -> Fixtures.openLater(disk).clean(1));

    Store restored = Store.open(disk.connect());
    assertThat(Fixtures.wordsOf(restored, Fixtures.run(restored).number())).contains("since");
  }

  private static void tryBackup(Store store, FaultyStorage target, List<Store> done) {
    try {
      store.copyTo(target);
      done.add(store);
    } catch (DeltaForgeException e) {
      assertThat(e.code()).isEqualTo(ErrorCode.BAD_USAGE);
    }
  }

  /**
   * Three more versions take the older of these stores over the end of an epoch, where ids are
   * archived.
   */
  @ParameterizedTest
  @CsvSource({"3, true", "30, true", "3, false", "30, false"})
  void copyIsWholeWheneverOthersPublishAndCleanUp(int age, boolean pinned) {
    Disk original = newDisk(0);
    Store first = Store.create(original.connect(), 1);
    List<String> accepted = new ArrayList<>(advance(first, "old", age));
    first.clean(2);
    submit(first, "pending");
    accepted.add("pending");

    int step = 1;
    for (boolean struck = true; struck; step++) {
      Disk disk = original.fork(step);
      Store writer = Store.open(disk.connect());
      FaultyStorage copier = disk.connect();
      Store source = Store.open(copier);
      Disk spare = newDisk(step);
      copier
          .faults()
          .pauseAt(
              step,
              () -> {
                advance(writer, "new", 3);
                writer.clean(1);
                submit(writer, "newest");
              });

      copy(source, spare, pinned);

      struck = writer.head().number() > age;
      spare.losePower();
      assertUsable(Store.open(spare.connect()), accepted);
    }
    assertThat(step).isGreaterThan(50);
  }

  /** A batch ends the unpinned attempt late, so the pinned one starts from a stale copy. */
  @ParameterizedTest
  @ValueSource(ints = {3, 30})
  void copyIsWholeWheneverOthersPublishAfterItHasTurnedToAPin(int age) {
    Disk original = newDisk(0);
    Store first = Store.create(original.connect(), 1);
    List<String> accepted = new ArrayList<>(advance(first, "old", age));
    first.clean(2);
    submit(first, "pending");
    accepted.add("pending");
    int late = lastStepThatLeadsToAPin(original);

    int step = late + 1;
    for (boolean struck = true; struck; step++) {
      Disk disk = original.fork(step);
      Store writer = Store.open(disk.connect());
      FaultyStorage copier = disk.connect();
      Store source = Store.open(copier);
      Disk spare = newDisk(step);
      copier.faults().pauseAt(late, () -> submit(writer, "late"));
      copier
          .faults()
          .pauseAt(
              step,
              () -> {
                advance(writer, "new", 3);
                writer.clean(1);
              });

      source.copyTo(spare.connect());

      struck = writer.head().number() > age;
      spare.losePower();
      assertUsable(Store.open(spare.connect()), accepted);
    }
    assertThat(step).isGreaterThan(late + 50);
  }

  /** Only the pinned attempt brings a batch that came so late into the copy. */
  private int lastStepThatLeadsToAPin(Disk original) {
    for (int step = 1; ; step++) {
      Disk disk = original.fork(step);
      Store writer = Store.open(disk.connect());
      FaultyStorage copier = disk.connect();
      Store source = Store.open(copier);
      Disk spare = newDisk(step);
      copier.faults().pauseAt(step, () -> submit(writer, "late"));
      source.copyTo(spare.connect());
      if (Store.open(spare.connect()).accepted() == Store.open(original.connect()).accepted()) {
        return step - 1;
      }
    }
  }

  @Test
  void aBackupEndsThoughRollbacksNeverPause() {
    Disk disk = newDisk(1);
    Store writer = Store.create(disk.connect(), 1);
    List<String> accepted = advance(writer, "old", 3);
    FaultyStorage copier = disk.connect();
    Store source = Store.open(copier);
    long steps = 10_000;
    for (long step = 40; step < steps; step += 40) {
      String id = "back" + step;
      copier.faults().pauseAt(step, () -> writer.rollBack(id, 3, true));
    }
    copier.faults().crashAt(steps);
    Disk spare = newDisk(2);

    source.copyTo(spare.connect());

    Store copy = Store.open(spare.connect());
    assertThat(copy.accepted()).isGreaterThan(3);
    assertThat(submit(copy, "new").inputVersion()).isEqualTo(copy.accepted());
    assertThat(wordsOf(copy, run(copy).number())).containsAll(accepted).contains("new");
  }

  @Test
  void aBackupAddsNoLogEntryThatCouldBeTakenForItsOriginals(@TempDir Path folder) {
    Store source = Store.create(new LocalStorage(folder.resolve("store")), 1);
    advance(source, "old", 2);
    Storage target = new LocalStorage(folder.resolve("copy"));
    Backup backup = source.backupTo(target, unchecked -> {}, Optional.empty());

    backup.copyPinned(backup.begin());

    // The original has gone on by the ends of the backup's two pins.
    assertThat(target.list("logs/upkeep/0"))
        .hasSize(source.storage().list("logs/upkeep/0").size() - 2);
    assertThat(StoreLogs.open(target).retentionState().get().pins()).isEmpty();
  }

  @Test
  void aBackupEndsThoughVersionsNeverPause() {
    Disk disk = newDisk(1);
    Store writer = Store.create(disk.connect(), 1);
    List<String> accepted = new ArrayList<>(advance(writer, "old", 3));
    FaultyStorage copier = disk.connect();
    Store source = Store.open(copier);
    long steps = 20_000;
    for (long step = 60; step < steps; step += 60) {
      String name = "new" + step + "-";
      copier
          .faults()
          .pauseAt(
              step,
              () -> {
                advance(writer, name, 1);
                writer.clean(1);
              });
    }
    copier.faults().crashAt(steps);
    Disk spare = newDisk(2);

    source.copyTo(spare.connect());

    assertUsable(Store.open(spare.connect()), accepted);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void copyIsWholeWheneverAFastClockEndsItsPins(boolean pinned) {
    Disk original = newDisk(0);
    Store first = Store.create(original.connect(), 1);
    advance(first, "old", 3);
    submit(first, "pending");

    boolean struck = true;
    for (int step = 1; struck; step++) {
      Disk disk = original.fork(step);
      Store writer = openLater(disk);
      FaultyStorage copier = disk.connect();
      Store source = Store.open(copier);
      copier
          .faults()
          .pauseAt(
              step,
              () -> {
                run(writer);
                writer.clean(100);
              });
      Disk spare = newDisk(step);

      copy(source, spare, pinned);

      struck = writer.head().number() > 3;
      assertUsable(Store.open(spare.connect()), List.of("pending"));
    }
  }

  @Test
  void aRenewalKeepsTheHaltButDoesNotHideThatItHadLapsed() {
    Disk disk = newDisk(0);
    Store store = Store.create(disk.connect(), 1);
    advance(store, "word", 2);
    Pin halt = store.kept().pin(1, Duration.ofDays(1)).halting();
    halt.renew(RenewingPin.LEASE);
    BooleanSupplier hasHeld = halt.holdsFromNow();

    halt.renew(RenewingPin.LEASE);
    assertThat(hasHeld.getAsBoolean()).isTrue();

    halt.close();
    halt.renew(RenewingPin.LEASE);
    assertThat(hasHeld.getAsBoolean()).isFalse();
  }

  @Test
  void aBackupThatDiesDoesNotHoldUpCleanUpForLong() {
    Disk disk = newDisk(1);
    Store writer = Store.create(disk.connect(), 1);
    advance(writer, "old", 3);
    FaultyStorage copier = disk.connect();
    Store source = Store.open(copier);
    copier.faults().crashAt(60);

    assertThatThrownBy(() -> copy(source, newDisk(2), true)).isInstanceOf(Crash.class);

    assertThat(writer.clean(1).oldestKept()).isZero();
    Clock later = Clock.offset(Clock.systemUTC(), Duration.ofHours(1));
    assertThat(Store.open(disk.connect(), later).clean(1).oldestKept()).isEqualTo(3);
  }

  @Test
  void aBackupThatMeetsAFullDiskAtAnyStepDoesNotHoldUpCleanUp() {
    Disk original = new Disk(1);
    Store first = Store.create(original.connect(), 1);
    advance(first, "old", 3);
    first.clean(3);

    int step = 1;
    for (boolean struck = true; struck; step++) {
      Disk disk = original.fork(step);
      FaultyStorage copier = disk.connect();
      Store source = Store.open(copier);
      copier.faults().pauseAt(step, () -> disk.leaveRoomFor(0));

      Throwable failure = catchThrowable(() -> copy(source, newDisk(2), true));

      struck = copier.faults().struck() > 0;
      assertThat(failure == null || failure instanceof DiskFullException)
          .as("%s", failure)
          .isTrue();
      Store cleaner = Store.open(disk.connect());
      assertThat(cleaner.clean(1).oldestKept()).as("step %d", step).isEqualTo(3);
      Fixtures.assertNoGarbage(cleaner, disk);
      assertThat(disk.files().keySet()).noneMatch(file -> file.contains("released"));
    }
    assertThat(step).isGreaterThan(50);
  }

  @Test
  void noBackupIsMadeWithoutTheFilesOfAPendingBatch() {
    Store store = Store.create(newDisk(1).connect(), 1);
    advance(store, "old", 1);
    submit(store, "pending");
    String file = store.batches(1, 2).get(0).parts().get(0).bodies().file();
    store.storage().delete(List.of(file));
    Disk spare = newDisk(2);

    assertThatThrownBy(() -> store.copyTo(spare.connect()))
        .hasMessageContainingAll(file, "no backup was made");
    assertThatThrownBy(() -> Store.open(spare.connect())).hasMessageContaining("no store");
  }

  @Test
  void aBackupThatDiesAtAnyStepLeavesNoHalfStoreAndNoLastingPin() {
    Disk original = newDisk(1);
    advance(Store.create(original.connect(), 1), "old", 3);

    int step = 11;
    for (boolean died = true; died; step++) {
      Disk disk = original.fork(step);
      Store writer = Store.open(disk.connect());
      FaultyStorage copier = disk.connect();
      Store source = Store.open(copier);
      Disk spare = newDisk(step);
      copier.faults().pauseAt(10, () -> submit(writer, "late"));
      copier.faults().crashAt(step);

      Throwable death = catchThrowable(() -> source.copyTo(spare.connect()));

      died = death != null;
      if (died) {
        assertThat(death).isInstanceOf(Crash.class);
      }
      if (spare.connect().stamp(Folders.LOGS).isPresent()) {
        assertUsable(Store.open(spare.connect()), List.of("late"));
      }
      assertThat(openLater(disk).clean(1).oldestKept()).isEqualTo(3);
    }
    assertThat(step).isGreaterThan(60);
  }

  /**
   * One disturbance would only end the unpinned attempt, so tests also start with the pinned one.
   */
  private static void copy(Store source, Disk target, boolean pinned) {
    if (pinned) {
      Backup backup = source.backupTo(target.connect(), unchecked -> {}, Optional.empty());
      backup.copyPinned(backup.begin());
    } else {
      source.copyTo(target.connect());
    }
  }

  private static void assertUsable(Store copy, List<String> accepted) {
    copy.kept().history(100).forEach(it -> assertThat(wordsOf(copy, it.number())).isNotEmpty());
    accepted.forEach(id -> assertThat(submit(copy, id).duplicate()).as(id).isTrue());
    long head = run(copy).number();
    assertThat(wordsOf(copy, head)).containsAll(accepted).hasSize((int) copy.accepted());
    assertThat(copy.clean(1).oldestKept()).isEqualTo(head);
  }

  @Test
  void aRestoredStoreReadsAndCleansUpAcrossItsJump() {
    Store original = Store.create(newDisk(1).connect(), 1);
    submit(original, "first");
    Fixtures.runWithTable(original);
    advance(original, "old", 3);
    Disk disk = newDisk(2);
    original.copyTo(disk.connect());
    Store copy = Store.open(disk.connect());

    for (int i = 0; i < 40; i++) {
      advance(copy, "new" + i + "-", 1);
      copy.clean(5);
      Store fresh = Store.open(disk.connect());
      assertThat(fresh.kept().history(100))
          .hasSize(5)
          .allSatisfy(
              it -> assertThat(wordsOf(fresh, it.number())).hasSize((int) it.inputVersion()));
      Fixtures.assertNoGarbage(fresh, disk);
    }
  }

  /** An earlier release knows of no jump, as if the copy had its original's metadata. */
  @Test
  void aBackupOnWhichAnEarlierReleaseHasPublishedGoesOnWithoutAJump(@TempDir Path folder)
      throws IOException {
    Store original = Store.create(new LocalStorage(folder.resolve("original")), 1);
    advance(original, "old", 2);
    LocalStorage copy = new LocalStorage(folder.resolve("copy"));
    original.copyTo(copy);
    Path metadata = folder.resolve("copy/logs/charter");
    byte[] sealed = Files.readAllBytes(metadata);
    Files.write(metadata, Files.readAllBytes(folder.resolve("original/logs/charter")));
    advance(Store.open(copy), "earlier", 2);
    Files.write(metadata, sealed);

    assertThat(wordsOf(Store.open(copy), 3)).hasSize(3);
    assertThat(run(Store.open(copy)).number()).isEqualTo(5);
  }

  @Test
  void aSizeThatCannotBeReadIsAFailure(@TempDir Path folder) throws IOException {
    Files.createSymbolicLink(folder.resolve("loop"), Path.of("loop"));
    assertThatThrownBy(() -> new LocalStorage(folder).size("loop")).hasMessageContaining("loop");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void aDerivedFileIsLeftOutOnlyIfItStaysUnreadable(int failures) {
    AtomicInteger left = new AtomicInteger(failures);
    Disk disk = new Disk(1);
    Store store = Store.create(disk.connect(), 1);
    List<String> accepted = advance(store, "old", 2);
    String bad = store.state(1).segments(Fixtures.COUNT).get(0).file();
    Storage real = disk.connect();
    Storage failing =
        Intercepted.storage(
            (proxy, method, arguments) -> {
              if (method.getName().equals("open")
                  && arguments[0].equals(bad)
                  && left.getAndDecrement() > 0) {
                throw new DamagedFileException(bad, "the disk cannot read byte 0");
              }
              return method.invoke(real, arguments);
            });
    Disk spare = newDisk(2);

    Store.open(failing).copyTo(spare.connect());

    assertThat(wordsOf(Store.open(spare.connect()), 2)).isEqualTo(accepted);
    assertThat(spare.files().containsKey(bad)).isEqualTo(failures == 1);
  }
}
