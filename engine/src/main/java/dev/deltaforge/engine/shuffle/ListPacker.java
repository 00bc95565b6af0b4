package dev.deltaforge.engine.shuffle;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Varints;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.ObjLongConsumer;

/**
 * Packs consecutive rows of one channel that share a key prefix and a weight into a <em>list</em>,
 * which is sorted, sent and merged as one row. {@code (a.com, cat)} and {@code (a.com, dog)} become
 * {@code (a.com, [cat, dog])}. Each suffix in a list follows its length.
 *
 * <p>Rows in lists are not combined before they are sent. So from time to time the packer lets a
 * sample pass as it is, and goes on packing only if that has long runs and few repeated keys.
 */
final class ListPacker {
  /** After a sample, this many times as many rows follow its verdict. */
  private static final int ROWS_PER_SAMPLED = 31;

  private final Channel.ListKey key;
  private final Thresholds.Lists thresholds;
  private final ObjLongConsumer<RowWriter> lists;
  private final RowReader in = new RowReader();
  private final int[] recentKeys;

  /** The latest prefix, and the suffixes that wait behind it. */
  private final RowWriter list = new RowWriter();

  private int prefixEnd;
  private long listWeight;
  private Digest.Sum digest = new Digest.Sum();
  private long grossWeight;
  private boolean packs;
  private long rowsUntilSample;
  private int sampledRows;
  private int sampledRuns;
  private int sampledRepeats;

  ListPacker(Channel.ListKey key, Thresholds.Lists thresholds, ObjLongConsumer<RowWriter> lists) {
    this.key = key;
    this.thresholds = thresholds;
    this.lists = lists;
    this.recentKeys = new int[Integer.highestOneBit(thresholds.sampleRows())];
  }

  /** Takes a routed row, or returns false if the caller is to send it as it is. */
  boolean offer(byte[] row, int length, long weight) {
    if (rowsUntilSample == 0) {
      sample(row, length, weight);
      return false;
    }
    rowsUntilSample--;
    if (packs) {
      digest.add(row, length, weight);
      grossWeight = Weights.plus(grossWeight, Math.abs(weight));
      if (!continuesRun(row, length, weight) || list.length() >= thresholds.listBytes()) {
        beginRun(row, weight);
      }
      Varints.write(list, length - prefixEnd);
      list.writeBytes(row, prefixEnd, length);
    }
    return packs;
  }

  /** Passes on the open list, if it has any row. */
  void flush() {
    if (list.length() > prefixEnd) {
      lists.accept(list, listWeight);
      list.truncate(prefixEnd);
    }
  }

  /**
   * Returns what the audit must know of the rows taken since the last call. The digest is of the
   * rows as they were offered, so it covers their packing, sorting and unpacking.
   *
   * @param shards those that their lists went to
   */
  Channel.ChannelOutput takeOutput(BitSet shards) {
    var taken = new Channel.ChannelOutput(digest.digest(), grossWeight, shards);
    digest = new Digest.Sum();
    grossWeight = 0;
    return taken;
  }

  private void sample(byte[] row, int length, long weight) {
    if (!continuesRun(row, length, weight)) {
      beginRun(row, weight);
      sampledRuns++;
    }
    long hash = Partitions.hash(row, endOf(key.whole(), row));
    int slot = (int) (hash >>> Integer.SIZE) & recentKeys.length - 1;
    sampledRepeats += recentKeys[slot] == (int) hash ? 1 : 0;
    recentKeys[slot] = (int) hash;
    if (++sampledRows == thresholds.sampleRows()) {
      packs =
          sampledRows >= sampledRuns * thresholds.fewestRows()
              && sampledRepeats <= sampledRows * thresholds.mostRepeats();
      rowsUntilSample = (long) ROWS_PER_SAMPLED * sampledRows;
      sampledRows = 0;
      sampledRuns = 0;
      sampledRepeats = 0;
    }
  }

  /** No encoded value starts with another, so equal bytes are an equal prefix. */
  private boolean continuesRun(byte[] row, int length, long weight) {
    return weight == listWeight
        && 0 < prefixEnd
        && prefixEnd <= length
        && Arrays.equals(list.bytes(), 0, prefixEnd, row, 0, prefixEnd);
  }

  private void beginRun(byte[] row, long weight) {
    flush();
    prefixEnd = endOf(key.prefix(), row);
    list.truncate(0).writeBytes(row, 0, prefixEnd);
    listWeight = weight;
  }

  private int endOf(Shape fields, byte[] row) {
    fields.skip(in.reset(row, Partitions.PREFIX));
    return in.position();
  }
}
