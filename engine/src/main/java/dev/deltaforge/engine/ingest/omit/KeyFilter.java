package dev.deltaforge.engine.ingest.omit;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;

/**
 * A scalable Bloom filter of key hashes. It spends 64 bits on each key, since one false positive
 * makes a client try again. It starts at 32 KiB, and grows only while a shared budget lasts, after
 * which it has more false positives.
 */
final class KeyFilter implements LongPredicate, AutoCloseable {
  private static final int FIRST_WORDS = 1 << 12;
  private static final int MOST_WORDS = 1 << 22;
  private static final int PROBES = 8;

  private final AtomicLong budget;
  private long takenBytes;
  private long[][] levels = {new long[FIRST_WORDS]};
  private long keysInLast;

  KeyFilter(AtomicLong budget) {
    this.budget = budget;
  }

  void add(long hash) {
    long[] words = levels[levels.length - 1];
    if (++keysInLast > words.length
        && words.length < MOST_WORDS
        && tryTake(4L * words.length * Long.BYTES)) {
      words = new long[4 * words.length];
      levels = Arrays.copyOf(levels, levels.length + 1);
      levels[levels.length - 1] = words;
      keysInLast = 1;
    }
    for (int i = 0; i < PROBES; i++, hash = next(hash)) {
      words[wordOf(hash, words)] |= 1L << (hash >>> 58);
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
    for (int i = 0; i < PROBES; i++, hash = next(hash)) {
      if ((words[wordOf(hash, words)] & 1L << (hash >>> 58)) == 0) {
        return false;
      }
    }
    return true;
  }

  private static int wordOf(long hash, long[] words) {
    return (int) (hash >>> 32) & (words.length - 1);
  }

  private static long next(long hash) {
    return hash * 0x9E3779B97F4A7C15L + 1;
  }
}
