package dev.deltaforge.engine.shuffle;

import dev.deltaforge.engine.shuffle.Channel.ChannelOutput;
import dev.deltaforge.engine.shuffle.Channel.Kind;
import dev.deltaforge.engine.shuffle.ShuffleBlockFormat.ShuffleBlockWriter;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Partitions;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes the rows that a task makes, and sends them sorted whenever its memory is full. Those for a
 * step that the task can run itself go straight to its own {@link ShuffleReader}.
 */
public final class ShuffleWriter {
  /**
   * A larger buffer than the usual one misses the processor's caches more than it saves in merging.
   * But beyond this many shards it grows with them, so that the blocks that it is cut into do not
   * get small.
   */
  private static final int SHARDS_OF_USUAL_BUFFER = 48;

  private final TaskContext context;
  private final List<? extends Channel> channels;
  private final Shards shards;
  private final int stage;
  private final ShuffleReader reader;
  private final long budget;
  private final int blockBytes;
  private final int hashedKeys;
  private final Thresholds.Lists listThresholds;
  private final SortBuffer[] buffers;

  /** Has null for a channel without one. */
  private final Channel.HashAggregate[] tables;

  // Both have null for a channel that takes no lists.
  private final ListPacker[] packers;
  private final SortBuffer[] lists;

  private final RowSorter sorter = new RowSorter();
  private final ShuffleBlockWriter block = new ShuffleBlockWriter();
  private final Map<Integer, ChannelOutput> sent = new HashMap<>();
  private long bufferedBytes;
  private boolean packsLists;

  public ShuffleWriter(
      TaskContext context,
      List<? extends Channel> channels,
      Shards shards,
      int stage,
      ShuffleReader reader,
      Thresholds thresholds) {
    Thresholds.Spills spills = thresholds.spills();
    this.listThresholds = thresholds.lists();
    this.context = context;
    this.stage = stage;
    this.reader = reader;
    this.channels = channels;
    this.shards = shards;
    this.blockBytes = spills.blockBytes();
    this.hashedKeys = thresholds.narrow().hashedKeys();
    long usual = spills.sortBufferBytes();
    this.budget =
        Math.min(
            Math.max(usual, usual / SHARDS_OF_USUAL_BUFFER * shards.count()),
            context.memoryBytes() / 4);
    this.buffers = new SortBuffer[channels.size()];
    this.tables = new Channel.HashAggregate[channels.size()];
    this.packers = new ListPacker[channels.size()];
    this.lists = new SortBuffer[channels.size()];
  }

  /** Says whether the rows to come may travel in lists, which leaves their sorting to receivers. */
  public void allowLists(boolean allowed) {
    packsLists = allowed;
  }

  /** Adds a row that is routed to its partition. */
  public void add(int channel, byte[] row, int length, long weight) {
    if (buffers[channel] == null) {
      open(channel);
    }
    Channel.HashAggregate table = tables[channel];
    long held = table == null ? 0 : table.bytes();
    if (table != null && table.offer(row, length, weight)) {
      bufferedBytes += table.bytes() - held;
    } else if (packers[channel] == null
        || !packsLists
        || !packers[channel].offer(row, length, weight)) {
      bufferedBytes += buffers[channel].add(row, length, weight);
    }
    if (bufferedBytes > budget) {
      TaskMonitor.current().flush(this::flush);
    }
  }

  private void open(int channel) {
    buffers[channel] = new SortBuffer(shards.partitions());
    tables[channel] = channels.get(channel).newHashAggregate(hashedKeys).orElse(null);
    Channel.ListKey key = channels.get(channel).listKey().orElse(null);
    if (key != null && channels.get(channel).kindFrom(stage) == Kind.SHUFFLE) {
      SortBuffer buffer = new SortBuffer(shards.partitions());
      lists[channel] = buffer;
      packers[channel] =
          new ListPacker(
              key,
              listThresholds,
              (list, weight) -> bufferedBytes += buffer.add(list.bytes(), list.length(), weight));
    }
  }

  /** Sends what is left, and returns what went into each channel. */
  public Map<Integer, ChannelOutput> finish() {
    flush();
    return sent;
  }

  /** Returns the share of all rows that no other row cancelled, right after a {@link #flush()}. */
  public double survivingShare() {
    double added = 0;
    double drained = 0;
    for (SortBuffer buffer : buffers) {
      added += buffer == null ? 0 : buffer.weightAdded();
      drained += buffer == null ? 0 : buffer.weightDrained();
    }
    return added == 0 ? 1 : drained / added;
  }

  /** Sends what it holds for one channel. */
  public void flush(int channel) {
    SortBuffer rows = buffers[channel];
    if (tables[channel] != null) {
      tables[channel].drain(rows::addCombined);
    }
    if (rows != null) {
      Cursor combined = channels.get(channel).combine(rows.drain(sorter));
      sent.merge(
          channel, send(channel, channel, combined, stays(channel, rows)), ChannelOutput::plus);
    }
    if (packers[channel] != null) {
      packers[channel].flush();
      Cursor sorted = lists[channel].drain(sorter);
      BitSet reached = send(channel, channel + ShuffleReader.LISTS, sorted, false).shards();
      sent.merge(channel, packers[channel].takeOutput(reached), ChannelOutput::plus);
    }
  }

  /** Sends all that it holds. */
  public void flush() {
    for (int channel = 0; channel < buffers.length; channel++) {
      flush(channel);
    }
    bufferedBytes = 0;
  }

  /** Returns whether this task runs the channel's step on the buffer's rows itself. */
  private boolean stays(int channel, SortBuffer buffer) {
    Kind kind = channels.get(channel).kindFrom(stage);
    boolean stays =
        kind != Kind.SHUFFLE
            && buffer.isWithin(shards.first(reader.shard()), shards.last(reader.shard()));
    if (kind == Kind.SAME_SHARD && !stays) {
      throw new DeltaForgeException(
          ErrorCode.NON_DETERMINISTIC,
          """
          A key of the job's changed as it was read back and written again. Nothing was published, \
          and the batches stay pending. A record's constructor must leave its own values as they are.""");
    }
    return stays;
  }

  /** Cuts sorted rows into blocks for their shards, and takes the audit's digest. */
  private ChannelOutput send(int channel, int label, Cursor rows, boolean stays) {
    Digest.Sum digest = new Digest.Sum();
    BitSet reached = new BitSet();
    long grossWeight = 0;
    for (boolean more = rows.next(); more; ) {
      int shard = shards.of(Partitions.of(rows.row()));
      int last = shards.last(shard);
      do {
        block.add(rows);
        digest.add(rows.row(), rows.length(), rows.weight());
        grossWeight = Weights.plus(grossWeight, Math.abs(rows.weight()));
        more = rows.next();
      } while (more && Partitions.of(rows.row()) <= last && !block.hasReached(blockBytes));
      if (stays) {
        reader.keep(block.finish(label, shard));
      } else {
        context.send(channels.get(channel).stage(), shard, block.finish(label, shard));
        reached.set(shard);
      }
    }
    return new ChannelOutput(digest.digest(), grossWeight, reached);
  }
}
