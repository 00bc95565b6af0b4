package dev.deltaforge.engine.ingest.omit;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;

/**
 * A scalable Bloom filter of key hashes, in which a key sets one bit in each of eight adjacent
 * words, so that it costs one cache miss. It spends 128 bits on each key, since one false positive
 * makes a client try again. It starts at 32 KiB, and grows only while a shared budget lasts, after
 * which it has more false positives.
 */
final class KeyFilter implements LongPredicate, AutoCloseable {
  private static final int FIRST_WORDS = 1 << 12;
  private static final int MOST_WORDS = 1 << 22;
  private static final int PROBES = 8;
  private static final int WORDS_PER_KEY = 2;

  private final AtomicLong budget;
  private long takenBytes;
  private long[][] levels = {new long[FIRST_WORDS]};
  private long keysInLast;

  KeyFilter(AtomicLong budget) {
    this.budget = budget;
  }

  void add(long hash) {
    long[] words = levels[levels.length - 1];
    if (++keysInLast > words.length / WORDS_PER_KEY
        && words.length < MOST_WORDS
        && tryTake(4L * words.length * Long.BYTES)) {
      words = new long[4 * words.length];
      levels = Arrays.copyOf(levels, levels.length + 1);
      levels[levels.length - 1] = words;
      keysInLast = 1;
    }
    int block = blockOf(hash, words);
    for (int i = 0; i < PROBES; i++) {
      words[block + i] |= bitOf(hash, i);
    }
  }

  /** Returns false only if the hash was never added. */
  @Override
  public boolean test(long hash) {
    for (long[] words : levels) {
      if (isIn(words, hash)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void close() {
    budget.addAndGet(takenBytes);
    takenBytes = 0;
  }

  private boolean tryTake(long bytes) {
    boolean granted = budget.getAndUpdate(left -> left >= bytes ? left - bytes : left) >= bytes;
    takenBytes += granted ? bytes : 0;
    return granted;
  }

  private static boolean isIn(long[] words, long hash) {
    int block = blockOf(hash, words);
    for (int i = 0; i < PROBES; i++) {
      if ((words[block + i] & bitOf(hash, i)) == 0) {
        return false;
      }
    }
    return true;
  }

  private static int blockOf(long hash, long[] words) {
    return (int) (hash * 0x9E3779B97F4A7C15L >>> 32) & (words.length - PROBES);
  }

  /** A shift uses only the low six bits of its distance. */
  private static long bitOf(long hash, int probe) {
    return 1L << (hash >>> 6 * probe);
  }
}
