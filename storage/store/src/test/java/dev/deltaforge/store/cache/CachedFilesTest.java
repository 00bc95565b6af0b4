package dev.deltaforge.store.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.blob.BlobDictionary;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.blob.BlobReader;
import dev.deltaforge.store.blob.BlobWriter;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.WatchedFiles;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class CachedFilesTest {
  private static final int MIB = 1 << 20;
  private static final byte[] CONTENT = randomBytes(MIB + 12_345, 1);

  @TempDir Path cache;
  @TempDir Path folder;
  private WatchedFiles remote;

  @BeforeEach
  void start() {
    remote = new WatchedFiles(new LocalStorage(folder));
  }

  @Test
  void whatWasWrittenIsReadWithoutTheStoreEvenByTheNextProcess() {
    write(process(), "a", CONTENT);

    assertThat(read(process(), "a", 0, CONTENT.length)).isEqualTo(CONTENT);
    assertThat(remote.opened).isEmpty();
    assertThat(read(remote, "a", 0, CONTENT.length)).isEqualTo(CONTENT);
  }

  @Test
  void theLastPageIsFetchedOnceAndOnlyUpToAKnownEnd() {
    List<Long> ends = new ArrayList<>();
    OpenFile original =
        new OpenFile() {
          @Override
          public void read(long position, byte[] into, int offset, int length) {
            ends.add(position + length);
            System.arraycopy(CONTENT, (int) position, into, offset, length);
          }

          @Override
          public long knownEnd() {
            return CONTENT.length;
          }

          @Override
          public void close() {}
        };
    byte[] bytes = new byte[2];

    try (var file =
        new CachedFile(new CacheFolder(cache, 100 * MIB), "a", () -> original, () -> {})) {
      file.read(CONTENT.length - 2, bytes, 0, 1);
      file.read(CONTENT.length - 1, bytes, 1, 1);
    }

    assertThat(bytes).isEqualTo(Arrays.copyOfRange(CONTENT, CONTENT.length - 2, CONTENT.length));
    assertThat(ends).containsExactly((long) CONTENT.length);
  }

  @Test
  void aReaderOutlastsAnotherThreadsStuckFetchOfItsPage() {
    CompletableFuture<Void> stuck = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    OpenFile original =
        new OpenFile() {
          @Override
          public void read(long position, byte[] into, int offset, int length) {
            if (stuck.complete(null)) {
              released.join();
            }
            System.arraycopy(CONTENT, (int) position, into, offset, length);
          }

          @Override
          public void close() {}
        };
    OpenFile file = new CachedFile(new CacheFolder(cache, MIB), "a", () -> original, () -> {});
    CompletableFuture<Void> first =
        CompletableFuture.runAsync(
            () -> file.read(0, new byte[1], 0, 1), work -> new Thread(work).start());
    stuck.join();

    byte[] bytes = new byte[9];
    file.read(1, bytes, 0, 9);

    assertThat(bytes).isEqualTo(Arrays.copyOfRange(CONTENT, 1, 10));
    released.complete(null);
    first.join();
  }

  @Test
  void probesOnAColdCacheOpenOnceAndFetchOnlyTheirPages() {
    write(remote, "a", CONTENT);

    for (int round = 0; round < 2; round++) {
      try (OpenFile file = process().open("a")) {
        for (int position : new int[] {10_000, 20_000, 600_000, CONTENT.length - 4096}) {
          byte[] probe = new byte[4096];
          file.read(position, probe, 0, probe.length);
          assertThat(probe).isEqualTo(Arrays.copyOfRange(CONTENT, position, position + 4096));
        }
      }
    }

    assertThat(remote.opened).hasSize(1);
    assertThat(remote.bytesRead).hasValue(2 * CachedCopy.PAGE_BYTES + 12_345);
  }

  @Test
  void aStreamOfKeptInputEvictsOnlyDerivedStateThatIsOutOfUse() throws IOException {
    Files.createDirectories(folder.resolve("state"));
    Files.createDirectories(folder.resolve("input"));
    var files = new CachedFiles(remote, "store", new CacheFolder(cache, 8 * MIB), path -> true);
    write(files, "state/old", CONTENT);
    Files.setLastModifiedTime(copies().get(0), FileTime.fromMillis(0));
    write(files, "state/live", CONTENT);

    for (int i = 0; i < 20; i++) {
      write(files, "input/" + i, CONTENT);
    }

    assertThat(Stream.of("state/old", "state/live", "input/0", "input/19"))
        .filteredOn(path -> files.holds(path, MIB))
        .containsExactly("state/live", "input/19");
  }

  @Test
  void noOtherUserCanReadACopy() throws IOException {
    Files.setPosixFilePermissions(cache, PosixFilePermissions.fromString("rwxr-xr-x"));

    write(inTheDefaultFolder(), "a", CONTENT);

    assertThat(Files.getPosixFilePermissions(cache))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    assertThat(Files.getPosixFilePermissions(copies().get(0)))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void aDefaultFolderThatAnotherUserMadeIsNotUsed() throws IOException {
    assumeTrue(Files.getAttribute(cache, "unix:uid").equals(0), "only root can give a folder away");
    try {
      Files.setAttribute(cache, "unix:uid", 12_345);
    } catch (IOException e) {
      abort("this root cannot give a folder away");
    }

    write(inTheDefaultFolder(), "a", CONTENT);

    assertThat(read(inTheDefaultFolder(), "a", 0, CONTENT.length)).isEqualTo(CONTENT);
    assertThat(copies()).isEmpty();
  }

  @Test
  void noNewRecordRestsOnABodyOrADictionaryThatOnlyTheCacheHas() throws IOException {
    RowWriter record = new RowWriter();
    record.writeBytes(CONTENT, 0, 5000);
    RowWriter old = new RowWriter();
    BlobFile blobs;
    try (SegmentFile file = new SegmentFile(process(), "blobs")) {
      BlobWriter writer = new BlobWriter(file, null);
      writer.add(record, 6, old);
      file.finish();
      blobs = writer.written();
    }
    record.writeString("more");
    BooleanSupplier patches =
        () -> {
          try (SegmentReader reader = new SegmentReader(process())) {
            return new BlobReader(reader, List.of(blobs))
                .tryPatch(old, record, 6, 100, new RowWriter())
                .orElseThrow()
                .getAsBoolean();
          }
        };
    assertThat(patches.getAsBoolean()).isTrue();

    Files.write(folder.resolve("blobs"), new byte[10_000]);
    assertThat(patches.getAsBoolean()).isFalse();
    Files.delete(folder.resolve("blobs"));
    assertThat(patches.getAsBoolean()).isFalse();

    List<byte[]> pages =
        IntStream.range(0, 2000)
            .mapToObj(n -> ("<p>page " + n + "</p>").repeat(9).getBytes(StandardCharsets.UTF_8))
            .toList();
    BlobDictionary dictionary = BlobDictionary.train(pages, process(), "words").orElseThrow();
    Files.delete(folder.resolve("words"));
    assertThat(dictionary.load(process())).isNotNull();
    assertThatThrownBy(() -> dictionary.loadOriginal(process()))
        .isInstanceOf(DamagedFileException.class);
  }

  @Test
  void aThreadCountsOnlyItsOwnMisses() {
    write(remote, "a", CONTENT);
    CachedFiles files = process();
    LongSupplier misses = files.cacheMisses().orElseThrow();

    read(files, "a", 0, 1);
    read(files, "a", 1, 1);
    CompletableFuture.runAsync(() -> read(files, "a", MIB, 1), work -> new Thread(work).start())
        .join();
    read(files, "a", MIB, 1);

    assertThat(misses.getAsLong()).isEqualTo(1);
  }

  /** A lookup begins at a file's end, and may come before the warmer. */
  @Test
  void aFileIsHeldOnlyOnceAllItsPagesAre() {
    write(remote, "a", CONTENT);
    CachedFiles files = process();

    read(files, "a", CONTENT.length - 1, 1);
    assertThat(files.holds("a", CONTENT.length)).isFalse();

    // Each of these reads misses its first page, and fetches all the later ones again.
    for (int page = 15; page > 0; page--) {
      read(files, "a", page * CachedCopy.PAGE_BYTES, CONTENT.length - page * CachedCopy.PAGE_BYTES);
    }
    assertThat(files.holds("a", CONTENT.length)).isFalse();

    read(files, "a", 0, 1);
    assertThat(files.holds("a", CONTENT.length)).isTrue();
  }

  @Test
  void readsPastTheEndAndOfMissingFilesAreDamage() {
    write(process(), "a", CONTENT);

    assertThatThrownBy(() -> read(process(), "a", CONTENT.length - 1, 2))
        .isInstanceOf(DamagedFileException.class);
    assertThatThrownBy(() -> read(process(), "b", 0, 1)).isInstanceOf(DamagedFileException.class);
  }

  @Test
  void aCopyTornByACrashGivesNoWrongByte() throws IOException {
    Random random = new Random(2);
    write(process(), "a", CONTENT);
    for (int crash = 0; crash < 30; crash++) {
      try (RandomAccessFile copy = new RandomAccessFile(copies().get(0).toFile(), "rw")) {
        copy.seek(crash % 5 == 0 ? 0 : random.nextInt(MIB));
        copy.write(crash % 2 == 0 ? new byte[4096] : randomBytes(4096, crash));
        copy.setLength(crash % 3 == 0 ? random.nextInt(MIB) : copy.length());
      }
      long fetched = remote.bytesRead.get();

      assertThat(read(process(), "a", 0, CONTENT.length)).isEqualTo(CONTENT);
      assertThat(remote.bytesRead.get()).isGreaterThan(fetched);
    }
  }

  @Test
  void aCopyThatRotsWhileInUseIsDroppedOnDistrust() throws IOException {
    FileIO files = process();
    write(files, "a", CONTENT);
    Files.write(copies().get(0), new byte[2 * MIB]);

    try (OpenFile file = files.open("a")) {
      byte[] bytes = new byte[CONTENT.length];
      file.read(0, bytes, 0, bytes.length);
      assertThat(bytes).isNotEqualTo(CONTENT);

      assertThat(file.distrust()).isTrue();
      file.read(0, bytes, 0, bytes.length);
      assertThat(bytes).isEqualTo(CONTENT);
    }
  }

  @Test
  void storesThatShareAFolderAreNotConfused(@TempDir Path otherFolder) {
    CacheFolder shared = new CacheFolder(cache, 100 * MIB);
    FileIO one = new CachedFiles(remote, "one", shared, path -> true);
    FileIO other = new CachedFiles(new LocalStorage(otherFolder), "other", shared, path -> true);
    write(one, "a", CONTENT);
    write(other, "a", randomBytes(CONTENT.length, 3));

    assertThat(read(one, "a", 0, CONTENT.length)).isEqualTo(CONTENT);
  }

  @Test
  void staysWithinItsSizeAndKeepsWhatIsInUse() throws IOException {
    FileIO files = new CachedFiles(remote, "store", new CacheFolder(cache, 4 * MIB), p -> true);
    for (int i = 0; i < 12; i++) {
      write(files, "file" + i, CONTENT);
      read(files, "file0", 0, 1);

      assertThat(copies().stream().mapToLong(copy -> copy.toFile().length()).sum())
          .isLessThanOrEqualTo(4 * MIB);
    }

    assertThat(remote.opened).isEmpty();
    assertThat(read(files, "file1", 0, CONTENT.length)).isEqualTo(CONTENT);
    assertThat(remote.opened).hasSize(1);
  }

  @Test
  void smallCopiesAreLimitedInNumber() throws IOException {
    CacheFolder small = new CacheFolder(cache, 64 * MIB);
    for (int i = 0; i < 3000; i++) {
      small.put(small.copy("file" + i), 0, CONTENT, 0, 100);
    }

    assertThat(copies().size()).isBetween(512, 1024);
    assertThat(small.heldBytes("file2999")).isPositive();
  }

  @Test
  void aSmallCopyCountsAsAWholeBlock() throws IOException {
    CacheFolder small = new CacheFolder(cache, MIB);
    for (int i = 0; i < 600; i++) {
      small.put(small.copy("file" + i), 0, CONTENT, 0, 100);
    }

    assertThat(copies().size()).isBetween(128, MIB / 4096);
  }

  @Test
  @Timeout(60)
  void anIdleProcessClosesTheCopiesThatAnotherDeletedOrReplaced() throws Exception {
    CacheFolder idle = new CacheFolder(cache, 100 * MIB);
    CachedCopy kept = idle.copy("kept");
    List<CachedCopy> gone = List.of(idle.copy("deleted"), idle.copy("replaced"));
    CacheFolder other = new CacheFolder(cache, 100 * MIB);

    other.drop("deleted");
    other.drop("replaced");
    other.copy("replaced");

    while (gone.stream().anyMatch(CachedCopy::isOpen)) {
      Thread.sleep(20);
    }
    assertThat(kept.isOpen()).isTrue();
  }

  @Test
  void keepsNeitherBatchesNorAbandonedFiles() throws IOException {
    write(process(), "batch", CONTENT);
    read(process(), "batch", 0, CONTENT.length);
    try (NewFile abandoned = process().create("a")) {
      abandoned.write(CONTENT, 0, CONTENT.length);
    }

    assertThat(copies()).isEmpty();
  }

  @Test
  void worksWithoutADisk() throws IOException {
    CacheFolder broken = new CacheFolder(Files.createFile(cache.resolve("a file")), 100 * MIB);
    FileIO files = new CachedFiles(remote, "store", broken, path -> true);
    write(files, "a", CONTENT);

    assertThat(read(files, "a", 0, CONTENT.length)).isEqualTo(CONTENT);
  }

  @Test
  void readersGetRightBytesWhileTheirCopyIsEvictedAndDistrusted() {
    write(remote, "a", CONTENT);
    FileIO files = new CachedFiles(remote, "store", new CacheFolder(cache, MIB / 2), p -> true);
    try (OpenFile file = files.open("a")) {
      IntStream.range(0, 2000)
          .parallel()
          .forEach(
              seed -> {
                Random random = new Random(seed * 7919L);
                byte[] bytes = new byte[1 + random.nextInt(100_000)];
                int at = random.nextInt(CONTENT.length - bytes.length + 1);
                file.read(at, bytes, 0, bytes.length);
                assertThat(Arrays.equals(bytes, 0, bytes.length, CONTENT, at, at + bytes.length))
                    .isTrue();
                if (seed % 50 == 0) {
                  file.distrust();
                }
              });
    }
  }

  /** Returns the files as a newly started process sees them. */
  private CachedFiles process() {
    return new CachedFiles(
        remote, "store", new CacheFolder(cache, 100 * MIB), path -> !path.equals("batch"));
  }

  private CachedFiles inTheDefaultFolder() {
    return new CachedFiles(remote, "store", new CacheFolder(cache, 100 * MIB, true), path -> true);
  }

  private List<Path> copies() throws IOException {
    try (Stream<Path> paths = Files.list(cache)) {
      return paths.toList();
    }
  }

  private static void write(FileIO files, String path, byte[] content) {
    try (NewFile file = files.create(path)) {
      file.write(content, 0, 1000);
      file.write(content, 1000, content.length - 1000);
      file.finish();
    }
  }

  private static byte[] read(FileIO files, String path, long position, int length) {
    try (OpenFile file = files.open(path)) {
      byte[] bytes = new byte[length];
      file.read(position, bytes, 0, length);
      return bytes;
    }
  }

  private static byte[] randomBytes(int length, long seed) {
    byte[] bytes = new byte[length];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }
}
