package dev.deltaforge.store.blob;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.zset.Checksums;
import dev.deltaforge.zset.Digest;
import java.nio.ByteBuffer;

/**
 * The end of a row whose body is in a blob file. What comes before it, such as the record's key and
 * fingerprint, is the row's <em>head</em>.
 *
 * <pre>
 * row         = head, [patch], record hash (8), offset (8), stored size (4), raw size (4),
 *               file id (8), seal (8), mark (8)
 * patch       = {@link BodyDiff difference}, its size (4), size of the body that it gives (4),
 *               CRC32C of the stored body (4)
 * stored body = the body as a zstd frame, or as it is if that is no smaller; CRC32C (4)
 * </pre>
 *
 * <p>The checksum also covers the head, so one record's body cannot pass for another's. It does not
 * cover the place, so a body moves to another file as it is.
 *
 * <p>A row with a <em>patch</em> has another mark. It points to an earlier body of its key, the
 * <em>base</em>, and holds the difference from that. So every row needs exactly one stored body,
 * which is whole and which no other row of its version needs. A base is counted, moved and kept as
 * any other body is, and differences cannot form chains.
 *
 * <p>Rows with inline bodies have no tag, because release 0.1 wrote none. A pointer is recognised
 * by its constant mark and by its seal, which is the XOR of all bytes before it, eight at a time.
 * The author of a record can make it end in the mark, but cannot give it the right seal: that
 * depends on the record's fingerprint, a hash of the whole record that is salted with the store's
 * secret.
 *
 * @param recordHash the {@link Digest#hashOf hash} of the row with its body inline
 * @param rawSize that of the stored body, unpacked
 * @param patch null if the stored body is the record's own
 */
public record BlobPointer(
    long recordHash, long offset, int storedSize, int rawSize, long fileId, Patch patch) {
  private static final int BYTES = 48;
  static final int CHECKSUM = Integer.BYTES;

  /** Drawn at random, and not valid as UTF-8. */
  private static final long MARK = 0xF8B1_0BC3_97E4_D5FAL;

  private static final long MARK_WITH_PATCH = 0xF9C4_6E1D_A2F7_83FBL;

  /**
   * What a row says about its difference.
   *
   * @param baseChecksum covers the base as it is stored, whose own checksum needs an earlier head
   */
  public record Patch(int differenceSize, int bodySize, int baseChecksum) {
    private static final int BYTES = 3 * Integer.BYTES;
  }

  /** Returns whether a stored row ends in a pointer. */
  public static boolean isIn(byte[] row, int length) {
    ByteBuffer in = ByteBuffer.wrap(row);
    int sealAt = length - 2 * Long.BYTES;
    return length > BYTES
        && (in.getLong(length - Long.BYTES) == MARK || hasPatch(row, length))
        && in.getLong(sealAt) == sealOf(row, sealAt);
  }

  /** Returns the pointer that a stored row ends in. */
  public static BlobPointer in(byte[] row, int length) {
    ByteBuffer in = ByteBuffer.wrap(row, length - BYTES, BYTES);
    Patch patch = null;
    if (hasPatch(row, length)) {
      in.position(length - BYTES - Patch.BYTES);
      patch = new Patch(in.getInt(), in.getInt(), in.getInt());
    }
    return new BlobPointer(
        in.getLong(), in.getLong(), in.getInt(), in.getInt(), in.getLong(), patch);
  }

  /** Returns the length that a stored row has with its body inline, without reading the body. */
  public static int recordLength(byte[] row, int length) {
    if (!isIn(row, length)) {
      return length;
    }
    BlobPointer pointer = in(row, length);
    return pointer.headEnd(length)
        + (pointer.patch == null ? pointer.rawSize : pointer.patch.bodySize);
  }

  /** Returns the digest that a stored row has with its body inline, without reading the body. */
  public static Digest recordDigest(byte[] row, int length, long weight) {
    long hash = isIn(row, length) ? in(row, length).recordHash : Digest.hashOf(row, length);
    return new Digest(weight, weight * hash);
  }

  /** Returns where the head ends in its row, which has this length. */
  public int headEnd(int length) {
    return differenceEnd(length) - (patch == null ? 0 : patch.differenceSize);
  }

  /** Returns where the difference ends in its row, or the head if there is none. */
  int differenceEnd(int length) {
    return length - BYTES - (patch == null ? 0 : Patch.BYTES);
  }

  static int checksum(byte[] row, int headEnd, byte[] body, int offset, int size) {
    return Checksums.of(row, headEnd, body, offset, size);
  }

  /** Completes a row that has its head and, if there is a patch, the difference. */
  void appendTo(RowWriter head) {
    if (patch != null) {
      head.writeFixed(patch.differenceSize, Integer.BYTES);
      head.writeFixed(patch.bodySize, Integer.BYTES);
      head.writeFixed(patch.baseChecksum, Integer.BYTES);
    }
    head.writeFixed(recordHash, Long.BYTES);
    head.writeFixed(offset, Long.BYTES);
    head.writeFixed(storedSize, Integer.BYTES);
    head.writeFixed(rawSize, Integer.BYTES);
    head.writeFixed(fileId, Long.BYTES);
    head.writeFixed(sealOf(head.bytes(), head.length()), Long.BYTES);
    head.writeFixed(patch == null ? MARK : MARK_WITH_PATCH, Long.BYTES);
  }

  private static boolean hasPatch(byte[] row, int length) {
    return ByteBuffer.wrap(row).getLong(length - Long.BYTES) == MARK_WITH_PATCH;
  }

  /** Unlike with a fast hash that multiplies, no choice of other bytes can mask the fingerprint. */
  private static long sealOf(byte[] row, int end) {
    long seal = 0;
    for (int at = 0; at < end; at++) {
      seal = Long.rotateLeft(seal, Byte.SIZE) ^ (row[at] & 0xFF);
    }
    return seal;
  }
}
