package dev.deltaforge.zset;

import dev.deltaforge.api.codec.RowWriter;
import java.nio.ByteBuffer;

/**
 * The rows of a block that a cursor has at hand, at their offsets in that block. A block from a
 * file comes whole. Of a cached block, a lookup copies only the rows between two <em>restart
 * points</em>.
 *
 * <p>A restart point lies between two rows. Its key is the row before it, up to the first byte that
 * differs from the row after it. The points are laid out like rows, with offsets for weights.
 */
final class BlockPiece {
  private static final int PIECE_BYTES = 384;
  private static final int LONGEST_KEY = 256;

  private final Varints in = new Varints();

  byte[] rows = {};
  byte[] restarts = {};
  ByteBuffer page;
  int inPage;
  int start;
  int end;
  boolean endsBlock;

  /** How many bytes the target shares with the row before {@link #start}. */
  int matched;

  private byte[] target;
  private int targetLength;

  /** Returns the restart points of a block. */
  static RowWriter restartsOf(byte[] rows, int size) {
    RowWriter out = new RowWriter();
    Varints in = new Varints();
    in.bytes = rows;
    byte[] row = new byte[LONGEST_KEY];
    int length = 0;
    int sharedWithLastKey = 0;
    for (int last = 0; in.position < size; in.skip()) {
      int offset = in.position;
      int kept = in.readInt();
      if (offset - last >= PIECE_BYTES && kept < Math.min(length, LONGEST_KEY)) {
        Varints.writeRow(out, row, 0, kept + 1, Math.min(sharedWithLastKey, kept + 1), offset);
        last = offset;
        sharedWithLastKey = kept;
      }
      sharedWithLastKey = Math.min(sharedWithLastKey, kept);
      length = kept + in.readInt();
      if (kept < LONGEST_KEY) {
        System.arraycopy(rows, in.position, row, kept, Math.min(length, LONGEST_KEY) - kept);
      }
      in.position += length - kept;
    }
    return out;
  }

  /** Asks for what follows: all of it if the target is null, and else the piece with the target. */
  void want(byte[] row, int length, int matchedSoFar) {
    start = end;
    target = row;
    targetLength = length;
    matched = matchedSoFar;
  }

  /** Cuts the wanted piece from a block of this size, by so many bytes of {@link #restarts}. */
  void cut(int size, int restartBytes) {
    end = size;
    in.bytes = restarts;
    in.position = 0;
    for (int agreed = 0; target != null && end == size && in.position < restartBytes; ) {
      int kept = in.readInt();
      int to = in.readInt() + in.position;
      boolean isBelow = kept > agreed;
      if (kept == agreed) {
        agreed += Cursor.common(restarts, in.position, to, target, kept, targetLength);
        int at = in.position + agreed - kept;
        isBelow =
            at < to && agreed < targetLength && (restarts[at] & 0xFF) < (target[agreed] & 0xFF);
      }
      in.position = to;
      int offset = (int) in.readSigned();
      if (offset <= start) {
        // The cursor has passed this point, although its key is too short to tell.
        in.position = isBelow ? in.position : restartBytes;
      } else if (isBelow) {
        start = offset;
        matched = agreed;
      } else {
        end = offset;
      }
    }
    endsBlock = end == size;
  }
}
