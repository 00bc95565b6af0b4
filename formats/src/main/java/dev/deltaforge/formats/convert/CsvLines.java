package dev.deltaforge.formats.convert;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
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
  private final List<CsvRow> above = new ArrayList<>();
  private CsvHeader header;
  private CsvRow.Parser parser;
  private CsvNumbers numbers;
  private CsvQuoting quoting;
  private CsvLayout layout;
  private boolean hasLineEnd;
  private boolean hasRecords;
  private long rows;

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
    CsvRow row = nextRow();
    if (row == null) {
      checkEnd();
      return false;
    }
    rows++;
    quoting.noticeLineEndsIn(row);
    if (rows <= header.rowsAbove()) {
      above.add(row);
    } else if (layout == null) {
      readHeader(row);
    } else if (!row.isBlank() || layout.takesBlank(row)) {
      if (!hasRecords) {
        layout.checkFirst(row);
      }
      hasRecords = true;
      layout.check(row);
      quoting.notice(row, rows, layout);
      row.cells().forEach(numbers::notice);
      write(row, out);
    }
    return true;
  }

  private void checkEnd() throws IOException {
    numbers.checkEnd();
    quoting.checkEnd(columns);
    layout.checkSurplus();
    if (!hasRecords) {
      layout.checkWithoutRows(hasLineEnd);
    }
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
    String first = start.flip().toString();
    hasLineEnd = first.contains("\n") || first.contains("\r");
    header = CsvHeader.find(first, usualSeparator, columns);
    quoting = new CsvQuoting(header, first);
    numbers = new CsvNumbers(header.separator(), columns);
    parser =
        header.parse(
            new FilterReader(text) {
              @Override
              public int read(char[] into, int offset, int length) throws IOException {
                charge((long) CHAR_BYTES * length);
                int count = super.read(into, offset, length);
                quoting.noticeText(into, offset, offset + count);
                return count;
              }
            });
  }

  private CsvRow nextRow() throws IOException {
    try {
      return parser.nextRow();
    } catch (JsonProcessingException e) {
      throw new IOException(
          """
          a cell starts with a quote but does not end with one. Put the whole cell in quotes, and \
          double each quote inside it""",
          e);
    }
  }

  private void readHeader(CsvRow row) throws IOException {
    List<String> names = new ArrayList<>();
    for (String name : row.names(columns)) {
      names.add(decoded(name));
    }
    layout = new CsvLayout(names, columns, header.separator(), quoting.quotesAll);
    quoting.noticeHeader(row);
    layout.checkAbove(above);
    if (!above.stream().allMatch(CsvRow::isBlank)) {
      columns.warn("has rows above its header, which were not read");
    }
  }

  private void write(CsvRow row, JsonGenerator out) throws IOException {
    out.writeStartObject();
    for (CsvLayout.Column column : layout.read) {
      String cell = decoded(row.cells().get(column.position()));
      Shape shape = column.shape();
      out.writeFieldName(column.name());
      CsvNumbers.checkNotRounded(
          cell, shape, column.isKey() || columns.isOrder(column.name()), columns);
      if (column.hasSeveralTypes()) {
        boolean isAbsent =
            cell.isEmpty() && quoting.isAbsent(cell, row.quoted().get(column.position()));
        out.writeString(isAbsent ? null : TextCells.forAnyType(cell, column.name()));
      } else if (column.isNumber()) {
        TextCells.write(numbers.read(cell, shape), shape, out);
      } else if (columns.isUndeclaredOrder(column.name())) {
        out.writeString(TextCells.isNoValue(cell.strip()) ? null : cell.strip());
      } else if (shape.mayBeAbsent() && TextCells.isVerbatim(cell, shape)) {
        out.writeString(quoting.isAbsent(cell, row.quoted().get(column.position())) ? null : cell);
      } else {
        TextCells.write(cell, shape, out);
      }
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
}
