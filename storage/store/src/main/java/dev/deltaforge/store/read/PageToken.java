package dev.deltaforge.store.read;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.read.TableReader.RowQuery;
import dev.deltaforge.zset.Checksums;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;

/**
 * Where a page ended: {@code skip} occurrences past the first row that is at least the anchor. It
 * speaks of rows and not of files, so any server can go on from it. The anchor is only as long as
 * it takes to tell two rows apart, so the token stays short when rows are huge.
 *
 * @param anchor the bytes that follow the partition and the key that was asked for
 */
@SuppressWarnings("ArrayRecordComponent") // Tokens are never compared.
record PageToken(long version, String versionId, int partition, long skip, byte[] anchor) {
  static final int LONGEST_ANCHOR = 256;

  /** Returns the token, with a checksum that ties it to the query's table and key. */
  String encode(RowQuery query) {
    RowWriter out = new RowWriter();
    out.writeLong(version);
    out.writeString(versionId);
    out.writeLong(partition);
    out.writeLong(skip);
    out.writeBytes(anchor, 0, anchor.length);
    out.writeFixed(checksum(query, out.bytes(), out.length()), Integer.BYTES);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toArray());
  }

  static PageToken decode(String token, RowQuery query) {
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(token);
      int end = bytes.length - Integer.BYTES;
      if (ByteBuffer.wrap(bytes).getInt(end) == checksum(query, bytes, end)) {
        RowReader in = new RowReader().reset(bytes, 0);
        return new PageToken(
            in.readLong(),
            in.readString(),
            (int) in.readLong(),
            in.readLong(),
            Arrays.copyOfRange(bytes, in.position(), end));
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException malformed) {
      throw foreign();
    }
    throw foreign();
  }

  static DeltaForgeException foreign() {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        "'after' must be the 'next' of an earlier page with the same table, key and version.");
  }

  private static int checksum(RowQuery query, byte[] bytes, int length) {
    RowWriter asked = new RowWriter();
    asked.writeString(query.table());
    query.key().forEach(asked::writeString);
    return Checksums.of(asked.bytes(), asked.length(), bytes, 0, length);
  }
}
