package dev.deltaforge.formats.convert;

import dev.deltaforge.api.codec.Shape;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The columns that a CSV file's header names, and which rows can be records under it. */
final class CsvLayout {
  /** One dash alone is a usual word for no value. */
  private static final Pattern RULE = Pattern.compile("\\s*:?-{2,}:?\\s*");

  private static final Pattern NUMBER =
      Pattern.compile("(?i)[-+]?([\\d.,'\\h]+(e[-+]?\\d+)?|nan|inf|infinity)");

  /** How many characters may surround a name in a second header. */
  private static final int NAME_MARGIN = 64;

  final List<Column> read = new ArrayList<>();
  private final List<String> names;
  private final Columns columns;
  private final List<String> key;
  private final String separator;
  private final boolean quotesAll;
  private int fewestCells;

  /** How many empty cells each record has beyond the header's; or -1 before the first record. */
  private int surplus = -1;

  /** Whether each record so far would also fit with its surplus inside a cell. */
  private boolean mayAllBeSplit = true;

  record Column(
      int position,
      String name,
      Shape shape,
      boolean isNumber,
      boolean isKey,
      boolean hasSeveralTypes) {}

  CsvLayout(List<String> names, Columns columns, char separator, boolean quotesAll)
      throws IOException {
    this.separator = String.valueOf(separator);
    this.quotesAll = quotesAll;
    this.names = names;
    this.columns = columns;
    key = columns.keyInFile();
    for (int i = 0; i < names.size(); i++) {
      String name = names.get(i);
      fewestCells = name.isEmpty() ? fewestCells : i + 1;
      Shape.Field field = columns.fieldOf(name, names).orElse(null);
      if (field == null) {
        continue;
      } else if (names.indexOf(name) < i) {
        throw Columns.namedTwice(name);
      }
      boolean isKey = key.contains(field.name());
      read.add(
          new Column(
              i,
              name,
              field.shape(),
              CsvNumbers.isNumber(field.shape()),
              isKey,
              columns.hasSeveralTypes(name, names)));
    }
    columns.begin(names);
  }

  /** A row of empty cells is a record if folders give its whole key, or that is an empty text. */
  boolean takesBlank(CsvRow row) {
    return row.cells().size() == names.size()
        && (key.isEmpty() || (!quotesAll && hasQuotedKey(row)));
  }

  /** Quotes tell the empty text from a cell that was left out. */
  private boolean hasQuotedKey(CsvRow row) {
    return read.stream()
        .anyMatch(
            it -> it.isKey && row.quoted().get(it.position) && TextCells.isVerbatim("", it.shape));
  }

  /** Returns false only for cells that cannot be a record, by their number or their numbers. */
  boolean mayBeRecord(List<String> cells) {
    return hasWidthOf(cells)
        && !hasEmptyKey(cells)
        && read.stream()
            .filter(Column::isNumber)
            .map(column -> cells.get(column.position).strip())
            .allMatch(cell -> TextCells.isNoValue(cell) || NUMBER.matcher(cell).matches());
  }

  /** Refuses rows above the header that may be records, as after a sort. */
  void checkAbove(List<CsvRow> above) throws IOException {
    for (int i = 0; i < above.size(); i++) {
      CsvRow row = above.get(i);
      if (!row.isBlank() && !(i == 0 && row.namesSeparator()) && fits(row.cells())) {
        columns.doubt(
            "it is the header, but row %d above it may be a record. Make the header the first row"
                .formatted(i + 1));
      }
    }
  }

  private boolean fits(List<String> cells) {
    return mayBeRecord(cells) && !lacksRequired(cells);
  }

  /** Returns whether a row would also fit if one of its cells held the surplus separators. */
  private boolean fitsShifted(CsvRow row) {
    List<String> cells = row.cells();
    // A writer that quotes would have quoted that cell.
    for (int split = 0; split < fewestCells - 1 && row.quoted().isEmpty(); split++) {
      List<String> shifted = new ArrayList<>(cells);
      List<String> parts = shifted.subList(split, split + surplus + 1);
      String joined = String.join(separator, parts);
      parts.clear();
      parts.add(joined);
      if (fits(shifted)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether an upsert lacks a value that it needs. A spreadsheet pads a title so. */
  private boolean lacksRequired(List<String> cells) {
    return !columns.mayDelete(
            read.stream()
                .filter(it -> !cells.get(it.position).isBlank())
                .map(Column::name)
                .toList())
        && read.stream()
            .anyMatch(
                it ->
                    cells.get(it.position).isBlank()
                        && !it.shape.mayBeAbsent()
                        && !TextCells.isVerbatim("", it.shape));
  }

  /** Refuses the rows that a table of text alone would otherwise take for records. */
  void check(CsvRow row) throws IOException {
    List<String> cells = row.cells();
    int beyond = Math.max(0, cells.size() - names.size());
    surplus = surplus < 0 ? beyond : surplus;
    if (!hasWidthOf(cells) || beyond != surplus) {
      throw new IOException(
          """
          the header has %d cells, and this row has %d%s. Give all rows as many, and put a cell \
          that holds the separator in quotes"""
              .formatted(
                  names.size(),
                  cells.size(),
                  beyond < surplus ? ", but earlier rows have " + (names.size() + surplus) : ""));
    }
    mayAllBeSplit = mayAllBeSplit && surplus > 0 && fitsShifted(row);
    if (hasEmptyKey(cells) && !hasQuotedKey(row)) {
      throw new IOException(
          "its key %s is empty. Remove the row, or write an empty text as \"\"".formatted(key));
    } else if (hasEmptyKey(cells) && quotesAll) {
      columns.doubt("its key %s is empty, or has no value. Remove the row".formatted(key));
    } else if (isHeader(row)) {
      columns.doubt("it repeats the header. Submit files as they were, not joined");
    }
  }

  /** Refuses the line that a SQL shell or Markdown draws under the header. */
  void checkFirst(CsvRow row) throws IOException {
    if (!row.isBlank()
        && row.cells().stream().allMatch(cell -> cell.isEmpty() || RULE.matcher(cell).matches())) {
      columns.doubt(
          "it is a rule of dashes under the header. Remove it, and any count of rows at the end");
    }
  }

  /** Refuses a file without rows, if they may all have ended up in its header. */
  void checkWithoutRows(boolean hasLineEnd) throws IOException {
    if (!hasLineEnd && read.size() < fewestCells) {
      throw new IOException(
          """
          the file is one line, so it has a header and no rows. Keep its line ends, as curl does \
          with --data-binary but not with -d""");
    }
    columns.checkWithoutRows();
  }

  /** Refuses a surplus of cells that a separator inside a text explains in every row. */
  void checkSurplus() throws IOException {
    if (surplus > 0 && mayAllBeSplit) {
      columns.doubt(
          """
          the header has %d cells, and each row has %d. Give the header as many, or put a cell \
          that holds the separator in quotes"""
              .formatted(names.size(), names.size() + surplus));
    }
  }

  private boolean hasWidthOf(List<String> cells) {
    return cells.size() > names.size()
        ? cells.stream().skip(names.size()).allMatch(String::isBlank)
        : cells.size() >= fewestCells;
  }

  private boolean hasEmptyKey(List<String> cells) {
    for (Column column : read) {
      if (column.isKey && !cells.get(column.position).isEmpty()) {
        return false;
      }
    }
    return !key.isEmpty();
  }

  /** A header names the key, and has only names of columns or all of them, in any order or case. */
  private boolean isHeader(CsvRow row) {
    if (!mentions(row, key.isEmpty() ? read.get(0).name : key.get(0))) {
      return false;
    }
    Set<String> given = inAnyCase(row.names(columns));
    Set<String> first = inAnyCase(names);
    if (given.size() == 1) {
      // A list of words may hold its own column's name.
      return given.equals(first) && (names.size() > 1 || row.cells().get(0).startsWith("\uFEFF"));
    }
    Set<String> known = inAnyCase(columns.wanted().names());
    known.addAll(first);
    return given.containsAll(key) && (known.containsAll(given) || given.containsAll(first));
  }

  /** Rules out nearly every row without making any object. */
  private static boolean mentions(CsvRow row, String name) {
    for (String cell : row.cells()) {
      int margin = cell.length() - name.length();
      for (int at = 0; at <= margin && margin <= NAME_MARGIN; at++) {
        if (cell.regionMatches(true, at, name, 0, name.length())) {
          return true;
        }
      }
    }
    return false;
  }

  private static Set<String> inAnyCase(List<String> names) {
    Set<String> set = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    set.addAll(names);
    set.remove("");
    return set;
  }
}
