package dev.deltaforge.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.kafka.PayloadReader.Payload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** Sums up events for {@link RowHistory} and {@link ColumnHistory}. For one thread. */
final class RowEvents {
  private static final int KEY_BYTES = 12;
  private static final int ROW_BYTES = 6;
  private static final byte[] NULL = "null".getBytes(UTF_8);

  /** A zero, an empty text, a UUID of zeros, false, or a decimal zero. */
  private static final Pattern FILLER = Pattern.compile("[0.-]*|false|AA==");

  private final List<String> fields;
  private final MessageFormat format;
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();
  private final MessageDigest digest;
  private ConnectType type;
  private ColumnHistory.Layout layout;

  RowEvents(List<String> fields, MessageFormat format) {
    this.format = format;
    this.fields = fields.stream().sorted().toList();
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("Every Java has SHA-256.", e);
    }
  }

  ColumnHistory.Layout layoutOf(Payload row) {
    List<String> names = List.copyOf(row.value().fields().keySet());
    if (!row.type().equals(type) || !names.equals(layout.names())) {
      type = row.type();
      layout =
          new ColumnHistory.Layout(
              names, names.stream().map(it -> type.child(it).signature()).toList());
    }
    return layout;
  }

  /** Returns null if the event has no place, by which we could tell one that is repeated. */
  RowEvent of(ChangeEvent event, Payload key) throws IOException {
    boolean isSnapshot = event.operation().equals("r");
    boolean isPostgres = event.isPostgres();
    long place = event.sourceNumber(isPostgres ? "lsn" : "ts_ms");
    if (place == 0 && !(isSnapshot && isPostgres)) {
      return null;
    }
    boolean mayBeFiller = false;
    for (JsonSpan value : key.value().fields().values()) {
      mayBeFiller |= FILLER.matcher(value.text()).matches();
    }
    return new RowEvent(
        hash(key, key.value().fields().keySet(), KEY_BYTES),
        event.operation().equals("c")
            ? RowEvent.NO_ROW
            : hasWholeOldRow(event) ? hashOfRow(event.before(), event) : null,
        event.operation().equals("d") ? RowEvent.NO_ROW : hashOfRow(event.after(), event),
        isSnapshot,
        isPostgres,
        place,
        isPostgres ? event.sourceNumber("txId") : 0,
        isSnapshot ? event.sentMillis() : event.sourceNumber("ts_ms"),
        mayBeFiller && event.mayOmitLargeValues(/* changesKey= */ false));
  }

  private boolean hasWholeOldRow(ChangeEvent event) throws IOException {
    if (event.before() == null || event.isPostgres() || event.isFromBinlog()) {
      return event.before() != null;
    }
    JsonSpan row = event.before().value();
    return fields.stream()
        .map(row::nameInAnyCase)
        .filter(Objects::nonNull)
        .map(row.fields()::get)
        .noneMatch(it -> it.isNull() || format.isPlaceholder(it));
  }

  /**
   * Outside PostgreSQL, a snapshot's query and the log spell some values differently. Those are
   * hashed last, and not at all in a snapshot.
   */
  private String hashOfRow(Payload row, ChangeEvent event) throws IOException {
    if (event.isPostgres()) {
      return hash(row, fields, ROW_BYTES);
    }
    List<String> plain = new ArrayList<>();
    List<String> spelled = new ArrayList<>();
    for (String field : fields) {
      String column = row.value().nameInAnyCase(field);
      boolean hasSpellings = column != null && row.type().child(column).hasSpellings();
      (hasSpellings ? spelled : plain).add(field);
    }
    return hash(row, plain, ROW_BYTES)
        + (spelled.isEmpty() || event.operation().equals("r") ? "" : hash(row, spelled, ROW_BYTES));
  }

  /** A column that is missing counts as null. */
  private String hash(Payload row, Collection<String> names, int bytes) throws IOException {
    out.reset();
    for (String field : names) {
      String column = row.value().nameInAnyCase(field);
      if (column == null) {
        out.write(NULL);
      } else {
        row.value().required(column).copyTo(out);
      }
      out.write(',');
    }
    return Base64.getEncoder()
        .encodeToString(Arrays.copyOf(digest.digest(out.toByteArray()), bytes));
  }
}
