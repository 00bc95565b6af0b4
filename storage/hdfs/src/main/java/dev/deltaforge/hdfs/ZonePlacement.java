package dev.deltaforge.hdfs;

import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.conf.Configurable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.DFSConfigKeys;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockPlacementPolicyRackFaultTolerant;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeStorageInfo;
import org.apache.hadoop.net.Node;
import org.apache.hadoop.net.NodeBase;

/**
 * Gives each replica its own zone, and avoids a silent DataNode from the moment that it is stale.
 * Hadoop avoids none until a thread that wakes every five seconds has counted one, and no write can
 * get past a lost zone before that. It runs in the NameNode, and so may use no other module.
 */
public final class ZonePlacement extends BlockPlacementPolicyRackFaultTolerant
    implements Configurable {
  private static final long COUNT_HOLDS_NANOS = 100_000_000;

  private Configuration settings;
  private long countedNanos = System.nanoTime() - COUNT_HOLDS_NANOS;
  private boolean areMostHeard;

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
    if (!avoidsStale && areMostHeard()) {
      try {
        // Each try adds what it has looked at to the exclusions.
        return super.chooseTargetInOrder(
            replicas,
            writer,
            new HashSet<>(excluded),
            blockBytes,
            mostInAZone,
            chosen,
            true,
            isNew,
            types);
      } catch (NotEnoughReplicasException tooFewAreHeard) {
        chosen.forEach(it -> addToExcludedNodes(it.getDatanodeDescriptor(), excluded));
      }
    }
    return super.chooseTargetInOrder(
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

  /** Otherwise the NameNode itself has likely been paused or cut off. */
  private synchronized boolean areMostHeard() {
    long now = System.nanoTime();
    if (now - countedNanos >= COUNT_HOLDS_NANOS) {
      countedNanos = now;
      long staleMillis =
          settings.getLong(
              DFSConfigKeys.DFS_NAMENODE_STALE_DATANODE_INTERVAL_KEY,
              DFSConfigKeys.DFS_NAMENODE_STALE_DATANODE_INTERVAL_DEFAULT);
      areMostHeard = 2 * staleUnder(NodeBase.ROOT, staleMillis) <= clusterMap.getNumOfLeaves();
    }
    return areMostHeard;
  }

  private int staleUnder(String place, long staleMillis) {
    int stale = 0;
    for (Node node : clusterMap.getDatanodesInRack(place)) {
      if (node instanceof DatanodeInfo dataNode) {
        stale += dataNode.isStale(staleMillis) ? 1 : 0;
      } else {
        stale += staleUnder(NodeBase.getPath(node), staleMillis);
      }
    }
    return stale;
  }
}
