package dev.deltaforge.engine.ingest.omit;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.store.io.FileSystem;
import dev.deltaforge.store.io.NewFile;
import dev.deltaforge.store.io.OpenFile;
import dev.deltaforge.store.sorted.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps pages of remote segment files in memory, as the operating system does for local ones.
 * Concurrent uploads look up different keys in the same blocks, and so share one remote read of
 * each page. Readers still check every block's checksum. Thread-safe.
 */
public final class PageCache {
  private static final int PAGE_BYTES = 32 << 10;
  private static final int ENTRY_BYTES = 256;

  private record Page(String file, long start, int size) {}

  private final FileSystem files;
  private final long budgetBytes;
  private final Cache<Page, byte[]> pages;

  /** With a budget of zero, all reads go straight to the files. */
  public PageCache(FileSystem files, long budgetBytes) {
    this.files = files;
    this.budgetBytes = budgetBytes;
    pages =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(budgetBytes)
            .weigher((Page page, byte[] bytes) -> ENTRY_BYTES + bytes.length)
            .build();
  }

  /** Returns a view through which one thread can read these segments, and no others. */
  FileSystem viewOf(List<Segment> segments) {
    if (budgetBytes == 0) {
      return files;
    }
    // A file's length is not known, but a segment ends with its root.
    Map<String, Long> ends = new HashMap<>();
    segments.forEach(it -> ends.merge(it.file(), it.rootOffset() + it.rootSize(), Math::max));
    return new FileSystem() {
      @Override
      public NewFile create(String path) {
        return files.create(path);
      }

      @Override
      public OpenFile open(String path) {
        return new CachedFile(path, ends.get(path));
      }
    };
  }

  /** Opens the real file only for a page that is missing. */
  private final class CachedFile implements OpenFile {
    private final String path;
    private final long end;
    private OpenFile real;
    private boolean distrusted;

    CachedFile(String path, long end) {
      this.path = path;
      this.end = end;
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
      if (distrusted || position + length > end) {
        real().read(position, into, offset, length);
        return;
      }
      for (int done = 0; done < length; ) {
        int within = (int) ((position + done) % PAGE_BYTES);
        long start = position + done - within;
        byte[] page =
            pages.get(new Page(path, start, (int) Math.min(PAGE_BYTES, end - start)), this::load);
        int count = Math.min(length - done, page.length - within);
        System.arraycopy(page, within, into, offset + done, count);
        done += count;
      }
    }

    @Override
    public boolean distrust() {
      pages.asMap().keySet().removeIf(page -> page.file().equals(path));
      boolean wasCached = !distrusted;
      distrusted = true;
      return real().distrust() || wasCached;
    }

    @Override
    public void close() {
      if (real != null) {
        real.close();
      }
    }

    private byte[] load(Page page) {
      byte[] bytes = new byte[page.size()];
      real().read(page.start(), bytes, 0, bytes.length);
      return bytes;
    }

    private OpenFile real() {
      if (real == null) {
        real = files.open(path);
      }
      return real;
    }
  }
}
