package dev.deltaforge.spark.shuffle;

import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Spool;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import scala.Tuple2;

/** Gathers the blocks that one attempt sends, so that small ones share a bundle. Thread-safe. */
public final class BundleWriter {
  private static final int FULL_BUNDLE_BYTES = 16 << 10;

  private final int ownShard;
  private final int shards;
  private final ShuffleLayout layout;
  private final Spool spool;
  private final Frames[] open;
  private final BitSet reached = new BitSet();
  private final NavigableMap<Integer, List<ShuffleBlock>> sealed = new TreeMap<>();
  private final BlockCounts counts;
  private long blocks;

  public BundleWriter(int ownShard, List<Integer> stages, int shards, Spool spool) {
    this.ownShard = ownShard;
    this.shards = shards;
    this.spool = spool;
    counts = new BlockCounts(shards);
    layout = new ShuffleLayout(stages, shards);
    open = new Frames[layout.destinations() * shards];
  }

  public synchronized void send(int stage, int shard, byte[] block) {
    int address = layout.destination(ownShard, stage, shard) * shards + shard;
    if (open[address] == null) {
      open[address] = new Frames();
      reached.set(address);
    }
    open[address].add(block);
    blocks++;
    counts.count(stage, shard);
    if (open[address].size() >= FULL_BUNDLE_BYTES) {
      seal(address);
    }
  }

  public synchronized BlockCounts counts() {
    return counts;
  }

  /** Returns how many blocks were sent. */
  public synchronized long blocks() {
    return blocks;
  }

  /** Ends the sending, and returns what went into each destination. */
  public synchronized List<Traffic> finish() {
    reached.stream().filter(address -> open[address] != null).forEach(this::seal);
    List<Traffic> traffic = new ArrayList<>();
    for (int i = 0; i < layout.destinations(); i++) {
      Map<Integer, Long> byShard = new HashMap<>();
      sealed
          .subMap(i * shards, (i + 1) * shards)
          .forEach(
              (address, bundles) ->
                  byShard.put(
                      address % shards, bundles.stream().mapToLong(ShuffleBlock::size).sum()));
      traffic.add(Traffic.of(byShard));
    }
    return traffic;
  }

  /**
   * Returns all bundles after {@link #finish}, in the order of their partitions. They last as long
   * as its spool.
   *
   * @param twoHops the destinations that take two hops
   */
  public synchronized Iterator<Tuple2<Integer, byte[]>> bundles(BitSet twoHops) {
    return Bundles.read(
        sealed,
        address -> {
          int destination = address / shards;
          int shard = address % shards;
          return twoHops.get(destination)
              ? layout.offset(destination, true) + layout.relayFor(ownShard, shard)
              : layout.offset(destination, false) + shard;
        });
  }

  private void seal(int address) {
    byte[] bundle = Bundles.pack(address % shards, open[address]);
    sealed.computeIfAbsent(address, first -> new ArrayList<>()).add(spool.add(bundle));
    open[address] = null;
  }
}
