package dev.deltaforge.testkit.engine;

import dev.deltaforge.api.Groups;
import dev.deltaforge.api.Job;
import dev.deltaforge.api.JobModule;
import dev.deltaforge.api.Keyed;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.testkit.engine.RandomJob.Item;
import dev.deltaforge.testkit.engine.RandomTotals.Cell;
import dev.deltaforge.testkit.engine.RandomTotals.Total;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Scanner;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * A random pipeline in which one step can be edited without touching the others. Loaded from a jar,
 * it is divided into modules. The copy that is rerun for comparison is not.
 */
public final class EditedJob implements Job {
  private static final String RESOURCE = "steps.txt";

  /** Each has one step, except that the last has all that are left. */
  private static final List<Class<? extends Part>> PARTS =
      List.of(A.class, B.class, C.class, D.class, E.class, F.class, G.class);

  private final List<Draft> drafts;
  private final boolean isDivided;

  /** What a step yields. Later steps may rank its totals, if it has any. */
  record Step(Rows<Item> rows, Optional<Rows<Total>> totals) {
    Step(Rows<Item> rows) {
      this(rows, Optional.empty());
    }
  }

  /**
   * The steps that a draft's seed chooses from. A new operator gets a new value, so that the seeds
   * of the others keep their pipelines.
   */
  enum Kinds {
    BASIC,
    WITH_SEMI_JOINS,
    /** Only the {@link RandomAggregates}. */
    COMPOSED,
    /** Totals that mostly share the sort of a table. */
    SHARING,
    /** The basic ones, whose rows are saved. */
    SAVED,
    /** Only the {@link RandomLoops}. */
    LOOPS
  }

  /**
   * One step. The inputs have the positions 0 and 1, and the first step has 2.
   *
   * @param seed decides its kind, keys and reducers
   * @param knob is the k of its top-k, or a number that its last function captures
   */
  record Draft(int one, int other, long seed, int knob, boolean published, Kinds kinds) {
    Draft with(int otherKnob, boolean isPublished) {
      return new Draft(one, other, seed, otherKnob, isPublished, kinds);
    }

    Draft withSemiJoins() {
      return new Draft(one, other, seed, knob, published, Kinds.WITH_SEMI_JOINS);
    }

    /** Makes two steps in three composed ones. It changes nothing a second time. */
    Draft mostlyComposed() {
      return seed % 3 == 0
          ? withSemiJoins()
          : new Draft(one, other, seed, knob, published, Kinds.COMPOSED);
    }

    Draft oftenLooping() {
      return new Draft(one, other, seed, knob, published, seed % 2 == 0 ? Kinds.LOOPS : kinds);
    }

    Draft saved() {
      return new Draft(one, other, seed, knob, published, Kinds.SAVED);
    }

    /** Has every other step share a sort. */
    Draft oftenSharing() {
      return new Draft(one, other, seed, knob, published, seed % 2 == 0 ? Kinds.SHARING : kinds);
    }

    /** Otherwise the job's own class publishes the step, and no module changes if it stops. */
    boolean isPublishedByItsModule() {
      return published && seed % 4 != 0;
    }

    String line() {
      return "%d %d %d %d %b %s".formatted(one, other, seed, knob, published, kinds);
    }

    static Draft parse(String line) {
      Scanner in = new Scanner(line);
      return new Draft(
          in.nextInt(),
          in.nextInt(),
          in.nextLong(),
          in.nextInt(),
          in.nextBoolean(),
          Kinds.valueOf(in.next()));
    }
  }

  /** Reads the steps from its jar. */
  public EditedJob() {
    drafts = withLastPublished(read(RESOURCE));
    isDivided = true;
  }

  EditedJob(List<Draft> drafts) {
    this.drafts = withLastPublished(drafts);
    isDivided = false;
  }

  /** Returns the resources of the job's jar. Each module reads only its own. */
  static Map<String, String> resourcesOf(List<Draft> drafts) {
    Map<String, String> resources = new TreeMap<>();
    List<Draft> all = withLastPublished(drafts);
    for (int place = 0; place < all.size(); place++) {
      Draft draft = all.get(place);
      resources.merge(RESOURCE, drafts.get(place).line() + "\n", String::concat);
      resources.merge(
          resourceOf(place),
          draft.with(draft.knob, draft.isPublishedByItsModule()).line() + "\n",
          String::concat);
    }
    return resources;
  }

  /** Names the resource of the module that has the draft at this place. */
  static String resourceOf(int place) {
    return "part-" + partOf(place);
  }

  private static int partOf(int place) {
    return Math.min(place, PARTS.size() - 1);
  }

  private static List<Draft> withLastPublished(List<Draft> drafts) {
    List<Draft> all = new ArrayList<>(drafts);
    Draft last = all.remove(all.size() - 1);
    all.add(last.with(last.knob, true));
    return all;
  }

  private static List<Draft> read(String resource) {
    try (InputStream in = EditedJob.class.getClassLoader().getResourceAsStream(resource)) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .map(Draft::parse)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void define(Pipeline pipeline) {
    List<Step> steps =
        new ArrayList<>(isDivided ? pipeline.include(Inputs.class) : new Inputs().define(pipeline));
    for (Draft draft : drafts) {
      String name = "s" + steps.size();
      Step step =
          isDivided ? include(pipeline, steps.size()) : step(pipeline, name, draft, steps::get);
      steps.add(step);
      if (draft.published && !(isDivided && draft.isPublishedByItsModule())) {
        pipeline.output(name, step.rows, "id");
      }
    }
  }

  private static Step include(Pipeline pipeline, int position) {
    int place = position - 2;
    return place < 0
        ? pipeline.include(Inputs.class).get(position)
        : pipeline.include(PARTS.get(partOf(place))).get(place - partOf(place));
  }

  public static final class Inputs implements JobModule<List<Step>> {
    @Override
    public List<Step> define(Pipeline pipeline) {
      return RandomJob.INPUTS.stream()
          .map(name -> new Step(pipeline.input(Input.of(name, Item.class, "id"))))
          .toList();
    }
  }

  abstract static class Part implements JobModule<List<Step>> {
    @Override
    public List<Step> define(Pipeline pipeline) {
      int first = PARTS.indexOf(getClass()) + 2;
      List<Step> steps = new ArrayList<>();
      for (Draft draft : read(resourceOf(first - 2))) {
        String name = "s" + (first + steps.size());
        Step step =
            step(
                pipeline,
                name,
                draft,
                at -> at < first ? include(pipeline, at) : steps.get(at - first));
        steps.add(step);
        if (draft.published) {
          pipeline.output(name, step.rows, "id");
        }
      }
      return steps;
    }
  }

  public static final class A extends Part {}

  public static final class B extends Part {}

  public static final class C extends Part {}

  public static final class D extends Part {}

  public static final class E extends Part {}

  public static final class F extends Part {}

  public static final class G extends Part {}

  private static Step step(Pipeline pipeline, String name, Draft draft, IntFunction<Step> earlier) {
    Step one = earlier.apply(draft.one);
    Step other = earlier.apply(draft.other);
    Optional<Rows<Total>> offered = one.totals.or(other::totals);
    if (offered.isPresent() && Math.floorMod(draft.seed, 5) < 3) {
      return new Step(ranked(name, offered.get(), draft.knob), offered);
    }
    List<Rows<Total>> totals = new ArrayList<>();
    Rows<Item> rows = rowsOf(pipeline, name, draft, one.rows, other.rows, totals::add);
    return new Step(
        draft.kinds == Kinds.SAVED ? rows.saved(name + " rows") : rows,
        totals.stream().findFirst());
  }

  private static Rows<Item> rowsOf(
      Pipeline pipeline,
      String name,
      Draft draft,
      Rows<Item> one,
      Rows<Item> other,
      Consumer<Rows<Total>> offer) {
    Random random = new Random(draft.seed);
    int knob = draft.knob;
    if (draft.kinds == Kinds.COMPOSED) {
      return RandomAggregates.step(name, random, one, other, knob);
    } else if (draft.kinds == Kinds.LOOPS) {
      return RandomLoops.step(name, random, one, other, knob);
    } else if (draft.kinds == Kinds.SHARING) {
      if (knob % 4 > 0) {
        pipeline.output(name + "_items", one, "id");
      }
      return one.groupBy(Long.class, new RandomTotals.IdOf())
          .totals(name + " totals", RandomTotals.ById.class, new RandomTotals.Amount())
          .map(Item.class, total -> RandomJob.itemOf(total.id() / knob, total));
    }
    int width = 1 << random.nextInt(5);
    Groups<Long, Item> groups = grouped(one, width);
    boolean semiJoins = draft.kinds == Kinds.WITH_SEMI_JOINS;
    return switch (random.nextInt(semiJoins ? 12 : 10)) {
      case 0 ->
          one.map(Item.class, item -> new Item(item.id() % 50, item.tag(), item.amount() + knob));
      case 1 -> one.union(other).filter(item -> (item.id() + item.amount()) % (knob + 1) != 0);
      case 2 ->
          groups.reduceWhole(
              name,
              Item.class,
              (key, items, out) ->
                  out.accept(RandomJob.itemOf(key, items.iterator().next() + "" + knob)));
      case 3 -> {
        Keyed<Long, ?> first = reduced(name + " first", random, groups, knob);
        Keyed<Long, ?> second = reduced(name + " second", random, grouped(other, 2 * width), 2);
        yield Keyed.zip(
            name,
            List.of(first, second),
            Item.class,
            (key, row) ->
                RandomJob.itemOf(key, row.get(first, null) + "|" + row.get(second, null) + knob));
      }
      case 4, 5 -> joined(name, random, one, other, knob);
      case 6, 7 -> {
        Rows<Total> totals = totalsOf(pipeline, name, random, one, knob);
        offer.accept(totals);
        yield ranked(name, totals, knob);
      }
      case 8, 9 ->
          semiJoins
              ? semiJoined(name, random, one, other, knob)
              : reduced(name, random, groups, knob).map(Item.class, RandomJob::itemOf);
      default -> reduced(name, random, groups, knob).map(Item.class, RandomJob::itemOf);
    };
  }

  private static Keyed<Long, ?> reduced(
      String name, Random random, Groups<Long, Item> groups, int knob) {
    return switch (random.nextInt(8)) {
      case 0 -> groups.reduce(name, Reducers.count());
      case 1 -> groups.reduce(name, Reducers.sum(item -> item.amount() * knob));
      case 2 -> groups.reduce(name, Reducers.mean(item -> item.amount() / 3.0));
      case 3 -> groups.countDistinct(name, Long.class, item -> item.amount() % knob);
      case 4 ->
          groups.reduce(
              name,
              Reducers.merging(
                  Long.class, item -> 2 * (item.id() * knob + item.amount()) + 3, (a, b) -> a * b));
      default -> groups.reduce(name, Reducers.top(knob, Item.class, item -> item));
    };
  }

  /** The left side has a hot key. The right has at most two rows a key, so joins can be chained. */
  private static Rows<Item> joined(
      String name, Random random, Rows<Item> one, Rows<Item> other, int knob) {
    Groups<Long, Item> left =
        one.groupBy(Long.class, item -> item.amount() < 3 ? 0L : Math.floorMod(item.id(), 40));
    Groups<Long, Item> right =
        grouped(other, 80)
            .reduce(name + " least", Reducers.min(Item.class, item -> item))
            .map(Item.class, (key, item) -> item)
            .groupBy(Long.class, item -> (long) Math.floorMod(item.id(), 40));
    return switch (random.nextInt(3)) {
      case 0 ->
          left.join(name, right, Item.class, (l, r) -> RandomJob.itemOf(l.id(), l + "" + r + knob));
      case 1 ->
          left.leftJoin(
              name, right, Item.class, (l, r) -> RandomJob.itemOf(l.id(), l + "" + r + knob));
      default ->
          left.outerJoin(
              name,
              right,
              Item.class,
              (l, r) -> RandomJob.itemOf(l.or(() -> r).orElseThrow().id(), l + "" + r + knob));
    };
  }

  /**
   * The left side has a hot key. The knob turns a semi join into an anti join, which keeps its
   * state, and may also change the right side's key, which does not.
   */
  private static Rows<Item> semiJoined(
      String name, Random random, Rows<Item> one, Rows<Item> other, int knob) {
    int width = 40 + (random.nextBoolean() ? knob / 2 : 0);
    Groups<Long, Item> left =
        one.groupBy(Long.class, item -> item.amount() < 3 ? 0L : Math.floorMod(item.id(), 40));
    Groups<Long, Item> right = grouped(other.filter(item -> item.amount() % 3 == 0), width);
    return knob % 2 == 0 ? left.semiJoin(name, right) : left.antiJoin(name, right);
  }

  private static Rows<Total> totalsOf(
      Pipeline pipeline, String name, Random random, Rows<Item> items, int knob) {
    int rows = 1 + random.nextInt(4);
    Rows<Total> totals =
        items
            .groupBy(Cell.class, item -> new Cell(item.id() % rows, item.id() / rows))
            .totals(name + " totals", Total.class, Item::amount);
    if (knob % 4 > 0) {
      pipeline.output(name + "_totals", totals, "row", "column");
    }
    return totals;
  }

  /** Two top-k steps, which are pushed down if the totals are published. */
  private static Rows<Item> ranked(String name, Rows<Total> totals, int knob) {
    Groups<Long, Total> keyPrefixes = totals.groupBy(Long.class, Total::row);
    return keyPrefixes
        .reduce(name + " top", Reducers.top(knob, Long.class, Total::amount))
        .map(Item.class, RandomJob::itemOf)
        .union(
            keyPrefixes
                .reduce(name + " max", Reducers.max(Long.class, Total::column))
                .map(Item.class, RandomJob::itemOf));
  }

  private static Groups<Long, Item> grouped(Rows<Item> rows, int width) {
    return rows.groupBy(Long.class, item -> (long) Math.floorMod(item.id(), width));
  }
}
