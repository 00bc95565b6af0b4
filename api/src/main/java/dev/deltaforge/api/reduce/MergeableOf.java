package dev.deltaforge.api.reduce;

import dev.deltaforge.api.codec.Codec;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/** A {@link Reducer.Mergeable} reducer that is put together from functions. */
record MergeableOf<T, V>(
    Codec<V> values, Function<? super T, ? extends V> value, BinaryOperator<V> merger)
    implements Reducer.Mergeable<T, V, V> {
  @Override
  public Codec<V> results() {
    return values;
  }

  @Override
  public V valueOf(T row) {
    return value.apply(row);
  }

  @Override
  public V merge(V a, V b) {
    return merger.apply(a, b);
  }

  @Override
  public V result(V merged) {
    return merged;
  }
}
