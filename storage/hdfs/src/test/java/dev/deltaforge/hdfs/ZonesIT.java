package dev.deltaforge.hdfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.zset.io.NewFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.server.datanode.DataNodeTestUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An HDFS of three zones, placed as the launcher's is. Only the first has three DataNodes. */
@Timeout(300)
class ZonesIT {
  private MiniHdfs hdfs;
  private FolderStorage storage;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    Configuration settings = new HdfsConfiguration();
    settings.set("dfs.block.replicator.classname", ZonePlacement.class.getName());
    settings.setInt("dfs.namenode.stale.datanode.interval", 3000);
    settings.setBoolean("dfs.namenode.avoid.write.stale.datanode", true);
    // As the launcher sets it. A block is not counted as lost while a copy of it is awaited.
    settings.setInt("dfs.namenode.reconstruction.pending.timeout-sec", 60);
    hdfs = new MiniHdfs(folder, List.of("/a", "/a", "/a", "/b", "/c"), settings);
    hdfs.client.setInt("deltaforge.hdfs.least-zones", 2);
    hdfs.client.setBoolean("dfs.datanode.synconclose", true);
    storage = hdfs.connect("store");
    storage.makeRoot();
    List.of("input", "state").forEach(storage::makeFolder);
  }

  @AfterEach
  void stop() {
    storage.close();
    hdfs.close();
  }

  @Test
  void aFileIsAcceptedOnlyWhileTwoZonesTakeIt() throws Exception {
    assertThat(write("input/calm")).containsExactlyInAnyOrder("/a", "/b", "/c");

    hdfs.cluster.stopDataNode(4);
    assertThat(write("input/one-away")).containsExactlyInAnyOrder("/a", "/a", "/b");

    hdfs.cluster.stopDataNode(3);
    assertThatThrownBy(() -> write("input/two-away")).hasMessageContaining("replicas lie in [/a]");
    // The writer of a derived file does not wait until the NameNode has heard of every replica.
    List<String> zones = write("state/file");
    for (; zones.size() < 3; zones = zonesOf("state/file")) {
      Thread.sleep(100);
    }
    assertThat(zones).containsExactly("/a", "/a", "/a");
    assertThat(storage.secure("state/file")).isFalse();
  }

  @Test
  void aZoneGetsNoReplicaFromTheMomentThatItIsStale() throws Exception {
    var nameNode = hdfs.cluster.getNamesystem(0).getBlockManager().getDatanodeManager();
    var silent = hdfs.cluster.getDataNodes().get(4);
    DataNodeTestUtils.setHeartbeatsDisabledForTests(silent, true);
    // A heartbeat that was on its way has arrived once the DataNode is stale.
    while (!nameNode.getDatanode(silent.getDatanodeId()).isStale(3000)) {
      Thread.sleep(10);
    }

    assertThat(write("input/file")).contains("/a", "/b").doesNotContain("/c");
  }

  @Test
  void logsIdsAndJarsGetMoreReplicasIfAsked() throws IOException {
    hdfs.client.setInt("deltaforge.hdfs.metadata-replicas", 5);
    storage.close();
    storage = hdfs.connect("store");

    for (String folder : List.of("logs", "ids", "jobs", "input")) {
      storage.makeFolder(folder);
      storage.putIfAbsent(folder + "/file", new byte[1]);
      var file =
          hdfs.cluster.getFileSystem(0).getClient().getFileInfo("/store/" + folder + "/file");
      assertThat(file.getReplication()).isEqualTo((short) (folder.equals("input") ? 3 : 5));
    }
  }

  @Test
  void aNewDataNodeGetsItsShareAndNoBlockLosesAZone() throws Exception {
    for (int i = 0; i < 20; i++) {
      write("input/" + i);
    }
    hdfs.cluster.startDataNodes(
        hdfs.cluster.getConfiguration(0), 1, true, null, new String[] {"/c"});
    hdfs.cluster.waitActive();
    var added = hdfs.cluster.getDataNodes().get(5);

    assertThat(new Rebalancer(hdfs.cluster.getFileSystem(0)).run()).isTrue();

    String pool = hdfs.cluster.getNamesystem(0).getBlockPoolId();
    assertThat(added.getFSDataset().getFinalizedBlocks(pool)).hasSizeBetween(8, 10);
    for (int i = 0; i < 20; i++) {
      assertThat(zonesOf("input/" + i)).contains("/a", "/b", "/c");
    }
  }

  @Test
  void lostBlocksAreCounted() throws Exception {
    write("input/file");
    while (storage.lostBlocks().isEmpty()) {
      Thread.sleep(100);
    }
    assertThat(storage.lostBlocks().orElse(0)).isZero();

    while (!hdfs.cluster.getDataNodes().isEmpty()) {
      var lost = hdfs.cluster.getDataNodes().get(0).getDatanodeId();
      hdfs.cluster.stopDataNode(0);
      hdfs.cluster.getNamesystem(0).getBlockManager().getDatanodeManager().removeDatanode(lost);
    }

    // The class's time limit fails a count that stays 0.
    while (storage.lostBlocks().orElse(0) != 1) {
      Thread.sleep(100);
    }
  }

  /** Returns the zone of each replica. */
  private List<String> write(String path) throws IOException {
    try (NewFile file = storage.create(path)) {
      file.write(new byte[3], 0, 3);
      file.finish();
    }
    hdfs.awaitReports(path);
    return zonesOf(path);
  }

  private List<String> zonesOf(String path) throws IOException {
    var blocks = hdfs.cluster.getFileSystem(0).getClient().getLocatedBlocks("/store/" + path, 0);
    return Stream.of(blocks.get(0).getLocations()).map(DatanodeInfo::getNetworkLocation).toList();
  }
}
