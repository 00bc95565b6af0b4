package dev.deltaforge.api.reduce;

import dev.deltaforge.api.codec.Codec;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** An {@link Reducer.Invertible} reducer that is put together from functions. */
record InvertibleOf<T, V, R>(
    Codec<V> values,
    Function<? super T, ? extends V> value,
    V zero,
    BinaryOperator<V> plus,
    UnaryOperator<V> minus,
    Codec<R> results,
    BiFunction<V, Long, R> finish)
    implements Reducer.Invertible<T, V, R> {
  @Override
  public V valueOf(T row) {
    return value.apply(row);
  }

  @Override
  public V add(V a, V b) {
    return plus.apply(a, b);
  }

  @Override
  public V negate(V value) {
    return minus.apply(value);
  }

  @Override
  public R result(V sum, long rows) {
    return finish.apply(sum, rows);
  }
}
