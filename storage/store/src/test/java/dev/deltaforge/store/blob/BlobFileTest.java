package dev.deltaforge.store.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobFileTest {
  private static final int HEAD = 6;

  private final Random random = new Random(1);
  private final List<byte[]> records = new ArrayList<>();
  private final List<byte[]> rows = new ArrayList<>();
  @TempDir Path folder;
  private BlobFile written;
  private int reads;
  private int openFiles;
  private boolean badReplica;

  @Test
  void bodiesOfAnySizeComeBackAsTheyWereAlsoFromACopy() {
    write(60, n -> n < 20 ? n : 1 << n % 21);
    assertReadsBack(1);

    try (SegmentReader reader = new SegmentReader(files());
        SegmentFile file = new SegmentFile(files(), "copy")) {
      BlobReader from = new BlobReader(reader, List.of(written));
      BlobWriter copy = new BlobWriter(file, null);
      RowWriter row = new RowWriter();
      rows.replaceAll(
          old -> {
            copy.copy(old, old.length, from, row);
            return row.toArray();
          });
      file.finish();
      assertThat(copy.written().live().recordsHash()).isEqualTo(written.live().recordsHash());
      written = copy.written();
    }
    assertReadsBack(1);
  }

  @Test
  void aScanMakesFewLargeReadsEvenIfMostBodiesAreDead() {
    write(6000, n -> 2000);

    assertReadsBack(3);

    assertThat(reads).isLessThan(60);
  }

  @Test
  void sparseLookupsReadOnlyTheirBodies() {
    write(6000, n -> 2000);

    assertThat(assertReadsBack(50)).isLessThan(written.bytes() / 45);
  }

  @Test
  void everyFlippedBitOfABodyIsFound() throws IOException {
    write(1, n -> 100);
    byte[] sound = Files.readAllBytes(folder.resolve("blobs"));
    for (long at = written.end() - written.bytes(); at < written.end(); at++) {
      byte[] flipped = sound.clone();
      flipped[(int) at] ^= (byte) (1 << random.nextInt(8));
      Files.write(folder.resolve("blobs"), flipped);

      assertThatThrownBy(() -> assertReadsBack(1))
          .isInstanceOf(DamagedFileException.class)
          .hasMessageContaining("blobs");
    }
  }

  @Test
  void aBodyDoesNotPassForThatOfAnotherKey() {
    write(1, n -> 100);
    RowWriter other = new RowWriter();
    other.writeFixed(7, HEAD);
    BlobPointer.in(rows.get(0), rows.get(0).length).appendTo(other);
    rows.set(0, other.toArray());

    assertThatThrownBy(() -> assertReadsBack(1)).hasMessageContaining("fails its checksum");
  }

  @Test
  void everyFlippedBitOfABaseIsFoundAndABadReplicaOfItIsDropped() throws IOException {
    write(1, n -> 100);
    patchFirstRow();
    badReplica = true;
    assertReadsBack(1);
    byte[] sound = Files.readAllBytes(folder.resolve("blobs"));
    for (long at = written.end() - written.bytes(); at < written.end(); at++) {
      byte[] flipped = sound.clone();
      flipped[(int) at] ^= (byte) (1 << random.nextInt(8));
      Files.write(folder.resolve("blobs"), flipped);

      assertThatThrownBy(() -> assertReadsBack(1)).hasMessageContaining("fails its checksum");
    }
  }

  @Test
  void aWrongDifferenceGivesNoRecord() {
    write(1, n -> 100);
    patchFirstRow();
    byte[] row = rows.get(0);
    BlobPointer pointer = BlobPointer.in(row, row.length);
    RowWriter wrong = new RowWriter();
    wrong.writeBytes(row, 0, pointer.differenceEnd(row.length));
    wrong.bytes()[wrong.length() - 1]++;
    pointer.appendTo(wrong);
    rows.set(0, wrong.toArray());

    assertThatThrownBy(() -> assertReadsBack(1)).hasMessageContaining("is not the one");
  }

  /** Gives the first record another head and a longer body. */
  private void patchFirstRow() {
    RowWriter old = new RowWriter();
    old.writeBytes(rows.get(0), 0, rows.get(0).length);
    RowWriter record = new RowWriter();
    record.writeBytes(records.get(0), 0, records.get(0).length);
    record.bytes()[HEAD - 1]++;
    record.writeString("more");
    RowWriter row = new RowWriter();
    try (SegmentReader reader = new SegmentReader(files())) {
      BlobReader bodies = new BlobReader(reader, List.of(written));
      assertThat(bodies.tryPatch(old, record, HEAD, 20, row)).contains(BlobReader.CONFIRMED);
    }
    assertThat(BlobPointer.recordLength(row.bytes(), row.length())).isEqualTo(record.length());
    records.set(0, record.toArray());
    rows.set(0, row.toArray());
  }

  /** Release 0.1 kept every record inline, whatever bytes it ended in. */
  @Test
  void anInlineRecordThatEndsInTheBytesOfARealPointerIsReadAsItIs() {
    write(1, n -> 100);
    rows.get(0)[HEAD - 1]++;
    records.set(0, rows.get(0));

    assertReadsBack(1);
  }

  @Test
  void soIsOneThatEndsInTheBytesOfARealDifference() {
    write(1, n -> 100);
    patchFirstRow();
    rows.get(0)[HEAD - 1]++;
    records.set(0, rows.get(0));

    assertReadsBack(1);
  }

  @Test
  void aBaseWhoseFileIsGoneGetsNoDifferenceAndStopsNoRun() throws IOException {
    write(1, n -> 100);
    Files.delete(folder.resolve("blobs"));
    RowWriter old = new RowWriter();
    old.writeBytes(rows.get(0), 0, rows.get(0).length);
    RowWriter record = new RowWriter();
    record.writeBytes(records.get(0), 0, records.get(0).length);

    try (SegmentReader reader = new SegmentReader(files())) {
      BlobReader bodies = new BlobReader(reader, List.of(written));
      assertThat(bodies.tryPatch(old, record, HEAD, 20, new RowWriter())).isEmpty();
    }
  }

  @Test
  void aPassOverManyPartitionsKeepsOnlyTheCurrentOnesFilesOpen() {
    List<BlobFile> all = new ArrayList<>();
    RowWriter record = new RowWriter();
    RowWriter row = new RowWriter();
    for (int partition = 0; partition < 50; partition++) {
      try (SegmentFile file = new SegmentFile(files(), "blobs" + partition)) {
        BlobWriter writer = new BlobWriter(file, null);
        record.truncate(0).writeFixed(partition, Partitions.PREFIX);
        record.writeString("a key and a body");
        writer.add(record, HEAD, row);
        rows.add(row.toArray());
        file.finish();
        all.add(writer.written());
      }
    }

    try (SegmentReader reader = new SegmentReader(files())) {
      BlobReader bodies = new BlobReader(reader, all);
      for (byte[] stored : rows) {
        bodies.read(stored, stored.length, record);
        assertThat(openFiles).isEqualTo(1);
      }
    }
  }

  @Test
  void aBadReplicaIsDroppedAndTheBodyReadAgain() {
    write(10, n -> 100);
    badReplica = true;

    assertReadsBack(1);

    assertThat(badReplica).isFalse();
  }

  /** Every other body is random bytes, which do not compress. */
  private void write(int count, IntUnaryOperator size) {
    try (SegmentFile file = new SegmentFile(files(), "blobs")) {
      BlobWriter writer = new BlobWriter(file, null);
      RowWriter record = new RowWriter();
      RowWriter row = new RowWriter();
      for (int n = 0; n < count; n++) {
        record.truncate(0).writeFixed(n, HEAD);
        for (int left = size.applyAsInt(n); left > 0; left--) {
          record.writeByte(random.nextInt(n % 2 == 0 ? 16 : 256));
        }
        writer.add(record, HEAD, row);
        records.add(record.toArray());
        rows.add(row.toArray());
      }
      file.finish();
      written = writer.written();
    }
  }

  /** Reads one record in {@code stride}, and returns how many bytes that took. */
  private long assertReadsBack(int stride) {
    try (SegmentReader reader = new SegmentReader(files())) {
      BlobReader bodies = new BlobReader(reader, List.of(written));
      for (int n = 0; n < rows.size(); n += stride) {
        byte[] row = rows.get(n);
        assertThat(bodies.read(row, row.length, new RowWriter()).toArray())
            .isEqualTo(records.get(n));
      }
      return reader.bytesRead();
    }
  }

  private FileIO files() {
    FileIO disk = new LocalStorage(folder);
    return new FileIO() {
      @Override
      public NewFile create(String path) {
        return disk.create(path);
      }

      @Override
      public OpenFile open(String path) {
        return new Watched(disk.open(path));
      }
    };
  }

  private final class Watched implements OpenFile {
    private final OpenFile file;

    Watched(OpenFile file) {
      this.file = file;
      openFiles++;
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
      reads++;
      file.read(position, into, offset, length);
      into[offset] ^= (byte) (badReplica ? 1 : 0);
    }

    @Override
    public boolean distrust() {
      boolean hadOne = badReplica;
      badReplica = false;
      return hadOne;
    }

    @Override
    public void close() {
      openFiles--;
      file.close();
    }
  }
}
