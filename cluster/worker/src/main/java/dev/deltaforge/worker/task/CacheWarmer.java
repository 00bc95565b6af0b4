package dev.deltaforge.worker.task;

import static java.util.stream.Collectors.toSet;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.cache.CachedFiles;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.OpenFile;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Fills the cache with the files of this worker's shards that were written elsewhere, so that a
 * small run's lookups need not fetch them page by page. More slowly, it also fetches the files that
 * it holds as a standby replica. It works only between runs, and slowly beside uploads.
 * Thread-safe.
 */
public final class CacheWarmer implements AutoCloseable {
  private static final int STEP_BYTES = 2 << 20;

  /** After a full run each file is on another machine, which may be slow to answer at first. */
  private static final int FILES_AT_ONCE = 3;

  /** Longer than the gap between two stages. */
  private static final Duration QUIET = Duration.ofMillis(500);

  /** A run waits for its last upload. But uploads may never cease, so a step waits only so long. */
  private static final Duration BESIDE_UPLOADS = Duration.ofSeconds(1);

  private static final Duration POLL = Duration.ofMillis(50);

  /** Standby files take a third of the time at most, since uploads may come at any moment. */
  private static final int STANDBY_PAUSE_FACTOR = 2;

  private final Supplier<FileIO> store;
  private final BooleanSupplier hasUploads;
  private final ExecutorService threads = Daemons.pool("warmer", FILES_AT_ONCE);
  private final AtomicInteger runningTasks = new AtomicInteger();
  private final AtomicInteger newestList = new AtomicInteger();

  /** No file is fetched twice, or a cache that is too small would be refilled for ever. */
  private final Set<FileToCache> fetched = ConcurrentHashMap.newKeySet();

  private volatile long lastTaskEndNanos = System.nanoTime();

  /** {@code store} returns the files through the cache. */
  public CacheWarmer(Supplier<FileIO> store, BooleanSupplier hasUploads) {
    this.store = store;
    this.hasUploads = hasUploads;
  }

  /** Replaces the list of files to fetch. */
  public void want(FileList all) {
    int list = newestList.incrementAndGet();
    FileList files = all.within(store.get().cacheBytes());
    List<FileToCache> standby = files.standby();
    fetched.retainAll(Stream.concat(files.own().stream(), standby.stream()).collect(toSet()));
    Queue<FileToCache> own = new ConcurrentLinkedQueue<>(files.own());
    for (int i = 0; i < FILES_AT_ONCE; i++) {
      threads.execute(() -> fetchAll(own, list, 0));
    }
    threads.execute(() -> fetchAll(new ArrayDeque<>(standby), list, STANDBY_PAUSE_FACTOR));
  }

  public boolean hasHadNoTaskFor(Duration time) {
    return runningTasks.get() == 0 && System.nanoTime() - lastTaskEndNanos >= time.toNanos();
  }

  public void taskStarted() {
    runningTasks.incrementAndGet();
  }

  public void taskEnded() {
    lastTaskEndNanos = System.nanoTime();
    runningTasks.decrementAndGet();
  }

  @Override
  public void close() {
    newestList.incrementAndGet();
    threads.shutdownNow();
  }

  /** Takes files from the queue in turn, until there is a newer list. */
  private void fetchAll(Queue<FileToCache> files, int list, int pauseFactor) {
    for (FileToCache file; newestList.get() == list && (file = files.poll()) != null; ) {
      if (fetched.add(file)) {
        fetch(file, pauseFactor);
      }
    }
  }

  /** Pauses after each step, {@code pauseFactor} times as long as the step took. */
  private void fetch(FileToCache file, int pauseFactor) {
    try {
      if (store.get() instanceof CachedFiles cache && !cache.holds(file.path(), file.length())) {
        readThrough(cache, file, pauseFactor);
      }
    } catch (DeltaForgeException e) {
      LoggerFactory.getLogger(CacheWarmer.class).info("Left out of the cache: {}", e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void awaitTurn() throws InterruptedException {
    long latest = System.nanoTime() + BESIDE_UPLOADS.toNanos();
    while (!hasHadNoTaskFor(QUIET)
        || (hasUploads.getAsBoolean() && latest - System.nanoTime() > 0)) {
      Thread.sleep(POLL.toMillis());
    }
  }

  private void readThrough(CachedFiles cache, FileToCache file, int pauseFactor)
      throws InterruptedException {
    byte[] step = new byte[(int) Math.min(STEP_BYTES, file.length())];
    try (OpenFile open = cache.open(file.path())) {
      for (long at = 0; at < file.length(); at += STEP_BYTES) {
        awaitTurn();
        long start = System.nanoTime();
        open.read(at, step, 0, (int) Math.min(STEP_BYTES, file.length() - at));
        TimeUnit.NANOSECONDS.sleep(pauseFactor * (System.nanoTime() - start));
      }
    }
  }
}
