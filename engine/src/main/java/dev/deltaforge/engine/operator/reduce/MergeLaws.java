package dev.deltaforge.engine.operator.reduce;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.reduce.Reducer;
import java.util.Arrays;
import java.util.Objects;

/**
 * Tries some of a hot key's merges in another order, and throws if that gives another result. It
 * merges only copies, and only values that the key's result is made of anyway. For one thread.
 */
final class MergeLaws<V> {
  /** A task checks its first merges, and then a few in a row out of every so many. */
  private static final int FIRST = 256;

  private static final int IN_A_ROW = 16;
  private static final int EVERY = 1024;

  private final Reducer.Mergeable<?, V, ?> reducer;
  private long merges;

  /** The encoded arguments of a merge that was checked. */
  static final class Operands {
    private final byte[] left;
    private final byte[] right;

    private Operands(byte[] left, byte[] right) {
      this.left = left;
      this.right = right;
    }
  }

  MergeLaws(Reducer.Mergeable<?, V, ?> reducer) {
    this.reducer = reducer;
  }

  /**
   * Is told of a merge before it is made. Returns null if it passes that one over.
   *
   * @param ofFirst what this returned for the merge that made the first value, or null
   */
  Operands check(V first, Operands ofFirst, V second) {
    long number = merges++;
    if (number >= FIRST && number % EVERY >= IN_A_ROW) {
      return null;
    }
    byte[] a = encode(first);
    byte[] b = encode(second);
    byte[] both = merge(a, b);
    require(both, merge(b, a), "merge(a, b) = merge(b, a)");
    if (ofFirst != null) {
      require(
          both,
          merge(ofFirst.left, merge(ofFirst.right, b)),
          "merge(merge(a, b), c) = merge(a, merge(b, c))");
    }
    return new Operands(a, b);
  }

  /** A difference that the result does not show, such as the order of a list, is let pass. */
  private void require(byte[] one, byte[] other, String law) {
    if (!Arrays.equals(one, other)
        && !Objects.deepEquals(reducer.result(decode(one)), reducer.result(decode(other)))) {
      throw new IllegalStateException(
          """
          The reducer breaks the law %s, so the result of this hot key would depend on the order of \
          changes. Break every tie, and add longs or BigDecimals, since floating-point numbers round"""
              .formatted(law));
    }
  }

  private byte[] merge(byte[] a, byte[] b) {
    return encode(ResultEmitter.given(reducer.merge(decode(a), decode(b))));
  }

  private byte[] encode(V value) {
    RowWriter out = new RowWriter();
    reducer.values().write(out, value);
    return out.toArray();
  }

  private V decode(byte[] bytes) {
    return reducer.values().read(new RowReader().reset(bytes, 0));
  }
}
