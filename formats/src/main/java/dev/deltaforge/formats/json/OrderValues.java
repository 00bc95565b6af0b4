package dev.deltaforge.formats.json;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.store.text.ScalarText;
import java.util.regex.Pattern;

/**
 * Reads the value of the field by which an input is ordered: a time, a whole number, or null. A
 * number may be in quotes, as the JSON of Protocol Buffers has it.
 */
final class OrderValues {
  /** pandas holds whole numbers as doubles once one is missing. */
  private static final Pattern FLOATING =
      Pattern.compile("-?\\d{1,19}(\\.0{1,38}|(\\.\\d{1,38})?[eE][-+]?\\d{1,3})");

  private OrderValues() {}

  static Stamp read(String field, JsonScanner in) {
    if (in.take(JsonScanner.NULL)) {
      return Stamp.NONE;
    }
    String text = in.atNumber() ? in.number() : in.peek() == '"' ? Encoder.text(in) : "";
    Stamp stamp = Stamp.parse(field, text);
    if (!stamp.hasValue() && FLOATING.matcher(text).matches()) {
      return Stamp.ofNumber(
          field, Numbers.whole(text, "a whole number, though it orders the input"));
    } else if (!stamp.hasValue()) {
      throw new TypeMismatchException(
          "orders the input, but is neither a 64-bit whole number nor "
              + ScalarText.expected(Shape.Scalar.INSTANT));
    }
    return stamp;
  }

  /** Reads {@link Stamp#ARCHIVE_DATE}. */
  static Stamp readArchiveDate(JsonScanner in) {
    Stamp stamp = read(Stamp.ARCHIVE_DATE, in);
    if (stamp.hasValue() && !stamp.isTime()) {
      throw new TypeMismatchException("is not " + ScalarText.expected(Shape.Scalar.INSTANT));
    }
    return stamp.isTime() ? Stamp.ofTime(stamp.time()) : stamp;
  }
}
