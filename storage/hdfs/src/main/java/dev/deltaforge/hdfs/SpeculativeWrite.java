package dev.deltaforge.hdfs;

import dev.deltaforge.store.io.Folders;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one piece of a file. Whenever all attempts so far are slow, or one fails, it starts a
 * speculative attempt in a new file of the same folder. Only one attempt wins, and only that one's
 * file is left open. One thread runs an instance, once.
 */
final class SpeculativeWrite {
  private static final Logger LOG = LoggerFactory.getLogger(SpeculativeWrite.class);
  private static final int MOST_ATTEMPTS = 5;
  private static final int SLOW_FACTOR = 5;
  private static final String NO_PIPELINE = "Unable to create new block";
  private static final Duration UNTIL_A_ZONE_IS_MISSED = Duration.ofSeconds(10);

  /** Gives a speculative attempt's empty file the pieces that came before this one. */
  interface CatchUp {
    CatchUp NOTHING = (target, wanted) -> {};

    void fill(SyncedFile target, BooleanSupplier wanted) throws IOException;
  }

  /** What follows the piece. */
  enum Then {
    FINISH,
    /** The file stays open, on a pipeline that has just proved itself. */
    WRITE_ON
  }

  record Piece(byte[] bytes, int length, Then then) {}

  private final Hdfs hdfs;
  private final Executor threads;
  private final String path;
  private final Piece piece;

  /** How long recent pieces of this kind took. A winner adds its own time. */
  private final AtomicLong usualMillis;

  private final CompletableFuture<SyncedFile> winner = new CompletableFuture<>();

  SpeculativeWrite(Hdfs hdfs, Executor threads, String path, Piece piece, AtomicLong usualMillis) {
    this.hdfs = hdfs;
    this.threads = threads;
    this.path = path;
    this.piece = piece;
    this.usualMillis = usualMillis;
  }

  /** Returns a name beside {@code path} that nobody else will use. */
  static String stagingName(String path) {
    return path.substring(0, path.lastIndexOf('/') + 1) + "." + Folders.uniqueName(0);
  }

  /**
   * Returns the file that got the piece: the {@code first} attempt's, or a speculative attempt's.
   */
  SyncedFile run(Hdfs.Call<SyncedFile> first, CatchUp catchUp, long leastDelayMillis)
      throws IOException {
    CompletionService<Boolean> attempts = new ExecutorCompletionService<>(threads);
    attempts.submit(() -> attempt(first, CatchUp.NOTHING));
    long start = System.nanoTime();
    int failed = 0;
    int uncounted = 0;
    ExecutionException reported = null;
    try {
      for (int started = 1; ; ) {
        long hedgeDelay = Math.max(leastDelayMillis, SLOW_FACTOR * usualMillis.get());
        Future<Boolean> ended = attempts.poll(hedgeDelay, TimeUnit.MILLISECONDS);
        try {
          if (ended != null) {
            ended.get();
            SyncedFile file = winner.join();
            if (started > 1) {
              long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
              LOG.info("A write to {} took {} attempts and {} ms.", path, started, millis);
            }
            return file;
          }
        } catch (ExecutionException e) {
          boolean hadNoPipeline = String.valueOf(e.getCause().getMessage()).startsWith(NO_PIPELINE);
          if (reported == null || !hadNoPipeline) {
            // An attempt that reached the DataNodes can say what they lack.
            reported = e;
          }
          if (hadNoPipeline && System.nanoTime() - start < UNTIL_A_ZONE_IS_MISSED.toNanos()) {
            // Until then the NameNode offers a lost zone's DataNodes, even those that are excluded.
            Thread.sleep(uncounted++ == 0 ? 0 : leastDelayMillis);
          } else if (++failed == MOST_ATTEMPTS || isRefusal(e.getCause())) {
            giveUp();
            throw Hdfs.causeOf(reported);
          }
        }
        if (started < MOST_ATTEMPTS + uncounted && !winner.isDone()) {
          started++;
          attempts.submit(() -> attempt(this::newSpeculativeFile, catchUp));
        }
      }
    } catch (InterruptedException e) {
      giveUp();
      throw Hdfs.interrupted();
    }
  }

  private SyncedFile newSpeculativeFile() throws IOException {
    return new SyncedFile(hdfs, stagingName(path));
  }

  /** Attempts that end later then abandon their own files. */
  private void giveUp() {
    if (!winner.cancel(false)) {
      threads.execute(winner.join()::abandon);
    }
  }

  /** Returns whether it won. */
  private boolean attempt(Hdfs.Call<SyncedFile> opening, CatchUp catchUp) throws IOException {
    long start = System.nanoTime();
    SyncedFile file = opening.make();
    boolean won = false;
    try {
      catchUp.fill(file, () -> !winner.isDone());
      file.write(piece.bytes(), 0, piece.length());
      if (piece.then() == Then.FINISH) {
        file.finish();
      } else {
        file.flush();
      }
      won = winner.complete(file);
      if (won && catchUp == CatchUp.NOTHING) {
        long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
        usualMillis.updateAndGet(usual -> (7 * usual + millis) / 8);
      }
      return won;
    } catch (FileNotFoundException vanished) {
      // It may never have been journalled. If its folder is gone, the next attempt is refused.
      throw new IOException("the file vanished while it was written", vanished);
    } finally {
      if (!won) {
        file.abandon();
        // Until an attempt has won, a speculative attempt may be copying from it.
        winner.whenComplete((other, givenUp) -> deleteIfStaged(file));
      }
    }
  }

  /** The file at the path itself stays, since by now that may be the winner's. */
  private void deleteIfStaged(SyncedFile loser) {
    try {
      if (!loser.path().equals(path)) {
        hdfs.client().delete(hdfs.resolve(loser.path()), false);
      }
    } catch (IOException e) {
      // Nobody names the file, so it only takes room until its folder is cleaned up.
    }
  }

  /** Returns whether the name is taken or its folder is gone, which no other pipeline can fix. */
  private static boolean isRefusal(Throwable failure) {
    return failure instanceof FileNotFoundException
        || failure instanceof FileAlreadyExistsException;
  }
}
