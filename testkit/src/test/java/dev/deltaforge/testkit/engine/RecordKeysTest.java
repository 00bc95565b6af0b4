package dev.deltaforge.testkit.engine;

import dev.deltaforge.api.Groups;
import dev.deltaforge.api.Job;
import dev.deltaforge.api.Keyed;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.testkit.engine.RandomJob.Item;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random pipelines that go on with totals, zips and tables whose keys are awkward records. */
class RecordKeysTest {
  record Spot(@Descending Optional<String> tag, List<Long> path) {}

  record SpotCount(@Descending Optional<String> tag, List<Long> path, long count) {}

  record SpotSum(@Descending Optional<String> tag, List<Long> path, long count, long sum) {}

  /** Its first field is a reducer's whole key, so its table can be written by that reducer. */
  record BySpot(Spot spot, String result) {}

  record Extended(long seed) implements Job {
    @Override
    public void define(Pipeline pipeline) {
      Random random = new Random(seed + 1);
      List<Rows<Item>> steps = new RandomJob(seed).steps(pipeline);
      for (int step = 0, count = 1 + random.nextInt(4); step < count; step++) {
        Groups<Spot, Item> one = anyGroups(random, steps);
        Optional<String> table = Optional.of("keyed" + step).filter(name -> random.nextInt(4) > 0);
        steps.add(
            switch (random.nextInt(3)) {
              case 0 -> items(one.totals("count", SpotCount.class), pipeline, table, "tag");
              case 1 ->
                  items(one.totals("sum", SpotSum.class, Item::amount), pipeline, table, "tag");
              default -> items(zip(random, one, anyGroups(random, steps)), pipeline, table, "spot");
            });
      }
      pipeline.output("last", steps.get(steps.size() - 1), "id");
    }

    private static Groups<Spot, Item> anyGroups(Random random, List<Rows<Item>> steps) {
      int width = 1 << random.nextInt(7);
      return steps
          .get(steps.size() - 1 - random.nextInt(random.nextBoolean() ? 2 : steps.size()))
          .groupBy(
              Spot.class,
              item ->
                  new Spot(
                      Optional.of(item.tag()).filter(tag -> item.amount() > 2),
                      item.id() % 5 == 0 ? List.of() : List.of(item.id() % width, 0L)));
    }

    /** Some rows may leave their key, so that only some tasks write their own part of a table. */
    private static Rows<BySpot> zip(Random random, Groups<Spot, Item> a, Groups<Spot, Item> b) {
      Keyed<Spot, ?> first = a.reduce("top", Reducers.top(2, Item.class, item -> item));
      Keyed<Spot, ?> second = b.reduce("amount", Reducers.sum(Item::amount));
      int strays = random.nextInt(3);
      return Keyed.zip(
          "both",
          List.of(first, second),
          BySpot.class,
          (spot, values) -> {
            String result = values.get(first, null) + "|" + values.get(second, null);
            return Math.floorMod(result.hashCode(), 16) < strays
                ? new BySpot(new Spot(spot.tag(), List.of()), "stray")
                : new BySpot(spot, result);
          });
    }

    private static <T extends Record> Rows<Item> items(
        Rows<T> rows, Pipeline pipeline, Optional<String> table, String key) {
      table.ifPresent(name -> pipeline.output(name, rows, key));
      return rows.map(Item.class, row -> RandomJob.itemOf(row.toString().hashCode() % 50, row));
    }
  }

  static LongStream seeds() {
    return Drivers.seeds(16);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void everyVersionEqualsAPlainRerun(long seed, @TempDir Path folder) {
    RandomPipelinesTest.checkTenVersions(new Extended(seed), seed, folder, Random::nextBoolean);
  }
}
