package dev.deltaforge.api.reduce;

import dev.deltaforge.api.codec.Codec;
import java.util.List;
import java.util.function.Function;

/** An {@link Reducer.Ordered} reducer that is put together from functions. */
record OrderedOf<T, V, R>(
    Codec<V> values,
    Function<? super T, ? extends V> value,
    int limit,
    Codec<R> results,
    Function<List<V>, R> finish)
    implements Reducer.Ordered<T, V, R> {
  @Override
  public V valueOf(T row) {
    return value.apply(row);
  }

  @Override
  public R result(List<V> first) {
    return finish.apply(first);
  }
}
