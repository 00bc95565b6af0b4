package dev.deltaforge.spark.hdfs;

import dev.deltaforge.store.io.Folders;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.fs.FileAlreadyExistsException;

/**
 * Writes small files and the start of large ones, and races a slow write against a twin under
 * another name. HDFS adds five seconds for each DataNode to a pipeline's deadline, and no setting
 * takes them away; a twin gets a new pipeline, and soon one without the DataNode that the NameNode
 * no longer hears from. A pipeline across a missing link stalls in the same way, though each of its
 * DataNodes is well.
 *
 * <p>When HDFS is merely busy, twins would only make it busier. So few writes run at a time, and
 * slow means slow against the recent ones.
 */
final class HedgedWrites {
  private static final int MOST_ATTEMPTS = 5;
  private static final int WRITES_AT_ONCE = 32;
  private static final int SLOW_FACTOR = 5;

  private final Hdfs hdfs;
  private final Executor threads;
  private final Pipelines pipelines;
  private final Semaphore turns = new Semaphore(WRITES_AT_ONCE, true);
  private final AtomicLong usualMillis = new AtomicLong();

  HedgedWrites(Hdfs hdfs, Executor threads, Pipelines pipelines) {
    this.pipelines = pipelines;
    this.hdfs = hdfs;
    this.threads = threads;
  }

  /** Returns a name beside {@code path} that nobody else will use. */
  static String stagingName(String path) {
    return path.substring(0, path.lastIndexOf('/') + 1) + "." + Folders.uniqueName(0);
  }

  /** What follows the bytes that are raced. */
  enum Then {
    FINISH,
    /** The file stays open, on a pipeline that has just proved itself. */
    WRITE_ON
  }

  /** As {@link #write}, but waits its turn. Log entries do not, since many wait for each. */
  SyncedFile writeInTurn(String path, byte[] bytes, int length, Then then) throws IOException {
    try {
      turns.acquire();
    } catch (InterruptedException e) {
      throw Hdfs.interrupted();
    }
    try {
      return write(path, bytes, length, then);
    } finally {
      turns.release();
    }
  }

  /** Returns the file that holds the bytes: {@code path}, or a twin in its folder. */
  SyncedFile write(String path, byte[] bytes, int length, Then then) throws IOException {
    if (then == Then.WRITE_ON) {
      return race(path, bytes, length, then, List.of());
    }
    Pipeline pipeline = pipelines.take(path, length);
    long start = System.nanoTime();
    SyncedFile file = race(path, bytes, length, then, pipeline.nodes);
    if (file.path().equals(path)) {
      if (pipeline.nodes.isEmpty()) {
        pipeline.nodes = file.holders();
      }
      pipelines.giveBack(path, pipeline, Duration.ofNanos(System.nanoTime() - start));
    }
    return file;
  }

  /** Only the first attempt asks for the {@code favoured} DataNodes. */
  private SyncedFile race(
      String path, byte[] bytes, int length, Then then, List<InetSocketAddress> favoured)
      throws IOException {
    CompletionService<Boolean> attempts = new ExecutorCompletionService<>(threads);
    CompletableFuture<SyncedFile> winner = new CompletableFuture<>();
    long leastPatience = hdfs.duration("hedge-write-after").toMillis();
    int started = 0;
    int failed = 0;
    try {
      while (true) {
        if (started < MOST_ATTEMPTS) {
          String name = started++ == 0 ? path : stagingName(path);
          boolean isTwin = !name.equals(path);
          List<InetSocketAddress> nodes = isTwin ? List.of() : favoured;
          attempts.submit(() -> attempt(name, isTwin, nodes, bytes, length, then, winner));
        }
        long patience = Math.max(leastPatience, SLOW_FACTOR * usualMillis.get());
        Future<Boolean> ended = attempts.poll(patience, TimeUnit.MILLISECONDS);
        try {
          if (ended != null) {
            ended.get();
            return winner.join();
          }
        } catch (ExecutionException e) {
          if (++failed == MOST_ATTEMPTS || isRefusal(e.getCause())) {
            giveUp(winner);
            throw e.getCause() instanceof IOException io ? io : new IOException(e.getCause());
          }
        }
      }
    } catch (InterruptedException e) {
      giveUp(winner);
      throw Hdfs.interrupted();
    }
  }

  /** Attempts that end later then abandon their own files. */
  private void giveUp(CompletableFuture<SyncedFile> winner) {
    if (!winner.cancel(false)) {
      threads.execute(winner.join()::abandon);
    }
  }

  /** Returns whether it won. Only one does, and only that one's file is left open. */
  private boolean attempt(
      String name,
      boolean isTwin,
      List<InetSocketAddress> favoured,
      byte[] bytes,
      int length,
      Then then,
      CompletableFuture<SyncedFile> winner)
      throws IOException {
    long start = System.nanoTime();
    SyncedFile file = new SyncedFile(hdfs, name, favoured);
    boolean useful = false;
    try {
      file.write(bytes, 0, length);
      if (then == Then.FINISH) {
        file.finish();
      } else {
        file.flush();
      }
      useful = winner.complete(file);
      if (useful) {
        long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
        usualMillis.updateAndGet(usual -> (7 * usual + millis) / 8);
      }
      return useful;
    } catch (FileNotFoundException vanished) {
      // It may never have been journalled. If its folder is gone, the next attempt is refused.
      throw new IOException("the file vanished while it was written", vanished);
    } finally {
      if (!useful) {
        file.abandon();
        if (isTwin) {
          hdfs.client().delete(hdfs.resolve(name), false);
        }
      }
    }
  }

  /** Returns whether the name is taken or its folder is gone, which no other pipeline can mend. */
  private static boolean isRefusal(Throwable failure) {
    return failure instanceof FileNotFoundException
        || failure instanceof FileAlreadyExistsException;
  }
}
