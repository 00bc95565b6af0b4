package dev.deltaforge.spark.exchange;

import java.util.List;

/**
 * Lays a stage's output out in a shuffle. Each stage that it sends to has two <i>trays</i>: one for
 * what leaves its lane, and one for what stays, and so should cross no network whichever way the
 * rest takes.
 *
 * <p>The shuffle has ranges of partitions, with one for each lane. A tray has a range in which a
 * parcel lies in the partition of its lane. What leaves its lane has a second range, for senders
 * that choose two hops. There a parcel lies in the partition of the lane that will pass it on.
 */
record Addresses(List<Integer> stages, int lanes) {
  private static final int TRAYS_A_STAGE = 2;
  private static final int RANGES_A_STAGE = 3;

  int trays() {
    return TRAYS_A_STAGE * stages.size();
  }

  int partitions() {
    return RANGES_A_STAGE * stages.size() * lanes;
  }

  int stageOf(int tray) {
    return stages.get(tray / TRAYS_A_STAGE);
  }

  static boolean leavesItsLane(int tray) {
    return tray % TRAYS_A_STAGE == 0;
  }

  int tray(int fromLane, int stage, int lane) {
    int index = stages.indexOf(stage);
    if (index < 0 || lane < 0 || lane >= lanes) {
      throw new IllegalArgumentException(
          "This task may not send to lane %d of stage %d.".formatted(lane, stage));
    }
    return TRAYS_A_STAGE * index + (lane == fromLane ? 1 : 0);
  }

  /** Returns the partition of lane 0 in one of a tray's ranges. */
  int offset(int tray, boolean takesTwoHops) {
    int range = leavesItsLane(tray) ? (takesTwoHops ? 1 : 0) : 2;
    return (tray / TRAYS_A_STAGE * RANGES_A_STAGE + range) * lanes;
  }

  /**
   * Returns the lane that passes on what one lane sends to another. The n lanes are cut into about
   * √n groups of neighbours, and each member of a group serves all of it for a share of the
   * senders.
   */
  int relayFor(int fromLane, int lane) {
    int groups = (int) Math.ceil(Math.sqrt(lanes));
    int group = lane * groups / lanes;
    int start = (group * lanes + groups - 1) / groups;
    int end = ((group + 1) * lanes + groups - 1) / groups;
    return start + fromLane % (end - start);
  }
}
