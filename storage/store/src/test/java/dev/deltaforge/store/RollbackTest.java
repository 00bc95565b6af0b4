package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.assertFails;
import static dev.deltaforge.store.Fixtures.run;
import static dev.deltaforge.store.Fixtures.submit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.BatchSummary;
import dev.deltaforge.protocol.RolledBack;
import dev.deltaforge.store.faults.Crash;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.FaultyStorage;
import dev.deltaforge.store.io.FolderCopier;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.RetentionState.RollbackLease;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.model.Part;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollbackTest {
  private static final int PAUSE_STEPS = 40;

  private final Disk disk = new Disk(0);
  private final Store store = Store.create(disk.connect(), 1);

  @Test
  void keepsItsVersionUntilItIsPublishedAndNoLonger() {
    advance(store, "b", 6);
    store.rollBack("back", 2, false);
    Store years = Store.open(disk.connect(), Clock.offset(Clock.systemUTC(), Duration.ofDays(999)));

    assertThat(years.clean(1).oldestKept()).isEqualTo(2);
    run(store);
    assertThat(store.clean(1).oldestKept()).isEqualTo(7);
  }

  @Test
  void listsWhatItWouldUndoAndNeedsConfirmationForAPendingBatch() {
    advance(store, "b", 3);
    submit(store, "late");

    assertThatThrownBy(() -> store.rollBack("back", 2, false))
        .hasMessageContainingAll("4: changes 'late', pending", "3: changes 'b2', published")
        .hasMessageNotContaining("b1");
    assertThat(store.accepted()).isEqualTo(4);
    assertThat(store.rollBack("back", 2, true).undone().batches())
        .extracting(BatchSummary::id, BatchSummary::pending, BatchSummary::version)
        .containsExactly(tuple("late", true, null), tuple("b2", false, 3L));
  }

  @Test
  void aRefusalOutlastsItsEntryAndGoesIntoBackups() {
    for (int round = 1; round <= 3; round++) {
      long future = 70L * round;
      assertFails(ErrorCode.NOT_FOUND, () -> store.rollBack("early", future, true));
      assertFails(ErrorCode.NOT_FOUND, () -> store.rollBack("early" + future, 210, true));
      advance(store, round + "-", 70);
      store.clean(1);
    }
    Disk spare = new Disk(1);
    store.copyTo(spare.connect());

    for (Store either : List.of(store, Store.open(spare.connect()))) {
      for (String id : List.of("early", "early70", "early140", "early210")) {
        assertFails(ErrorCode.NOT_FOUND, () -> either.rollBack(id, 210, true));
      }
      assertThat(either.history().logged()).hasSizeLessThan(70);
      assertThat(either.rollBack("early7", 210, true).inputVersion()).isEqualTo(211);
      assertThat(either.listBatches(Long.MAX_VALUE, 1000).batches()).hasSize(211);
    }
  }

  @Test
  void aRepeatIsADuplicateEvenAfterItsVersionHasExpiredAndItsIdIsArchived() {
    advance(store, "b", 3);
    store.rollBack("back", 1, false);
    assertThat(store.rollBack("back", 1, false).duplicate()).isTrue();
    advance(store, "later", 70);
    store.clean(1);

    RolledBack again = store.rollBack("back", 1, false);

    assertThat(again.duplicate()).isTrue();
    assertThat(again.inputVersion()).isEqualTo(4);
    assertThat(again.undone().batches()).extracting(BatchSummary::id).containsExactly("b2", "b1");
    assertFails(ErrorCode.ID_REUSED, () -> store.rollBack("back", 73, false));
    assertFails(ErrorCode.ID_REUSED, () -> store.rollBack("b0", 73, false));
    assertFails(ErrorCode.ID_REUSED, () -> submit(store, "back"));
    assertFails(ErrorCode.EXPIRED, () -> store.rollBack("other", 1, true));
    assertFails(ErrorCode.NOT_FOUND, () -> store.rollBack("other", 99, true));
    assertThat(store.accepted()).isEqualTo(74);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aConfirmedRollbackGetsInThoughOtherBatchesNeverPause(int seed) {
    advance(store, "b", 3);
    FaultyStorage storage = disk.connect();
    Store operator = Store.open(storage);
    // Gaps in which an ordinary commit sometimes fits, but not a lease and then a commit.
    Random gaps = new Random(seed);
    for (int step = 0; step < 800; step += 1 + gaps.nextInt(24)) {
      String id = "other" + step;
      storage.faults().pauseAt(step, () -> submit(store, id));
    }
    storage.faults().crashAt(800);

    long place = operator.rollBack("back", 1, true).inputVersion();

    assertThat(place).isGreaterThan(5);
    assertThat(store.clean(1).oldestKept()).isEqualTo(1);
    long published = run(store).number();
    assertThat(store.clean(1).oldestKept()).isEqualTo(published);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anOrdinaryBatchGetsInDuringARivalsPause(int seed) {
    advance(store, "b", 3);
    assertGetsIn(seed, PAUSE_STEPS, operator -> submit(operator, "ours"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aConfirmedRollbackNeedsAtMostTwoMoreSteps(int seed) {
    advance(store, "b", 3);
    assertGetsIn(seed, PAUSE_STEPS + 2, operator -> operator.rollBack("ours", 1, true));
  }

  /**
   * Another process commits every 6 steps on average, which leaves no time for any commit of ours,
   * and pauses only once. Wherever that pause falls, it must be enough for the request.
   */
  private void assertGetsIn(int seed, int steps, Consumer<Store> request) {
    for (int pause = 60; pause < 260; pause += 7) {
      assertThat(getsIn(seed, pause, steps, request)).as("with a pause at step %d", pause).isTrue();
    }
  }

  @Test
  void aConfirmedRollbackTriesAgainIfABurstTakesAllOfItsRoom() {
    advance(store, "b", 3);
    FaultyStorage storage = disk.connect();
    Store operator = Store.open(storage);
    storage
        .faults()
        .pauseAt(
            stepAfterLease(),
            () -> {
              for (int i = 0; i < RollbackRequest.FIRST_ROOM; i++) {
                submit(store, "other" + i);
              }
            });

    long place = operator.rollBack("back", 1, true).inputVersion();

    assertThat(place).isEqualTo(3 + RollbackRequest.FIRST_ROOM + 1);
    assertThat(leasesOn(disk)).containsExactly(new RollbackLease(1, place));
  }

  @Test
  void theLeaseOfARequestThatDiedEndsAfterADayThoughNoBatchArrives() {
    advance(store, "b", 3);
    FaultyStorage storage = disk.connect();
    Store operator = Store.open(storage);
    storage.faults().crashAt(stepAfterLease());
    assertThatThrownBy(() -> operator.rollBack("back", 1, true)).isInstanceOf(Crash.class);

    assertThat(store.clean(1).oldestKept()).isEqualTo(1);
    assertThat(twoDaysLater().clean(1).oldestKept()).isEqualTo(3);
  }

  @Test
  void aRepeatEndsTheLeaseOfAFailedTryButNotThatOfAnotherId() {
    advance(store, "b", 3);
    dieAfterTheLease("back", 1);
    dieAfterTheLease("other", 2);

    store.rollBack("back", 1, true);
    run(store);

    assertThat(store.clean(1).oldestKept()).isEqualTo(2);
  }

  @Test
  void theLeaseOfARequestThatDiedEndsAfterAMinuteUnlessThatWouldRefuseAnUpload() {
    advance(store, "b", 3);
    Store later =
        Store.open(disk.connect(), Clock.offset(Clock.systemUTC(), Duration.ofMinutes(2)));
    try (Upload slow = store.upload()) {
      Part part = Fixtures.part(store, slow, "slow");
      dieAfterTheLease("back", 1);

      assertThat(later.clean(1).oldestKept()).isEqualTo(1);
      slow.accept(Fixtures.batch("slow", part));
    }
    assertThat(later.clean(1).oldestKept()).isEqualTo(3);
  }

  private void dieAfterTheLease(String id, long version) {
    int leases = leasesOn(disk).size();
    for (int step = 0; leasesOn(disk).size() == leases; step++) {
      FaultyStorage storage = disk.connect();
      Store operator = Store.open(storage);
      storage.faults().crashAt(step);
      assertThatThrownBy(() -> operator.rollBack(id, version, true)).isInstanceOf(Crash.class);
    }
  }

  @Test
  void aRequestThatSleepsUntilItsLeaseIsGivenUpIsRefused() {
    advance(store, "b", 3);
    FaultyStorage storage = disk.connect();
    Store operator = Store.open(storage);
    storage.faults().pauseAt(stepAfterLease(), () -> twoDaysLater().clean(1));

    assertFails(ErrorCode.EXPIRED, () -> operator.rollBack("back", 1, true));
    assertThat(store.accepted()).isEqualTo(3);
  }

  @Test
  void aRepeatShortensTheLeaseOfARequestThatDiedOnceItWasAccepted() {
    advance(store, "b", 3);
    Disk died = diedAtFirst(it -> Store.open(it.connect()).acceptedAs("back").isPresent()).disk;

    Store.open(died.connect()).rollBack("back", 1, true);

    assertThat(leasesOn(died)).containsExactly(new RollbackLease(1, 4));
  }

  @Test
  void aBackupIsRefusedIfInputThatAPendingRollbackNeedsIsMissing() {
    advance(store, "b", 6);
    store.rollBack("back", 1, false);
    String file = store.state(1).segments(Fixtures.WORDS).get(0).file();
    assertThat(store.state(6).files()).doesNotContain(file);
    store.storage().delete(List.of(file));

    assertFails(ErrorCode.DAMAGED_FILE, () -> store.copyTo(new Disk(1).connect()));
  }

  @Test
  void rollbacksDuringABackupDoNotMakeItWalkTheUploadsAgain() {
    advance(store, "b", 2);
    Storage target = new Disk(1).connect();
    Backup backup = store.backupTo(target, unchecked -> {}, Optional.empty());
    backup.begin();
    List<String> walked = new ArrayList<>();
    Predicate<String> rollBackThrice =
        path -> {
          walked.add(path);
          int tries = Collections.frequency(walked, path);
          if (path.equals("logs/versions") && tries <= 3) {
            store.rollBack("back-" + tries, 1, true);
          }
          return false;
        };

    backup.copyPinned(
        new FolderCopier(store.storage(), target, rollBackThrice, Optional.empty(), true));

    assertThat(Collections.frequency(walked, "logs/versions")).isOne();
    assertThat(Store.open(target).accepted()).isEqualTo(2);
    assertThat(walked).containsOnlyOnce("uploads");
  }

  @Test
  void listsEveryBatchInPagesWhetherItsEntryIsLoggedOrArchived() {
    List<String> ids = new ArrayList<>();
    for (int round = 0; round < 10; round++) {
      for (int i = 0; i < 32; i++) {
        ids.add(0, "b" + ids.size());
        submit(store, ids.get(0));
      }
      run(store);
      store.clean(2);
    }
    store.rollBack("back", 9, false);
    ids.add(0, "back");

    List<BatchSummary> all = new ArrayList<>();
    for (long before = 322; before > 1; before -= 50) {
      all.addAll(store.listBatches(before, 50).batches());
    }

    assertThat(all).extracting(BatchSummary::id).isEqualTo(ids);
    assertThat(all.get(0))
        .extracting(BatchSummary::kind, BatchSummary::toVersion, BatchSummary::pending)
        .containsExactly("rollback", 9L, true);
    assertThat(all.get(33).version()).isEqualTo(9);
    assertThat(all.get(320))
        .isEqualTo(
            new BatchSummary(1, "b0", "changes", "pages", null, false, null, null, null, null));
  }

  private boolean getsIn(int seed, int pause, int steps, Consumer<Store> request) {
    Disk copy = disk.fork(seed);
    Store rival = Store.open(copy.connect());
    FaultyStorage storage = copy.connect();
    Store operator = Store.open(storage);
    Random gaps = new Random(seed);
    for (int step = 0; step < pause; step += 1 + gaps.nextInt(12)) {
      String id = "other" + step;
      storage.faults().pauseAt(step, () -> submit(rival, id));
    }
    storage.faults().crashAt(pause + steps);
    try {
      request.accept(operator);
    } catch (Crash expected) {
      // The pause is over.
    }
    return rival.acceptedAs("ours").isPresent();
  }

  private record Death(int step, Disk disk) {}

  /** Finds the first step at which a rollback's death leaves a disk with this property. */
  private Death diedAtFirst(Predicate<Disk> property) {
    for (int step = 0; ; step++) {
      Disk copy = disk.fork(0);
      FaultyStorage storage = copy.connect();
      Store operator = Store.open(storage);
      storage.faults().crashAt(step);
      assertThatThrownBy(() -> operator.rollBack("back", 1, true)).isInstanceOf(Crash.class);
      if (property.test(copy)) {
        return new Death(step, copy);
      }
    }
  }

  private int stepAfterLease() {
    return diedAtFirst(it -> !leasesOn(it).isEmpty()).step;
  }

  private static Collection<RollbackLease> leasesOn(Disk disk) {
    return StoreLogs.open(disk.connect()).retentionState().get().holds().values();
  }

  private Store twoDaysLater() {
    return Store.open(disk.connect(), Clock.offset(Clock.systemUTC(), Duration.ofDays(2)));
  }
}
