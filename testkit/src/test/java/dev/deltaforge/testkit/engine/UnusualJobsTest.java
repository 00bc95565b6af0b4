package dev.deltaforge.testkit.engine;

import static dev.deltaforge.testkit.Change.upsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Groups;
import dev.deltaforge.api.Job;
import dev.deltaforge.api.Keyed;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.codec.Unit;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.engine.JobSource;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Valid jobs, at the edges of what the API allows. */
class UnusualJobsTest {
  private static final Input<Item> ITEMS = Input.of("items", Item.class, "id");
  private static final double[] DOUBLES = {0.0, -0.0, Double.NaN, -1 / 0.0, Double.MIN_VALUE};
  private static final List<String> DECIMALS = List.of("0.00", "1.50", "1.5", "-1E+50", "-100");
  private static final List<String> TEXTS = List.of("", "\0", "\1", "\0\0", "x".repeat(700));

  record Item(long id, int value) {}

  record Total(long key, long total) {}

  record Line(String text) {}

  record Odd(@Descending String text, @Descending Optional<BigDecimal> amount, List<Unit> units) {
    static Odd of(int n) {
      return new Odd(
          TEXTS.get(n % 5),
          Optional.of(new BigDecimal(DECIMALS.get(n / 5 % 5))).filter(unused -> n % 7 > 0),
          Stream.generate(Unit::new).limit(n % 2).toList());
    }
  }

  static LongStream seeds() {
    return Drivers.seeds(6);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void everyOperatorTakesEveryKindOfKey(long seed, @TempDir Path folder) {
    Job job =
        pipeline -> {
          Rows<Item> items = pipeline.input(ITEMS);
          Rows<Item> twice = items.union(items);
          everyOperator(pipeline, twice, Unit.class, n -> new Unit());
          everyOperator(pipeline, items, Double.class, n -> DOUBLES[n % 5]);
          everyOperator(
              pipeline, items, BigDecimal.class, n -> new BigDecimal(DECIMALS.get(n % 5)));
          everyOperator(pipeline, twice, Odd.class, Odd::of);
        };
    Random random = new Random(~seed);
    try (JobDriver driver = Drivers.anyShape(job, folder, random, same -> same)) {
      for (int version = 1; version <= 5; version++) {
        double deletes = random.nextDouble();
        driver.submit(
            "items",
            random
                .longs(random.nextInt(90), 0, 50)
                .mapToObj(id -> new Item(id, random.nextInt(40)))
                .map(item -> new Change(item, random.nextDouble() < deletes * deletes))
                .toList());

        assertThat(driver.run().mode()).isEqualTo(version == 1 ? Mode.FULL : Mode.INCREMENTAL);
        driver.checkAgainstRerun();
      }
    }
  }

  @Test
  void aStepMayBeNamedLikeAnothersSavedSet() {
    Job job =
        pipeline -> {
          Groups<Long, Item> all = pipeline.input(ITEMS).groupBy(Long.class, item -> 0L);
          Keyed<Long, Long> least = all.reduce("id", Reducers.min(Long.class, Item::id));
          Keyed<Long, Long> most = all.reduce("id/tail", Reducers.max(Long.class, Item::id));
          pipeline.output("least", least.map(Total.class, Total::new), "key");
          pipeline.output("most", most.map(Total.class, Total::new), "key");
        };
    try (JobDriver driver = JobDriver.of(job)) {
      for (int from = 0; from < 100; from += 50) {
        driver.submit("items", range(from, from + 50));
        driver.run();
        driver.checkAgainstRerun();
      }
    }
  }

  /** Each self-join squares the count, so 256 rows would come to exactly 2^64. */
  @ParameterizedTest
  @ValueSource(ints = {256, 300})
  void aCountBeyondALongFailsTheRun(int tooMany) {
    Job job =
        pipeline -> {
          Rows<Unit> rows = pipeline.input(ITEMS).map(Unit.class, item -> new Unit());
          for (int square = 0; square < 3; square++) {
            Groups<Long, Unit> all = rows.groupBy(Long.class, unit -> 0L);
            rows = all.join("square", all, Unit.class, (a, b) -> a);
          }
          Keyed<Long, Long> count =
              rows.groupBy(Long.class, unit -> 0L).reduce("count", Reducers.count());
          pipeline.output("count", count.map(Total.class, Total::new), "key");
        };
    try (JobDriver driver = JobDriver.of(job)) {
      driver.submit("items", range(0, 200));
      driver.run();
      assertThat(driver.rows("count", Total.class))
          .containsExactly(new Total(0, 2_560_000_000_000_000_000L));
      driver.submit("items", range(200, tooMany));

      assertThatThrownBy(driver::run)
          .isInstanceOf(DeltaForgeException.class)
          .hasMessageContaining("more often than can be counted");
    }
  }

  @Test
  void aBatchForAnInputThatTheJobHasDroppedStaysPending() {
    Job both =
        pipeline -> {
          pipeline.output("items", pipeline.input(ITEMS), "id");
          pipeline.output("extras", pipeline.input(Input.of("extras", Item.class, "id")), "id");
        };
    JobCode narrower =
        JobCode.of("narrower", pipeline -> pipeline.output("items", pipeline.input(ITEMS), "id"));
    try (JobDriver driver = JobDriver.of(both)) {
      driver.submit("extras", range(0, 3));

      assertThatThrownBy(() -> driver.engine().run(narrower, Mode.AUTO))
          .isInstanceOf(DeltaForgeException.class)
          .hasMessageContaining("'extras'");

      driver.run();
      driver.engine().run(narrower, Mode.AUTO);
      driver.run();
      driver.checkAgainstRerun();
    }
  }

  @Test
  void aRunThatNewCodeOvertakesDoesNotBringTheOldCodeBack() {
    Job copy = pipeline -> pipeline.output("items", pipeline.input(ITEMS), "id");
    try (JobDriver driver = JobDriver.of(copy)) {
      driver.submit("items", range(0, 3));
      var deployed = new AtomicReference<>(JobCode.of("old", copy));
      JobSource overtaken =
          () -> {
            driver.run();
            return deployed.getAndSet(driver.job());
          };

      assertThat(driver.engine().run(overtaken, Mode.AUTO, Progress.IGNORED).version()).isOne();
    }
  }

  /** Publishes, as text, what each operator makes of keys and values of one type. */
  private static <K> void everyOperator(
      Pipeline pipeline, Rows<Item> items, Class<K> type, Function<Integer, K> make) {
    Groups<K, Item> groups = items.groupBy(type, item -> make.apply(item.value()));
    Groups<K, Item> others = items.groupBy(type, item -> make.apply((int) item.id()));
    Function<Item, K> value = item -> make.apply((int) item.id());
    List<Keyed<K, ?>> columns =
        List.of(
            groups.reduce("count", Reducers.count()),
            groups.reduce("mean", Reducers.mean(item -> item.id() / 3.0)),
            groups.reduce("max", Reducers.max(type, value)),
            groups.reduce("all", Reducers.top(Integer.MAX_VALUE, type, value)),
            others.reduce("bits", Reducers.merging(Long.class, Item::id, (a, b) -> a | b)),
            others.countDistinct("distinct", type, item -> make.apply(item.value())));
    Rows<Line> lines =
        Keyed.zip("zip", columns, Line.class, (key, values) -> lineOf(key, columns, values))
            .union(
                groups.outerJoin(
                    "self",
                    others,
                    Line.class,
                    (a, b) -> new Line(a.map(Item::value) + " " + b.isPresent())))
            .union(
                groups.reduceWhole(
                    "first",
                    Line.class,
                    (key, all, out) -> out.accept(new Line(key + " " + all.iterator().next()))));
    pipeline.output("by_" + type.getSimpleName(), lines, "text");
  }

  private static <K> Line lineOf(K key, List<Keyed<K, ?>> columns, Keyed.Values<K> values) {
    return new Line(key + " " + columns.stream().map(column -> values.get(column, null)).toList());
  }

  private static List<Change> range(long from, long to) {
    return LongStream.range(from, to).mapToObj(id -> upsert(new Item(id, 0))).toList();
  }
}
