package dev.deltaforge.engine.shuffle;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Digest;
import java.io.Serializable;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.ObjLongConsumer;

/** The shuffle's input to one step, which any number of tasks may send rows to. */
public interface Channel {
  /** Returns the stage in which the step runs. */
  int stage();

  /** Returns how the rows that a stage's task makes get to the step. */
  Kind kindFrom(int sendingStage);

  /**
   * Returns rows, still sorted, that mean the same to the step as {@code rows} and may be fewer.
   */
  Cursor combine(Cursor rows);

  /** Returns the key of its rows, if they may travel in lists. */
  Optional<ListKey> listKey();

  /** The leading fields that the rows of a list share, and those by which rows can be combined. */
  record ListKey(Shape prefix, Shape whole) {}

  /** Returns a table for one sender, if rows can be combined before they are sorted. */
  Optional<HashAggregate> newHashAggregate(int mostKeys);

  /** Combines the rows of some keys as they come. */
  interface HashAggregate {
    /** Returns whether it has taken the row. */
    boolean offer(byte[] row, int length, long weight);

    /** Returns about how much heap its entries take. */
    long bytes();

    /** Empties it. Each row comes with the number that it replaces, and is empty if they cancel. */
    void drain(ObjLongConsumer<RowWriter> rows);
  }

  /** How rows get from a task to a step. */
  enum Kind {
    /** As blocks, to a later stage. */
    SHUFFLE,
    /** The task runs the step itself if all the rows are for its own shard, and else sends them. */
    EITHER,
    /** The task runs the step itself. The rows have their sender's keys, and so its shard. */
    SAME_SHARD
  }

  /**
   * What went into one channel, and the shards that it went to.
   *
   * @param grossWeight the sum of the weights without their signs. As it fits a long, so does any
   *     sum that a receiver makes
   */
  record ChannelOutput(Digest digest, long grossWeight, BitSet shards) implements Serializable {
    public static final ChannelOutput NOTHING = new ChannelOutput(Digest.EMPTY, 0, new BitSet());

    public ChannelOutput plus(ChannelOutput other) {
      BitSet both = (BitSet) shards.clone();
      both.or(other.shards);
      return new ChannelOutput(
          digest.plus(other.digest), Weights.plus(grossWeight, other.grossWeight), both);
    }
  }

  /** A channel's rows, with a digest of those that the step has really taken. */
  final class ChannelInput extends Cursor {
    private final Cursor rows;
    private final ChannelDigest digest;
    private long count;

    public ChannelInput(Cursor rows) {
      this(rows, Optional.empty());
    }

    ChannelInput(Cursor rows, Optional<ListKey> key) {
      this.rows = rows;
      digest = new ChannelDigest(key);
    }

    @Override
    public boolean next() {
      if (!rows.next()) {
        return false;
      }
      standOn(rows);
      digest.add(rows);
      count++;
      return true;
    }

    public Digest digest() {
      return digest.digest();
    }

    public long count() {
      return count;
    }
  }
}
