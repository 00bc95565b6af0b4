package dev.deltaforge.engine.shuffle;

import dev.deltaforge.engine.shuffle.Channel.ChannelInput;
import dev.deltaforge.engine.shuffle.ShuffleBlockFormat.ShuffleBlockCursor;
import dev.deltaforge.engine.shuffle.ShuffleBlockFormat.ShuffleBlockWriter;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.MergingCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Merges the blocks that a task was sent into one sorted Z-set for each channel. */
public final class ShuffleReader {
  /**
   * A thousand senders leave a shard many thousands of small blocks, and one merge of them all
   * would miss the processor's cache at every row. Two narrow merges cost less.
   */
  private static final int SMALL_BLOCKS_AT_ONCE = 256;

  private static final int SMALL_BLOCK_BYTES = 64 << 10;

  /** Is added to a channel's number in the blocks that hold its lists. */
  static final int LISTS = 1 << 15;

  private final Map<Integer, Deque<SortedRun>> sortedRuns = new HashMap<>();
  private final long budget;
  private final Spool spool;
  private final Thresholds.Spills spills;
  private final int shard;

  /** One sorted run, as in an external sort, and the length of its longest row. */
  private record SortedRun(SpooledRows rows, int longestRow, boolean isSmall) {
    long memoryToRead() {
      return ShuffleBlockCursor.WINDOW + 2L * longestRow;
    }
  }

  public ShuffleReader(
      List<ShuffleBlock> blocks,
      int shard,
      long memoryBytes,
      Spool spool,
      Thresholds.Spills spills) {
    this.spills = spills;
    this.budget = memoryBytes / 3;
    this.spool = spool;
    this.shard = shard;
    blocks.forEach(this::add);
  }

  /** Returns whether a channel has rows. */
  public boolean has(int channel) {
    return sortedRuns.containsKey(channel) || sortedRuns.containsKey(channel + LISTS);
  }

  /** Returns a channel's rows, once, after they have passed through {@code readAhead}. */
  public ChannelInput open(
      int number,
      Optional<Channel.ListKey> key,
      Thresholds.Lists thresholds,
      UnaryOperator<Cursor> readAhead) {
    if (!sortedRuns.containsKey(number + LISTS)) {
      return new ChannelInput(readAhead.apply(open(number)), key);
    }
    // Three merges go on at once: of single rows, of lists, and of a prefix's overflow.
    long share = budget / 3;
    Cursor unpacked =
        new ListUnpacker(
            open(number + LISTS, share),
            key.orElseThrow().prefix(),
            Math.min(thresholds.sortBytes(), budget / 8),
            overflow(share));
    Cursor all =
        sortedRuns.containsKey(number)
            ? MergingCursor.of(List.of(open(number, share), unpacked))
            : unpacked;
    return new ChannelInput(readAhead.apply(all), key);
  }

  Cursor open(int channel) {
    return open(channel, budget);
  }

  private Cursor open(int channel, long memoryBytes) {
    return sum(narrow(sortedRuns.getOrDefault(channel, new ArrayDeque<>()), memoryBytes));
  }

  /** Returns an overflow whose runs are read within so much memory, however many they are. */
  ListUnpacker.Overflow overflow(long memoryBytes) {
    Deque<SortedRun> runs = new ArrayDeque<>();
    return new ListUnpacker.Overflow() {
      @Override
      public void add(Cursor rows) {
        runs.add(spooled(rows));
      }

      @Override
      public Cursor drain() {
        return sum(narrow(runs, memoryBytes));
      }
    };
  }

  /** Merges sorted runs into fewer, until all can be read at once within so much memory. */
  private List<SortedRun> narrow(Deque<SortedRun> waiting, long memoryBytes) {
    Deque<SortedRun> small = new ArrayDeque<>(waiting.stream().filter(SortedRun::isSmall).toList());
    if (small.size() > spills.smallBlocks()) {
      waiting.removeIf(SortedRun::isSmall);
      while (!small.isEmpty()) {
        waiting.add(spooled(sum(take(small, SMALL_BLOCKS_AT_ONCE, memoryBytes))));
      }
    }
    List<SortedRun> taken = take(waiting, Integer.MAX_VALUE, memoryBytes);
    while (!waiting.isEmpty()) {
      waiting.add(spooled(sum(taken)));
      taken = take(waiting, Integer.MAX_VALUE, memoryBytes);
    }
    return taken;
  }

  int shard() {
    return shard;
  }

  /** Takes a block that the task has made for itself. */
  void keep(byte[] block) {
    add(spool.add(block));
  }

  /**
   * Takes up to {@code most} sorted runs: as many as can be read at once, but at least two if there
   * are two.
   */
  private static List<SortedRun> take(Deque<SortedRun> from, int most, long memoryBytes) {
    List<SortedRun> taken = new ArrayList<>();
    long memory = 0;
    while (!from.isEmpty() && taken.size() < most && (memory < memoryBytes || taken.size() < 2)) {
      memory += from.element().memoryToRead();
      taken.add(from.remove());
    }
    return taken;
  }

  private SortedRun spooled(Cursor rows) {
    SpooledRows copy = SpooledRows.spilled(rows, spool, spills.blockBytes());
    return new SortedRun(copy, copy.longestRow(), false);
  }

  private static MergingCursor sum(List<SortedRun> parts) {
    return MergingCursor.of(parts.stream().map(part -> part.rows().cursor()).toList());
  }

  private void add(ShuffleBlock block) {
    ShuffleBlockWriter.Header header = ShuffleBlockWriter.Header.of(block);
    if (header.shard() != shard) {
      throw new DeltaForgeException(
          ErrorCode.AUDIT_FAILED,
          "Shard %d was given a block for shard %d. Nothing was published."
              .formatted(shard, header.shard()));
    }
    sortedRuns
        .computeIfAbsent(header.channel(), channel -> new ArrayDeque<>())
        .add(
            new SortedRun(
                new SpooledRows(List.of(block)),
                header.longestRow(),
                block.size() < SMALL_BLOCK_BYTES));
  }
}
