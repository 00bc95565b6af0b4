package dev.deltaforge.api.codec;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * For the places where 1.5 and 1.50 must be one number, although their encodings differ. To drop a
 * decimal's scale is to give it its natural one: 1.50 becomes 1.5, and 1E+2 becomes 100. The engine
 * uses this class, and jobs do not need it.
 */
public final class Scales {
  private static final Writer WITHOUT_SCALE =
      (out, field, entry, value) -> Decimals.write(out, value, /* keepScale= */ false);

  /**
   * A decimal within a value. The decimal fields of the value's type are numbered from 0, whether
   * they are present or not, so all elements of a list share their fields' numbers.
   *
   * @param entry the encoded keys of the map entries that it lies in, which tell it from an equal
   *     decimal under another key
   */
  public record Found(int field, String entry, BigDecimal value) {}

  private interface Writer {
    void write(RowWriter out, int field, String entry, BigDecimal value);
  }

  private Scales() {}

  /** Returns whether a value of this shape can hold a decimal. */
  public static boolean occurIn(Shape shape) {
    return fieldsIn(shape) > 0;
  }

  /** Returns whether the shape is one decimal, which may be optional or descending. */
  public static boolean isOneDecimal(Shape shape) {
    return shape.plain() == Shape.Scalar.DECIMAL;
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
    Decimals.write(row, value, /* keepScale= */ false);
    return new RowReader().reset(row.bytes(), 0).readDecimal();
  }

  /** Copies one encoded value without its scales. */
  public static void copyWithout(Shape shape, RowReader in, RowWriter out) {
    copy(shape, 0, "", in, out, WITHOUT_SCALE);
  }

  /** Returns the decimals in a value, in the order in which they are written. */
  public static <T> List<Found> decimalsIn(Codec<T> codec, T value) {
    if (value instanceof BigDecimal only) {
      return List.of(new Found(0, "", only));
    }
    return decimalsIn(codec.shape(), encoded(codec, value));
  }

  /** Returns the decimals in one encoded value. */
  public static List<Found> decimalsIn(Shape shape, RowReader in) {
    List<Found> found = new ArrayList<>();
    Writer collect = (out, field, entry, next) -> found.add(new Found(field, entry, next));
    copy(shape, 0, "", in, new RowWriter(), collect);
    return found;
  }

  /** Returns the value with each of its decimals replaced, in the order of {@link #decimalsIn}. */
  @SuppressWarnings("unchecked") // The value is a BigDecimal, so T admits one.
  public static <T> T replace(Codec<T> codec, T value, Function<Found, BigDecimal> change) {
    if (value instanceof BigDecimal only) {
      return (T) change.apply(new Found(0, "", only));
    }
    RowWriter row = new RowWriter();
    Writer changed =
        (out, field, entry, next) -> out.writeDecimal(change.apply(new Found(field, entry, next)));
    copy(codec.shape(), 0, "", encoded(codec, value), row, changed);
    return codec.read(new RowReader().reset(row.bytes(), 0));
  }

  private static <T> RowReader encoded(Codec<T> codec, T value) {
    RowWriter row = new RowWriter();
    codec.write(row, value);
    return new RowReader().reset(row.bytes(), 0);
  }

  /** Copies a value whose first decimal field has this number, and returns the next free number. */
  private static int copy(
      Shape shape, int field, String entry, RowReader in, RowWriter out, Writer decimals) {
    if (shape == Shape.Scalar.DECIMAL) {
      decimals.write(out, field, entry, in.readDecimal());
    } else if (shape instanceof Shape.Struct struct) {
      int next = field;
      for (Shape.Field part : struct.fields()) {
        next = copy(part.shape(), next, entry, in, out, decimals);
      }
      return next;
    } else if (shape instanceof Shape.Maybe maybe) {
      if (copyFlag(in, out)) {
        copy(maybe.value(), field, entry, in, out, decimals);
      }
    } else if (shape instanceof Shape.Many many) {
      while (copyFlag(in, out)) {
        copy(many.element(), field, entry, in, out, decimals);
      }
    } else if (shape instanceof Shape.MapOf map) {
      // Keys hold no decimals, so the entries keep their order. Nor do the elements of a set.
      while (copyFlag(in, out)) {
        int start = out.length();
        copy(map.key(), field, entry, in, out, decimals);
        String key =
            new String(out.bytes(), start, out.length() - start, StandardCharsets.ISO_8859_1);
        copy(map.value(), field, entry + key, in, out, decimals);
      }
    } else if (shape instanceof Shape.Reversed reversed) {
      int start = out.length();
      in.invert();
      copy(reversed.value(), field, entry, in, out, decimals);
      in.invert();
      out.invertFrom(start);
    } else {
      int start = in.position();
      shape.skip(in);
      in.copyFrom(start, out);
    }
    return field + fieldsIn(shape);
  }

  private static int fieldsIn(Shape shape) {
    Shape inner = shape.plain();
    if (inner instanceof Shape.Struct struct) {
      int fields = 0;
      for (Shape.Field part : struct.fields()) {
        fields += fieldsIn(part.shape());
      }
      return fields;
    }
    if (inner instanceof Shape.Many many) {
      return fieldsIn(many.element());
    }
    if (inner instanceof Shape.MapOf map) {
      return fieldsIn(map.value());
    }
    return inner == Shape.Scalar.DECIMAL ? 1 : 0;
  }

  private static boolean copyFlag(RowReader in, RowWriter out) {
    boolean flag = in.readBoolean();
    out.writeBoolean(flag);
    return flag;
  }

  private record Dropping<T>(Codec<T> exact) implements Codec<T> {
    @Override
    public Shape shape() {
      return exact.shape();
    }

    @Override
    public void write(RowWriter out, T value) {
      if (shape() == Shape.Scalar.DECIMAL && value instanceof BigDecimal only) {
        Decimals.write(out, only, /* keepScale= */ false);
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
