package dev.deltaforge.engine.operator.reduce;

import java.util.function.BinaryOperator;

/** Accounts for a value's weight in logarithmic time. */
final class Repeat {
  private Repeat() {}

  /** Returns a positive number of copies of {@code value}, combined by an associative function. */
  static <V> V times(long count, V value, BinaryOperator<V> combine) {
    if (count == 1) {
      return value;
    }
    V half = times(count / 2, value, combine);
    V even = combine.apply(half, half);
    return count % 2 == 0 ? even : combine.apply(even, value);
  }
}
