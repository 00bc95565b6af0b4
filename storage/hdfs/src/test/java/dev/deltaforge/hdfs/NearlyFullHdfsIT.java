package dev.deltaforge.hdfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DiskFullException;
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
  void noFileIsOpenedAheadOnceThoseHaveTakenTheLastRoom(@TempDir Path folder) throws Exception {
    try (MiniHdfs hdfs = new MiniHdfs(folder, 3);
        FolderStorage storage = hdfs.connect("store")) {
      for (DataNode node : hdfs.cluster.getDataNodes()) {
        try (var volumes = node.getFSDataset().getFsVolumeReferences()) {
          ((FsVolumeImpl) volumes.get(0)).setCapacityForTesting(200 << 20);
          ((FsVolumeImpl) volumes.get(1)).setCapacityForTesting(1);
        }
      }
      storage.makeRoot();

      try (NewFile unused = storage.createAhead("early", START).orElseThrow()) {
        hdfs.awaitBlockOf("/store/early");
        hdfs.cluster.triggerHeartbeats();
        assertThatThrownBy(() -> storage.putIfAbsent("needed", START))
            .isInstanceOf(DiskFullException.class);
      }

      assertThat(storage.createAhead("of the next try", START)).isEmpty();
    }
  }
}
