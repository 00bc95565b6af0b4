package dev.deltaforge.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSTestUtil;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.protocol.BlockType;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockPlacementPolicies;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockPlacementPolicy;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockStoragePolicySuite;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeDescriptor;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeStorageInfo;
import org.apache.hadoop.hdfs.server.blockmanagement.FSClusterStats;
import org.apache.hadoop.net.NetworkTopology;
import org.apache.hadoop.net.Node;
import org.apache.hadoop.util.Time;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Places blocks among 255 DataNodes in three zones, which exist only in the NameNode's memory. */
class ZonePlacementTest {
  private static final long STALE_MILLIS = 3_600_000;

  private final List<DatanodeDescriptor> nodes = new ArrayList<>();
  private BlockPlacementPolicy policy;

  /** Each takes Hadoop a pass over all the DataNodes that are excluded by then. */
  private int draws;

  @BeforeEach
  void start() {
    NetworkTopology cluster =
        new NetworkTopology() {
          @Override
          public Node chooseRandom(String scope, Collection<Node> excluded) {
            draws++;
            return super.chooseRandom(scope, excluded);
          }
        };
    for (int i = 0; i < 255; i++) {
      DatanodeStorageInfo disk =
          DFSTestUtil.createDatanodeStorageInfo(
              "disk-" + i, "10.0.0." + i, "/" + i % 3, "host-" + i);
      disk.getDatanodeDescriptor()
          .getStorageInfos()[0]
          .setUtilizationForTesting(1L << 40, 0, 1L << 40, 0);
      disk.getDatanodeDescriptor().setLastUpdateMonotonic(Time.monotonicNow());
      nodes.add(disk.getDatanodeDescriptor());
      cluster.add(disk.getDatanodeDescriptor());
    }

    Configuration settings = new HdfsConfiguration();
    settings.set("dfs.block.replicator.classname", ZonePlacement.class.getName());
    settings.setLong("dfs.namenode.stale.datanode.interval", STALE_MILLIS);
    settings.setBoolean("dfs.namenode.redundancy.considerLoad", false);
    // As before the NameNode has counted any stale DataNode.
    var stats =
        (FSClusterStats)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {FSClusterStats.class},
                (proxy, method, arguments) -> false);
    policy =
        new BlockPlacementPolicies(settings, stats, cluster, null).getPolicy(BlockType.CONTIGUOUS);
  }

  @Test
  void theWriterHasTheFirstReplicaAndEachZoneHasOne() {
    List<DatanodeDescriptor> holders = place(3, Set.of());

    assertThat(holders).startsWith(nodes.get(0));
    assertThat(zonesOf(holders)).containsExactlyInAnyOrder("/0", "/1", "/2");
    assertThat(zonesOf(place(5, Set.of()))).hasSize(5).contains("/0", "/1", "/2");
  }

  @Test
  void aLostZoneGetsNoReplicaAndCostsNoSearch() {
    silence("/2");
    Set<Node> slow = Set.copyOf(nodes.subList(1, 25));
    Set<Node> used = new HashSet<>();

    for (int block = 0; block < 200; block++) {
      List<DatanodeDescriptor> holders = place(3, slow);
      assertThat(holders).hasSize(3).doesNotHaveDuplicates();
      assertThat(zonesOf(holders)).containsOnly("/0", "/1");
      used.addAll(holders);
    }

    assertThat(used).hasSizeGreaterThan(100).doesNotContainAnyElementsOf(slow);
    assertThat(draws).isZero();
  }

  @Test
  void aNameNodeThatHearsFewStillUsesAllZones() {
    silence("/1");
    silence("/2");

    assertThat(zonesOf(place(3, Set.of()))).containsExactlyInAnyOrder("/0", "/1", "/2");
  }

  private void silence(String zone) {
    nodes.stream()
        .filter(it -> it.getNetworkLocation().equals(zone))
        .forEach(it -> it.setLastUpdateMonotonic(Time.monotonicNow() - 2 * STALE_MILLIS));
  }

  private List<DatanodeDescriptor> place(int replicas, Set<Node> excluded) {
    var kinds = BlockStoragePolicySuite.createDefaultSuite().getDefaultPolicy();
    return Stream.of(
            policy.chooseTarget(
                "/file",
                replicas,
                nodes.get(0),
                new ArrayList<>(),
                false,
                new HashSet<>(excluded),
                1024,
                kinds,
                null))
        .map(DatanodeStorageInfo::getDatanodeDescriptor)
        .toList();
  }

  private static List<String> zonesOf(List<DatanodeDescriptor> holders) {
    return holders.stream().map(Node::getNetworkLocation).toList();
  }
}
