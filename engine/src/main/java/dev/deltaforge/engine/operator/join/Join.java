package dev.deltaforge.engine.operator.join;

import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.operator.Group;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.engine.operator.Step;
import dev.deltaforge.store.sorted.Cursor;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * An inner, left or outer join. A pair's weight is the product of its rows', so it changes by the
 * new product less the old. Only pairs with a changed row are visited, and both sides are streamed.
 */
public record Join<K, L, R, T>(String name, Node.Join<K, L, R, T> join, Sink.Factory<T> output)
    implements Operator {
  public static final int LEFT = 0;
  public static final int RIGHT = 1;

  @Override
  public Kind kind() {
    return Kind.JOIN;
  }

  @Override
  public List<String> mirror() {
    return sets();
  }

  @Override
  public void run(Cursor delta, Step step) {
    Group group = new Group(delta, join.left().keys().shape()).savedTo(step.changes(set()));
    Side<L> left = new Side<>(LEFT, join.leftRows(), group, step, set());
    Side<R> right = new Side<>(RIGHT, join.rightRows(), group, step, set());
    Sink<T> sink = output.open(step);
    group.forEachKey(
        name,
        () -> {
          right.take(left.take(group.next()));
          pairUp(left, right, sink);
          if (join.kind() != Node.JoinKind.INNER) {
            leaveSingle(left, right, sink, join.pair());
          }
          if (join.kind() == Node.JoinKind.OUTER) {
            leaveSingle(right, left, sink, (r, l) -> join.pair().apply(l, r));
          }
          step.findings().cost(left.rowsRead() + right.rowsRead(), group::keyText);
        });
  }

  private void pairUp(Side<L> left, Side<R> right, Sink<T> sink) {
    left.forEachChanged(l -> right.forEach(r -> emit(l, r, sink)));
    right.forEachChanged(
        r ->
            left.forEach(
                l -> {
                  if (l.before() == l.after()) {
                    emit(l, r, sink);
                  }
                }));
  }

  private void emit(Side.Row<L> left, Side.Row<R> right, Sink<T> sink) {
    long weight = left.after() * right.after() - left.before() * right.before();
    if (weight != 0) {
      sink.accept(join.pair().apply(Optional.of(left.value()), Optional.of(right.value())), weight);
    }
  }

  /** Passes on the change to the rows of one side that have no partner on the other. */
  private <A, B> void leaveSingle(
      Side<A> side, Side<B> other, Sink<T> sink, BiFunction<Optional<A>, Optional<B>, T> pair) {
    Side.Presence partners = other.presence();
    Consumer<Side.Row<A>> emit =
        row -> {
          long weight =
              (partners.after() ? 0 : row.after()) - (partners.before() ? 0 : row.before());
          if (weight != 0) {
            sink.accept(pair.apply(Optional.of(row.value()), Optional.empty()), weight);
          }
        };
    if (partners.before() != partners.after()) {
      side.forEach(emit);
    } else if (!partners.after()) {
      side.forEachChanged(emit);
    }
  }
}
