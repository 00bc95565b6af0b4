package dev.deltaforge.spark.host;

import dev.deltaforge.store.cache.DiskCache;
import dev.deltaforge.store.io.LocalCipher;
import dev.deltaforge.zset.BlockCache;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.spark.SparkConf;

/**
 * The caches of a process in a Spark application.
 *
 * @param lookupCacheBytes the budget of an executor's {@link BlockCache}, which is in memory
 */
public record CacheSettings(DiskCache disk, long lookupCacheBytes) {
  /** Returns whether Spark encrypts what it keeps on local disks. If so, this process does too. */
  public static boolean followEncryption(SparkConf conf) {
    boolean encrypts = Boolean.parseBoolean(conf.get("spark.io.encryption.enabled", "").strip());
    if (encrypts) {
      LocalCipher.turnOn();
    }
    return encrypts;
  }

  /** The process's environment may name the folder. The rest is the application's to set. */
  public static CacheSettings of(SparkConf conf) {
    Optional<Path> folder =
        DiskCache.fromEnvironment()
            .chosenFolder()
            .or(
                () ->
                    Optional.ofNullable(conf.get("spark.deltaforge.cache.dir", null))
                        .map(Path::of));
    return new CacheSettings(
        new DiskCache(folder, conf.getSizeAsBytes("spark.deltaforge.cache.size")),
        conf.getSizeAsBytes("spark.deltaforge.lookupCache.size", BlockCache.defaultBudgetBytes()));
  }
}
