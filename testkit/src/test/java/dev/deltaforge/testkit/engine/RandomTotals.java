package dev.deltaforge.testkit.engine;

import dev.deltaforge.api.Groups;
import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.testkit.engine.RandomJob.Item;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * A {@link RandomJob}, and over some of its steps totals with ordered reducers behind them. That is
 * the shape to which the planner applies top-k pushdown, if the totals are published. One more of
 * its totals gets several rows from each item, and the last may share the sort of a table.
 */
record RandomTotals(long seed) implements Job {
  record Cell(long row, long column) {}

  record CellCount(long row, long column, long count) {}

  record Total(long row, long column, long count, long amount) {}

  record Rank(@Descending long amount, long count, @Descending long column) {}

  // Rows are ranked on bytes for these. Outside a job's loader, the planner cannot read a lambda.
  record RowOf() implements Function<Total, Long> {
    @Override
    public Long apply(Total total) {
      return total.row();
    }
  }

  record AmountOf() implements Function<Total, Long> {
    @Override
    public Long apply(Total total) {
      return total.amount();
    }
  }

  record RankOf() implements Function<Total, Rank> {
    @Override
    public Rank apply(Total total) {
      return new Rank(total.amount, total.count, total.column);
    }
  }

  @Override
  public void define(Pipeline pipeline) {
    List<Rows<Item>> steps = new RandomJob(seed).steps(pipeline);
    Random random = new Random(seed).longs(2).mapToObj(Random::new).toList().get(1);
    for (int i = 0, count = 1 + random.nextInt(3); i < count; i++) {
      Rows<Item> items = steps.get(random.nextInt(1 + random.nextInt(steps.size())));
      int rows = 1 + random.nextInt(4);
      int columns = 16 << random.nextInt(4);
      Rows<Total> totals =
          items
              .groupBy(Cell.class, item -> new Cell(item.id() % rows, item.id() / rows % columns))
              .totals("totals", Total.class, Item::amount);
      if (random.nextInt(8) > 0) {
        pipeline.output("totals" + i, totals, "row", "column");
      }
      for (int j = 0, reducers = 1 + random.nextInt(3); j < reducers; j++) {
        Groups<Long, Total> groups = totals.groupBy(Long.class, anyKey(random));
        Rows<Item> ranked =
            groups.reduce("ranked", anyOrder(random)).map(Item.class, RandomJob::itemOf);
        pipeline.output("ranked" + i + "_" + j, ranked, "id");
      }
    }
    fanOut(pipeline, steps.get(random.nextInt(steps.size())), random);
    shareSort(pipeline, "shared", steps.get(random.nextInt(steps.size())), random.nextInt(8));
  }

  record Tagged(String tag, long amount, long id) {}

  record ById(long id, long count, long amount) {}

  record ByTag(String tag, long count, long ids, long amount) {}

  record TagCount(String tag, long count) {}

  record ToTagged() implements Function<Item, Tagged> {
    @Override
    public Tagged apply(Item item) {
      return new Tagged(item.tag(), item.amount(), item.id());
    }
  }

  record TagOf() implements Function<Item, String> {
    @Override
    public String apply(Item item) {
      return item.tag();
    }
  }

  record IdOf() implements Function<Item, Long> {
    @Override
    public Long apply(Item item) {
      return item.id();
    }
  }

  record Id() implements ToLongFunction<Item> {
    @Override
    public long applyAsLong(Item item) {
      return item.id();
    }
  }

  record Amount() implements ToLongFunction<Item> {
    @Override
    public long applyAsLong(Item item) {
      return item.amount();
    }
  }

  /** Adds totals, and by the bits of {@code tables} the tables whose sorts they can share. */
  static void shareSort(Pipeline pipeline, String name, Rows<Item> items, int tables) {
    Groups<String, Item> byTag = items.groupBy(String.class, new TagOf());
    Rows<ByTag> sums = byTag.totals(name + " sums", ByTag.class, new Id(), new Amount());
    pipeline.output(
        name + "_sums", (tables & 4) == 0 ? sums : sums.filter(it -> it.count > 1), "tag");
    pipeline.output(name + "_counts", byTag.totals(name + " counts", TagCount.class), "tag");
    if ((tables & 1) == 0) {
      pipeline.output(name + "_tagged", items.map(Tagged.class, new ToTagged()), "tag");
    }
    if ((tables & 2) == 0) {
      pipeline.output(name + "_items", items, "id");
    }
    pipeline.output(
        name + "_ids",
        items.groupBy(Long.class, new IdOf()).totals(name + " ids", ById.class, new Amount()),
        "id");
  }

  /** Publishes totals to which each item gives several rows of one first field. */
  private static void fanOut(Pipeline pipeline, Rows<Item> items, Random random) {
    int rows = 1 + random.nextInt(12);
    int columns = 2 << random.nextInt(6);
    int run = 2 + random.nextInt(6);
    Groups<Cell, Cell> cells =
        items
            .flatMap(
                Cell.class,
                (item, out) -> {
                  for (int i = 0; i < Math.floorMod(item.amount(), 13); i++) {
                    out.accept(
                        new Cell((item.id() + i / run) % rows, (item.id() + i * i) % columns));
                  }
                })
            .groupBy(Cell.class, cell -> cell);
    if (random.nextBoolean()) {
      pipeline.output("fanned", cells.totals("fanned", CellCount.class), "row", "column");
    } else {
      pipeline.output("fanned", cells.totals("fanned", Total.class, Cell::column), "row", "column");
    }
  }

  /** The key equals the totals' first field always, by chance, or for most columns. */
  private static Function<Total, Long> anyKey(Random random) {
    int n = 2 + random.nextInt(4);
    return switch (random.nextInt(4)) {
      case 0 -> new RowOf();
      case 1 -> total -> total.column % n;
      case 2 -> total -> (long) Math.floorMod(total.amount, n);
      default -> total -> total.column % n == 0 ? total.row + 1 : total.row;
    };
  }

  private static Reducer<Total, ?> anyOrder(Random random) {
    return switch (random.nextInt(3)) {
      case 0 -> Reducers.min(Long.class, new AmountOf());
      case 1 -> Reducers.max(Long.class, total -> total.amount * 128 + total.column);
      default -> {
        int k = 1 + random.nextInt(4);
        yield k % 2 == 0
            ? Reducers.top(k, Rank.class, new RankOf())
            : Reducers.top(k, Total.class, total -> total);
      }
    };
  }
}
