package dev.deltaforge.engine.shuffle;

import dev.deltaforge.engine.shuffle.SortBuffer.RowBuffer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Sorts the rows of a {@link RowBuffer} seven bytes at a time. Each row's next seven bytes, and how
 * many of them it has, make a word; words are sorted by radix, and rows whose words tie go on to
 * their next. So the rows themselves are seldom touched, and never compared.
 */
final class RowSorter {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int STRIDE = 7;
  private static final int GOES_ON = STRIDE + 1;
  private static final int FEW = 24;
  private static final int WIDEST_DIGIT = 11;

  private byte[] arena;
  private int[] offsets = {};
  private long[] words = {};
  private long[] spareWords = {};
  private int[] spareOffsets = {};
  private final int[] counts = new int[1 << WIDEST_DIGIT];

  // Ranges that tie before some depth, as (from, to, depth). Long rows would overflow a call stack.
  private int[] ties = new int[96];
  private int tieCount;

  /** Returns the array to fill with the offsets of {@code count} rows, before they are sorted. */
  int[] offsetsFor(int count) {
    if (offsets.length < count) {
      offsets = new int[count + count / 8];
      words = new long[offsets.length];
      spareWords = new long[offsets.length];
      spareOffsets = new int[offsets.length];
    }
    return offsets;
  }

  /** Sorts the offsets, and complements each one whose row equals the row before it. */
  void sort(byte[] rows, int count) {
    arena = rows;
    defer(0, count, 0);
    while (tieCount > 0) {
      tieCount -= 3;
      refine(ties[tieCount], ties[tieCount + 1], ties[tieCount + 2]);
    }
  }

  private void refine(int from, int to, int depth) {
    for (int i = from; i < to; i++) {
      int left = Math.min(GOES_ON, RowBuffer.lengthAt(arena, offsets[i]) - depth);
      long word = (long) WORDS.get(arena, offsets[i] + depth);
      words[i] = word & ~(-1L >>> 8 * Math.min(left, STRIDE)) | left;
    }
    sortWords(from, to);
    for (int start = from, end; start < to; start = end) {
      end = endOfRun(start, to, 0);
      if (end - start > 1 && (words[start] & 0xFF) == GOES_ON) {
        defer(start, end, depth + STRIDE);
      } else {
        for (int i = start + 1; i < end; i++) {
          offsets[i] = ~offsets[i];
        }
      }
    }
  }

  /** Sorts by a digit made of the highest bits in which the words differ, and then by the rest. */
  private void sortWords(int from, int to) {
    if (to - from <= FEW) {
      insert(from, to);
      return;
    }
    long differing = 0;
    for (int i = from + 1; i < to; i++) {
      differing |= words[i] ^ words[from];
    }
    if (differing == 0) {
      return;
    }
    int bits = Math.min(WIDEST_DIGIT, Integer.SIZE - Integer.numberOfLeadingZeros(to - from));
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(differing) - bits);
    distribute(from, to, shift, (1 << bits) - 1);
    for (int start = from, end; start < to; start = end) {
      end = endOfRun(start, to, shift);
      if (end - start > 1) {
        sortWords(start, end);
      }
    }
  }

  private void distribute(int from, int to, int shift, int mask) {
    Arrays.fill(counts, 0, mask + 1, 0);
    for (int i = from; i < to; i++) {
      counts[(int) (words[i] >>> shift) & mask]++;
    }
    for (int digit = 0, start = from; digit <= mask; digit++) {
      start += counts[digit];
      counts[digit] = start - counts[digit];
    }
    for (int i = from; i < to; i++) {
      int place = counts[(int) (words[i] >>> shift) & mask]++;
      spareWords[place] = words[i];
      spareOffsets[place] = offsets[i];
    }
    System.arraycopy(spareWords, from, words, from, to - from);
    System.arraycopy(spareOffsets, from, offsets, from, to - from);
  }

  private void insert(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long word = words[i];
      int offset = offsets[i];
      int place = i;
      for (; place > from && Long.compareUnsigned(words[place - 1], word) > 0; place--) {
        words[place] = words[place - 1];
        offsets[place] = offsets[place - 1];
      }
      words[place] = word;
      offsets[place] = offset;
    }
  }

  /** Returns the end of the words from {@code start} that agree above their low bits. */
  private int endOfRun(int start, int to, int lowBits) {
    int end = start + 1;
    while (end < to && (words[end] ^ words[start]) >>> lowBits == 0) {
      end++;
    }
    return end;
  }

  private void defer(int from, int to, int depth) {
    if (tieCount == ties.length) {
      ties = Arrays.copyOf(ties, 2 * tieCount);
    }
    ties[tieCount++] = from;
    ties[tieCount++] = to;
    ties[tieCount++] = depth;
  }
}
