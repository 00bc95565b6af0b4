package dev.deltaforge.formats.convert;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.formats.stream.HeapLimits;
import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads CSV or TSV. A row that holds no record gives a blank line, so that messages number the rows
 * as a spreadsheet does.
 */
public final class CsvLines extends Conversion {
  private static final int HEADER_SEARCH_CHARS = 128 << 10;

  /** What a character takes in the parser's buffers and as a string, or as a share of a cell. */
  private static final int CHAR_BYTES = 8;

  /** Stands for bytes that cannot be decoded. Decoded text has no unpaired surrogate. */
  private static final char UNDECODED = '\uDFFF';

  private final BufferedReader text;
  private final char usualSeparator;
  private final Columns columns;
  private final List<Column> read = new ArrayList<>();
  private CsvHeader header;
  private CsvParser parser;
  private CsvNumbers numbers;
  private List<String> names;
  private int fewestCells;
  private long rows;

  private record Column(int position, String name, Shape shape, boolean isNumber, boolean isKey) {}

  /** Takes over {@code in}, all of whose bytes must have arrived. */
  public CsvLines(
      InputStream in, Charset charset, char usualSeparator, Columns columns, HeapLimits limits) {
    super(limits, "CSV");
    this.usualSeparator = usualSeparator;
    this.columns = columns;
    text =
        new BufferedReader(
            new InputStreamReader(
                in,
                charset
                    .newDecoder()
                    .onMalformedInput(CodingErrorAction.REPLACE)
                    .replaceWith(String.valueOf(UNDECODED))));
  }

  @Override
  boolean convertNext(JsonGenerator out) throws IOException {
    if (parser == null) {
      open();
    }
    List<String> cells = nextRow();
    if (cells == null) {
      numbers.checkEnd(columns::warn);
      return false;
    }
    long row = rows++;
    if (isBlank(cells)) {
      return true;
    } else if (row < header.rowsAbove()) {
      columns.warn("has rows above its header, which were not read");
    } else if (row == header.rowsAbove()) {
      readHeader(cells);
    } else {
      check(cells);
      cells.forEach(numbers::notice);
      write(cells, out);
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }

  private void open() throws IOException {
    text.mark(1);
    if (text.read() != '\uFEFF') {
      text.reset();
    }
    text.mark(HEADER_SEARCH_CHARS + 1);
    CharBuffer start = CharBuffer.allocate(HEADER_SEARCH_CHARS);
    for (int count = 0; count >= 0 && start.hasRemaining(); ) {
      count = text.read(start);
    }
    text.reset();
    header = CsvHeader.find(start.flip().toString(), usualSeparator, columns);
    numbers = new CsvNumbers(header.separator());
    parser =
        header.parse(
            new FilterReader(text) {
              @Override
              public int read(char[] into, int offset, int length) throws IOException {
                charge((long) CHAR_BYTES * length);
                return super.read(into, offset, length);
              }
            });
  }

  private List<String> nextRow() throws IOException {
    try {
      return CsvHeader.nextRow(parser);
    } catch (JsonProcessingException e) {
      throw new IOException(
          """
          a cell starts with a quote but does not end with one. Put the whole cell in quotes, and \
          double each quote inside it""",
          e);
    }
  }

  private void readHeader(List<String> cells) throws IOException {
    names = CsvHeader.namesIn(cells);
    for (int i = 0; i < names.size(); i++) {
      String name = decoded(names.get(i));
      fewestCells = name.isEmpty() ? fewestCells : i + 1;
      Shape.Field field = columns.fieldOf(name, names).orElse(null);
      if (field == null) {
        continue;
      } else if (names.indexOf(name) < i) {
        throw new IOException("it names the column '%s' twice".formatted(name));
      }
      boolean isKey = columns.keyInFile().contains(field.name());
      read.add(new Column(i, name, field.shape(), CsvNumbers.isNumber(field.shape()), isKey));
    }
    columns.begin(names);
  }

  /** Refuses the rows that a table of text alone would otherwise take for records. */
  private void check(List<String> cells) throws IOException {
    if (cells.size() < fewestCells
        || (cells.size() > names.size() && !isBlank(cells.subList(names.size(), cells.size())))) {
      throw new IOException(
          "the header has %d cells, and this row has %d".formatted(names.size(), cells.size()));
    }
    boolean isHeader = names.size() > 1;
    int keyCells = 0;
    int emptyKeyCells = 0;
    for (Column column : read) {
      String cell = cells.get(column.position);
      isHeader = isHeader && cell.contains(column.name);
      keyCells += column.isKey ? 1 : 0;
      emptyKeyCells += column.isKey && cell.isEmpty() ? 1 : 0;
    }
    if (isHeader && CsvHeader.namesIn(cells).equals(names)) {
      throw new IOException("it repeats the header. Submit files as they were, not joined");
    } else if (keyCells > 0 && emptyKeyCells == keyCells) {
      throw new IOException("its key %s is empty".formatted(columns.keyInFile()));
    }
  }

  private void write(List<String> cells, JsonGenerator out) throws IOException {
    out.writeStartObject();
    for (Column column : read) {
      String cell = decoded(cells.get(column.position));
      out.writeFieldName(column.name);
      TextCells.write(
          column.isNumber ? numbers.read(cell, column.name, column.shape) : cell,
          column.shape,
          out);
    }
    columns.writeFolders(out);
    out.writeEndObject();
  }

  /** A decoder that threw would do so rows ahead, and could not say in which. */
  private static String decoded(String cell) throws IOException {
    for (int at = cell.indexOf(UNDECODED); at >= 0; at = cell.indexOf(UNDECODED, at + 1)) {
      if (at == 0 || !Character.isHighSurrogate(cell.charAt(at - 1))) {
        throw new IOException("it is not UTF-8. In a spreadsheet, save the file as CSV UTF-8");
      }
    }
    return cell;
  }

  private static boolean isBlank(List<String> cells) {
    for (String cell : cells) {
      if (!cell.isBlank()) {
        return false;
      }
    }
    return true;
  }
}
