package dev.deltaforge.testkit.engine;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Groups;
import dev.deltaforge.api.Keyed;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.ReducerCheck;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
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
    List<Match> matches = new ArrayList<>();
    for (Sale a : sales) {
      sales.stream()
          .filter(b -> a.amount().compareTo(b.amount()) == 0)
          .forEach(b -> matches.add(new Match(a.id(), b.id())));
    }
    assertThat(driver.rows("matches", Match.class)).containsExactlyInAnyOrderElementsOf(matches);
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
