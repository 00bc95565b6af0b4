package dev.deltaforge.spark.cache;

import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.io.FileIO;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.apache.spark.SparkConf;

/**
 * Where this machine keeps its cache, and how much.
 *
 * @param chosenFolder if there is none, only remote stores are cached, in the temporary folder. A
 *     store that is given as a path is not, because on a local disk a copy would only cost room.
 *     Choose a folder if that path is a network mount, or if the temporary folder does not outlast
 *     the executors. The gain for a mount was not measured; journal/cold-workers.md has the cost of
 *     a cold cache on HDFS, about 20 s for a task in place of 0.5
 * @param lookupCacheBytes the budget of an executor's {@link BlockCache}, which is in memory
 */
public record CacheSettings(
    Optional<Path> chosenFolder, long capacityBytes, long lookupCacheBytes) {
  private static final long PREFETCH_BYTES = Runtime.getRuntime().maxMemory() / 32;
  private static final Duration PREFETCH_TIMEOUT = Duration.ofSeconds(2);

  /** Reads them from the process's environment, or else from the application's settings. */
  public static CacheSettings of(SparkConf conf) {
    Optional<String> folder =
        Optional.ofNullable(System.getenv("DELTAFORGE_CACHE_DIR"))
            .or(() -> Optional.ofNullable(conf.get("spark.deltaforge.cache.dir", null)));
    return new CacheSettings(
        folder.map(Path::of),
        conf.getSizeAsBytes("spark.deltaforge.cache.size"),
        conf.getSizeAsBytes("spark.deltaforge.lookupCache.size", BlockCache.defaultBudgetBytes()));
  }

  public Path folder() {
    String name = "deltaforge-cache-" + System.getProperty("user.name");
    return chosenFolder.orElse(Path.of(System.getProperty("java.io.tmpdir"), name));
  }

  /** Returns the files of a store. What runs write is cached; batches and jars are read once. */
  public FileIO wrap(Storage storage, String storeId) {
    if (chosenFolder.isEmpty() && !storage.location().contains("://")) {
      return storage;
    }
    CacheFolder folder = new CacheFolder(folder(), capacityBytes, chosenFolder.isEmpty());
    FileIO files = new PrefetchedFiles(storage, PREFETCH_BYTES, PREFETCH_TIMEOUT);
    return new CachedFiles(files, storeId, folder, CacheSettings::isWrittenByRuns);
  }

  private static boolean isWrittenByRuns(String path) {
    return path.startsWith(Folders.STATE + "/") || path.startsWith(Folders.INPUT + "/");
  }
}
