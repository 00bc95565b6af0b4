package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.assertFails;
import static dev.deltaforge.store.Fixtures.run;
import static dev.deltaforge.store.Fixtures.submit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.hostile.Disk;
import dev.deltaforge.store.hostile.HostileStorage;
import dev.deltaforge.store.model.BatchSummary;
import dev.deltaforge.store.model.RolledBack;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollbackTest {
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
  void aRepeatIsADuplicateEvenAfterItsVersionHasExpiredAndItsIdIsFolded() {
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
    HostileStorage storage = disk.connect();
    Store operator = Store.open(storage);
    // Gaps in which an ordinary commit sometimes fits, but not a hold and then a commit.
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

  @Test
  void listsEveryBatchInPagesWhetherItsEntryIsLoggedOrFolded() {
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
        .isEqualTo(new BatchSummary(1, "b0", "changes", "pages", null, false, null, null, null));
  }
}
