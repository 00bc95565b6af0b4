package dev.deltaforge.testkit.engine;

import static dev.deltaforge.testkit.engine.Scoring.note;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.deploy.Cutover;
import dev.deltaforge.lifecycle.quarantine.AutoQuarantine;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Limits;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.faults.Crash;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.FaultyStorage;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A run that is too large goes in slices, which no reader sees and which outlast its process. */
class SlicedRunsTest {
  private static final int NOTES = 60;
  private static final Job COUNTS =
      pipeline ->
          pipeline.output(
              "counts",
              Scoring.words(pipeline)
                  .filter(BoundedRunsTest::isSound)
                  .groupBy(String.class, Scoring.Word::word)
                  .reduce("count", Reducers.count())
                  .map(Count.class, Count::new),
              "word");

  @TempDir Path folder;
  private Path home;
  private Store store;
  private JobDriver driver;
  private int slices;
  private UnaryOperator<Runner> sharding = same -> same;
  private Runnable beforeSlice = () -> {};

  /** The job fails unless the two notes that say "pair" count together. */
  record Count(String word, long count) {
    Count {
      if (word.equals("pair") && count != 2) {
        throw new IllegalStateException("half a pair");
      }
    }
  }

  enum Work {
    BUILD,
    BATCH,
    SNAPSHOT,
    REBUILD
  }

  /** Ends a run as the death of its process would, but for the closing of what it has open. */
  private static final class Killed extends Error {
    private static final long serialVersionUID = 1;
  }

  @BeforeEach
  void start() {
    home = Drivers.slicedAt(200, folder);
    store = Drivers.newStore(home, 16);
    driver = new JobDriver(COUNTS, store, runnerOf(store));
    driver.sendFilesOf(4);
  }

  @AfterEach
  void close() {
    driver.close();
  }

  @ParameterizedTest
  @EnumSource
  void processesThatEachLiveForOneSliceFinishTheWork(Work work) throws IOException {
    if (work != Work.BUILD) {
      driver.submit("notes", notes("old", NOTES + 9));
      driver.run();
    }
    switch (work) {
      case BUILD, BATCH -> driver.submit("notes", notes("new", NOTES));
      case SNAPSHOT -> driver.submitSnapshot("notes", notes("new", NOTES));
      case REBUILD -> {}
    }
    long head = store.head().number();

    RunReport report = inManyLives(() -> driver.run(work == Work.REBUILD ? Mode.FULL : Mode.AUTO));

    assertThat(report.version()).isEqualTo(head + 1);
    assertThat(report.changedRecords())
        .isEqualTo(List.of(NOTES, NOTES, NOTES + 9, 0).get(work.ordinal()).longValue());
    assertExactAndTidy();
  }

  @Test
  void aDeploymentsBuildGoesOnInAnotherProcessWhileTheOldJobPublishes() throws IOException {
    driver.submit("notes", notes("old", NOTES));
    driver.run();
    JobCode next = JobCode.of("next", COUNTS);
    Runnable cutOver =
        () -> {
          try (Runner runner = runnerOf(store)) {
            new Cutover(store, driver.engine(), runner, runner)
                .to(
                    new Cutover.Request(next, Mode.FULL, false, () -> {}, () -> 0, held -> false),
                    Progress.IGNORED);
          }
        };
    killAfter(3, cutOver);
    driver.submit("notes", List.of(note(1, "meanwhile")));
    driver.run();
    store.clean(1);

    slices = 0;
    cutOver.run();

    // Three slices were done before, and catching up took two workflows.
    assertThat(store.head().report().get("reason").asText())
        .contains("in " + (slices + 1) + " slices; removed data was NOT erased");
    assertThat(store.head().job()).isEqualTo("next");
    assertExactAndTidy();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResumedBuildKeepsItsSlicesThoughTheBatchesAreGone(boolean beganWithBatch)
      throws IOException {
    driver.submit("notes", notes("old", NOTES));
    driver.run();
    if (beganWithBatch) {
      driver.submit("notes", List.of(note(2, "before")));
    }
    killAfter(4, this::cutOverWithPending);
    driver.submit("notes", List.of(note(1, "meanwhile")));
    driver.run();
    store.clean(1);

    slices = 0;
    cutOverWithPending();

    // Four slices were done before, and catching up took two workflows. Erasing a record takes one.
    assertThat(store.head().report().get("reason").asText())
        .contains(
            "in " + (slices + (beganWithBatch ? 1 : 2)) + " slices; removed data was NOT erased");
    assertExactAndTidy();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResumedBuildDoesNotFailOnARecordThatIsInQuarantine(boolean cameFirst) {
    driver.submit("notes", notes("old", NOTES));
    driver.run();
    Runnable poison = () -> driver.submit("notes", List.of(note(NOTES, "poison")));
    if (cameFirst) {
      poison.run();
    }
    killAfter(1, this::cutOverWithPending);
    poison.run();
    try (Runner runner = runnerOf(store)) {
      Lifecycle.engine(store, runner, new PoisonPolicy(9)).run(driver.job(), Mode.INCREMENTAL);
    }

    cutOverWithPending();

    assertThat(store.head().job()).isEqualTo("next");
    assertThat(driver.rows("counts", Count.class)).contains(new Count("old", NOTES));
  }

  private void cutOverWithPending() {
    var request =
        new Cutover.Request(
            JobCode.of("next", COUNTS), Mode.FULL, true, () -> {}, () -> 0, held -> false);
    try (Runner runner = runnerOf(store)) {
      new Cutover(store, driver.engine(), runner, runner).to(request, Progress.IGNORED);
    }
  }

  @Test
  void aDeploymentsBuildThatFillsTheDiskLeavesNoSlices() throws IOException {
    driver.submit("notes", notes("old", NOTES));
    driver.run();
    slices = 0;
    beforeSlice =
        () -> {
          if (slices == 3) {
            throw new DiskFullException("No room.", null);
          }
        };
    var request =
        new Cutover.Request(
            JobCode.of("next", COUNTS), Mode.FULL, false, () -> {}, () -> 0, held -> false);
    try (Runner runner = runnerOf(store)) {
      Cutover cutover = new Cutover(store, driver.engine(), runner, runner);
      assertThatThrownBy(() -> cutover.to(request, Progress.IGNORED))
          .isInstanceOf(DiskFullException.class);
    }

    driver.submit("notes", List.of(note(1, "later")));
    driver.run();
    assertExactAndTidy();
  }

  @Test
  void aBuildThatFillsTheDiskFreesItAtOnceThoughTheOldJobHasPublished() throws IOException {
    driver.submit("notes", notes("old", NOTES));
    driver.run();
    List<Path> published = files();
    killAfter(3, this::cutOverWithPending);
    List<Path> ofTheBuild = new ArrayList<>(files());
    ofTheBuild.removeAll(published);
    driver.submit("notes", List.of(note(1, "meanwhile")));
    driver.run();
    beforeSlice =
        () -> {
          throw new DiskFullException("No room.", null);
        };

    assertThatThrownBy(this::cutOverWithPending).isInstanceOf(DiskFullException.class);

    assertThat(ofTheBuild).isNotEmpty().allMatch(file -> file.toFile().length() == 0);
  }

  @Test
  void aRollbackGoesOnFromItsLastSliceToo() throws IOException {
    for (String word : List.of("old", "new")) {
      driver.submit("notes", notes(word, NOTES));
      driver.run();
    }
    driver.rollBack(1);
    // Each life's first workflow writes the difference, as one part for each shard.
    sharding = threads -> new ShardsBySize(threads, bytes -> 5);
    killAfter(0, driver::run);
    int lives = 0;
    while (store.head().number() == 2) {
      assertThat(++lives).isLessThan(20);
      Throwable end = live(2, driver::run);
      assertThat(end == null || end instanceof Killed).as("%s", end).isTrue();
    }

    assertThat(lives).isGreaterThan(1);
    assertExactAndTidy();
  }

  @Test
  void aBuildThatHasBegunToMapTakesInALaterBatch() throws IOException {
    driver.submit("notes", notes("old", NOTES));
    driver.run();
    killAfter(3, () -> driver.run(Mode.FULL));
    driver.submit("notes", List.of(note(1, "late"), Scoring.gone(2)));

    // Three slices were done before, and erasing the deleted record took a workflow.
    assertThat(driver.run(Mode.FULL).reason()).endsWith("in " + (slices + 2) + " slices");
    assertExactAndTidy();
  }

  @Test
  void aRivalThatJoinsAndWinsLosesNoFileToTheLoser() throws IOException {
    driver.submit("notes", notes("new", NOTES));
    beforeSlice =
        () -> {
          if (slices == 3) {
            try (Store other = reopened();
                Runner runner = new ThreadRunner(other.storage(), 1)) {
              Lifecycle.engine(other, runner).run(driver.job(), Mode.AUTO);
            }
          }
        };

    assertThat(driver.run().mode()).isEqualTo(Mode.NONE);
    assertExactAndTidy();
  }

  @ParameterizedTest
  @EnumSource(names = {"FULL", "INCREMENTAL"})
  void aJobNeedPassOnlyOnTheWholeBatch(Mode mode) throws IOException {
    driver.submit("notes", List.of(note(0, "first")));
    driver.run();
    List<Change> batch = new ArrayList<>(List.of(note(100, "poison"), note(101, "pair")));
    batch.addAll(notes("new", NOTES));
    batch.addAll(List.of(note(100, "cured"), note(102, "pair")));
    driver.submit("notes", batch);

    driver.run(mode);
    assertExactAndTidy();
  }

  enum Remedy {
    REPLACED,
    LEFT_OUT_OF_A_SNAPSHOT,
    QUARANTINED,
    QUARANTINED_MIDWAY
  }

  @ParameterizedTest
  @EnumSource
  void aPoisonRecordWaitsForItsRemedyWhileTheSlicesGoOn(Remedy remedy) {
    driver.submit("notes", List.of(note(100, "first")));
    driver.run();
    driver.submit("notes", List.of(note(100, "poison")));
    List<Change> repeating = new ArrayList<>(notes("new", NOTES));
    repeating.add(NOTES / 2, note(100, "poison"));
    driver.submit("notes", repeating);
    Runnable run = () -> driver.run(Mode.INCREMENTAL);
    var failure = (PoisonRecordException) catchThrowable(run::run);
    switch (remedy) {
      case REPLACED -> driver.submit("notes", List.of(note(100, "cured")));
      case LEFT_OUT_OF_A_SNAPSHOT -> driver.submitSnapshot("notes", notes("new", NOTES));
      case QUARANTINED, QUARANTINED_MIDWAY -> {
        try (Upload upload = store.upload()) {
          upload.accept(AutoQuarantine.quarantineOf(failure.records().get(0), "quarantine-"));
        }
      }
    }
    if (remedy == Remedy.QUARANTINED_MIDWAY) {
      driver.submit("notes", notes("newer", NOTES));
    }
    killAfter(3, run);

    // One slice was saved. One workflow now fails, on the first batch alone.
    assertThat(driver.run(Mode.INCREMENTAL).reason()).endsWith("in " + slices + " slices");
    assertThat(slices).isGreaterThan(3);
    assertThat(SetNames.quarantinedIn(store.state(2), driver.job().graph()))
        .isEqualTo(remedy.name().startsWith("QUARANTINED") ? 1 : 0);
    assertThat(SetNames.recordsIn(store.state(2)))
        .isEqualTo(remedy == Remedy.REPLACED ? NOTES + 1 : NOTES);
    assertThat(driver.engine().verify(driver.job(), 2).ok()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void aBuildGoesOnPastThePoisonThatItQuarantines(int poisoned) throws IOException {
    AtomicInteger mapped = new AtomicInteger();
    Job job =
        pipeline ->
            pipeline.output(
                "words",
                Scoring.words(pipeline)
                    .filter(it -> mapped.incrementAndGet() > 0 && BoundedRunsTest.isSound(it)),
                "note");
    driver.close();
    home = Drivers.slicedAt(1000, folder);
    store = Drivers.newStore(home, 4);
    driver = new JobDriver(job, store, runnerOf(store));
    List<Change> batch = new ArrayList<>(notes("new", 1000));
    for (int id = 1; id <= poisoned; id++) {
      batch.set(40 * id, note(40 * id, "poison"));
    }
    driver.submit("notes", batch);

    try (Runner runner = runnerOf(store)) {
      RunReport report =
          Lifecycle.engine(store, runner, new PoisonPolicy(100)).run(driver.job(), Mode.FULL);
      assertThat(report.reason()).endsWith(" slices");
      assertThat(report.quarantinedRecords()).isEqualTo(poisoned);
    }

    int byTheBuild = mapped.getAndSet(0);
    assertThat(driver.engine().verify(driver.job(), 1).ok()).isTrue();
    assertThat(byTheBuild).isLessThan(mapped.get() * (poisoned == 1 ? 3 : 5) / 2);
  }

  @Test
  void aRunThatTheJobFailsLeavesNoSlices() throws IOException {
    List<Change> batch = new ArrayList<>(notes("new", NOTES));
    batch.add(note(100, "poison"));
    driver.submit("notes", batch);

    assertThatThrownBy(driver::run).isInstanceOf(PoisonRecordException.class);
    assertThat(files()).allMatch(file -> file.toFile().length() == 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"input/.*/checkpoint-.*", "input/.*seg", "state/.*seg"})
  void slicesThatHaveLostAFileAreMadeAgain(String lost) throws IOException {
    driver.submit("notes", List.of(note(0, "first")));
    driver.run();
    List<Path> published = files();
    driver.submit("notes", notes("new", NOTES));
    killAfter(3, driver::run);
    for (Path file : files()) {
      if (!published.contains(file) && file.toString().matches(".*/" + lost)) {
        Files.delete(file);
        if (lost.contains("checkpoint")) {
          Files.write(file, new byte[100]);
        }
      }
    }

    assertThat(driver.run().mode()).isEqualTo(Mode.INCREMENTAL);
    assertExactAndTidy();
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void slicesOutlastALossOfPowerAtAnyStep(long seed) {
    Random random = new Random(seed);
    Disk disk = new Disk(seed);
    Store.create(disk.connect(), 16).close();
    Limits limits = store.limits();
    for (Mode mode : List.of(Mode.AUTO, Mode.INCREMENTAL, Mode.FULL)) {
      store = Store.open(disk.connect(), limits);
      driver.restart(store, new ThreadRunner(store.storage(), 1));
      driver.submitSnapshot("notes", notes(mode.name(), NOTES));
      long head = store.head().number();
      int lives = 0;
      while (store.head().number() == head) {
        assertThat(++lives).isLessThan(200);
        ((FaultyStorage) store.storage()).faults().crashAt(random.nextInt(150 + 20 * lives));
        Throwable end = catchThrowable(() -> driver.run(mode));
        assertThat(end == null || end instanceof Crash).as("%s", end).isTrue();
        disk.losePower();
        store = Store.open(disk.connect(), limits);
        driver.restart(store, new ThreadRunner(store.storage(), 1));
      }
      assertThat(lives).isGreaterThan(1);
      store.clean(1);
      driver.checkAgainstRerun();
    }
  }

  /** Repeats the work in new processes, each of which is killed as it begins its second slice. */
  private RunReport inManyLives(Supplier<RunReport> work) {
    AtomicReference<RunReport> report = new AtomicReference<>();
    long head = store.head().number();
    int lives = 0;
    while (report.get() == null) {
      assertThat(store.head().number()).isEqualTo(head);
      assertThat(++lives).isLessThan(100);
      Throwable end = live(1, () -> report.set(work.get()));
      assertThat(end == null || end instanceof Killed).as("%s", end).isTrue();
    }
    assertThat(lives).isGreaterThan(3);
    assertThat(report.get().reason()).endsWith("in " + lives + " slices");
    return report.get();
  }

  private void killAfter(int done, Runnable work) {
    assertThat(live(done, work)).isInstanceOf(Killed.class);
  }

  private Throwable live(int mostSlices, Runnable work) {
    slices = 0;
    beforeSlice =
        () -> {
          if (slices > mostSlices) {
            throw new Killed();
          }
        };
    Throwable end = catchThrowable(work::run);
    beforeSlice = () -> {};
    slices = 0;
    store = reopened();
    driver.restart(store, runnerOf(store));
    return end;
  }

  private Store reopened() {
    return Store.open(new LocalStorage(home.resolve("store")), store.limits());
  }

  /** Nothing is ever overdue for compaction, so that each workflow is a slice. */
  private Runner runnerOf(Store opened) {
    Runner threads =
        new WithThresholds(
            sharding.apply(new ThreadRunner(opened.storage(), 1)), WithThresholds::nothingOverdue);
    return new BeforeEachWorkflow(
        threads,
        () -> {
          slices++;
          beforeSlice.run();
        });
  }

  private void assertExactAndTidy() throws IOException {
    store.clean(1);
    driver.checkAgainstRerun();
    assertThat(files().stream().map(file -> home.resolve("store").relativize(file).toString()))
        .hasSameElementsAs(store.state(store.head().number()).files());
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> all = Files.walk(home)) {
      return all.filter(Files::isRegularFile)
          .filter(file -> file.toString().matches(".*/store/(input|state)/.*"))
          .toList();
    }
  }

  private static List<Change> notes(String word, int count) {
    return IntStream.range(0, count).mapToObj(id -> note(id, word + " of kind" + id % 7)).toList();
  }
}
