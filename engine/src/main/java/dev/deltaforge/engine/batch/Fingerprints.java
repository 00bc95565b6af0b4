package dev.deltaforge.engine.batch;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * SHA-256, salted with the store's secret. A page's author does not know the secret, and so cannot
 * search for an edit that keeps the first half of the hash. For one thread.
 *
 * <p>Long values are first condensed, as in UMAC, by the universal hash NH under keys that come
 * from the secret. Whatever two blocks an author picks, NH confuses them with a chance of at most 1
 * in 2<sup>62</sup>, and SHA-256 hides all else about its keys.
 */
public final class Fingerprints {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int PAIR = 2 * Long.BYTES;
  private static final int BLOCK = 2 << 10;

  private final byte[] secret;
  private final MessageDigest sha;
  private final byte[] hash = new byte[32];
  private final byte[] keys = new byte[BLOCK];

  public Fingerprints(byte[] secret) {
    this.secret = secret;
    try {
      sha = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("Every Java has SHA-256.", e);
    }
    // The counter comes before the secret, so that no key is the fingerprint of anything.
    for (ByteBuffer rest = ByteBuffer.wrap(keys); rest.hasRemaining(); ) {
      sha.update((byte) (rest.position() / hash.length));
      rest.put(sha.digest(secret));
    }
    sha.update(secret);
  }

  public Fingerprints add(byte[] bytes, int from, int to) {
    sha.update(bytes, from, to - from);
    return this;
  }

  /** Adds one whole value, several times as fast as {@link #add} if it is long. */
  public Fingerprints addCondensed(byte[] bytes, int from, int to) {
    LONGS.set(hash, 0, (long) to - from);
    sha.update(hash, 0, Integer.BYTES);
    int end = to - (to - from) % PAIR;
    for (int block = from; block < end; block += BLOCK) {
      condense(bytes, block, Math.min(BLOCK, end - block));
    }
    return add(bytes, end, to);
  }

  /** Returns an array that starts with the fingerprint of what was added, until the next call. */
  public byte[] finish() {
    try {
      sha.digest(hash, 0, hash.length);
    } catch (DigestException e) {
      throw new AssertionError("The array fits the hash.", e);
    }
    sha.update(secret);
    return hash;
  }

  /** Signed products, and sums without a carry between their halves, each double NH's bound. */
  private void condense(byte[] bytes, int from, int length) {
    long low = 0;
    long high = 0;
    for (int at = 0; at < length; at += PAIR) {
      long first = word(bytes, from + at) + word(keys, at);
      long second = word(bytes, from + at + Long.BYTES) + word(keys, at + Long.BYTES);
      low += first * second;
      high += Math.multiplyHigh(first, second);
    }
    LONGS.set(hash, 0, low);
    LONGS.set(hash, Long.BYTES, high);
    sha.update(hash, 0, PAIR);
  }

  private static long word(byte[] bytes, int at) {
    return (long) LONGS.get(bytes, at);
  }
}
