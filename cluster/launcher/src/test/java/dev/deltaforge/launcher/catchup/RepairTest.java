package dev.deltaforge.launcher.catchup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.Adler32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepairTest {
  private static final String LOG = "version-2/log.1";
  private static final String SEGMENT = "deltaforge/current/edits_inprogress_0000000000000000001";
  private static final int END_OF_FIRST_ENTRY = 16 + 13 + 20;

  private final DiskFormat zooKeeper = new ZooKeeperFormat();
  private final DiskFormat journal = new JournalFormat();
  @TempDir Path data;

  @Test
  void aLogIsCutOnlyAfterItIsCopied() throws IOException {
    byte[] torn = tornLog(2, 1);
    Path log = write(LOG, torn);

    zooKeeper.setAsideWhatIsTorn(data);

    assertThat(log).hasBinaryContent(Arrays.copyOf(torn, END_OF_FIRST_ENTRY));
    assertThat(log.resolveSibling("torn.1.log.1")).hasBinaryContent(torn);
  }

  @Test
  void aLogThatCannotBeCopiedIsNotCut() throws IOException {
    Path log = write(LOG, tornLog(2, 1));
    write("version-2/torn.draft/in-the-way", new byte[0]);

    assertThatIOException()
        .isThrownBy(() -> zooKeeper.setAsideWhatIsTorn(data))
        .withMessageContaining("room for a copy");

    assertThat(log).hasBinaryContent(tornLog(2, 1));
  }

  @Test
  void paddingIsNeitherCutNorCopied() throws IOException {
    Path log = write(LOG, tornLog(2, 0));

    zooKeeper.setAsideWhatIsTorn(data);

    assertThat(log).hasBinaryContent(tornLog(2, 0));
    assertThat(DiskFormat.namesIn(log.getParent())).containsExactly("log.1");
  }

  @Test
  void onlyTheNewestCopiesAreKept() throws IOException {
    for (int tear = 1; tear <= 12; tear++) {
      write(LOG, tornLog(2, tear));
      zooKeeper.setAsideWhatIsTorn(data);
    }

    Path folder = data.resolve("version-2");
    assertThat(DiskFormat.namesIn(folder)).hasSize(1 + TornFiles.KEPT).contains("torn.5.log.1");
    assertThat(folder.resolve("torn.12.log.1")).hasBinaryContent(tornLog(2, 12));
  }

  @Test
  void aLogOfAnotherVersionStopsTheRepairBeforeAnythingIsChanged() throws IOException {
    Path log = write(LOG, tornLog(3, 1));
    Path zeros = write("version-2/log.2", new byte[100]);
    write("version-2/acceptedEpoch", new byte[] {'1'});

    assertUnknown(zooKeeper, log);

    assertThat(zeros).exists();
  }

  @Test
  void aSegmentOfAnotherLayoutIsNotTakenForTorn() throws IOException {
    write("deltaforge/current/VERSION", "clusterID=ours".getBytes(StandardCharsets.UTF_8));

    assertUnknown(journal, write(SEGMENT, ByteBuffer.allocate(100).putInt(-68).array()));
  }

  @Test
  void aFolderOfAnotherLayoutIsLeftAlone() throws IOException {
    byte[] version = "clusterID=ours\nlayoutVersion=-68".getBytes(StandardCharsets.UTF_8);

    assertUnknown(journal, write("deltaforge/current/VERSION", version));
    assertUnknown(new ImageFormat(), write("current/VERSION", version));
  }

  @ParameterizedTest
  @ValueSource(bytes = {0, -1})
  void aSegmentOfNothingButPaddingIsSetAside(byte padding) throws IOException {
    byte[] bytes = new byte[100];
    Arrays.fill(bytes, padding);
    Path segment = write(SEGMENT, bytes);

    journal.setAsideWhatIsTorn(data);

    assertThat(segment).doesNotExist();
    assertThat(segment.resolveSibling("torn.1." + segment.getFileName())).hasBinaryContent(bytes);
  }

  /** A header of which only the start was written, and the stale bytes of a reused block. */
  @ParameterizedTest
  @ValueSource(longs = {0x5a4b0000_00000000L, 0x5a4b4c47_00000000L, 0x7b227572_6c223a22L})
  void aLogWithATornHeaderIsSetAsideAndDoesNotHoldUpItsPeers(long header) throws IOException {
    write("version-2/acceptedEpoch", new byte[] {'1'});
    write(LOG, tornLog(2, 0));
    Path torn = write("version-2/log.2", ByteBuffer.allocate(100).putLong(header).array());

    assertThat(zooKeeper.inspect(data).progress()).containsExactly(0, 1);
    zooKeeper.setAsideWhatIsTorn(data);

    assertThat(torn).doesNotExist();
    assertThat(torn.resolveSibling("torn.1.log.2")).exists();
  }

  @ParameterizedTest
  @ValueSource(longs = {0xffffff00_00000000L, 0xffffffbd_ffffffffL, 0x7b227572_6c223a22L})
  void aSegmentWithATornHeaderIsSetAsideAndDoesNotHoldUpItsPeers(long header) throws IOException {
    write("deltaforge/current/VERSION", "clusterID=ours".getBytes(StandardCharsets.UTF_8));
    Path torn = write(SEGMENT, ByteBuffer.allocate(100).putLong(header).array());

    assertThat(journal.inspect(data).used()).isFalse();
    journal.setAsideWhatIsTorn(data);

    assertThat(torn).doesNotExist();
  }

  private void assertUnknown(DiskFormat format, Path file) throws IOException {
    byte[] before = Files.readAllBytes(file);
    assertThatThrownBy(() -> format.setAsideWhatIsTorn(data))
        .hasMessageContainingAll(file.toString(), "does not know");
    assertThatThrownBy(() -> format.inspect(data)).hasMessageContaining("does not know");
    assertThat(file).hasBinaryContent(before);
  }

  /** Returns a ZooKeeper log of one whole entry, then the byte {@code tear}, then padding. */
  private static byte[] tornLog(int version, int tear) {
    byte[] transaction = ByteBuffer.allocate(20).putLong(12, 1).array();
    Adler32 checksum = new Adler32();
    checksum.update(transaction);
    ByteBuffer log = ByteBuffer.allocate(200).putInt(0x5a4b4c47).putInt(version).putLong(0);
    log.putLong(checksum.getValue()).putInt(transaction.length).put(transaction).put((byte) 'B');
    return log.put((byte) tear).array();
  }

  private Path write(String name, byte[] bytes) throws IOException {
    Files.createDirectories(data.resolve(name).getParent());
    return Files.write(data.resolve(name), bytes);
  }
}
