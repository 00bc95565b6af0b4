package dev.deltaforge.engine.exchange;

import dev.deltaforge.engine.task.Block;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.Merge;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Merges the blocks that a task was sent into one sorted sum for each channel. */
public final class Inbox {
  private final Map<Integer, Deque<Stretch>> stretches = new HashMap<>();
  private final long budget;
  private final Spool spool;
  private final int lane;

  /** Sorted rows, and the length of the longest. */
  private record Stretch(SpooledRows rows, int longestRow) {
    long memoryToRead() {
      return BlockCursor.WINDOW + 2L * longestRow;
    }
  }

  public Inbox(List<Block> blocks, int lane, long memoryBytes, Spool spool) {
    this.budget = memoryBytes / 3;
    this.spool = spool;
    this.lane = lane;
    blocks.forEach(this::add);
  }

  /** Returns whether a channel has rows. */
  public boolean has(int channel) {
    return stretches.containsKey(channel);
  }

  /**
   * Returns a channel's rows, once. Stretches too many to read at once are first merged into fewer.
   */
  public Received open(int channel) {
    Deque<Stretch> waiting = stretches.getOrDefault(channel, new ArrayDeque<>());
    while (true) {
      List<Cursor> cursors = new ArrayList<>();
      int longestRow = 0;
      for (long memory = 0; !waiting.isEmpty() && (memory < budget || cursors.size() < 2); ) {
        Stretch stretch = waiting.remove();
        cursors.add(stretch.rows().cursor());
        longestRow = Math.max(longestRow, stretch.longestRow());
        memory += stretch.memoryToRead();
      }
      Merge sum = Merge.of(cursors);
      if (waiting.isEmpty()) {
        return new Received(sum);
      }
      waiting.add(new Stretch(SpooledRows.of(sum, spool), longestRow));
    }
  }

  int lane() {
    return lane;
  }

  /** Takes a block that the task has made for itself. */
  void keep(byte[] block) {
    add(spool.add(block));
  }

  private void add(Block block) {
    BlockWriter.Header header = BlockWriter.Header.of(block);
    if (header.lane() != lane) {
      throw new DeltaForgeException(
          ErrorCode.AUDIT_FAILED,
          "Lane %d was given a block for lane %d. Nothing was published."
              .formatted(lane, header.lane()));
    }
    stretches
        .computeIfAbsent(header.channel(), channel -> new ArrayDeque<>())
        .add(new Stretch(new SpooledRows(List.of(block)), header.longestRow()));
  }
}
