package dev.deltaforge.store.read;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.text.RowJson;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SignedSegments;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/**
 * Writes the difference of two Z-sets of one shape as JSON lines.
 *
 * <p>Under each key the removed rows are written first, so a follower may apply the lines by key.
 * Nearly always only one row is added under a key, and it is buffered. If there are more, they are
 * read a second time.
 */
final class ChangeWriter {
  private final Table table;
  private final Shape key;
  private final RowJson rowJson;
  private final JsonGenerator out;
  private final ResumingCursor changes;
  private final ResumingCursor again;
  private final RowReader in = new RowReader();
  private final Digest.Sum written = new Digest.Sum();
  private final RowWriter held = new RowWriter();
  private int heldKeyEnd;
  private long heldWeight;
  private long addedRows;

  ChangeWriter(
      Table table,
      SegmentReader reader,
      SignedSegments difference,
      Supplier<SignedSegments> current,
      JsonGenerator out) {
    this.table = table;
    this.key = table.shape().first(table.keyFields());
    this.rowJson = new RowJson(table.shape());
    this.out = out;
    this.changes = new ResumingCursor(reader, difference, current);
    this.again = new ResumingCursor(reader, difference, current);
  }

  /** Writes every line, and fails unless they add up to {@code expected}. */
  void write(int partitions, Digest expected) throws IOException {
    byte[] prefix = new byte[Partitions.PREFIX];
    if (table.keyFields() == 0 || Scales.occurIn(key)) {
      // The rows of one key may then lie in several partitions: all rows share the empty key, and
      // 1.5 and 1.50 are one key with two encodings.
      writeWithSign(-1, changes, partitions);
      writeWithSign(1, again, partitions);
    } else {
      for (int partition = 0; partition < partitions; partition++) {
        Partitions.set(prefix, partition);
        writePartition(changes.select(prefix, prefix.length));
      }
    }
    if (!written.digest().equals(expected)) {
      throw auditFailed(table);
    }
  }

  /** Writes the lines of the rows under a key: first all that were removed. */
  void writeUnder(List<String> fields, int partitions) throws IOException {
    var keys = new Pager.KeyPrefixes(table, fields, partitions);
    RowWriter prefix = keys.prefix();
    int first = Partitions.of(prefix.bytes());
    int last = keys.inOnePartition() ? first : partitions - 1;
    for (int sign : new int[] {-1, 1}) {
      ResumingCursor pass = sign < 0 ? changes : again;
      for (int partition = first; partition <= last; partition++) {
        Partitions.set(prefix.bytes(), partition);
        for (Cursor rows = pass.select(prefix.bytes(), prefix.length()); rows.next(); ) {
          if (Long.signum(rows.weight()) == sign && keys.matches(rows.row())) {
            writeLines(rows.row(), rows.length(), rows.weight());
          }
        }
      }
    }
  }

  private void writeWithSign(int sign, ResumingCursor from, int partitions) throws IOException {
    byte[] prefix = new byte[Partitions.PREFIX];
    for (int partition = 0; partition < partitions; partition++) {
      Partitions.set(prefix, partition);
      for (Cursor rows = from.select(prefix, prefix.length); rows.next(); ) {
        if (Long.signum(rows.weight()) == sign) {
          writeLines(rows.row(), rows.length(), rows.weight());
        }
      }
    }
  }

  private void writePartition(Cursor rows) throws IOException {
    while (rows.next()) {
      if (addedRows > 0 && rows.shared() < heldKeyEnd) {
        writeAdded();
      }
      if (rows.weight() < 0) {
        writeLines(rows.row(), rows.length(), rows.weight());
      } else if (addedRows++ == 0) {
        held.truncate(0).writeBytes(rows.row(), 0, rows.length());
        heldWeight = rows.weight();
        key.skip(in.reset(held.bytes(), Partitions.PREFIX));
        heldKeyEnd = in.position();
      }
    }
    writeAdded();
  }

  private void writeAdded() throws IOException {
    if (addedRows == 1) {
      writeLines(held.bytes(), held.length(), heldWeight);
    } else if (addedRows > 1) {
      for (Cursor rows = again.select(held.bytes(), heldKeyEnd); rows.next(); ) {
        if (rows.weight() > 0) {
          writeLines(rows.row(), rows.length(), rows.weight());
        }
      }
    }
    addedRows = 0;
  }

  private void writeLines(byte[] row, int length, long weight) throws IOException {
    written.add(row, length, weight);
    for (long left = Math.abs(weight); left > 0; left--) {
      out.writeRaw(weight < 0 ? "{\"op\":\"-\",\"row\":" : "{\"op\":\"+\",\"row\":");
      rowJson.write(row, out);
      out.writeRaw("}\n");
    }
  }

  static DeltaForgeException auditFailed(Table table) {
    return new DeltaForgeException(
        ErrorCode.AUDIT_FAILED,
        "The changes of table '%s' do not add up to its digests. Discard them, and run verify."
            .formatted(table.name()));
  }
}
