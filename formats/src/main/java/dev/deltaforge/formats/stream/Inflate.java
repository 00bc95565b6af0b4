package dev.deltaforge.formats.stream;

import static dev.deltaforge.formats.stream.BitInput.LONGS;
import static dev.deltaforge.formats.stream.BlockCodes.VALUE_SHIFT;

import java.io.IOException;
import java.util.zip.ZipException;

/**
 * Decompresses DEFLATE data (RFC 1951) as a stream. For one thread.
 *
 * <p>Decompression is the largest cost of an upload. This decoder takes its input and copies its
 * matches eight bytes at a time, as libdeflate does, which makes it faster than the JDK's zlib.
 * libdeflate itself needs a whole gzip member in memory, and an upload may be one member of many
 * gigabytes. journal/gzip.md has the measurements.
 */
final class Inflate {
  static final int LONGEST_MATCH = 258;
  private static final int HISTORY = 32 << 10;
  private static final int FULL = HISTORY + (96 << 10);

  private enum State {
    BEFORE_BLOCK,
    IN_STORED_BLOCK,
    IN_CODED_BLOCK
  }

  private final BitInput in;
  private final BlockCodes dynamicCodes = new BlockCodes();
  private BlockCodes codes = BlockCodes.FIXED;

  /**
   * What matches may refer to, then what is not yet handed out, then room for a copy to overrun.
   */
  private final byte[] window = new byte[FULL + 2 * LONGEST_MATCH];

  private int handedOut;
  private int end;
  private State state = State.BEFORE_BLOCK;
  private boolean lastBlock;
  private int storedBytesLeft;

  Inflate(BitInput in) {
    this.in = in;
  }

  /** Begins on new data, which cannot refer to the old. */
  void reset() {
    handedOut = 0;
    end = 0;
    state = State.BEFORE_BLOCK;
    lastBlock = false;
  }

  /** Returns how many bytes it put there, or -1 after the last block. */
  int read(byte[] into, int offset, int length) throws IOException {
    while (handedOut == end) {
      if (state == State.BEFORE_BLOCK && lastBlock) {
        return -1;
      }
      if (end >= FULL) {
        System.arraycopy(window, end - HISTORY, window, 0, HISTORY);
        handedOut = end = HISTORY;
      }
      switch (state) {
        case BEFORE_BLOCK -> startBlock();
        case IN_STORED_BLOCK -> copyStored();
        case IN_CODED_BLOCK -> decodeSome();
      }
    }
    int count = Math.min(length, end - handedOut);
    System.arraycopy(window, handedOut, into, offset, count);
    handedOut += count;
    return count;
  }

  static ZipException corrupt(String why) {
    return new ZipException("the gzip data is corrupt (" + why + ")");
  }

  private void startBlock() throws IOException {
    lastBlock = in.read(1) == 1;
    state = State.IN_CODED_BLOCK;
    switch (in.read(2)) {
      case 0 -> startStoredBlock();
      case 1 -> codes = BlockCodes.FIXED;
      case 2 -> {
        dynamicCodes.read(in);
        codes = dynamicCodes;
      }
      default -> throw corrupt("a block is of no known type");
    }
  }

  private void startStoredBlock() throws IOException {
    in.skipToNextByte();
    storedBytesLeft = in.read(16);
    if (in.read(16) != (storedBytesLeft ^ 0xFFFF)) {
      throw corrupt("a stored block's length is damaged");
    }
    state = storedBytesLeft == 0 ? State.BEFORE_BLOCK : State.IN_STORED_BLOCK;
  }

  private void copyStored() throws IOException {
    int count = in.readBytes(window, end, Math.min(storedBytesLeft, FULL - end));
    end += count;
    storedBytesLeft -= count;
    state = storedBytesLeft == 0 ? State.BEFORE_BLOCK : State.IN_STORED_BLOCK;
  }

  /** Near the end of the input it takes one step, so that nothing made of padding is handed out. */
  private void decodeSome() throws IOException {
    in.fill();
    int decoded = decode((in.limit - BitInput.MARGIN / 2) * Byte.SIZE);
    in.checkNotPastEnd();
    end = decoded;
  }

  /**
   * Decodes a literal or a match, and goes on until the window is full, the block ends, or the
   * input reaches {@code stopBit}. Returns the new end of the window.
   *
   * <p>Each symbol's place depends on the symbol before, so the speed is that of this chain. The
   * next symbol is looked up from the bits that are left over, while the input is loaded again.
   */
  private int decode(int stopBit) throws ZipException {
    byte[] input = in.bytes;
    byte[] window = this.window;
    int[] literals = codes.literalsAndLengths.table;
    int[] distances = codes.distances.table;
    int position = in.position;
    int out = end;
    long bits = bitsAt(input, position);
    int entry = lookUp(literals, bits);
    do {
      if (entry == 0) {
        entry = codes.literalsAndLengths.search(bits);
      }
      position += entry & 0xFF;
      if (entry < 0) {
        window[out++] = (byte) (entry >>> VALUE_SHIFT);
        // A shift of a long uses only the six lowest bits of the entry.
        entry = lookUp(literals, bits >>> entry);
        bits = bitsAt(input, position);
        continue;
      }
      if ((entry & (BlockCodes.END_OF_BLOCK | BlockCodes.INVALID)) != 0) {
        if ((entry & BlockCodes.INVALID) != 0) {
          throw corrupt("it has an invalid length");
        }
        state = State.BEFORE_BLOCK;
        break;
      }
      int length = valueOf(entry, bits);
      bits >>>= entry;
      entry = lookUp(distances, bits);
      if (entry == 0) {
        // A length takes up to 20 of the 57 bits, and a distance from the table up to 22. A longer
        // one might not leave the 11 that the next lookup needs.
        bits = bitsAt(input, position);
        entry = codes.distances.search(bits);
      }
      position += entry & 0xFF;
      int distance = valueOf(entry, bits);
      if (distance > out || (entry & BlockCodes.INVALID) != 0) {
        throw corrupt("it has an invalid distance");
      }
      entry = lookUp(literals, bits >>> entry);
      bits = bitsAt(input, position);
      copyMatch(window, out, distance, length);
      out += length;
    } while (out < FULL && position < stopBit);
    in.position = position;
    return out;
  }

  /** Returns at least 57 bits. */
  private static long bitsAt(byte[] input, int position) {
    return (long) LONGS.get(input, position >>> 3) >>> (position & 7);
  }

  /** A mask that comes from the table's length lets the compiler drop the bounds check. */
  private static int lookUp(int[] table, long bits) {
    return table[(int) bits & table.length - 1];
  }

  /**
   * Returns a length or a distance: the entry's least value, plus the extra bits after its word.
   */
  private static int valueOf(int entry, long bits) {
    return (entry >>> VALUE_SHIFT) + (((int) bits & ~(-1 << entry)) >>> (entry >>> 8));
  }

  /** May write up to 31 bytes too many, which the next step overwrites. */
  private static void copyMatch(byte[] window, int to, int distance, int length) {
    int end = to + length;
    if (distance < Long.BYTES) {
      copyBytes(window, to, end, distance);
      return;
    }
    // Most matches take one turn, so the branch is seldom mispredicted.
    int at = to;
    do {
      int from = at - distance;
      LONGS.set(window, at, (long) LONGS.get(window, from));
      LONGS.set(window, at + 8, (long) LONGS.get(window, from + 8));
      LONGS.set(window, at + 16, (long) LONGS.get(window, from + 16));
      LONGS.set(window, at + 24, (long) LONGS.get(window, from + 24));
      at += 32;
    } while (at < end);
  }

  private static void copyBytes(byte[] window, int to, int end, int distance) {
    for (int at = to; at < end; at++) {
      window[at] = window[at - distance];
    }
  }
}
