package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Groups;
import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.State;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Joins that take one input by its own key. */
@Tag("seeded")
class SharedSideTest {
  private static final int SHOPS = 6;

  @TempDir Path folder;

  record Shop(long id, long owner) {}

  record Sale(long id, long shop) {}

  // The planner can follow a lambda only if its job is loaded from a jar.
  record IdOf() implements Function<Shop, Long> {
    @Override
    public Long apply(Shop shop) {
      return shop.id;
    }
  }

  record OwnerOf() implements Function<Shop, Long> {
    @Override
    public Long apply(Shop shop) {
      return shop.owner;
    }
  }

  record Both(long first, long second) {}

  /**
   * The shops are on the left and on the right, in every kind of join, and on both sides of one.
   */
  record Joins() implements Job {
    @Override
    public void define(Pipeline pipeline) {
      Rows<Shop> shops = pipeline.input(Input.of("shops", Shop.class, "id"));
      Groups<Long, Sale> sales =
          pipeline.input(Input.of("sales", Sale.class, "id")).groupBy(Long.class, Sale::shop);
      pipeline.output(
          "inner",
          sales.join("inner", byId(shops), Both.class, (s, at) -> new Both(s.id, at.owner)),
          "first");
      pipeline.output(
          "outer", byId(shops).outerJoin("outer", sales, Both.class, Joins::both), "first");
      pipeline.output(
          "lefts",
          sales.leftJoin("lefts", byId(shops), Both.class, (s, at) -> both(at, Optional.of(s))),
          "first");
      pipeline.output("idle", byId(shops).antiJoin("idle", sales), "id");
      pipeline.output(
          "twice",
          byId(shops).join("twice", byId(shops), Both.class, (a, b) -> new Both(a.id, b.owner)),
          "first");
      pipeline.output(
          "owners",
          shops
              .groupBy(Long.class, new OwnerOf())
              .join("owners", sales, Both.class, (at, s) -> new Both(at.id, s.id)),
          "first");
    }

    private static Groups<Long, Shop> byId(Rows<Shop> shops) {
      return shops.groupBy(Long.class, new IdOf());
    }

    private static Both both(Optional<Shop> shop, Optional<Sale> sale) {
      return new Both(shop.map(Shop::owner).orElse(-1L), sale.map(Sale::id).orElse(-1L));
    }
  }

  static LongStream seeds() {
    return Drivers.seeds(48);
  }

  @Test
  void onlyTheFirstJoinSavesTheRecords() {
    Store store = Drivers.newStore(folder, 4);
    try (var driver = new JobDriver(new Joins(), store, new ThreadRunner(store.storage(), 2))) {
      driver.submit("shops", List.of(Change.upsert(new Shop(1, 2))));
      driver.run();

      State state = store.state(store.head().number());
      assertThat(List.of("inner", "outer", "lefts", "idle", "twice", "owners"))
          .filteredOn(join -> state.digest(Operator.setOf(join)).rows() > 0)
          .hasSize(2)
          .contains("owners");
      Drivers.checkExplainedBytes(driver, store);
    }
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void allAreExactWhileKeysTurnHotAndColdAgain(long seed) {
    Random random = new Random(~seed);
    try (JobDriver driver = Drivers.anyThresholds(new Joins(), folder, random)) {
      for (int version = 0; version < 14; version++) {
        List<Change> shops = new ArrayList<>();
        List<Change> sales = new ArrayList<>();
        for (long shop = 0; shop < SHOPS; shop++) {
          if (random.nextInt(3) > 0) {
            shops.add(Change.upsert(new Shop(shop, random.nextInt(2))));
          }
          for (int i = new int[] {0, 0, 1, 3, 40}[random.nextInt(5)]; i > 0; i--) {
            sales.add(Change.upsert(new Sale(100 * shop + i, shop)));
          }
        }
        int sent = version == 0 ? 0 : random.nextInt(3);
        if (sent != 1) {
          driver.submitSnapshot("shops", shops);
        }
        if (sent != 2) {
          driver.submitSnapshot("sales", sales);
        }
        driver.run(random.nextInt(8) == 0 ? Mode.FULL : Mode.INCREMENTAL);
        driver.checkAgainstRerun();
        driver.engine().prepare(driver.job());
      }
    }
  }
}
