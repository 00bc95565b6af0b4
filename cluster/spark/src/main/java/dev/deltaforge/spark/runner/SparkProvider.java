package dev.deltaforge.spark.runner;

import dev.deltaforge.engine.task.ExecutorWait;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.RunnerProvider;
import dev.deltaforge.engine.task.SmallRuns;
import dev.deltaforge.spark.host.CacheSettings;
import dev.deltaforge.spark.worker.WorkerPlugin;
import dev.deltaforge.store.Store;
import dev.deltaforge.zset.io.FileIO;
import java.time.Duration;
import java.util.Optional;
import org.apache.spark.SparkConf;

/** Offers Spark to the rest of DeltaForge. */
public final class SparkProvider implements RunnerProvider {
  @Override
  public Runner connect(
      String masterUrl, Store store, Optional<Duration> recordBudget, ExecutorWait wait) {
    return ExecutorWorkers.runner(
        store, settings(recordBudget), conf -> new SparkRunner(masterUrl, store, conf, wait));
  }

  @Override
  public Runner connectForOneRun(String masterUrl, Store store, Optional<Duration> recordBudget) {
    return ExecutorWorkers.runner(
        store, settings(recordBudget), conf -> SparkRunner.forOneRun(masterUrl, store, conf));
  }

  @Override
  public Runner connectAsGuest(String masterUrl, Store store, Optional<Duration> recordBudget) {
    return SparkRunner.asGuest(masterUrl, store, settings(recordBudget));
  }

  @Override
  public Optional<SmallRuns> smallRuns(Optional<Duration> recordBudget) {
    SparkConf conf = Settings.withDefaults(settings(recordBudget));
    return Settings.encrypts(conf) ? Optional.empty() : Optional.of(Settings.smallRuns(conf));
  }

  private static SparkConf settings(Optional<Duration> recordBudget) {
    SparkConf settings = Settings.load();
    recordBudget.ifPresent(
        time -> settings.set(WorkerPlugin.RECORD_BUDGET, time.toMillis() + "ms"));
    return settings;
  }

  @Override
  public FileIO cached(Store store) {
    return CacheSettings.of(Settings.withDefaults(Settings.load()))
        .disk()
        .wrap(store.storage(), store.id());
  }
}
