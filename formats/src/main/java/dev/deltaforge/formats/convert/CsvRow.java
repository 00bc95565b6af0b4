package dev.deltaforge.formats.convert;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.IOContext;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;

/** The cells of one row of CSV, and which of them stood in quotes. */
record CsvRow(List<String> cells, BitSet quoted) {
  private static final Pattern AROUND_A_NAME =
      Pattern.compile("\\uFEFF|^[\\s\\p{Z}\\p{Cf}]+|[\\s\\p{Z}\\p{Cf}]{1,64}$");

  boolean isBlank() {
    for (String cell : cells) {
      if (!cell.isBlank()) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether it is a line like {@code sep=;}, which tells Excel the separator. */
  boolean namesSeparator() {
    return cells.equals(List.of("sep=", ""));
  }

  /**
   * Returns its cells as names, without the spaces and invisible characters around them. A name
   * keeps its quotes only if a field has them.
   */
  List<String> names(Columns columns) {
    return cells.stream()
        .map(CsvRow::trimmed)
        .map(
            name ->
                name.contains("\"") && columns.fieldsNamedIn(List.of(name)).isEmpty()
                    ? trimmed(name.replace("\"", ""))
                    : name)
        .toList();
  }

  private static String trimmed(String name) {
    return AROUND_A_NAME.matcher(name.strip()).replaceAll("");
  }

  /** Reads rows. The library tells only its subclasses whether a cell was quoted. */
  static final class Parser extends CsvParser {
    private Parser(IOContext context, int features, int csvFeatures, Reader text) {
      super(context, features, csvFeatures, null, text);
    }

    static Parser of(Reader text, char separator, boolean trims) {
      Parser parser = Factory.INSTANCE.open(text, trims);
      parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
      return parser;
    }

    /** Returns null at the end. */
    CsvRow nextRow() throws IOException {
      if (nextToken() == null) {
        return null;
      }
      CsvRow row = new CsvRow(new ArrayList<>(), new BitSet());
      while (nextToken() == JsonToken.VALUE_STRING) {
        row.quoted.set(row.cells.size(), _reader.isCurrentTokenQuoted());
        row.cells.add(getText());
      }
      return row;
    }
  }

  private static final class Factory extends CsvFactory {
    private static final long serialVersionUID = 1;
    static final Factory INSTANCE = new Factory();

    private Factory() {
      // The caller limits a row by the heap.
      setStreamReadConstraints(
          StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build());
    }

    Parser open(Reader text, boolean trims) {
      return new Parser(
          _createContext(_createContentReference(text), false),
          _parserFeatures,
          _csvParserFeatures | (trims ? CsvParser.Feature.TRIM_SPACES.getMask() : 0),
          text);
    }
  }
}
