package dev.deltaforge.testkit.engine;

import static dev.deltaforge.api.reduce.Reducers.count;
import static dev.deltaforge.api.reduce.Reducers.decimalSum;
import static dev.deltaforge.api.reduce.Reducers.max;
import static dev.deltaforge.api.reduce.Reducers.merging;
import static dev.deltaforge.api.reduce.Reducers.sum;
import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.groupingBy;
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
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The steps that the API composes from other operators. A rerun executes the same composition, so
 * these tests compare the tables with a model that uses none of it.
 */
class AggregatesTest {
  private static final Input<Sale> SALES = Input.of("sales", Sale.class, "id");

  record Sale(long id, String shop, long cents) {}

  record Summary(long sales, long cents, long largest) {}

  record Count(long sales) {}

  record ShopStats(String shop, @Descending long sales, BigDecimal euros, long largest) {}

  record Till(String shop, boolean refund) {}

  record TillCount(String shop, boolean refund, long sales) {}

  record Amount(@Descending long cents, String shop) {
    static Amount of(Sale sale) {
      return new Amount(sale.cents, sale.shop);
    }
  }

  record Leader(String shop, int rank, long cents) {}

  record Note(String shop, String text) {}

  private static void define(Pipeline job) {
    Rows<Sale> sales = job.input(SALES);
    Groups<String, Sale> byShop = sales.groupBy(String.class, Sale::shop);
    job.output(
        "summary",
        sales
            .groupAll()
            .aggregate(
                "summary", Summary.class, count(), sum(Sale::cents), max(Long.class, Sale::cents)));
    job.output("count", sales.groupAll().totals("count", Count.class));
    job.output(
        "stats",
        byShop.aggregate(
            "stats",
            ShopStats.class,
            count(),
            decimalSum(sale -> BigDecimal.valueOf(sale.cents, 2)),
            max(Long.class, Sale::cents)),
        "shop");
    job.output(
        "tills",
        sales
            .groupBy(Till.class, sale -> new Till(sale.shop, sale.cents < 0))
            .aggregate("tills", TillCount.class, count()),
        "shop");
    job.output("largest", sales.groupAll().top("largest", 4, Amount.class, Amount::of));
    job.output(
        "leaders",
        byShop.top(
            "leaders",
            3,
            Amount.class,
            Amount::of,
            Leader.class,
            (shop, rank, amount) -> new Leader(shop, rank, amount.cents)),
        "shop");

    Keyed<String, Long> takings = byShop.reduce("takings", sum(Sale::cents));
    Keyed<String, String> gains =
        takings.filter((shop, cents) -> cents > 0).mapValues(String.class, cents -> "+" + cents);
    Keyed<String, Long> sold = byShop.reduce("sold", count());
    List<Rows<Note>> notes =
        List.of(
            sold.flatMap(
                Note.class,
                (shop, n, out) ->
                    LongStream.range(0, n / 2).forEach(i -> out.accept(new Note(shop, "pair")))),
            sold.join(
                "both", gains, Note.class, (shop, n, gain) -> new Note(shop, n + " for " + gain)),
            sold.leftJoin(
                "any", gains, Note.class, (shop, n, gain) -> new Note(shop, n + " or " + gain)),
            byShop.join(
                "each",
                gains,
                Note.class,
                (sale, gain) -> new Note(sale.shop, sale.id + " in " + gain)),
            byShop.leftJoin(
                "every",
                gains,
                Note.class,
                (sale, gain) -> new Note(sale.shop, sale.id + " with " + gain)),
            sales
                .groupAll()
                .join(
                    "share",
                    sales.groupAll().reduce("all", count()),
                    Note.class,
                    (sale, all) -> new Note(sale.shop, "1 of " + all)),
            Keyed.zip(
                "zip",
                List.of(sold, gains),
                Note.class,
                (shop, of) -> new Note(shop, of.get(gains, "loss"))));
    job.output("notes", notes.stream().reduce(Rows::union).orElseThrow(), "shop");
  }

  static LongStream seeds() {
    return Drivers.seeds(16);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void everyVersionEqualsAModel(long seed, @TempDir Path folder) {
    Random random = new Random(~seed * 41);
    Map<Long, Sale> sales = new HashMap<>();
    try (JobDriver driver = Drivers.anyThresholds(AggregatesTest::define, folder, random)) {
      for (int version = 1; version <= 10; version++) {
        List<Change> changes = new ArrayList<>();
        if (version == 1 || version == 6) {
          sales.values().forEach(sale -> changes.add(Change.delete(sale)));
          sales.clear();
        } else {
          for (int i = random.nextInt(random.nextBoolean() ? 4 : 200); i >= 0; i--) {
            Sale sale =
                new Sale(
                    random.nextInt(150),
                    "s" + random.nextInt(1 + random.nextInt(9)),
                    random.nextInt(15) - 7);
            boolean deletes = random.nextInt(4) == 0;
            changes.add(deletes ? Change.delete(sale) : Change.upsert(sale));
            sales.compute(sale.id, (id, old) -> deletes ? null : sale);
          }
        }
        driver.submit("sales", changes);

        driver.run();

        checkGlobal(driver, sales.values());
        checkShops(driver, sales.values());
        driver.checkAgainstRerun();
      }
    }
  }

  private static void checkGlobal(JobDriver driver, Collection<Sale> sales) {
    var cents = sales.stream().mapToLong(Sale::cents).summaryStatistics();
    assertThat(driver.rows("summary", Summary.class))
        .isEqualTo(
            sales.isEmpty()
                ? List.of()
                : List.of(new Summary(sales.size(), cents.getSum(), cents.getMax())));
    assertThat(driver.rows("count", Count.class))
        .isEqualTo(sales.isEmpty() ? List.of() : List.of(new Count(sales.size())));
    assertThat(driver.rows("largest", Amount.class))
        .isEqualTo(largestFirst(sales).stream().limit(4).map(Amount::of).toList());
  }

  private static void checkShops(JobDriver driver, Collection<Sale> all) {
    List<ShopStats> stats = new ArrayList<>();
    List<TillCount> tills = new ArrayList<>();
    List<Leader> leaders = new ArrayList<>();
    List<Note> notes = new ArrayList<>();
    for (List<Sale> sales : largestFirst(all).stream().collect(groupingBy(Sale::shop)).values()) {
      String shop = sales.get(0).shop;
      int n = sales.size();
      long cents = sales.stream().mapToLong(Sale::cents).sum();
      stats.add(new ShopStats(shop, n, BigDecimal.valueOf(cents, 2), sales.get(0).cents));
      sales.stream()
          .collect(groupingBy(sale -> sale.cents < 0))
          .forEach((refund, some) -> tills.add(new TillCount(shop, refund, some.size())));
      for (int rank = 1; rank <= Math.min(3, n); rank++) {
        leaders.add(new Leader(shop, rank, sales.get(rank - 1).cents));
      }
      Optional<String> gain = cents > 0 ? Optional.of("+" + cents) : Optional.empty();
      List<String> texts = new ArrayList<>(List.of(n + " or " + gain, gain.orElse("loss")));
      gain.ifPresent(it -> texts.add(n + " for " + it));
      for (int i = 0; i < n; i++) {
        long id = sales.get(i).id;
        texts.addAll(List.of(id + " with " + gain, "1 of " + all.size()));
        gain.ifPresent(it -> texts.add(id + " in " + it));
        if (i % 2 == 1) {
          texts.add("pair");
        }
      }
      texts.forEach(text -> notes.add(new Note(shop, text)));
    }
    assertThat(driver.rows("stats", ShopStats.class)).containsExactlyInAnyOrderElementsOf(stats);
    assertThat(driver.rows("tills", TillCount.class)).containsExactlyInAnyOrderElementsOf(tills);
    assertThat(driver.rows("leaders", Leader.class)).containsExactlyInAnyOrderElementsOf(leaders);
    notes.sort(comparing(Note::shop).thenComparing(Note::text));
    assertThat(driver.rows("notes", Note.class)).isEqualTo(notes);
  }

  private static List<Sale> largestFirst(Collection<Sale> sales) {
    return sales.stream()
        .sorted(comparing(Sale::cents).reversed().thenComparing(Sale::shop))
        .toList();
  }

  @Test
  void eachReducerOfAnAggregateHasItsOwnDeltaRule() {
    try (JobDriver driver = JobDriver.of(AggregatesTest::define)) {
      assertThat(driver.engine().explain(driver.job()).steps())
          .extracting(step -> step.name() + ": " + step.kind())
          .contains("stats.sales: invertible", "stats.euros: invertible", "stats.largest: ordered");
    }
  }

  @Test
  void aGlobalAggregateSendsFewRowsToTheTaskThatOwnsIt(@TempDir Path folder) {
    record All(long sum, long max, long xor) {}
    Job job =
        pipeline ->
            pipeline.output(
                "all",
                pipeline
                    .input(SALES)
                    .<Long>flatMap(
                        Long.class,
                        (sale, out) ->
                            LongStream.range(0, 1000).forEach(i -> out.accept(sale.id * 1000 + i)))
                    .groupAll()
                    .aggregate(
                        "all",
                        All.class,
                        sum(n -> n),
                        max(Long.class, n -> n),
                        merging(Long.class, n -> n, (a, b) -> a ^ b)));
    Store store = Drivers.newStore(folder, 16);
    try (JobDriver driver =
        new JobDriver(
            job, store, new ShardsBySize(new ThreadRunner(store.storage(), 3), bytes -> 16))) {
      driver.submit(
          "sales",
          LongStream.range(0, 500).mapToObj(id -> Change.upsert(new Sale(id, "", 0))).toList());

      RunReport report = driver.run();

      assertThat(driver.rows("all", All.class))
          .containsExactly(new All(500_000L * 499_999 / 2, 499_999, 0));
      assertThat(rowsInto("all.sum", report)).isBetween(1L, 100L);
      // The owner gets values until the key is found to be hot, at about 100,000.
      assertThat(rowsInto("all.max", report)).isBetween(1L, 125_000L);
      assertThat(rowsInto("all.xor", report)).isBetween(1L, 125_000L);
    }
  }

  @Test
  void topKIsPushedDownAlsoWhenItGivesRows() {
    record Cell(String shop, long id) {}
    record Total(String shop, long id, long sales, long cents) {}
    Job job =
        pipeline -> {
          Rows<Total> totals =
              pipeline
                  .input(SALES)
                  .groupBy(Cell.class, sale -> new Cell(sale.shop, sale.id))
                  .totals("totals", Total.class, Sale::cents);
          pipeline.output("totals", totals, "shop", "id");
          Groups<String, Total> byShop = totals.groupBy(String.class, Total::shop);
          pipeline.output("plain", byShop.top("plain", 1, Total.class, total -> total));
          pipeline.output(
              "ranked",
              byShop.top("ranked", 2, Long.class, Total::cents, Leader.class, Leader::new),
              "shop");
        };
    try (JobDriver driver = JobDriver.of(job)) {
      driver.submit(
          "sales",
          LongStream.range(0, 2000).mapToObj(id -> Change.upsert(new Sale(id, "a", -id))).toList());

      RunReport report = driver.run();

      assertThat(driver.rows("ranked", Leader.class))
          .containsExactly(new Leader("a", 1, -1999), new Leader("a", 2, -1998));
      assertThat(rowsInto("plain", report)).isBetween(1L, 100L);
      assertThat(rowsInto("ranked", report)).isBetween(2L, 100L);
    }
  }

  /** The empty key meets the other operators, and an aggregate has pushed-down columns. */
  private static void defineMixed(Pipeline job) {
    record Cell(String shop, long item) {}
    record Total(String shop, long item, long sales, long cents) {}
    record Range(String shop, long least, long items, List<Long> first) {}

    Rows<Sale> sales = job.input(SALES);
    Rows<Total> totals =
        sales
            .groupBy(Cell.class, sale -> new Cell(sale.shop, sale.id / 2))
            .totals("totals", Total.class, Sale::cents);
    job.output("totals", totals);
    job.output(
        "ranges",
        totals
            .groupBy(String.class, Total::shop)
            .aggregate(
                "ranges",
                Range.class,
                Reducers.min(Long.class, Total::cents),
                count(),
                Reducers.top(3, Long.class, Total::sales)));
    Groups<Unit, Total> all = totals.groupAll();
    job.output("least", all.top("least", 5, Count.class, total -> new Count(total.cents)));
    job.output(
        "summary",
        all.aggregate(
            "summary", Summary.class, count(), sum(Total::cents), max(Long.class, Total::cents)));
    job.output(
        "whole",
        all.reduceWhole(
            "whole",
            Count.class,
            (key, rows, out) -> rows.forEach(total -> out.accept(new Count(total.sales)))));
    Keyed<Unit, Long> shops = all.countDistinct("shops", String.class, Total::shop);
    Keyed<Unit, Long> odd = shops.filter((key, n) -> n % 2 == 1);
    Keyed<Unit, Long> halves = shops.mapValues(Long.class, n -> n / 2);
    job.output(
        "zipped",
        Keyed.zip(
            "zipped",
            List.of(odd, halves),
            Summary.class,
            (key, of) -> new Summary(of.get(odd, -1L), of.get(halves, -1L), 0)));
    job.output(
        "joined",
        halves.leftJoin("joined", odd, Note.class, (key, half, n) -> new Note("" + half, "" + n)));
    job.output(
        "crossed",
        all.outerJoin(
            "crossed",
            sales.filter(sale -> sale.id < 3).groupAll(),
            Note.class,
            (total, sale) -> new Note("" + total, "" + sale)));
  }

  static LongStream fewerSeeds() {
    return Drivers.seeds(8);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("fewerSeeds")
  void theyMixWithTheOtherOperatorsAlsoAcrossRollbacks(long seed, @TempDir Path folder) {
    Random random = new Random(~seed * 43);
    try (JobDriver driver = Drivers.anyThresholds(AggregatesTest::defineMixed, folder, random)) {
      for (int round = 0; round < 9; round++) {
        List<Change> changes = new ArrayList<>();
        for (int i = round == 5 ? 0 : 1 + random.nextInt(round % 2 == 0 ? 400 : 9); i > 0; i--) {
          Sale sale = new Sale(random.nextInt(300), "s" + random.nextInt(5), random.nextInt(15));
          changes.add(random.nextInt(4) == 0 ? Change.delete(sale) : Change.upsert(sale));
        }
        if (round == 5) {
          driver.submitSnapshot("sales", changes);
        } else {
          driver.submit("sales", changes);
        }

        long version = driver.run().version();

        driver.checkAgainstRerun();
        assertThat(driver.engine().explain(driver.job()).steps()).isNotEmpty();
        if (round % 3 == 2) {
          driver.rollBack(version - 1);
          version = driver.run().version();
          driver.checkAgainstRerun();
          assertThat(driver.engine().verify(driver.job(), version).ok()).isTrue();
        }
      }
    }
  }

  @Test
  void decimalKeysJoinByNumberAsTheyDoForRows() {
    Job job =
        pipeline -> {
          Rows<Sale> sales = pipeline.input(SALES);
          var tenths =
              sales
                  .groupBy(BigDecimal.class, sale -> new BigDecimal("1.5"))
                  .reduce("tenths", count());
          var cents =
              sales
                  .groupBy(BigDecimal.class, sale -> new BigDecimal("1.50"))
                  .reduce("cents", count());
          pipeline.output(
              "both",
              cents.join(
                  "both", tenths, Note.class, (key, a, b) -> new Note("" + key, a + " " + b)));
        };
    try (JobDriver driver = JobDriver.of(job)) {
      driver.submit("sales", List.of(Change.upsert(new Sale(1, "a", 1))));
      driver.run();

      assertThat(driver.rows("both", Note.class)).containsExactly(new Note("1.5", "1 1"));
    }
  }

  @Test
  void aFunctionThatThrowsIsNamedByItsStep() {
    record Picky(String shop, long sales, long cents) {
      Picky {
        fail();
      }
    }

    checkNamed(
        "the value function of 'stats.cents'",
        shops -> shops.aggregate("stats", Picky.class, count(), sum(sale -> fail())));
    checkNamed(
        "the value function of 'best'",
        shops -> shops.top("best", 2, Amount.class, sale -> fail()));
    checkNamed(
        "step 'stats'", shops -> shops.aggregate("stats", Picky.class, count(), sum(Sale::cents)));
    checkNamed(
        "step 'best', in its map to Leader",
        shops ->
            shops.top(
                "best", 2, Long.class, Sale::cents, Leader.class, (shop, rank, cents) -> fail()));
    checkNamed(
        "step 'sold', in its map to filtered sold",
        shops ->
            sold(shops).filter((shop, n) -> fail()).map(Count.class, (shop, n) -> new Count(n)));
    checkNamed(
        "step 'sold', in its map to String",
        shops ->
            sold(shops).<String>mapValues(String.class, n -> fail()).map(Note.class, Note::new));
    checkNamed(
        "step 'sold', in its map to Note",
        shops -> sold(shops).flatMap(Note.class, (shop, n, out) -> fail()));
    checkNamed(
        "step 'both'",
        shops -> sold(shops).join("both", sold(shops), Note.class, (shop, a, b) -> fail()));
    checkNamed(
        "step 'each'",
        shops -> shops.leftJoin("each", sold(shops), Note.class, (sale, n) -> fail()));
  }

  private static Keyed<String, Long> sold(Groups<String, Sale> shops) {
    return shops.reduce("sold", count());
  }

  private static <T> T fail() {
    throw new IllegalStateException("on purpose");
  }

  private static void checkNamed(
      String words, Function<Groups<String, Sale>, Rows<? extends Record>> step) {
    try (JobDriver driver =
        JobDriver.of(
            job ->
                job.output("t", step.apply(job.input(SALES).groupBy(String.class, Sale::shop))))) {
      driver.submit("sales", List.of(Change.upsert(new Sale(1, "a", 1))));

      assertThatThrownBy(driver::run).hasMessageContainingAll(words, "on purpose");
    }
  }

  private static long rowsInto(String name, RunReport report) {
    return report.stages().stream()
        .flatMap(stage -> stage.steps().stream())
        .filter(step -> step.name().equals(name))
        .mapToLong(RunReport.StepReport::rowsIn)
        .sum();
  }
}
