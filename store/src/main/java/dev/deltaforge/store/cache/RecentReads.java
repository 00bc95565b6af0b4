package dev.deltaforge.store.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.store.io.FileSystem;
import dev.deltaforge.store.io.NewFile;
import dev.deltaforge.store.io.OpenFile;
import java.util.Arrays;

/**
 * Remembers the small ranges that readers keep coming back to: indexes, and the blocks of popular
 * keys. Without it they would queue at those few files. Files never change, so nothing goes stale.
 */
public final class RecentReads implements FileSystem {
  private static final int LARGEST_RANGE_BYTES = 64 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private record Range(String path, long position, int length) {}

  private final FileSystem files;
  private final Cache<Range, byte[]> ranges;

  public RecentReads(FileSystem files, long maxBytes) {
    this.files = files;
    this.ranges =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .<Range, byte[]>weigher((range, bytes) -> bytes.length + ENTRY_OVERHEAD_BYTES)
            .executor(Runnable::run)
            .build();
  }

  @Override
  public NewFile create(String path) {
    return files.create(path);
  }

  @Override
  public OpenFile open(String path) {
    OpenFile file = files.open(path);
    return new OpenFile() {
      @Override
      public void read(long position, byte[] into, int offset, int length) {
        Range range = new Range(path, position, length);
        byte[] known = ranges.getIfPresent(range);
        if (known != null) {
          System.arraycopy(known, 0, into, offset, length);
          return;
        }
        file.read(position, into, offset, length);
        if (length <= LARGEST_RANGE_BYTES) {
          ranges.put(range, Arrays.copyOfRange(into, offset, offset + length));
        }
      }

      @Override
      public boolean distrust() {
        ranges.asMap().keySet().removeIf(range -> range.path().equals(path));
        return file.distrust();
      }

      @Override
      public void close() {
        file.close();
      }
    };
  }
}
