package dev.deltaforge.engine.batch;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Partitions;
import java.util.zip.CRC32C;

/**
 * The layout of a {@link Part}. Each row has weight 1, and starts with a header: partition 0, then
 * the line's number within the part, from 0, in four bytes, high first.
 *
 * <pre>
 *           upsert                                   delete
 * index     header, key, fingerprint                 header, key
 * bodies    header, key, fingerprint, other fields   header
 * </pre>
 *
 * <p>If the part has an original, a body's other fields are replaced by three longs: where the line
 * starts in the unpacked original, its length, and its checksum. Then comes {@link #KEEPS_SCALES},
 * and then the schema version in which the line is to be parsed again, unless that is 0.
 *
 * <p>In the index, an upsert from a web archive may end in its {@link #CAPTURE}.
 */
public final class PartLayout {
  /** How many bytes a fingerprint has. */
  public static final int FINGERPRINT = 16;

  /** The bytes of a hash of the payload that a page was decoded from, and of its fetch's time. */
  public static final int CAPTURE = 2 * Long.BYTES;

  /** How many bytes of a row come before its key. */
  public static final int HEADER = Partitions.PREFIX + Integer.BYTES;

  /**
   * Release 0.1 did not write this byte. Its fingerprints are of decimals without their scales, so
   * its lines must be read that way again, or a later change of scale could pass for no change.
   */
  public static final int KEEPS_SCALES = 1;

  private PartLayout() {}

  /** Replaces what {@code row} holds with the header of a line. */
  public static void start(RowWriter row, int line) {
    row.truncate(0).writeFixed(line, HEADER);
  }

  /** Returns the checksum of a line in an original. */
  public static long checksum(byte[] line, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(line, from, length);
    return crc.getValue();
  }
}
