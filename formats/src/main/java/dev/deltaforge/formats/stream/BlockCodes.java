package dev.deltaforge.formats.stream;

import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.ZipException;

/**
 * The two Huffman codes of a DEFLATE block (RFC 1951, sections 3.2.5 to 3.2.7).
 *
 * <p>In their entries, bits 16 to 30 hold a literal byte, or the least length or distance that the
 * symbol stands for. Bits 0 to 7 count the code word together with the extra bits that follow it.
 */
final class BlockCodes {
  static final int LITERAL = 1 << 31;
  static final int END_OF_BLOCK = 1 << 14;
  static final int INVALID = 1 << 15;
  static final int VALUE_SHIFT = 16;
  static final int LITERAL_TABLE_BITS = 11;
  static final int DISTANCE_TABLE_BITS = 9;

  private static final int END_SYMBOL = 256;
  private static final int LITERAL_SYMBOLS = 286;
  private static final int DISTANCE_SYMBOLS = 30;
  private static final int[] HEADER_ORDER = {
    16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15
  };
  private static final int[] LITERAL_MEANINGS =
      IntStream.range(0, 288).map(BlockCodes::literalOrLength).toArray();
  private static final int[] DISTANCE_MEANINGS =
      IntStream.range(0, 32).map(BlockCodes::distance).toArray();
  private static final int[] HEADER_MEANINGS =
      IntStream.range(0, HEADER_ORDER.length).map(symbol -> symbol << VALUE_SHIFT).toArray();

  /** The codes that the format fixes. All streams share them, so never {@link #read} into them. */
  static final BlockCodes FIXED = fixed();

  final HuffmanCode literalsAndLengths = new HuffmanCode(LITERAL_TABLE_BITS, LITERAL_MEANINGS);
  final HuffmanCode distances = new HuffmanCode(DISTANCE_TABLE_BITS, DISTANCE_MEANINGS);

  /** The code in which a block's header gives the lengths of the other two codes' words. */
  private final HuffmanCode header = new HuffmanCode(7, HEADER_MEANINGS);

  private final byte[] lengths = new byte[288 + 32];

  private static BlockCodes fixed() {
    BlockCodes codes = new BlockCodes();
    byte[] lengths = codes.lengths;
    Arrays.fill(lengths, 0, 288, (byte) 8);
    Arrays.fill(lengths, 144, 256, (byte) 9);
    Arrays.fill(lengths, 256, 280, (byte) 7);
    Arrays.fill(lengths, 288, lengths.length, (byte) 5);
    try {
      codes.literalsAndLengths.set(lengths, 0, 288);
      codes.distances.set(lengths, 288, 32);
    } catch (ZipException e) {
      throw new AssertionError("the fixed codes are valid", e);
    }
    return codes;
  }

  /** Becomes the codes that a block's header describes. */
  void read(BitInput in) throws IOException {
    int literalCount = in.read(5) + 257;
    int distanceCount = in.read(5) + 1;
    int headerCount = in.read(4) + 4;
    if (literalCount > LITERAL_SYMBOLS || distanceCount > DISTANCE_SYMBOLS) {
      throw Inflate.corrupt("a block has too many symbols");
    }
    for (int i = 0; i < HEADER_ORDER.length; i++) {
      lengths[HEADER_ORDER[i]] = (byte) (i < headerCount ? in.read(3) : 0);
    }
    header.set(lengths, 0, HEADER_ORDER.length);
    readLengths(in, literalCount + distanceCount);
    if (lengths[END_SYMBOL] == 0) {
      throw Inflate.corrupt("a block has no end");
    }
    literalsAndLengths.set(lengths, 0, literalCount);
    distances.set(lengths, literalCount, distanceCount);
  }

  private void readLengths(BitInput in, int count) throws IOException {
    for (int at = 0; at < count; ) {
      int entry = header.table[(int) in.peek() & header.table.length - 1];
      in.read(entry & 0xFF);
      int symbol = entry >>> VALUE_SHIFT;
      int times =
          switch (symbol) {
            case 16 -> 3 + in.read(2);
            case 17 -> 3 + in.read(3);
            case 18 -> 11 + in.read(7);
            default -> 1;
          };
      if (entry == 0 || at + times > count || (symbol == 16 && at == 0)) {
        throw Inflate.corrupt("a block's header is malformed");
      }
      byte length = symbol < 16 ? (byte) symbol : symbol == 16 ? lengths[at - 1] : 0;
      Arrays.fill(lengths, at, at + times, length);
      at += times;
    }
  }

  private static int literalOrLength(int symbol) {
    if (symbol < END_SYMBOL) {
      return LITERAL | symbol << VALUE_SHIFT;
    } else if (symbol == END_SYMBOL) {
      return END_OF_BLOCK;
    } else if (symbol == LITERAL_SYMBOLS - 1) {
      return Inflate.LONGEST_MATCH << VALUE_SHIFT;
    }
    return symbol < LITERAL_SYMBOLS ? range(symbol - END_SYMBOL - 1, 4, 3) : INVALID;
  }

  private static int distance(int symbol) {
    return symbol < DISTANCE_SYMBOLS ? range(symbol, 2, 1) : INVALID;
  }

  /** Ranges start at {@code least}, and after the first few they double every {@code step}. */
  private static int range(int number, int step, int least) {
    int extraBits = Math.max(0, number / step - 1);
    int start = number < step ? number : step + number % step << extraBits;
    return least + start << VALUE_SHIFT | extraBits;
  }
}
