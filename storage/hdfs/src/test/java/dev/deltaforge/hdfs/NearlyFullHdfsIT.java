package dev.deltaforge.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.zset.io.NewFile;
import java.nio.file.Path;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.impl.FsVolumeImpl;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class NearlyFullHdfsIT {
  private static final byte[] START = {1};

  @Test
  void filesThatAreOpenedAheadLeaveRoomForTheOneThatComesFirst(@TempDir Path folder)
      throws Exception {
    try (MiniHdfs hdfs = new MiniHdfs(folder, 3);
        FolderStorage storage = hdfs.connect("store")) {
      for (DataNode node : hdfs.cluster.getDataNodes()) {
        try (var volumes = node.getFSDataset().getFsVolumeReferences()) {
          ((FsVolumeImpl) volumes.get(0)).setCapacityForTesting(200 << 20);
          ((FsVolumeImpl) volumes.get(1)).setCapacityForTesting(1);
        }
      }
      hdfs.cluster.triggerHeartbeats();
      storage.makeRoot();

      try (NewFile early = storage.createAhead("early", START).orElseThrow()) {
        // Nothing shows that it has declined, so it gets the time to open.
        Thread.sleep(1000);
        assertThat(storage.putIfAbsent("needed", START)).isTrue();

        hdfs.cluster.triggerHeartbeats();
        early.write(START, 0, START.length);
        early.finish();
        assertThat(storage.size("early")).hasValue(START.length);
      }
    }
  }
}
