package dev.deltaforge.hdfs;

import dev.deltaforge.store.io.NewFile;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;

/**
 * A new file that goes through one stream of Hadoop's, for when hedged writes are switched off. It
 * is synced, counted and journalled like any other {@link SyncedFile}.
 */
final class StreamWriter implements NewFile {
  private final Hdfs hdfs;
  private final Executor threads;
  private final String path;

  /** Null until it is first needed. */
  private SyncedFile file;

  /** Null until writing ends. */
  private CompletableFuture<Void> finishing;

  StreamWriter(Hdfs hdfs, Executor threads, String path) {
    this.hdfs = hdfs;
    this.threads = threads;
    this.path = path;
  }

  /** Writes and finishes a whole file. */
  static SyncedFile writeAll(Hdfs hdfs, String path, byte[] content) throws IOException {
    SyncedFile file = new SyncedFile(hdfs, path);
    try {
      file.write(content, 0, content.length);
      file.finish();
      return file;
    } catch (IOException e) {
      file.abandon();
      // Not as it is: a FileNotFoundException would say that the folder is gone.
      throw new IOException("the write failed: " + e, e);
    }
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    try {
      opened().write(bytes, offset, length);
    } catch (IOException e) {
      throw hdfs.failure("write", path, e);
    }
  }

  @Override
  public void endWriting() {
    if (finishing == null) {
      finishing = CompletableFuture.runAsync(this::finishNow, threads);
    }
  }

  @Override
  public void finish() {
    endWriting();
    try {
      finishing.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : hdfs.failure("finish", path, Hdfs.causeOf(e));
    } catch (InterruptedException e) {
      throw hdfs.failure("finish", path, Hdfs.interrupted());
    }
  }

  @Override
  public void close() {
    if (finishing == null && file != null) {
      file.abandon();
    }
  }

  private void finishNow() {
    try {
      opened().finish();
    } catch (IOException e) {
      throw hdfs.failure("finish", path, e);
    }
  }

  private SyncedFile opened() throws IOException {
    if (file == null) {
      file = new SyncedFile(hdfs, path);
    }
    return file;
  }
}
