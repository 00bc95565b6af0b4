package dev.deltaforge.engine.shuffle;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.shuffle.Channel.ChannelOutput;
import dev.deltaforge.engine.shuffle.Channel.Kind;
import dev.deltaforge.engine.shuffle.ShuffleBlockFormat.ShuffleBlockWriter;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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

  /** Has null for a channel that takes no lists. */
  private final Lists[] lists;

  private final RowSorter sorter = new RowSorter();
  private final ShuffleBlockWriter block = new ShuffleBlockWriter();
  private final Map<Integer, ChannelOutput> sent = new HashMap<>();
  private long bufferedBytes;

  /** The lists for one channel. The audit counts their rows, and so covers their unpacking too. */
  private static final class Lists {
    final ListSampler sampler;
    final SortBuffer buffer;
    private final Optional<Channel.ListKey> key;
    private ChannelDigest digest;
    private long grossWeight;

    Lists(Channel.ListKey key, ListSampler sampler, SortBuffer buffer) {
      this.key = Optional.of(key);
      digest = new ChannelDigest(this.key);
      this.sampler = sampler;
      this.buffer = buffer;
    }

    int add(RowList list) {
      digest.add(list);
      grossWeight = Weights.plus(grossWeight, Weights.times(list.count(), Math.abs(list.weight())));
      return buffer.add(list.bytes(), list.length(), list.weight());
    }

    ChannelOutput takeOutput(BitSet reached) {
      var taken = new ChannelOutput(digest.digest(), grossWeight, reached);
      digest = new ChannelDigest(key);
      grossWeight = 0;
      return taken;
    }
  }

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
    this.lists = new Lists[channels.size()];
  }

  /** Adds the rows of a routed list. If that travels whole, its receiver sorts them. */
  public void add(RowList list) {
    int channel = list.via();
    if (buffers[channel] == null) {
      open(channel);
    }
    if (lists[channel] != null && lists[channel].sampler.travelsWhole(list)) {
      bufferedBytes += lists[channel].add(list);
      flushIfFull();
      return;
    }
    for (list.rewind(); list.next(); ) {
      RowWriter row = list.row();
      add(channel, row.bytes(), row.length(), list.weight());
    }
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
    } else {
      bufferedBytes += buffers[channel].add(row, length, weight);
    }
    flushIfFull();
  }

  private void flushIfFull() {
    if (bufferedBytes > budget) {
      TaskMonitor.current().flush(this::flush);
    }
  }

  private void open(int channel) {
    buffers[channel] = new SortBuffer(shards.partitions());
    tables[channel] = channels.get(channel).newHashAggregate(hashedKeys).orElse(null);
    Channel.ListKey key = channels.get(channel).listKey().orElse(null);
    if (key != null && channels.get(channel).kindFrom(stage) == Kind.SHUFFLE) {
      lists[channel] =
          new Lists(
              key,
              new ListSampler(key.whole(), listThresholds),
              new SortBuffer(shards.partitions()));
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
    for (int channel = 0; channel < buffers.length; channel++) {
      SortBuffer whole = lists[channel] == null ? null : lists[channel].buffer;
      for (SortBuffer buffer : new SortBuffer[] {buffers[channel], whole}) {
        added += buffer == null ? 0 : buffer.weightAdded();
        drained += buffer == null ? 0 : buffer.weightDrained();
      }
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
    if (lists[channel] != null) {
      Cursor sorted = lists[channel].buffer.drain(sorter);
      BitSet reached = send(channel, channel + ShuffleReader.LISTS, sorted, false).shards();
      sent.merge(channel, lists[channel].takeOutput(reached), ChannelOutput::plus);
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
    ChannelDigest digest = new ChannelDigest(channels.get(channel).listKey());
    boolean areLists = label != channel;
    BitSet reached = new BitSet();
    long grossWeight = 0;
    for (boolean more = rows.next(); more; ) {
      int shard = shards.of(Partitions.of(rows.row()));
      int last = shards.last(shard);
      do {
        block.add(rows);
        if (!areLists) {
          digest.add(rows);
        }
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
