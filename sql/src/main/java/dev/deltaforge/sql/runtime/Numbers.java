package dev.deltaforge.sql.runtime;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Pattern;

/** SQL's arithmetic. What has no value throws, and so fails the run. */
public final class Numbers {
  /** A decimal with more digits than this is a mistake, and would take minutes to write out. */
  private static final int MOST_DIGITS = 1000;

  private static final MathContext DIGITS_OF_A_DOUBLE = new MathContext(15);

  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,3})?");

  private Numbers() {}

  public static <T extends Number> T divisor(T number) {
    if (number instanceof BigDecimal exact ? exact.signum() == 0 : number.doubleValue() == 0) {
      throw new ArithmeticException("division by zero. To get NULL, divide by NULLIF(x, 0)");
    }
    return number;
  }

  public static long divide(long a, long b) {
    return b == -1 ? Math.negateExact(a) : a / divisor(b);
  }

  /** Rounds only once, so that 0.3 / 0.1 is 3. */
  public static double divide(BigDecimal a, BigDecimal b) {
    return quotient(a, b).doubleValue();
  }

  public static BigDecimal quotient(BigDecimal a, BigDecimal b) {
    return a.divide(divisor(b), MathContext.DECIMAL128);
  }

  /** Takes both as they are shown, so that 0.3 % 0.1 is 0. */
  public static double remainder(double a, double b) {
    return shown(a).remainder(shown(divisor(b))).doubleValue();
  }

  private static BigDecimal shown(double number) {
    return number == Math.rint(number) ? exact(number) : toDecimal(number);
  }

  public static double mean(BigDecimal sum, long count) {
    return sum.divide(BigDecimal.valueOf(count), MathContext.DECIMAL128).doubleValue();
  }

  public static double defined(double result, String function) {
    if (!Double.isFinite(result)) {
      throw new ArithmeticException(function + " has no finite value here");
    }
    return result;
  }

  public static BigDecimal exact(double number) {
    return new BigDecimal(defined(number, "a sum or cast of NaN or infinity"));
  }

  /** Drops the digits that a double does not really have, as PostgreSQL does. */
  public static BigDecimal toDecimal(double number) {
    return exact(number).round(DIGITS_OF_A_DOUBLE);
  }

  public static long toLong(BigDecimal whole) {
    if (whole.toBigInteger().bitLength() >= Long.SIZE) {
      throw new ArithmeticException(whole + " does not fit BIGINT");
    }
    return whole.longValue();
  }

  public static BigDecimal parse(String text) {
    if (text.length() > MOST_DIGITS || !NUMBER.matcher(text.strip()).matches()) {
      throw new NumberFormatException("'" + text + "' is no number");
    }
    return new BigDecimal(text.strip());
  }

  /** Rounds halves away from zero. */
  public static BigDecimal round(BigDecimal number, long places) {
    return places >= number.scale()
        ? number
        : number.setScale((int) Math.max(places, -MOST_DIGITS), RoundingMode.HALF_UP);
  }

  public static double round(double number, long places) {
    if (!Double.isFinite(number)) {
      return number;
    }
    BigDecimal shown = toDecimal(number);
    return round(places < shown.scale() ? shown : exact(number), places).doubleValue();
  }

  public static BigDecimal fit(BigDecimal number, long precision, long scale) {
    BigDecimal rounded = round(number, scale);
    if (!fits(rounded, precision, scale)) {
      throw new ArithmeticException(
          number + " does not fit DECIMAL(" + precision + ", " + scale + ")");
    }
    return rounded;
  }

  /** Returns a value of an input, unless its column has been narrowed so that it does not fit. */
  public static BigDecimal kept(BigDecimal value, long precision, long scale, String problem) {
    if (!fits(value, precision, scale)) {
      throw new ArithmeticException(problem + ". Widen the column, or correct the record");
    }
    return value;
  }

  /** Returns whether a column can hold a value without rounding it. */
  public static boolean fits(BigDecimal value, long precision, long scale) {
    return value == null
        || value.signum() == 0
        || (value.precision() - (long) value.scale() <= precision - scale
            && (value.scale() <= scale || value.stripTrailingZeros().scale() <= scale));
  }

  /** Returns the one way to write a number: with so many places, or as many more as it needs. */
  public static BigDecimal padded(BigDecimal number, long scale) {
    BigDecimal least = number.scale() > scale ? number.stripTrailingZeros() : number;
    return least.scale() < scale ? least.setScale((int) scale) : least;
  }
}
