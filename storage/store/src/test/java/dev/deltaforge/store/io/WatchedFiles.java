package dev.deltaforge.store.io;

import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Passes everything on to real files, and records what was asked of them. */
public final class WatchedFiles implements FileIO {
  public final List<String> opened = new CopyOnWriteArrayList<>();
  public final AtomicInteger open = new AtomicInteger();
  public final AtomicInteger mostOpen = new AtomicInteger();
  public final AtomicLong bytesRead = new AtomicLong();
  public volatile Runnable beforeOpen = () -> {};

  /** Is given the array that a read is about to fill. */
  public volatile Consumer<byte[]> beforeRead = into -> {};

  /** If set, an open file returns wrong bytes until its reader distrusts it. */
  public volatile boolean hasBadReplicas;

  public final List<String> distrusted = new CopyOnWriteArrayList<>();

  private final FileIO files;

  public WatchedFiles(FileIO files) {
    this.files = files;
  }

  @Override
  public NewFile create(String path) {
    return files.create(path);
  }

  @Override
  public OpenFile open(String path) {
    beforeOpen.run();
    opened.add(path);
    OpenFile file = files.open(path);
    mostOpen.accumulateAndGet(open.incrementAndGet(), Math::max);
    return new OpenFile() {
      private volatile boolean bad = hasBadReplicas;

      @Override
      public void read(long position, byte[] into, int offset, int length) {
        beforeRead.accept(into);
        file.read(position, into, offset, length);
        bytesRead.addAndGet(length);
        if (bad) {
          Arrays.fill(into, offset, offset + length, (byte) 1);
        }
      }

      @Override
      public boolean distrust() {
        boolean wasBad = bad;
        bad = false;
        distrusted.add(path);
        return wasBad;
      }

      @Override
      public void close() {
        open.decrementAndGet();
        file.close();
      }
    };
  }
}
