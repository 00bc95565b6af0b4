package dev.deltaforge.engine.shuffle;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.shuffle.ShuffleBlockFormat.ShuffleBlockWriter;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Varints;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;

/**
 * How sorted rows are packed into a {@link ShuffleBlock}. A block has its channel (2 bytes), its
 * shard (2), the length of its longest row (4), and then the rows. As in a segment, each row after
 * the first leaves out the prefix that it shares with the one before.
 */
final class ShuffleBlockFormat {
  private ShuffleBlockFormat() {}

  /** Packs sorted rows into blocks. */
  static final class ShuffleBlockWriter {
    static final int HEADER = 8;

    private final RowWriter out = new RowWriter();
    private int longestRow;

    /** The fixed fields at the start of a block. */
    record Header(int channel, int shard, int longestRow) {
      static Header of(ShuffleBlock block) {
        byte[] bytes = new byte[HEADER];
        block.read(0, bytes, 0, HEADER);
        RowReader in = new RowReader().reset(bytes, 0);
        int channel = (int) in.readFixed(2);
        int shard = (int) in.readFixed(2);
        return new Header(channel, shard, (int) in.readFixed(4));
      }
    }

    /** Appends the cursor's row. Unless it starts a block, the row before it was the last added. */
    void add(Cursor rows) {
      int shared = rows.shared();
      if (isEmpty()) {
        out.writeFixed(0, HEADER);
        shared = 0;
      }
      Varints.writeRow(out, rows.row(), 0, rows.length(), shared, rows.weight());
      longestRow = Math.max(longestRow, rows.length());
    }

    boolean isEmpty() {
      return out.length() == 0;
    }

    boolean hasReached(int bytes) {
      return out.length() >= bytes;
    }

    /** Returns the block, and starts another. */
    byte[] finish(int channel, int shard) {
      byte[] block = out.toArray();
      ByteBuffer.wrap(block).putShort((short) channel).putShort((short) shard).putInt(longestRow);
      out.truncate(0);
      longestRow = 0;
      return block;
    }
  }

  /** Reads blocks, each of which continues the one before, through a small window. */
  static final class ShuffleBlockCursor extends Cursor {
    static final int WINDOW = 16 << 10;

    /** More than the three numbers of a row can take. */
    private static final int NUMBERS = 24;

    private final Iterator<ShuffleBlock> blocks;
    private final Varints in = new Varints();
    private ShuffleBlock block;
    private int windowStart;
    private int windowSize;

    ShuffleBlockCursor(List<ShuffleBlock> blocks) {
      this.blocks = blocks.iterator();
      in.bytes = new byte[0];
    }

    @Override
    public boolean next() {
      boolean startsBlock = block == null || windowStart + in.position == block.size();
      if (startsBlock) {
        if (!blocks.hasNext()) {
          return false;
        }
        block = blocks.next();
        windowStart = ShuffleBlockWriter.HEADER;
        windowSize = 0;
        in.position = 0;
      }
      need(NUMBERS);
      int kept = in.readInt();
      int size = in.readInt();
      need(size + NUMBERS / 2);
      shared =
          startsBlock ? common(row, 0, length, in.bytes, in.position, in.position + size) : kept;
      extend(kept, in.bytes, in.position, size);
      in.position += size;
      weight = in.readSigned();
      return true;
    }

    /** Brings the next bytes into the window, or as many as the block has left. */
    private void need(int bytes) {
      if (in.position + bytes > windowSize && windowStart + windowSize < block.size()) {
        windowStart += in.position;
        windowSize = Math.min(block.size() - windowStart, Math.max(bytes, WINDOW));
        if (windowSize > in.bytes.length) {
          in.bytes = new byte[windowSize];
        }
        block.read(windowStart, in.bytes, 0, windowSize);
        in.position = 0;
      }
    }
  }
}
