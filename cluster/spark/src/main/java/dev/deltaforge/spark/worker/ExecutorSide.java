package dev.deltaforge.spark.worker;

import dev.deltaforge.engine.job.Release;
import dev.deltaforge.engine.watch.Retirement;
import dev.deltaforge.guard.Guard;
import dev.deltaforge.spark.host.CacheSettings;
import dev.deltaforge.spark.host.Scratch;
import dev.deltaforge.worker.task.CacheWarmer;
import dev.deltaforge.worker.task.DiskWatchdog;
import dev.deltaforge.zset.NativeCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.apache.spark.TaskFailedReason;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;

/**
 * Sets up an executor's {@link ExecutorResources} and maintenance as it starts, and ends them with
 * it.
 */
final class ExecutorSide implements ExecutorPlugin {
  private ExecutorResources resources;
  private CacheWarmer warmer;
  private ExecutorMaintenance maintenance;
  private Optional<DiskWatchdog> watchdog = Optional.empty();
  private Path scratch;

  @Override
  public void init(PluginContext context, Map<String, String> fromDriver) {
    NativeCode.load();
    WorkerPlugin.loadLogContext();
    SparkConf conf = context.conf();
    if (!context.executorID().equals("driver")) {
      OptimizingCompiler.skip(conf.get("spark.deltaforge.unoptimized"));
    }
    CacheSettings.followEncryption(conf);
    CacheSettings cache = CacheSettings.of(conf);
    resources =
        ExecutorResources.open(
            conf.get(WorkerPlugin.STORE), conf.get(WorkerPlugin.STORE_ID), cache, context);
    // A storage's client takes seconds to load. If this fails, the first task says why.
    CompletableFuture.runAsync(resources::files);
    CompletableFuture.runAsync(Guard::install);
    try {
      scratch = Scratch.create(conf);
      context.send(new ExecutorMaintenance.Introduction(context.executorID(), Release.OWN));

    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    warmer = new CacheWarmer(resources::files, () -> false);
    maintenance = new ExecutorMaintenance(resources, warmer, scratch);
    if (!context.executorID().equals("driver")) {
      watchdog =
          Optional.of(
              DiskWatchdog.of(
                  Stream.concat(Stream.of(scratch), cache.disk().chosenFolder().stream())
                      .toList()));
      Retirement.enable().thenAccept(maintenance::retire);
    }
  }

  @Override
  public void onTaskStart() {
    warmer.taskStarted();
  }

  @Override
  public void onTaskSucceeded() {
    warmer.taskEnded();
  }

  @Override
  public void onTaskFailed(TaskFailedReason reason) {
    warmer.taskEnded();
  }

  @Override
  public void shutdown() {
    watchdog.ifPresent(DiskWatchdog::close);
    maintenance.close();
    warmer.close();
    resources.close();
    Scratch.delete(scratch.toFile());
  }
}
