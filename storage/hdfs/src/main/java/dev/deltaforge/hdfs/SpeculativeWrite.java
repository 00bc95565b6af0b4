package dev.deltaforge.hdfs;

import dev.deltaforge.hdfs.BlockPlacer.Pipeline;
import dev.deltaforge.store.io.Folders;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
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
 * speculative attempt in a new file of the same folder, on other DataNodes. Only one attempt wins,
 * and only that one's file is left open. One thread runs an instance, once.
 */
final class SpeculativeWrite {
  private static final Logger LOG = LoggerFactory.getLogger(SpeculativeWrite.class);
  private static final int MOST_ATTEMPTS = 8;
  private static final int SLOW_FACTOR = 5;
  private static final int LAST_LATER_BY = 6;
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

  /** Bytes that belong at this position of their file. */
  record Piece(long position, byte[] bytes, int length, Then then) {}

  /** What all writes of one client share. */
  record Writers(Hdfs hdfs, Executor threads, BlockPlacer placer, SlowDataNodes slow) {}

  /**
   * How long an attempt is left alone, at least.
   *
   * @param firstMillis the first attempt's time. Each further one gets twice as much
   * @param fullMillis the limit of that doubling, and the time of an attempt that waits for the
   *     NameNode
   */
  record Patience(long firstMillis, long fullMillis) {}

  private final Writers writers;
  private final Hdfs hdfs;
  private final Executor threads;
  private final String path;
  private final Piece piece;

  /** How long recent pieces of this kind took. A winner adds its own time. */
  private final AtomicLong usualMillis;

  private final CompletableFuture<SyncedFile> winner = new CompletableFuture<>();

  /** In the order in which their attempts began. */
  private final List<Pipeline> pipelines = new ArrayList<>();

  SpeculativeWrite(Writers writers, String path, Piece piece, AtomicLong usualMillis) {
    this.writers = writers;
    hdfs = writers.hdfs();
    threads = writers.threads();
    this.path = path;
    this.piece = piece;
    this.usualMillis = usualMillis;
  }

  /** Returns a name beside {@code path} that nobody else will use. */
  static String stagingName(String path) {
    return path.substring(0, path.lastIndexOf('/') + 1) + "." + Folders.uniqueName(0);
  }

  /** Returns the file that got the piece: a new one at the path, or another. */
  SyncedFile run(Patience patience) throws IOException {
    var first = new Pipeline();
    return run(first, () -> create(path, first), CatchUp.NOTHING, patience);
  }

  /** As {@link #run(Patience)}, but it leaves the path to an attempt that has been given up. */
  SyncedFile runBeside(Patience patience) throws IOException {
    var first = new Pipeline();
    return run(first, () -> create(stagingName(path), first), CatchUp.NOTHING, patience);
  }

  /** Returns the file that got the piece: the open one, which has that pipeline, or another. */
  SyncedFile run(Pipeline first, Hdfs.Call<SyncedFile> open, CatchUp catchUp, Patience patience)
      throws IOException {
    CompletionService<Boolean> attempts = new ExecutorCompletionService<>(threads);
    pipelines.add(first);
    attempts.submit(() -> attempt(open, CatchUp.NOTHING));
    long start = System.nanoTime();
    int failed = 0;
    int uncounted = 0;
    long zoneMissedBy = start;
    ExecutionException reported = null;
    try {
      for (int started = 1; ; ) {
        Future<Boolean> ended = awaitAny(attempts, patience);
        try {
          if (ended != null) {
            ended.get();
            SyncedFile file = winner.join();
            judge(file.pipeline());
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
          if (hadNoPipeline && uncounted == 0) {
            // A write may have stalled for long before the zone was lost.
            zoneMissedBy = System.nanoTime() + UNTIL_A_ZONE_IS_MISSED.toNanos();
          }
          if (hadNoPipeline && zoneMissedBy - System.nanoTime() > 0) {
            // Until then the NameNode offers a lost zone's DataNodes, even those that are excluded.
            Thread.sleep(uncounted++ == 0 ? 0 : patience.fullMillis());
          } else if (++failed == MOST_ATTEMPTS || isRefusal(e.getCause())) {
            giveUp();
            throw Hdfs.causeOf(reported);
          }
        }
        if (started < MOST_ATTEMPTS + uncounted && !winner.isDone()) {
          started++;
          var next = new Pipeline();
          next.keepOff(pipelines);
          pipelines.add(next);
          attempts.submit(() -> attempt(() -> create(stagingName(path), next), catchUp));
        }
      }
    } catch (InterruptedException e) {
      giveUp();
      throw Hdfs.interrupted();
    }
  }

  /** Returns an attempt that has ended, or null if it is time for another. */
  private Future<Boolean> awaitAny(CompletionService<Boolean> attempts, Patience patience)
      throws InterruptedException {
    long slow = SLOW_FACTOR * usualMillis.get();
    if (pipelines.size() == MOST_ATTEMPTS - 1) {
      // Spent sooner, the last attempt would meet the same silent DataNodes as all before it.
      return attempts.poll(
          Math.max(slow, LAST_LATER_BY * patience.fullMillis()), TimeUnit.MILLISECONDS);
    }
    long full = Math.max(slow, patience.fullMillis());
    long doubled = patience.firstMillis() << Math.min(pipelines.size() - 1, MOST_ATTEMPTS);
    long early = Math.min(full, Math.max(slow, doubled));
    Future<Boolean> ended = attempts.poll(early, TimeUnit.MILLISECONDS);
    return ended == null && pipelines.get(pipelines.size() - 1).awaitsNameNode()
        ? attempts.poll(full - early, TimeUnit.MILLISECONDS)
        : ended;
  }

  /** Only an attempt that was overtaken counts against its DataNodes: all may just be busy. */
  private void judge(Pipeline won) {
    pipelines.subList(0, pipelines.indexOf(won)).stream()
        .flatMap(overtaken -> overtaken.nodes().stream())
        .filter(node -> !won.nodes().contains(node))
        .forEach(writers.slow()::strike);
    writers.slow().noteSound(won.nodes());
    won.keepOff(List.of());
  }

  private SyncedFile create(String name, Pipeline pipeline) throws IOException {
    return new SyncedFile(hdfs, name, writers.placer(), pipeline, OptionalLong.empty());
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
      int sent = Math.toIntExact(file.size() - piece.position());
      file.write(piece.bytes(), sent, piece.length() - sent);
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
    if (!loser.path().equals(path)) {
      loser.deleteQuietly();
    }
  }

  /** Returns whether the name is taken or its folder is gone, which no other pipeline can fix. */
  private static boolean isRefusal(Throwable failure) {
    return failure instanceof FileNotFoundException
        || failure instanceof FileAlreadyExistsException;
  }
}
