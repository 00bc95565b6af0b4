package dev.deltaforge.spark.worker;

import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.spark.host.CacheSettings;
import dev.deltaforge.spark.host.Scratch;
import dev.deltaforge.store.cache.CachedFiles;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.io.FileIO;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.api.plugin.PluginContext;

/** What the tasks in one executor share, for as long as it lives. Thread-safe. */
final class ExecutorResources {
  // Shares of the heap. Spark sorts shuffle records in another, and the rest is left for garbage.
  static final long TASKS_BYTES = Runtime.getRuntime().maxMemory() / 4;
  private static final long SPOOLS_BYTES = Runtime.getRuntime().maxMemory() / 6;

  private static volatile ExecutorResources current;

  private final String location;
  private final String storeId;
  private final CacheSettings cache;
  private final PluginContext driver;
  private final AtomicLong spoolBudget = new AtomicLong(SPOOLS_BYTES);
  private final BlockCache lookupCache;
  private Storage storage;
  private volatile FileIO files;

  ExecutorResources(String location, String storeId, CacheSettings cache, PluginContext driver) {
    this.driver = driver;
    this.location = location;
    this.storeId = storeId;
    this.cache = cache;
    this.lookupCache = new BlockCache(cache.lookupCacheBytes());
  }

  /** Sets up this process, which serves one application at a time. */
  static ExecutorResources open(
      String location, String storeId, CacheSettings cache, PluginContext driver) {
    current = new ExecutorResources(location, storeId, cache, driver);
    return current;
  }

  static ExecutorResources current() {
    return current;
  }

  synchronized FileIO files() {
    if (files == null) {
      storage = connect();
      files = cache.disk().wrap(storage, storeId);
    }
    return files;
  }

  /** The driver has opened this very location, so a failure is this machine's, and may pass. */
  private Storage connect() {
    try {
      return Storage.at(location);
    } catch (DeltaForgeException e) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE, "An executor cannot open the store. " + e.getMessage(), e);
    }
  }

  /** Returns the cache, if there is one and the store is open by now. */
  Optional<CachedFiles> cache() {
    return files instanceof CachedFiles cached ? Optional.of(cached) : Optional.empty();
  }

  BlockCache lookupCache() {
    return lookupCache;
  }

  PluginContext driver() {
    return driver;
  }

  synchronized Storage storage() {
    files();
    return storage;
  }

  Spool spool() {
    return new Spool(Scratch.current(), spoolBudget);
  }

  synchronized void close() {
    if (storage != null) {
      storage.close();
    }
  }
}
