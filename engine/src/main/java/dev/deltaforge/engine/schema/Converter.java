package dev.deltaforge.engine.schema;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;

/** Copies an encoded value from one schema to another, if it fits there. For one thread. */
@FunctionalInterface
interface Converter {
  /** What becomes of a field that only the source has, and of digits that a float cannot hold. */
  enum ExtraFields {
    DROP,
    /** The value does not fit, unless that field is absent and there are no such digits. */
    REFUSE
  }

  /**
   * Appends the value of {@code source} at which {@code in} stands, and moves past it. If this
   * returns false, {@code in} and {@code out} stand anywhere in the value.
   */
  boolean copy(byte[] source, RowReader in, RowWriter out);

  /** Returns a converter that hands what this one makes to another. */
  default Converter andThen(Converter next) {
    RowWriter between = new RowWriter();
    RowReader reader = new RowReader();
    return (source, in, out) ->
        copy(source, in, between.truncate(0))
            && next.copy(between.bytes(), reader.reset(between.bytes(), 0), out);
  }

  static Converter between(Shape from, Shape to, ExtraFields extra) {
    if (from.equals(to)) {
      return unchanged(from);
    } else if (from instanceof Shape.Reversed old) {
      return fromReversed(old, between(old.value(), to, extra));
    } else if (to instanceof Shape.Reversed now) {
      return toReversed(between(from, now.value(), extra));
    } else if (from instanceof Shape.Maybe old && to instanceof Shape.Maybe now) {
      Converter value = between(old.value(), now.value(), extra);
      return (source, in, out) -> !copyFlag(in, out) || value.copy(source, in, out);
    } else if (from instanceof Shape.Maybe old) {
      Converter value = between(old.value(), to, extra);
      return (source, in, out) -> in.readBoolean() && value.copy(source, in, out);
    } else if (to instanceof Shape.Maybe now) {
      return toPresent(between(from, now.value(), extra));
    } else if (from instanceof Shape.Many old && to instanceof Shape.Many now) {
      return list(between(old.element(), now.element(), extra));
    } else if (from instanceof Shape.SetOf old && to instanceof Shape.SetOf now) {
      return list(inSameOrder(old.element(), now.element()));
    } else if (from instanceof Shape.MapOf old && to instanceof Shape.MapOf now) {
      Converter key = inSameOrder(old.key(), now.key());
      Converter value = between(old.value(), now.value(), extra);
      return list((source, in, out) -> key.copy(source, in, out) && value.copy(source, in, out));
    } else if (from instanceof Shape.Struct old && to instanceof Shape.Struct now) {
      return new StructConverter(old, now, extra);
    } else if (from instanceof Shape.Choice old && to instanceof Shape.Choice now) {
      return constant(old.names().stream().mapToInt(now.names()::indexOf).toArray());
    }
    return NumberConverter.between(from, to, extra);
  }

  /** Converts a set's element or a map's key, which fits only with the bytes that it has. */
  private static Converter inSameOrder(Shape from, Shape to) {
    return SchemaEvolution.isEncodedAlike(from, to) || SchemaEvolution.isEncodedAlike(to, from)
        ? between(from, to, ExtraFields.REFUSE)
        : (source, in, out) -> false;
  }

  private static Converter unchanged(Shape shape) {
    return (source, in, out) -> {
      int start = in.position();
      shape.skip(in);
      out.writeBytes(source, start, in.position());
      return true;
    };
  }

  private static Converter fromReversed(Shape.Reversed shape, Converter value) {
    Converter raw = unchanged(shape);
    RowWriter ascending = new RowWriter();
    RowReader reader = new RowReader();
    return (source, in, out) -> {
      raw.copy(source, in, ascending.truncate(0));
      ascending.invertFrom(0);
      return value.copy(ascending.bytes(), reader.reset(ascending.bytes(), 0), out);
    };
  }

  private static Converter toReversed(Converter value) {
    return (source, in, out) -> {
      int start = out.length();
      boolean fits = value.copy(source, in, out);
      out.invertFrom(start);
      return fits;
    };
  }

  private static Converter toPresent(Converter value) {
    return (source, in, out) -> {
      out.writeBoolean(true);
      return value.copy(source, in, out);
    };
  }

  private static Converter list(Converter element) {
    return (source, in, out) -> {
      while (copyFlag(in, out)) {
        if (!element.copy(source, in, out)) {
          return false;
        }
      }
      return true;
    };
  }

  private static Converter constant(int[] newPositions) {
    return (source, in, out) -> {
      int position = newPositions[(int) in.readLong()];
      out.writeLong(position);
      return position >= 0;
    };
  }

  private static boolean copyFlag(RowReader in, RowWriter out) {
    boolean flag = in.readBoolean();
    out.writeBoolean(flag);
    return flag;
  }
}
