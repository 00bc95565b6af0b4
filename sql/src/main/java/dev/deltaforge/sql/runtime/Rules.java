package dev.deltaforge.sql.runtime;

import java.math.BigDecimal;
import java.util.Optional;

/** What SQL asks of the data. */
public final class Rules {
  private Rules() {}

  /** Throws if a subquery that stands for a value has several rows. */
  public static boolean isSingle(long rows) {
    if (rows > 1) {
      throw new IllegalStateException("a subquery that stands for one value has " + rows + " rows");
    }
    return true;
  }

  /** Says what is wrong with a value for a DECIMAL column, which is never rounded to fit. */
  public static Optional<String> misfit(String column, BigDecimal value, int precision, int scale) {
    return value == null
            || value.signum() == 0
            || (value.precision() - (long) value.scale() <= precision - scale
                && (value.scale() <= scale || value.stripTrailingZeros().scale() <= scale))
        ? Optional.empty()
        : Optional.of(
            "\""
                + column
                + "\" is "
                + value
                + ", which does not fit DECIMAL("
                + precision
                + ", "
                + scale
                + ")");
  }
}
