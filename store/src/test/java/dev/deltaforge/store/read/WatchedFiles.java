package dev.deltaforge.store.read;

import dev.deltaforge.store.io.FileSystem;
import dev.deltaforge.store.io.NewFile;
import dev.deltaforge.store.io.OpenFile;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** Records which files are opened, and how many are open at once. */
final class WatchedFiles implements FileSystem {
  final List<String> opened = new CopyOnWriteArrayList<>();
  final AtomicInteger open = new AtomicInteger();
  final AtomicInteger mostOpen = new AtomicInteger();
  Runnable beforeOpen = () -> {};
  private final FileSystem files;

  WatchedFiles(FileSystem files) {
    this.files = files;
  }

  @Override
  public NewFile create(String path) {
    return files.create(path);
  }

  @Override
  public OpenFile open(String path) {
    beforeOpen.run();
    OpenFile file = files.open(path);
    opened.add(path);
    mostOpen.accumulateAndGet(open.incrementAndGet(), Math::max);
    return new OpenFile() {
      @Override
      public void read(long position, byte[] into, int offset, int length) {
        file.read(position, into, offset, length);
      }

      @Override
      public void close() {
        open.decrementAndGet();
        file.close();
      }
    };
  }
}
