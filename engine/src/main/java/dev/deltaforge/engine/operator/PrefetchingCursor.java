package dev.deltaforge.engine.operator;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.store.cache.SharedFiles;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import dev.deltaforge.zset.io.Descriptors;
import dev.deltaforge.zset.io.FileIO;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.slf4j.LoggerFactory;

/**
 * Passes an operator's rows on unchanged. When its lookups miss the cache of a remote store, this
 * takes the next rows early and looks their keys up on many threads, so that the round trips
 * overlap and the operator then finds its pages in the cache.
 *
 * <p>What those threads read is thrown away. The operator makes every lookup itself, so its results
 * and its errors are what they would have been without them.
 */
public final class PrefetchingCursor extends Cursor {
  /** Fewer misses than this, as for one small new file, are not worth starting threads for. */
  private static final int LEAST_MISSES = 4;

  /** A machine with many cores may have only one task for a small run. */
  private static final int THREADS =
      Math.max(16, Math.min(64, 8 * Runtime.getRuntime().availableProcessors()));

  /** Limits what must stay in the cache until the operator comes to it. */
  private static final int MOST_KEYS = 2048;

  /** The threads' buffers are outside the task's memory, so huge rows are left to the operator. */
  private static final int MOST_BUFFER_BYTES = 512 << 10;

  /** In an outage a read takes long to fail, and the operator must then wait as long again. */
  private static final int STALL_TIMEOUT_MILLIS = 2000;

  /** An attempt that has lost a race must soon give its thread to the next stage. */
  private static final int POLL_MILLIS = 50;

  private static final int MOST_OPEN_FILES = 256;
  private static final int ROW_OVERHEAD_BYTES = 64;

  private record Row(byte[] bytes, int shared, long weight) {}

  private final Cursor rows;
  private final Lookups lookups;
  private final OperatorContext context;
  private final LongSupplier misses;
  private final Queue<Row> taken = new ArrayDeque<>();
  private long nextAtMisses;
  private boolean ended;
  private volatile boolean isStopped;

  private PrefetchingCursor(
      Cursor rows, Lookups lookups, OperatorContext context, LongSupplier misses) {
    this.rows = rows;
    this.lookups = lookups;
    this.context = context;
    this.misses = misses;
    nextAtMisses = misses.getAsLong() + LEAST_MISSES;
  }

  /** Returns {@code rows} themselves if there is no cache, or not all keys will be looked up. */
  public static Cursor over(Cursor rows, Operator operator, OperatorContext context) {
    Lookups lookups = operator.lookups().orElse(null);
    LongSupplier misses = context.reader().files().cacheMisses().orElse(null);
    // An incremental dry run is a sample.
    boolean looksUpAll = !context.shardInput().full() && !context.isDryRun();
    return lookups != null && misses != null && looksUpAll
        ? new PrefetchingCursor(rows, lookups, context, misses)
        : rows;
  }

  @Override
  public boolean next() {
    if (taken.isEmpty() && !ended && !isStopped && misses.getAsLong() >= nextAtMisses) {
      nextAtMisses = misses.getAsLong() + LEAST_MISSES;
      prefetch(takeRows());
    }
    Row early = taken.poll();
    if (early != null) {
      row = early.bytes();
      length = row.length;
      shared = early.shared();
      weight = early.weight();
      return true;
    }
    if (ended || !rows.next()) {
      return false;
    }
    standOn(rows);
    return true;
  }

  /** Fills {@link #taken}, and returns the different keys there. */
  private List<byte[]> takeRows() {
    List<byte[]> keys = new ArrayList<>();
    byte[] key = {};
    for (long room = context.memoryBytes() / 64; room > 0 && keys.size() < MOST_KEYS; ) {
      if (!rows.next()) {
        ended = true;
        break;
      }
      taken.add(new Row(Arrays.copyOf(rows.row(), rows.length()), rows.shared(), rows.weight()));
      room -= 2L * rows.length() + ROW_OVERHEAD_BYTES;
      int keyEnd = lookups.keyEnd().applyAsInt(rows);
      if (keyEnd > 0 && !Arrays.equals(key, 0, key.length, rows.row(), 0, keyEnd)) {
        key = Arrays.copyOf(rows.row(), keyEnd);
        keys.add(key);
      }
    }
    return keys;
  }

  /** Gives each thread a range of the keys, so that few of them fetch the same page. */
  private void prefetch(List<byte[]> keys) {
    ExecutorService threads = Executors.newFixedThreadPool(THREADS);
    try (SharedFiles files =
        new SharedFiles(context.reader().files(), Descriptors.share(64, MOST_OPEN_FILES))) {
      List<Future<?>> ranges = new ArrayList<>();
      AtomicBoolean advanced = new AtomicBoolean();
      int each = (keys.size() + THREADS - 1) / THREADS;
      for (int from = 0; from < keys.size(); from += each) {
        List<byte[]> range = keys.subList(from, Math.min(keys.size(), from + each));
        ranges.add(threads.submit(() -> lookUp(range, files, advanced)));
      }
      threads.shutdown();
      for (int stalled = 0; !threads.awaitTermination(POLL_MILLIS, TimeUnit.MILLISECONDS); ) {
        // The job's code may be on the stack, so the operator's next key ends the attempt.
        isStopped = TaskMonitor.current().isUnwanted();
        stalled = advanced.getAndSet(false) ? 0 : stalled + POLL_MILLIS;
        if (isStopped || stalled >= STALL_TIMEOUT_MILLIS) {
          return;
        }
      }
      for (Future<?> range : ranges) {
        range.get();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      nextAtMisses = Long.MAX_VALUE;
    } catch (ExecutionException e) {
      LoggerFactory.getLogger(PrefetchingCursor.class)
          .info("Going on without prefetching: {}", e.getCause().toString());
      nextAtMisses = Long.MAX_VALUE;
    } finally {
      // An interrupt would close files of the cache that other tasks are reading.
      if (!isStopped) {
        threads.shutdownNow();
      }
    }
  }

  private void lookUp(List<byte[]> keys, FileIO files, AtomicBoolean advanced) {
    try (SegmentReader reader = new SegmentReader(files)) {
      reader.refuseBuffersOver(MOST_BUFFER_BYTES);
      for (String set : lookups.sets()) {
        ZSetCursor saved = reader.set(context.shardInput().saved().getOrDefault(set, List.of()));
        Consumer<Cursor> followUp = lookups.followUp().open(context, set, reader);
        for (byte[] key : keys) {
          if (isStopped) {
            return;
          } else if (saved.select(key, key.length).next()) {
            followUp.accept(saved);
          }
          advanced.set(true);
        }
      }
    }
  }

  /**
   * The lookups that an operator makes in its saved sets for each row that it receives.
   *
   * @param keyEnd gives how many of the row's first bytes are looked up, or 0 if none are
   * @param followUp what it goes on to read for a row that it finds
   */
  public record Lookups(ToIntFunction<Cursor> keyEnd, List<String> sets, FollowUp followUp) {
    /** Reads what a saved row refers to, only to bring that into the cache. */
    public interface FollowUp {
      /** Returns what takes the set's rows, on the calling thread and through its own reader. */
      Consumer<Cursor> open(OperatorContext context, String set, SegmentReader reader);
    }

    public Lookups(ToIntFunction<Cursor> keyEnd, List<String> sets) {
      this(keyEnd, sets, (context, set, reader) -> row -> {});
    }

    /** Says that each row's key is looked up in each of the sets. */
    public static Lookups ofKeys(Shape key, List<String> sets) {
      RowReader in = new RowReader();
      return new Lookups(
          row -> {
            key.skip(in.reset(row.row(), Partitions.PREFIX));
            return in.position();
          },
          sets);
    }

    public Lookups followedBy(FollowUp more) {
      return new Lookups(keyEnd, sets, more);
    }
  }
}
