package dev.deltaforge.engine.shuffle;

import dev.deltaforge.engine.shuffle.ShuffleBlockFormat.ShuffleBlockCursor;
import dev.deltaforge.engine.shuffle.ShuffleBlockFormat.ShuffleBlockWriter;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.zset.Cursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A copy of a cursor's rows, however many, that can be read again and again. */
public final class SpooledRows {
  private final List<ShuffleBlock> blocks;

  SpooledRows(List<ShuffleBlock> blocks) {
    this.blocks = blocks;
  }

  /**
   * Copies the rest of {@code rows}. Only whole blocks go to the spool, so a few rows are cheap.
   */
  public static SpooledRows of(Cursor rows, Spool spool, int blockBytes) {
    return copy(rows, spool, blockBytes, ShuffleBlock::of);
  }

  /** As {@link #of}, for one of many copies, none of which may keep a block outside the spool. */
  static SpooledRows spilled(Cursor rows, Spool spool, int blockBytes) {
    return copy(rows, spool, blockBytes, spool::add);
  }

  private static SpooledRows copy(
      Cursor rows, Spool spool, int blockBytes, Function<byte[], ShuffleBlock> keepLast) {
    List<ShuffleBlock> blocks = new ArrayList<>();
    ShuffleBlockWriter writer = new ShuffleBlockWriter();
    while (rows.next()) {
      writer.add(rows);
      if (writer.hasReached(blockBytes)) {
        blocks.add(spool.add(writer.finish(0, 0)));
      }
    }
    if (!writer.isEmpty()) {
      blocks.add(keepLast.apply(writer.finish(0, 0)));
    }
    return new SpooledRows(blocks);
  }

  int longestRow() {
    return blocks.stream()
        .mapToInt(it -> ShuffleBlockWriter.Header.of(it).longestRow())
        .max()
        .orElse(0);
  }

  public Cursor cursor() {
    return new ShuffleBlockCursor(blocks);
  }
}
