package dev.deltaforge.store.cache;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps a bounded number of files open for all readers.
 *
 * <p>What {@link #open} returns holds the real file only during a read, so a reader may have any
 * number of them. A real file is closed once it has left the cache and its last read has ended.
 */
public final class SharedFiles implements FileIO, AutoCloseable {
  /** A file that clean-up deleted takes up its disk space for as long as it is open. */
  private static final Duration IDLE = Duration.ofMinutes(2);

  private final FileIO files;
  private final LoadingCache<String, Counted> open;

  public SharedFiles(FileIO files, long maxOpen) {
    this.files = files;
    this.open =
        Caffeine.newBuilder()
            .maximumSize(maxOpen)
            .expireAfterAccess(IDLE)
            .scheduler(Scheduler.systemScheduler())
            .executor(Runnable::run)
            .<String, Counted>removalListener((path, counted, cause) -> counted.release())
            .build(path -> new Counted(files.open(path)));
  }

  @Override
  public NewFile create(String path) {
    return files.create(path);
  }

  @Override
  public OpenFile open(String path) {
    return new Handle(path);
  }

  @Override
  public void close() {
    open.invalidateAll();
  }

  private Counted acquire(String path) {
    while (true) {
      Counted counted = open.getIfPresent(path);
      if (counted == null) {
        counted = open.get(path);
        // Under contention the cache puts off evictions, and the bound would hold only roughly.
        open.cleanUp();
      }
      if (counted.retain()) {
        return counted;
      }
    }
  }

  /** A file with its users, of which the cache is one. */
  private static final class Counted {
    final OpenFile file;
    private final AtomicInteger users = new AtomicInteger(1);

    Counted(OpenFile file) {
      this.file = file;
    }

    boolean retain() {
      return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
      if (users.decrementAndGet() == 0) {
        file.close();
      }
    }
  }

  private final class Handle implements OpenFile {
    private final String path;

    Handle(String path) {
      this.path = path;
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
      Counted counted = acquire(path);
      try {
        counted.file.read(position, into, offset, length);
      } catch (DeltaForgeException maybeStale) {
        // An interrupt of any one reader closes a channel for all, so the read is repeated on
        // a file that nobody shares.
        open.asMap().remove(path, counted);
        try (OpenFile own = files.open(path)) {
          own.read(position, into, offset, length);
        }
      } finally {
        counted.release();
      }
    }

    @Override
    public boolean distrust() {
      Counted counted = acquire(path);
      try {
        if (!counted.file.distrust()) {
          // The name may by now be that of a sound copy.
          open.asMap().remove(path, counted);
        }
        return true;
      } finally {
        counted.release();
      }
    }

    @Override
    public void close() {}
  }
}
