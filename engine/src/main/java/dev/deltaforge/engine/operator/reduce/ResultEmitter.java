package dev.deltaforge.engine.operator.reduce;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.graph.Pair;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Sink;
import java.util.List;
import java.util.function.Supplier;

/** Passes on the change to a key's result. */
record ResultEmitter<K, R>(Codec<K> keys, List<Sink<Pair<K, R>>> lanes) {
  /**
   * Retracts one result and adds another; null stands for none. Each lane gets results of its own.
   * A job's {@code equals} is not trusted, so results that are equal but not identical cancel
   * later, as bytes.
   */
  void replace(GroupCursor group, Supplier<R> before, Supplier<R> after) {
    for (Sink<Pair<K, R>> lane : lanes) {
      replace(lane, group, before.get(), after.get());
    }
  }

  private void replace(Sink<Pair<K, R>> lane, GroupCursor group, R before, R after) {
    if (before == after) {
      return;
    }
    // Each gets a key of its own, since a later step may change an array in it.
    if (before != null) {
      lane.accept(new Pair<>(keys.read(group.readKey()), before), -1);
    }
    if (after != null) {
      lane.accept(new Pair<>(keys.read(group.readKey()), after), 1);
    }
  }

  /** Returns what a reducer gave, which must not be null. */
  static <R> R given(R result) {
    if (result == null) {
      throw new NullPointerException("The reducer's result is null");
    }
    return result;
  }
}
