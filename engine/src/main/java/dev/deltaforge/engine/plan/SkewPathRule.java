package dev.deltaforge.engine.plan;

import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.reduce.Combiner;
import dev.deltaforge.engine.operator.reduce.FinalAggregate;
import dev.deltaforge.engine.operator.reduce.PartialAggregate;
import dev.deltaforge.engine.operator.reduce.WholeGroup;
import dev.deltaforge.engine.operator.skew.SkewedKeys;

/**
 * Lets the values of a hot key be reduced in pieces, on all partitions, before they go to the key's
 * owning partition. Counts and sums need no such path, since each sender combines them.
 */
final class SkewPathRule {
  private SkewPathRule() {}

  static void apply(StepBuilder step) {
    step.inputs().replaceAll(input -> reroute(step, input));
  }

  private static <K, S> KeyedInput<K, S> reroute(StepBuilder step, KeyedInput<K, S> input) {
    int owner = input.channels().get(0);
    Operator operator = step.planNodes().operator(owner);
    if (operator instanceof WholeGroup) {
      step.skipped(
          "'%s' needs all of a key's values in one task. An invertible, ordered or mergeable reducer would not.",
          operator.name());
    }
    if (!(operator instanceof FinalAggregate<?, ?, ?> reducer)) {
      return input;
    }
    Combiner<?, ?> combiner = reducer.combiner();
    if (!combiner.canBeSplit()) {
      step.skipped(
          "'%s' merges decimals, whose scales may depend on the order of merging. So a key's values stay in one task, which keeps to one order.",
          reducer.name());
      return input;
    }
    String name = step.uniqueName(reducer.name() + " (hot keys)");
    int partial =
        step.add(new PartialAggregate<>(name, reducer.keys().shape(), combiner, owner), owner);
    step.coordinatedBy(SkewedKeys::new);
    step.applied(
        "'%s' can reduce a key's values in pieces, so those of a hot key are spread over the partitions, and '%s' reduces them first.",
        reducer.name(), name);
    ChannelSinks.SkewPath skewPath = new ChannelSinks.SkewPath(partial, combiner.mostPartials());
    return input.via(
        ChannelSinks.withSkewPath(reducer.name(), input.groups(), input.value(), owner, skewPath),
        owner,
        partial);
  }
}
