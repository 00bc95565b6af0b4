package dev.deltaforge.spark.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.io.Spot;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.io.StorageContract;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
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

  @Test
  void namesTheHostsThatHoldASpotAndNoneForAMissingFile() {
    try (Storage storage = connect()) {
      storage.makeRoot();
      storage.putIfAbsent("there", new byte[10]);

      List<Set<String>> holders =
          storage.holders(List.of(new Spot("missing", 0), new Spot("there", 9)));

      assertThat(holders.get(0)).isEmpty();
      assertThat(holders.get(1)).contains("127.0.0.1");
    }
  }

  @Override
  protected Storage connect() {
    return hdfs.connect(directory);
  }
}
