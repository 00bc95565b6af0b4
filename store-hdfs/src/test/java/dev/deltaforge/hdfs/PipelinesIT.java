package dev.deltaforge.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.io.NewFile;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PipelinesIT {
  @Test
  void smallFilesStayOnAFewPipelinesAndOutliveTheirDataNodes(@TempDir Path folder)
      throws IOException {
    try (var hdfs = new MiniHdfs(folder, 6);
        Storage storage = patient(hdfs)) {
      storage.makeRoot();
      storage.makeFolder("uploads");
      Set<String> first = write(hdfs, storage, "first");
      for (int i = 0; i < 8; i++) {
        assertThat(write(hdfs, storage, "file" + i)).isEqualTo(first);
      }

      storage.sendUploadsTo(List.of("no-such-host.invalid", "127.0.0.1"));
      Set<String> used = new HashSet<>(write(hdfs, storage, "uploads/1"));
      used.addAll(write(hdfs, storage, "uploads/2"));
      assertThat(used).hasSize(6);

      String dead = first.iterator().next();
      hdfs.cluster.stopDataNode(dead);
      for (String path : List.of("later", "uploads/3", "uploads/4")) {
        assertThat(write(hdfs, storage, path)).hasSize(3).doesNotContain(dead);
      }
    }
  }

  /** On a busy machine a write might lose to its twin, and that changes the pipeline. */
  private static Storage patient(MiniHdfs hdfs) {
    hdfs.client.set("deltaforge.hdfs.hedge-write-after", "1m");
    return hdfs.connect("store");
  }

  /** Returns the addresses of the file's DataNodes. */
  private static Set<String> write(MiniHdfs hdfs, Storage storage, String path) throws IOException {
    try (NewFile file = storage.create(path)) {
      file.write(new byte[10], 0, 10);
      file.finish();
    }
    var blocks =
        hdfs.cluster.getFileSystem(0).getClient().getBlockLocations("/store/" + path, 0, 1);
    return Set.of(blocks[0].getNames());
  }
}
