package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.lifecycle.RepartitionedCopy;
import dev.deltaforge.lifecycle.restore.Restore;
import dev.deltaforge.lifecycle.restore.Takeover;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore's replay drops order values where the old store's deployments did. */
class ReplayedOrderTest {
  private static final String ROW = "record Row(long id, String v) {}";

  @TempDir Path folder;
  private ChangingStore site;
  private Path place;
  private Set<String> skipped = Set.of();

  @BeforeEach
  void publishAValue() throws IOException {
    site = new ChangingStore(folder).cuttingOverAtOnce(true);
    place = folder.resolve("store");
    site.deployOrdered(ROW, "at");
    send("first", 20);
    site.run();
  }

  @AfterEach
  void close() {
    site.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pending", "published", "cleaned up", "replayed before"})
  void theBatchAfterTwoChangesOfOrderDropsTheValuesOnce(String fate) throws IOException {
    backUp();
    changeTheOrderTwice();
    send("lower", 10);
    send("late", 5);
    if (!fate.equals("pending")) {
      site.run();
    }
    if (fate.equals("cleaned up")) {
      site.store.clean(1);
    } else if (fate.equals("replayed before")) {
      replay();
    }

    replay();
    send("later", 7);

    assertPublishes("lower");
  }

  @Test
  void thatBatchMayComeAfterTheRestore() throws IOException {
    backUp();
    changeTheOrderTwice();

    replay();
    send("lower", 10);

    assertPublishes("lower");
  }

  @Test
  void aReplayedRollbackRestoresValuesThatHaveLapsedInTheBackup() throws IOException {
    changeTheOrderTwice();
    backUp();
    site.store.rollBack("undo", 2, true);
    send("late", 10);
    send("other", "{'id':2,'deleted':true,'at':1}");
    site.run();

    replay();

    assertPublishes("second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"published", "cleaned up", "pending", "sent later"})
  void theValuesAreDroppedEvenIfTheOldStoreHasLostItsVersions(String fate) throws IOException {
    backUp();
    changeTheOrderTwice();
    if (!fate.equals("sent later")) {
      send("lower", 10);
    }
    if (fate.equals("published") || fate.equals("cleaned up")) {
      site.run();
    }
    if (fate.equals("cleaned up")) {
      site.store.clean(1);
    }

    replayWithout("logs/versions");
    if (fate.equals("sent later")) {
      send("lower", 10);
    }
    send("later", 7);

    site.run();
    assertPublishes("lower");
  }

  @ParameterizedTest
  @CsvSource({"2, second", "3, late", "4, late"})
  void withoutVersionsAPendingRollbackHasTheLapsesOfItsTarget(long target, String winner)
      throws IOException {
    backUp();
    changeTheOrderTwice();
    send("lower", 10);
    site.run();
    site.store.rollBack("undo", target, true);
    send("late", 5);

    replayWithout("logs/versions");

    site.run();
    assertPublishes(winner);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aReplayKeepsALapseThoughTheBackupsJobHasReturned(int replays) throws IOException {
    backUp();
    send("second", 30);
    site.run();
    leaveTheJobAndReturn();

    replay();
    if (replays == 2) {
      replayWithout("logs/versions");
    }
    send("lower", 10);
    send("later", 7);

    site.run();
    assertPublishes("lower");
  }

  @Test
  void aLapseReachesTheBackupOfAnEmptyStore(@TempDir Path other) throws IOException {
    site.close();
    folder = other;
    place = folder.resolve("store");
    site = new ChangingStore(folder).cuttingOverAtOnce(true);
    site.deployOrdered(ROW, "at");
    backUp();
    changeTheOrderTwice();

    replayWithout("logs/versions");
    send("lower", 10);

    assertPublishes("lower");
  }

  @Test
  void aRepeatedReplayRollsBackALapseThatTheFirstOneBrought() throws IOException {
    backUp();
    send("skipped", "{'id':2,'deleted':true,'at':1}");
    site.run();
    leaveTheJobAndReturn();
    skipped = Set.of("skipped");
    catchUp();
    site.store.rollBack("undo", 1, true);
    site.run();

    replay();
    send("lower", 10);

    site.run();
    assertPublishes("first");
  }

  /** A backup with other partitions has no version of the old store to return to. */
  @ParameterizedTest
  @CsvSource({
    "backup send good leave return catch-up rollback, first",
    "good leave return backup rollback, first",
    "good backup leave catch-up return rollback, first",
    "good leave return backup send leave return catch-up rollback, first",
    "good leave return backup rollback send, first",
    "leave return good backup send catch-up rollback, lower",
    "leave good return backup rollback send, lower",
    "good leave backup rollback take-over return, lower",
    "backup leave return skip, lower",
    "backup leave return skip send, lower"
  })
  void aReplayEndsWithTheLapsesOfTheOldStore(String steps, String winner) throws IOException {
    assertWinnerAfter(steps, winner);
  }

  @ParameterizedTest
  @CsvSource({
    "backup leave skip return, lower",
    "backup leave skip return send, lower",
    "backup send leave skip return, lower",
    "backup leave skip return good send rollback, lower",
    "good backup leave return send skipped-rollback, lower",
    "good backup leave return skipped-rollback, lower",
    "good backup leave return skipped-rollback send, lower",
    "backup leave return skip good catch-up send rollback, lower",
    "backup leave return good higher skipped-rollback, higher",
    "backup leave return good higher skipped-rollback send, higher",
    "backup leave return good higher skipped-rollback leave return, lower",
    "backup leave return good higher skipped-rollback good send rollback, higher",
    "backup skip, first",
    "backup skip send, first",
    "good backup send skipped-rollback, first",
    "good backup leave skip return catch-up rollback, first",
    "backup leave skip return catch-up higher catch-up, higher",
    "good backup leave return higher skipped-rollback, higher"
  })
  void aSkipLeavesOutNoChangeOfOrder(String steps, String winner) throws IOException {
    assertWinnerAfter(steps, winner);
  }

  @Test
  void aRollbackReturnsToALapseThatCameWhileASkippedOneWasPending() throws IOException {
    backUp();
    site.store.rollBack("skipped", site.store.head().number(), true);
    skipped = Set.of("skipped");
    site.deploy(ROW);
    site.deployOrdered(ROW, "at");
    site.run();

    assertWinnerAfter("good rollback", "lower");
  }

  @Test
  @ExpectedToFail(value = "clean-up has taken the notes", withExceptions = AssertionError.class)
  void aSkippedRollbackUndoesNoLapseOfAnExpiredVersion() throws IOException {
    assertWinnerAfter("good backup leave return send skipped-rollback clean other", "lower");
  }

  @Test
  @ExpectedToFail(value = "it looks like a new lapse", withExceptions = AssertionError.class)
  void aSkippedRollbackRestoresNoLapseThoughADeploymentFollows() throws IOException {
    assertWinnerAfter("backup leave return good higher skipped-rollback return", "higher");
  }

  private void assertWinnerAfter(String steps, String winner) throws IOException {
    long good = 0;
    for (String step :
        (steps.contains("take-over") ? steps : steps + " take-over").split(" ", -1)) {
      switch (step) {
        case "backup" ->
            site.store.copyTo(
                new LocalStorage(folder.resolve("backup")),
                copy -> {},
                new RepartitionedCopy(3, 2, Optional.empty()));
        case "good" -> good = site.store.head().number();
        case "leave" -> site.deploy(ROW);
        case "return" -> site.deployOrdered(ROW, "at");
        case "rollback" -> site.store.rollBack("undo", good, true);
        case "skipped-rollback" -> {
          site.store.rollBack(step, good, true);
          skipped = Set.of(step);
        }
        case "higher" -> send(step, 15);
        case "clean" -> site.store.clean(1);
        case "catch-up" -> catchUp();
        case "take-over" -> replay();
        default -> {
          send(step, "{'id':2,'deleted':true,'at':1}");
          skipped = step.equals("skip") ? Set.of(step) : skipped;
        }
      }
      if (!step.equals("take-over")) {
        site.run();
      }
    }
    send("lower", 10);

    site.run();
    assertPublishes(winner);
  }

  private void catchUp() {
    try (Store backup = Store.open(new LocalStorage(folder.resolve("backup")))) {
      new Restore(backup, place + "-restored").catchUpFrom(site.store, options());
    }
  }

  private void leaveTheJobAndReturn() throws IOException {
    String first = site.store.head().job();
    Path jar = folder.resolve("mine.jar");
    byte[] code = Files.readAllBytes(jar);
    site.deploy(ROW);
    Jobs.deploy(site.store, "Mine", List.of(Files.write(jar, code)), Map.of("deployment", "1"));
    site.build(() -> {});
    assertThat(site.store.head().job()).isEqualTo(first);
  }

  private Restore.Options options() {
    return new Restore.Options(
        id -> Optional.of(folder.resolve(id + ".jsonl").toString()), skipped);
  }

  private void changeTheOrderTwice() throws IOException {
    send("second", 30);
    site.run();
    site.deploy(ROW);
    site.deployOrdered(ROW, "at");
  }

  private void send(String id, int at) throws IOException {
    send(id, "{'id':1,'v':'%s','at':%d}".formatted(id, at));
  }

  private void send(String id, String line) throws IOException {
    Files.write(folder.resolve(id + ".jsonl"), ChangingStore.bytesOf(line));
    site.submit(Submission.fresh().withId(id), line);
  }

  private void backUp() {
    site.store.copyTo(new LocalStorage(folder.resolve("backup")));
  }

  private void replay() throws IOException {
    replayWithout("input");
  }

  private void replayWithout(String lost) throws IOException {
    try (Stream<Path> files = Files.walk(place.resolve(lost))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.writeString(file, "damaged");
      }
    }
    site.close();
    Path damaged = place;
    place = Path.of(place + "-restored");
    try (Store backup = Store.open(new LocalStorage(folder.resolve("backup")));
        Store old = Store.open(new LocalStorage(damaged))) {
      assertThat(new Takeover(new Restore(backup, place.toString()), old, options()).run())
          .isEqualTo(Restore.Method.REPLAY);
    }
    site = new ChangingStore(folder, Store.open(new LocalStorage(place)));
  }

  private void assertPublishes(String id) {
    site.run();
    assertThat(site.table()).containsExactly("{'id':1,'v':'%s'}".formatted(id));
  }
}
