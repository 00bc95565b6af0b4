package dev.deltaforge.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.cache.CacheFolder;
import dev.deltaforge.store.cache.CachedFiles;
import dev.deltaforge.store.io.Storage;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class CacheWarmerTest {
  @Test
  @Timeout(60)
  void itGivesWayToUploadsButNotForEver(@TempDir Path folder) throws InterruptedException {
    Storage storage = Storage.at(folder.toString());
    storage.putIfAbsent("file", new byte[100]);
    var cache =
        new CachedFiles(
            storage, "", new CacheFolder(folder.resolve("cache"), 1 << 20), any -> true);
    var looks = new AtomicInteger();

    try (var warmer = new CacheWarmer(() -> cache, () -> looks.incrementAndGet() > 0)) {
      warmer.want(new FileList(List.of(new FileToCache("file", 100, 0, 0)), List.of()));
      while (!cache.holds("file", 100)) {
        Thread.sleep(10);
      }
    }

    assertThat(looks).hasPositiveValue();
  }
}
