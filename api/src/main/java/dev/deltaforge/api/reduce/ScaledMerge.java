package dev.deltaforge.api.reduce;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Scales;
import java.math.BigDecimal;
import java.util.Iterator;

/**
 * A mergeable reducer whose values hold decimals. Of 1.5 and 1.50, {@link BigDecimal#max} returns
 * whichever comes first. So values are merged in both orders, and the larger scale wins.
 */
record ScaledMerge<T, V, R>(Mergeable<T, V, R> plain) implements Reducer.Mergeable<T, V, R> {
  @Override
  public Codec<V> values() {
    return plain.values();
  }

  @Override
  public Codec<R> results() {
    return plain.results();
  }

  @Override
  public V valueOf(T row) {
    return plain.valueOf(row);
  }

  @Override
  public V merge(V a, V b) {
    V merged = plain.merge(a, b);
    V swapped = plain.merge(b, a);
    if (merged.equals(swapped)) {
      return merged;
    }
    Iterator<BigDecimal> others = Scales.decimalsIn(values(), swapped).iterator();
    return Scales.replace(
        values(),
        merged,
        own -> {
          BigDecimal other = others.hasNext() ? others.next() : own;
          return other.compareTo(own) == 0 && other.scale() > own.scale() ? other : own;
        });
  }

  @Override
  public R result(V merged) {
    return plain.result(merged);
  }
}
