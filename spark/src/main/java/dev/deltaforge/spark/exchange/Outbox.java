package dev.deltaforge.spark.exchange;

import dev.deltaforge.engine.task.Block;
import dev.deltaforge.engine.task.Spool;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;

/** Gathers the blocks that one attempt sends, so that small ones share a parcel. Thread-safe. */
public final class Outbox {
  private static final int FULL_PARCEL_BYTES = 16 << 10;

  private final List<Integer> stages;
  private final int lanes;
  private final Addresses addresses;
  private final Spool spool;
  private final Frames[] open;
  private final BitSet reached = new BitSet();
  private final List<List<Block>> parcelsByStage = new ArrayList<>();
  private long blocks;

  public Outbox(List<Integer> stages, int lanes, Spool spool) {
    this.stages = stages;
    this.lanes = lanes;
    this.spool = spool;
    addresses = new Addresses(stages, lanes);
    open = new Frames[addresses.numPartitions()];
    stages.forEach(stage -> parcelsByStage.add(new ArrayList<>()));
  }

  public synchronized void send(int stage, int lane, byte[] block) {
    int address = addresses.partition(stage, lane);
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
   * Ends the sending, and returns what went to each stage.
   *
   * @param copiedBytes up to how many bytes for a stage the report includes the parcels themselves
   */
  public synchronized List<Traffic> finish(long copiedBytes) {
    reached.stream().filter(address -> open[address] != null).forEach(this::seal);
    List<Traffic> traffic = new ArrayList<>();
    for (int i = 0; i < stages.size(); i++) {
      List<Block> parcels = parcelsByStage.get(i);
      long bytes = parcels.stream().mapToLong(Block::size).sum();
      int reachedLanes = reached.get(i * lanes, (i + 1) * lanes).cardinality();
      traffic.add(new Traffic(reachedLanes, bytes, bytes <= copiedBytes ? join(parcels) : null));
    }
    return traffic;
  }

  /** Returns all parcels of a finished outbox, which last as long as its spool. */
  public synchronized Iterator<byte[]> parcels() {
    // Flattened first, or the stream would read a whole stage's parcels into memory at once.
    List<Block> parcels = parcelsByStage.stream().flatMap(List::stream).toList();
    return parcels.stream().map(Outbox::bytes).iterator();
  }

  private void seal(int address) {
    int stage = address / lanes;
    byte[] parcel = Parcels.pack(stages.get(stage), address % lanes, open[address]);
    parcelsByStage.get(stage).add(spool.add(parcel));
    open[address] = null;
  }

  private static byte[] join(List<Block> parcels) {
    Frames frames = new Frames();
    parcels.forEach(parcel -> frames.add(bytes(parcel)));
    return frames.toByteArray();
  }

  private static byte[] bytes(Block block) {
    byte[] bytes = new byte[block.size()];
    block.read(0, bytes, 0, bytes.length);
    return bytes;
  }
}
