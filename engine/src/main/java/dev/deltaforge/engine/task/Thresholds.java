package dev.deltaforge.engine.task;

import java.io.Serializable;

/**
 * The sizes at which the engine changes from one way of doing a thing to another. They decide what
 * a run costs, and never what it publishes.
 *
 * <p>Every real runner uses {@link #DEFAULT}. Tests set them low, so that a hundred records reach
 * the code that otherwise takes millions. They may differ from one run of a store to the next,
 * except for the {@link Layout}.
 */
public record Thresholds(
    Layout layout,
    Skew skew,
    TopK topK,
    Spills spills,
    Compaction compaction,
    Blobs blobs,
    FanOut fanOut,
    Lists lists,
    Narrow narrow)
    implements Serializable {

  public static final Thresholds DEFAULT =
      new Thresholds(
          Layout.DEFAULT,
          Skew.DEFAULT,
          TopK.DEFAULT,
          Spills.DEFAULT,
          Compaction.DEFAULT,
          Blobs.DEFAULT,
          FanOut.DEFAULT,
          Lists.DEFAULT,
          Narrow.DEFAULT);

  /**
   * The sizes that saved state depends on, which must stay the same until the next full run.
   *
   * @param joinBuckets the most buckets of a join's hot key, each of which has a copy of the small
   *     side
   * @param treeLeafValues the most values that a mergeable reducer merges without a saved node
   */
  public record Layout(int joinBuckets, int treeLeafValues) implements Serializable {
    public static final Layout DEFAULT = new Layout(256, 32);
  }

  /**
   * When a key counts as hot.
   *
   * @param hotRows the skew path pays only for a key that has this many rows, over all shards
   * @param leastShrinkage and only if a reducer shrinks its rows in each partition by this factor
   * @param toleratedSkew and only if it would add this fraction to a shard's fair share of all rows
   * @param sketchCells the most keys that a sender counts at once; a power of two
   * @param fewestSources a sender assumes that other shards have as many rows of a key as it has
   *     only if its own came from this many records or upstream keys, at most 127
   */
  public record Skew(
      long hotRows, long leastShrinkage, double toleratedSkew, int sketchCells, int fewestSources)
      implements Serializable {
    public static final Skew DEFAULT = new Skew(100_000, 20, 0.25, 1 << 12, 4);
  }

  /**
   * How much an ordered reducer keeps at hand beyond the values that its result shows.
   *
   * @param headSpares the fewest spare values in a key's head
   * @param filterSpares the fewest spare rows that a top-k pushdown sends
   * @param filterPrefixRows a key prefix with more rows than this is sent to the reducer whole
   */
  public record TopK(int headSpares, int filterSpares, long filterPrefixRows)
      implements Serializable {
    public static final TopK DEFAULT = new TopK(16, 32, 100_000);
  }

  /**
   * When rows leave a buffer. The rest follows from {@link TaskContext#memoryBytes}.
   *
   * @param heldRows how many of a record's rows wait for those of its old version to cancel them
   * @param heldBytes and how many bytes these may take
   * @param sortBufferBytes how much a task sorts before it sends, unless there are very many shards
   * @param blockBytes the size at which a block of sorted rows is sent, or may spill to disk
   * @param smallBlocks a task that receives more small blocks than this merges them in two passes
   * @param deferredWriteBytes the largest file whose write is deferred to the last stage
   * @param smallRunBytes writes are deferred only in a run that maps at most this much for each
   *     shard, because deferring them keeps all else that a stage sent on disk until the run ends
   */
  public record Spills(
      int heldRows,
      int heldBytes,
      long sortBufferBytes,
      int blockBytes,
      int smallBlocks,
      int deferredWriteBytes,
      long smallRunBytes)
      implements Serializable {
    public static final Spills DEFAULT =
        new Spills(1 << 13, 256 << 10, 24 << 20, 1 << 20, 2048, 2 << 20, 4 << 20);

    /** A run that maps more than this for each shard writes its tables to files of their own. */
    public long ownTableFileBytes() {
      return smallRunBytes / 4;
    }

    /**
     * A larger batch is assumed to have changed entirely, because a run that starts again after a
     * wrong forecast reads its batches twice.
     */
    public long forecastBatchBytes() {
      return 32 * smallRunBytes;
    }
  }

  /**
   * When consecutive rows with one key prefix are sent as a list.
   *
   * @param sampleRows a sender decides by this many rows
   * @param fewestRows it sends lists whole if they have this many rows on average
   * @param mostRepeats and if at most this share of the rows repeat a key, and so could be combined
   * @param listBytes a list of this size takes no more rows
   * @param sortBytes the receiver spills beyond this many bytes of one prefix
   */
  public record Lists(
      int sampleRows, int fewestRows, double mostRepeats, int listBytes, long sortBytes)
      implements Serializable {
    public static final Lists DEFAULT = new Lists(1 << 13, 6, 0.6, 16 << 10, 24 << 20);
  }

  /**
   * When narrow rows take shorter paths.
   *
   * @param bulkRecordBytes an empty input is loaded in bulk if its lines are smaller than this on
   *     average. Larger ones gain little, and all versions of a key would be shuffled
   * @param hashedKeys a sender adds up the rows of this many keys in a hash table; a power of two
   */
  public record Narrow(int bulkRecordBytes, int hashedKeys) implements Serializable {
    public static final Narrow DEFAULT = new Narrow(512, 1 << 12);
  }

  /**
   * When segments are cut and compacted.
   *
   * @param segmentBytes a segment of this size ends with its partition, so that no compaction is
   *     huge
   * @param fanIn fewer segments than this are not worth a compaction
   * @param overdueDepth this many overlapping segments are compacted even though a batch has to
   *     wait
   * @param roundBytes how much a round compacts in each shard, which is lost if a run starts
   * @param jobBytes a compaction of this size takes in no more neighbours, so that tasks stay short
   * @param maxSpaceAmplification all the segments over a partition are compacted once this many
   *     bytes would cancel for each one left
   * @param idleDeadShare files are rewritten while no batch waits if their dead bytes exceed this
   *     share of the live ones
   * @param overdueDeadShare and beyond this share even though a batch has to wait
   */
  public record Compaction(
      long segmentBytes,
      int fanIn,
      int overdueDepth,
      long roundBytes,
      long jobBytes,
      double maxSpaceAmplification,
      double idleDeadShare,
      double overdueDeadShare)
      implements Serializable {
    public static final Compaction DEFAULT =
        new Compaction(16 << 20, 6, 20, 32 << 20, 32 << 20, 0.7, 0.1, 0.5);

    /** Segments are thin if together they have less than this share of a full one a partition. */
    private static final int THIN_SHARE = 128;

    /**
     * Returns the fan-in for segments that have so many bytes for each partition. Thin ones add few
     * blocks to the lookups in a thick one, so twice as many may wait (journal/two-jvms.md).
     */
    public int fanInFor(double bytes, double bytesOfHeaviest) {
      double thin = (double) segmentBytes / THIN_SHARE;
      return bytes < thin && thin <= bytesOfHeaviest ? 2 * fanIn : fanIn;
    }
  }

  /**
   * When a record's body goes to a blob file, and when such files are rewritten.
   *
   * @param leastBytes a smaller body stays inline, where it is compressed with its neighbours
   * @param sampleBytes a dictionary is trained on this many bytes, once an input brings that at one
   *     time
   * @param fanIn fewer small files over a partition are not worth joining; at least 2
   * @param idleLiveShare a file is emptied while no batch waits if less of it than this is live
   * @param overdueLiveShare and below this share even though a batch has to wait
   */
  public record Blobs(
      int leastBytes,
      int sampleBytes,
      int fanIn,
      double idleLiveShare,
      double overdueLiveShare,
      Differences differences)
      implements Serializable {
    public static final Blobs DEFAULT =
        new Blobs(1 << 10, 1 << 20, 32, 0.5, 0.33, Differences.DEFAULT);

    /** The maps read a batch's records where they lie if these are this large on average. */
    public long inPlaceBytes() {
      return 16L * leastBytes;
    }
  }

  /**
   * When an incremental run starts again because its change fans out.
   *
   * @param sampleRows a task handles this many rows before it estimates those of its stage
   * @param rowBytes handling a row costs about as much as mapping this many bytes of input
   * @param deviations the estimate is lowered by this many standard deviations
   * @param leastGain the work that is left must be this many times the work that is repeated
   */
  public record FanOut(long sampleRows, int rowBytes, double deviations, double leastGain)
      implements Serializable {
    public static final FanOut DEFAULT = new FanOut(1 << 14, 16, 2, 4);
  }

  /**
   * When a body is kept as a difference from an earlier one of its key, its base.
   *
   * @param leastBaseBytes a smaller base is not worth a read
   * @param mostShare the largest difference, as a share of what the base takes on disk. It lies in
   *     the record's row, so unlike a body it is written again by every compaction
   */
  public record Differences(int leastBaseBytes, double mostShare) implements Serializable {
    public static final Differences DEFAULT = new Differences(4 << 10, 0.125);

    /** Beside the new body, a task holds its base and an index of that. */
    private static final int MOST_BODY_BYTES = 4 << 20;

    /** A compaction holds a row of each segment. */
    private static final int MOST_BYTES = 64 << 10;

    /** Returns how large a difference may be, or 0 if the new body is to be kept whole. */
    public int mostBytes(int baseBytes, int baseBytesOnDisk, int bodyBytes) {
      // A body that has lost half of its bytes must not keep them on disk.
      boolean suits =
          leastBaseBytes <= baseBytes
              && baseBytes <= 2L * bodyBytes
              && Math.max(baseBytes, bodyBytes) <= MOST_BODY_BYTES;
      return suits ? (int) Math.min(MOST_BYTES, mostShare * baseBytesOnDisk) : 0;
    }
  }
}
