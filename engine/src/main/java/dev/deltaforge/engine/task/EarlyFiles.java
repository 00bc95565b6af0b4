package dev.deltaforge.engine.task;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * The files that a workflow's tasks in this process begin for its later tasks, so that those need
 * not wait for the storage. Some are opened before their bytes are known, and some are saved while
 * later stages run. No result rests on either: a task that finds none here writes its own.
 * Thread-safe.
 */
public final class EarlyFiles implements AutoCloseable {
  private static final Executor SAVERS = Executors.newCachedThreadPool(Daemons.detached("saver"));

  private final FileIO files;

  /** By {@link #stemOf}, the path of the file that was opened, until a task claims it. */
  private final Map<String, Optional<String>> unclaimed = new HashMap<>();

  private final Map<String, NewFile> opened = new HashMap<>();
  private final Map<String, CompletableFuture<Void>> saves = new ConcurrentHashMap<>();
  private boolean isClosed;

  public EarlyFiles(FileIO files) {
    this.files = files;
  }

  /** Opens a file of segments for {@link #claim}, unless one with such a name was opened before. */
  public synchronized void openAhead(String path) {
    if (!isClosed && !unclaimed.containsKey(stemOf(path))) {
      Optional<NewFile> file = SegmentFile.createAhead(files, path);
      file.ifPresent(it -> opened.put(path, it));
      unclaimed.put(stemOf(path), file.map(any -> path));
    }
  }

  /** Returns the path of an open file whose name differs only in its random end, or this path. */
  public synchronized String claim(String path) {
    Optional<String> open = unclaimed.replace(stemOf(path), Optional.empty());
    return open == null || isClosed ? path : open.orElse(path);
  }

  /** Returns a view of a task's files in which a claimed path has its open file. */
  public FileIO before(FileIO others) {
    return new FileIO() {
      @Override
      public NewFile create(String path) {
        return take(path).orElseGet(() -> others.create(path));
      }

      @Override
      public OpenFile open(String path) {
        return others.open(path);
      }
    };
  }

  /** Starts the write of a whole file, and returns at once. */
  public void save(String path, Runnable write) {
    saves.put(path, CompletableFuture.runAsync(write, SAVERS));
  }

  /** Returns whether {@link #awaitSaved} can tell of this file. */
  public boolean saves(String path) {
    return saves.containsKey(path);
  }

  /** Returns once the file is durable. If it throws, the file is forgotten. */
  public void awaitSaved(String path) {
    try {
      Optional.ofNullable(saves.get(path)).orElseThrow(() -> forgotten(path)).join();
    } catch (CompletionException e) {
      saves.remove(path);
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) e.getCause();
    }
  }

  /** Returns once no file is being saved. */
  public void awaitQuiet() {
    saves.values().forEach(save -> save.exceptionally(failure -> null).join());
  }

  /** Discards the files that no task has taken. It does not wait. */
  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      opened.values().forEach(NewFile::close);
    }
  }

  private synchronized Optional<NewFile> take(String path) {
    if (isClosed && opened.containsKey(path)) {
      // The file at that path is being deleted.
      throw forgotten(path);
    }
    return Optional.ofNullable(opened.remove(path));
  }

  private static DeltaForgeException forgotten(String path) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "%s was given up. Nothing was published; run again.".formatted(path));
  }

  private static String stemOf(String path) {
    return path.substring(0, path.lastIndexOf('-') + 1);
  }
}
