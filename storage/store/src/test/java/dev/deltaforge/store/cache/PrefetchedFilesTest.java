package dev.deltaforge.store.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.WatchedFiles;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.OpenFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrefetchedFilesTest {
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final Duration FOR_EVER = Duration.ofHours(1);

  @TempDir Path folder;
  private WatchedFiles remote;
  private FileIO files;

  @BeforeEach
  void start() throws IOException {
    remote = new WatchedFiles(new LocalStorage(folder));
    files = new PrefetchedFiles(remote, 30, FOR_EVER);
    for (String name : NAMES) {
      Files.writeString(folder.resolve(name), name + "123456789");
    }
  }

  @Test
  void hintedFilesAreOpenedSideBySideAndOnlyOnce() {
    remote.beforeOpen = new Phaser(NAMES.size())::arriveAndAwaitAdvance;
    NAMES.forEach(name -> files.prefetch(name, 10));

    for (String name : NAMES) {
      assertThat(read(name, 0, 2)).isEqualTo(name + "1");
      assertThat(read(name, 7, 3)).isEqualTo("789");
    }
    assertThat(remote.opened).containsExactlyInAnyOrderElementsOf(NAMES);
    assertThat(remote.open).hasValue(0);
  }

  @Test
  void bytesBeyondTheHintComeFromTheStore() {
    files.prefetch("a", 5);

    assertThat(read("a", 3, 4)).isEqualTo("3456");
  }

  @Test
  void aFailedPrefetchFailsNoReadAndHidesNoDamage() {
    files.prefetch("a", 11);
    files.prefetch("missing", 1);

    assertThat(read("a", 0, 2)).isEqualTo("a1");
    assertThatThrownBy(() -> read("missing", 0, 1)).isInstanceOf(DamagedFileException.class);
  }

  @Test
  void aStuckPrefetchIsNotWaitedFor() {
    files = new PrefetchedFiles(remote, 30, Duration.ofMillis(10));
    Thread reader = Thread.currentThread();
    CompletableFuture<Void> end = new CompletableFuture<>();
    remote.beforeOpen =
        () -> {
          if (Thread.currentThread() != reader) {
            end.join();
          }
        };
    files.prefetch("a", 10);

    assertThat(read("a", 0, 2)).isEqualTo("a1");
    end.complete(null);
  }

  @Test
  void stuckPrefetchesCountAgainstTheBudgetEvenOnceDropped() throws InterruptedException {
    files = new PrefetchedFiles(remote, 10, FOR_EVER);
    Semaphore stuck = new Semaphore(0);
    CompletableFuture<Void> end = new CompletableFuture<>();
    remote.beforeRead =
        into -> {
          stuck.release();
          end.join();
        };
    files.prefetch("a", 10);
    stuck.acquire();
    List<Integer> lengths = new CopyOnWriteArrayList<>();
    remote.beforeRead = into -> lengths.add(into.length);

    files.prefetch("b", 10);

    assertThat(read("b", 0, 2)).isEqualTo("b1");
    assertThat(lengths).containsExactly(2);
    end.complete(null);
  }

  @Test
  void theOldestFileMakesRoom() {
    files = new PrefetchedFiles(remote, 20, FOR_EVER);
    for (String name : NAMES) {
      files.prefetch(name, 10);
      read(name, 0, 1);
    }
    remote.opened.clear();

    NAMES.forEach(name -> read(name, 0, 1));

    assertThat(remote.opened).containsExactly("a");
  }

  @Test
  void distrustedBytesAreReadAgainByEveryReader() throws IOException {
    files.prefetch("a", 10);
    read("a", 0, 1);
    Files.writeString(folder.resolve("a"), "A123456789");

    try (OpenFile file = files.open("a")) {
      assertThat(read(file, 0, 1)).isEqualTo("a");
      assertThat(file.distrust()).isTrue();
      assertThat(read(file, 0, 1)).isEqualTo("A");
      assertThat(file.distrust()).isFalse();
    }
    assertThat(read("a", 0, 1)).isEqualTo("A");
  }

  private String read(String path, int position, int length) {
    try (OpenFile file = files.open(path)) {
      return read(file, position, length);
    }
  }

  private static String read(OpenFile file, int position, int length) {
    byte[] bytes = new byte[length];
    file.read(position, bytes, 0, length);
    return new String(bytes, UTF_8);
  }
}
