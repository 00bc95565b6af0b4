package dev.deltaforge.spark.exchange;

import org.apache.spark.Partitioner;

/**
 * Cuts n lanes into about √n groups of neighbours. As a partitioner it lays out the second hop: a
 * parcel goes to its lane's place within the group.
 */
final class Groups extends Partitioner {
  private static final long serialVersionUID = 1;

  private final int lanes;
  private final int groups;

  Groups(int lanes) {
    this.lanes = lanes;
    groups = (int) Math.ceil(Math.sqrt(lanes));
  }

  /** Returns the first lane in the group of {@code lane}. */
  int start(int lane) {
    return firstOf(lane * groups / lanes);
  }

  /** Returns the first lane after the group of {@code lane}. */
  int end(int lane) {
    return firstOf(lane * groups / lanes + 1);
  }

  @Override
  public int numPartitions() {
    return firstOf(1);
  }

  @Override
  public int getPartition(Object parcel) {
    int lane = Parcels.lane((byte[]) parcel);
    return lane - start(lane);
  }

  private int firstOf(int group) {
    return (group * lanes + groups - 1) / groups;
  }
}
