package dev.deltaforge.testkit.engine;

import static dev.deltaforge.api.reduce.Reducers.max;
import static dev.deltaforge.api.reduce.Reducers.top;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.zset.BlockCache;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TopKPushdownTest {
  /** Adds one to the count of each of so many columns. */
  record Stroke(long id, String tag, long from, long columns) {}

  record Cell(String tag, long column) {}

  record CellCount(String tag, long column, long count) {}

  record Place(@Descending long count, long column) {
    static Place of(CellCount cell) {
      return new Place(cell.count, cell.column);
    }
  }

  record Best(String tag, List<Place> places) {}

  record Most(String tag, long count) {}

  /** Ranks without ties, with hardly anything else, and by a key that is only mostly the tag. */
  record Rankings() implements Job {
    @Override
    public void define(Pipeline pipeline) {
      Rows<CellCount> counts =
          pipeline
              .input(Input.of("strokes", Stroke.class, "id"))
              .<Cell>flatMap(
                  Cell.class,
                  (stroke, out) ->
                      LongStream.range(stroke.from, stroke.from + stroke.columns)
                          .forEach(column -> out.accept(new Cell(stroke.tag, column))))
              .groupBy(Cell.class, cell -> cell)
              .totals("counts", CellCount.class);
      var byTag = counts.groupBy(String.class, CellCount::tag);
      var mixed = counts.groupBy(String.class, cell -> cell.column % 4 == 0 ? "a" : cell.tag);
      pipeline.output("counts", counts, "tag", "column");
      pipeline.output(
          "best",
          byTag.reduce("best", top(10, Place.class, Place::of)).map(Best.class, Best::new),
          "tag");
      pipeline.output(
          "most",
          byTag.reduce("most", max(Long.class, CellCount::count)).map(Most.class, Most::new),
          "tag");
      pipeline.output(
          "mixed",
          mixed.reduce("mixed", top(40, Place.class, Place::of)).map(Best.class, Best::new),
          "tag");
    }
  }

  static LongStream seeds() {
    return Drivers.seeds(12);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void everyVersionEqualsAPlainRerun(long seed, @TempDir Path folder) {
    Random random = new Random(~seed);
    // With the smaller budget, some changes to a key prefix fit in memory and some do not.
    try (JobDriver driver = start(folder, seed % 2 == 0 ? 512 << 10 : 32 << 20)) {
      for (int version = 1; version <= 20; version++) {
        driver.submit(
            "strokes",
            Stream.generate(() -> anyChange(random)).limit(1 + random.nextInt(8)).toList());
        driver.run(version == 1 ? Mode.FULL : Mode.INCREMENTAL);

        driver.checkAgainstRerun();
        driver.engine().prepare(driver.job());
      }
      assertThat(driver.engine().verify(driver.job(), 10).ok()).isTrue();
    }
  }

  @Test
  void aReducerGetsOnlyTheFirstRowsOfAKeyPrefixAndMoreWhenThoseAreGone(@TempDir Path folder) {
    try (JobDriver driver = start(folder, 32 << 20)) {
      Stroke leaders = new Stroke(1, "b", 0, 100);
      driver.submit("strokes", List.of(Change.upsert(leaders), upsert(2, 100, 5000)));
      assertThat(rowsIntoBest(driver.run(Mode.FULL))).isEqualTo(42);

      driver.submit("strokes", List.of(upsert(3, 6000, 1000)));
      assertThat(rowsIntoBest(driver.run(Mode.INCREMENTAL))).isZero();

      driver.submit("strokes", List.of(Change.delete(leaders)));
      assertThat(rowsIntoBest(driver.run(Mode.INCREMENTAL))).isEqualTo(2 * 42);
      driver.checkAgainstRerun();
    }
  }

  @Test
  void aKeyPrefixTooBigForAPassGoesToTheReducerWhole(@TempDir Path folder) {
    try (JobDriver driver = start(folder, 256 << 20)) {
      driver.submit("strokes", List.of(upsert(1, 0, 99_000)));
      driver.run(Mode.FULL);

      driver.submit("strokes", List.of(upsert(2, 99_000, 2000)));
      assertThat(
              steps("counts", driver.run(Mode.INCREMENTAL))
                  .mapToLong(RunReport.StepReport::rowsOut)
                  .sum())
          .isGreaterThan(99_000);
      driver.submit("strokes", List.of(upsert(1, 500, 98_500)));
      driver.run(Mode.INCREMENTAL);
      driver.checkAgainstRerun();
    }
  }

  private static JobDriver start(Path folder, long memoryBytes) {
    Store store = Store.create(new LocalStorage(folder.resolve("store")), 7);
    var threads =
        new ThreadRunner(
            store.storage(), 3, memoryBytes, new BlockCache(BlockCache.defaultBudgetBytes()));
    return new JobDriver(new Rankings(), store, new AnyShards(threads, memoryBytes));
  }

  private static Change anyChange(Random random) {
    String tag = List.of("a", "ab", "b").get(random.nextInt(3));
    Stroke stroke =
        new Stroke(
            random.nextInt(12), tag, random.nextInt(300), random.nextInt(10 << random.nextInt(7)));
    return random.nextInt(4) == 0 ? Change.delete(stroke) : Change.upsert(stroke);
  }

  private static Change upsert(long id, long from, long columns) {
    return Change.upsert(new Stroke(id, "b", from, columns));
  }

  private static long rowsIntoBest(RunReport report) {
    return steps("best", report).mapToLong(RunReport.StepReport::rowsIn).sum();
  }

  private static Stream<RunReport.StepReport> steps(String name, RunReport report) {
    return report.stages().stream()
        .flatMap(stage -> stage.steps().stream())
        .filter(step -> step.name().equals(name));
  }
}
