package dev.deltaforge.hdfs;

import dev.deltaforge.hdfs.BlockPlacer.Pipeline;
import dev.deltaforge.hdfs.SpeculativeWrite.Writers;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/**
 * A file that gets its name, its block and its pipeline before its bytes are known. That takes two
 * of its three journalled calls off the writer's path. Hadoop asks for no block without a byte to
 * send, so the first ones must be known.
 *
 * <p>It is only the first attempt of a {@link SpeculativeWrite}. If it has failed or hangs when the
 * bytes come, another is made as usual.
 */
final class OpenedAhead {
  /**
   * A quota counts a whole block while it waits, so that only just holds the largest first piece.
   */
  private static final long BLOCK_BYTES = 2L * HdfsWriter.FIRST_PIECE_BYTES;

  private final Writers writers;
  private final String path;
  private final byte[] start;
  private final Pipeline pipeline = new Pipeline();
  private final CompletableFuture<Optional<SyncedFile>> file;
  private final CompletableFuture<Void> waitEnds = new CompletableFuture<>();

  OpenedAhead(Writers writers, SpareRoom room, String path, byte[] start) {
    this.writers = writers;
    this.path = path;
    this.start = start;
    file = CompletableFuture.supplyAsync(() -> open(room), writers.threads());
  }

  String path() {
    return path;
  }

  Pipeline pipeline() {
    return pipeline;
  }

  /** Returns whether a file with these bytes begins as this one does. */
  boolean fits(byte[] bytes, int length) {
    return length >= start.length && Arrays.equals(start, 0, start.length, bytes, 0, start.length);
  }

  boolean hasFailed() {
    return file.isCompletedExceptionally();
  }

  /** If there was no room to open the file ahead, it is opened now. */
  SyncedFile await() throws IOException {
    try {
      Optional<SyncedFile> open = file.get();
      return open.isPresent() ? open.get() : create(OptionalLong.empty());
    } catch (ExecutionException e) {
      throw Hdfs.causeOf(e);
    } catch (InterruptedException e) {
      throw Hdfs.interrupted();
    } finally {
      waitEnds.complete(null);
    }
  }

  /** Closes the file in the background. It is not deleted, since another will take its name. */
  void abandon() {
    endWith(SyncedFile::abandon);
  }

  /** Deletes a file that nobody has awaited, in the background. */
  void discard() {
    endWith(
        open -> {
          open.abandon();
          open.deleteQuietly();
        });
  }

  private void endWith(Consumer<SyncedFile> end) {
    waitEnds.complete(null);
    var unused = file.thenAcceptAsync(open -> open.ifPresent(end), writers.threads());
  }

  private SyncedFile create(OptionalLong blockBytes) throws IOException {
    return new SyncedFile(writers.hdfs(), path, writers.placer(), pipeline, blockBytes);
  }

  private Optional<SyncedFile> open(SpareRoom room) {
    SyncedFile open = null;
    try {
      if (!room.take()) {
        return Optional.empty();
      }
      var unused = waitEnds.thenRun(room::giveBack);
      open = create(OptionalLong.of(BLOCK_BYTES));
      open.write(start, 0, start.length);
      open.flush();
      return Optional.of(open);
    } catch (IOException e) {
      waitEnds.complete(null);
      if (open != null) {
        // A later attempt may take the name, so the file is left to that one or to clean-up.
        open.abandon();
      }
      throw new CompletionException(e);
    }
  }
}
