package dev.deltaforge.formats.convert;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import dev.deltaforge.api.codec.Shape;
import java.io.IOException;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Writes a value that has no type of its own, from CSV or a folder's name, as its field's JSON. A
 * value that does not fit stays a string, so that the JSON's reader says what was expected.
 */
final class TextCells {
  private static final JsonFactory JSON =
      new JsonFactoryBuilder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  /** How spreadsheets, databases and R say that a cell has no value. */
  private static final Set<String> NO_VALUE = Set.of("", "\\N", "NULL", "null", "NA");

  private static final Pattern YEAR_FIRST =
      Pattern.compile("(?<year>\\d{4})[/.](?<month>\\d\\d?)[/.](?<day>\\d\\d?)");

  /** With slashes, the month might come first. */
  private static final Pattern DAY_FIRST =
      Pattern.compile("(?<day>\\d\\d?)\\.(?<month>\\d\\d?)\\.(?<year>\\d{4})");

  private static final Pattern PLAIN = Pattern.compile("[\\p{L}\\d_:-]+");

  private TextCells() {}

  /** Returns a cell that needs no type to be read, and refuses any other. */
  static String forAnyType(String cell, String column) throws IOException {
    if (isNoValue(cell) || !PLAIN.matcher(cell).matches()) {
      throw new IOException(
          """
          the live and a waiting job read its column '%s' as different types. Give each job's \
          spelling a column of its own, or send the file after the cutover"""
              .formatted(column));
    }
    return cell;
  }

  static void write(String cell, Shape declared, JsonGenerator out) throws IOException {
    Shape shape = declared.plain();
    if (isVerbatim(cell, declared)) {
      out.writeString(cell.isEmpty() && declared.mayBeAbsent() ? null : cell);
      return;
    }
    String text = cell.strip();
    if (shape instanceof Shape.Choice choice && choice.names().contains(text)) {
      out.writeString(text);
    } else if (NO_VALUE.contains(text)) {
      out.writeNull();
    } else if (shape == Shape.Scalar.BOOLEAN) {
      switch (text.toLowerCase(Locale.ROOT)) {
        case "true", "t", "yes", "1" -> out.writeBoolean(true);
        case "false", "f", "no", "0" -> out.writeBoolean(false);
        default -> out.writeString(text);
      }
    } else if (shape == Shape.Scalar.DATE) {
      out.writeString(text.indexOf('-') >= 0 ? text : isoDate(text));
    } else if (shape == Shape.Scalar.DOUBLE || shape == Shape.Scalar.FLOAT) {
      out.writeString(
          switch (text) {
            case "nan" -> "NaN";
            case "inf", "Inf" -> "Infinity";
            case "-inf", "-Inf" -> "-Infinity";
            default -> text;
          });
    } else if (!(shape instanceof Shape.Scalar) && isOneJsonValue(text)) {
      out.writeRawValue(text.replace('\n', ' '));
    } else {
      out.writeString(text);
    }
  }

  static boolean isNoValue(String text) {
    return NO_VALUE.contains(text);
  }

  /** Returns whether a cell is text or Base64. Some words for no value are valid Base64 too. */
  static boolean isVerbatim(String cell, Shape declared) {
    Shape shape = declared.plain();
    return shape == Shape.Scalar.STRING
        || (shape == Shape.Scalar.BYTES
            && (cell.isEmpty() || !declared.mayBeAbsent() || !isNoValue(cell)));
  }

  private static String isoDate(String text) {
    Matcher date = YEAR_FIRST.matcher(text);
    if (!date.matches() && !date.usePattern(DAY_FIRST).matches()) {
      return text;
    }
    return date.group("year") + "-" + padded(date.group("month")) + "-" + padded(date.group("day"));
  }

  private static String padded(String digits) {
    return digits.length() == 1 ? "0" + digits : digits;
  }

  private static boolean isOneJsonValue(String text) {
    try (JsonParser json = JSON.createParser(text)) {
      return json.nextToken() != null && json.skipChildren().nextToken() == null;
    } catch (IOException notJson) {
      return false;
    }
  }
}
