package dev.deltaforge.engine.operator.reduce;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import java.util.function.BinaryOperator;

/** Accounts for a value's weight in logarithmic time. */
final class WeightMultiplier {
  private WeightMultiplier() {}

  /**
   * Returns a function that may be given one value twice, and leaves it as it is. Only an array can
   * be changed in a value that was read, so other values are not copied.
   */
  static <V> BinaryOperator<V> onCopies(Codec<V> codec, BinaryOperator<V> combine) {
    if (!codec.shape().holds(Shape.Scalar.BYTES)) {
      return combine;
    }
    return (a, b) -> {
      RowWriter both = new RowWriter();
      codec.write(both, a);
      codec.write(both, b);
      RowReader in = new RowReader().reset(both.bytes(), 0);
      return combine.apply(codec.read(in), codec.read(in));
    };
  }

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
