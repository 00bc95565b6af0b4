package dev.deltaforge.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.hdfs.MiniDFSNNTopology;
import org.apache.hadoop.metrics2.AbstractMetric;
import org.apache.hadoop.metrics2.MetricsRecord;
import org.apache.hadoop.metrics2.impl.MetricsCollectorImpl;
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;

/** Two NameNodes and some DataNodes in this process, with short deadlines. */
final class MiniHdfs implements AutoCloseable {
  final MiniDFSCluster cluster;
  final Configuration client = HdfsProvider.defaults();

  MiniHdfs(Path folder, int dataNodes) throws IOException {
    this(folder, Collections.nCopies(dataNodes, "/default-rack"), new HdfsConfiguration());
  }

  /** {@code zones} has the zone of each DataNode. */
  MiniHdfs(Path folder, List<String> zones, Configuration settings) throws IOException {
    settings.set("dfs.heartbeat.interval", "1s");
    settings.set("dfs.ha.tail-edits.period", "1s");
    settings.setBoolean("dfs.namenode.redundancy.considerLoad", false);
    // The DataNodes share one connection, and starve each other while it retries a dead NameNode.
    settings.setInt("ipc.client.connect.max.retries", 0);
    cluster =
        new MiniDFSCluster.Builder(settings, folder.toFile())
            .nnTopology(MiniDFSNNTopology.simpleHATopology())
            .numDataNodes(zones.size())
            .racks(zones.toArray(String[]::new))
            .build();
    cluster.transitionToActive(0);
    client.set("dfs.nameservices", "mini");
    client.set("dfs.ha.namenodes.mini", "n0,n1");
    client.set("dfs.client.failover.proxy.provider.mini", "replaced.by.Ours");
    for (int i = 0; i < 2; i++) {
      client.set(
          "dfs.namenode.rpc-address.mini.n" + i,
          cluster.getNameNode(i).getNameNodeAddressHostPortString());
    }
    client.set("deltaforge.hdfs.replicas-within", "2s");
    client.set("deltaforge.hdfs.lost-after", "5s");
    client.set("deltaforge.hdfs.usual-outage", "0s");
  }

  FolderStorage connect(String directory) {
    return new HdfsStorage("hdfs://mini/" + directory, client);
  }

  void failOver() {
    int active = cluster.getNameNode(0).isActiveState() ? 0 : 1;
    try {
      cluster.transitionToStandby(active);
      cluster.transitionToActive(1 - active);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns how often the DataNodes have synced a replica. */
  long syncs() {
    return cluster.getDataNodes().stream()
        .mapToLong(node -> counter(node.getMetrics().name(), "FsyncCount"))
        .sum();
  }

  /** Returns how often the first NameNode was asked where a file's blocks are. */
  long locateCalls() {
    return counter("NameNodeActivity", "GetBlockLocations");
  }

  /** Returns how often the first NameNode has made a file or a block, or has located one. */
  long callsBesidesComplete() {
    return locateCalls()
        + counter("NameNodeActivity", "CreateFileOps")
        + counter("NameNodeActivity", "AddBlockOps");
  }

  /**
   * Waits until the first NameNode has heard of three replicas of a source-of-truth file, which its
   * writer knows of sooner. They must all exist already, or else the wait would be for a repair.
   */
  void awaitReports(String path) {
    if (!Folders.isDerived(path)) {
      awaitReportsAt("/store/" + path);
    }
  }

  void awaitReportsAt(String file) {
    try {
      var client = cluster.getFileSystem(0).getClient();
      for (var block : client.getLocatedBlocks(file, 0).getLocatedBlocks()) {
        assertThat(cluster.getDataNodes())
            .filteredOn(node -> node.getFSDataset().isValidBlock(block.getBlock()))
            .hasSizeGreaterThanOrEqualTo(3);
      }
      while (client.getLocatedBlocks(file, 0).getLocatedBlocks().stream()
          .anyMatch(block -> block.getLocations().length < 3)) {
        Hdfs.pause(5);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits until a file that was opened ahead has its first bytes on the DataNodes. */
  void awaitBlockOf(String path) throws InterruptedException {
    while (true) {
      try (var in =
          cluster
              .getFileSystem(cluster.getNameNode(0).isActiveState() ? 0 : 1)
              .open(new org.apache.hadoop.fs.Path(path))) {
        if (in.read() >= 0) {
          return;
        }
      } catch (IOException notYet) {
        // The file or its replicas are still to come.
      }
      Thread.sleep(10);
    }
  }

  private static long counter(String source, String name) {
    MetricsCollectorImpl collector = new MetricsCollectorImpl();
    DefaultMetricsSystem.instance().getSource(source).getMetrics(collector, true);
    long count = 0;
    for (AbstractMetric metric : ((MetricsRecord) collector.getRecords().get(0)).metrics()) {
      count += metric.name().equals(name) ? metric.value().longValue() : 0;
    }
    return count;
  }

  @Override
  public void close() {
    cluster.shutdown();
  }
}
