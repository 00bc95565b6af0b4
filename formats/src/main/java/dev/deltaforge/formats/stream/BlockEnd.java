package dev.deltaforge.formats.stream;

import static dev.deltaforge.formats.stream.Inflate.bitsAt;
import static dev.deltaforge.formats.stream.Inflate.lookUp;

/**
 * Finds the bit at which a DEFLATE block ends, if that is known to within a byte.
 *
 * <p>It never guesses. It rules out each bit that does not follow the block's end-of-block word, or
 * at which no valid block can start. Neither test can rule out the true end in a valid stream, so a
 * lone survivor is that end.
 */
final class BlockEnd {
  static final int UNKNOWN = -1;

  private static final int HEADER_BITS = 3;

  /** The most that one step of a test reads. */
  private static final int STEP_BITS = Long.SIZE;

  /** Random bits have an invalid fixed code long before so many symbols. */
  private static final int MOST_SYMBOLS = 1000;

  private BlockEnd() {}

  /**
   * Returns the end, among the eight bits up to {@code latest}, of the block that starts at {@code
   * startBit}; or {@link #UNKNOWN}. The end of a stream's last block is rounded up to a whole byte.
   */
  static int find(BitInput in, int startBit, int latest, BlockCodes codes) {
    boolean isLast = (bitsAt(in.bytes, startBit) & 1) != 0;
    int found = UNKNOWN;
    for (int bit = latest; bit > latest - Byte.SIZE; bit--) {
      if (codes.mayEndAt(in.bytes, bit) && (isLast || mayStartBlock(in, bit))) {
        int end = isLast ? roundUp(bit) : bit;
        if (found != UNKNOWN && found != end) {
          return UNKNOWN;
        }
        found = end;
      }
    }
    return found <= in.limit * Byte.SIZE ? found : UNKNOWN;
  }

  private static boolean mayStartBlock(BitInput in, int bit) {
    if (!isBuffered(in, bit)) {
      return true;
    }
    return switch ((int) bitsAt(in.bytes, bit + 1) & 3) {
      case 0 -> {
        int lengths = (int) bitsAt(in.bytes, roundUp(bit + HEADER_BITS));
        yield (char) lengths == ~lengths >>> Character.SIZE;
      }
      case 1 -> mayBeFixedCodes(in, bit + HEADER_BITS);
      case 2 -> true;
      default -> false;
    };
  }

  private static boolean mayBeFixedCodes(BitInput in, int from) {
    int bit = from;
    for (int symbols = 0; symbols < MOST_SYMBOLS && isBuffered(in, bit); symbols++) {
      int entry = lookUp(BlockCodes.FIXED.literalsAndLengths.table, bitsAt(in.bytes, bit));
      bit += entry & 0xFF;
      if ((entry & BlockCodes.END_OF_BLOCK) != 0) {
        return true;
      } else if ((entry & (BlockCodes.LITERAL | BlockCodes.INVALID)) == 0) {
        entry = lookUp(BlockCodes.FIXED.distances.table, bitsAt(in.bytes, bit));
        bit += entry & 0xFF;
      }
      if ((entry & BlockCodes.INVALID) != 0) {
        return false;
      }
    }
    return true;
  }

  private static boolean isBuffered(BitInput in, int bit) {
    return bit + STEP_BITS <= in.limit * Byte.SIZE;
  }

  private static int roundUp(int bit) {
    return bit + (-bit & Byte.SIZE - 1);
  }
}
