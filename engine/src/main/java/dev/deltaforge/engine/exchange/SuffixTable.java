package dev.deltaforge.engine.exchange;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.store.sorted.Cursor;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Sums the weights of equal suffixes of {@link Bag}s in a hash table, and gives them back sorted.
 */
final class SuffixTable {
  private static final int FEWEST_SLOTS = 1 << 4;
  private static final int MOST_FIRST_SLOTS = 1 << 10;

  /** The seed is secret so that no input can be written to collide. It cannot affect the result. */
  private final Hasher64 hasher = Hashing.komihash5_0(ThreadLocalRandom.current().nextLong());

  private final Bucket suffixes = new Bucket();
  private final RowSorter sorter = new RowSorter();

  /**
   * Open addressing, at most half full. A slot is the high half of a suffix's hash and its offset
   * in the bucket, or zero. Only the first {@link #slotCount} are in use, so small prefixes stay
   * cheap.
   */
  private long[] slots = new long[MOST_FIRST_SLOTS];

  private int slotCount;

  /** Returns how many bytes the suffixes and their weights take. */
  int size() {
    return suffixes.size();
  }

  /** Adds the weight to each suffix in that range of a bag. */
  void addAll(byte[] bag, int from, int to, long weight) {
    if (slotCount == 0) {
      slotCount =
          Math.max(FEWEST_SLOTS, Math.min(MOST_FIRST_SLOTS, 2 * Integer.highestOneBit(to - from)));
    }
    for (int at = from, end; at < to; at = end) {
      end = Bag.endOfSuffix(bag, at);
      add(bag, at + 1, end - at - 1, weight);
    }
  }

  /** Empties the table into a cursor, which must be read to its end before the next addition. */
  Cursor drain() {
    Arrays.fill(slots, 0, slotCount, 0);
    slotCount = 0;
    int[] offsets = sorter.offsetsFor(suffixes.rows());
    int count = suffixes.drainInto(offsets);
    byte[] arena = suffixes.arena();
    sorter.sort(arena, count);
    return new Cursor() {
      private int next;

      @Override
      public boolean next() {
        if (next == count) {
          return false;
        }
        int offset = offsets[next++];
        int end = offset + Bucket.lengthAt(arena, offset);
        shared = common(row, 0, length, arena, offset, end);
        extend(shared, arena, offset + shared, end - offset - shared);
        weight = Bucket.weightAt(arena, offset);
        return true;
      }
    };
  }

  private void add(byte[] bytes, int from, int length, long weight) {
    long tag = hasher.hashBytesToLong(bytes, from, length) >>> Integer.SIZE;
    int slot = (int) tag & slotCount - 1;
    for (long known; (known = slots[slot]) != 0; slot = slot + 1 & slotCount - 1) {
      if (known >>> Integer.SIZE == tag
          && suffixes.addToTwin((int) known, bytes, from, length, weight)) {
        return;
      }
    }
    slots[slot] = tag << Integer.SIZE | suffixes.add(bytes, from, length, weight);
    if (2 * suffixes.rows() > slotCount) {
      grow();
    }
  }

  private void grow() {
    long[] old = Arrays.copyOf(slots, slotCount);
    Arrays.fill(slots, 0, slotCount, 0);
    slotCount *= 4;
    if (slotCount > slots.length) {
      slots = new long[slotCount];
    }
    for (long known : old) {
      if (known != 0) {
        int slot = (int) (known >>> Integer.SIZE) & slotCount - 1;
        while (slots[slot] != 0) {
          slot = slot + 1 & slotCount - 1;
        }
        slots[slot] = known;
      }
    }
  }
}
