package dev.deltaforge.spark.exchange;

import java.util.List;
import org.apache.spark.Partitioner;

/**
 * Lays a stage's output out in a shuffle. Each stage that it sends to has two <i>trays</i>, with a
 * partition for each lane: one for what leaves its lane, and one for what stays, and so should
 * cross no network whichever way the rest takes. A parcel is its own key.
 */
final class Addresses extends Partitioner {
  private static final long serialVersionUID = 3;
  private static final int TRAYS_A_STAGE = 2;

  private final int[] stages;
  private final int lanes;
  private final int transitTrays;

  Addresses(List<Integer> stages, int lanes) {
    this(stages.stream().mapToInt(Integer::intValue).toArray(), lanes, 0);
  }

  private Addresses(int[] stages, int lanes, int transitTrays) {
    this.stages = stages;
    this.lanes = lanes;
    this.transitTrays = transitTrays;
  }

  /** Returns this layout with one more tray at its end, for parcels in {@link Transit}. */
  Addresses withTransitTray() {
    return new Addresses(stages, lanes, 1);
  }

  int transitTray() {
    return trays();
  }

  @Override
  public int numPartitions() {
    return Math.max(1, (trays() + transitTrays) * lanes);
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
