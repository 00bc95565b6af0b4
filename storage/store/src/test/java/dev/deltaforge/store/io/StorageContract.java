package dev.deltaforge.store.io;

import static dev.deltaforge.store.Fixtures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Fixtures;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload.Accepted;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every {@link Storage} must do. */
public abstract class StorageContract {
  static final byte[] BYTES = {1, 2, 3};

  private Storage storage;

  /** Connects one more process to a directory that is this test's own. */
  protected abstract Storage connect();

  @BeforeEach
  void prepare() {
    storage = connect();
    storage.prepare("");
    storage.prepare("a");
  }

  @AfterEach
  void disconnect() {
    storage.close();
  }

  Storage storage() {
    return storage;
  }

  @Test
  void aPrefixIsListedAndDeletedWithAllUnderItAndNothingBesideIt() {
    List.of("a/b/c", "a/b-c").forEach(storage::prepare);
    List.of("a/b/c/deep", "a/b/file", "a/b-c/file", "a/bc")
        .forEach(path -> storage.putIfAbsent(path, BYTES));
    assertThat(storage.list("a/b")).containsExactlyInAnyOrder("c", "file");
    assertThat(storage.status("a/b").map(FileStatus::kind)).contains(FileStatus.Kind.FOLDER);
    assertThat(storage.size("a/b")).isEmpty();

    storage.delete(List.of("a/b", "never/there"));

    assertThat(storage.status("a/b")).isEmpty();
    assertThat(storage.size("a/b/c/deep")).isEmpty();
    assertThat(storage.list("a")).containsExactlyInAnyOrder("b-c", "bc");
  }

  @Test
  void aFileThatIsHandedOverOutlastsItsOldPrefix() {
    storage.putIfAbsent("a/file", BYTES);
    storage.prepare("b");

    storage.handOver(List.of("a/file"), "b");
    storage.delete(List.of("a"));

    assertThat(read("b/file", 0, 3)).isEqualTo(BYTES);
  }

  @Test
  void aFileMayBePutWithoutBytes() {
    assertThat(storage.putIfAbsent("a/marker", new byte[0])).isTrue();
    assertThat(storage.putIfAbsent("a/marker", new byte[0])).isFalse();

    assertThat(storage.list("a")).containsExactly("marker");
  }

  @Test
  void listsManyFoldersInTheirOrder() {
    storage.putIfAbsent("a/file", BYTES);

    assertThat(storage.listEach(List.of("missing", "a")))
        .containsExactly(List.of(), List.of("file"));
  }

  @ParameterizedTest
  @ValueSource(ints = {70_000, 5_000_000})
  void filesThatAreSentSideBySideAreWholeOnceFinished(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    try (NewFile one = storage.create("a/one");
        NewFile other = storage.create("a/other")) {
      one.write(bytes, 0, size);
      other.write(BYTES, 0, BYTES.length);
      one.endWriting();
      other.endWriting();
      one.finish();
      other.finish();
    }

    assertThat(read("a/one", 0, size)).isEqualTo(bytes);
    assertThat(read("a/other", 0, BYTES.length)).isEqualTo(BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 70_000, 9_000_000})
  void readsAnyRangeOfWhatWasWritten(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    try (NewFile file = storage.create("a/file")) {
      file.write(bytes, 0, size / 3);
      file.write(bytes, size / 3, size - size / 3);
      file.finish();
    }

    assertThat(read("a/file", 0, size)).isEqualTo(bytes);
    assertThat(read("a/file", size / 2, size / 4))
        .isEqualTo(Arrays.copyOfRange(bytes, size / 2, size / 2 + size / 4));
    assertFails(ErrorCode.DAMAGED_FILE, () -> read("a/file", size / 2, size - size / 2 + 1));
  }

  @Test
  void missingFileIsDamage() {
    assertFails(ErrorCode.DAMAGED_FILE, () -> read("a/none", 0, 1));
    assertThat(storage.stamp("a/none")).isEmpty();
    assertThat(storage.list("none")).isEmpty();
  }

  @Test
  void neverOverwrites() {
    assertThat(storage.putIfAbsent("a/file", BYTES)).isTrue();

    assertThat(storage.putIfAbsent("a/file", new byte[] {9, 9, 9})).isFalse();
    assertFails(ErrorCode.UNAVAILABLE, () -> writeEmpty("a/file"));
    assertThat(read("a/file", 0, 3)).isEqualTo(BYTES);
    assertThat(storage.list("a")).containsExactly("file");
  }

  @Test
  void refusesPathsThatLeadOutside() {
    assertFails(ErrorCode.BAD_USAGE, () -> read("a/../../secret", 0, 1));
    assertFails(ErrorCode.BAD_USAGE, () -> storage.putIfAbsent("/tmp/x", BYTES));
  }

  @Test
  void raceForANameHasOneWinner() {
    for (int round = 0; round < 5; round++) {
      String path = "a/" + round;

      List<Boolean> won = atOnce(8, racer -> storage.putIfAbsent(path, new byte[] {(byte) racer}));

      assertThat(won).containsOnlyOnce(true);
      assertThat(read(path, 0, 1)).containsExactly(won.indexOf(true));
    }
  }

  @Test
  void interruptOfOneReaderDoesNotStopTheNext() {
    storage.putIfAbsent("a/file", BYTES);
    byte[] into = new byte[3];
    try (OpenFile file = storage.open("a/file")) {
      CompletableFuture.runAsync(
              () -> {
                Thread.currentThread().interrupt();
                file.read(0, new byte[3], 0, 3);
              },
              reader -> new Thread(reader).start())
          .exceptionally(interrupted -> null)
          .join();

      file.read(0, into, 0, 3);
    }
    assertThat(into).isEqualTo(BYTES);
  }

  @Test
  void holdsAStoreThatTwoProcessesWriteAndClean() {
    try (Store one = Store.create(connect(), 4);
        Store other = Store.open(connect())) {
      List<Accepted> answers =
          atOnce(40, i -> Fixtures.submit(i % 2 == 0 ? one : other, "b" + i / 2));
      for (int i = 0; i < 35; i++) {
        Fixtures.submit(one, "c" + i);
        Fixtures.run(i % 2 == 0 ? one : other);
        other.clean(2);
      }

      assertThat(answers).filteredOn(Accepted::duplicate).hasSize(20);
      assertThat(Fixtures.wordsOf(one, 35)).hasSize(55).doesNotHaveDuplicates();
      assertThat(Fixtures.submit(one, "b0"))
          .isEqualTo(new Accepted(answers.get(0).inputVersion(), true));
      assertFails(ErrorCode.EXPIRED, () -> one.version(33));
      assertThat(storage.list(Folders.UPLOADS)).isEmpty();
      assertThat(storage.list(Folders.STATE)).hasSize(2);
    }
  }

  /** Runs each call on a thread of its own, and returns their results in order. */
  public static <T> List<T> atOnce(int count, IntFunction<T> call) {
    ExecutorService threads = Executors.newFixedThreadPool(count);
    try {
      CompletableFuture<Void> start = new CompletableFuture<>();
      List<CompletableFuture<T>> calls = new ArrayList<>();
      IntStream.range(0, count)
          .forEach(i -> calls.add(start.thenApplyAsync(go -> call.apply(i), threads)));
      start.complete(null);
      return calls.stream().map(CompletableFuture::join).toList();
    } finally {
      threads.shutdown();
    }
  }

  void writeEmpty(String path) {
    try (NewFile file = storage.create(path)) {
      file.finish();
    }
  }

  private byte[] read(String path, int position, int length) {
    byte[] bytes = new byte[length];
    try (OpenFile file = storage.open(path)) {
      file.read(position, bytes, 0, length);
    }
    return bytes;
  }
}
