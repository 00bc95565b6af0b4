package dev.deltaforge.formats.json;

import dev.deltaforge.api.codec.Entries;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.store.text.ScalarText;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;

/** Reads a JSON value, and appends what its shape's codec would. For one thread. */
@FunctionalInterface
interface Encoder {
  /** An exact sum has a digit for each power of ten between its terms. */
  int WIDEST_SCALE = 1000;

  /** An element of a set or a map has a node and a slot in a table besides. */
  int ENTRY_OBJECTS = 3;

  int BASE64_PIECE = 64 << 10;

  /** The doubles that JSON has no number for, which are written as strings. */
  List<String> NOT_FINITE = List.of("NaN", "Infinity", "-Infinity");

  /**
   * After a {@link TypeMismatchException}, {@code in} and {@code out} stand anywhere in the value.
   */
  void encode(JsonScanner in, RowWriter out);

  static Encoder of(Shape shape) {
    return of(shape, Readers.NONE);
  }

  /** Returns an encoder of values that these jobs will read, each in its own shape. */
  static Encoder of(Shape shape, Readers readers) {
    if (shape instanceof Shape.Struct struct) {
      return new ObjectEncoder(struct, readers, 0, null);
    }
    if (shape instanceof Shape.Choice choice) {
      return (in, out) -> out.writeLong(choose(in, choice.names()));
    }
    if (shape instanceof Shape.Maybe maybe) {
      return optional(of(maybe.value(), readers));
    }
    if (shape instanceof Shape.Many many) {
      return list(of(many.element(), readers));
    }
    if (shape instanceof Shape.SetOf set) {
      return set(set);
    }
    if (shape instanceof Shape.MapOf map) {
      return new MapEncoder(map, readers);
    }
    if (shape instanceof Shape.Reversed reversed) {
      return reversed(of(reversed.value(), readers));
    }
    return readers.checkedBefore(shape, scalar((Shape.Scalar) shape));
  }

  private static Encoder scalar(Shape.Scalar shape) {
    return switch (shape) {
      case STRING -> Encoder::string;
      case BOOLEAN -> Encoder::truth;
      case INT -> (in, out) -> out.writeLong(integer(in));
      case LONG -> (in, out) -> out.writeLong(whole(in, "a 64-bit integer"));
      case FLOAT -> (in, out) -> out.writeFloat(floating(in, Float::valueOf));
      case DOUBLE -> (in, out) -> out.writeDouble(floating(in, Double::valueOf));
      case DATE, INSTANT, UUID -> quoted(shape);
      case BYTES -> Encoder::binary;
      case DECIMAL -> Encoder::decimal;
    };
  }

  /** Returns an encoder of values that tell records, entries or elements apart. */
  static Encoder ofKey(Shape shape) {
    Encoder key = of(shape);
    return (in, out) -> {
      int start = in.position;
      key.encode(in, out);
      if (in.strictness == LineValidation.NEW && in.hasUnpairedSurrogate(start)) {
        throw new TypeMismatchException(
            "has an unpaired surrogate, which UTF-8 cannot hold, and so would be taken for another");
      } else if (in.strictness != LineValidation.ACCEPTED && in.afterLeapSecond > start) {
        throw new TypeMismatchException(
            "has a leap second, which would be taken for the second before it");
      }
    };
  }

  private static Encoder optional(Encoder value) {
    return (in, out) -> {
      boolean present = !in.take(JsonScanner.NULL);
      out.writeBoolean(present);
      if (present) {
        in.objects++;
        value.encode(in, out);
      }
    };
  }

  private static Encoder list(Encoder element) {
    return (in, out) -> {
      require(in.take('['), "a list");
      elements(element, ']', in, out, 1);
      out.writeBoolean(false);
    };
  }

  private static Encoder set(Shape.SetOf set) {
    Encoder element = ofKey(set.element());
    return (in, out) -> {
      int start = out.length();
      require(in.take('['), "a list");
      elements(element, ']', in, out, ENTRY_OBJECTS);
      Entries.endSet(set, out, start);
    };
  }

  /**
   * Appends true and an element for each one before {@code closer}, and moves past that. Each would
   * be decoded to so many {@code objects}, and the collection itself to twice that.
   */
  static void elements(Encoder element, char closer, JsonScanner in, RowWriter out, int objects) {
    in.objects += 2L * objects;
    for (boolean more = !in.take(closer); more; more = in.more(closer)) {
      out.writeBoolean(true);
      element.encode(in, out);
      if (out.length() > RecordReader.LARGEST_RECORD) {
        throw RecordReader.tooLarge();
      }
      in.objects += objects;
      in.charge(out.length());
    }
  }

  private static Encoder quoted(Shape.Scalar scalar) {
    String kind = ScalarText.expected(scalar);
    return (in, out) -> {
      require(in.peek() == '"', kind);
      String text = text(in);
      require(ScalarText.write(scalar, text, out), kind);
      if (scalar == Shape.Scalar.INSTANT && text.contains(":59:60")) {
        in.afterLeapSecond = in.position;
      }
    };
  }

  /** Decodes Base64 piece by piece, or else a long value would be in memory four times over. */
  private static void binary(JsonScanner in, RowWriter out) {
    String kind = ScalarText.expected(Shape.Scalar.BYTES);
    require(in.peek() == '"', kind);
    RowWriter text = new RowWriter();
    in.string(text);
    int end = text.length() - 1;
    out.writeBinary(new byte[0]);
    for (int from = 0; from < end; from += BASE64_PIECE) {
      int to = Math.min(end, from + BASE64_PIECE);
      byte[] piece;
      try {
        piece = Base64.getDecoder().decode(Arrays.copyOfRange(text.bytes(), from, to));
      } catch (IllegalArgumentException e) {
        throw new TypeMismatchException("is not " + kind);
      }
      require(to == end || piece.length == BASE64_PIECE / 4 * 3, kind);
      // The piece goes where the value ended so far.
      out.truncate(out.length() - 1).writeUtf8(piece, 0, piece.length);
      in.charge(out.length());
    }
  }

  private static Encoder reversed(Encoder value) {
    return (in, out) -> {
      int start = out.length();
      value.encode(in, out);
      out.invertFrom(start);
    };
  }

  private static void string(JsonScanner in, RowWriter out) {
    require(in.peek() == '"', "a string");
    in.string(out);
    in.objects++;
  }

  private static void truth(JsonScanner in, RowWriter out) {
    boolean value = in.take(JsonScanner.TRUE);
    require(value || in.take(JsonScanner.FALSE), "true or false");
    out.writeBoolean(value);
  }

  static <N extends Number> N floating(JsonScanner in, Function<String, N> parser) {
    String text;
    if (in.peek() == '"') {
      text = text(in);
      if (NOT_FINITE.contains(text)) {
        return parser.apply(text);
      }
      text = Numbers.unquoted(text, "a number");
    } else {
      text = Numbers.next(in, "a number");
    }
    N value = number(text, parser);
    if (in.strictness != LineValidation.ACCEPTED && Double.isInfinite(value.doubleValue())) {
      throw new TypeMismatchException(
          "is too large for a " + (value instanceof Float ? "float" : "double"));
    }
    return value;
  }

  private static void decimal(JsonScanner in, RowWriter out) {
    BigDecimal value = number(Numbers.next(in, "a number"), BigDecimal::new);
    if (Math.abs((long) value.scale()) > WIDEST_SCALE) {
      throw new TypeMismatchException("has an exponent beyond " + WIDEST_SCALE);
    }
    out.writeDecimal(value);
    in.objects++;
  }

  private static int choose(JsonScanner in, List<String> names) {
    int chosen = in.peek() == '"' ? names.indexOf(text(in)) : -1;
    if (chosen < 0) {
      throw new TypeMismatchException("is not one of " + names);
    }
    return chosen;
  }

  static String text(JsonScanner in) {
    RowWriter encoded = new RowWriter();
    in.string(encoded);
    return new RowReader().reset(encoded.bytes(), 0).readString();
  }

  private static long whole(JsonScanner in, String kind) {
    return Numbers.whole(Numbers.next(in, kind), kind);
  }

  private static long integer(JsonScanner in) {
    String kind = "a 32-bit integer";
    long value = whole(in, kind);
    require(value == (int) value, kind);
    return value;
  }

  private static <N> N number(String text, Function<String, N> parser) {
    try {
      return parser.apply(text);
    } catch (NumberFormatException e) {
      throw new TypeMismatchException("is not a number");
    }
  }

  static void require(boolean fits, String kind) {
    if (!fits) {
      throw new TypeMismatchException("is not " + kind);
    }
  }
}
