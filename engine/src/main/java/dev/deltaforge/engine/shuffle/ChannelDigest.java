package dev.deltaforge.engine.shuffle;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Words;
import java.util.Optional;

/**
 * The audit's digest of the rows that go into a channel, or come out of it.
 *
 * <p>Where rows may travel in lists, a row's hash is the product of its prefix's and its suffix's.
 * So a list's rows are each counted without being put together, and a prefix is hashed only once.
 */
final class ChannelDigest {
  private static final Hasher64 HASH = Hashing.komihash5_0();
  private static final int SHORT = 2 * Long.BYTES;
  private static final long FIRST_KEY = 0xA0761D6478BD642FL;
  private static final long LAST_KEY = 0xE7037ED1A0B428DBL;

  /** Null if the channel takes no lists. */
  private final Shape prefix;

  private final RowReader in = new RowReader();
  private final byte[] padded = new byte[SHORT];
  private int prefixEnd = Integer.MAX_VALUE;
  private long prefixHash;
  private long rows;
  private long hash;

  ChannelDigest(Optional<Channel.ListKey> key) {
    prefix = key.map(Channel.ListKey::prefix).orElse(null);
  }

  /** Adds the cursor's row. Unless it is the first, the row before it was the last added. */
  void add(Cursor sorted) {
    rows += sorted.weight();
    if (prefix == null) {
      hash += sorted.weight() * Digest.hashOf(sorted.row(), sorted.length());
      return;
    }
    if (sorted.shared() < prefixEnd || prefixEnd == Integer.MAX_VALUE) {
      prefix.skip(in.reset(sorted.row(), Partitions.PREFIX));
      prefixEnd = in.position();
      prefixHash = Digest.hashOf(sorted.row(), prefixEnd);
    }
    long suffix = hashOf(sorted.row(), prefixEnd, sorted.length() - prefixEnd);
    hash += sorted.weight() * prefixHash * suffix;
  }

  void add(RowList list) {
    long suffixes = 0;
    for (list.rewind(); list.next(); ) {
      suffixes += hashOf(list.bytes(), list.suffixStart(), list.suffixLength());
    }
    rows += list.weight() * list.count();
    hash += list.weight() * Digest.hashOf(list.bytes(), list.prefixEnd()) * suffixes;
  }

  Digest digest() {
    return new Digest(rows, hash);
  }

  /** Is odd, as {@link Digest#hashOf} is. Two words, which may overlap, cover a short suffix. */
  private long hashOf(byte[] bytes, int from, int size) {
    if (size == 0 || size > SHORT) {
      return HASH.hashBytesToLong(bytes, from, size) | 1;
    } else if (from > bytes.length - Long.BYTES) {
      System.arraycopy(bytes, from, padded, 0, size);
      return hashOf(padded, 0, size);
    }
    int tail = Math.max(0, size - Long.BYTES);
    int surplusBits = Byte.SIZE * (Long.BYTES + tail - size);
    long first = (Words.at(bytes, from) << surplusBits) ^ FIRST_KEY;
    long last = (Words.at(bytes, from + tail) << surplusBits) ^ (LAST_KEY * size);
    return ((first * last) ^ Math.multiplyHigh(first, last)) << 1 | 1;
  }
}
