package dev.deltaforge.store.blob;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.cache.SharedFiles;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Reads bodies from the store's own files, behind a cache, while the caller goes on. Each read is a
 * round trip, so several are under way at once, and bodies that lie close together share one. For
 * one thread.
 */
final class OriginalBodies implements AutoCloseable {
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Daemons.detached("original-body"));
  private static final int READS_AT_ONCE = 8;
  private static final int MOST_OPEN_FILES = 32;

  private final SegmentReader reader;
  private final SharedFiles originals;
  private final Semaphore turns = new Semaphore(READS_AT_ONCE);

  /** By file, the read that may still grow. */
  private final Map<String, Read> gathering = new HashMap<>();

  OriginalBodies(SegmentReader reader) {
    this.reader = reader;
    originals = new SharedFiles(new Originals(reader.files()), MOST_OPEN_FILES);
  }

  /** Returns what waits for a body as it is stored, or throws what its read threw. */
  Supplier<ByteBuffer> read(String file, BlobPointer body) {
    Read open = gathering.get(file);
    if (open != null && !open.takes(body)) {
      open.start();
    }
    Read read = gathering.computeIfAbsent(file, any -> new Read(file, body.offset()));
    read.end = body.offset() + body.storedSize();
    return () ->
        ByteBuffer.wrap(read.await(), (int) (body.offset() - read.from), body.storedSize());
  }

  @Override
  public void close() {
    originals.close();
  }

  private final class Read {
    final String file;
    final long from;
    long end;
    Future<byte[]> bytes;

    Read(String file, long from) {
      this.file = file;
      this.from = from;
    }

    boolean takes(BlobPointer body) {
      return body.offset() >= end
          && body.offset() - end <= (long) BlobReader.CLOSE_BODIES * body.storedSize()
          && body.offset() + body.storedSize() - from <= BlobReader.MOST_READ_BYTES;
    }

    void start() {
      gathering.remove(file);
      byte[] into = new byte[(int) (end - from)];
      reader.count(into.length);
      try {
        turns.acquire();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw interrupted();
      }
      bytes =
          THREADS.submit(
              () -> {
                try (OpenFile original = originals.open(file)) {
                  original.read(from, into, 0, into.length);
                  return into;
                } finally {
                  turns.release();
                }
              });
    }

    byte[] await() {
      if (bytes == null) {
        start();
      }
      try {
        return bytes.get();
      } catch (ExecutionException e) {
        if (e.getCause() instanceof Error error) {
          throw error;
        }
        throw e.getCause() instanceof RuntimeException failure ? failure : interrupted();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw interrupted();
      }
    }

    private DeltaForgeException interrupted() {
      return new DeltaForgeException(
          ErrorCode.UNAVAILABLE, "A read of %s was interrupted. Run again.".formatted(file));
    }
  }

  private record Originals(FileIO cached) implements FileIO {
    @Override
    public NewFile create(String path) {
      throw new IllegalStateException("A check writes no file: " + path);
    }

    @Override
    public OpenFile open(String path) {
      OpenFile file = cached.open(path);
      return file.behindCopy().orElse(file);
    }
  }
}
