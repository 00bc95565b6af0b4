package dev.deltaforge.spark.exchange;

import java.util.List;
import org.apache.spark.Partitioner;

/**
 * Lays a stage's output out in a shuffle. Each stage that it sends to has two <i>trays</i>, with a
 * partition for each lane: one for what leaves its lane, and one for what stays, and so should
 * cross no network whichever way the rest takes. A parcel is its own key.
 */
final class Addresses extends Partitioner {
  private static final long serialVersionUID = 2;
  private static final int TRAYS_A_STAGE = 2;

  private final int[] stages;
  private final int lanes;

  Addresses(List<Integer> stages, int lanes) {
    this.stages = stages.stream().mapToInt(Integer::intValue).toArray();
    this.lanes = lanes;
  }

  @Override
  public int numPartitions() {
    return Math.max(1, trays() * lanes);
  }

  @Override
  public int getPartition(Object key) {
    byte[] parcel = (byte[]) key;
    return Parcels.tray(parcel) * lanes + Parcels.lane(parcel);
  }

  int trays() {
    return TRAYS_A_STAGE * stages.length;
  }

  int stageOf(int tray) {
    return stages[tray / TRAYS_A_STAGE];
  }

  int partition(int fromLane, int stage, int lane) {
    for (int i = 0; i < stages.length; i++) {
      if (stages[i] == stage && lane >= 0 && lane < lanes) {
        return (TRAYS_A_STAGE * i + (lane == fromLane ? 1 : 0)) * lanes + lane;
      }
    }
    throw new IllegalArgumentException(
        "This task may not send to lane %d of stage %d.".formatted(lane, stage));
  }
}
