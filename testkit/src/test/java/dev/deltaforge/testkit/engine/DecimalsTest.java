package dev.deltaforge.testkit.engine;

import static java.util.Comparator.comparing;
import static java.util.Comparator.reverseOrder;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Groups;
import dev.deltaforge.api.Job;
import dev.deltaforge.api.Keyed;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.DecimalLaws;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.ReducerCheck;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares with plain Java, since a rerun shares the engine's codecs and its scale counts. */
class DecimalsTest {
  private static final List<String> AMOUNTS =
      List.of("1.5", "1.50", "1.500", "-1.50", "0", "0.00", "0.0001", "100", "100.00", "-100.0");
  private static final Reducer<Sale, Bill> BILL =
      Reducers.invertible(
          Bill.class,
          Bill::of,
          new Bill(BigDecimal.ZERO, BigDecimal.ZERO),
          Bill::add,
          Bill::negate);
  private static final Reducer<Sale, BigDecimal> MOST =
      Reducers.merging(BigDecimal.class, Sale::amount, BigDecimal::max);

  record Sale(long id, long shop, BigDecimal amount) {}

  record Ranked(@Descending BigDecimal amount, long id) {
    static Ranked of(Sale sale) {
      return new Ranked(sale.amount(), sale.id());
    }
  }

  record Bill(BigDecimal net, BigDecimal tax) {
    static Bill of(Sale sale) {
      return new Bill(sale.amount(), sale.amount().multiply(new BigDecimal("0.20")));
    }

    Bill add(Bill other) {
      return new Bill(net.add(other.net), tax.add(other.tax));
    }

    Bill negate() {
      return new Bill(net.negate(), tax.negate());
    }
  }

  record Shop(long shop, BigDecimal sum, Bill bill, BigDecimal most, List<Ranked> top) {}

  record Price(BigDecimal amount) {}

  record Match(long left, long right) {}

  record Total(BigDecimal amount, long sales, long ids) {}

  /** Sums positive amounts as credit and the others as debit. */
  record Ledger(Optional<BigDecimal> credit, Optional<BigDecimal> debit) {
    static final Ledger EMPTY = new Ledger(Optional.empty(), Optional.empty());

    static Ledger of(Sale sale) {
      Optional<BigDecimal> amount = Optional.of(sale.amount());
      return new Ledger(amount.filter(a -> a.signum() > 0), amount.filter(a -> a.signum() < 0));
    }

    Ledger add(Ledger other) {
      return new Ledger(plus(credit, other.credit), plus(debit, other.debit));
    }

    Ledger negate() {
      return new Ledger(credit.map(BigDecimal::negate), debit.map(BigDecimal::negate));
    }

    private static Optional<BigDecimal> plus(Optional<BigDecimal> a, Optional<BigDecimal> b) {
      return Optional.of(a.orElse(BigDecimal.ZERO).add(b.orElse(BigDecimal.ZERO)))
          .filter(sum -> sum.signum() != 0);
    }
  }

  record Bar(BigDecimal amount, long sales) {}

  /** Counts the sales of each amount, and finds equal amounts with a hash map. */
  record Histogram(List<Bar> bars) {
    static Histogram of(Sale sale) {
      return new Histogram(List.of(new Bar(sale.amount(), 1)));
    }

    Histogram add(Histogram other) {
      Map<BigDecimal, Long> sales = new HashMap<>();
      Stream.concat(bars.stream(), other.bars.stream())
          .forEach(bar -> sales.merge(bar.amount(), bar.sales(), Long::sum));
      return new Histogram(
          sales.entrySet().stream()
              .map(entry -> new Bar(entry.getKey(), entry.getValue()))
              .filter(bar -> bar.sales() != 0)
              .sorted(comparing(Bar::amount))
              .toList());
    }

    Histogram negate() {
      return new Histogram(bars.stream().map(bar -> new Bar(bar.amount(), -bar.sales())).toList());
    }
  }

  record Amounts(List<BigDecimal> all) {
    Amounts union(Amounts other) {
      return new Amounts(
          Stream.concat(all.stream(), other.all.stream()).distinct().sorted().toList());
    }
  }

  static LongStream seeds() {
    return Drivers.seeds(4);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void scalesAreThoseOfPlainJavaOverTheLiveRows(long seed, @TempDir Path folder) {
    Random random = new Random(seed);
    Map<Long, Sale> live = new HashMap<>();
    try (JobDriver driver = Drivers.anyShape(DecimalsTest::define, folder, random, same -> same)) {
      for (int version = 0; version < 6; version++) {
        List<Change> changes = new ArrayList<>();
        for (long id : random.longs(20, 0, 30).toArray()) {
          Sale sale = anySale(id, random);
          boolean deleted = random.nextInt(3) == 0;
          changes.add(new Change(sale, deleted));
          live.compute(id, (key, old) -> deleted ? null : sale);
        }
        driver.submit("sales", changes);
        driver.run();

        assertTablesOf(live.values(), driver);
        driver.checkAgainstRerun();
      }
    }
  }

  @Test
  void aReducerNeedBeLawfulOnlyInItsNumbers() {
    ReducerCheck.of(BILL, random -> anySale(0, random)).run();
    ReducerCheck.of(MOST, random -> anySale(0, random)).run();
  }

  @Test
  void anAbsentDecimalDoesNotShiftTheScalesOfLaterOnes(@TempDir Path folder) {
    var ledger =
        Reducers.invertible(Ledger.class, Ledger::of, Ledger.EMPTY, Ledger::add, Ledger::negate);

    assertThat(sumWithoutTheFirst(Ledger.class, ledger, folder, "0.001", "7", "-100.00"))
        .isEqualTo(
            new Ledger(Optional.of(new BigDecimal("7")), Optional.of(new BigDecimal("-100.00"))));
  }

  @Test
  void aRetractionCancelsItsEntryInAListOfDecimals(@TempDir Path folder) {
    var histogram =
        Reducers.invertible(
            Histogram.class,
            Histogram::of,
            new Histogram(List.of()),
            Histogram::add,
            Histogram::negate);

    assertThat(sumWithoutTheFirst(Histogram.class, histogram, folder, "1.5", "2.25", "3.00").bars())
        .containsExactly(new Bar(new BigDecimal("2.25"), 1), new Bar(new BigDecimal("3.00"), 1));
  }

  @Test
  void aMergeThatKeepsEqualNumbersKeepsTheScaleOfEach(@TempDir Path folder) {
    Reducer<Sale, Amounts> union =
        Reducers.merging(
            Amounts.class, sale -> new Amounts(List.of(sale.amount())), Amounts::union);

    assertThat(sumWithoutTheFirst(Amounts.class, union, folder, "7", "1.5", "1.500", "1.50").all())
        .map(BigDecimal::toString)
        .containsExactly("1.500", "1.50", "1.5");
    ReducerCheck.of(union, random -> anySale(0, random)).run();
  }

  @Test
  void aRowMeetsOneResultOfItsOwnAggregate() {
    Job job =
        pipeline -> {
          Groups<BigDecimal, Sale> byAmount =
              pipeline
                  .input(Input.of("sales", Sale.class, "id"))
                  .groupBy(BigDecimal.class, Sale::amount);
          var count = byAmount.reduce("count", Reducers.count());
          pipeline.output(
              "peers",
              byAmount.join("peers", count, Match.class, (sale, n) -> new Match(sale.id(), n)),
              "left");
        };
    try (JobDriver driver = JobDriver.of(job)) {
      driver.submit(
          "sales",
          List.of(
              Change.upsert(new Sale(1, 0, new BigDecimal("1.5"))),
              Change.upsert(new Sale(2, 0, new BigDecimal("1.50")))));
      driver.run();

      assertThat(driver.rows("peers", Match.class))
          .containsExactly(new Match(1, 2), new Match(2, 2));
    }
  }

  /** The highest amount for each remainder of the id. */
  record Slots(List<BigDecimal> highest) {
    static Slots of(Sale sale) {
      List<BigDecimal> slots = new ArrayList<>(Collections.nCopies(3, new BigDecimal(-999)));
      slots.set((int) (sale.id() % 3), sale.amount());
      return new Slots(slots);
    }

    Slots merge(Slots other) {
      return new Slots(
          IntStream.range(0, 3).mapToObj(i -> highest.get(i).max(other.highest.get(i))).toList());
    }
  }

  record Two(BigDecimal first, BigDecimal second) {
    Two merge(Two other) {
      List<BigDecimal> all =
          Stream.of(first, second, other.first, other.second).sorted(reverseOrder()).toList();
      return new Two(all.get(0), all.get(1));
    }
  }

  record Merged(long shop, Slots slots, Two two, BigDecimal capped) {}

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void theScalesOfAMergeDoNotDependOnItsHistory(long seed, @TempDir Path folder) {
    Reducer<Sale, Two> two =
        Reducers.merging(
            Two.class, sale -> new Two(sale.amount(), new BigDecimal(-999)), Two::merge);
    Job job =
        pipeline ->
            pipeline.output(
                "merged",
                pipeline
                    .input(Input.of("sales", Sale.class, "id"))
                    .groupBy(Long.class, Sale::shop)
                    .aggregate(
                        "merged",
                        Merged.class,
                        Reducers.merging(Slots.class, Slots::of, Slots::merge),
                        two,
                        Reducers.merging(
                            BigDecimal.class,
                            (Sale sale) -> sale.amount().abs(),
                            (a, b) -> a.add(b).min(new BigDecimal(300)))),
                "shop");
    Random random = new Random(seed);
    Map<Long, Sale> live = new HashMap<>();
    try (JobDriver driver = Drivers.anyThresholds(job, folder, random)) {
      for (int version = 0; version < 8; version++) {
        List<Sale> sales = random.longs(60, 0, 160).mapToObj(id -> anySale(id, random)).toList();
        sales.forEach(sale -> live.put(sale.id(), sale));
        driver.submit("sales", sales.stream().map(Change::upsert).toList());
        driver.run();

        driver.checkAgainstRerun();
        List<Merged> shops = driver.rows("merged", Merged.class);
        for (Sale sale : live.values()) {
          assertThat(shops.get((int) sale.shop()).slots().highest().get((int) (sale.id() % 3)))
              .usingComparator(
                  Comparator.<BigDecimal>naturalOrder().thenComparing(BigDecimal::scale))
              .isGreaterThanOrEqualTo(sale.amount());
        }
      }
    }
    ReducerCheck.of(two, other -> anySale(0, other)).run();
  }

  @Test
  void aScaleStaysWithItsElement() {
    @SuppressWarnings("unchecked") // A merge keeps the type of its values.
    var slots =
        (Reducer.Mergeable<Sale, Slots, Slots>)
            DecimalLaws.enforce(
                Reducers.<Sale, Slots>merging(Slots.class, Slots::of, Slots::merge));
    BigDecimal brief = new BigDecimal("19.9");
    BigDecimal padded = new BigDecimal("19.90");

    assertThat(
            slots.merge(
                new Slots(List.of(brief, brief, padded)), new Slots(List.of(brief, padded, brief))))
        .isEqualTo(new Slots(List.of(brief, padded, padded)));
  }

  /** Publishes the sum of all amounts, deletes the first, and returns the sum that is left. */
  private static <V extends Record> V sumWithoutTheFirst(
      Class<V> type, Reducer<Sale, V> reducer, Path folder, String... amounts) {
    List<Change> sales = new ArrayList<>();
    for (String amount : amounts) {
      sales.add(new Change(new Sale(sales.size(), 0, new BigDecimal(amount)), false));
    }
    Job job =
        pipeline ->
            pipeline.output(
                "sum",
                pipeline
                    .input(Input.of("sales", Sale.class, "id"))
                    .groupBy(Long.class, Sale::shop)
                    .reduce("sum", reducer)
                    .map(type, (shop, sum) -> sum),
                type.getRecordComponents()[0].getName());
    try (JobDriver driver = Drivers.anyShape(job, folder, new Random(0), same -> same)) {
      driver.submit("sales", sales);
      driver.run();
      driver.submit("sales", List.of(new Change(sales.get(0).record(), true)));
      driver.run();
      driver.checkAgainstRerun();
      return driver.rows("sum", type).get(0);
    }
  }

  private static Sale anySale(long id, Random random) {
    return new Sale(
        id, random.nextInt(4), new BigDecimal(AMOUNTS.get(random.nextInt(AMOUNTS.size()))));
  }

  private static void define(Pipeline pipeline) {
    Rows<Sale> sales = pipeline.input(Input.of("sales", Sale.class, "id"));
    Groups<Long, Sale> byShop = sales.groupBy(Long.class, Sale::shop);
    var sum = byShop.reduce("sum", Reducers.decimalSum(Sale::amount));
    var bill = byShop.reduce("bill", BILL);
    var most = byShop.reduce("most", MOST);
    var top = byShop.reduce("top", Reducers.top(3, Ranked.class, Ranked::of));
    Rows<Shop> shops =
        Keyed.zip(
            "shops",
            List.of(sum, bill, most, top),
            Shop.class,
            (shop, row) ->
                new Shop(
                    shop,
                    row.get(sum, null),
                    row.get(bill, null),
                    row.get(most, null),
                    row.get(top, null)));
    Groups<BigDecimal, Sale> byAmount = sales.groupBy(BigDecimal.class, Sale::amount);
    pipeline.output("shops", shops, "shop");
    pipeline.output("totals", byAmount.totals("totals", Total.class, Sale::id), "amount");
    pipeline.output(
        "prices", sales.map(Price.class, sale -> new Price(sale.amount())).distinct(), "amount");
    pipeline.output(
        "matches",
        byAmount.join("same amount", byAmount, Match.class, (a, b) -> new Match(a.id(), b.id())),
        "left");
  }

  private static void assertTablesOf(Collection<Sale> sales, JobDriver driver) {
    assertThat(driver.rows("shops", Shop.class))
        .containsExactlyInAnyOrderElementsOf(
            sales.stream().collect(groupingBy(Sale::shop)).values().stream()
                .map(DecimalsTest::shopOf)
                .toList());
    assertThat(driver.rows("prices", Price.class))
        .containsExactlyInAnyOrderElementsOf(
            sales.stream().map(Sale::amount).distinct().map(Price::new).toList());
    List<Total> totals = new ArrayList<>();
    sales.stream()
        .collect(groupingBy(sale -> withoutZeros(sale.amount()), summarizingLong(Sale::id)))
        .forEach((amount, ids) -> totals.add(new Total(amount, ids.getCount(), ids.getSum())));
    assertThat(driver.rows("totals", Total.class)).containsExactlyInAnyOrderElementsOf(totals);
    List<Match> matches = new ArrayList<>();
    for (Sale a : sales) {
      sales.stream()
          .filter(b -> a.amount().compareTo(b.amount()) == 0)
          .forEach(b -> matches.add(new Match(a.id(), b.id())));
    }
    assertThat(driver.rows("matches", Match.class)).containsExactlyInAnyOrderElementsOf(matches);
  }

  private static BigDecimal withoutZeros(BigDecimal number) {
    return new BigDecimal(number.stripTrailingZeros().toPlainString());
  }

  private static Shop shopOf(List<Sale> sales) {
    List<BigDecimal> amounts = sales.stream().map(Sale::amount).toList();
    return new Shop(
        sales.get(0).shop(),
        amounts.stream().reduce(BigDecimal::add).orElseThrow(),
        sales.stream().map(Bill::of).reduce(Bill::add).orElseThrow(),
        amounts.stream()
            .max(Comparator.<BigDecimal>naturalOrder().thenComparing(BigDecimal::scale))
            .orElseThrow(),
        sales.stream()
            .map(Ranked::of)
            .sorted(comparing(Ranked::amount).reversed().thenComparing(Ranked::id))
            .limit(3)
            .toList());
  }
}
