package dev.deltaforge.hdfs;

import dev.deltaforge.hdfs.BlockPlacer.Pipeline;
import dev.deltaforge.hdfs.SpeculativeWrite.Writers;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/**
 * A file that gets its name, its block and its pipeline before its bytes are known. That takes two
 * of its three journalled calls off the writer's path. Hadoop asks for no block without a byte to
 * send, so the first ones must be known.
 *
 * <p>It is only the first attempt of a {@link SpeculativeWrite}. If it has failed or hangs when the
 * bytes come, another is made as usual.
 */
final class OpenedAhead {
  private final Writers writers;
  private final String path;
  private final byte[] start;
  private final Pipeline pipeline = new Pipeline();
  private final CompletableFuture<SyncedFile> file;

  OpenedAhead(Writers writers, String path, byte[] start) {
    this.writers = writers;
    this.path = path;
    this.start = start;
    file = CompletableFuture.supplyAsync(this::open, writers.threads());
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

  SyncedFile await() throws IOException {
    try {
      return file.get();
    } catch (ExecutionException e) {
      throw Hdfs.causeOf(e);
    } catch (InterruptedException e) {
      throw Hdfs.interrupted();
    }
  }

  /** Deletes a file that nobody has awaited, in the background. */
  void discard() {
    var unused =
        file.thenAcceptAsync(
            open -> {
              open.abandon();
              open.deleteQuietly();
            },
            writers.threads());
  }

  private SyncedFile open() {
    SyncedFile open = null;
    try {
      open = new SyncedFile(writers.hdfs(), path, writers.placer(), pipeline);
      open.write(start, 0, start.length);
      open.flush();
      return open;
    } catch (IOException e) {
      if (open != null) {
        // A later attempt may take the name, so the file is left to that one or to clean-up.
        open.abandon();
      }
      throw new CompletionException(e);
    }
  }
}
