package dev.deltaforge.engine.operator.input;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.operator.Outlet;
import dev.deltaforge.store.sorted.Partitions;
import java.nio.ByteBuffer;

/**
 * Watches what one record maps to, and can hold it back until it is known to be news.
 *
 * <p>Outputs with the same hash are taken to be the same, so nobody may be able to aim at one: rows
 * are hashed under the store's secret. The hash depends on neither their order nor their routes.
 */
final class MapOutput implements Outlet {
  /** A record that maps to more is passed on as it comes. */
  private static final int MOST_HELD_BYTES = 256 << 10;

  /** A held row follows its channel, its way and its length. */
  private static final int HEADER = 3 * Integer.BYTES;

  private static final Hasher64 MIXER = Hashing.komihash5_0();

  private final Outlet next;
  private final Hasher64 secretHash;
  private final Difference difference = new Difference();
  private final ByteBuffer held = ByteBuffer.allocate(MOST_HELD_BYTES);
  private final RowWriter released = new RowWriter();
  private boolean holding;
  private long hash;
  private long rows;

  MapOutput(Outlet next, long salt) {
    this.next = next;
    this.secretHash = Hashing.polymurHash2_0(0, salt);
  }

  /** Starts on a record. */
  void begin() {
    hash = 0;
    rows = 0;
  }

  /** Holds back the rows to come, which must have weight 1. */
  void hold() {
    holding = true;
  }

  /** Forgets the record's rows, and returns true; unless they have been passed on. */
  boolean tryToDrop() {
    boolean dropped = holding;
    holding = false;
    held.clear();
    return dropped;
  }

  /** Passes on what is held, and holds no more. */
  void release() {
    holding = false;
    for (held.flip(); held.hasRemaining(); ) {
      int channel = held.getInt();
      int via = held.getInt();
      int end = held.getInt() + held.position();
      released.truncate(0).writeBytes(held.array(), held.position(), end);
      held.position(end);
      next.send(channel, via, released, 1);
    }
    held.clear();
  }

  @Override
  public void send(int channel, int via, RowWriter row, long weight) {
    int length = row.length();
    if (channel != ASIDE) {
      long content =
          secretHash.hashBytesToLong(row.bytes(), Partitions.PREFIX, length - Partitions.PREFIX);
      long rowHash = MIXER.hashLongLongToLong(content, channel);
      hash += rowHash;
      rows++;
      difference.add(rowHash, weight);
    }
    if (holding && HEADER + length > held.remaining()) {
      release();
    }
    if (holding) {
      held.putInt(channel).putInt(via).putInt(length).put(row.bytes(), 0, length);
    } else {
      next.send(channel, via, row, weight);
    }
  }

  long hash() {
    return hash;
  }

  long rows() {
    return rows;
  }

  /** Returns how many of the rows since the last call did not cancel. */
  long takeChangedRows() {
    return difference.take();
  }
}
