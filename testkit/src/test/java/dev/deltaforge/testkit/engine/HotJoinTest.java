package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Groups;
import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.protocol.Explanation;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.zset.BlockCache;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class HotJoinTest {
  /** So little that two dozen rows make a key hot. */
  private static final long TASK_MEMORY = 6 << 10;

  @TempDir Path folder;

  record Row(long id, String key) {}

  record Both(long left, long right) {}

  record Joins() implements Job {
    @Override
    public void define(Pipeline pipeline) {
      Groups<String, Row> left = side(pipeline, "left");
      Groups<String, Row> right = side(pipeline, "right");
      pipeline.output(
          "inner", left.join("inner", right, Both.class, (l, r) -> new Both(l.id, r.id)), "left");
      pipeline.output(
          "lefts",
          left.leftJoin("lefts", right, Both.class, (l, r) -> both(Optional.of(l), r)),
          "left");
      pipeline.output("outer", left.outerJoin("outer", right, Both.class, Joins::both), "left");
    }

    /** Neighbouring records make equal rows, so weights above one occur. */
    private static Groups<String, Row> side(Pipeline pipeline, String input) {
      return pipeline
          .input(Input.of(input, Row.class, "id"))
          .map(Row.class, row -> new Row(row.id - row.id % 5 / 4, row.key))
          .groupBy(String.class, Row::key);
    }

    private static Both both(Optional<Row> left, Optional<Row> right) {
      return new Both(left.map(Row::id).orElse(-1L), right.map(Row::id).orElse(-1L));
    }
  }

  static LongStream seeds() {
    return Drivers.seeds(8);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void joinsAreExactWhileEitherSideOrBothSwellAndVanish(long seed) {
    Random random = new Random(~seed);
    int[] sizes = {0, 0, 1, 2, 9, 30, 70};
    try (JobDriver driver = start(new int[] {1, 3, 16, 300}[(int) (seed % 4)], seed)) {
      for (int version = 1; version <= 16; version++) {
        for (String input : List.of("left", "right")) {
          if (input.equals("left") || random.nextBoolean()) {
            driver.submitSnapshot(input, rows(random.nextInt(3), sizes[random.nextInt(7)]));
          }
        }
        publish(driver, version == 1 ? Mode.FULL : Mode.INCREMENTAL);
        driver.engine().prepare(driver.job());
      }
    }
  }

  @Test
  void theFirstBuildSplitsAHotKeyIntoBucketsAndItIsColdOnceItsRowsAreGone() {
    try (JobDriver driver = start(16, 1)) {
      driver.submit("left", rows(0, 2000));
      driver.submit("right", rows(0, 2));
      RunReport build = publish(driver, Mode.FULL);

      assertThat(step(build, "inner").rowsIn()).isLessThan(100);
      // In one place, it would be four passes over 1,600 different rows.
      assertThat(step(build, "inner (hot keys)").dearestKeyRows()).isBetween(1L, 4 * 1600L / 8);
      assertThat(hotKeys(driver)).containsExactlyInAnyOrder("inner", "lefts", "outer");

      driver.submitSnapshot("left", List.of());
      driver.submitSnapshot("right", List.of());
      publish(driver, Mode.INCREMENTAL);
      assertThat(hotKeys(driver)).isEmpty();
    }
  }

  @Test
  void twoStepsMayReadAHotKeysRowsThatCannotBeCopied() {
    Job job =
        pipeline -> {
          Rows<StringBuilder> pairs =
              Joins.side(pipeline, "left")
                  .join(
                      "inner",
                      Joins.side(pipeline, "right"),
                      StringBuilder.class,
                      (left, right) -> new StringBuilder());
          for (String table : List.of("first", "second")) {
            pipeline.output(
                table, pairs.map(Both.class, it -> new Both(it.append('!').length(), 0)), "left");
          }
        };
    Store store = Drivers.newStore(folder, 16);
    Runner runner =
        new ThreadRunner(
            store.storage(), 3, TASK_MEMORY, new BlockCache(BlockCache.defaultBudgetBytes()));
    try (JobDriver driver = new JobDriver(job, store, runner)) {
      driver.submit("left", rows(0, 500));
      driver.submit("right", rows(0, 1));
      driver.run();

      assertThat(hotKeys(driver)).containsExactly("inner");
      assertThat(driver.rows("first", Both.class))
          .hasSize(500)
          .containsOnly(new Both(1, 0))
          .isEqualTo(driver.rows("second", Both.class));
    }
  }

  @Test
  void explainCountsTheRowsOfAHotKeyOnce() {
    Store store = Drivers.newStore(folder, 16);
    Runner runner =
        new ThreadRunner(
            store.storage(), 3, TASK_MEMORY, new BlockCache(BlockCache.defaultBudgetBytes()));
    try (JobDriver driver = new JobDriver(new Joins(), store, runner)) {
      driver.submit("left", rows(0, 500));
      publish(driver, Mode.FULL);

      assertThat(hotKeys(driver)).isNotEmpty();
      Drivers.checkExplainedBytes(driver, store);
    }
  }

  @Test
  void rowsThatGoAreNeverPairedWithRowsThatCome() {
    try (JobDriver driver = JobDriver.of(new Joins())) {
      driver.submit("left", rows(0, 1000));
      publish(driver, Mode.FULL);

      driver.submitSnapshot("left", List.of());
      driver.submit("right", rows(0, 1000));

      assertThat(step(publish(driver, Mode.INCREMENTAL), "inner").dearestKeyRows()).isZero();
    }
  }

  @Test
  void aKeyThatGrewUnnoticedIsSplitIntoBucketsAfterOneCostlyPass() {
    try (JobDriver driver = start(16, 1)) {
      for (int id = 0; id < 42; id += 3) {
        driver.submit("left", rows(id, 3));
        publish(driver, id == 0 ? Mode.FULL : Mode.INCREMENTAL);
      }
      driver.submit("right", rows(0, 1));
      publish(driver, Mode.INCREMENTAL);
      assertThat(hotKeys(driver)).isEmpty();

      driver.submit("right", rows(1, 1));
      publish(driver, Mode.INCREMENTAL);
      assertThat(hotKeys(driver)).hasSize(3);
    }
  }

  @Test
  void aSmallSideThatOutgrowsTheBigOneIsNoLongerCopiedToEveryBucket() {
    try (JobDriver driver = start(16, 1)) {
      driver.submit("left", rows(0, 100));
      driver.submit("right", rows(0, 3));
      publish(driver, Mode.FULL);

      driver.submitSnapshot("left", rows(0, 2));
      driver.submit("right", rows(0, 500));
      RunReport report = publish(driver, Mode.INCREMENTAL);

      assertThat(step(report, "inner (hot keys)").rowsIn()).isBetween(400L, 800L);
    }
  }

  @Test
  void aSideOfOneRowIsTheSmallOneHoweverOftenThatIsRepeated() {
    Job job =
        pipeline ->
            pipeline.output(
                "inner",
                pipeline
                    .input(Input.of("left", Row.class, "id"))
                    .map(Row.class, row -> new Row(0, row.key))
                    .groupBy(String.class, Row::key)
                    .join(
                        "inner",
                        pipeline
                            .input(Input.of("right", Row.class, "id"))
                            .groupBy(String.class, Row::key),
                        Long.class,
                        (l, r) -> r.id)
                    .groupBy(Long.class, id -> id)
                    .totals("totals", Both.class),
                "left");
    Store store = Drivers.newStore(folder, 16);
    try (JobDriver driver =
        new JobDriver(
            job,
            store,
            new ThreadRunner(
                store.storage(),
                1,
                TASK_MEMORY,
                new BlockCache(BlockCache.defaultBudgetBytes())))) {
      driver.submit("left", rows(0, 300));
      driver.submit("right", rows(0, 200));
      assertThat(step(publish(driver, Mode.FULL), "inner (hot keys)").rowsIn()).isLessThan(400);

      driver.submit("left", rows(300, 600));
      assertThat(step(publish(driver, Mode.INCREMENTAL), "inner (hot keys)").rowsIn())
          .isLessThan(100);
    }
  }

  @Test
  void oneChangedRowOfTheSmallSideIsPairedInManyTasks() {
    Store store = Drivers.newStore(folder, 16);
    Runner runner =
        new ShardsBySize(
            new ThreadRunner(
                store.storage(), 3, TASK_MEMORY, new BlockCache(BlockCache.defaultBudgetBytes())),
            bytes -> 1 + bytes / 2000);
    try (JobDriver driver = new JobDriver(new Joins(), store, runner)) {
      driver.submit("left", rows(0, 2000));
      publish(driver, Mode.FULL);

      driver.submit("right", rows(0, 1));

      assertThat(publish(driver, Mode.INCREMENTAL).stages())
          .filteredOn(stage -> stage.name().contains("inner (hot keys)"))
          .singleElement()
          .satisfies(stage -> assertThat(stage.tasks()).isGreaterThan(4));
    }
  }

  private JobDriver start(int partitions, long seed) {
    Store store = Drivers.newStore(folder, partitions);
    return new JobDriver(
        new Joins(),
        store,
        new AnyShards(
            new ThreadRunner(
                store.storage(), 3, TASK_MEMORY, new BlockCache(BlockCache.defaultBudgetBytes())),
            seed));
  }

  private static RunReport publish(JobDriver driver, Mode mode) {
    RunReport report = driver.run(mode);
    assertThat(report.mode()).isEqualTo(mode);
    driver.checkAgainstRerun();
    return report;
  }

  private static RunReport.StepReport step(RunReport report, String name) {
    return report.stages().stream()
        .flatMap(stage -> stage.steps().stream())
        .filter(step -> step.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  /** Returns the steps that have a hot key. */
  private static List<String> hotKeys(JobDriver driver) {
    return driver.engine().explain(driver.job()).hotKeys().stream()
        .map(Explanation.HotKey::step)
        .toList();
  }

  private static List<Change> rows(int from, int count) {
    return IntStream.range(from, from + count)
        .mapToObj(id -> Change.upsert(new Row(id, "giant")))
        .toList();
  }
}
