package dev.deltaforge.spark.exchange;

import java.util.List;
import org.apache.spark.Partitioner;

/**
 * Lays a stage's output out in a shuffle: for each stage that it sends to, a partition for each
 * lane. A parcel is its own key.
 */
final class Addresses extends Partitioner {
  private static final long serialVersionUID = 1;

  private final int[] stages;
  private final int lanes;

  Addresses(List<Integer> stages, int lanes) {
    this.stages = stages.stream().mapToInt(Integer::intValue).toArray();
    this.lanes = lanes;
  }

  @Override
  public int numPartitions() {
    return Math.max(1, stages.length * lanes);
  }

  @Override
  public int getPartition(Object key) {
    byte[] parcel = (byte[]) key;
    return partition(Parcels.stage(parcel), Parcels.lane(parcel));
  }

  int partition(int stage, int lane) {
    for (int i = 0; i < stages.length; i++) {
      if (stages[i] == stage && lane >= 0 && lane < lanes) {
        return i * lanes + lane;
      }
    }
    throw new IllegalArgumentException(
        "This task may not send to lane %d of stage %d.".formatted(lane, stage));
  }
}
