package dev.deltaforge.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkRow;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;
import org.postgresql.copy.CopyIn;

/**
 * Streams rows into a staging table as the data of a {@code COPY}, so no value is ever part of a
 * statement.
 */
final class CopyWriter implements Sink.Writer {
  private static final int BUFFER_CHARS = 64 << 10;

  /** ISO 8601 signs the years before 1 and after 9999, which PostgreSQL does not read. */
  private static final DateTimeFormatter DATE =
      DateTimeFormatter.ofPattern("yyy-MM-dd G", Locale.US);

  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("yyy-MM-dd HH:mm:ss.SSSSSSx G", Locale.US)
          .withZone(ZoneOffset.UTC);

  // PostgreSQL's ranges.
  private static final LocalDate FIRST_DAY = LocalDate.of(-4713, 11, 24);
  private static final int LAST_YEAR = 5_874_897;
  private static final Instant FIRST_TIME = FIRST_DAY.atStartOfDay().toInstant(ZoneOffset.UTC);
  private static final Instant END_OF_TIME = Instant.parse("+294277-01-01T00:00:00Z");

  /**
   * PostgreSQL cannot hold U+0000, which so becomes this noncharacter and a 0. The noncharacter
   * itself is doubled, so that different keys stay different.
   */
  private static final String ESCAPE = "\uFFFF";

  private static final String ZERO = ESCAPE + "0";
  private static final Pattern JSON_BACKSLASH_OR_ZERO = Pattern.compile("\\\\(?:\\\\|(u0000))");

  private final Database database;
  private final SinkTable table;
  private final List<Column> columns;
  private final boolean cutsInstants;
  private final CopyIn copy;
  private final String id = Long.toString(UUID.randomUUID().getLeastSignificantBits());
  private final StringBuilder lines = new StringBuilder();

  CopyWriter(Database database, String staging, SinkTable table, boolean cutsInstants) {
    this.cutsInstants = cutsInstants;
    this.database = database;
    this.table = table;
    columns = Column.of(table);
    copy = database.copyInto(staging);
  }

  @Override
  public void upsert(SinkRow row) throws IOException {
    write(row, /* isDeleted= */ false);
  }

  @Override
  public void delete(SinkRow row) throws IOException {
    write(row, /* isDeleted= */ true);
  }

  @Override
  public String finish() {
    send();
    database.call(copy::endCopy);
    database.commit();
    return id;
  }

  private void write(SinkRow row, boolean isDeleted) throws IOException {
    for (int i = 0; i < columns.size(); i++) {
      append(row, i, isDeleted && i >= table.keyFields() ? null : row.get(i));
      lines.append('\t');
    }
    lines.append(id).append(isDeleted ? "\tt" : "\tf").append(row.hasNewKey() ? "\tt\n" : "\tf\n");
    if (lines.length() >= BUFFER_CHARS) {
      send();
    }
  }

  private void append(SinkRow row, int field, Object value) throws IOException {
    if (value == null) {
      lines.append("\\N");
    } else if (columns.get(field).type().equals(Column.JSON)) {
      escape(
          JSON_BACKSLASH_OR_ZERO
              .matcher(row.json(field).replace(ESCAPE, ESCAPE + ESCAPE))
              .replaceAll(found -> found.group(1) == null ? "$0" : ZERO));
    } else if (value instanceof String text) {
      escape(text.replace(ESCAPE, ESCAPE + ESCAPE).replace("\0", ZERO));
    } else if (value instanceof byte[] bytes) {
      HexFormat.of().formatHex(lines.append("\\\\x"), bytes);
    } else if (value.equals(LocalDate.MAX) || value.equals(Instant.MAX)) {
      lines.append("infinity");
    } else if (value.equals(LocalDate.MIN) || value.equals(Instant.MIN)) {
      lines.append("-infinity");
    } else if (value instanceof LocalDate date) {
      if (date.isBefore(FIRST_DAY) || date.getYear() > LAST_YEAR) {
        throw refusal(row, field, "the date " + date, "");
      }
      DATE.formatTo(date, lines);
    } else if (value instanceof Instant time) {
      boolean isKey = field < table.keyFields();
      if (time.getNano() % 1000 != 0 && (isKey || !cutsInstants)) {
        throw refusal(
            row,
            field,
            "a time that is finer than a microsecond",
            " Let the job call truncatedTo(MICROS)"
                + (isKey ? "." : ", or add the sink with --option instants=cut."));
      }
      if (time.isBefore(FIRST_TIME) || !time.isBefore(END_OF_TIME)) {
        throw refusal(row, field, "the time " + time, "");
      }
      TIME.formatTo(time, lines);
    } else {
      lines.append(value);
    }
  }

  private void escape(String text) {
    lines.append(
        text.replace("\\", "\\\\").replace("\t", "\\t").replace("\n", "\\n").replace("\r", "\\r"));
  }

  private void send() {
    byte[] bytes = lines.toString().getBytes(UTF_8);
    lines.setLength(0);
    database.write(copy, bytes);
  }

  private DeltaForgeException refusal(SinkRow row, int field, String what, String advice)
      throws IOException {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        "PostgreSQL cannot hold %s, as in the field %s of table '%s' under the key %.300s. It keeps its version until a later one is free of that.%s"
            .formatted(what, columns.get(field).name(), table.name(), row.keyJson(), advice));
  }
}
