package dev.deltaforge.formats.convert;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.formats.json.Payload;

/**
 * Finds the revisit records of an archive that name another payload than their URL last had in it,
 * as when a page changes and then changes back. To skip one would leave the page out of date.
 *
 * <p>It keeps two longs for each URL, in an open-addressed table. Once that is as large as it may
 * be, it notes no further URLs.
 */
final class LastCaptures {
  private static final Hasher64 HASH = Hashing.xxh3_64();
  private static final int MOST_SLOTS = 1 << 18;

  /** The lowest bit of a payload says that a revisit has contradicted it. */
  private static final long STALE = 1;

  private long[] urls = new long[64];
  private long[] payloads = new long[64];
  private int size;
  private long stale;

  /** Takes the digest of a page or of its absence, which may be empty. */
  void capture(String url, String digest) {
    long key = keyOf(url);
    if (urls[slotOf(key)] == 0 && (digest.isEmpty() || !makeRoom())) {
      return;
    }
    int slot = slotOf(key);
    size += urls[slot] == 0 ? 1 : 0;
    urls[slot] = key;
    put(slot, Payload.hashOf(digest));
  }

  /** Takes a fetch that leaves the page as it is, but that a revisit may refer to. */
  void forget(String url) {
    payloads[slotOf(keyOf(url))] &= STALE;
  }

  void revisit(String url, String digest) {
    int slot = slotOf(keyOf(url));
    long last = payloads[slot] & ~STALE;
    long named = Payload.hashOf(digest);
    if (named != 0 && Payload.areComparable(last, named)) {
      put(slot, last == named ? last : last | STALE);
    }
  }

  /** Returns how many URLs are out of date so far. */
  long stale() {
    return stale;
  }

  private void put(int slot, long payload) {
    stale += (payload & STALE) - (payloads[slot] & STALE);
    payloads[slot] = payload;
  }

  private boolean makeRoom() {
    if (4L * size < 3L * urls.length) {
      return true;
    } else if (urls.length == MOST_SLOTS) {
      return false;
    }
    long[] oldUrls = urls;
    long[] oldPayloads = payloads;
    urls = new long[2 * oldUrls.length];
    payloads = new long[urls.length];
    for (int i = 0; i < oldUrls.length; i++) {
      int slot = slotOf(oldUrls[i]);
      urls[slot] = oldUrls[i];
      payloads[slot] = oldPayloads[i];
    }
    return true;
  }

  private int slotOf(long key) {
    int slot = (int) (key >>> Integer.SIZE) & (urls.length - 1);
    while (urls[slot] != 0 && urls[slot] != key) {
      slot = (slot + 1) & (urls.length - 1);
    }
    return slot;
  }

  private static long keyOf(String url) {
    return HASH.hashCharsToLong(url) | 1;
  }
}
