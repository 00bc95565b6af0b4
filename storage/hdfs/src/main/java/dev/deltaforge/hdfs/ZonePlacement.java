package dev.deltaforge.hdfs;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configurable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.DFSConfigKeys;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockPlacementPolicyRackFaultTolerant;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeDescriptor;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeStorageInfo;
import org.apache.hadoop.net.Node;
import org.apache.hadoop.net.NodeBase;

/**
 * Spreads a block's replicas evenly over the zones that are heard. Hadoop's own policy does that
 * too, but a lost zone stops all writes under it. It avoids no stale DataNode until a thread that
 * wakes every five seconds has counted one. And it then draws every DataNode for every block, in
 * quadratic time. This runs in the NameNode, and so may use no other module.
 */
public final class ZonePlacement extends BlockPlacementPolicyRackFaultTolerant
    implements Configurable {
  private static final long LIST_HOLDS_NANOS = 100_000_000;

  private Configuration settings;
  private long listedNanos = System.nanoTime() - LIST_HOLDS_NANOS;
  private Map<String, List<DatanodeDescriptor>> heardByZone;

  @Override
  public void setConf(Configuration settings) {
    this.settings = settings;
  }

  @Override
  public Configuration getConf() {
    return settings;
  }

  @Override
  protected Node chooseTargetInOrder(
      int replicas,
      Node writer,
      Set<Node> excluded,
      long blockBytes,
      int mostInAZone,
      List<DatanodeStorageInfo> chosen,
      boolean avoidsStale,
      boolean isNew,
      EnumMap<StorageType, Integer> types)
      throws NotEnoughReplicasException {
    int all = chosen.size() + replicas;
    Map<String, List<DatanodeDescriptor>> heard = heardByZone();
    // This takes the given DataNode if it suits, and excludes it in any case.
    Taker taker =
        node -> chooseLocalStorage(node, excluded, blockBytes, all, chosen, true, types) != null;
    if (chosen.isEmpty() && !heard.isEmpty() && writer instanceof DatanodeDescriptor own) {
      var unused = taker.takes(own);
    }

    List<String> zones = new ArrayList<>(heard.keySet());
    Collections.shuffle(zones, ThreadLocalRandom.current());
    while (chosen.size() < all && !zones.isEmpty()) {
      String emptiest = Collections.min(zones, Comparator.comparing(it -> countIn(it, chosen)));
      if (!takesAny(heard.get(emptiest), taker)) {
        zones.remove(emptiest);
      }
    }
    return chosen.size() == all
        ? chosen.get(0).getDatanodeDescriptor()
        : super.chooseTargetInOrder(
            all - chosen.size(),
            writer,
            excluded,
            blockBytes,
            mostInAZone,
            chosen,
            avoidsStale,
            isNew,
            types);
  }

  private interface Taker {
    boolean takes(DatanodeDescriptor node) throws NotEnoughReplicasException;
  }

  private static boolean takesAny(List<DatanodeDescriptor> zone, Taker taker)
      throws NotEnoughReplicasException {
    int first = ThreadLocalRandom.current().nextInt(zone.size());
    for (int i = 0; i < zone.size(); i++) {
      if (taker.takes(zone.get((first + i) % zone.size()))) {
        return true;
      }
    }
    return false;
  }

  private static long countIn(String zone, List<DatanodeStorageInfo> chosen) {
    return chosen.stream()
        .filter(it -> it.getDatanodeDescriptor().getNetworkLocation().equals(zone))
        .count();
  }

  /**
   * Returns none if most are stale, since the NameNode itself was then likely paused or cut off.
   */
  private synchronized Map<String, List<DatanodeDescriptor>> heardByZone() {
    long now = System.nanoTime();
    if (now - listedNanos >= LIST_HOLDS_NANOS) {
      listedNanos = now;
      long staleMillis =
          settings.getLong(
              DFSConfigKeys.DFS_NAMENODE_STALE_DATANODE_INTERVAL_KEY,
              DFSConfigKeys.DFS_NAMENODE_STALE_DATANODE_INTERVAL_DEFAULT);
      List<DatanodeDescriptor> heard =
          new ArrayList<>(under(NodeBase.ROOT).filter(it -> !it.isStale(staleMillis)).toList());
      // Otherwise one DataNode would get all the blocks that its neighbour cannot take.
      Collections.shuffle(heard, ThreadLocalRandom.current());
      heardByZone =
          2 * heard.size() < clusterMap.getNumOfLeaves()
              ? Map.of()
              : heard.stream().collect(groupingBy(DatanodeDescriptor::getNetworkLocation));
    }
    return heardByZone;
  }

  private Stream<DatanodeDescriptor> under(String place) {
    return clusterMap.getDatanodesInRack(place).stream()
        .flatMap(
            it ->
                it instanceof DatanodeDescriptor node
                    ? Stream.of(node)
                    : under(NodeBase.getPath(it)));
  }
}
