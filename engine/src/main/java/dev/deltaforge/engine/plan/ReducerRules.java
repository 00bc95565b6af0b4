package dev.deltaforge.engine.plan;

import dev.deltaforge.api.codec.Unit;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.graph.Pair;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.engine.operator.reduce.Combiner;
import dev.deltaforge.engine.operator.reduce.Count;
import dev.deltaforge.engine.operator.reduce.FinalAggregate;
import dev.deltaforge.engine.operator.reduce.MergeTree;
import dev.deltaforge.engine.operator.reduce.Sum;
import dev.deltaforge.engine.operator.reduce.TopKCombiner;
import dev.deltaforge.engine.operator.reduce.WholeGroup;

/** The strategies that give each reduction the cheapest operator that its reducer's laws allow. */
final class ReducerRules {
  private ReducerRules() {}

  /** Returns a strategy for the reductions whose reducer is of this kind. */
  static <L> PlanRule forReducer(String name, Class<L> kind, Strategy<L> strategy) {
    return new PlanRule(
        name,
        step -> {
          if (step.declaration() instanceof Node.Reduce<?, ?, ?> reduce
              && kind.isInstance(reduce.reducer())) {
            strategy.plan(step, reduce, kind.cast(reduce.reducer()));
            return true;
          }
          return false;
        });
  }

  interface Strategy<L> {
    void plan(StepBuilder step, Node.Reduce<?, ?, ?> reduce, L reducer);
  }

  /** Counts and sums, from which a value can be subtracted. */
  static <K, S, V, R> void invertible(
      StepBuilder step, Node.Reduce<K, S, R> reduce, Reducer.Invertible<S, V, R> reducer) {
    String name = step.uniqueName(reduce.name());
    Node.Grouped<K, S> groups = reduce.groups();
    Flow<Pair<K, R>> results = step.output();
    if (reducer.zero() instanceof Unit) {
      Count<K, V, R> count = new Count<>(name, groups.keys(), reducer, results);
      step.feed(groups, ChannelSinks.nothing(), step.add(count, results));
      step.applied("'%s' only counts rows, so it saves each key with its count.", name);
    } else {
      Sum<K, V, R> sum = new Sum<>(name, groups.keys(), reducer, SavedRecords::check, results);
      step.feed(groups, ChannelSinks.summand(name, sum, reducer), step.add(sum, results));
      step.applied(
          "'%s' can subtract a value, so it saves one sum for each key, and no values.", name);
    }
  }

  /** Minimum, maximum and top-k, which need only a key's first values. */
  static <K, S, V, R> void ordered(
      StepBuilder step, Node.Reduce<K, S, R> reduce, Reducer.Ordered<S, V, R> reducer) {
    Combiner<V, R> topK = new TopKCombiner<>(reducer);
    String name =
        addFinalAggregate(
            step, reduce, topK, ChannelSinks.valueFor(reduce.name(), topK, reducer::valueOf));
    step.applied(
        "'%s' needs only each key's top %s, so it saves its values sorted, and a change reads only the first ones.",
        name, topK.mostPartials());
  }

  /** Reducers that can merge two partial results, but not subtract one. */
  static <K, S, V, R> void mergeable(
      StepBuilder step, Node.Reduce<K, S, R> reduce, Reducer.Mergeable<S, V, R> reducer) {
    Combiner<V, R> tree = new MergeTree<>(reducer, SavedRecords::check);
    String name =
        addFinalAggregate(
            step, reduce, tree, ChannelSinks.valueFor(reduce.name(), tree, reducer::valueOf));
    step.applied(
        "'%s' can merge values but not subtract them, so it saves them all, with a tree of partial results for each large key.",
        name);
  }

  /** Reducers without any law, which {@code reduceWhole} declares. */
  static <K, S, T> void arbitrary(StepBuilder step, Node.ReduceWhole<K, S, T> reduce) {
    Flow<T> rows = step.output();
    String name = step.uniqueName(reduce.name());
    WholeGroup<K, S, T> whole =
        new WholeGroup<>(name, reduce.groups().keys(), reduce.values(), reduce.reducer(), rows);
    step.feed(reduce.groups(), reduce.values()::write, step.add(whole, rows));
    step.applied(
        "'%s' uses reduceWhole, so it saves all values, and a change reads its key's whole group.",
        name);
  }

  /** Adds the operator that saves a key's values, and returns its name. */
  private static <K, S, R> String addFinalAggregate(
      StepBuilder step,
      Node.Reduce<K, S, R> reduce,
      Combiner<?, R> combiner,
      ChannelSinks.Value<S> value) {
    String name = step.uniqueName(reduce.name());
    Flow<Pair<K, R>> results = step.output();
    int owner =
        step.add(new FinalAggregate<>(name, reduce.groups().keys(), combiner, results), results);
    step.feed(reduce.groups(), value, owner);
    return name;
  }
}
