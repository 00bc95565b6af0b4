package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.UNCONFIRMED;
import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.assertNoGarbage;
import static dev.deltaforge.store.Fixtures.openLater;
import static dev.deltaforge.store.Fixtures.run;
import static dev.deltaforge.store.Fixtures.submit;
import static dev.deltaforge.store.Fixtures.wordsOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.faults.Crash;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.Faults;
import dev.deltaforge.store.faults.FaultyStorage;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** As {@link EveryStepTest}, for a rollback and for a cleaner that works beside one. */
class RollbackEveryStepTest extends OnAnyDisk {
  /** The version to return to. It names files that the head has compacted away. */
  private static final int TARGET = 28;

  enum Fault {
    FAILURE,
    CRASH,
    POWER_LOSS,
    /** Another process cleans up all that it may, with a clock far ahead. */
    CLEAN_UP,
    /** Another batch arrives, and stays pending. */
    ARRIVAL,
    /** The same request, sent again, overtakes this one. */
    SAME_ID,
    /** Others publish a whole epoch of versions and more, and clean up. */
    LONG_SLEEP
  }

  static Stream<Arguments> cases() {
    return Stream.of(Fault.values())
        .flatMap(fault -> Stream.of(Arguments.of(fault, true), Arguments.of(fault, false)));
  }

  @ParameterizedTest(name = "{0}, confirmed: {1}")
  @MethodSource("cases")
  void aRollbackIsAcceptedAtMostOnceAndKeepsItsVersion(Fault fault, boolean confirmed) {
    Disk prepared = prepare();
    String id = confirmed ? "confirmed" : UNCONFIRMED;
    int step = 0;
    for (boolean struck = true; struck; step++) {
      Disk disk = prepared.fork(step);
      FaultyStorage storage = disk.connect();
      Store victim = Store.open(storage);
      Store other = openLater(disk);
      Faults faults = storage.faults();
      switch (fault) {
        case FAILURE -> faults.failAt(step);
        case CRASH, POWER_LOSS -> faults.crashAt(step);
        case CLEAN_UP -> faults.pauseAt(step, () -> other.clean(1));
        case ARRIVAL -> faults.pauseAt(step, () -> submit(other, "meanwhile"));
        case SAME_ID -> faults.pauseAt(step, () -> other.rollBack(id, TARGET, confirmed));
        case LONG_SLEEP ->
            faults.pauseAt(
                step,
                () -> {
                  advance(other, "meanwhile", 36);
                  other.clean(1);
                });
      }
      Optional<Long> told = Optional.empty();
      try {
        told = Optional.of(victim.rollBack(id, TARGET, confirmed).inputVersion());
      } catch (Crash crash) {
        assertThat(fault).isIn(Fault.CRASH, Fault.POWER_LOSS);
      } catch (DeltaForgeException e) {
        assertThat(e.code()).as(e.getMessage()).isEqualTo(excuseFor(fault, confirmed));
        assertThat(fault == Fault.FAILURE || other.acceptedAs(id).isEmpty()).isTrue();
      }
      struck = faults.struck() > 0;
      if (fault != Fault.CRASH) {
        disk.losePower();
      }
      recoverAndCheck(disk, id, told);
    }
    assertThat(step).isGreaterThan(10);
  }

  @Test
  void aCleanerThatSleepsAtAnyStepSparesTheVersionOfARollbackThatGotIn() {
    Disk prepared = prepare();
    Set<Boolean> gotIn = new HashSet<>();
    boolean struck = true;
    for (int step = 0; struck; step++) {
      Disk disk = prepared.fork(step);
      FaultyStorage storage = disk.connect();
      Store cleaner = Store.open(storage);
      Store other = Store.open(disk.connect());
      storage
          .faults()
          .pauseAt(
              step,
              () -> {
                try {
                  other.rollBack("back", TARGET, true);
                } catch (DeltaForgeException e) {
                  assertThat(e.code()).isEqualTo(ErrorCode.EXPIRED);
                }
              });
      cleaner.clean(1);
      struck = storage.faults().struck() > 0;
      gotIn.add(other.acceptedAs("back").isPresent());
      recoverAndCheck(disk, "back", other.acceptedAs("back"));
    }
    assertThat(gotIn).containsExactlyInAnyOrder(true, false);
  }

  /** The rollback is to a version that is published during the copy, or to one from before. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aBackupCarriesTheVersionOfARollbackThatArrivesAtAnyStep(int target) {
    Disk original = newDisk(0);
    advance(Store.create(original.connect(), 1), "old", 3);
    Set<Boolean> copied = new HashSet<>();
    boolean struck = true;
    for (int step = 0; struck; step++) {
      Disk disk = original.fork(step);
      FaultyStorage storage = disk.connect();
      Store source = Store.open(storage);
      Store writer = Store.open(disk.connect());
      storage
          .faults()
          .pauseAt(
              step,
              () -> {
                advance(writer, "new", 2);
                writer.rollBack("back", target, true);
              });
      Disk spare = newDisk(step);
      source.copyTo(spare.connect());
      struck = storage.faults().struck() > 0;
      spare.losePower();
      Optional<Long> place = Store.open(spare.connect()).acceptedAs("back");
      copied.add(place.isPresent());
      openLater(spare).clean(1);
      assertThat(wordsOf(openLater(spare), run(openLater(spare)).number()).contains("back"))
          .isEqualTo(place.isPresent());
    }
    assertThat(copied).containsExactlyInAnyOrder(true, false);
  }

  /** The next entry of the batch log is the first of an epoch. */
  private Disk prepare() {
    Disk disk = newDisk(0);
    Store store = Store.create(disk.connect(), 1);
    advance(store, "old", 31);
    store.clean(4);
    return disk;
  }

  private static ErrorCode excuseFor(Fault fault, boolean confirmed) {
    return switch (fault) {
      case FAILURE -> ErrorCode.UNAVAILABLE;
      case CLEAN_UP, LONG_SLEEP -> ErrorCode.EXPIRED;
      case ARRIVAL -> confirmed ? null : ErrorCode.BAD_USAGE;
      default -> null;
    };
  }

  /** Cleans up before the run, and checks that no lease outlives the batch that it was for. */
  private static void recoverAndCheck(Disk disk, String id, Optional<Long> told) {
    Store store = openLater(disk);
    store.clean(1);
    told.ifPresent(place -> assertThat(store.acceptedAs(id)).contains(place));
    advance(store, "after", 5);
    assertThat(wordsOf(store, store.head().number()))
        .filteredOn(id::equals)
        .hasSize(store.acceptedAs(id).isPresent() ? 1 : 0);
    assertThat(store.clean(1).oldestKept()).isEqualTo(store.head().number());
    assertNoGarbage(store, disk);
  }
}
