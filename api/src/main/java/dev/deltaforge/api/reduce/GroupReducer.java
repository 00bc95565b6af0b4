package dev.deltaforge.api.reduce;

import java.util.function.Consumer;

/** The arbitrary kind of reducer: any function from a whole group to rows. */
@FunctionalInterface
public interface GroupReducer<K, T, R> {
  /**
   * Reduces one group, which is never empty.
   *
   * @param values streamed from disk in the order of their fields; may be walked more than once
   */
  void reduce(K key, Iterable<T> values, Consumer<R> out);
}
