package dev.deltaforge.formats.json;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.batch.PartLayout;
import java.nio.ByteBuffer;
import java.util.Locale;

/**
 * The bytes that a web server sent for a page, as far as a web archive's headers tell of them.
 *
 * @param hash as {@link #hashOf} gives it
 * @param fetchedSecond when they were fetched, in seconds of Unix time
 */
public record Payload(long hash, long fetchedSecond) {
  private static final Hasher64 HASH = Hashing.xxh3_64();

  /** These bits stand for how a digest is spelled. Those of two spellings cannot be compared. */
  private static final long SPELLING = 0xFFFE;

  /** Hashes a digest to an even number, or to 0 if it is empty. Part of the store's format. */
  public static long hashOf(String digest) {
    String text = digest.toLowerCase(Locale.ROOT);
    long spelling = HASH.hashCharsToLong(text.split(":", 2)[0] + ":" + text.length()) | 2;
    return text.isEmpty() ? 0 : HASH.hashCharsToLong(text) << 16 | (spelling & SPELLING);
  }

  /** Returns whether two hashes that differ stand for different payloads. */
  public static boolean areComparable(long one, long other) {
    return (one & SPELLING) == (other & SPELLING);
  }

  /** Reads the {@link PartLayout#CAPTURE} with which a row ends. */
  public static Payload endOf(byte[] row, int length) {
    ByteBuffer in = ByteBuffer.wrap(row, length - PartLayout.CAPTURE, PartLayout.CAPTURE);
    return new Payload(in.getLong(), in.getLong());
  }

  public void appendTo(RowWriter row) {
    row.writeFixed(hash, Long.BYTES);
    row.writeFixed(fetchedSecond, Long.BYTES);
  }
}
