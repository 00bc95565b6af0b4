package dev.deltaforge.store.read;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SignedSegments;
import java.util.function.Supplier;

/**
 * Walks a Z-set whose files clean-up may replace at any moment with others that have the same sum.
 * If a read fails, it asks for the Z-set's segments again, and goes on after the last row that it
 * gave.
 */
public final class ResumingCursor extends Cursor {
  private final SegmentReader reader;
  private final Supplier<SignedSegments> current;
  private SignedSegments segments;
  private Difference set;
  private int prefixLength;
  private boolean onRow;

  /** Null if the place must be sought: that of the row, or before the first, of the prefix. */
  private Cursor rows;

  /**
   * Starts on {@code segments}.
   *
   * @param current gives the set's segments as they are now, or throws {@code EXPIRED}
   */
  public ResumingCursor(
      SegmentReader reader, SignedSegments segments, Supplier<SignedSegments> current) {
    this.reader = reader;
    this.current = current;
    use(segments);
  }

  /** Moves before the rows that start with the prefix, which holds at least a partition. */
  public ResumingCursor select(byte[] prefix, int prefixLength) {
    extend(0, prefix, 0, prefixLength);
    this.prefixLength = prefixLength;
    onRow = false;
    rows = null;
    return this;
  }

  @Override
  public boolean next() {
    while (true) {
      try {
        return rows == null ? seek() : rows.next() && take(rows.shared());
      } catch (DeltaForgeException failure) {
        SignedSegments now = current.get();
        if (now.equals(segments)) {
          throw failure;
        }
        use(now);
      }
    }
  }

  private void use(SignedSegments now) {
    segments = now;
    set = new Difference(reader, now);
    rows = null;
  }

  private boolean seek() {
    rows = set.select(row, prefixLength, length);
    // The same sum has the last row too, so that one comes first.
    if (onRow) {
      rows.next();
    }
    return rows.next() && take(common(row, 0, length, rows.row(), 0, rows.length()));
  }

  /** Copies the row, since a cursor that fails may leave its own half overwritten. */
  private boolean take(int unchanged) {
    shared = unchanged;
    extend(unchanged, rows.row(), unchanged, rows.length() - unchanged);
    weight = rows.weight();
    onRow = true;
    return true;
  }
}
