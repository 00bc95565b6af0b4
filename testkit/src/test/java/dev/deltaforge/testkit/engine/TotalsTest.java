package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.codec.Unit;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.RandomJob.Item;
import dev.deltaforge.zset.BlockCache;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TotalsTest {
  record Cell(String tag, long column) {}

  record CellCount(String tag, long column, long count) {}

  record CellSums(String tag, long column, long count, long amount, long large) {}

  record TagSum(String tag, long count, long amount) {}

  record GrandTotal(long count, long amount) {}

  record Most(String tag, long count) {}

  /** Totals that are published once, twice or not at all, with keys of no, one and two fields. */
  record AllKinds(ToLongFunction<Item> large) implements Job {
    AllKinds() {
      this(item -> item.id() << 36);
    }

    @Override
    public void define(Pipeline pipeline) {
      Rows<Item> left = pipeline.input(Input.of("left", Item.class, "id"));
      Rows<Item> items = left.union(pipeline.input(Input.of("right", Item.class, "id")));
      var cells = items.groupBy(Cell.class, item -> new Cell(item.tag(), item.id() % 9));
      Rows<CellCount> counts = cells.totals("counts", CellCount.class);
      Rows<CellSums> sums = cells.totals("sums", CellSums.class, Item::amount, large);
      Rows<CellCount> unpublished = cells.totals("unpublished", CellCount.class);
      pipeline.output(
          "most",
          counts
              .groupBy(String.class, CellCount::tag)
              .reduce("most", Reducers.max(Long.class, CellCount::count))
              .map(Most.class, Most::new),
          "tag");
      pipeline.output("counts", counts, "tag", "column");
      pipeline.output("again", counts, "tag");
      pipeline.output("sums", sums, "tag", "column");
      pipeline.output(
          "tags",
          unpublished
              .groupBy(String.class, CellCount::tag)
              .totals("tags", TagSum.class, CellCount::count),
          "tag");
      pipeline.output(
          "all",
          left.groupBy(Unit.class, item -> new Unit())
              .totals("all", GrandTotal.class, Item::amount),
          "count");
    }
  }

  static LongStream seeds() {
    return Drivers.seeds(16);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void everyVersionEqualsAPlainRerun(long seed, @TempDir Path folder) {
    RandomPipelinesTest.checkTenVersions(new AllKinds(), seed, folder, always -> true);
  }

  @Test
  void theRowsOfAHotFirstFieldMeetByTheirWholeKeyBeforeTheyGoToTheOwningPartition(
      @TempDir Path folder) {
    // In each thousand ids, a cell's first 55 terms overflow a long, and its next 55 cancel them.
    Job job =
        new AllKinds(
            item ->
                switch ((int) (item.id() % 1000 / (55 * 9))) {
                  case 0 -> Long.MAX_VALUE - item.id();
                  case 1 -> Long.MIN_VALUE + 3 * item.id();
                  default -> item.id();
                });
    try (JobDriver driver = onEightShards(job, folder, 64 << 10)) {
      driver.submit("left", items(0, 5000));
      RunReport build = driver.run(Mode.FULL);
      assertThat(rowsInto("counts (hot keys)", build)).isEqualTo(9);
      assertThat(rowsInto("sums (hot keys)", build)).isPositive();
      driver.checkAgainstRerun();

      driver.submit("left", items(0, 4000).stream().map(c -> Change.delete(c.record())).toList());
      assertThat(rowsInto("counts (hot keys)", driver.run(Mode.INCREMENTAL))).isEqualTo(9);
      driver.checkAgainstRerun();
    }
  }

  @Test
  void aTableThatIsKeyedLikeItsReducerNeedsNoStageOfItsOwn(@TempDir Path folder) {
    try (JobDriver driver = onEightShards(new AllKinds(), folder, 32 << 20)) {
      driver.submit("left", RandomJob.anyChanges(new Random(1), 200));

      assertThat(driver.run(Mode.FULL).stages())
          .map(stage -> stage.steps().stream().map(RunReport.StepReport::name).toList())
          .filteredOn(steps -> steps.contains("table most"))
          .singleElement()
          .matches(steps -> steps.contains("most"));
      driver.checkAgainstRerun();
    }
  }

  @Test
  void aResultThatIsNotTheKeyAndItsLongsIsRefusedAtOnce() {
    Job job =
        pipeline ->
            pipeline
                .input(Input.of("left", Item.class, "id"))
                .groupBy(String.class, Item::tag)
                .totals("tags", TagSum.class);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Pipeline.graphOf(job))
        .withMessageContaining("'tags', TagSum must have the fields of the key");
  }

  record AtLeastZero(String tag, long count, long amount) {
    AtLeastZero {
      amount = Math.max(0, amount);
    }
  }

  @Test
  void publishedTotalsPassThroughTheirRecordsConstructor() {
    Job job =
        pipeline ->
            pipeline.output(
                "tags",
                pipeline
                    .input(Input.of("left", Item.class, "id"))
                    .groupBy(String.class, Item::tag)
                    .totals("tags", AtLeastZero.class, Item::amount),
                "tag");
    try (JobDriver driver = JobDriver.of(job)) {
      driver.submit("left", List.of(Change.upsert(new Item(1, "a", -5))));
      driver.run();
      assertThat(driver.rows("tags", TagSum.class)).containsExactly(new TagSum("a", 1, 0));

      driver.submit("left", List.of(Change.upsert(new Item(2, "a", 7))));
      driver.run(Mode.INCREMENTAL);
      assertThat(driver.rows("tags", TagSum.class)).containsExactly(new TagSum("a", 2, 2));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"sum", "tally", "totals", "shared sort"})
  void onlyATotalThatDoesNotFitFailsTheRun(String kind) {
    Job job =
        pipeline -> {
          Rows<Item> items = pipeline.input(Input.of("left", Item.class, "id"));
          Rows<TagSum> terms = items.map(TagSum.class, it -> new TagSum(it.tag(), 1, it.amount()));
          if (kind.equals("shared sort")) {
            pipeline.output("terms", terms, "tag");
          }
          var byTag = terms.groupBy(String.class, TagSum::tag);
          Rows<TagSum> sums =
              switch (kind) {
                case "sum" ->
                    byTag.aggregate(
                        "add", TagSum.class, Reducers.count(), Reducers.sum(TagSum::amount));
                case "tally" ->
                    byTag
                        .reduce("add", Reducers.tally(TagSum::amount))
                        .map(TagSum.class, (tag, it) -> new TagSum(tag, it.count(), it.sum()));
                default -> byTag.totals("add", TagSum.class, TagSum::amount);
              };
          pipeline.output("tags", sums, "tag");
        };
    IntFunction<Change> term =
        id -> Change.upsert(new Item(id, "huge", id < 3 ? Long.MAX_VALUE : Long.MIN_VALUE));
    try (JobDriver driver = JobDriver.of(job)) {
      driver.submit("left", IntStream.range(0, 6).mapToObj(term).toList());
      driver.run();
      assertThat(driver.rows("tags", TagSum.class)).containsExactly(new TagSum("huge", 6, -3));

      driver.submit("left", List.of(Change.delete(term.apply(0).record())));
      for (Mode mode : List.of(Mode.INCREMENTAL, Mode.FULL)) {
        assertThatThrownBy(() -> driver.run(mode))
            .hasMessageContainingAll("huge", "-9223372036854775810 does not fit");
      }

      driver.submit("left", List.of(Change.delete(term.apply(5).record())));
      driver.run(Mode.INCREMENTAL);
      assertThat(driver.rows("tags", TagSum.class)).containsExactly(new TagSum("huge", 4, -2));
    }
  }

  private static JobDriver onEightShards(Job job, Path folder, long memoryBytes) {
    Store store = Drivers.newStore(folder, 64);
    var threads =
        new ThreadRunner(
            store.storage(), 4, memoryBytes, new BlockCache(BlockCache.defaultBudgetBytes()));
    return new JobDriver(job, store, new ShardsBySize(threads, bytes -> 8));
  }

  private static List<Change> items(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(id -> Change.upsert(new Item(id, "hot", id)))
        .toList();
  }

  private static long rowsInto(String step, RunReport report) {
    return report.stages().stream()
        .flatMap(stage -> stage.steps().stream())
        .filter(ran -> ran.name().equals(step))
        .mapToLong(RunReport.StepReport::rowsIn)
        .sum();
  }
}
