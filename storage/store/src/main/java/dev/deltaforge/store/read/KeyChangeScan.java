package dev.deltaforge.store.read;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Partitions;
import java.io.IOException;
import java.util.Arrays;

/** Turns the rows that went and came under each key into one upsert or delete. */
final class KeyChangeScan<E extends Exception> {
  private final KeyChanges changes;
  private final boolean wasUnique;
  private final ResumingCursor target;
  private final KeyChanges.Receiver<E> receiver;
  private final Shape.Struct keyShape;
  private final Projection projection;
  private final RowReader in = new RowReader();
  private final RowWriter key = new RowWriter();
  private final RowWriter oldRow = new RowWriter();
  private final RowWriter newRow = new RowWriter();
  private long removed;
  private long added;

  KeyChangeScan(
      KeyChanges changes,
      boolean wasUnique,
      ResumingCursor target,
      KeyChanges.Receiver<E> receiver) {
    this.changes = changes;
    this.wasUnique = wasUnique;
    this.target = target;
    this.receiver = receiver;
    keyShape = changes.keyShape();
    projection = new Projection(changes.table().shape(), changes.shape());
  }

  Digest scan(ResumingCursor rows) throws IOException, E {
    Table table = changes.table();
    if (table.keyFields() == 0 && changes.to() != 0 && table.digest().rows() > 1) {
      throw changes.notUnique("it has no key, and %d rows".formatted(table.digest().rows()));
    }
    Digest.Sum sum = new Digest.Sum();
    byte[] prefix = new byte[Partitions.PREFIX];
    for (int partition = changes.first(); partition < changes.end(); partition++) {
      Partitions.set(prefix, partition);
      for (rows.select(prefix, prefix.length); rows.next(); ) {
        sum.add(rows.row(), rows.length(), rows.weight());
        if (rows.shared() < key.length()) {
          endKey();
        }
        take(rows);
      }
      endKey();
    }
    return sum.digest();
  }

  private void take(Cursor row) {
    if (removed + added == 0) {
      keyShape.skip(in.reset(row.row(), Partitions.PREFIX));
      key.truncate(0).writeBytes(row.row(), 0, in.position());
    }
    if (row.weight() < 0) {
      removed -= row.weight();
      projection.copy(row.row(), oldRow);
    } else {
      added += row.weight();
      projection.copy(row.row(), newRow);
    }
  }

  private void endKey() throws IOException, E {
    if (removed + added == 0) {
      return;
    }
    // Otherwise the key may also have rows that did not change.
    boolean hasOnlyAddedRows = changes.from() == 0 || (wasUnique && removed > 0);
    long rows = hasOnlyAddedRows ? added : lookUp();
    if (rows > 1) {
      throw changes.notUnique(rows, key.bytes());
    } else if (rows == 0) {
      receiver.delete(oldRow.bytes());
    } else if (removed == 0) {
      receiver.insert(newRow.bytes());
    } else if (removed != 1
        || added != 1
        || !Arrays.equals(oldRow.bytes(), 0, oldRow.length(), newRow.bytes(), 0, newRow.length())) {
      receiver.upsert(newRow.bytes());
    }
    removed = 0;
    added = 0;
  }

  private long lookUp() {
    long rows = 0;
    for (target.select(key.bytes(), key.length()); target.next(); ) {
      rows += TableFiles.occurrences(changes.table(), target);
      projection.copy(target.row(), newRow);
    }
    return rows;
  }
}
