package dev.deltaforge.store.cache;

import dev.deltaforge.errors.Usage;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.LocalCipher;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.io.FileIO;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Where this machine keeps its cache, and how much.
 *
 * @param chosenFolder if there is none, only remote stores are cached, in the temporary folder. A
 *     store that is given as a path is not, because on a local disk a copy would only cost room.
 *     Choose a folder if that path is a network mount, or if the temporary folder does not outlast
 *     the process. The gain for a mount was not measured; journal/cold-workers.md has the cost of a
 *     cold cache on HDFS, about 20 s for a task in place of 0.5
 */
public record DiskCache(Optional<Path> chosenFolder, long capacityBytes) {
  private static final long PREFETCH_BYTES = Runtime.getRuntime().maxMemory() / 32;
  private static final Duration PREFETCH_TIMEOUT = Duration.ofSeconds(2);

  /** A process's runs and reads share their open copies, and what they count towards a trim. */
  private static final Map<DiskCache, CacheFolder> FOLDERS = new ConcurrentHashMap<>();

  public static DiskCache fromEnvironment() {
    // Setting DELTAFORGE_CACHE_DIR: where the files of a store on HDFS or S3 are cached. By
    // default, the temporary folder.
    // Setting DELTAFORGE_CACHE_MIB: the size of that cache, by default 8192. With `--spark`, set
    // `spark.deltaforge.cache.size` instead.
    String mib = System.getenv().getOrDefault("DELTAFORGE_CACHE_MIB", "8192");
    Usage.require(
        mib.matches("[1-9][0-9]{0,8}"),
        "DELTAFORGE_CACHE_MIB must be a positive number, not '%s'.".formatted(mib));
    return new DiskCache(
        Optional.ofNullable(System.getenv("DELTAFORGE_CACHE_DIR")).map(Path::of),
        Long.parseLong(mib) << 20);
  }

  public Path folder() {
    String name = "deltaforge-cache-" + System.getProperty("user.name");
    return chosenFolder.orElse(Path.of(System.getProperty("java.io.tmpdir"), name));
  }

  /**
   * Returns the files of a store. What runs write is cached; batches and jars are read once. A
   * cache outlives its process and so could keep no key, so one that encrypts its files has none.
   */
  public FileIO wrap(Storage storage, String storeId) {
    if (chosenFolder.isEmpty() && !storage.location().contains("://")) {
      return storage;
    }
    FileIO files = new PrefetchedFiles(storage, PREFETCH_BYTES, PREFETCH_TIMEOUT);
    if (LocalCipher.isOn()) {
      return files;
    }
    CacheFolder folder =
        FOLDERS.computeIfAbsent(
            this, it -> new CacheFolder(folder(), capacityBytes, chosenFolder.isEmpty()));
    return new CachedFiles(files, storeId, folder, DiskCache::isWrittenByRuns);
  }

  private static boolean isWrittenByRuns(String path) {
    return path.startsWith(Folders.STATE + "/") || path.startsWith(Folders.INPUT + "/");
  }
}
