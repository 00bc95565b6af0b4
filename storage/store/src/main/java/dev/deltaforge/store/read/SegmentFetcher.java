package dev.deltaforge.store.read;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.OpenFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Reads segments before any reader needs them, which brings them into the cache on disk. */
final class SegmentFetcher implements AutoCloseable {
  private static final int THREADS = 8;
  private static final int READ_BYTES = 1 << 20;

  private final FileIO files;
  private final long mostBytes;
  private final Set<Segment> begun = ConcurrentHashMap.newKeySet();
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          Daemons.named("segment-fetcher"));

  private Set<Segment> wanted = Set.of();

  SegmentFetcher(FileIO files, long mostBytes) {
    this.mostBytes = mostBytes;
    this.files = files;
    threads.allowCoreThreadTimeOut(true);
  }

  /**
   * Fetches as many as fit, in the background until the next call. The smallest come first, since a
   * lookup reads as much of those as of any. It waits {@code most} for those that are new since the
   * last call.
   */
  synchronized void fetch(Collection<Segment> segments, Duration most) {
    threads.getQueue().clear();
    Set<Segment> before = wanted;
    wanted = Set.copyOf(segments);
    begun.retainAll(wanted);
    List<CompletableFuture<?>> fetches = new ArrayList<>();
    long bytes = 0;
    for (Segment segment :
        segments.stream().sorted(Comparator.comparingLong(Segment::bytes)).toList()) {
      bytes += segment.bytes();
      if (bytes <= mostBytes && !begun.contains(segment)) {
        CompletableFuture<?> fetch = CompletableFuture.runAsync(() -> read(segment), threads);
        if (!before.contains(segment)) {
          fetches.add(fetch);
        }
      }
    }
    CompletableFuture.allOf(fetches.toArray(CompletableFuture[]::new))
        .completeOnTimeout(null, most.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  @Override
  public void close() {
    threads.getQueue().clear();
    threads.shutdown();
  }

  private void read(Segment segment) {
    begun.add(segment);
    long end = segment.rootOffset() + segment.rootSize();
    long start = Math.max(0, end - segment.bytes());
    byte[] buffer = new byte[(int) Math.min(READ_BYTES, end - start)];
    try (OpenFile file = files.open(segment.file())) {
      for (long at = start; at < end && !threads.isShutdown(); at += buffer.length) {
        file.read(at, buffer, 0, (int) Math.min(buffer.length, end - at));
      }
    } catch (DeltaForgeException e) {
      begun.remove(segment);
      // The reader that needs this segment tries again, and reports the failure.
    }
  }
}
