package dev.deltaforge.spark.runner;

import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.RunnerProvider;
import dev.deltaforge.spark.cache.CacheSettings;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.FileSystem;

/** Offers Spark to the rest of DeltaForge. */
public final class SparkProvider implements RunnerProvider {
  @Override
  public Runner connect(String masterUrl, Store store) {
    return new SparkRunner(masterUrl, store, Settings.load());
  }

  @Override
  public FileSystem cached(Store store) {
    return CacheSettings.of(Settings.load()).wrap(store.storage(), store.id());
  }
}
