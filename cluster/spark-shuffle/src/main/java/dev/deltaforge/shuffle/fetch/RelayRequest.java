package dev.deltaforge.shuffle.fetch;

import java.io.Serializable;
import java.util.List;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.ShuffleBlockBatchId;
import org.apache.spark.storage.ShuffleBlockId;

/**
 * A request that a relay fetch a block from its holder.
 *
 * <p>Spark's block server must answer at once, so a request has three steps. The asker uploads it
 * as a block of a reserved shuffle, polls a second block for its {@link Status}, and for a relayed
 * fetch fetches the result as a third.
 *
 * @param partitionBytes for a replica, the size of each partition; empty for a relayed fetch
 */
record RelayRequest(Peer holder, ShuffleBlockBatchId block, List<Long> partitionBytes)
    implements Serializable {
  private static final int SHUFFLE = Integer.MAX_VALUE;

  enum Step {
    ORDER,
    STATUS,
    RESULT;

    ShuffleBlockId block(long ticket) {
      return new ShuffleBlockId(SHUFFLE, ticket, ordinal());
    }
  }

  enum Status {
    SILENT,
    MOVING,
    DONE,
    FAILED
  }

  static boolean isStep(BlockId block) {
    return block instanceof ShuffleBlockId one && one.shuffleId() == SHUFFLE;
  }

  boolean isReplica() {
    return !partitionBytes.isEmpty();
  }
}
