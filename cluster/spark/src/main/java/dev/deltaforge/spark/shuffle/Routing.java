package dev.deltaforge.spark.shuffle;

import java.io.Serializable;
import java.util.BitSet;
import java.util.List;

/**
 * The threshold that decides whether output takes one hop or two.
 *
 * @param directPeers the most senders that the average shard fetches small pieces from directly
 */
public record Routing(int directPeers) implements Serializable {

  /** A piece this big takes longer to pass on than to ask for. */
  private static final long BIG_PIECE_BYTES = 64 << 10;

  /** Returns whether a stage has enough tasks for any of them to choose two hops. */
  public boolean allowsTwoHops(int tasks) {
    return tasks > directPeers;
  }

  /**
   * Returns which of one task's destinations should take two hops, if the other tasks send as it
   * does.
   */
  public BitSet twoHops(List<Traffic> destinations, int tasks, int shards) {
    BitSet chosen = new BitSet();
    for (int destination = 0; destination < destinations.size(); destination++) {
      Traffic sent = destinations.get(destination);
      chosen.set(
          destination,
          ShuffleLayout.isRemote(destination)
              && (long) sent.shards() * tasks > (long) directPeers * shards
              && sent.bytes() < sent.shards() * BIG_PIECE_BYTES);
    }
    return chosen;
  }
}
