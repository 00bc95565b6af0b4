package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.assertNoGarbage;
import static dev.deltaforge.store.Fixtures.openLater;
import static dev.deltaforge.store.Fixtures.run;
import static dev.deltaforge.store.Fixtures.submit;
import static dev.deltaforge.store.Fixtures.wordsOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Upload.Accepted;
import dev.deltaforge.store.faults.Crash;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.Faults;
import dev.deltaforge.store.faults.FaultyStorage;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.model.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each fault, at each step of each operation. Afterwards all that anybody was told must hold. */
class EveryStepTest extends OnAnyDisk {
  enum Operation {
    ACCEPT,
    COMMIT,
    CLEAN,
    READ,
    /** A clean-up that expires some versions, and frees what compaction replaced in the others. */
    CLEAN_TABLES,
    /** A read of a version that stays kept, while others clean up. */
    READ_TABLE;

    boolean hasTable() {
      return this == CLEAN_TABLES || this == READ_TABLE;
    }
  }

  enum Fault {
    FAILURE,
    CRASH,
    POWER_LOSS,
    /** The process dies, another looks at the store, and then all that is unsynced is lost. */
    POWER_LOSS_AFTER_A_LOOK,
    /** Others publish one version, and clean up. */
    NAP,
    /** Others publish a whole epoch of versions and more, and clean up with a clock far ahead. */
    LONG_SLEEP
  }

  private Disk disk;
  private List<String> told;
  private long versionSeen;
  private int othersKeep;

  /** The sizes are such that the next entry is the last of its epoch, or the first of another. */
  static Stream<Arguments> cases() {
    List<Arguments> cases = new ArrayList<>();
    for (Fault fault : Fault.values()) {
      cases.add(Arguments.of(Operation.ACCEPT, fault, 29));
      cases.add(Arguments.of(Operation.ACCEPT, fault, 30));
      cases.add(Arguments.of(Operation.COMMIT, fault, 30));
      cases.add(Arguments.of(Operation.COMMIT, fault, 31));
      cases.add(Arguments.of(Operation.CLEAN, fault, 34));
      cases.add(Arguments.of(Operation.CLEAN_TABLES, fault, 11));
    }
    cases.add(Arguments.of(Operation.READ_TABLE, Fault.NAP, 11));
    cases.add(Arguments.of(Operation.READ_TABLE, Fault.LONG_SLEEP, 11));
    cases.add(Arguments.of(Operation.READ, Fault.LONG_SLEEP, 34));
    return cases.stream();
  }

  @ParameterizedTest(name = "{0} meets {1} after {2} versions")
  @MethodSource("cases")
  void promisesHold(Operation operation, Fault fault, int versions) {
    Disk prepared = newDisk(0);
    Store first = Store.create(prepared.connect(), 1);
    List<String> ids = new ArrayList<>();
    if (operation.hasTable()) {
      submit(first, "old0");
      Fixtures.runWithTable(first);
      ids.add("old0");
      ids.addAll(advance(first, "next", versions - 5));
    } else {
      ids.addAll(advance(first, "old", versions - 4));
    }
    othersKeep = operation.hasTable() ? 48 : 1;
    first.clean(operation.hasTable() ? 5 : 2);
    ids.addAll(advance(first, "new", 4));
    submit(first, "pending");
    ids.add("pending");

    int step = 0;
    for (boolean struck = true; struck; step++) {
      disk = prepared.fork(step);
      told = new ArrayList<>(ids);
      versionSeen = versions;
      FaultyStorage storage = disk.connect();
      Store victim = Store.open(storage);
      victim.accepted();
      plan(fault, storage.faults(), step);

      attempt(operation, fault, victim);
      struck = storage.faults().struck() > 0;
      if (fault == Fault.POWER_LOSS_AFTER_A_LOOK) {
        look();
        disk.losePower(1);
      } else if (fault != Fault.CRASH) {
        disk.losePower();
      }
      recoverAndCheck();
    }
    assertThat(step).isGreaterThan(10);
  }

  private void plan(Fault fault, Faults faults, int step) {
    switch (fault) {
      case FAILURE -> faults.failAt(step);
      case CRASH, POWER_LOSS, POWER_LOSS_AFTER_A_LOOK -> faults.crashAt(step);
      case NAP -> faults.pauseAt(step, () -> overtake(Store.open(disk.connect()), 1));
      case LONG_SLEEP -> faults.pauseAt(step, () -> overtake(openLater(disk), 36));
    }
  }

  private void overtake(Store other, int versions) {
    told.addAll(advance(other, "meanwhile", versions));
    other.clean(othersKeep);
    versionSeen = other.head().number();
  }

  private void attempt(Operation operation, Fault fault, Store victim) {
    try {
      switch (operation) {
        case ACCEPT -> {
          assertThat(submit(victim, "mine").duplicate()).isFalse();
          told.add("mine");
        }
        case COMMIT -> {
          Version published = run(victim);
          versionSeen = Math.max(versionSeen, published.number());
          assertThat(victim.version(published.number())).isEqualTo(published);
        }
        case CLEAN -> victim.clean(2);
        case READ -> assertThat(wordsOf(victim, 33)).isEqualTo(told.subList(0, 33));
        case CLEAN_TABLES -> victim.clean(7);
        case READ_TABLE -> assertThat(wordsOf(victim, 9)).isEqualTo(told.subList(0, 9));
      }
    } catch (Crash crash) {
      assertThat(fault).isIn(Fault.CRASH, Fault.POWER_LOSS, Fault.POWER_LOSS_AFTER_A_LOOK);
    } catch (DeltaForgeException e) {
      assertThat(e.code()).as(e.getMessage()).isIn(excusesFor(operation, fault));
    }
  }

  private static List<ErrorCode> excusesFor(Operation operation, Fault fault) {
    if (fault == Fault.FAILURE) {
      return List.of(ErrorCode.UNAVAILABLE);
    }
    return switch (operation) {
      case ACCEPT -> fault == Fault.LONG_SLEEP ? List.of(ErrorCode.UNAVAILABLE) : List.of();
      case COMMIT -> List.of(ErrorCode.LOST_RACE, ErrorCode.EXPIRED);
      case CLEAN, CLEAN_TABLES, READ_TABLE -> List.of();
      case READ -> List.of(ErrorCode.EXPIRED);
    };
  }

  private void look() {
    Store other = Store.open(disk.connect());
    versionSeen = other.head().number();
    if (other.accepted() > told.size() && !told.contains("mine")) {
      told.add("mine");
    }
  }

  private void recoverAndCheck() {
    Store store = openLater(disk);
    assertThat(store.head().number()).isGreaterThanOrEqualTo(versionSeen);
    for (long kept = store.kept().oldest(); kept <= store.head().number(); kept++) {
      assertThat(wordsOf(store, kept)).hasSize((int) store.version(kept).inputVersion());
    }
    assertThat(submit(store, "old0")).isEqualTo(new Accepted(1, true));
    boolean wasThere = submit(store, "mine").duplicate();
    assertThat(wasThere || !told.contains("mine")).isTrue();
    told.remove("mine");
    told.add("mine");

    long last = run(store).number();
    if (othersKeep > 1) {
      store.clean(othersKeep);
      assertNoGarbage(store, disk);
    }
    store.clean(1);

    assertThat(wordsOf(store, last).stream().sorted()).isEqualTo(told.stream().sorted().toList());
    assertNoGarbage(store, disk);
    String home = StoreLogs.open(store.storage()).home();
    assertThat(store.storage().list(home + "/versions")).hasSize(1);
    assertThat(store.storage().list(home + "/batches")).hasSize(1);
  }
}
