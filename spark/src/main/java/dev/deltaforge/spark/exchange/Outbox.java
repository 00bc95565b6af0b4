package dev.deltaforge.spark.exchange;

import dev.deltaforge.engine.task.Block;
import dev.deltaforge.engine.task.Spool;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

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
    open = new Frames[addresses.numPartitions()];
  }

  public synchronized void send(int stage, int lane, byte[] block) {
    int address = addresses.partition(ownLane, stage, lane);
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
      Collection<List<Block>> byLane = sealed.subMap(i * lanes, (i + 1) * lanes).values();
      long bytes = byLane.stream().flatMap(List::stream).mapToLong(Block::size).sum();
      traffic.add(new Traffic(byLane.size(), bytes, bytes <= copiedBytes ? join(byLane) : null));
    }
    return traffic;
  }

  /** Returns all parcels of a finished outbox, which last as long as its spool. */
  public synchronized Iterator<byte[]> parcels() {
    return Parcels.read(sealed.values());
  }

  private void seal(int address) {
    byte[] parcel = Parcels.pack(address / lanes, address % lanes, open[address]);
    sealed.computeIfAbsent(address, first -> new ArrayList<>()).add(spool.add(parcel));
    open[address] = null;
  }

  private static byte[] join(Collection<List<Block>> parcels) {
    Frames frames = new Frames();
    Parcels.read(parcels).forEachRemaining(frames::add);
    return frames.toByteArray();
  }
}
