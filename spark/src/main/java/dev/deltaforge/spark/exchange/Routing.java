package dev.deltaforge.spark.exchange;

import java.io.Serializable;
import java.util.BitSet;
import java.util.List;

/**
 * When mail goes which way.
 *
 * @param driverBytes the most that one stage may send to another through the driver
 * @param directPeers the most senders that the average lane fetches small pieces from directly
 */
public record Routing(long driverBytes, int directPeers) implements Serializable {
  private static final long DRIVER_BYTES_OF_A_TASK = 256 << 10;

  /** A piece this big takes longer to pass on than to ask for. */
  private static final long BIG_PIECE_BYTES = 64 << 10;

  /** Returns how much each of so many tasks may send to one stage through the driver. */
  public long driverBytesOfEach(int tasks) {
    return Math.min(DRIVER_BYTES_OF_A_TASK, driverBytes / tasks);
  }

  /** Returns whether a stage has enough tasks for any of them to choose two hops. */
  public boolean allowsTwoHops(int tasks) {
    return tasks > directPeers;
  }

  /** Returns which of one task's trays should take two hops, if the other tasks send as it does. */
  public BitSet twoHops(List<Traffic> trays, int tasks, int lanes) {
    BitSet chosen = new BitSet();
    for (int tray = 0; tray < trays.size(); tray++) {
      Traffic sent = trays.get(tray);
      chosen.set(
          tray,
          Addresses.leavesItsLane(tray)
              && (long) sent.lanes * tasks > (long) directPeers * lanes
              && sent.bytes < sent.lanes * BIG_PIECE_BYTES);
    }
    return chosen;
  }
}
