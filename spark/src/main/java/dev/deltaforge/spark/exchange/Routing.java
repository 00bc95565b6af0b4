package dev.deltaforge.spark.exchange;

/**
 * When mail goes which way.
 *
 * @param driverBytes the most that one stage may send to another through the driver
 * @param directPeers the most senders that the average lane fetches small pieces from directly
 */
public record Routing(long driverBytes, int directPeers, Replication replication) {
  private static final long DRIVER_BYTES_OF_A_TASK = 256 << 10;

  /** A piece this big takes longer to pass on than to ask for. */
  private static final long BIG_PIECE_BYTES = 64 << 10;

  /** Returns how much each of so many tasks may send to one stage through the driver. */
  public long driverBytesOfEach(int tasks) {
    return Math.min(DRIVER_BYTES_OF_A_TASK, driverBytes / tasks);
  }

  /** Returns these rules for a large run, in which smaller outputs get replicas too. */
  public Routing forLargeRun() {
    return new Routing(driverBytes, directPeers, replication.forLargeRun());
  }

  boolean takesTwoHops(Mail mail, int lanes) {
    return mail.pieces() > (long) directPeers * lanes
        && mail.bytes() < mail.pieces() * BIG_PIECE_BYTES;
  }
}
