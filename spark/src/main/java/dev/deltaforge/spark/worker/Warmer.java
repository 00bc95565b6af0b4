package dev.deltaforge.spark.worker;

import static java.util.stream.Collectors.toSet;

import dev.deltaforge.spark.cache.CachedFiles;
import dev.deltaforge.spark.host.Daemons;
import dev.deltaforge.spark.placement.HomeFile;
import dev.deltaforge.spark.placement.Stock;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.io.OpenFile;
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
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Fills the cache with the files of this worker's lanes that were written elsewhere, so that a
 * tick's probes need not fetch them page by page; and then, at leisure, with those that it keeps in
 * reserve. It works only between runs. Thread-safe.
 */
final class Warmer implements AutoCloseable {
  private static final int STEP_BYTES = 2 << 20;

  /** After a build each file is on another machine, which may be slow to answer at first. */
  private static final int FILES_AT_ONCE = 3;

  /** Longer than the gap between two stages. */
  private static final Duration QUIET = Duration.ofMillis(500);

  /** The reserve takes a third of the time at most, since uploads come between runs too. */
  private static final int RESERVE_REST = 2;

  private final Site site;
  private final ExecutorService threads = Daemons.pool("warmer", FILES_AT_ONCE);
  private final AtomicInteger runningTasks = new AtomicInteger();
  private final AtomicInteger newestList = new AtomicInteger();

  /** No file is fetched twice, or a cache that is too small would never rest. */
  private final Set<HomeFile> seenTo = ConcurrentHashMap.newKeySet();

  private volatile long lastTaskEndNanos = System.nanoTime();

  Warmer(Site site) {
    this.site = site;
  }

  /** Drops the files wanted before, and goes for these. */
  void want(Stock.Share share) {
    int list = newestList.incrementAndGet();
    List<HomeFile> reserve = share.reserveWithin(site.cacheBytes());
    seenTo.retainAll(Stream.concat(share.own().stream(), reserve.stream()).collect(toSet()));
    Queue<HomeFile> own = new ConcurrentLinkedQueue<>(share.own());
    for (int i = 0; i < FILES_AT_ONCE; i++) {
      threads.execute(() -> fetchAll(own, list, 0));
    }
    threads.execute(() -> fetchAll(new ArrayDeque<>(reserve), list, RESERVE_REST));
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
    threads.shutdownNow();
  }

  /** Takes files from the queue in turn, until there is a newer list. */
  private void fetchAll(Queue<HomeFile> files, int list, int rest) {
    for (HomeFile file; newestList.get() == list && (file = files.poll()) != null; ) {
      if (seenTo.add(file)) {
        fetch(file, rest);
      }
    }
  }

  /** Rests after each step, so many times as long as the step took. */
  private void fetch(HomeFile file, int rest) {
    try {
      if (site.files() instanceof CachedFiles cache && !cache.holds(file.path(), file.length())) {
        readThrough(cache, file, rest);
      }
    } catch (DeltaForgeException e) {
      LoggerFactory.getLogger(Warmer.class).info("Left out of the cache: {}", e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void readThrough(CachedFiles cache, HomeFile file, int rest) throws InterruptedException {
    byte[] step = new byte[STEP_BYTES];
    try (OpenFile open = cache.open(file.path())) {
      for (long at = 0; at < file.length(); at += STEP_BYTES) {
        while (runningTasks.get() > 0 || System.nanoTime() - lastTaskEndNanos < QUIET.toNanos()) {
          Thread.sleep(QUIET.toMillis());
        }
        long start = System.nanoTime();
        open.read(at, step, 0, (int) Math.min(STEP_BYTES, file.length() - at));
        TimeUnit.NANOSECONDS.sleep(rest * (System.nanoTime() - start));
      }
    }
  }
}
