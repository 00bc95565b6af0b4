package dev.deltaforge.hdfs;

import static dev.deltaforge.store.Fixtures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.io.NewFile;
import dev.deltaforge.store.io.OpenFile;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.io.StorageContract;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.hadoop.hdfs.DFSTestUtil;
import org.apache.hadoop.hdfs.server.datanode.DataNodeFaultInjector;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Hedging is switched off. If it were on, it would begin at once. */
class UnhedgedStorageIT extends StorageContract {
  private static final byte[] BYTES = {1, 2, 3};
  private static MiniHdfs hdfs;

  private final String directory = "stores/" + UUID.randomUUID();

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    hdfs = new MiniHdfs(folder, 3);
    hdfs.client.setBoolean("deltaforge.hdfs.hedged-reads", false);
    hdfs.client.setBoolean("deltaforge.hdfs.hedged-writes", false);
    hdfs.client.set("deltaforge.hdfs.hedge-read-after", "1ms");
    hdfs.client.set("deltaforge.hdfs.hedge-write-after", "1ms");
  }

  @AfterAll
  static void stop() {
    hdfs.close();
  }

  @Test
  void slowDataNodesGetOneWriteEachAndOneReadInAll() {
    AtomicInteger asked = new AtomicInteger();
    DataNodeFaultInjector.set(
        new DataNodeFaultInjector() {
          @Override
          public void delayWriteToDisk() {
            dawdle();
          }

          @Override
          public void throwTooManyOpenFiles() {
            asked.incrementAndGet();
            dawdle();
          }
        });
    long files = hdfs.createCalls();
    long syncs = hdfs.syncs();
    try (Storage storage = connect()) {
      write(storage);
      storage.putIfAbsent("entry", BYTES);

      assertThat(read(storage)).isEqualTo(BYTES);
    } finally {
      DataNodeFaultInjector.set(new DataNodeFaultInjector());
    }
    assertThat(hdfs.createCalls() - files).isEqualTo(2);
    assertThat(hdfs.syncs() - syncs).isGreaterThanOrEqualTo(6);
    assertThat(asked).hasValue(1);
  }

  @Test
  void fileWhoseReplicasAreAllCorruptIsStillKnownToBeDamaged() throws IOException {
    try (Storage storage = connect()) {
      write(storage);
      var file = new org.apache.hadoop.fs.Path("/" + directory, "file");
      hdfs.cluster.corruptBlockOnDataNodes(
          DFSTestUtil.getFirstBlock(hdfs.cluster.getFileSystem(0), file));

      assertFails(ErrorCode.DAMAGED_FILE, () -> read(storage));
    }
  }

  @Override
  protected Storage connect() {
    return hdfs.connect(directory);
  }

  private static void dawdle() {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(200));
  }

  private static void write(Storage storage) {
    storage.makeRoot();
    try (NewFile file = storage.create("file")) {
      file.write(BYTES, 0, BYTES.length);
      file.finish();
    }
  }

  private static byte[] read(Storage storage) {
    byte[] bytes = new byte[BYTES.length];
    try (OpenFile file = storage.open("file")) {
      file.read(0, bytes, 0, bytes.length);
    }
    return bytes;
  }
}
