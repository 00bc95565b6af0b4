package dev.deltaforge.engine.operator.reduce;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.graph.Pair;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Sink;

/** Passes on the change to a key's result. */
record ResultEmitter<K, R>(Codec<K> keys, Sink<Pair<K, R>> sink) {
  /**
   * Retracts one result and adds another; null stands for none. A job's {@code equals} is not
   * trusted, so results that are equal but not identical cancel later, as bytes.
   */
  void replace(GroupCursor group, R before, R after) {
    if (before == after) {
      return;
    }
    // Each gets a key of its own, since a later step may change an array in it.
    if (before != null) {
      sink.accept(new Pair<>(keys.read(group.readKey()), before), -1);
    }
    if (after != null) {
      sink.accept(new Pair<>(keys.read(group.readKey()), after), 1);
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
