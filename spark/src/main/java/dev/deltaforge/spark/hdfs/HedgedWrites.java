package dev.deltaforge.spark.hdfs;

import dev.deltaforge.store.io.Folders;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.fs.FileAlreadyExistsException;

/**
 * Writes small files, and races a slow write against a twin under another name. HDFS adds five
 * seconds for each DataNode to a pipeline's deadline, and no setting takes them away; a twin gets a
 * new pipeline, and soon one without the DataNode that the NameNode no longer hears from.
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
  private final Semaphore turns = new Semaphore(WRITES_AT_ONCE, true);
  private final AtomicLong usualMillis = new AtomicLong();

  HedgedWrites(Hdfs hdfs, Executor threads) {
    this.hdfs = hdfs;
    this.threads = threads;
  }

  /** Returns a name beside {@code path} that nobody else will use. */
  static String stagingName(String path) {
    return path.substring(0, path.lastIndexOf('/') + 1) + "." + Folders.uniqueName(0);
  }

  /** As {@link #write}, but waits its turn. Log entries do not, since many wait for each. */
  String writeInTurn(String path, byte[] bytes, int length) throws IOException {
    try {
      turns.acquire();
    } catch (InterruptedException e) {
      throw Hdfs.interrupted();
    }
    try {
      return write(path, bytes, length);
    } finally {
      turns.release();
    }
  }

  /** Returns the finished file that holds the bytes: {@code path}, or a twin in its folder. */
  String write(String path, byte[] bytes, int length) throws IOException {
    CompletionService<String> attempts = new ExecutorCompletionService<>(threads);
    AtomicBoolean over = new AtomicBoolean();
    long leastPatience = hdfs.duration("hedge-write-after").toMillis();
    int started = 0;
    int failed = 0;
    try {
      while (true) {
        if (started < MOST_ATTEMPTS) {
          String name = started++ == 0 ? path : stagingName(path);
          attempts.submit(() -> attempt(name, !name.equals(path), bytes, length, over));
        }
        long patience = Math.max(leastPatience, SLOW_FACTOR * usualMillis.get());
        Future<String> ended = attempts.poll(patience, TimeUnit.MILLISECONDS);
        try {
          if (ended != null) {
            return ended.get();
          }
        } catch (ExecutionException e) {
          if (++failed == MOST_ATTEMPTS || isRefusal(e.getCause())) {
            throw e.getCause() instanceof IOException io ? io : new IOException(e.getCause());
          }
        }
      }
    } catch (InterruptedException e) {
      throw Hdfs.interrupted();
    } finally {
      over.set(true);
    }
  }

  private String attempt(String name, boolean isTwin, byte[] bytes, int length, AtomicBoolean over)
      throws IOException {
    long start = System.nanoTime();
    SyncedFile file = new SyncedFile(hdfs, name);
    boolean useful = false;
    try {
      file.write(bytes, 0, length);
      file.finish();
      useful = !over.get();
      if (useful) {
        long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
        usualMillis.updateAndGet(usual -> (7 * usual + millis) / 8);
      }
      return name;
    } catch (FileNotFoundException vanished) {
      // It may never have been journalled. If its folder is gone, the next attempt is refused.
      throw new IOException("the file vanished while it was written", vanished);
    } finally {
      file.abandon();
      if (isTwin && !useful) {
        hdfs.client().delete(hdfs.resolve(name), false);
      }
    }
  }

  /** Returns whether the name is taken or its folder is gone, which no other pipeline can mend. */
  private static boolean isRefusal(Throwable failure) {
    return failure instanceof FileNotFoundException
        || failure instanceof FileAlreadyExistsException;
  }
}
