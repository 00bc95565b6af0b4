package dev.deltaforge.spark.exchange;

import dev.deltaforge.engine.task.Block;
import dev.deltaforge.engine.task.Spool;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import scala.Tuple2;

/** Gathers the blocks that one attempt sends, so that small ones share a parcel. Thread-safe. */
public final class Outbox {
  private static final int FULL_PARCEL_BYTES = 16 << 10;

  private final int ownLane;
  private final int lanes;
  private final Addresses addresses;
  private final Spool spool;
  private final Frames[] open;
  private final BitSet reached = new BitSet();
  private final NavigableMap<Integer, List<Block>> sealed = new TreeMap<>();
  private long blocks;

  public Outbox(int ownLane, List<Integer> stages, int lanes, Spool spool) {
    this.ownLane = ownLane;
    this.lanes = lanes;
    this.spool = spool;
    addresses = new Addresses(stages, lanes);
    open = new Frames[addresses.trays() * lanes];
  }

  public synchronized void send(int stage, int lane, byte[] block) {
    int address = addresses.tray(ownLane, stage, lane) * lanes + lane;
    if (open[address] == null) {
      open[address] = new Frames();
      reached.set(address);
    }
    open[address].add(block);
    blocks++;
    if (open[address].size() >= FULL_PARCEL_BYTES) {
      seal(address);
    }
  }

  /** Returns how many blocks were sent. */
  public synchronized long blocks() {
    return blocks;
  }

  /**
   * Ends the sending, and returns what went into each tray.
   *
   * @param copiedBytes up to how many bytes in a tray the report includes the parcels themselves
   */
  public synchronized List<Traffic> finish(long copiedBytes) {
    reached.stream().filter(address -> open[address] != null).forEach(this::seal);
    List<Traffic> traffic = new ArrayList<>();
    for (int i = 0; i < addresses.trays(); i++) {
      Map<Integer, List<Block>> byLane = sealed.subMap(i * lanes, (i + 1) * lanes);
      long bytes = byLane.values().stream().flatMap(List::stream).mapToLong(Block::size).sum();
      traffic.add(new Traffic(byLane.size(), bytes, bytes <= copiedBytes ? join(byLane) : null));
    }
    return traffic;
  }

  /**
   * Returns all parcels of a finished outbox, in the order of their partitions. They last as long
   * as its spool.
   *
   * @param twoHops the trays that take two hops
   */
  public synchronized Iterator<Tuple2<Integer, byte[]>> parcels(BitSet twoHops) {
    return Parcels.read(
        sealed,
        address -> {
          int tray = address / lanes;
          int lane = address % lanes;
          return twoHops.get(tray)
              ? addresses.offset(tray, true) + addresses.relayFor(ownLane, lane)
              : addresses.offset(tray, false) + lane;
        });
  }

  private void seal(int address) {
    byte[] parcel = Parcels.pack(address % lanes, open[address]);
    sealed.computeIfAbsent(address, first -> new ArrayList<>()).add(spool.add(parcel));
    open[address] = null;
  }

  private static byte[] join(Map<Integer, List<Block>> parcels) {
    Frames frames = new Frames();
    Parcels.read(parcels, address -> address).forEachRemaining(parcel -> frames.add(parcel._2()));
    return frames.toByteArray();
  }
}
