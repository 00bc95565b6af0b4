package dev.deltaforge.spark.shuffle;

import java.util.List;

/**
 * Maps a stage's output to the partitions of its Spark shuffle.
 *
 * <p>A task has two <i>destinations</i> for each stage that it sends to. The remote one takes the
 * blocks for other shards. The local one takes the blocks for the task's own shard, which should
 * cross no network however the others travel.
 *
 * <p>Each destination has a range of Spark partitions, one for each shard, and a bundle lies in the
 * partition of the shard that receives it. A remote destination has a second range, for senders
 * that choose two hops. There a bundle lies in the partition of the shard that will relay it.
 */
record ShuffleLayout(List<Integer> stages, int shards) {
  private static final int DESTINATIONS_PER_STAGE = 2;
  private static final int RANGES_PER_STAGE = 3;

  int destinations() {
    return DESTINATIONS_PER_STAGE * stages.size();
  }

  int partitions() {
    return RANGES_PER_STAGE * stages.size() * shards;
  }

  int stageOf(int destination) {
    return stages.get(destination / DESTINATIONS_PER_STAGE);
  }

  static boolean isRemote(int destination) {
    return destination % DESTINATIONS_PER_STAGE == 0;
  }

  int destination(int fromShard, int stage, int shard) {
    int index = stages.indexOf(stage);
    if (index < 0 || shard < 0 || shard >= shards) {
      throw new IllegalArgumentException(
          "This task may not send to shard %d of stage %d.".formatted(shard, stage));
    }
    return DESTINATIONS_PER_STAGE * index + (shard == fromShard ? 1 : 0);
  }

  /** Returns the partition of shard 0 in one of a destination's ranges. */
  int offset(int destination, boolean takesTwoHops) {
    int range = isRemote(destination) ? (takesTwoHops ? 1 : 0) : 2;
    return (destination / DESTINATIONS_PER_STAGE * RANGES_PER_STAGE + range) * shards;
  }

  /**
   * Returns the shard that passes on what one shard sends to another. The n shards are cut into
   * about √n groups of neighbours, and each member of a group serves all of it for a share of the
   * senders.
   */
  int relayFor(int fromShard, int shard) {
    int groups = (int) Math.ceil(Math.sqrt(shards));
    int group = shard * groups / shards;
    int start = (group * shards + groups - 1) / groups;
    int end = ((group + 1) * shards + groups - 1) / groups;
    return start + fromShard % (end - start);
  }
}
