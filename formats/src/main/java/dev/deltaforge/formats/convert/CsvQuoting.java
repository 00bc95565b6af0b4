package dev.deltaforge.formats.convert;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Gathers what one CSV file shows of how its writer quotes. Some writers quote nothing, so that a
 * quote is only text, and some of those escape with backslashes. Read by RFC 4180, their files give
 * other rows than were meant, so they are refused where that shows.
 */
final class CsvQuoting {
  private static final String NULL = "\\N";
  private static final Pattern ESCAPE = Pattern.compile("\\\\[\\\\bfnrtv]");

  /** The others stand for a backspace and the like, and count only in a file that looks dumped. */
  private static final Pattern USUAL_ESCAPE = Pattern.compile("\\\\[\\\\nrt]");

  /** An escaping writer would have doubled this backslash. */
  private static final Pattern NO_ESCAPE = Pattern.compile("\\\\[\\p{L}1-9&&[^Z]]");

  private static final Pattern WINDOWS_PATH = Pattern.compile("([A-Za-z]:|\\.\\.?)\\\\[^\\\\]");

  private final String separator;
  final boolean quotesAll;

  /** Whether the first line ends in CR LF, as those of RFC 4180's writers do. */
  private final boolean hasCrLf;

  /** Whether the header has quotes, or a cell has them because it needs them. */
  private boolean isQuoting;

  private boolean hasBackslashNull;
  private boolean hasPlainBackslash;
  private boolean tookQuotedForAbsent;
  private boolean hasBareEmptyText;

  /** The first row that may be several, counted from 1; or 0. */
  private long joinedRow;

  /** The same for lines that end in a bare LF, in a file whose first line does not. */
  private long rowJoinedByLf;

  /** The bare LFs that have been read, but for those in cells. In the end, each has ended a row. */
  private long bareLfs;

  private char lastRead;

  /** The first row with what may be an escape in an unquoted cell that is read; or 0. */
  private long escapedRow;

  /** The same for a quoted cell, in which MySQL escapes too. */
  private long quotedEscapeRow;

  CsvQuoting(CsvHeader header, String start) throws IOException {
    separator = String.valueOf(header.separator());
    quotesAll = quotesAll(header, start);
    hasCrLf = start.startsWith("\r\n", start.indexOf('\n') - 1);
  }

  private static boolean quotesAll(CsvHeader header, String start) throws IOException {
    int lastLineEnd = Math.max(start.lastIndexOf('\n'), start.lastIndexOf('\r'));
    try (CsvRow.Parser rows = header.parse(new StringReader(start.substring(0, lastLineEnd + 1)))) {
      CsvRow row;
      for (int number = 0; (row = rows.nextRow()) != null; number++) {
        if (number >= header.rowsAbove()
            && !row.isBlank()
            && row.quoted().cardinality() < row.cells().size()) {
          return false;
        }
      }
    } catch (JsonProcessingException cutInsideACell) {
      return true;
    }
    return true;
  }

  /** Takes all of the file's text, in order. */
  void noticeText(char[] text, int from, int to) {
    for (int i = from; i < to; i++) {
      bareLfs += text[i] == '\n' && lastRead != '\r' ? 1 : 0;
      lastRead = text[i];
    }
  }

  /** Takes every row, also one that is no record. */
  void noticeLineEndsIn(CsvRow row) {
    for (String cell : row.cells()) {
      for (int at = cell.indexOf('\n'); at >= 0; at = cell.indexOf('\n', at + 1)) {
        bareLfs -= cell.startsWith("\r", at - 1) ? 0 : 1;
      }
    }
  }

  void noticeHeader(CsvRow row) {
    isQuoting = !row.quoted().isEmpty();
  }

  void notice(CsvRow row, long number, CsvLayout layout) {
    List<String> cells = row.cells();
    for (int i = 0; i < cells.size(); i++) {
      String cell = cells.get(i);
      if (!row.quoted().get(i)) {
        hasBackslashNull |= cell.equals(NULL);
      } else if (!isQuoting) {
        boolean spansLines = cell.contains("\n") || cell.contains("\r");
        if (!spansLines || !mayBeSeveral(cells, layout)) {
          isQuoting = spansLines || cell.contains(separator) || cell.contains("\"");
        } else if (hasCrLf && !cell.contains("\r")) {
          rowJoinedByLf = rowJoinedByLf == 0 ? number : rowJoinedByLf;
        } else {
          joinedRow = joinedRow == 0 ? number : joinedRow;
        }
      }
    }
    for (CsvLayout.Column column : layout.read) {
      String cell = cells.get(column.position());
      if (cell.contains("\\") && !cell.equals(NULL)) {
        String rest = ESCAPE.matcher(cell).replaceAll(" ");
        hasPlainBackslash |= NO_ESCAPE.matcher(rest).find();
        if (!mayHaveEscape(cell) || WINDOWS_PATH.matcher(cell).lookingAt()) {
          continue;
        } else if (row.quoted().get(column.position())) {
          quotedEscapeRow = quotedEscapeRow == 0 ? number : quotedEscapeRow;
        } else {
          escapedRow = escapedRow == 0 ? number : escapedRow;
        }
      }
    }
  }

  private boolean mayHaveEscape(String cell) {
    return (hasCrLf && !hasBackslashNull ? USUAL_ESCAPE : ESCAPE).matcher(cell).find();
  }

  private boolean mayBeSeveral(List<String> cells, CsvLayout layout) {
    List<String> lines =
        (String.join(separator, cells) + " ").lines().filter(it -> !it.isEmpty()).toList();
    return lines.stream()
        .allMatch(it -> layout.mayBeRecord(List.of(it.split(Pattern.quote(separator), -1))));
  }

  /**
   * Returns whether the cell of an optional text has no value. Two quotes are an empty text, unless
   * the writer quotes every cell and so has no other way to leave one out.
   */
  boolean isAbsent(String cell, boolean isQuoted) {
    tookQuotedForAbsent |= cell.isEmpty() && isQuoted && quotesAll;
    hasBareEmptyText |= cell.isEmpty() && !isQuoted;
    return isQuoted ? cell.isEmpty() && quotesAll : cell.isEmpty() || cell.equals(NULL);
  }

  /** Throws if the whole file has left open what its quotes or backslashes mean. */
  void checkEnd(Columns columns) throws IOException {
    // Between rows that all end in CR LF, a bare LF ends none.
    isQuoting |= rowJoinedByLf > 0 && bareLfs == 0;
    joinedRow = joinedRow == 0 ? rowJoinedByLf : joinedRow;
    escapedRow = escapedRow == 0 && hasBackslashNull ? quotedEscapeRow : escapedRow;
    boolean mayEscape =
        !hasPlainBackslash && (hasBackslashNull || (separator.equals("\t") && !isQuoting));
    if (joinedRow > 0 && !isQuoting) {
      columns.doubt(
          """
          the quotes in row %d join lines that each look like a row. If they are only text, put \
          their cells in quotes and double them. If it is one row, put the header's names in quotes"""
              .formatted(joinedRow));
    } else if (escapedRow > 0 && mayEscape) {
      columns.doubt(
          """
          a backslash in row %d may be an escape, as in a database's text format. Export CSV, as \
          with COPY's FORMAT csv. If it is only text, put such cells in quotes, and leave a cell \
          without a value empty"""
              .formatted(escapedRow));
    }
    if (tookQuotedForAbsent && hasBareEmptyText) {
      throw new IOException(
          """
          its first rows quote every cell, so that "" meant no value, but a later text is empty \
          without quotes. If "" is an empty text, take the quotes off the header""");
    }
  }
}
