package dev.deltaforge.engine.batch;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Checksums;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import java.nio.ByteBuffer;

/**
 * The layout of a {@link Part}. Each row starts with a header: partition 0, then the line's number
 * within the part, from 0, in four bytes, high first.
 *
 * <pre>
 *           upsert                                   delete
 * index     header, key, fingerprint                 header, key
 * bodies    header, key, fingerprint, other fields   header
 * </pre>
 *
 * <p>If the part has an original, a body's other fields are replaced by three longs: where the line
 * starts in the unpacked original, its length, and its checksum. Then comes a byte for the rules by
 * which it was read, such as {@link #KEEPS_SCALES}, and then the schema version in which the line
 * is to be parsed again, unless that is 0.
 *
 * <p>In the index, a line that has a {@link Stamp} ends in that stamp and one byte for its {@link
 * Kind}. Only then does an odd number of bytes follow the key. A touch is laid out like a delete.
 *
 * <p>A <em>marker</em> is an upsert whose body is in the part's {@linkplain Part.Markers basis}.
 * Its row of the bodies is a bare header. Its row of the index is as any upsert's, but has as its
 * weight minus the position at which its key ends. All other rows have weight 1.
 *
 * <p>A <em>noise marker</em> stands for a line that differs from its basis's record, but gives the
 * same result. It has that record's fingerprint, and its own stamp with a {@link StandIn}. So has
 * any upsert with a field that only a waiting job declares.
 */
public final class PartLayout {
  /** How many bytes a fingerprint has. */
  public static final int FINGERPRINT = 16;

  /** In format 5, a page of a web archive ended in a hash of its payload and its fetch's second. */
  public static final int CAPTURE = 2 * Long.BYTES;

  /** How many bytes of a row come before its key. */
  public static final int HEADER = Partitions.PREFIX + Integer.BYTES;

  /**
   * Release 0.1 did not write this byte. Its fingerprints are of decimals without their scales, so
   * its lines must be read that way again, or a later change of scale could pass for no change.
   */
  public static final int KEEPS_SCALES = 1;

  /** As {@link #KEEPS_SCALES}, and names were also matched in other letter cases. */
  public static final int MATCHES_ANY_CASE = 2;

  private static final Kind[] KINDS = Kind.values();

  /** What a line does. The order of these constants is part of the store's format. */
  public enum Kind {
    UPSERT,
    DELETE,
    /** Says, without a body, that a record was still the same at a later value of the order. */
    TOUCH
  }

  private PartLayout() {}

  /** Ends a row of the index with its line's stamp. */
  public static void endWith(Stamp stamp, Kind kind, RowWriter row) {
    stamp.appendTo(row);
    row.writeByte(kind.ordinal());
  }

  /** Returns the kind of a line, given its row of the index. */
  public static Kind kindOf(byte[] row, int keyEnd, int end) {
    if (endsInKind(keyEnd, end)) {
      return KINDS[row[end - 1]];
    }
    return end == keyEnd ? Kind.DELETE : Kind.UPSERT;
  }

  /** Returns whether the row of the index that a cursor stands on has a fingerprint and a body. */
  public static boolean isUpsert(Cursor line, int keyEnd) {
    return kindOf(line.row(), keyEnd, line.length()) == Kind.UPSERT;
  }

  /** Returns the weight of a marker's row of the index. */
  public static long weightOfMarker(int keyEnd) {
    return -keyEnd;
  }

  /** Returns whether the row of the index that a cursor stands on is a marker. */
  public static boolean isMarker(Cursor line) {
    return line.weight() < 0;
  }

  /** Returns whether the row of the index that a cursor stands on is a noise marker. */
  public static boolean isNoise(Cursor line, int keyEnd) {
    return isMarker(line) && StandIn.in(stampOf(line.row(), keyEnd, line.length())).isNoise();
  }

  /** Makes {@code out} the start of a marker's record: its partition, key and fingerprint. */
  public static void routeMarker(Cursor marker, int partitions, RowWriter out) {
    out.truncate(0).writeFixed(0, Partitions.PREFIX);
    out.writeBytes(marker.row(), HEADER, FINGERPRINT - (int) marker.weight());
    Partitions.route(out.bytes(), out.length() - FINGERPRINT, partitions);
  }

  /** Returns whether a row of the index has more than a key and a fingerprint. */
  public static boolean isStamped(int keyEnd, int end) {
    return end - keyEnd > FINGERPRINT;
  }

  /** Returns the stamp of a line, given its row of the index. */
  public static Stamp stampOf(byte[] row, int keyEnd, int end) {
    if (!isStamped(keyEnd, end)) {
      return Stamp.NONE;
    } else if (endsInKind(keyEnd, end)) {
      boolean isUpsert = kindOf(row, keyEnd, end) == Kind.UPSERT;
      return Stamp.read(row, isUpsert ? keyEnd + FINGERPRINT : keyEnd, end - 1);
    }
    ByteBuffer capture = ByteBuffer.wrap(row, end - CAPTURE, CAPTURE);
    long payload = capture.getLong();
    // Its time was never checked, and its batch was accepted under the rule that the last wins.
    return Stamp.NONE.withValidators(payload);
  }

  private static boolean endsInKind(int keyEnd, int end) {
    return (end - keyEnd) % 2 == 1;
  }

  /** Replaces what {@code row} holds with the header of a line. */
  public static void start(RowWriter row, int line) {
    row.truncate(0).writeFixed(line, HEADER);
  }

  /** Returns the checksum of a line in an original. */
  public static long checksum(byte[] line, int from, int length) {
    return Integer.toUnsignedLong(Checksums.of(line, from, length));
  }
}
