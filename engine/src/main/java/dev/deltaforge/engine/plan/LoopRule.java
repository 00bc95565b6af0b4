package dev.deltaforge.engine.plan;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.graph.Pair;
import dev.deltaforge.engine.operator.loop.LoopCoordinator;
import dev.deltaforge.engine.operator.loop.LoopResult;
import dev.deltaforge.engine.operator.loop.LoopRow;
import dev.deltaforge.engine.operator.loop.Round;

/** Gives a loop a stage for each round that it may take. A run skips those without rows. */
final class LoopRule {
  private LoopRule() {}

  static <K, B, V, E, M, R> void plan(StepBuilder step, Node.Loop<K, B, V, E, M, R> loop) {
    Flow<Pair<K, V>> results = step.output();
    String name = step.uniqueName(loop.name());
    int result = step.add(new LoopResult<>(name, loop, SavedRecords::check, results), results);
    int next = result;
    for (int number = loop.rounds(); number >= 0; number--) {
      var round = new Round<>(name, loop, SavedRecords::check, number, next, result);
      next = next == result ? step.add(round, result) : step.add(round, next, result);
    }
    ChannelSinks.Value<B> base = rowOf(LoopRow.BASE, loop.bases());
    step.feed(
        new Node.Grouped<K, Pair<K, B>>(loop.from(), loop.keys(), Pair::first),
        (out, entry) -> base.write(out, entry.second()),
        next);
    step.feed(
        new Node.Grouped<>(loop.edges().from(), loop.keys(), loop.edges().key()),
        rowOf(LoopRow.EDGE, loop.edgeRows()),
        next);
    step.coordinatedBy(run -> new LoopCoordinator());
    step.applied(
        "'%s' is a loop, so it saves its edges once, and how each key's messages differ from round to round.",
        name);
  }

  private static <T> ChannelSinks.Value<T> rowOf(LoopRow kind, Codec<T> codec) {
    return (out, row) -> {
      kind.write(out);
      codec.write(out, row);
    };
  }
}
