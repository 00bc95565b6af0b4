package dev.deltaforge.api.reduce;

import dev.deltaforge.api.codec.Scales;

/**
 * Extends a reducer's laws from numbers to scales. A job's reducer need only be lawful as {@code
 * BigDecimal.compareTo} sees it. The pipeline applies this to every reducer, so jobs need not.
 */
public final class DecimalLaws {
  private DecimalLaws() {}

  /** Returns a reducer whose result's scales depend on neither deleted rows nor the rows' order. */
  public static <T, R> Reducer<T, R> enforce(Reducer<T, R> reducer) {
    if (reducer instanceof Reducer.Invertible<T, ?, R> sum) {
      return Scales.areKeptBy(sum.values()) ? new ScaledSum<>(sum) : sum;
    }
    if (reducer instanceof Reducer.Mergeable<T, ?, R> merge) {
      return Scales.areKeptBy(merge.values()) ? new ScaledMerge<>(merge) : merge;
    }
    return byNumber((Reducer.Ordered<T, ?, R>) reducer);
  }

  private static <T, V, R> Reducer<T, R> byNumber(Reducer.Ordered<T, V, R> first) {
    if (!Scales.areKeptBy(first.values())) {
      return first;
    }
    return new OrderedOf<T, V, R>(
        Scales.comparedLast(first.values()),
        first::valueOf,
        first.limit(),
        first.results(),
        first::result);
  }
}
