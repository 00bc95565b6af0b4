package dev.deltaforge.store.text;

import com.fasterxml.jackson.core.io.NumberOutput;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.codec.Shape;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Base64;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A single value as text without quotes. Each value is shown in one way, but may be given in
 * several: an instant with any offset, and a UUID in either case.
 */
public final class ScalarText {
  /** {@link UUID#fromString} also takes 1-2-3-4-5, and cuts off groups that are too long. */
  private static final Pattern FULL_UUID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  /** A time as SQL databases, Python, Go and Java's ZonedDateTime write it. */
  private static final Pattern TIME_WITH_ZONE =
      Pattern.compile(
          "([-+\\d]{10,17})[T ]([\\d:.]{5,18}) ?"
              + "(?:Z|UTC|GMT|(?:UTC|GMT)?([-+]\\d\\d)(?::?(\\d\\d))?(?: [A-Z]{3,5})?)(?:\\[[-+\\w/]+])?");

  /** Parsing a decimal takes time that grows with the square of its length. */
  static final int LONGEST_NUMBER = 10_000;

  private ScalarText() {}

  /** Reads a value, and returns its text. */
  public static String read(Shape.Scalar scalar, RowReader in) {
    return switch (scalar) {
      case BOOLEAN -> String.valueOf(in.readBoolean());
      case INT, LONG -> String.valueOf(in.readLong());
      case FLOAT -> NumberOutput.toString(in.readFloat(), /* useFastWriter= */ true);
      case DOUBLE -> NumberOutput.toString(in.readDouble(), /* useFastWriter= */ true);
      case DECIMAL -> in.readDecimal().toString();
      case STRING -> in.readString();
      case DATE -> in.readDate().toString();
      case INSTANT -> in.readInstant().toString();
      case UUID -> in.readUuid().toString();
      case BYTES -> Base64.getEncoder().encodeToString(in.readBinary());
    };
  }

  /**
   * Encodes the value of a text, or returns false if it is not what {@link #expected} says. A
   * decimal loses its scale, as in a key.
   */
  public static boolean write(Shape.Scalar scalar, String text, RowWriter out) {
    if ((scalar == Shape.Scalar.BOOLEAN && !text.equals("true") && !text.equals("false"))
        || (scalar == Shape.Scalar.DECIMAL && text.length() > LONGEST_NUMBER)
        || (scalar == Shape.Scalar.UUID && !FULL_UUID.matcher(text).matches())) {
      return false;
    }
    try {
      switch (scalar) {
        case BOOLEAN -> out.writeBoolean(text.equals("true"));
        case INT, LONG -> out.writeLong(Long.parseLong(text));
        case FLOAT -> out.writeFloat(Float.parseFloat(text));
        case DOUBLE -> out.writeDouble(Double.parseDouble(text));
        case DECIMAL -> out.writeDecimal(Scales.drop(new BigDecimal(text)));
        case STRING -> out.writeString(text);
        case DATE -> out.writeDate(LocalDate.parse(text));
        case INSTANT -> out.writeInstant(instantOf(text));
        case UUID -> out.writeUuid(UUID.fromString(text));
        case BYTES -> out.writeBinary(Base64.getDecoder().decode(text));
      }
      return true;
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      return false;
    }
  }

  /** Says what text {@link #write} takes, in words that can follow "Give" or "is not". */
  public static String expected(Shape.Scalar scalar) {
    return switch (scalar) {
      case BOOLEAN -> "true or false";
      case INT, LONG -> "a whole number";
      case FLOAT, DOUBLE, DECIMAL -> "a number";
      case STRING -> "a string";
      case DATE -> "a date such as 2027-01-31";
      case INSTANT -> "a time with an offset, such as 2027-01-31T09:30:00Z";
      case UUID -> "a UUID such as 123e4567-e89b-12d3-a456-426614174000";
      case BYTES -> "a string in Base64";
    };
  }

  /** The first form has an instant's whole range. The second takes 09:30Z and 09:30:00+01. */
  public static Instant instantOf(String text) {
    Instant usual = UsualTimes.parse(text);
    if (usual != null) {
      return usual;
    }
    Matcher parts = TIME_WITH_ZONE.matcher(text);
    String iso = text;
    if (parts.matches()) {
      String minutes = Objects.requireNonNullElse(parts.group(4), "00");
      String offset = parts.group(3) == null ? "Z" : parts.group(3) + ":" + minutes;
      iso = parts.group(1) + "T" + parts.group(2) + offset;
      usual = UsualTimes.parse(iso);
    }
    try {
      return usual != null ? usual : Instant.parse(iso);
    } catch (DateTimeParseException e) {
      return OffsetDateTime.parse(iso).toInstant();
    }
  }
}
