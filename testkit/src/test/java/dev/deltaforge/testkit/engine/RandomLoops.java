package dev.deltaforge.testkit.engine;

import dev.deltaforge.api.Groups;
import dev.deltaforge.api.Keyed;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.testkit.engine.RandomJob.Item;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;

/** Loops over a graph whose keys come from some items, and whose edges from others. */
final class RandomLoops {
  private RandomLoops() {}

  static Rows<Item> step(String name, Random random, Rows<Item> keys, Rows<Item> links, int knob) {
    long width = 4L << random.nextInt(5);
    int rounds = knob + random.nextInt(6);
    Keyed<Long, Long> bases =
        keys.groupBy(Long.class, item -> Math.floorMod(item.id(), width))
            .reduce(name + " bases", Reducers.sum(Item::amount));
    Groups<Long, Item> edges = links.groupBy(Long.class, item -> Math.floorMod(item.id(), width));
    Keyed<Long, ?> values =
        switch (random.nextInt(5)) {
          case 0 ->
              bases
                  .iterate(name, Long.class)
                  .start((key, base) -> base)
                  .send(
                      edges, edge -> targetOf(edge, width), (value, edge) -> value + edge.amount())
                  .gather(Reducers.sum(share -> share))
                  .update((key, base, sum) -> (base + sum.orElse(7L)) % 5)
                  .rounds(rounds);
          case 1 ->
              bases
                  .iterate(name, Long.class)
                  .start((key, base) -> base * 100 + key)
                  .send(edges, edge -> targetOf(edge, width), (label, edge) -> label)
                  .gather(Reducers.min(Long.class, label -> label))
                  .update((key, base, least) -> Math.min(base * 100 + key, least.orElse(1L << 62)))
                  .untilStable((int) width + knob);
          case 2 ->
              bases
                  .iterate(name, String.class)
                  .start((key, base) -> "")
                  .send(edges, edge -> targetOf(edge, width), (value, edge) -> value + edge.tag())
                  .gather(Reducers.top(2, String.class, text -> text))
                  .update((key, base, top) -> "" + (base + top.orElse(List.of()).hashCode()) % 3)
                  .rounds(rounds);
          case 3 ->
              bases
                  .iterate(name, Long.class)
                  .start((key, base) -> key % 3)
                  .send(
                      edges,
                      edge -> targetOf(edge, width),
                      (value, edge) -> BigDecimal.valueOf(value, (int) (value & 1)))
                  .gather(Reducers.decimalSum(share -> share))
                  .update((key, base, sum) -> sum.toString().hashCode() % 4L)
                  .rounds(rounds);
          default ->
              bases
                  .iterate(name, Long.class)
                  .start((key, base) -> base)
                  .send(edges, edge -> targetOf(edge, width), (value, edge) -> value)
                  .gather(Reducers.count())
                  .update((key, base, count) -> base + count.orElse(0L))
                  .untilStable(2);
        };
    return values.map(Item.class, RandomJob::itemOf);
  }

  /** Makes long chains, cycles, edges to the sender itself, and one key that many reach. */
  private static long targetOf(Item edge, long width) {
    return edge.amount() == 6 ? 0 : Math.floorMod(edge.id() + edge.amount() % 3, width + 1);
  }
}
