package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.COUNT;
import static dev.deltaforge.store.Fixtures.WORDS;
import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.assertNoGarbage;
import static dev.deltaforge.store.Fixtures.openLater;
import static dev.deltaforge.store.Fixtures.wordsOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.faults.Crash;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.Faults;
import dev.deltaforge.store.faults.FaultyStorage;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Segment;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** As {@link EveryStepTest}, for a branch, and for a cleaner or a backup that works beside one. */
class BranchEveryStepTest extends OnAnyDisk {
  private static final String BRANCH = "branch";

  enum Fault {
    FAILURE,
    CRASH,
    POWER_LOSS,
    /** Others publish, compact away what the branch started from, and clean up. */
    OVERTAKEN,
    /** The same, with a clock so far ahead that the branch's lease has run out. */
    GIVEN_UP,
    /** Another branch begins and is published. */
    RIVAL
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void everyKeptVersionHasItsFilesWhateverBefallsABranch(Fault fault) {
    Disk prepared = prepare();
    Set<Boolean> published = new HashSet<>();
    boolean struck = true;
    for (int step = 0; struck; step++) {
      Disk disk = prepared.fork(step);
      FaultyStorage storage = disk.connect();
      Store victim = Store.open(storage);
      Store other = Store.open(disk.connect());
      Faults faults = storage.faults();
      switch (fault) {
        case FAILURE -> faults.failAt(step);
        case CRASH, POWER_LOSS -> faults.crashAt(step);
        case OVERTAKEN -> faults.pauseAt(step, () -> overtake(other, "meanwhile"));
        case GIVEN_UP -> faults.pauseAt(step, () -> overtake(openLater(disk), "meanwhile"));
        case RIVAL ->
            faults.pauseAt(step, () -> buildBranch(other, () -> overtake(other, "rival")));
      }
      long told = 0;
      try {
        told = buildBranch(victim, () -> overtake(other, "tick"));
      } catch (Crash crash) {
        assertThat(fault).isIn(Fault.CRASH, Fault.POWER_LOSS);
      } catch (DeltaForgeException e) {
        assertThat(e.code())
            .as(e.getMessage())
            .isEqualTo(fault == Fault.FAILURE ? ErrorCode.UNAVAILABLE : ErrorCode.EXPIRED);
        assertThat(fault).isIn(Fault.FAILURE, Fault.GIVEN_UP);
      }
      struck = faults.struck() > 0;
      if (fault != Fault.CRASH) {
        disk.losePower();
      }
      published.add(told > 0);
      assertThat(Store.open(disk.connect()).head().number()).isGreaterThanOrEqualTo(told);
      recoverAndCheck(disk);
    }
    assertThat(published).hasSize(fault == Fault.OVERTAKEN || fault == Fault.RIVAL ? 1 : 2);
  }

  @Test
  void aCleanerThatSleepsAtAnyStepSparesTheFilesOfABranch() {
    Disk prepared = prepare();
    boolean struck = true;
    for (int step = 0; struck; step++) {
      Disk disk = prepared.fork(step);
      FaultyStorage storage = disk.connect();
      Store cleaner = Store.open(storage);
      Store other = Store.open(disk.connect());
      storage.faults().pauseAt(step, () -> buildBranch(other, () -> advance(other, "tick", 5)));
      cleaner.clean(1);
      struck = storage.faults().struck() > 0;
      recoverAndCheck(disk);
    }
  }

  @Test
  void aBackupKeepsTheFilesOfABranchThatIsPublishedAtAnyStep() {
    Disk prepared = prepare();
    Set<Boolean> copied = new HashSet<>();
    boolean struck = true;
    for (int step = 0; struck; step++) {
      Disk disk = prepared.fork(step);
      FaultyStorage storage = disk.connect();
      Store source = Store.open(storage);
      Store other = Store.open(disk.connect());
      storage.faults().pauseAt(step, () -> buildBranch(other, () -> advance(other, "tick", 5)));
      Disk spare = newDisk(step);
      copied.add(source.copyTo(spare.connect()).job().equals(BRANCH));
      struck = storage.faults().struck() > 0;
      spare.losePower();
      recoverAndCheck(spare);
    }
    assertThat(copied).hasSize(2);
  }

  @Test
  void aBranchThatDiedKeepsNoVersionOnceAnotherHasReplacedTheJob() {
    Disk disk = prepare();
    Clock stopped = Clock.fixed(Instant.now(), ZoneOffset.UTC);
    long base =
        Store.open(disk.connect(), stopped).branch(UUID.randomUUID().toString()).base().number();
    disk.losePower();
    Store aMinuteLater = Store.open(disk.connect(), Clock.offset(stopped, Duration.ofMinutes(1)));
    Store other = Store.open(disk.connect(), stopped);

    advance(other, "tick", 2);
    assertThat(aMinuteLater.clean(1).oldestKept()).as("while it may be joined").isEqualTo(base);
    long cutover = buildBranch(other, () -> {});
    assertThat(other.clean(1).oldestKept()).as("while it seems alive").isEqualTo(base);

    assertThat(aMinuteLater.clean(1).oldestKept()).isEqualTo(cutover);
    recoverAndCheck(disk);
  }

  @Test
  void theFilesOfABranchThatDiedGoWithItsLease() {
    Disk disk = prepare();
    FaultyStorage storage = disk.connect();
    Branch branch = Store.open(storage).branch(UUID.randomUUID().toString());
    String folder = branch.draft(branch.base()).stateFolder();
    Fixtures.write(storage, folder + "/half", "done");
    Store other = Store.open(disk.connect());
    overtake(other, "tick");
    assertThat(other.hasLivingBranch()).isTrue();
    assertThat(disk.files()).containsKey(folder + "/half");

    assertThat(openLater(disk).hasLivingBranch()).isFalse();
    openLater(disk).clean(100);

    assertThat(disk.files()).doesNotContainKey(folder + "/half");
    Fixtures.assertFails(ErrorCode.EXPIRED, branch::checkHeld);
    branch.close();
  }

  private Disk prepare() {
    Disk disk = newDisk(0);
    Store store = Store.create(disk.connect(), 1);
    advance(store, "old", 3);
    return disk;
  }

  private static void overtake(Store store, String prefix) {
    advance(store, prefix, 5);
    store.clean(1);
  }

  /** Publishes a version that names all the files of its base again, and returns its number. */
  private static long buildBranch(Store store, Runnable meanwhile) {
    try (Branch branch = store.branch(UUID.randomUUID().toString())) {
      try {
        Draft first = branch.draft(branch.base());
        Fixtures.write(store.storage(), first.stateFolder() + "/failed", "never named");
        String early = first.stateFolder() + "/early";
        Segment nothing = Fixtures.write(store.storage(), early, "");
        meanwhile.run();
        return catchUpAndCommit(store, branch, nothing);
      } catch (DeltaForgeException e) {
        branch.checkHeld();
        throw e;
      }
    }
  }

  private static long catchUpAndCommit(Store store, Branch branch, Segment early) {
    State base = store.state(branch.base().number());
    int had = wordsOf(store, branch.base().number()).size();
    while (true) {
      Version head = store.head();
      Draft draft = branch.draft(head);
      List<String> all = wordsOf(store, head.number());
      String file = "/" + head.number();
      List<Segment> words = new ArrayList<>(base.segments(WORDS));
      String missing = String.join(" ", all.subList(had, all.size()));
      words.add(Fixtures.write(store.storage(), draft.inputFolder() + file, missing));
      Segment count = Fixtures.write(store.storage(), draft.stateFolder() + file, "" + all.size());
      Version next =
          new Version(
              head.number() + 1,
              head.inputVersion(),
              Instant.EPOCH,
              List.of(),
              BRANCH,
              List.of(),
              head.report());
      try {
        draft.commit(
            next,
            new State(Map.of(WORDS, words, COUNT, List.of(early, count)), Map.of(), Map.of()),
            List.of());
        return next.number();
      } catch (DeltaForgeException e) {
        if (e.code() != ErrorCode.LOST_RACE) {
          throw e;
        }
      }
    }
  }

  /** Moves the fence one version at a time, so that it tries to rest within every branch. */
  private static void recoverAndCheck(Disk disk) {
    Store store = openLater(disk);
    advance(store, "after", 1);
    long head = store.head().number();
    for (long keep = store.kept().history(1000).size() - (store.kept().oldest() == 0 ? 0 : 1);
        keep >= 1;
        keep--) {
      for (long version = store.clean((int) keep).oldestKept();
          version <= head;
          version = store.numberAfter(version)) {
        assertThat(wordsOf(store, version)).hasSize((int) store.version(version).inputVersion());
      }
    }
    assertThat(store.kept().oldest()).isEqualTo(head);
    assertNoGarbage(store, disk);
  }
}
