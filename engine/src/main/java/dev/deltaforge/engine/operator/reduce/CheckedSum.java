package dev.deltaforge.engine.operator.reduce;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.reduce.Reducer;
import java.util.Arrays;
import java.util.function.BinaryOperator;

/**
 * Adds the values of an invertible reducer, and throws where it sees that the sum would depend on
 * the order of changes. A retraction must be one that an addition can undo. So must every addition
 * of floating-point numbers, from either side: that holds just if it did not round.
 *
 * <p>The checks work on copies that are read back. For one thread.
 */
public final class CheckedSum<V, R> {
  private final Reducer.Invertible<?, V, R> reducer;
  private final Codec<V> codec;
  private final boolean hasFloats;
  private final BinaryOperator<V> onCopies;
  private final RowWriter out = new RowWriter();
  private final RowReader in = new RowReader();
  private byte[] zero;

  public CheckedSum(Reducer.Invertible<?, V, R> reducer) {
    this.reducer = reducer;
    codec = reducer.values();
    hasFloats = mayAddFloats(codec.shape());
    onCopies = WeightMultiplier.onCopies(codec, hasFloats ? this::addChecked : reducer::add);
  }

  /** Returns the sum with so many copies of a value added, or taken away. */
  public V add(V sum, V value, long copies) {
    if (copies > 0) {
      V all = WeightMultiplier.times(copies, value, onCopies);
      return hasFloats ? addChecked(sum, all) : reducer.add(sum, all);
    }
    byte[] gone = encode(value);
    require(minus(gone, gone), zero(), "add(a, negate(a)) = zero");
    return addChecked(sum, WeightMultiplier.times(-copies, reducer.negate(value), onCopies));
  }

  /** The keys of a map and the elements of a set are not added. */
  private static boolean mayAddFloats(Shape shape) {
    if (shape instanceof Shape.Struct struct) {
      return struct.fields().stream().anyMatch(field -> mayAddFloats(field.shape()));
    } else if (shape instanceof Shape.MapOf map) {
      return mayAddFloats(map.value());
    }
    return !(shape instanceof Shape.SetOf)
        && (shape.holds(Shape.Scalar.DOUBLE) || shape.holds(Shape.Scalar.FLOAT));
  }

  private V addChecked(V first, V second) {
    byte[] a = encode(first);
    byte[] b = encode(second);
    V sum = reducer.add(first, second);
    byte[] both = encode(sum);
    require(minus(both, b), hasFloats ? plusZero(a) : a, "add(add(a, b), negate(b)) = a");
    if (hasFloats) {
      require(minus(both, a), plusZero(b), "add(add(a, b), negate(a)) = b");
    }
    return sum;
  }

  private byte[] minus(byte[] a, byte[] b) {
    return encode(reducer.add(decode(a), reducer.negate(decode(b))));
  }

  /** This makes -0.0 the zero that a subtraction gives. */
  private byte[] plusZero(byte[] value) {
    return encode(reducer.add(decode(zero()), decode(value)));
  }

  private void require(byte[] actual, byte[] expected, String law) {
    if (Arrays.equals(actual, expected)) {
      return;
    }
    throw new IllegalStateException(
        "The reducer breaks the law %s, so its result would depend on the order of changes. %s"
            .formatted(
                law,
                hasFloats
                    ? "Floating-point addition rounds: use Reducers.exactSum, or add longs or BigDecimals"
                    : "A sum of maps must remove the entries that reach zero, and no others. ReducerCheck shows an example"));
  }

  private byte[] zero() {
    if (zero == null) {
      zero = encode(reducer.zero());
    }
    return zero;
  }

  private byte[] encode(V value) {
    codec.write(out.truncate(0), value);
    return out.toArray();
  }

  private V decode(byte[] bytes) {
    return codec.read(in.reset(bytes, 0));
  }
}
