package dev.deltaforge.formats.convert;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.DecimalMark.Mark;
import java.io.IOException;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the numbers of one CSV file as a spreadsheet wrote them. A point or a comma may also group
 * thousands, so it is the decimal mark only if the input declares it, or some number of the file
 * rules grouping out. Where commas separate the cells, a point in a fraction needs no such proof.
 */
final class CsvNumbers {
  private static final Set<Shape> WHOLE = Set.of(Shape.Scalar.INT, Shape.Scalar.LONG);
  private static final Set<Shape> FRACTIONAL =
      Set.of(Shape.Scalar.FLOAT, Shape.Scalar.DOUBLE, Shape.Scalar.DECIMAL);
  private static final Pattern MAYBE_GROUPED = Pattern.compile("[-+]?[1-9]\\d{0,2}[.,]\\d{3}");

  /** With both marks, the last is the decimal one. */
  private static final Pattern GROUPED =
      Pattern.compile("[-+]?\\d{1,3}([.,'\\h])\\d{3}(\\1\\d{3}){0,11}[.,]\\d+");

  /** Excel saves a number of twelve digits or more as it shows it, with at most six. */
  private static final Pattern ROUNDED =
      Pattern.compile("-?\\d([.,]\\d{1,5})?E\\+0?(1[1-9]|[2-9]\\d)");

  /** Other programs round too. But R writes an exact 100000 as {@code 1e+05}, without a mark. */
  private static final Pattern SCIENTIFIC = Pattern.compile("-?\\d[.,](\\d+)[eE]\\+(\\d{1,3})");

  private static final Pattern GROUPED_WHOLE =
      Pattern.compile("[-+]?[1-9]\\d{0,2}([.,'\\h])\\d{3}(\\1\\d{3}){0,11}");

  /** As C's {@code %g} leaves. A quantity with fewer, such as {@code 1.5e+07}, is a round one. */
  private static final int FEWEST_ROUNDED_DECIMALS = 5;

  private static final int LONGEST_NOTICED = 32;

  private final boolean hasCommasBetweenCells;
  private final Columns columns;

  /** The decimal mark that the input declares, or 0. */
  private final char declaredMark;

  /** The file's first cell like {@code 1.234,5}, or null. */
  private String withBothMarks;

  /** The first number that had a mark, or null. */
  private String first;

  private char firstMark;
  private boolean isMarkDecimal;

  /** The first number that needs {@link #isMarkDecimal}, or null. */
  private String doubted;

  CsvNumbers(char separator, Columns columns) {
    this.columns = columns;
    hasCommasBetweenCells = separator == ',';
    declaredMark = columns.decimalMark().map(it -> it == Mark.POINT ? '.' : ',').orElse('\0');
  }

  static boolean isNumber(Shape declared) {
    Shape shape = declared.plain();
    return WHOLE.contains(shape) || FRACTIONAL.contains(shape);
  }

  /**
   * Refuses a whole number whose last digits an exponent has replaced.
   *
   * @param isExact whether the column tells records apart, so that a text or decimal is checked too
   */
  static void checkNotRounded(String cell, Shape declared, boolean isExact, Columns columns)
      throws IOException {
    Shape shape = declared.plain();
    boolean isFloating = shape == Shape.Scalar.FLOAT || shape == Shape.Scalar.DOUBLE;
    if (isFloating || !(isExact || isWhole(declared)) || cell.indexOf('+') < 0) {
      return;
    }
    String text = cell.strip();
    Matcher number = SCIENTIFIC.matcher(text);
    if (ROUNDED.matcher(text).matches()
        || (number.matches()
            && Integer.parseInt(number.group(2)) > number.group(1).length()
            && (isExact || number.group(1).length() >= FEWEST_ROUNDED_DECIMALS))) {
      columns.doubt(
          "its writer has rounded a whole number to %s. Format its column to show all digits"
              .formatted(text));
    }
  }

  /** Returns a cell of a numeric column, with a decimal point if it has a mark. */
  String read(String cell, Shape declared) throws IOException {
    String text = cell.strip();
    int at = Math.max(text.lastIndexOf('.'), text.lastIndexOf(','));
    if (at < 0) {
      return text;
    }
    char mark = text.charAt(at);
    if (declaredMark != 0 && mark != declaredMark) {
      if (!GROUPED_WHOLE.matcher(text).matches()) {
        throw new IOException(
            "the input declares the decimal mark '%c', which does not fit the number %s"
                .formatted(declaredMark, shown(text)));
      }
      return text.replace(String.valueOf(mark), "");
    }
    char grouper = at > 4 ? text.charAt(at - 4) : mark;
    boolean isGrouped =
        grouper != mark && !Character.isDigit(grouper) && GROUPED.matcher(text).matches();
    String number =
        (isGrouped ? text.replace(String.valueOf(grouper), "") : text).replace(',', '.');
    if (number.indexOf('.') < number.lastIndexOf('.')) {
      throw grouped("the number %s has several points or commas".formatted(shown(text)));
    } else if (first == null) {
      first = text;
      firstMark = mark;
    } else if (mark != firstMark) {
      throw grouped(
          "the file has numbers with a point and with a comma, %s and %s"
              .formatted(shown(first), shown(text)));
    }
    isMarkDecimal = isMarkDecimal || mark == declaredMark || !MAYBE_GROUPED.matcher(text).matches();
    if (doubted == null && (mark == ',' || !hasCommasBetweenCells || isWhole(declared))) {
      doubted = text;
    }
    return number;
  }

  /** Notes a cell of any column, even one that is not read, if it is a number with both marks. */
  void notice(String cell) {
    if (withBothMarks == null
        && cell.length() <= LONGEST_NOTICED
        && cell.contains(",")
        && cell.contains(".")
        && GROUPED.matcher(cell.strip()).matches()) {
      withBothMarks = cell.strip();
    }
  }

  /** Throws if the whole file has left the meaning of its mark open. */
  void checkEnd() throws IOException {
    if (isMarkDecimal || first == null || columns.isRepeat()) {
      return;
    } else if (withBothMarks != null && groupsWith(firstMark)) {
      throw grouped(
          "%s shows that the '%c' in %s marks thousands"
              .formatted(withBothMarks, firstMark, first));
    } else if (withBothMarks == null && doubted != null) {
      throw grouped(
          "the file ends, and no number has shown whether the '%c' in %s marks thousands or decimals"
              .formatted(firstMark, doubted));
    }
  }

  private boolean groupsWith(char mark) {
    return withBothMarks.lastIndexOf(mark) < withBothMarks.lastIndexOf(mark == '.' ? ',' : '.');
  }

  private static boolean isWhole(Shape declared) {
    return WHOLE.contains(declared.plain());
  }

  private static IOException grouped(String problem) {
    return new IOException(
        problem
            + ". Mark the input's record @DecimalMark(POINT) or @DecimalMark(COMMA), or save"
            + " numbers without thousands separators");
  }

  private static String shown(String cell) {
    return SkippedRecords.printable(cell);
  }
}
