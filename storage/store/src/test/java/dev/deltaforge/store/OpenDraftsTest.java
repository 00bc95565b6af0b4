package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.after;
import static dev.deltaforge.store.Fixtures.assertFails;
import static dev.deltaforge.store.Fixtures.openLater;
import static dev.deltaforge.store.Fixtures.wordsOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.FaultyStorage;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenDraftsTest extends OnAnyDisk {
  @TempDir Path folder;

  @Test
  void cleanUpFreesADraftOnlyOnceItHasBeenIdleForADay() throws IOException {
    Store store = Store.create(new LocalStorage(folder), 1);
    Written idle = writtenAgo(Duration.ofHours(25));
    Written slow = writtenAgo(Duration.ofHours(23));

    store.clean(1);

    idle.state.files().forEach(file -> assertThat(folder.resolve(file)).doesNotExist());
    assertFails(ErrorCode.LOST_RACE, idle.draft::checkNotOvertaken);
    assertFails(ErrorCode.LOST_RACE, idle::commit);
    slow.commit();
    assertThat(wordsOf(store, 1)).containsExactly("word");
  }

  @Test
  void theLatestDraftIsSparedHoweverOftenTheOthersAreFreed() throws IOException {
    Store store = Store.create(new LocalStorage(folder), 1);
    Written older = writtenAgo(Duration.ofMinutes(2));
    Written latest = writtenAgo(Duration.ofMinutes(1));

    store.openDrafts().abandonAllButTheLatest();
    store.openDrafts().abandonAllButTheLatest();

    assertFails(ErrorCode.LOST_RACE, older::commit);
    latest.commit();
  }

  @Test
  void ownDraftsLeasedBranchesAndDraftsOfEarlierReleasesAreLeftAlone() {
    Disk disk = newDisk(0);
    Store store = Store.create(disk.connect(), 1);
    Written.in(store, store.draft(store.head()));
    Store other = Store.open(disk.connect());
    try (Branch branch = other.branch(UUID.randomUUID().toString())) {
      Written.in(other, branch.draft(other.head()));
      other.storage().prepare("input/1-1234567890abc");
      Fixtures.write(other.storage(), "input/1-1234567890abc/words", "old");
      Set<String> before = disk.files().keySet();
      before.removeIf(file -> file.startsWith("logs"));

      store.openDrafts().abandonAll();

      assertThat(disk.files().keySet()).containsAll(before);
    }
  }

  @Test
  void theFilesOfABranchGoOnceItsLeaseHasEnded() {
    Disk disk = newDisk(0);
    Store store = Store.create(disk.connect(), 1);
    try (Branch branch = store.branch(UUID.randomUUID().toString())) {
      Written written = Written.in(store, branch.draft(store.head()));

      openLater(disk).clean(1);

      assertThat(disk.files().keySet()).doesNotContainAnyElementsOf(written.state.files());
      assertFails(ErrorCode.EXPIRED, written::commit);
    }
  }

  /** Each of the two is paused at every step, while the other gets as far as each of its own. */
  @Test
  void aVersionHasItsFilesHoweverItsCommitAndAnAbandonmentInterleave() {
    Disk original = newDisk(0);
    advance(Store.create(original.connect(), 1), "b", 1);
    Set<Boolean> outcomes = new HashSet<>();
    for (boolean writerPauses : List.of(true, false)) {
      for (int pause = 0; pause < 40; pause++) {
        for (int death = 0; death < 40; death++) {
          outcomes.add(race(original.fork(pause), writerPauses, pause, death));
        }
      }
    }
    assertThat(outcomes).containsExactlyInAnyOrder(true, false);
  }

  /** Returns whether the version was published. */
  private static boolean race(Disk disk, boolean writerPauses, int pause, int death) {
    FaultyStorage writing = disk.connect();
    FaultyStorage freeing = disk.connect();
    Store writer = Store.open(writing);
    Store freer = Store.open(freeing);
    Written written = Written.in(writer, writer.draft(writer.head()));
    Runnable publish =
        () -> {
          if (catchThrowable(written::commit) instanceof DeltaForgeException refusal) {
            assertThat(refusal.code()).isEqualTo(ErrorCode.LOST_RACE);
          }
          var unused = catchThrowable(() -> writer.clean(1));
        };
    Runnable abandon =
        () -> {
          var unused = catchThrowable(freer.openDrafts()::abandonAll);
        };
    (writerPauses ? writing : freeing).faults().pauseAt(pause, writerPauses ? abandon : publish);
    // The last of these is spared, so that it gets to the end of its clean-up.
    if (death < 39) {
      (writerPauses ? freeing : writing).faults().crashAt(death);
    }

    (writerPauses ? publish : abandon).run();

    disk.losePower();
    Store later = Store.open(disk.connect());
    later.openDrafts().abandonAll();
    boolean published = later.head().number() == 2;
    assertThat(wordsOf(later, later.head().number())).containsExactly(published ? "word" : "b0");
    return published;
  }

  private Written writtenAgo(Duration age) throws IOException {
    Store own = Store.open(new LocalStorage(folder));
    Written written = Written.in(own, own.draft(own.head()));
    for (String made : List.of(written.draft.inputFolder(), written.draft.stateFolder())) {
      Files.setLastModifiedTime(folder.resolve(made), FileTime.from(Instant.now().minus(age)));
    }
    return written;
  }

  private record Written(Draft draft, State state) {
    static Written in(Store store, Draft draft) {
      draft.allowAbandoning();
      Segment words = Fixtures.write(store.storage(), draft.inputFolder() + "/words", "word");
      Segment count = Fixtures.write(store.storage(), draft.stateFolder() + "/count", "1");
      var sets = Map.of(Fixtures.WORDS, List.of(words), Fixtures.COUNT, List.of(count));
      return new Written(draft, new State(sets, Map.of(), Map.of()));
    }

    void commit() {
      draft.commit(after(draft.base(), List.of()), state, List.of());
    }
  }
}
