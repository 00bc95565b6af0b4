package dev.deltaforge.zset;

import dev.deltaforge.zset.io.Descriptors;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.OpenFile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;

/**
 * Makes cursors, and keeps open the files that they read last. For one task or request, one thread.
 *
 * <p>A reader may always have a few files open. It takes any more from an allowance that all
 * readers of the process share, and closes its least recently used file if that is spent. So no
 * number of files, and no usual number of tasks, runs into the process's limit.
 */
public final class SegmentReader implements AutoCloseable {
  private static final int SMALL_SEGMENT = 8 << 10;

  private static final int MOST_SPARE_BYTES = 3 << 20;
  private static final int OWN_FILES = 4;
  private static final int MOST_FILES = 512;

  /** A class of its own, so that a small command need not ask for the limit. */
  private static final class Shared {
    static final Semaphore ALLOWANCE = new Semaphore(Descriptors.share(6, Integer.MAX_VALUE));
  }

  private final FileIO files;
  private final BlockCache cache;
  private final Map<String, OpenFile> open =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private SegmentCursor spare;

  /** Null unless it is {@link #asPartOfARun}. */
  private Set<String> present;

  private int borrowed;
  private long bytesRead;
  private int mostBufferBytes = Integer.MAX_VALUE;

  public SegmentReader(FileIO files) {
    this(files, BlockCache.NONE);
  }

  /** Lookups in a {@link #set} use the cache. All other cursors read the files themselves. */
  public SegmentReader(FileIO files, BlockCache cache) {
    this.files = files;
    this.cache = cache;
  }

  /** Has its cursors throw {@link IllegalStateException} rather than hold a huge row. */
  public void refuseBuffersOver(int bytes) {
    mostBufferBytes = bytes;
  }

  /** Returns {@code bytes}, if a cursor may fill a buffer of that size. */
  int allow(int bytes) {
    if (bytes > mostBufferBytes) {
      throw new IllegalStateException("a block of " + bytes + " bytes is too large");
    }
    return bytes;
  }

  /** Returns a cursor for a pass over much of a segment, which costs one read for each chunk. */
  public SegmentCursor cursor(Segment segment) {
    return new SegmentCursor(new BlockReader(this, segment, BlockReader.LONG_CHUNK));
  }

  /** Returns a cursor for lookups in the sum of {@code segments}. */
  public ZSetCursor set(List<Segment> segments) {
    return new ZSetCursor(this, segments);
  }

  public FileIO files() {
    return files;
  }

  /** Returns how many bytes its cursors have read from files. */
  public long bytesRead() {
    return bytesRead;
  }

  @Override
  public void close() {
    if (borrowed > 0) {
      Shared.ALLOWANCE.release(borrowed);
      borrowed = 0;
    }
    open.values().forEach(OpenFile::close);
    open.clear();
  }

  /** Closes one file, if it is open. A cursor that still needs it opens it again. */
  public void close(String path) {
    OpenFile file = open.remove(path);
    if (file != null) {
      file.close();
    }
  }

  /** Returns a cursor for lookups, which reads single blocks of all but the smallest segments. */
  public SegmentCursor probe(Segment segment) {
    return withSpareBuffers(new BlockReader(this, segment, SMALL_SEGMENT));
  }

  /** As {@link #cursor}, with fewer reads and a buffer of up to 3 MB. So it is not for merges. */
  public SegmentCursor scan(Segment segment) {
    return withSpareBuffers(new BlockReader(this, segment, BlockReader.LONG_CHUNK).readingAhead());
  }

  private SegmentCursor withSpareBuffers(BlockReader blocks) {
    SegmentCursor cursor = new SegmentCursor(blocks);
    if (spare != null) {
      cursor.takeBuffersOf(spare);
      spare = null;
    }
    return cursor;
  }

  /** Takes a cursor that will not be used again, whose buffers a later one may get. */
  public void recycle(SegmentCursor cursor) {
    spare = cursor.bufferBytes() <= MOST_SPARE_BYTES ? cursor : null;
  }

  SegmentCursor cachedProbe(Segment segment) {
    return new SegmentCursor(new BlockReader(this, segment, SMALL_SEGMENT, cache));
  }

  /** Has it rely on the run's other tasks for {@link #checkPresent}, and returns it. */
  public SegmentReader asPartOfARun() {
    present = cache.budgetBytes() > 0 ? cache.filesOfRun() : null;
    return this;
  }

  /** Opens a file even if all of it is cached, so that its loss is noticed at once. */
  void checkPresent(String path) {
    if (present == null || !present.contains(path)) {
      var unused = file(path);
      if (present != null) {
        present.add(path);
      }
    }
  }

  /** Returns a file, which stays open only until this reader is asked for another. */
  public OpenFile file(String path) {
    OpenFile file = open.get(path);
    if (file == null) {
      makeRoom();
      file = files.open(path);
      open.put(path, file);
    }
    return file;
  }

  private void makeRoom() {
    if (open.size() < OWN_FILES + borrowed) {
      return;
    }
    if (open.size() < MOST_FILES && Shared.ALLOWANCE.tryAcquire()) {
      borrowed++;
    } else {
      close(open.keySet().iterator().next());
    }
  }

  /** Adds to {@link #bytesRead}. */
  public void count(int bytes) {
    bytesRead += bytes;
  }
}
