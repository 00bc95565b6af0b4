package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("ordered") // Its last check needs what all its methods have reached.
class RandomPipelinesTest {
  /** The kinds of the steps that took rows of a hot key in an incremental run. */
  private static final Set<String> SKEWED_KINDS = ConcurrentHashMap.newKeySet();

  static LongStream seeds() {
    return Drivers.withSemiJoinsAnywhere(Drivers.seedsOfBothSigns(80), 16);
  }

  @AfterAll
  static void theSeedsTakeEveryKindOfSkewPath() {
    if (Drivers.seeds(80).count() >= 80) {
      assertThat(SKEWED_KINDS)
          .containsExactlyInAnyOrder("join", "semi_join", "ordered", "mergeable", "invertible");
    }
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void everyVersionEqualsAPlainRerun(long seed, @TempDir Path folder) {
    Random random = new Random(~seed);
    checkEveryVersion(Drivers.anyShape(new RandomJob(seed), folder, random, same -> same), random);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void soDoesEveryVersionWhateverThresholdsItCrosses(long seed, @TempDir Path folder) {
    Random random = new Random(~seed);
    checkEveryVersion(Drivers.anyThresholds(new RandomTotals(seed), folder, random), random);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void soDoesEveryVersionOfTheComposedSteps(long seed, @TempDir Path folder) {
    Random random = new Random(~seed);
    checkEveryVersion(Drivers.anyThresholds(new RandomAggregates(seed), folder, random), random);
  }

  @Test
  void soDoesEveryVersionWhoseRowsTravelInListsAndAreRankedOnBytes(@TempDir Path folder) {
    AtomicBoolean sentLists = new AtomicBoolean();
    List<String> reasons = new ArrayList<>();
    for (long seed = 0; seed < 6; seed++) {
      Random random = new Random(~seed);
      JobDriver driver =
          withLists(
              seed,
              folder.resolve("" + seed),
              random,
              () -> {
                sentLists.set(true);
                return true;
              });
      driver.engine().explain(driver.job()).rules().forEach(rule -> reasons.add(rule.reason()));
      checkEveryVersion(driver, random);
    }
    assertThat(sentLists).isTrue();
    assertThat(reasons).anyMatch(reason -> reason.contains("without being decoded"));
    assertThat(reasons)
        .anyMatch(reason -> reason.startsWith("The table 'shared_tagged' has the key"))
        .anyMatch(reason -> reason.contains("the values of 'shared ids'"));
  }

  @Test
  void theAuditNoticesLostLists(@TempDir Path folder) {
    Random random = new Random(0);

    assertThatThrownBy(() -> checkEveryVersion(withLists(1, folder, random, () -> false), random))
        .hasMessageContaining("The audit refused the run");
  }

  /** Each block of lists is delivered only if {@code delivers} says so. */
  private static JobDriver withLists(
      long seed, Path folder, Random random, BooleanSupplier delivers) {
    var interceptor =
        new InterceptingRunner.Interceptor() {
          @Override
          public <R extends Serializable> R attempt(int stage, Task<R> task, TaskContext context) {
            List<ShuffleBlock> inbox = new ArrayList<>(context.inbox());
            inbox.removeIf(block -> holdsLists(block) && !delivers.getAsBoolean());
            return task.run(new InterceptingRunner.Context(context, inbox, true));
          }
        };
    return Drivers.anyShape(
        new RandomTotals(seed),
        folder,
        random,
        runner ->
            new WithThresholds(
                new InterceptingRunner(runner, interceptor), new AnyThresholds(seed)));
  }

  /** A block starts with its channel, whose highest bit marks lists. */
  private static boolean holdsLists(ShuffleBlock block) {
    byte[] first = new byte[1];
    block.read(0, first, 0, 1);
    return first[0] == Byte.MIN_VALUE;
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("fewSeeds")
  void soDoesEveryVersionOfSumsThatWereLoadedInBulk(long seed, @TempDir Path folder) {
    Random random = new Random(~seed * 0x9E3779B97F4A7C15L);
    boolean isUsual = seed % 2 == 0;
    try (JobDriver driver =
        isUsual
            ? Drivers.anyShape(new RandomSums(), folder, random, same -> same)
            : Drivers.anyThresholds(new RandomSums(), folder, random)) {
      for (int version = 1; version <= 4; version++) {
        for (int batches = 1 + random.nextInt(3); batches > 0; batches--) {
          List<Change> changes = new ArrayList<>();
          while (changes.size() < 100) {
            RandomSums.Term term = RandomSums.anyTerm(random);
            changes.add(random.nextInt(4) == 0 ? Change.delete(term) : Change.upsert(term));
          }
          driver.submit("terms", changes);
        }
        RunReport report = driver.run(Mode.INCREMENTAL);

        driver.checkAgainstRerun();
        if (version == 1) {
          assertThat(report.changedRecords()).isEqualTo(report.records());
        }
        if (isUsual) {
          boolean comparedKeys =
              report.stages().stream()
                  .flatMap(stage -> stage.steps().stream())
                  .anyMatch(step -> step.name().equals("scan terms") && step.rowsOut() > 0);
          assertThat(comparedKeys).isEqualTo(version > 1);
        }
      }
    }
  }

  static LongStream fewSeeds() {
    return Drivers.seeds(12);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("fewSeeds")
  void soDoesEveryVersionThatWasMadeInSlices(long seed, @TempDir Path folder) {
    Random random = new Random(~seed);
    Job job =
        List.of(
                new RandomJob(seed),
                new RandomTotals(seed),
                new RandomAggregates(seed),
                new RandomJob(-seed))
            .get((int) seed % 4);
    checkEveryVersion(Drivers.anyThresholds(job, Drivers.slicedAt(700, folder), random), random);
  }

  /** The other tests' records are too short to compress, and so never travel in their blocks. */
  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("fewSeeds")
  void soDoesEveryVersionWhoseRecordsTravelPacked(long seed, @TempDir Path folder) {
    Random random = new Random(~seed);
    try (JobDriver driver = Drivers.anyThresholds(new RandomJob(seed), folder, random)) {
      for (int version = 1; version <= 6; version++) {
        List<Change> changes = new ArrayList<>();
        while (changes.size() < 200) {
          String tag = "t".repeat(random.nextInt(random.nextInt(8) == 0 ? 30_000 : 300));
          changes.add(Change.upsert(new RandomJob.Item(random.nextInt(120), tag, version)));
        }
        driver.submitSnapshot(RandomJob.INPUTS.get(version % 2), changes);
        if (random.nextBoolean()) {
          submitSome(driver, random);
        }
        driver.run(random.nextInt(4) == 0 ? Mode.FULL : Mode.AUTO);
        driver.checkAgainstRerun();
      }
      assertThat(driver.engine().verify(driver.job(), 6).ok()).isTrue();
    }
  }

  private static void checkEveryVersion(JobDriver driver, Random random) {
    try (driver) {
      RunReport report = null;
      for (int version = 1; version <= 14; version++) {
        submitSome(driver, random);
        Mode mode = version == 1 || random.nextInt(9) == 0 ? Mode.FULL : Mode.INCREMENTAL;

        report = driver.run(mode);

        assertThat(report.mode()).isEqualTo(mode);
        driver.checkAgainstRerun();
        if (mode == Mode.INCREMENTAL) {
          noteSkewedSteps(report);
        }
        if (random.nextBoolean()) {
          driver.engine().prepare(driver.job());
        }
      }
      assertThat(driver.engine().verify(driver.job(), report.version()).ok()).isTrue();
    }
  }

  @Test
  void soDoesEveryVersionWhoseModeWasChosenByASample(@TempDir Path folder) {
    Set<Mode> chosen = EnumSet.noneOf(Mode.class);
    for (long seed = 0; seed < 12; seed++) {
      Random random = new Random(~seed);
      try (JobDriver driver =
          Drivers.anyShape(new RandomJob(seed), folder.resolve("" + seed), random, same -> same)) {
        for (int version = 1; version <= 10; version++) {
          submitSome(driver, random);
          RunReport report = driver.run(Mode.AUTO);
          driver.checkAgainstRerun();
          if (report.reason().contains("by a sample")) {
            chosen.add(report.mode());
          }
        }
      }
    }
    assertThat(chosen).containsExactlyInAnyOrder(Mode.FULL, Mode.INCREMENTAL);
  }

  @Test
  void soDoesEveryVersionWhoseRunStartedAgain(@TempDir Path folder) {
    Set<Mode> afterRestarts = EnumSet.noneOf(Mode.class);
    for (long seed : Drivers.seeds(16).toArray()) {
      Random random = new Random(~seed);
      Job job = seed % 2 == 0 ? new RandomJob(seed) : new RandomTotals(seed);
      try (JobDriver driver = Drivers.anyRestarts(job, folder.resolve("" + seed), random)) {
        for (int version = 1; version <= 12; version++) {
          submitSome(driver, random);
          RunReport report = driver.run(random.nextBoolean() ? Mode.AUTO : Mode.INCREMENTAL);
          assertThatCode(driver::checkAgainstRerun).as("-Dseed=" + seed).doesNotThrowAnyException();
          if (report.reason().contains("fans out")) {
            afterRestarts.add(report.mode());
          }
          if (random.nextBoolean()) {
            driver.engine().prepare(driver.job());
          }
        }
        assertThat(driver.engine().verify(driver.job(), 12).ok()).isTrue();
      }
    }
    if (Drivers.seeds(16).count() >= 16) {
      // No seed settles whether one turns full, so RestartedPipelinesTest forces that case.
      assertThat(afterRestarts).contains(Mode.INCREMENTAL);
    }
  }

  private static void noteSkewedSteps(RunReport report) {
    report.stages().stream()
        .flatMap(stage -> stage.steps().stream())
        .filter(step -> step.name().endsWith("(hot keys)") && step.rowsIn() > 0)
        .forEach(step -> SKEWED_KINDS.add(step.kind()));
  }

  /** Builds a job of the random inputs, and compares nine incremental versions with a rerun. */
  static void checkTenVersions(Job job, long seed, Path folder, Predicate<Random> compacts) {
    Random random = new Random(~seed);
    try (JobDriver driver = Drivers.anyShape(job, folder, random, same -> same)) {
      for (int version = 1; version <= 10; version++) {
        submitSome(driver, random);
        Mode mode = version == 1 ? Mode.FULL : Mode.INCREMENTAL;
        assertThat(driver.run(mode).mode()).isEqualTo(mode);
        driver.checkAgainstRerun();
        if (compacts.test(random)) {
          driver.engine().prepare(driver.job());
        }
      }
      assertThat(driver.engine().verify(driver.job(), 10).ok()).isTrue();
    }
  }

  static void submitSome(JobDriver driver, Random random) {
    for (int batches = 1 + random.nextInt(3); batches > 0; batches--) {
      String input = RandomJob.INPUTS.get(random.nextInt(2));
      if (random.nextInt(12) == 0) {
        driver.submitSnapshot(input, RandomJob.anyChanges(random, 150));
      } else {
        driver.submit(input, RandomJob.anyChanges(random, random.nextBoolean() ? 6 : 200));
      }
    }
  }
}
