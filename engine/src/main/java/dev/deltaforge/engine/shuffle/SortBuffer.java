package dev.deltaforge.engine.shuffle;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Collects one channel's rows, to give them back sorted and summed. A row that was added a moment
 * ago is found by its hash and only changes weight.
 *
 * <p>Rows are appended to pages as they come. To sort them, each <em>bin</em> of neighbouring
 * partitions is gathered into an array that fits the processor's cache. The misses of one gathering
 * overlap, whereas to append each row to its own bin would wait for them one by one.
 */
final class SortBuffer {
  /** The most that it can hold, apart from one last row. */
  static final long MOST_BYTES = 768 << 20;

  private static final int BIN_BITS = 8;
  private static final int PAGE_BITS = 18;
  private static final int PAGE_BYTES = 1 << PAGE_BITS;
  private static final int FIRST_PAGE_BYTES = 1 << 12;
  private static final int FEWEST_RECENT = 1 << 10;
  private static final int MOST_RECENT = 1 << 13;
  private static final int CACHE_LINE = 64;
  private static final Hasher64 HASH = Hashing.komihash5_0();

  private final int shift;

  // A row's address is the number of its page, and in the low bits its offset there.
  private final int[][] addressesByBin;
  private final int[] rowsByBin;
  private final int[] bytesByBin;
  private byte[][] pages = new byte[8][];
  private int pageCount;
  private int pageEnd;
  private int used;

  private int rows;
  private int lowestPartition = Partitions.MAX;
  private int highestPartition;

  /** The sums of the weights, without their signs, of all rows that came and that left. */
  private double weightAdded;

  private double weightDrained;

  /** Each slot is the high half of a row's hash, and the row's address; or zero. */
  private long[] recent = new long[FEWEST_RECENT];

  /** Keeps the compiler from dropping the reads that only fill the processor's cache. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  SortBuffer(int partitions) {
    shift = Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(partitions - 1) - BIN_BITS);
    int bins = (partitions - 1 >> shift) + 1;
    addressesByBin = new int[bins][];
    Arrays.fill(addressesByBin, new int[0]);
    rowsByBin = new int[bins];
    bytesByBin = new int[bins];
  }

  /** Adds a row, and returns how much more memory the buffer needs for it. */
  int add(byte[] row, int length, long weight) {
    weightAdded += Math.abs(weight);
    long hash = HASH.hashBytesToLong(row, 0, length);
    long tag = hash >>> Integer.SIZE | 1;
    long known = recent[(int) hash & recent.length - 1];
    if (known >>> Integer.SIZE == tag && addIfEqual((int) known, row, length, weight)) {
      return 0;
    }
    if (++rows == recent.length && rows < MOST_RECENT) {
      recent = new long[MOST_RECENT];
    }
    int address = append(row, length, weight);
    recent[(int) hash & recent.length - 1] = tag << Integer.SIZE | address;
    list(address, Partitions.of(row), length);
    return RowBuffer.HEADER + length;
  }

  private boolean addIfEqual(int address, byte[] row, int length, long weight) {
    byte[] page = pages[address >> PAGE_BITS];
    int at = address & PAGE_BYTES - 1;
    if (!Arrays.equals(page, at, at + RowBuffer.lengthAt(page, at), row, 0, length)) {
      return false;
    }
    RowBuffer.setHeader(page, at, length, Weights.plus(RowBuffer.weightAt(page, at), weight));
    return true;
  }

  private int append(byte[] row, int length, long weight) {
    if (length > pageEnd - used - RowBuffer.HEADER) {
      turnPage(Math.addExact(RowBuffer.HEADER, length));
    }
    int at = used + RowBuffer.HEADER;
    RowBuffer.setHeader(pages[pageCount - 1], at, length, weight);
    System.arraycopy(row, 0, pages[pageCount - 1], at, length);
    used = at + length;
    return pageCount - 1 << PAGE_BITS | at;
  }

  /** The first pages are small, and a row that is longer than any page gets one of its own. */
  private void turnPage(int needed) {
    pageEnd = Math.max(needed, (int) Math.min(PAGE_BYTES, FIRST_PAGE_BYTES + 2L * pageEnd));
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
    }
    if (pages[pageCount] == null || pages[pageCount].length != pageEnd) {
      pages[pageCount] = new byte[pageEnd];
    }
    pageCount++;
    used = 0;
  }

  private void list(int address, int partition, int length) {
    lowestPartition = Math.min(lowestPartition, partition);
    highestPartition = Math.max(highestPartition, partition);
    int bin = partition >> shift;
    int count = rowsByBin[bin]++;
    if (count == addressesByBin[bin].length) {
      addressesByBin[bin] = Arrays.copyOf(addressesByBin[bin], 2 * count + 4);
    }
    addressesByBin[bin][count] = address;
    bytesByBin[bin] += RowBuffer.HEADER + length;
  }

  /** Returns whether every row that it was ever given is of one of these partitions. */
  boolean isWithin(int first, int last) {
    return first <= lowestPartition && highestPartition <= last;
  }

  double weightAdded() {
    return weightAdded;
  }

  double weightDrained() {
    return weightDrained;
  }

  /** Empties the buffer into a cursor, which must be read to its end before a row is added. */
  Cursor drain(RowSorter sorter) {
    Arrays.fill(recent, 0);
    Arrays.fill(pages, pageCount, pages.length, null);
    pageCount = 0;
    pageEnd = 0;
    used = 0;
    return new Sorted(sorter);
  }

  /** Moves those rows of a bin that have a weight into an empty buffer. */
  private void gather(int bin, RowBuffer into) {
    int[] addresses = addressesByBin[bin];
    int count = rowsByBin[bin];
    touch(addresses, count, Math.min(bytesByBin[bin] / count, 2 * CACHE_LINE));
    into.reserve(bytesByBin[bin]);
    for (int i = 0; i < count; i++) {
      byte[] page = pages[addresses[i] >> PAGE_BITS];
      int at = addresses[i] & PAGE_BYTES - 1;
      if (RowBuffer.weightAt(page, at) != 0) {
        into.add(page, at, RowBuffer.lengthAt(page, at), RowBuffer.weightAt(page, at));
      }
    }
    if (count < addresses.length / 4) {
      // A passing skew must not keep its memory.
      addressesByBin[bin] = new int[2 * count];
    }
    rowsByBin[bin] = 0;
    bytesByBin[bin] = 0;
  }

  /** Brings the first bytes of rows into the cache. No read here depends on another. */
  private void touch(int[] addresses, int count, int bytes) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      byte[] page = pages[addresses[i] >> PAGE_BITS];
      int first = (addresses[i] & PAGE_BYTES - 1) - RowBuffer.HEADER;
      int last = Math.min(first + bytes, page.length - 1);
      sum += page[first] + page[first + last >>> 1] + page[last];
    }
    touched = sum;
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
      for (next = 0, count = 0; count == 0 && nextBin < rowsByBin.length; nextBin++) {
        if (rowsByBin[nextBin] > 0) {
          gather(nextBin, sorter.buffer());
          count = sorter.sort();
          arena = sorter.buffer().arena();
          offsets = sorter.buffer().offsets();
        }
      }
      return count > 0;
    }
  }
}
