package dev.deltaforge.engine.operator.join;

import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.engine.shuffle.Weights;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/**
 * Pairs the two sides of one key after another. Both sides are streamed, and a pair's weight is the
 * product of its rows' weights.
 *
 * <p>Split the left side into the rows that it gains, those that it loses, and those that it keeps.
 * The change to the pairs is then
 *
 * <pre>
 * gained × right after  −  lost × right before  +  kept × change to the right
 * </pre>
 *
 * <p>Unlike the textbook rule, this one never pairs a row that goes with a row that comes. Every
 * pair that the job's function sees exists before or after the run, so the cost follows the change
 * to the result.
 */
final class JoinMatcher<L, R, T> implements Matcher {
  private final Node.Join<?, L, R, T> join;
  private final GroupCursor group;
  private final OperatorContext context;
  private final List<Sink<T>> lanes;
  private final JoinSide<L> left;
  private final JoinSide<R> right;

  JoinMatcher(
      Node.Join<?, L, R, T> join,
      GroupCursor group,
      OperatorContext context,
      String set,
      Sink<T> sink) {
    this.join = join;
    this.group = group;
    this.context = context;
    this.lanes = sink.lanes();
    left = new JoinSide<>(JoinTags.LEFT, join.leftRows(), group, context, set);
    right = new JoinSide<>(JoinTags.RIGHT, join.rightRows(), group, context, set);
  }

  @Override
  public List<JoinSide<?>> sides() {
    return List.of(left, right);
  }

  @Override
  public void take(boolean onRow) {
    right.take(left.take(onRow));
  }

  @Override
  public void emit() {
    for (Sink<T> lane : lanes) {
      pairUp(lane);
      if (join.kind() != Node.JoinKind.INNER) {
        emitUnmatched(left, right, join.pair(), lane);
      }
      if (join.kind() == Node.JoinKind.OUTER) {
        emitUnmatched(right, left, (r, l) -> join.pair().apply(l, r), lane);
      }
    }
    context.stats().cost(left.rowsRead() + right.rowsRead(), group::keyText);
  }

  private void pairUp(Sink<T> sink) {
    left.forEachChanged(
        (l, change) ->
            right.forEach(
                change > 0 ? right.after() : right.before(),
                (r, weight) -> emitPair(l.get(), r, Weights.times(change, weight), sink)));
    right.forEachChanged(
        (r, change) ->
            left.forEach(
                left.kept(),
                (l, weight) -> emitPair(l, r.get(), Weights.times(weight, change), sink)));
  }

  private void emitPair(L left, R right, long weight, Sink<T> sink) {
    sink.accept(join.pair().apply(Optional.of(left), Optional.of(right)), weight);
  }

  /** Passes on the change to the rows of one side that have no match on the other. */
  private <A, B> void emitUnmatched(
      JoinSide<A> side,
      JoinSide<B> other,
      BiFunction<Optional<A>, Optional<B>, T> pair,
      Sink<T> sink) {
    JoinSide.Presence matches = other.presence();
    ObjLongConsumer<Supplier<A>> emit =
        (row, weight) -> {
          if (weight != 0) {
            sink.accept(pair.apply(Optional.of(row.get()), Optional.empty()), weight);
          }
        };
    if (matches.before() != matches.after()) {
      side.forEach(
          row -> emit.accept(row.values(), matches.before() ? row.after() : -row.before()));
    } else if (!matches.after()) {
      side.forEachChanged(emit);
    }
  }
}
