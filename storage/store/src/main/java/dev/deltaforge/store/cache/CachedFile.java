package dev.deltaforge.store.cache;

import static dev.deltaforge.store.cache.CachedCopy.PAGE_BYTES;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.zset.io.OpenFile;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Reads from a copy, and fetches the pages that it lacks. The original is opened at the first miss,
 * and stays open. A page takes about as long to send as a request does to make, so a lone probe
 * pays little for it, and many probes soon stop missing.
 */
final class CachedFile implements OpenFile {
  /** A fetch that is stuck holds up the other readers of its page for this long. */
  private static final int MOST_WAIT_MILLIS = 500;

  private final CacheFolder folder;
  private final String name;
  private final Supplier<OpenFile> opener;
  private final Runnable onMiss;
  private final Map<Long, CountDownLatch> fetchesByPage = new ConcurrentHashMap<>();
  private volatile CachedCopy copy;
  private OpenFile original;

  CachedFile(CacheFolder folder, String name, Supplier<OpenFile> opener, Runnable onMiss) {
    this.folder = folder;
    this.name = name;
    this.opener = opener;
    this.onMiss = onMiss;
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) {
    int done = readCopy(position, into, offset, length);
    if (done < length) {
      onMiss.run();
      fetchOrAwait(position + done, into, offset + done, length - done);
    }
  }

  @Override
  public boolean distrust() {
    folder.drop(name);
    original().distrust();
    return true;
  }

  @Override
  public Optional<OpenFile> behindCopy() {
    return Optional.of(original());
  }

  @Override
  public synchronized void close() {
    if (original != null) {
      original.close();
      original = null;
    }
  }

  /** Returns how many of the first bytes the copy had. */
  private int readCopy(long position, byte[] into, int offset, int length) {
    int done = 0;
    try {
      while (done < length) {
        int piece = (int) Math.min(length - done, PAGE_BYTES - (position + done) % PAGE_BYTES);
        if (!copy().read(position + done, into, offset + done, piece)) {
          break;
        }
        done += piece;
      }
    } catch (IOException e) {
      folder.warnOnce(e);
    }
    return done;
  }

  /** Threads that look up keys side by side all begin at the same index, and share one fetch. */
  private void fetchOrAwait(long position, byte[] into, int offset, int length) {
    CountDownLatch own = new CountDownLatch(1);
    CountDownLatch other = fetchesByPage.putIfAbsent(position / PAGE_BYTES, own);
    try {
      int done = other != null && endsSoon(other) ? readCopy(position, into, offset, length) : 0;
      if (done < length) {
        fetch(position + done, into, offset + done, length - done);
      }
    } finally {
      fetchesByPage.remove(position / PAGE_BYTES, own);
      own.countDown();
    }
  }

  private static boolean endsSoon(CountDownLatch fetch) {
    try {
      return fetch.await(MOST_WAIT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private void fetch(long position, byte[] into, int offset, int length) {
    int before = (int) (position % PAGE_BYTES);
    long start = position - before;
    int needed = before + length;
    byte[] pages = new byte[needed + Math.floorMod(-needed, PAGE_BYTES)];
    OpenFile file = original();
    int size = (int) Math.max(needed, Math.min(pages.length, file.knownEnd() - start));
    try {
      file.read(start, pages, 0, size);
    } catch (DamagedFileException e) {
      // The file may end within the last page. If it ends sooner still, this read says so.
      size = needed;
      file.read(start, pages, 0, size);
    }
    System.arraycopy(pages, before, into, offset, length);
    try {
      for (int at = 0; at < size; at += PAGE_BYTES) {
        folder.put(copy(), (start + at) / PAGE_BYTES, pages, at, Math.min(PAGE_BYTES, size - at));
      }
    } catch (IOException e) {
      folder.warnOnce(e);
    }
  }

  private CachedCopy copy() throws IOException {
    CachedCopy current = copy;
    if (current == null || !current.isOpen()) {
      current = folder.copy(name);
      copy = current;
    }
    return current;
  }

  private synchronized OpenFile original() {
    if (original == null) {
      original = opener.get();
    }
    return original;
  }
}
