package dev.deltaforge.engine.plan;

import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.operator.Failures;
import dev.deltaforge.engine.operator.Guard;
import dev.deltaforge.engine.operator.Sink;
import java.util.function.Consumer;

/** Runs one of the job's maps. Each row that it makes has the weight of the row it came from. */
final class MapSink<S, T> implements Sink<S>, Consumer<T> {
  private final Node.FlatMap<S, T> map;
  private final Sink<T> next;
  private final Guard guard = new Guard();
  private long weight;

  MapSink(Node.FlatMap<S, T> map, Sink<T> next) {
    this.map = map;
    this.next = next;
  }

  @Override
  public void accept(S row, long rowWeight) {
    weight = rowWeight;
    try {
      call(row);
    } catch (RuntimeException e) {
      throw Failures.inMap(map.name(), e);
    }
  }

  @Override
  public void accept(T made) {
    guard.pass(next, made, weight);
  }

  private void call(S row) {
    try {
      map.function().accept(row, this);
    } catch (Error e) {
      guard.noteError();
      throw e;
    } finally {
      guard.check();
    }
  }
}
