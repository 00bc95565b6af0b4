package dev.deltaforge.api.codec;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;

/**
 * For the places where 1.5 and 1.50 must be one number, although their encodings differ. To drop a
 * decimal's scale is to give it its natural one: 1.50 becomes 1.5, and 1E+2 becomes 100. The engine
 * uses this class, and jobs do not need it.
 */
public final class Scales {
  private static final BiConsumer<RowWriter, BigDecimal> WITHOUT_SCALE =
      (out, value) -> Decimals.write(out, value, /* keepScale= */ false);

  private Scales() {}

  /** Returns whether a value of this shape can hold a decimal. */
  public static boolean occurIn(Shape shape) {
    Shape inner = unwrap(shape);
    if (inner instanceof Shape.Struct struct) {
      return struct.fields().stream().anyMatch(field -> occurIn(field.shape()));
    }
    return inner instanceof Shape.Many many ? occurIn(many.element()) : isOneDecimal(inner);
  }

  /** Returns whether the shape is one decimal, which may be optional or descending. */
  public static boolean isOneDecimal(Shape shape) {
    return unwrap(shape) == Shape.Scalar.DECIMAL;
  }

  /** Returns whether the codec writes decimals with their scales. */
  public static boolean areKeptBy(Codec<?> codec) {
    return !(codec instanceof Dropping<?>) && occurIn(codec.shape());
  }

  /** Returns a codec under which values that differ only in scales are the same. */
  public static <T> Codec<T> dropped(Codec<T> codec) {
    return areKeptBy(codec) ? new Dropping<>(codec) : codec;
  }

  /**
   * Returns a codec that sorts by scales only when all else is equal, so that (1.50, "a") comes
   * before (1.5, "b"). It writes a value without scales, and then again with them if that differs.
   */
  public static <T> Codec<T> comparedLast(Codec<T> codec) {
    Shape shape = codec.shape();
    if (!areKeptBy(codec) || isOneDecimal(shape)) {
      return codec;
    }
    return Codec.from(
        new Shape.Struct(
            List.of(
                new Shape.Field("order", shape), new Shape.Field("exact", new Shape.Maybe(shape)))),
        (out, value) -> {
          int start = out.length();
          codec.write(out, value);
          byte[] exact = drop(shape, out, start);
          out.writeBoolean(exact.length > 0);
          out.writeBytes(exact, 0, exact.length);
        },
        in -> {
          int start = in.position();
          shape.skip(in);
          if (!in.readBoolean()) {
            in.moveTo(start);
            T value = codec.read(in);
            in.readBoolean();
            return value;
          }
          return codec.read(in);
        });
  }

  /**
   * Drops the scales of the value with which {@code row} ends, and which begins at {@code start}.
   * Returns the value's former bytes, or no bytes if it has not changed.
   */
  public static byte[] drop(Shape shape, RowWriter row, int start) {
    byte[] exact = Arrays.copyOfRange(row.bytes(), start, row.length());
    copyWithout(shape, new RowReader().reset(exact, 0), row.truncate(start));
    boolean same = Arrays.equals(exact, 0, exact.length, row.bytes(), start, row.length());
    return same ? new byte[0] : exact;
  }

  /** Returns the number with its natural scale. */
  public static BigDecimal drop(BigDecimal value) {
    RowWriter row = new RowWriter();
    WITHOUT_SCALE.accept(row, value);
    return new RowReader().reset(row.bytes(), 0).readDecimal();
  }

  /** Copies one encoded value without its scales. */
  public static void copyWithout(Shape shape, RowReader in, RowWriter out) {
    copy(shape, in, out, WITHOUT_SCALE);
  }

  /** Returns the decimals in a value, in the order in which they are written. */
  public static <T> List<BigDecimal> decimalsIn(Codec<T> codec, T value) {
    if (value instanceof BigDecimal only) {
      return List.of(only);
    }
    List<BigDecimal> found = new ArrayList<>();
    copy(codec.shape(), encoded(codec, value), new RowWriter(), (out, next) -> found.add(next));
    return found;
  }

  /** Returns the value with each of its decimals replaced, in the order of {@link #decimalsIn}. */
  @SuppressWarnings("unchecked") // The value is a BigDecimal, so T admits one.
  public static <T> T replace(Codec<T> codec, T value, UnaryOperator<BigDecimal> change) {
    if (value instanceof BigDecimal only) {
      return (T) change.apply(only);
    }
    RowWriter row = new RowWriter();
    copy(
        codec.shape(),
        encoded(codec, value),
        row,
        (out, next) -> out.writeDecimal(change.apply(next)));
    return codec.read(new RowReader().reset(row.bytes(), 0));
  }

  private static <T> RowReader encoded(Codec<T> codec, T value) {
    RowWriter row = new RowWriter();
    codec.write(row, value);
    return new RowReader().reset(row.bytes(), 0);
  }

  private static void copy(
      Shape shape, RowReader in, RowWriter out, BiConsumer<RowWriter, BigDecimal> decimals) {
    if (shape == Shape.Scalar.DECIMAL) {
      decimals.accept(out, in.readDecimal());
    } else if (shape instanceof Shape.Struct struct) {
      struct.fields().forEach(field -> copy(field.shape(), in, out, decimals));
    } else if (shape instanceof Shape.Maybe maybe) {
      if (copyFlag(in, out)) {
        copy(maybe.value(), in, out, decimals);
      }
    } else if (shape instanceof Shape.Many many) {
      while (copyFlag(in, out)) {
        copy(many.element(), in, out, decimals);
      }
    } else if (shape instanceof Shape.Reversed reversed) {
      int start = out.length();
      in.invert();
      copy(reversed.value(), in, out, decimals);
      in.invert();
      out.invertFrom(start);
    } else {
      int start = in.position();
      shape.skip(in);
      in.copyFrom(start, out);
    }
  }

  private static boolean copyFlag(RowReader in, RowWriter out) {
    boolean flag = in.readBoolean();
    out.writeBoolean(flag);
    return flag;
  }

  private static Shape unwrap(Shape shape) {
    if (shape instanceof Shape.Maybe maybe) {
      return unwrap(maybe.value());
    }
    return shape instanceof Shape.Reversed reversed ? unwrap(reversed.value()) : shape;
  }

  private record Dropping<T>(Codec<T> exact) implements Codec<T> {
    @Override
    public Shape shape() {
      return exact.shape();
    }

    @Override
    public void write(RowWriter out, T value) {
      if (shape() == Shape.Scalar.DECIMAL && value instanceof BigDecimal only) {
        WITHOUT_SCALE.accept(out, only);
      } else {
        int start = out.length();
        exact.write(out, value);
        drop(shape(), out, start);
      }
    }

    @Override
    public T read(RowReader in) {
      return exact.read(in);
    }
  }
}
