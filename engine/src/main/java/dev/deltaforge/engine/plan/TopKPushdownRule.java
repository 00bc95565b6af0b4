package dev.deltaforge.engine.plan;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.reduce.BuiltInReducers;
import dev.deltaforge.api.reduce.Reducer;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.reduce.Combiner;
import dev.deltaforge.engine.operator.reduce.FinalAggregate;
import dev.deltaforge.engine.operator.reduce.TopKCombiner;
import dev.deltaforge.engine.operator.topk.Projection;
import dev.deltaforge.engine.operator.topk.TopKFilter;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;

/**
 * Spares an ordered reducer its copy of published totals. Suppose that a job counts terms for each
 * domain, and then keeps each domain's top 20. The counting step sends only the best few dozen, and
 * reads more from its table when those run out. {@link TopKFilter} has the invariant.
 */
final class TopKPushdownRule {
  private TopKPushdownRule() {}

  static void apply(StepBuilder step) {
    step.inputs().removeIf(input -> pushDown(step, input));
  }

  /** A node, perhaps of another module, and the way from its rows to this module's copies. */
  private record Source<S>(Node<S> node, UnaryOperator<S> view) {
    @SuppressWarnings("unchecked") // A handover yields the type that it takes.
    static <S> Source<S> of(Node<S> node) {
      if (node instanceof Node.FlatMap<?, ?> map
          && (Object) map.function() instanceof Node.Handover<?> handover) {
        Source<S> before = of((Node<S>) map.from());
        UnaryOperator<S> copy = (UnaryOperator<S>) handover.copy();
        return new Source<>(before.node, row -> copy.apply(before.view.apply(row)));
      }
      return new Source<>(node, row -> row);
    }
  }

  /** Returns whether it has connected the input, by way of a top-k filter. */
  private static <K, S> boolean pushDown(StepBuilder step, KeyedInput<K, S> input) {
    if (!(step.planNodes().operator(input.channels().get(0))
            instanceof FinalAggregate<?, ?, ?> reducer
        && reducer.kind() == Operator.Kind.ORDERED)) {
      return false;
    }
    Node.Grouped<K, S> groups = input.groups();
    Source<S> source = Source.of(groups.from());
    Flow<S> rows = step.flowOf(source.node);
    if (!rows.servesTopKFilters()) {
      explainSkip(step, reducer.name(), groups.from());
      return false;
    }
    String set = Operator.setOf(reducer.name()) + "/cutoffs";
    int limit = reducer.combiner().mostPartials();
    String name = reducer.name();
    BiConsumer<RowWriter, S> key =
        (out, row) -> groups.keys().write(out, ChannelSinks.keyOf(name, groups, row));
    Node.Totals<?, ?, ?> totals = (Node.Totals<?, ?, ?>) source.node;
    Shape.Struct fields = (Shape.Struct) totals.rows().shape();
    Optional<Projection> onBytes = rankOnBytes(fields, groups, reducer.combiner());
    rows.intoTopKFilter(
        new TopKFilter<>(
            set, limit, source.view, key, input.value()::write, onBytes, input.route()),
        input.destination());
    step.applied(
        "'%s' is published and stored by its first field, '%s'. Where '%s' groups by that field, it is sent only the rows near the top, and saves no copy of the others.",
        totals.name(), fields.fields().get(0).name(), reducer.name());
    if (onBytes.isPresent()) {
      step.applied(
          "'%s' only picks fields for its key and its value, so rows are ranked without being decoded.",
          reducer.name());
    }
    return true;
  }

  /** Returns the reducer's value as a projection, if it is one and its key is the first field. */
  private static Optional<Projection> rankOnBytes(
      Shape.Struct row, Node.Grouped<?, ?> groups, Combiner<?, ?> combiner) {
    Reducer.Ordered<?, ?, ?> reducer = ((TopKCombiner<?, ?>) combiner).reducer();
    return Projections.of(groups.key(), row, groups.keys().shape())
        .filter(key -> key.columns().equals(List.of(new Projection.Column(0, false))))
        // A reducer of the job's own may have a codec that writes anything.
        .flatMap(key -> BuiltInReducers.valueFunctionOf(reducer))
        .flatMap(value -> Projections.of(value, row, reducer.values().shape()));
  }

  /** Says nothing unless the rows come from totals, which is when a small edit may help. */
  private static void explainSkip(StepBuilder step, String reducer, Node<?> from) {
    Node<?> source = from;
    while (source instanceof Node.FlatMap<?, ?> map) {
      source = map.from();
    }
    if (source instanceof Node.Totals<?, ?, ?> totals && totals.keyFields() > 1) {
      step.skipped(
          from instanceof Node.Totals
              ? "'%s' saves a copy of all rows of '%s', because these are not published as a table."
              : "'%s' saves all its rows, because a map or a filter stands between it and '%s'.",
          reducer,
          totals.name());
    }
  }
}
