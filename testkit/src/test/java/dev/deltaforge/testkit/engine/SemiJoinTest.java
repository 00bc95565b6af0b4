package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Groups;
import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.protocol.Explanation;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.zset.BlockCache;
import java.math.BigDecimal;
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
import org.junit.jupiter.params.provider.ValueSource;

class SemiJoinTest {
  /** So little that two dozen rows make a key hot. */
  private static final long LITTLE_MEMORY = 6 << 10;

  private static final long AMPLE_MEMORY = 32 << 20;
  private static final int PARTITIONS = 16;

  @TempDir Path folder;
  private Store store;

  record Row(long id, String key) {}

  record Price(long id, Optional<BigDecimal> amount) {}

  record Amount(Optional<BigDecimal> value) {}

  record SemiAndAnti() implements Job {
    @Override
    public void define(Pipeline pipeline) {
      // Records 3 and 4 of each five make equal rows, so weights above one occur.
      Groups<String, Row> left =
          pipeline
              .input(Input.of("left", Row.class, "id"))
              .map(Row.class, row -> new Row(row.id - row.id % 5 / 4, row.key))
              .groupBy(String.class, Row::key);
      // The right rows are of a type that has no codec.
      Groups<String, StringBuilder> right =
          pipeline
              .input(Input.of("right", Row.class, "id"))
              .map(StringBuilder.class, row -> new StringBuilder(row.key))
              .groupBy(String.class, StringBuilder::toString);
      pipeline.output("semi", left.semiJoin("semi", right), "id");
      pipeline.output("anti", left.antiJoin("anti", right), "id");
    }
  }

  static LongStream seeds() {
    return Drivers.seeds(12);
  }

  @Test
  void aLeftRowIsKeptAsOftenAsItOccursHoweverManyPartnersItHas() {
    Row twice = new Row(3, "giant");
    Row alone = new Row(10, "other");
    try (JobDriver driver = start(AMPLE_MEMORY)) {
      driver.submit("left", rows(3, 2));
      driver.submit("left", List.of(Change.upsert(alone)));
      driver.submit("right", rows(0, 3));
      publish(driver, Mode.FULL);
      assertThat(driver.rows("semi", Row.class)).containsExactly(twice, twice);
      assertThat(driver.rows("anti", Row.class)).containsExactly(alone);

      driver.submitSnapshot("right", rows(0, 1));
      publish(driver, Mode.INCREMENTAL);
      assertThat(driver.rows("semi", Row.class)).containsExactly(twice, twice);

      driver.submit("right", List.of(Change.upsert(new Row(0, "other"))));
      publish(driver, Mode.INCREMENTAL);
      assertThat(driver.rows("semi", Row.class)).containsExactly(alone);
      assertThat(driver.rows("anti", Row.class)).containsExactlyInAnyOrder(twice, twice);
    }
  }

  @Test
  void decimalKeysMatchByNumberAndAnAbsentKeyMatchesAnother() {
    Job job =
        pipeline ->
            pipeline.output(
                "semi", prices(pipeline, "left").semiJoin("semi", prices(pipeline, "right")), "id");
    Price scaled = new Price(1, Optional.of(new BigDecimal("1.50")));
    Price absent = new Price(2, Optional.empty());
    Price other = new Price(3, Optional.of(BigDecimal.TEN));
    Price partner = new Price(1, Optional.of(new BigDecimal("1.5")));
    try (JobDriver driver = JobDriver.of(job)) {
      driver.submit(
          "left", List.of(Change.upsert(scaled), Change.upsert(absent), Change.upsert(other)));
      driver.submit("right", List.of(Change.upsert(partner), Change.upsert(absent)));
      publish(driver, Mode.FULL);

      assertThat(driver.rows("semi", Price.class)).containsExactlyInAnyOrder(scaled, absent);
    }
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void bothAreExactWhileEitherSideOrBothSwellAndVanish(long seed) {
    Random random = new Random(~seed);
    int[] sizes = {0, 0, 1, 2, 9, 30, 70, 200};
    store = Drivers.newStore(folder, new int[] {1, 3, 16, 300}[(int) (seed % 4)]);
    ThreadRunner threads =
        new ThreadRunner(
            store.storage(), 3, LITTLE_MEMORY, new BlockCache(BlockCache.defaultBudgetBytes()));
    try (JobDriver driver = new JobDriver(new SemiAndAnti(), store, new AnyShards(threads, seed))) {
      for (int version = 1; version <= 16; version++) {
        int changed = random.nextInt(3);
        for (int side = 0; side < 2; side++) {
          if (changed != side) {
            driver.submitSnapshot(
                side == 0 ? "left" : "right", rows(random.nextInt(3), sizes[random.nextInt(8)]));
          }
        }
        publish(driver, version == 1 ? Mode.FULL : Mode.INCREMENTAL);
        driver.engine().prepare(driver.job());
      }
      assertThat(driver.engine().verify(driver.job(), 16).ok()).isTrue();
    }
  }

  @ParameterizedTest(name = "memory={0}")
  @ValueSource(longs = {AMPLE_MEMORY, LITTLE_MEMORY})
  void leftRowsAreReadOnlyWhenTheCountLeavesOrReachesZero(long memory) {
    try (JobDriver driver = start(memory)) {
      driver.submit("left", rows(0, 500));
      driver.submit("right", rows(0, 1));
      publish(driver, Mode.FULL);

      // The right side far outgrows the left, at which an inner join would swap them.
      driver.submit("right", rows(1, 3000));
      assertReadsNoLeftRows(publish(driver, Mode.INCREMENTAL));
      driver.submitSnapshot("right", rows(7, 1));
      assertReadsNoLeftRows(publish(driver, Mode.INCREMENTAL));
      driver.submit("left", rows(500, 1));
      assertReadsNoLeftRows(publish(driver, Mode.INCREMENTAL));

      driver.submitSnapshot("right", List.of());
      assertThat(steps(publish(driver, Mode.INCREMENTAL))).anyMatch(it -> it.dearestKeyRows() > 0);
    }
  }

  @Test
  void theRightSideIsSavedAsOneCountForEachKey() {
    try (JobDriver driver = start(LITTLE_MEMORY)) {
      driver.submit("right", rows(0, 3000));
      RunReport build = publish(driver, Mode.FULL);

      assertThat(steps(build)).extracting(RunReport.StepReport::rowsIn).containsExactly(1L, 1L);
      assertThat(hotKeys(driver)).isEmpty();
    }
  }

  @Test
  void aHotKeyIsSplitIntoBucketsAndItIsColdOnceItsRowsAreGone() {
    try (JobDriver driver = start(LITTLE_MEMORY)) {
      driver.submit("left", rows(0, 2000));
      publish(driver, Mode.FULL);
      assertThat(hotKeys(driver)).containsExactlyInAnyOrder("semi", "anti");
      Drivers.checkExplainedBytes(driver, store);

      driver.submit("right", rows(0, 1));
      // In one place, it would be a pass over 1,600 different rows.
      assertThat(steps(publish(driver, Mode.INCREMENTAL)))
          .filteredOn(step -> step.name().endsWith("(hot keys)"))
          .hasSize(2)
          .allSatisfy(step -> assertThat(step.dearestKeyRows()).isBetween(1L, 1600L / 8));

      driver.submitSnapshot("left", List.of());
      driver.submitSnapshot("right", List.of());
      publish(driver, Mode.INCREMENTAL);
      assertThat(hotKeys(driver)).isEmpty();
    }
  }

  @Test
  void aKeyThatGrewUnnoticedIsNotMovedToBucketsByAChangeOfItsCountAlone() {
    try (JobDriver driver = start(LITTLE_MEMORY)) {
      for (int id = 0; id < 60; id += 3) {
        driver.submit("left", rows(id, 3));
        publish(driver, id == 0 ? Mode.FULL : Mode.INCREMENTAL);
      }
      driver.submit("right", rows(0, 1));
      publish(driver, Mode.INCREMENTAL);

      driver.submit("right", rows(1, 1));
      assertReadsNoLeftRows(publish(driver, Mode.INCREMENTAL));
      assertThat(hotKeys(driver)).isEmpty();

      driver.submitSnapshot("right", List.of());
      publish(driver, Mode.INCREMENTAL);
      assertThat(hotKeys(driver)).containsExactlyInAnyOrder("semi", "anti");
    }
  }

  @Test
  void explainSaysWhatIsKeptAndNamesAKeyThatCostAPass() {
    try (JobDriver driver = start(AMPLE_MEMORY)) {
      driver.submit("left", rows(0, 15_000));
      publish(driver, Mode.FULL);
      driver.submit("right", rows(0, 1));
      publish(driver, Mode.INCREMENTAL);

      Explanation explanation = driver.engine().explain(driver.job());

      assertThat(explanation.rules())
          .extracting(Explanation.Rule::reason)
          .anyMatch(it -> it.startsWith("'semi' keeps the left rows that have a partner"))
          .anyMatch(it -> it.startsWith("'anti' keeps the left rows that have no partner"));
      assertThat(explanation.hotKeys())
          .hasSize(2)
          .allSatisfy(key -> assertThat(key.toString()).contains("giant", "its first partner"));
    }
  }

  /** A pass over the left rows is reported, and to move them sends them all to the buckets. */
  private static void assertReadsNoLeftRows(RunReport report) {
    assertThat(steps(report))
        .isNotEmpty()
        .allSatisfy(
            step -> {
              assertThat(step.dearestKeyRows()).as(step.name()).isZero();
              assertThat(step.rowsIn()).as(step.name()).isLessThanOrEqualTo(PARTITIONS);
            });
  }

  private JobDriver start(long memory) {
    store = Drivers.newStore(folder, PARTITIONS);
    return new JobDriver(
        new SemiAndAnti(),
        store,
        new ThreadRunner(
            store.storage(), 3, memory, new BlockCache(BlockCache.defaultBudgetBytes())));
  }

  private static Groups<Amount, Price> prices(Pipeline pipeline, String input) {
    return pipeline
        .input(Input.of(input, Price.class, "id"))
        .groupBy(Amount.class, price -> new Amount(price.amount));
  }

  private static RunReport publish(JobDriver driver, Mode mode) {
    RunReport report = driver.run(mode);
    assertThat(report.mode()).isEqualTo(mode);
    driver.checkAgainstRerun();
    return report;
  }

  /** Returns the operators of the two joins that got any rows. */
  private static List<RunReport.StepReport> steps(RunReport report) {
    return report.stages().stream()
        .flatMap(stage -> stage.steps().stream())
        .filter(step -> step.kind().equals("semi_join") && step.rowsIn() > 0)
        .toList();
  }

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
