package dev.deltaforge.api.codec;

import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * The encoding of decimals. It sorts them by number, and equal numbers by scale.
 *
 * <pre>
 * 0      sign 0
 * 0.00   sign 1, SCALED_ZERO, scale 2
 * 1.5    sign 1, exponent 1, "15", END
 * 1.50   sign 1, exponent 1, "15", END_WITH_SCALE, scale 2
 * </pre>
 *
 * <p>What follows the sign of a negative number is inverted. The scale is left out if it is the
 * number's natural one. Release 0.1 wrote only that form, so its files are read as they are.
 */
final class Decimals {
  private static final int END = 0;
  private static final int END_WITH_SCALE = 1;

  /** No exponent starts with this byte, so zero sorts before every positive number. */
  private static final int SCALED_ZERO = 0;

  /** The natural form of a whole number of up to so many digits is 100, and not 1E+2. */
  private static final int PLAIN_DIGITS = 40;

  /** So many digits always fit a long. */
  private static final int LONG_DIGITS = 18;

  private Decimals() {}

  static void write(RowWriter out, BigDecimal value, boolean keepScale) {
    if (value.signum() == 0) {
      writeZero(out, keepScale ? value.scale() : 0);
      return;
    }
    out.writeLong(value.signum());
    int start = out.length();
    long exponent = (long) value.precision() - value.scale();
    out.writeLong(exponent);
    int digits = writeDigits(out, value);
    if (keepScale && value.scale() != naturalScale(digits, exponent)) {
      out.writeByte(END_WITH_SCALE);
      out.writeLong(value.scale());
    } else {
      out.writeByte(END);
    }
    if (value.signum() < 0) {
      out.invertFrom(start);
    }
  }

  static BigDecimal read(RowReader in) {
    long sign = in.readLong();
    if (sign == 0) {
      return BigDecimal.ZERO;
    }
    if (sign > 0) {
      return takeScaledZero(in) ? BigDecimal.valueOf(0, (int) in.readLong()) : readMagnitude(in);
    }
    in.invert();
    BigDecimal magnitude = readMagnitude(in);
    in.invert();
    return magnitude.negate();
  }

  static void skip(RowReader in) {
    long sign = in.readLong();
    if (sign < 0) {
      in.invert();
      skipMagnitude(in);
      in.invert();
    } else if (sign > 0 && takeScaledZero(in)) {
      in.readLong();
    } else if (sign > 0) {
      skipMagnitude(in);
    }
  }

  private static void writeZero(RowWriter out, int scale) {
    out.writeLong(scale == 0 ? 0 : 1);
    if (scale != 0) {
      out.writeByte(SCALED_ZERO);
      out.writeLong(scale);
    }
  }

  /** Appends the digits in ASCII, without trailing zeros, and returns how many there are. */
  private static int writeDigits(RowWriter out, BigDecimal value) {
    int start = out.length();
    int count = value.precision();
    if (count <= LONG_DIGITS) {
      long rest = Math.abs(value.scaleByPowerOfTen(value.scale()).longValue());
      out.reserve(count);
      for (int i = start + count - 1; i >= start; i--, rest /= 10) {
        out.bytes()[i] = (byte) ('0' + rest % 10);
      }
    } else {
      out.writeString(value.unscaledValue().abs().toString());
    }
    while (out.bytes()[start + count - 1] == '0') {
      count--;
    }
    out.truncate(start + count);
    return count;
  }

  private static BigDecimal readMagnitude(RowReader in) {
    long exponent = in.readLong();
    int start = in.position();
    long unscaled = 0;
    int next;
    while ((next = in.readByte()) > END_WITH_SCALE) {
      unscaled = unscaled * 10 + next - '0';
    }
    int digits = in.position() - 1 - start;
    int scale = (int) (next == END ? naturalScale(digits, exponent) : in.readLong());
    int precision = (int) (exponent + scale);
    if (precision <= LONG_DIGITS) {
      for (int i = digits; i < precision; i++) {
        unscaled *= 10;
      }
      return BigDecimal.valueOf(unscaled, scale);
    }
    int end = in.position();
    in.moveTo(start);
    StringBuilder text = new StringBuilder(digits);
    while (text.length() < digits) {
      text.append((char) in.readByte());
    }
    in.moveTo(end);
    BigInteger zeros = BigInteger.TEN.pow(precision - digits);
    return new BigDecimal(new BigInteger(text.toString()).multiply(zeros), scale);
  }

  private static void skipMagnitude(RowReader in) {
    in.readLong();
    int next;
    do {
      next = in.readByte();
    } while (next > END_WITH_SCALE);
    if (next == END_WITH_SCALE) {
      in.readLong();
    }
  }

  private static boolean takeScaledZero(RowReader in) {
    if (in.readByte() == SCALED_ZERO) {
      return true;
    }
    in.moveTo(in.position() - 1);
    return false;
  }

  private static long naturalScale(int digits, long exponent) {
    return digits < exponent && exponent <= PLAIN_DIGITS ? 0 : digits - exponent;
  }
}
