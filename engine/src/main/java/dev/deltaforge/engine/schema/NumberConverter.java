package dev.deltaforge.engine.schema;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import java.math.BigDecimal;

/**
 * Converts numbers between types. A number fits only if converting it back would give it, except
 * that a job which declares a float reads a double rounded, and one that declares another number
 * reads a whole decimal without its scale.
 */
final class NumberConverter {
  private NumberConverter() {}

  /** No value fits between types that cannot be widened one into the other. */
  static Converter between(Shape from, Shape to, Converter.ExtraFields extra) {
    if (isWhole(from) && isWhole(to)) {
      return (source, in, out) -> writeWhole(in.readLong(), to, out);
    } else if (from == Shape.Scalar.INT && to == Shape.Scalar.DOUBLE) {
      return (source, in, out) -> {
        out.writeDouble((int) in.readLong());
        return true;
      };
    } else if (isWhole(from) && to == Shape.Scalar.DECIMAL) {
      return (source, in, out) -> {
        out.writeDecimal(BigDecimal.valueOf(in.readLong()));
        return true;
      };
    } else if (from == Shape.Scalar.DOUBLE && to == Shape.Scalar.INT) {
      return (source, in, out) -> {
        double value = in.readDouble();
        return Double.compare(value, (int) value) == 0 && writeWhole((int) value, to, out);
      };
    } else if (from == Shape.Scalar.FLOAT && to == Shape.Scalar.DOUBLE) {
      return (source, in, out) -> {
        out.writeDouble(in.readFloat());
        return true;
      };
    } else if (from == Shape.Scalar.DOUBLE && to == Shape.Scalar.FLOAT) {
      return (source, in, out) -> {
        double value = in.readDouble();
        out.writeFloat((float) value);
        return Double.compare(value, (float) value) == 0
            || (extra == Converter.ExtraFields.DROP && Float.isFinite((float) value));
      };
    } else if (from == Shape.Scalar.DECIMAL && (isWhole(to) || to == Shape.Scalar.DOUBLE)) {
      return (source, in, out) -> {
        BigDecimal value = in.readDecimal();
        boolean isWhole =
            value.scale() == 0
                || (extra == Converter.ExtraFields.DROP && value.stripTrailingZeros().scale() <= 0);
        if (!isWhole || value.toBigInteger().bitLength() >= Long.SIZE) {
          return false;
        } else if (to == Shape.Scalar.DOUBLE) {
          // Two jobs have widened an int in different ways.
          out.writeDouble(value.intValue());
          return extra == Converter.ExtraFields.DROP && value.longValue() == value.intValue();
        }
        return writeWhole(value.longValue(), to, out);
      };
    }
    return (source, in, out) -> false;
  }

  private static boolean isWhole(Shape shape) {
    return shape == Shape.Scalar.INT || shape == Shape.Scalar.LONG;
  }

  private static boolean writeWhole(long value, Shape to, RowWriter out) {
    out.writeLong(value);
    return to == Shape.Scalar.LONG || value == (int) value;
  }
}
