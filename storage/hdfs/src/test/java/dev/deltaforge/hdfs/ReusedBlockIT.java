package dev.deltaforge.hdfs;

import static dev.deltaforge.store.Fixtures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.MiniDFSCluster.DataNodeProperties;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockManagerTestUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A partition leaves a writer and three DataNodes with a NameNode that has lost its journal. On the
 * other side, the next NameNode gives the same block to another file of the same length.
 */
class ReusedBlockIT {
  private static final byte[] LOST = {7, 8, 9};
  private static final byte[] KEPT = {1, 2, 3};

  private MiniHdfs hdfs;

  @Test
  void bytesOfABlockThatWasNeverJournalledAreNotTakenForALaterFile(@TempDir Path folder)
      throws Exception {
    try (MiniHdfs started = new MiniHdfs(folder, 6)) {
      hdfs = started;
      List<DataNodeProperties> otherSide = stopThreeDataNodes();
      hdfs.cluster.shutdownNameNode(1);
      writeWithoutAJournal("lost", LOST);
      long lostBlock = lastBlockOf(0);
      hdfs.cluster.shutdownNameNode(0);
      List<DataNodeProperties> cutOff = stopThreeDataNodes();

      hdfs.cluster.restartNameNode(1, false);
      hdfs.cluster.transitionToActive(1);
      bringBack(otherSide);
      // A hedged write would take further blocks, and might keep one of those.
      Configuration settings = new Configuration(hdfs.client);
      settings.set("deltaforge.hdfs.hedge-write-after", "5m");
      try (FolderStorage storage = new HdfsStorage("hdfs://mini/store", settings)) {
        write(storage, "kept", KEPT);
        assertThat(lastBlockOf(1)).isEqualTo(lostBlock);
        bringBack(cutOff);
        stopThreeDataNodes();

        // The file's true replicas are away, so any answer would be of the lost file's bytes.
        assertFails(ErrorCode.UNAVAILABLE, () -> assertThat(read(storage, "kept")).isEqualTo(KEPT));
      }
    }
  }

  private void writeWithoutAJournal(String path, byte[] bytes) throws Exception {
    Configuration settings = new Configuration(hdfs.client);
    String address = "dfs.namenode.rpc-address.mini.n";
    settings.set(address + 1, settings.get(address + 0));
    settings.set("ipc.client.rpc-timeout.ms", "1000");
    settings.set("deltaforge.hdfs.hedge-write-after", "5m");
    FolderStorage storage = new HdfsStorage("hdfs://mini/store", settings);
    storage.makeRoot();
    try (UnreachableJournal journal = new UnreachableJournal(hdfs.cluster.getNameNode(0))) {
      journal.stopAnsweringAfter(CompletableFuture.runAsync(() -> write(storage, path, bytes)));
    }
  }

  /** Stops the three that have run longest, and has the active NameNode give them up. */
  private List<DataNodeProperties> stopThreeDataNodes() throws IOException {
    List<DataNodeProperties> stopped = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      DatanodeID id = hdfs.cluster.getDataNodes().get(0).getDatanodeId();
      stopped.add(hdfs.cluster.stopDataNode(0));
      if (hdfs.cluster.getNameNode(0) != null) {
        BlockManagerTestUtil.noticeDeadDatanode(hdfs.cluster.getNameNode(0), id.getXferAddr());
      }
    }
    return stopped;
  }

  private void bringBack(List<DataNodeProperties> stopped) throws Exception {
    for (DataNodeProperties node : stopped) {
      hdfs.cluster.restartDataNode(node);
    }
    hdfs.cluster.waitActive(1);
    hdfs.cluster.waitFirstBRCompleted(1, 60_000);
  }

  private long lastBlockOf(int nameNode) {
    return hdfs.cluster
        .getNamesystem(nameNode)
        .getBlockManager()
        .getBlockIdManager()
        .getLastAllocatedContiguousBlockId();
  }

  private static void write(Storage storage, String path, byte[] bytes) {
    try (NewFile file = storage.create(path)) {
      file.write(bytes, 0, bytes.length);
      file.finish();
    }
  }

  private static byte[] read(Storage storage, String path) {
    byte[] bytes = new byte[KEPT.length];
    try (OpenFile file = storage.open(path)) {
      file.read(0, bytes, 0, bytes.length);
    }
    return bytes;
  }
}
