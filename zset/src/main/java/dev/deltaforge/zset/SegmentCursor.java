package dev.deltaforge.zset;

import dev.deltaforge.api.codec.RowWriter;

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

  /**
   * Appends, as it is stored, the block in which {@code target} belongs, if {@code next} belongs in
   * a later one and the block has at least so many bytes of rows. Returns how many it has, or 0. A
   * null {@code next} is beyond all rows. Only {@link #seek} may move the cursor afterwards.
   */
  public int copyBlockOf(RowWriter target, RowWriter next, long leastBytes, RowWriter out) {
    int wantedChunk = root().find(target.bytes(), target.length(), 0);
    if (wantedChunk != chunkNumber) {
      rewind();
      loadChunk(wantedChunk);
    }
    int block = chunk.find(target.bytes(), target.length(), 0);
    boolean hasNext =
        next != null
            && root.find(next.bytes(), next.length(), chunkNumber) == chunkNumber
            && chunk.find(next.bytes(), next.length(), block) == block;
    return hasNext ? 0 : blocks.copyBlock(root, chunkNumber, chunk, block, leastBytes, out);
  }

  /**
   * Makes {@code out} the last row of a block that {@link #copyBlockOf} gave, without its first
   * {@code dropped} bytes. Any other bytes that it shares with the row before are undefined.
   */
  public static void unpackLastRow(byte[] block, int from, int to, int dropped, RowWriter out) {
    int rawSize = Blocks.rawSize(block, from, to - from);
    if (out.bytes().length < rawSize) {
      out.truncate(0).writeBytes(new byte[rawSize], 0, rawSize);
    }
    Varints rows = new Varints();
    rows.bytes = out.bytes();
    Blocks.unpack(block, from, to - from, rows.bytes);
    int start = 0;
    int end = 0;
    for (; rows.position < rawSize; rows.skip()) {
      int shared = rows.readInt();
      end = rows.readInt() + rows.position;
      start = rows.position - shared + dropped;
      rows.position = end;
    }
    System.arraycopy(rows.bytes, start, rows.bytes, 0, end - start);
    out.truncate(end - start);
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
