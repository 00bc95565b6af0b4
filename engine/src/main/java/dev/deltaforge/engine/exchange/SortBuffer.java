package dev.deltaforge.engine.exchange;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.Partitions;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Collects one channel's rows in an array, to give them back sorted and summed. A row that was
 * added a moment ago is found by its hash and only changes weight, which is how a record's old and
 * new output cancel before either is sorted.
 */
final class SortBuffer {
  /** Each row in the arena follows its weight (8 bytes) and its length (4). */
  private static final int HEADER = 12;

  /** What a row takes besides: its offset, its sort word, and the sorter's copy of both. */
  private static final int SORT_BYTES = 24;

  private static final int MOST_RECENT = 1 << 15;
  private static final Hasher64 HASH = Hashing.komihash5_0();
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private byte[] arena = new byte[4 << 10];
  private int used;
  private int[] offsets = new int[256];
  private int count;

  /** Each slot is the high half of a row's hash, and the row's offset; or zero. */
  private long[] recent = new long[1 << 10];

  /** Returns the hash of a row, wherever it is routed. */
  static long hash(byte[] row, int length) {
    return HASH.hashBytesToLong(row, Partitions.PREFIX, length - Partitions.PREFIX);
  }

  static int lengthAt(byte[] arena, int offset) {
    return (int) INTS.get(arena, offset - Integer.BYTES);
  }

  /** Adds a row, and returns how much more memory the buffer needs for it. */
  int add(byte[] row, int length, long weight, long hash) {
    long known = recent[(int) hash & recent.length - 1];
    int twin = (int) known;
    if ((known ^ hash) >>> 32 == 0
        && twin != 0
        && Arrays.equals(arena, twin, twin + lengthAt(arena, twin), row, 0, length)) {
      LONGS.set(arena, twin - HEADER, weightAt(twin) + weight);
      return 0;
    }
    reserve(HEADER + length);
    int offset = used + HEADER;
    LONGS.set(arena, used, weight);
    INTS.set(arena, offset - Integer.BYTES, length);
    System.arraycopy(row, 0, arena, offset, length);
    used = offset + length;
    offsets[count++] = offset;
    recent[(int) hash & recent.length - 1] = hash >>> 32 << 32 | offset;
    return HEADER + length + SORT_BYTES;
  }

  /** Empties the buffer into a cursor, which is valid until the next row is added. */
  Cursor drain(RowSorter sorter) {
    int live = 0;
    for (int i = 0; i < count; i++) {
      if (weightAt(offsets[i]) != 0) {
        offsets[live++] = offsets[i];
      }
    }
    sorter.sort(arena, offsets, live);
    Cursor sorted = new Sorted(arena, offsets, live);
    if (used < arena.length / 4) {
      arena = new byte[2 * used + Long.BYTES];
      offsets = new int[2 * count + 1];
    }
    used = 0;
    count = 0;
    Arrays.fill(recent, 0);
    return sorted;
  }

  private long weightAt(int offset) {
    return (long) LONGS.get(arena, offset - HEADER);
  }

  private void reserve(int bytes) {
    // The sorter reads whole words, and so a little past the last row.
    int needed = Math.addExact(used, bytes + Long.BYTES);
    if (needed > arena.length) {
      arena = Arrays.copyOf(arena, Math.max(needed, 2 * used));
    }
    if (count == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * count);
      if (count >= recent.length && recent.length < MOST_RECENT) {
        recent = new long[Math.min(MOST_RECENT, 8 * recent.length)];
      }
    }
  }

  private static final class Sorted extends Cursor {
    private final byte[] arena;
    private final int[] offsets;
    private final int count;
    private int next;

    Sorted(byte[] arena, int[] offsets, int count) {
      this.arena = arena;
      this.offsets = offsets;
      this.count = count;
    }

    @Override
    public boolean next() {
      shared = Integer.MAX_VALUE;
      while (next < count) {
        int offset = offsets[next];
        int end = offset + lengthAt(arena, offset);
        int kept = common(row, 0, length, arena, offset, end);
        shared = Math.min(shared, kept);
        extend(kept, arena, offset + kept, end - offset - kept);
        weight = (long) LONGS.get(arena, offset - HEADER);
        for (next++; next < count && offsets[next] < 0; next++) {
          weight += (long) LONGS.get(arena, ~offsets[next] - HEADER);
        }
        if (weight != 0) {
          return true;
        }
      }
      return false;
    }
  }
}
