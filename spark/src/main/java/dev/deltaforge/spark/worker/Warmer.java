package dev.deltaforge.spark.worker;

import dev.deltaforge.spark.cache.CachedFiles;
import dev.deltaforge.spark.placement.HomeFile;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.io.OpenFile;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.util.ThreadUtils;
import org.slf4j.LoggerFactory;

/**
 * Fills the cache with the files of this worker's lanes that were written elsewhere, so that a
 * tick's probes need not fetch them page by page. It works only between runs. Thread-safe.
 */
final class Warmer implements AutoCloseable {
  private static final int STEP_BYTES = 2 << 20;

  /** Longer than the gap between two stages. */
  private static final Duration QUIET = Duration.ofMillis(500);

  private final Site site;
  private final ExecutorService thread = ThreadUtils.newDaemonSingleThreadExecutor("warmer");
  private final AtomicInteger runningTasks = new AtomicInteger();
  private final AtomicInteger newestList = new AtomicInteger();

  /** No file is fetched twice, or a cache that is too small would never rest. */
  private final Set<HomeFile> seenTo = new HashSet<>();

  private volatile long lastTaskEndNanos = System.nanoTime();

  Warmer(Site site) {
    this.site = site;
  }

  /** Drops the files wanted before, and goes for these. */
  void want(List<HomeFile> files) {
    int list = newestList.incrementAndGet();
    thread.execute(
        () -> {
          seenTo.retainAll(Set.copyOf(files));
          files.stream()
              .takeWhile(file -> newestList.get() == list)
              .filter(seenTo::add)
              .forEach(this::fetch);
        });
  }

  void taskStarted() {
    runningTasks.incrementAndGet();
  }

  void taskEnded() {
    lastTaskEndNanos = System.nanoTime();
    runningTasks.decrementAndGet();
  }

  @Override
  public void close() {
    newestList.incrementAndGet();
    thread.shutdownNow();
  }

  private void fetch(HomeFile file) {
    try {
      if (site.files() instanceof CachedFiles cache && !cache.holds(file.path(), file.length())) {
        readThrough(cache, file);
      }
    } catch (DeltaForgeException e) {
      LoggerFactory.getLogger(Warmer.class).info("Left out of the cache: {}", e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void readThrough(CachedFiles cache, HomeFile file) throws InterruptedException {
    byte[] step = new byte[STEP_BYTES];
    try (OpenFile open = cache.open(file.path())) {
      for (long at = 0; at < file.length(); at += STEP_BYTES) {
        while (runningTasks.get() > 0 || System.nanoTime() - lastTaskEndNanos < QUIET.toNanos()) {
          Thread.sleep(QUIET.toMillis());
        }
        open.read(at, step, 0, (int) Math.min(STEP_BYTES, file.length() - at));
      }
    }
  }
}
