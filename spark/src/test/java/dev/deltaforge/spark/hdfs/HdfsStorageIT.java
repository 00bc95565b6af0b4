package dev.deltaforge.spark.hdfs;

import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.io.StorageContract;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

class HdfsStorageIT extends StorageContract {
  private static MiniHdfs hdfs;

  private final String directory = "stores/" + UUID.randomUUID();

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    hdfs = new MiniHdfs(folder, 3);
  }

  @AfterAll
  static void stop() {
    hdfs.close();
  }

  @Override
  protected Storage connect() {
    return hdfs.connect(directory);
  }
}
