package dev.deltaforge.formats.convert;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The first row of a CSV file that names the input's key. It shows how the file is written, so
 * nothing is guessed from the data.
 *
 * @param rowsAbove how many rows come before it, such as a title
 * @param isPadded whether a space follows each separator
 * @param knownNames how many of its cells name a field
 */
record CsvHeader(char separator, int rowsAbove, boolean isPadded, long knownNames) {
  private static final int MOST_ROWS_ABOVE = 20;

  /** The caller limits a row by the heap. */
  private static final CsvFactory CSV =
      CsvFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
          .build();

  private static final CsvFactory TRIMMING =
      CSV.rebuild().enable(CsvParser.Feature.TRIM_SPACES).build();

  /** Searches the start of a file. A header of a single name has the {@code usual} separator. */
  static CsvHeader find(String start, char usual, Columns columns) throws IOException {
    List<CsvHeader> found = new ArrayList<>();
    for (char separator : new char[] {usual, usual == ',' ? '\t' : ',', ';', '|'}) {
      search(start, separator, columns).ifPresent(found::add);
    }
    return found.stream()
        .min(Comparator.comparing(CsvHeader::rowsAbove).thenComparing(it -> -it.knownNames))
        .orElseThrow(
            () ->
                new IOException(
                    "CSV needs a header row that names the key's columns %s, but the file starts with '%.200s'"
                        .formatted(
                            columns.keyInFile(),
                            SkippedRecords.printable(start.lines().findFirst().orElse("")))));
  }

  /** Returns a parser of the whole file, from its first row. */
  CsvParser parse(Reader text) throws IOException {
    return parser(isPadded ? TRIMMING : CSV, text, separator);
  }

  /** Returns null at the end. */
  static List<String> nextRow(CsvParser parser) throws IOException {
    if (parser.nextToken() == null) {
      return null;
    }
    List<String> cells = new ArrayList<>();
    while (parser.nextToken() == JsonToken.VALUE_STRING) {
      cells.add(parser.getText());
    }
    return cells;
  }

  static List<String> namesIn(List<String> row) {
    return row.stream().map(cell -> cell.replace("\"", "").replace("\uFEFF", "").strip()).toList();
  }

  private static Optional<CsvHeader> search(String start, char separator, Columns columns)
      throws IOException {
    try (CsvParser parser = parser(CSV, new StringReader(start), separator)) {
      List<String> row;
      for (int above = 0; above <= MOST_ROWS_ABOVE && (row = nextRow(parser)) != null; above++) {
        List<String> names = namesIn(row);
        List<String> known =
            columns.wanted().names().stream()
                .filter(field -> names.stream().anyMatch(field::equalsIgnoreCase))
                .toList();
        if (!known.isEmpty() && known.containsAll(columns.keyInFile())) {
          boolean isPadded =
              row.size() > 1 && row.stream().skip(1).allMatch(cell -> cell.startsWith(" "));
          return Optional.of(new CsvHeader(separator, above, isPadded, known.size()));
        }
      }
    } catch (JsonProcessingException otherSeparator) {
      // After a closing quote, only the file's own separator is allowed.
    }
    return Optional.empty();
  }

  private static CsvParser parser(CsvFactory factory, Reader text, char separator)
      throws IOException {
    CsvParser parser = factory.createParser(text);
    parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
    return parser;
  }
}
