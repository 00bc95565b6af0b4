package dev.deltaforge.testkit.engine;

import dev.deltaforge.api.Groups;
import dev.deltaforge.api.Job;
import dev.deltaforge.api.Keyed;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.testkit.Change;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A pipeline drawn from all operators by a seed. Every step maps items to items, so any may follow.
 * A negative seed adds semi joins at the end, and one from {@link #SEMI_JOINS_ANYWHERE} on draws
 * them among the other steps.
 */
record RandomJob(long seed) implements Job {
  static final List<String> INPUTS = List.of("left", "right");

  static final long SEMI_JOINS_ANYWHERE = 1L << 48;

  /** From this seed on, about half of the steps are also saved, and a third end in a loop. */
  static final long SAVED_AND_LOOPED = 1L << 49;

  /** Joins multiply rows, so a pipeline has only so many. */
  private static final int MOST_JOINS = 2;

  record Item(long id, String tag, long amount) {}

  /** Returns upserts and deletes of few, skewed keys, so that they meet one another. */
  static List<Change> anyChanges(Random random, int most) {
    return IntStream.range(0, random.nextInt(most + 1))
        .mapToObj(
            i -> {
              String tag = "t\0".repeat(random.nextInt(1 + random.nextInt(6)));
              Item item = new Item(random.nextInt(120), tag, random.nextInt(13) - 6);
              return random.nextInt(4) == 0 ? Change.delete(item) : Change.upsert(item);
            })
        .toList();
  }

  /** Returns a new record for every key. */
  static List<Change> allChanged(Random random) {
    String tag = Long.toString(random.nextLong());
    return IntStream.range(0, 120)
        .mapToObj(id -> Change.upsert(new Item(id, tag, random.nextInt(13) - 6)))
        .toList();
  }

  @Override
  public void define(Pipeline pipeline) {
    steps(pipeline);
  }

  /** Declares the job, and returns the rows of its inputs and of each step up to the semi join. */
  List<Rows<Item>> steps(Pipeline pipeline) {
    Random random = new Random(seed);
    List<Rows<Item>> steps = new ArrayList<>();
    INPUTS.forEach(input -> steps.add(pipeline.input(Input.of(input, Item.class, "id"))));
    int joins = 0;
    for (int step = 0, count = 2 + random.nextInt(7); step < count; step++) {
      Rows<Item> one = steps.get(steps.size() - 1 - random.nextInt(2));
      Rows<Item> other = steps.get(random.nextInt(steps.size()));
      Rows<Item> next =
          seed >= SEMI_JOINS_ANYWHERE && random.nextInt(3) == 0
              ? semiJoined(random, one, other)
              : switch (random.nextInt(joins < MOST_JOINS ? 4 : 3)) {
                case 0 -> stateless(random, one, other);
                case 1, 2 -> reduced(random, one, other);
                default -> joined(random, one, other, joins++);
              };
      if (seed >= SAVED_AND_LOOPED && random.nextInt(3) == 0) {
        next = RandomLoops.step("loop", random, next, other, 3);
      }
      if (seed >= SAVED_AND_LOOPED && random.nextBoolean()) {
        next = next.saved("saved");
      }
      steps.add(next);
      if (step == count - 1 || random.nextBoolean()) {
        pipeline.output("table" + step, next, "id");
      }
    }
    if (seed < 0) {
      addSemiJoin(pipeline, random, steps);
    }
    return steps;
  }

  /** Adds a semi or anti join of any two steps, which may be the same, and one step behind it. */
  private static void addSemiJoin(Pipeline pipeline, Random random, List<Rows<Item>> steps) {
    Supplier<Rows<Item>> any = () -> steps.get(random.nextInt(steps.size()));
    // Several different rows for each item, or a sender would seldom see enough to find a key hot.
    Rows<Item> many =
        any.get()
            .flatMap(
                Item.class,
                (item, out) ->
                    IntStream.range(0, 12)
                        .forEach(i -> out.accept(new Item(item.id, item.tag + i, item.amount))));
    Rows<Item> kept = semiJoined(random, many, any.get());
    Rows<Item> next =
        switch (random.nextInt(4)) {
          case 0 -> reduced(random, kept, any.get());
          case 1 -> joined(random, kept, steps.get(0), MOST_JOINS);
          case 2 -> semiJoined(random, any.get(), kept);
          default -> semiJoined(random, kept, any.get());
        };
    pipeline.output("semi", kept, "id");
    pipeline.output("after_semi", next, "id");
  }

  private static Rows<Item> stateless(Random random, Rows<Item> one, Rows<Item> other) {
    int n = 2 + random.nextInt(5);
    return switch (random.nextInt(4)) {
      case 0 -> one.map(Item.class, item -> new Item(item.id % n, item.tag, item.amount % n));
      case 1 -> one.filter(item -> (item.id + item.amount) % n != 0);
      case 2 -> one.union(other);
      default ->
          one.flatMap(
              Item.class,
              (item, out) -> {
                for (int copy = 0; copy < Math.floorMod(item.amount, 4); copy++) {
                  out.accept(new Item(item.id + copy / 2, item.tag, item.amount * n + item.id));
                }
              });
    };
  }

  private static Rows<Item> reduced(Random random, Rows<Item> one, Rows<Item> other) {
    int width = 1 << random.nextInt(5);
    Groups<Long, Item> groups = grouped(one, width);
    return switch (random.nextInt(8)) {
      case 0 -> one.distinct();
      case 1 -> groups.reduceWhole("whole", Item.class, RandomJob::withMedian);
      case 2 -> {
        Keyed<Long, ?> first = anyReducer(random, groups);
        Keyed<Long, ?> second = anyReducer(random, grouped(other, 2 * width));
        yield Keyed.zip(
            "zip",
            List.of(first, second),
            Item.class,
            (key, values) -> itemOf(key, values.get(first, null) + "|" + values.get(second, null)));
      }
      default -> anyReducer(random, groups).map(Item.class, RandomJob::itemOf);
    };
  }

  private static Keyed<Long, ?> anyReducer(Random random, Groups<Long, Item> groups) {
    return switch (random.nextInt(11)) {
      case 0 -> groups.reduce("count", Reducers.count());
      case 1 -> groups.reduce("sum", Reducers.sum(Item::amount));
      case 2 -> groups.reduce("mean", Reducers.mean(item -> item.amount / 3.0));
      case 3 -> groups.reduce("exact", Reducers.exactSum(item -> Math.pow(-7.1, item.id % 40)));
      case 4 ->
          groups.reduce("money", Reducers.decimalSum(i -> BigDecimal.valueOf(5 * i.amount, 2)));
      case 5 -> groups.reduce("min", Reducers.min(String.class, Item::tag));
      case 6 -> groups.reduce("max", Reducers.max(Long.class, Item::amount));
      case 7 -> groups.reduce("top", Reducers.top(1 + random.nextInt(6), Item.class, item -> item));
      case 8 -> groups.countDistinct("different", Long.class, Item::amount);
      // A product has no inverse, and counts each repeat.
      default ->
          groups.reduce(
              "product",
              Reducers.merging(Long.class, i -> 2 * (i.id * 13 + i.amount) + 3, (a, b) -> a * b));
    };
  }

  private static Rows<Item> joined(Random random, Rows<Item> one, Rows<Item> other, int earlier) {
    int width = 40 << earlier + random.nextInt(3);
    boolean skewsLeft = random.nextBoolean();
    Groups<Long, Item> left = earlier == 0 && skewsLeft ? skewed(one, width) : grouped(one, width);
    Groups<Long, Item> right =
        earlier == 0 && !skewsLeft ? skewed(other, width) : grouped(other, width);
    return switch (random.nextInt(3)) {
      case 0 ->
          left.join("inner", right, Item.class, (l, r) -> pair(Optional.of(l), Optional.of(r)));
      case 1 -> left.leftJoin("left", right, Item.class, (l, r) -> pair(Optional.of(l), r));
      default -> left.outerJoin("outer", right, Item.class, RandomJob::pair);
    };
  }

  /**
   * Few right rows pass the filter, so that counts often reach and leave zero. Those that pass may
   * be repeated, so that a count outweighs the left rows of a hot key.
   */
  private static Rows<Item> semiJoined(Random random, Rows<Item> one, Rows<Item> other) {
    int width = 1 << random.nextInt(7);
    int share = 1 << 2 * random.nextInt(4);
    Groups<Long, Item> left = random.nextInt(4) > 0 ? skewed(one, width) : grouped(one, width);
    int copies = random.nextInt(3) == 0 ? 1 : 500;
    Rows<Item> partners =
        other
            .filter(item -> (item.id + item.amount) % share == 0)
            .flatMap(Item.class, (item, out) -> Collections.nCopies(copies, item).forEach(out));
    Groups<Long, Item> right =
        random.nextBoolean() ? skewed(partners, width) : grouped(partners, width);
    return random.nextBoolean() ? left.semiJoin("semi", right) : left.antiJoin("anti", right);
  }

  private static Groups<Long, Item> grouped(Rows<Item> rows, int width) {
    return rows.groupBy(Long.class, item -> (long) Math.floorMod(item.id, width));
  }

  /** Puts most items under one key, which a small task finds hot. */
  private static Groups<Long, Item> skewed(Rows<Item> rows, int width) {
    return rows.groupBy(Long.class, i -> i.amount < 3 ? 0L : Math.floorMod(i.id, width));
  }

  private static void withMedian(Long key, Iterable<Item> items, Consumer<Item> out) {
    List<Item> all = new ArrayList<>();
    items.forEach(all::add);
    out.accept(all.get(all.size() / 2));
    out.accept(itemOf(key, items.iterator().next()));
  }

  private static Item pair(Optional<Item> left, Optional<Item> right) {
    return itemOf(left.or(() -> right).orElseThrow().id, left + "" + right);
  }

  static Item itemOf(long id, Object result) {
    String text = result.toString();
    return new Item(id, Integer.toString(text.hashCode()), text.hashCode() % 10);
  }
}
