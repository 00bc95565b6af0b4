package dev.deltaforge.engine.shuffle;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Words;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Collects one channel's rows, to give them back sorted and summed. They are kept in bins of
 * neighbouring partitions, so that each is sorted within the processor's cache. A row that was
 * added a moment ago is found by its hash and only changes weight.
 *
 * <p>Between two rows the job's code drives the hashes and the bins out of the cache. So short rows
 * first wait in a batch, whose cache misses then overlap.
 */
final class SortBuffer {
  private static final int BIN_BITS = 8;
  private static final int FEWEST_RECENT = 1 << 10;
  private static final int MOST_RECENT = 1 << 13;
  private static final Hasher64 HASH = Hashing.komihash5_0();

  private static final int BATCH_ROWS = 256;

  /** A longer row seldom repeats, and is neither hashed nor copied to the batch. */
  private static final int SHORT_ROW = 512;

  /** If less than one in so many rows of a batch repeat, as many batches are not searched. */
  private static final long RARE = 16;

  private final RowBuffer batch = new RowBuffer();
  private final int[] batchOffsets = new int[BATCH_ROWS];
  private final long[] batchHashes = new long[BATCH_ROWS];

  /** The sum of what was read only to bring it into the cache, so that those reads are compiled. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  private final RowBuffer[] bins;
  private final int shift;
  private long rows;
  private long rowsUntilBatch;
  private int lowestPartition = Partitions.MAX;
  private int highestPartition;

  /** The sums of the weights, without their signs, of all rows that came and that left. */
  private double weightAdded;

  private double weightDrained;

  /** Each slot is the high half of a row's hash, and the row's offset in its bin; or zero. */
  private long[] recent = new long[FEWEST_RECENT];

  SortBuffer(int partitions) {
    shift = Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(partitions - 1) - BIN_BITS);
    bins = new RowBuffer[(partitions - 1 >> shift) + 1];
  }

  /** Adds a row, and returns how much more memory the buffer needs, which may be less than none. */
  int add(byte[] row, int length, long weight) {
    weightAdded += Math.abs(weight);
    int partition = Partitions.of(row);
    lowestPartition = Math.min(lowestPartition, partition);
    highestPartition = Math.max(highestPartition, partition);
    if (length > SHORT_ROW || --rowsUntilBatch >= 0) {
      bin(partition >> shift).add(row, 0, length, weight);
    } else {
      batch.add(row, 0, length, weight);
    }
    return RowBuffer.HEADER + length - (batch.rows() == BATCH_ROWS ? placeBatch() : 0);
  }

  /** Moves the batch to the bins, and returns how many bytes its repeated rows set free. */
  private int placeBatch() {
    byte[] arena = batch.arena();
    int bytes = batch.bytes();
    int count = batch.drainInto(batchOffsets);
    rows += count;
    if (rows >= recent.length && recent.length < MOST_RECENT) {
      recent = new long[MOST_RECENT];
    }
    for (int i = 0; i < count; i++) {
      int offset = batchOffsets[i];
      long hash = HASH.hashBytesToLong(arena, offset, RowBuffer.lengthAt(arena, offset));
      // An offset means something only in its own bin, so the bin is part of what must match.
      long number = ((arena[offset] & 0xFF) << 8 | arena[offset + 1] & 0xFF) >> shift;
      batchHashes[i] = number << Long.SIZE - BIN_BITS | hash >>> BIN_BITS;
    }
    touch(count);
    int freed = 0;
    for (int i = 0; i < count; i++) {
      int offset = batchOffsets[i];
      int length = RowBuffer.lengthAt(arena, offset);
      long weight = RowBuffer.weightAt(arena, offset);
      long hash = batchHashes[i];
      RowBuffer bin = bin(binOf(hash));
      if (bin.addIfEqual(candidateFor(hash), arena, offset, length, weight)) {
        freed += RowBuffer.HEADER + length;
      } else {
        recent[(int) hash & recent.length - 1] =
            hash >>> Integer.SIZE << Integer.SIZE | bin.add(arena, offset, length, weight);
      }
    }
    rowsUntilBatch = freed < bytes / RARE ? RARE * count : 0;
    return freed;
  }

  /** Reads the slots of the batch's rows, and then the rows that they may be equal to. */
  private void touch(int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += recent[(int) batchHashes[i] & recent.length - 1];
    }
    for (int i = 0; i < count; i++) {
      int offset = candidateFor(batchHashes[i]);
      sum += bin(binOf(batchHashes[i])).arena()[offset];
    }
    touched += sum;
  }

  /** Returns the offset of a recent row with this hash, or zero. */
  private int candidateFor(long hash) {
    long known = recent[(int) hash & recent.length - 1];
    return (known ^ hash) >>> Integer.SIZE == 0 ? (int) known : 0;
  }

  private static int binOf(long hash) {
    return (int) (hash >>> Long.SIZE - BIN_BITS);
  }

  private RowBuffer bin(int number) {
    if (bins[number] == null) {
      bins[number] = new RowBuffer();
    }
    return bins[number];
  }

  /** Returns whether every row that it was ever given is of one of these partitions. */
  boolean isWithin(int first, int last) {
    return first <= lowestPartition && highestPartition <= last;
  }

  /**
   * Adds a row from a {@link Channel.HashAggregate}, and counts it as the rows that it replaces.
   */
  void addCombined(RowWriter row, long replaced) {
    if (row.length() == 0) {
      weightAdded += replaced;
    } else {
      add(row.bytes(), row.length(), 1);
      weightAdded += replaced - 1;
      weightDrained += replaced - 1;
    }
  }

  double weightAdded() {
    return weightAdded;
  }

  double weightDrained() {
    return weightDrained;
  }

  /** Empties the buffer into a cursor, which must be read to its end before a row is added. */
  Cursor drain(RowSorter sorter) {
    placeBatch();
    Arrays.fill(recent, 0);
    return new Sorted(sorter);
  }

  private final class Sorted extends Cursor {
    private final RowSorter sorter;
    private int nextBin;
    private byte[] arena;
    private int[] offsets;
    private int count;
    private int next;

    Sorted(RowSorter sorter) {
      this.sorter = sorter;
    }

    @Override
    public boolean next() {
      shared = Integer.MAX_VALUE;
      while (next < count || sortNextBin()) {
        int offset = offsets[next];
        int end = offset + RowBuffer.lengthAt(arena, offset);
        int kept = common(row, 0, length, arena, offset, end);
        shared = Math.min(shared, kept);
        extend(kept, arena, offset + kept, end - offset - kept);
        weight = RowBuffer.weightAt(arena, offset);
        for (next++; next < count && offsets[next] < 0; next++) {
          weight = Weights.plus(weight, RowBuffer.weightAt(arena, ~offsets[next]));
        }
        if (weight != 0) {
          weightDrained += Math.abs(weight);
          return true;
        }
      }
      return false;
    }

    private boolean sortNextBin() {
      for (next = 0, count = 0; count == 0 && nextBin < bins.length; nextBin++) {
        RowBuffer bin = bins[nextBin];
        if (bin != null) {
          bin.trim();
          arena = bin.arena();
          offsets = sorter.offsetsFor(bin.rows());
          count = bin.drainInto(offsets);
          sorter.sort(arena, count);
        }
      }
      return count > 0;
    }
  }

  /** Unsorted rows in one array, each after its weight (8 bytes) and its length (4). */
  static final class RowBuffer {
    static final int HEADER = 12;

    private static final VarHandle LONGS =
        MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final VarHandle INTS =
        MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

    private byte[] arena = new byte[256];
    private int used;
    private int rows;

    static int lengthAt(byte[] arena, int offset) {
      return (int) INTS.get(arena, offset - Integer.BYTES);
    }

    static long weightAt(byte[] arena, int offset) {
      return (long) LONGS.get(arena, offset - HEADER);
    }

    byte[] arena() {
      return arena;
    }

    int rows() {
      return rows;
    }

    int bytes() {
      return used;
    }

    /** Appends a row, and returns its offset, which is positive. */
    int add(byte[] bytes, int from, int length, long weight) {
      int offset = used + HEADER;
      // The sorter reads whole words, and so a little past the last row.
      int needed = Math.addExact(offset, length + Long.BYTES);
      if (needed > arena.length) {
        arena = Arrays.copyOf(arena, Math.max(needed, 2 * used));
      }
      LONGS.set(arena, used, weight);
      INTS.set(arena, offset - Integer.BYTES, length);
      Words.append(bytes, from, arena, offset, length);
      used = offset + length;
      rows++;
      return offset;
    }

    /**
     * Adds the weight to the row at {@code offset} if that is the same row, and returns whether it
     * is.
     */
    boolean addIfEqual(int offset, byte[] bytes, int from, int length, long weight) {
      if (offset == 0
          || !Arrays.equals(
              arena, offset, offset + lengthAt(arena, offset), bytes, from, from + length)) {
        return false;
      }
      addWeight(offset, weight);
      return true;
    }

    void addWeight(int offset, long weight) {
      LONGS.set(arena, offset - HEADER, Weights.plus(weightAt(arena, offset), weight));
    }

    /** Gives up an array that is mostly unused, so that a passing skew does not keep its memory. */
    void trim() {
      if (used < arena.length / 4) {
        arena = Arrays.copyOf(arena, 2 * used + HEADER);
      }
    }

    /**
     * Lists the offsets of the rows that have a weight, returns their number, and forgets them.
     * They stay in the arena until the next row is added.
     */
    int drainInto(int[] offsets) {
      int count = 0;
      for (int offset = HEADER; offset <= used; offset += lengthAt(arena, offset) + HEADER) {
        if (weightAt(arena, offset) != 0) {
          offsets[count++] = offset;
        }
      }
      used = 0;
      rows = 0;
      return count;
    }
  }
}
