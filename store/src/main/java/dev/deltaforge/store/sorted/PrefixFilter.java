package dev.deltaforge.store.sorted;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** An experiment: a Bloom filter of a segment's rows up to each of their zero bytes. */
final class PrefixFilter extends LookupCache.Entry {
  static final boolean ON = Boolean.getBoolean("filter");
  private static final Hasher64 HASH = Hashing.komihash5_0();
  private final LookupCache cache;
  private volatile long[] words;
  private int uses;

  PrefixFilter(LookupCache cache) {
    this.cache = cache;
  }

  static long hash(byte[] prefix, int length) {
    int end = length;
    while (end > Partitions.PREFIX && prefix[end - 1] != 0) {
      end--;
    }
    return end == Partitions.PREFIX ? 0 : HASH.hashBytesToLong(prefix, 0, end);
  }

  synchronized long[] words(Segment segment, SegmentReader reader) {
    if (words == null && ++uses == 3) {
      long[] made = new long[(int) (segment.entries() / 3 + 1)];
      if (cache.grow(this, 8L * made.length, () -> {})) {
        for (Cursor rows = reader.cursor(segment); rows.next(); ) {
          for (int at = Math.max(Partitions.PREFIX, rows.shared); at < rows.length; at++) {
            if (rows.row[at] == 0) {
              long hash = HASH.hashBytesToLong(rows.row, 0, at + 1);
              made[slot(made, hash)] |= bits(hash);
            }
          }
        }
        words = made;
      }
    }
    return words;
  }

  static boolean lacks(long[] words, long hash) {
    return hash != 0 && (~words[slot(words, hash)] & bits(hash)) != 0;
  }

  private static int slot(long[] words, long hash) {
    return (int) ((hash >>> 32) * words.length >>> 32);
  }

  private static long bits(long hash) {
    return 1L << hash | 1L << (hash >> 6) | 1L << (hash >> 12) | 1L << (hash >> 18);
  }

  @Override
  double shareOfSegment() {
    return 1.0 / 8;
  }

  @Override
  void drop() {
    words = null;
  }
}
