package dev.deltaforge.formats.marker;

import dev.deltaforge.api.codec.RowWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Remembers the fingerprints of lines that this process has parsed, by two secret hashes: one of a
 * line's long string as it was written, and one of that with all else that the fingerprint depends
 * on. It says nothing about the store, so it cannot go stale. Thread-safe.
 *
 * <p>It is a set-associative cache that doubles up to its budget, and then overwrites entries.
 */
public final class SeenLines {
  private static final int STRIPES = 64;
  private static final int WAYS = 4;

  /** An entry has 8 bytes of each hash, and the fingerprint XORed with 16 more of the second. */
  private static final int ENTRY = 4;

  private static final int BUCKET = WAYS * ENTRY;

  /** About so many of the latest bytes decide whether it is used. */
  private static final long RECENT_BYTES = 16 << 20;

  private final Stripe[] stripes = new Stripe[STRIPES];
  private final long mostLongsOfAStripe;

  private long recentBytes;
  private long recentEqualBytes;

  private static final class Stripe {
    long[] slots = new long[BUCKET];
    int added;

    int bucketOf(long text) {
      return (int) text * BUCKET & (slots.length - 1);
    }
  }

  SeenLines(long budgetBytes) {
    mostLongsOfAStripe = budgetBytes / Long.BYTES / STRIPES;
    Arrays.setAll(stripes, any -> new Stripe());
  }

  /** Notes lines that were compared with their records, and how many bytes of them were equal. */
  public synchronized void noteCompared(long bytes, long equalBytes) {
    recentBytes += bytes;
    recentEqualBytes += equalBytes;
    while (recentBytes > RECENT_BYTES) {
      recentBytes /= 2;
      recentEqualBytes /= 2;
    }
  }

  /**
   * Returns false while under a third of the lines equal their records, since a miss costs about a
   * third of what a hit saves. That share is known without it, so it comes back on by itself.
   */
  public synchronized boolean isWorthAsking() {
    return 3 * recentEqualBytes >= recentBytes || recentBytes < RECENT_BYTES / 4;
  }

  /** Returns whether any line had the long string with this hash. */
  public boolean hasString(long text) {
    Stripe stripe = stripeOf(text);
    synchronized (stripe) {
      int bucket = stripe.bucketOf(text);
      for (int at = bucket; at < bucket + BUCKET; at += ENTRY) {
        if (stripe.slots[at] == text) {
          return true;
        }
      }
      return false;
    }
  }

  /** Appends the fingerprint of the line with these hashes, and returns whether it knows that. */
  public boolean appendFingerprint(long text, ByteBuffer line, RowWriter out) {
    Stripe stripe = stripeOf(text);
    synchronized (stripe) {
      long[] slots = stripe.slots;
      int bucket = stripe.bucketOf(text);
      for (int at = bucket; at < bucket + BUCKET; at += ENTRY) {
        if (slots[at] == text && slots[at + 1] == line.getLong(0)) {
          out.writeFixed(slots[at + 2] ^ line.getLong(Long.BYTES), Long.BYTES);
          out.writeFixed(slots[at + 3] ^ line.getLong(2 * Long.BYTES), Long.BYTES);
          return true;
        }
      }
      return false;
    }
  }

  /** Notes a line that has been parsed. */
  public void add(long text, ByteBuffer line, ByteBuffer fingerprint) {
    long[] entry = {
      text,
      line.getLong(0),
      fingerprint.getLong() ^ line.getLong(Long.BYTES),
      fingerprint.getLong() ^ line.getLong(2 * Long.BYTES)
    };
    Stripe stripe = stripeOf(text);
    synchronized (stripe) {
      long[] old = stripe.slots;
      if (2L * old.length <= mostLongsOfAStripe && ++stripe.added > old.length / ENTRY / 2) {
        stripe.slots = new long[2 * old.length];
        for (int at = 0; at < old.length; at += ENTRY) {
          if (old[at] != 0) {
            put(stripe, old, at);
          }
        }
      }
      put(stripe, entry, 0);
    }
  }

  /** Makes the entry its bucket's first, which pushes the oldest out. */
  private static void put(Stripe stripe, long[] entries, int from) {
    int bucket = stripe.bucketOf(entries[from]);
    System.arraycopy(stripe.slots, bucket, stripe.slots, bucket + ENTRY, BUCKET - ENTRY);
    System.arraycopy(entries, from, stripe.slots, bucket, ENTRY);
  }

  private Stripe stripeOf(long text) {
    return stripes[(int) (text >>> Integer.SIZE) & (STRIPES - 1)];
  }
}
