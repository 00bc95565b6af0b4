package dev.deltaforge.store.cache;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** One store's files, through a cache. A hit does not touch the store at all. */
public final class CachedFiles implements FileIO {
  private final FileIO store;
  private final String storeId;
  private final CacheFolder folder;
  private final Predicate<String> worthKeeping;
  private final ThreadLocal<AtomicLong> misses = ThreadLocal.withInitial(AtomicLong::new);

  /**
   * Wraps {@code store}.
   *
   * @param storeId differs between any two stores, even if one took the place of the other
   * @param worthKeeping picks the paths to cache, so that what is read once evicts nothing
   */
  public CachedFiles(
      FileIO store, String storeId, CacheFolder folder, Predicate<String> worthKeeping) {
    this.store = store;
    this.storeId = storeId;
    this.folder = folder;
    this.worthKeeping = worthKeeping;
  }

  @Override
  public NewFile create(String path) {
    return writtenThrough(path, store.create(path));
  }

  @Override
  public Optional<NewFile> createAhead(String path, byte[] start) {
    return store.createAhead(path, start).map(file -> writtenThrough(path, file));
  }

  private NewFile writtenThrough(String path, NewFile file) {
    return worthKeeping.test(path) ? new WrittenThrough(folder, name(path), file) : file;
  }

  @Override
  public OpenFile open(String path) {
    return worthKeeping.test(path)
        ? new CachedFile(
            folder, name(path), () -> store.open(path), () -> misses.get().incrementAndGet())
        : store.open(path);
  }

  @Override
  public void prefetch(String path, int length) {
    if (!worthKeeping.test(path)) {
      store.prefetch(path, length);
    }
  }

  @Override
  public Optional<LongSupplier> cacheMisses() {
    return Optional.of(misses.get()::get);
  }

  @Override
  public long cacheBytes() {
    return folder.capacityBytes();
  }

  /** Returns whether about the first so many bytes of a file are in the cache. */
  public boolean holds(String path, long length) {
    return folder.heldBytes(name(path)) >= length;
  }

  /** Shrinks the cache if others have nearly filled its disk. */
  public void shrinkIfDiskIsFull() {
    folder.shrinkIfDiskIsFull();
  }

  private String name(String path) {
    HashValue128 hash =
        Hashing.murmur3_128().hashBytesTo128Bits((storeId + "/" + path).getBytes(UTF_8));
    return (path.startsWith(Folders.INPUT + "/") ? CacheFolder.OF_INPUT : "")
        + HexFormat.of().formatHex(hash.toByteArray());
  }
}
