package dev.deltaforge.api.reduce;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Scales;
import java.math.BigDecimal;
import java.util.List;

/**
 * Reads the encoded values of a built-in sum as longs with a scale. Those of one scale can be added
 * without the reducer. The engine uses this class, and jobs do not need it. For one thread.
 */
public final class FixedPoint {
  private static final int LONG_DIGITS = 18;
  private static final Codec<WideSum> WIDE_SUMS = Codec.of(WideSum.class);

  private final boolean isDecimal;
  private long unscaled;
  private int scale;

  FixedPoint(boolean isDecimal) {
    this.isDecimal = isDecimal;
  }

  /** Reads the value of a single row, and returns whether it fits a long. */
  public boolean tryToRead(RowReader in) {
    if (!isDecimal) {
      unscaled = in.readLong();
      long carry = in.readLong();
      return carry == 0;
    }
    BigDecimal value = in.readDecimal();
    scale = ScaledSum.readOnlyScale(in);
    if ((long) value.precision() - value.scale() + scale > LONG_DIGITS) {
      return false;
    }
    unscaled = value.movePointRight(scale).longValue();
    return true;
  }

  /** Returns the digits of the value that was read. */
  public long unscaled() {
    return unscaled;
  }

  /** Returns how many of those digits follow the decimal point. */
  public int scale() {
    return scale;
  }

  /** Appends the sum of so many rows of one scale, as the reducer's codec would. */
  public void write(RowWriter out, long unscaledSum, int commonScale, long rows) {
    if (!isDecimal) {
      WIDE_SUMS.write(out, new WideSum(unscaledSum, 0));
      return;
    }
    out.writeDecimal(Scales.drop(BigDecimal.valueOf(unscaledSum, commonScale)));
    ScaledSum.writeCounts(
        out,
        commonScale == 0 || rows == 0
            ? List.of()
            : List.of(new ScaledSum.Count(0, commonScale, rows)));
  }
}
