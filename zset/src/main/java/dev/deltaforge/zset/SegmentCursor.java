package dev.deltaforge.zset;

/** Walks or searches one segment, with one block of rows and two of index in memory. */
public final class SegmentCursor extends Cursor {
  private final BlockReader blocks;
  private final Varints in = new Varints();
  private BlockIndex root;
  private BlockIndex chunk;
  private int chunkNumber = -1;
  private int blockNumber = -1;
  private int blocksInARow;
  private int blockEnd;
  private State state = State.BEFORE;

  private enum State {
    BEFORE,
    ON_ROW,
    AFTER
  }

  SegmentCursor(BlockReader blocks) {
    this.blocks = blocks;
  }

  @Override
  public boolean next() {
    if (state == State.ON_ROW && in.position < blockEnd) {
      shared = in.readInt();
      readRow(shared);
      return true;
    }
    if (state == State.AFTER || !loadNextBlock()) {
      state = State.AFTER;
      return false;
    }
    // A block's first row is whole, so what it shares with the last must be found out.
    in.readInt();
    int size = in.readInt();
    shared = common(row, 0, length, in.bytes, in.position, in.position + size);
    in.position = 0;
    readRow(in.readInt());
    return true;
  }

  /**
   * Moves forward, if need be, to the first row that is at least {@code target}.
   *
   * @return how many leading bytes that row has in common with the target, or -1 if there is none
   */
  public int seek(byte[] target, int targetLength) {
    if (state == State.AFTER) {
      return -1;
    }
    int matched = 0;
    if (state == State.ON_ROW) {
      matched = common(row, 0, length, target, 0, targetLength);
      if (reaches(row, matched, length, target, matched, targetLength)) {
        return matched;
      }
    }
    if (loadBlockOf(target, targetLength)) {
      matched = 0;
    }
    // Invariant: the last row passed is below the target, and agrees with it in `matched` bytes.
    while (skipRowsBelow(matched, target, targetLength)) {
      int kept = in.readInt();
      int sizeAt = in.position;
      int size = in.readInt();
      int from = in.position;
      if (kept <= matched) {
        int agreed = common(in.bytes, from, from + size, target, kept, targetLength);
        matched = kept + agreed;
        if (reaches(in.bytes, from + agreed, from + size, target, matched, targetLength)) {
          extend(0, target, 0, kept);
          in.position = sizeAt;
          readRow(kept);
          return matched;
        }
      }
      in.position = from + size;
      in.skip();
    }
    return next() ? common(row, 0, length, target, 0, targetLength) : -1;
  }

  /**
   * Skips short rows that are below the target by their first bytes alone, and returns whether the
   * block has more. Most rows are such, so this loop does without the varints' methods.
   */
  private boolean skipRowsBelow(int matched, byte[] target, int targetLength) {
    byte[] bytes = in.bytes;
    int wanted = matched < targetLength ? target[matched] & 0xFF : -1;
    int at = in.position;
    while (at < blockEnd) {
      int kept = bytes[at];
      int size = bytes[at + 1];
      if ((kept | size) < 0
          || bytes[at + 2 + size] < 0
          || kept < matched
          || (kept == matched && (bytes[at + 2] & 0xFF) >= wanted)) {
        break;
      }
      at += size + 3;
    }
    in.position = at;
    return at < blockEnd;
  }

  /** Must be called before the cursor first moves. The other cursor is left with no rows. */
  void takeBuffersOf(SegmentCursor other) {
    row = other.row;
    other.row = new byte[0];
    other.state = State.AFTER;
    blocks.takeBuffersOf(other.blocks);
  }

  long bufferBytes() {
    return row.length + blocks.bufferBytes();
  }

  /** Moves back before the first row. */
  public void rewind() {
    state = State.BEFORE;
    length = 0;
  }

  /** Returns whether bytes that agree with the target up to here are at least the target. */
  private static boolean reaches(
      byte[] bytes, int at, int end, byte[] target, int targetAt, int targetEnd) {
    return targetAt == targetEnd || (at < end && (bytes[at] & 0xFF) > (target[targetAt] & 0xFF));
  }

  private void readRow(int kept) {
    int size = in.readInt();
    extend(kept, in.bytes, in.position, size);
    in.position += size;
    weight = in.readSigned();
  }

  /** Goes to the start of the block where the target belongs, unless it is inside that already. */
  private boolean loadBlockOf(byte[] target, int targetLength) {
    boolean fresh = state == State.BEFORE;
    if (!fresh && chunk.endsAfter(blockNumber, target, targetLength)) {
      return false;
    }
    int oldChunk = chunkNumber;
    loadChunk(root().find(target, targetLength, fresh ? 0 : chunkNumber));
    boolean sameChunk = !fresh && chunkNumber == oldChunk;
    int wanted = chunk.find(target, targetLength, sameChunk ? blockNumber : 0);
    if (sameChunk && wanted == blockNumber) {
      return false;
    }
    loadBlock(wanted);
    return true;
  }

  private boolean loadNextBlock() {
    if (state == State.ON_ROW && blockNumber + 1 < chunk.size()) {
      loadBlock(blockNumber + 1);
      return true;
    }
    int wanted = state == State.BEFORE ? 0 : chunkNumber + 1;
    if (wanted == root().size()) {
      return false;
    }
    loadChunk(wanted);
    loadBlock(0);
    return true;
  }

  private BlockIndex root() {
    if (root == null) {
      root = blocks.readRoot();
    }
    return root;
  }

  private void loadChunk(int number) {
    if (number != chunkNumber) {
      chunk = blocks.readChunk(root, number);
      chunkNumber = number;
      blockNumber = -1;
    }
  }

  /** Reads further ahead the longer the run of blocks that were wanted one after another. */
  private void loadBlock(int number) {
    if (number != blockNumber) {
      blocksInARow = number == blockNumber + 1 ? blocksInARow + 1 : 0;
      int last = Math.min(chunk.size() - 1, number + blocksInARow / 2);
      blockEnd = blocks.readRows(root, chunkNumber, chunk, number, last);
      in.bytes = blocks.rows();
      blockNumber = number;
    }
    in.position = 0;
    state = State.ON_ROW;
  }
}
