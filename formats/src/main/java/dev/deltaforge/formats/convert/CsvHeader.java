package dev.deltaforge.formats.convert;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The first row of a CSV file that names the input's key. It shows how the file is written, so
 * nothing is guessed from the data. A title such as {@code Date,2027-01-31}, which names one field
 * among other words, gives way to a row that names more.
 *
 * @param rowsAbove how many rows come before it, such as a title
 * @param isPadded whether a space follows each separator
 * @param knownNames how many of its cells name a field
 */
record CsvHeader(char separator, int rowsAbove, boolean isPadded, long knownNames) {
  private static final int MOST_ROWS_ABOVE = 20;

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
  CsvRow.Parser parse(Reader text) {
    return CsvRow.Parser.of(text, separator, isPadded);
  }

  private static Optional<CsvHeader> search(String start, char separator, Columns columns)
      throws IOException {
    CsvHeader best = null;
    try (CsvRow.Parser parser =
        CsvRow.Parser.of(new StringReader(start), separator, /* trims= */ false)) {
      CsvRow row;
      for (int above = 0; above <= MOST_ROWS_ABOVE && (row = parser.nextRow()) != null; above++) {
        List<String> names = row.names(columns);
        List<String> known = columns.fieldsNamedIn(names);
        if (known.size() > (best == null ? 0 : best.knownNames)
            && known.containsAll(columns.keyInFile())) {
          boolean isPadded =
              names.size() > 1 && row.cells().stream().skip(1).allMatch(it -> it.startsWith(" "));
          best = new CsvHeader(separator, above, isPadded, known.size());
          if (known.size() > 1 || names.stream().filter(it -> !it.isEmpty()).count() == 1) {
            break;
          }
        }
      }
    } catch (JsonProcessingException otherSeparator) {
      // After a closing quote, only the file's own separator is allowed.
    }
    return Optional.ofNullable(best);
  }
}
