package dev.deltaforge.hdfs;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.hdfs.SpeculativeWrite.CatchUp;
import dev.deltaforge.hdfs.SpeculativeWrite.Patience;
import dev.deltaforge.hdfs.SpeculativeWrite.Piece;
import dev.deltaforge.hdfs.SpeculativeWrite.Then;
import dev.deltaforge.hdfs.SpeculativeWrite.Writers;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;

/**
 * Writes small files and the pieces of large ones, and hedges a slow write with a speculative
 * attempt under another name. HDFS adds five seconds for each DataNode to a pipeline's deadline,
 * and no setting takes them away; a speculative attempt gets a pipeline of other DataNodes. A
 * pipeline across a missing link stalls in the same way, though each of its DataNodes is well.
 *
 * <p>The speculative attempt at a later piece first copies the earlier ones from the stalled file,
 * so a writer never holds more than two pieces.
 *
 * <p>When HDFS is merely busy, speculative attempts would only make it busier. So few writes run at
 * a time, and slow means slow against the recent ones.
 */
final class HedgedWrites {
  private static final int WRITES_AT_ONCE = 32;
  private static final int COPIES_AT_ONCE = 8;
  private static final int COPIED_BYTES_A_MILLI = 64 << 10;
  private static final int HOLDERS_KEPT = 256;

  private final Hdfs hdfs;
  private final Executor threads;
  private final Writers writers;
  private final SpareRoom spareRoom;
  private final Semaphore turns = new Semaphore(WRITES_AT_ONCE, true);
  private final AtomicLong usualMillis = new AtomicLong();
  private final AtomicLong usualLaterMillis = new AtomicLong();
  private final Semaphore copies = new Semaphore(COPIES_AT_ONCE, true);
  private final HedgedReads reads;
  private final long leastDelayMillis;

  /** The DataNodes of the files that were written lately, by path. A pack's are soon asked for. */
  private final Cache<String, List<DatanodeInfo>> holders =
      Caffeine.newBuilder().maximumSize(HOLDERS_KEPT).executor(Runnable::run).build();

  HedgedWrites(Hdfs hdfs, Executor threads, HedgedReads reads, SlowDataNodes slow) {
    writers = new Writers(hdfs, threads, BlockPlacer.installIn(hdfs, slow), slow);
    leastDelayMillis = hdfs.duration("hedge-write-after").toMillis();
    spareRoom = new SpareRoom(hdfs);
    this.reads = reads;
    this.hdfs = hdfs;
    this.threads = threads;
  }

  OpenedAhead openAhead(String path, byte[] start) {
    return new OpenedAhead(writers, spareRoom, path, start);
  }

  void noteHolders(String path, SyncedFile finished) {
    holders.put(path, finished.holders());
  }

  /** Returns where this client has lately written a whole file, or nothing. */
  List<DatanodeInfo> holdersOf(String path) {
    return Objects.requireNonNullElse(holders.getIfPresent(path), List.of());
  }

  /** As {@link #write}, but waits its turn. Log entries do not, since many wait for each. */
  SyncedFile writeInTurn(String path, Optional<OpenedAhead> ahead, Piece first) throws IOException {
    try {
      turns.acquire();
    } catch (InterruptedException e) {
      ahead.ifPresent(OpenedAhead::discard);
      throw Hdfs.interrupted();
    }
    try {
      return write(path, ahead, first);
    } finally {
      turns.release();
    }
  }

  /**
   * Returns the file that holds the bytes: {@code path}, or a speculative attempt's in its folder.
   * It takes over the file that was opened ahead at that path, if any.
   */
  SyncedFile write(String path, Optional<OpenedAhead> ahead, Piece first) throws IOException {
    var patience =
        new Patience(HedgedReads.scaledTo(first.length(), leastDelayMillis), leastDelayMillis);
    var write = new SpeculativeWrite(writers, path, first, usualMillis);
    if (ahead.isEmpty()) {
      return write.run(patience);
    } else if (!ahead.get().fits(first.bytes(), first.length())) {
      ahead.get().discard();
      throw new IllegalArgumentException(path + " does not begin as it was announced.");
    } else if (first.then() == Then.WRITE_ON) {
      // A long file would have too many of its small blocks.
      ahead.get().abandon();
      return write.runBeside(patience);
    }
    return write.run(ahead.get().pipeline(), ahead.get()::await, CatchUp.NOTHING, patience);
  }

  /**
   * Adds a piece to an open file, which the caller must not use again. Returns the file that holds
   * all its bytes and the piece: the same one, or a speculative attempt's in the folder of {@code
   * path}.
   */
  SyncedFile extend(String path, SyncedFile open, byte[] bytes, int length, Then then)
      throws IOException {
    Prefix prefix = open.written();
    // Such a piece may wait for a whole block to be synced, and a speculative attempt has the
    // prefix to copy.
    long hedgeDelay = 2 * leastDelayMillis + prefix.length() / COPIED_BYTES_A_MILLI;
    var piece = new Piece(prefix.length(), bytes, length, then);
    return new SpeculativeWrite(writers, path, piece, usualLaterMillis)
        .run(
            open.pipeline(),
            () -> open,
            (target, wanted) -> copy(prefix, target, wanted),
            new Patience(hedgeDelay, hedgeDelay));
  }

  /** As {@link #extend}, for a piece that is not the last. Returns at once. */
  CompletableFuture<SyncedFile> extendInBackground(
      String path, SyncedFile open, byte[] bytes, int length) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return extend(path, open, bytes, length, Then.WRITE_ON);
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        threads);
  }

  private void copy(Prefix prefix, SyncedFile target, BooleanSupplier wanted) throws IOException {
    copies.acquireUninterruptibly();
    try {
      prefix.copyTo(target, hdfs, reads, wanted);
    } finally {
      copies.release();
    }
  }
}
