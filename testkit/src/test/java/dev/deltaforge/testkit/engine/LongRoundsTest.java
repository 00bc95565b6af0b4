package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.BackgroundCompactionTest.Copies;
import dev.deltaforge.testkit.engine.BackgroundCompactionTest.Note;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A server without pauses, whose overdue compactions are far larger than its runs. */
@Timeout(120)
class LongRoundsTest {
  private static final int NOTES = 40_000;
  private static final Thresholds.Compaction SIZES =
      new Thresholds.Compaction(16 << 20, 6, 20, 32 << 20, 2 << 20, 0.7, 0.1, 0.5);

  private final Random random = new Random(1);
  private final CompletableFuture<Void> mayEnd = new CompletableFuture<>();
  private final CompletableFuture<Void> hasWritten = new CompletableFuture<>();
  @TempDir Path folder;
  private Store store;
  private JobDriver driver;
  private long loadedBytes;

  @BeforeEach
  void deleteNineTenths() {
    store = Store.create(new LocalStorage(folder), 1);
    driver = driverOf(store);
    driver.submit("notes", notes(NOTES));
    driver.run();
    loadedBytes = tableBytes();
    driver.submitSnapshot("notes", notes(NOTES / 10));
    driver.run(Mode.INCREMENTAL);
  }

  @AfterEach
  void stop() throws InterruptedException {
    endRound();
    driver.close();
  }

  @Test
  void runsGoOnBesideALongRoundAndTheVersionThatItAimsAtTakesItsResult() throws Exception {
    long aim = startRound();
    tick();
    endRound();

    tickUntil(aim - 1);
    assertThat(tableBytes()).isGreaterThan(loadedBytes);
    tick();

    assertThat(tableBytes()).isLessThan(loadedBytes / 4);
    assertExact();
  }

  @Test
  void aRoundThatIsLateIsDroppedAndTheNextAimsFurther() {
    long aim = startRound();
    long distance = aim - store.head().number();

    tickUntil(aim);

    assertThat(tableBytes()).isGreaterThan(loadedBytes);
    assertThat(awaitAim() - store.head().number()).isGreaterThan(distance * 3 / 2);
    assertExact();
  }

  @Test
  void aResultThatAnotherProcessHasDeletedIsNotPublished() throws Exception {
    long aim = startRound();
    endRound();
    tickUntil(aim - 1);

    Store.open(new LocalStorage(folder)).openDrafts().abandonAll();
    tick();

    assertThat(tableBytes()).isGreaterThan(loadedBytes);
    assertExact();
  }

  @Test
  void aResultIsNotPublishedOnceAnotherProcessHasCompactedItsSegments() throws Exception {
    long aim = startRound();
    endRound();
    try (JobDriver other =
        new JobDriver(new Copies(), store, new ThreadRunner(store.storage(), 1))) {
      other.engine().prepare(other.job());
      other.submit("notes", notes(1));
      other.run(Mode.INCREMENTAL);
    }

    tickUntil(aim);

    assertThat(driver.engine().verify(driver.job(), aim).ok()).isTrue();
  }

  @Test
  void anErasingRunDeletesWhatAKilledServerWroteForALaterVersion() throws Exception {
    assertErasedBy(Store.open(new LocalStorage(folder)));
  }

  @Test
  void anErasingRunDeletesWhatItsOwnServerWroteInAnEarlierTerm() throws Exception {
    assertErasedBy(store);
  }

  @Test
  void aRoundThatOutlastsAnotherProcessesErasingRunKeepsNothing() throws Exception {
    startRound();
    try (JobDriver other =
        new JobDriver(new Copies(), store, new ThreadRunner(store.storage(), 1))) {
      other.run(Mode.FULL);
    }
    // As a task of the round does that was still at work on the kept input.
    store.storage().putIfAbsent(foldersAhead().get(0) + "/late.seg", new byte[1]);

    endRound();

    assertThat(foldersAhead()).flatMap(store.storage()::list).noneMatch(it -> it.endsWith(".seg"));
  }

  @Test
  void anEngineThatIsGivenUpKeepsNoRound() throws Exception {
    startRound();
    endRound();

    driver.engine().dropLongRound();

    assertThat(foldersAhead()).flatMap(store.storage()::list).noneMatch(it -> it.endsWith(".seg"));
  }

  private void assertErasedBy(Store ofNextEngine) throws InterruptedException {
    long aim = startRound();
    endRound();

    try (JobDriver next = driverOf(ofNextEngine)) {
      next.run(Mode.FULL);
    }

    assertThat(foldersAhead())
        .allMatch(it -> Folders.numberIn(it) == aim)
        .flatMap(store.storage()::list)
        .noneMatch(file -> file.endsWith(".seg"));
  }

  /** Returns the version that it aims at. Its first task has written its files, and is held. */
  private long startRound() {
    tick();
    hasWritten.join();
    return awaitAim();
  }

  private long awaitAim() {
    while (foldersAhead().isEmpty()) {
      Thread.onSpinWait();
    }
    return Folders.numberIn(foldersAhead().get(0));
  }

  private void endRound() throws InterruptedException {
    mayEnd.complete(null);
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().equals("compaction")) {
        thread.join();
      }
    }
  }

  private List<String> foldersAhead() {
    return Stream.of(Folders.INPUT, Folders.STATE)
        .flatMap(top -> store.storage().list(top).stream().map(name -> top + "/" + name))
        .filter(it -> Folders.numberIn(it) > store.head().number())
        .toList();
  }

  private JobDriver driverOf(Store own) {
    Runner threads = new InterceptingRunner(new ThreadRunner(own.storage(), 4), this::attempt);
    JobDriver made =
        new JobDriver(
            new Copies(),
            own,
            new WithThresholds(threads, () -> WithThresholds.of(SIZES, Thresholds.Blobs.DEFAULT)));
    made.engine().compactBesideRuns();
    return made;
  }

  private <R extends Serializable> R attempt(int stage, Task<R> task, TaskContext context) {
    R result = task.run(context);
    if (task.getClass().getSimpleName().equals("CompactionTask")
        && !task.holdsUpARun()
        && hasWritten.complete(null)) {
      mayEnd.join();
    }
    return result;
  }

  private void tickUntil(long version) {
    while (store.head().number() < version) {
      tick();
    }
  }

  private void tick() {
    driver.submit("notes", notes(1));
    driver.run(Mode.INCREMENTAL);
    store.clean(1);
  }

  private void assertExact() {
    driver.checkAgainstRerun();
    assertThat(driver.engine().verify(driver.job(), store.head().number()).ok()).isTrue();
  }

  private long tableBytes() {
    return store.state(store.head().number()).bytesOf(Table.setOf("copies"));
  }

  private List<Change> notes(int count) {
    return IntStream.range(0, count)
        .mapToObj(id -> Change.upsert(new Note(id, random.nextLong() + " " + random.nextLong())))
        .toList();
  }
}
