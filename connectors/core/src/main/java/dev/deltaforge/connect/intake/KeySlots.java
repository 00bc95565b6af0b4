package dev.deltaforge.connect.intake;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.security.SecureRandom;
import java.util.BitSet;

/**
 * Numbers any amount of keys in bounded memory, a share of them at a time. The caller goes through
 * all its keys for each share. A key is held as a hash of 128 bits, whose seed no writer can know.
 */
public final class KeySlots {
  /** Stands for a key that was not added, or is of another share. */
  public static final int NONE = -1;

  static final long KEYS_AT_ONCE = Math.min(Runtime.getRuntime().maxMemory() / 256, 1 << 28);

  private final Hasher128 hasher = Hashing.xxh3_128(new SecureRandom().nextLong());
  private final long shares;
  private final long[] highs;
  private final long[] lows;
  private final BitSet used = new BitSet();
  private long share = -1;

  /** Makes room for at most so many keys. */
  public KeySlots(long keys) {
    this(keys, KEYS_AT_ONCE);
  }

  KeySlots(long keys, long atOnce) {
    shares = (keys + atOnce - 1) / atOnce;
    highs = new long[Math.toIntExact(keys / Math.max(1, shares) * 3 / 2 + 1024)];
    lows = new long[highs.length];
  }

  /** Returns a number that is above all slots. */
  public int size() {
    return highs.length;
  }

  /** Forgets all keys, and returns false if every share has had its turn. */
  public boolean nextShare() {
    used.clear();
    return ++share < shares;
  }

  /** Returns a key's slot, which is the same each time, unless the key is of another share. */
  public int add(byte[] bytes, int from, int to) {
    HashValue128 hash = hasher.hashBytesTo128Bits(bytes, from, to - from);
    int slot = slotFor(hash);
    if (slot != NONE) {
      used.set(slot);
      highs[slot] = hash.getMostSignificantBits();
      lows[slot] = hash.getLeastSignificantBits();
    }
    return slot;
  }

  /** Returns the slot of a key that was added in this share. */
  public int find(byte[] key) {
    int slot = slotFor(hasher.hashBytesTo128Bits(key));
    return slot != NONE && used.get(slot) ? slot : NONE;
  }

  private int slotFor(HashValue128 hash) {
    long high = hash.getMostSignificantBits();
    long low = hash.getLeastSignificantBits();
    if (Math.floorMod(high, shares) != share) {
      return NONE;
    }
    int slot = Math.floorMod(low, size());
    while (used.get(slot) && (highs[slot] != high || lows[slot] != low)) {
      slot = (slot + 1) % size();
    }
    return slot;
  }
}
