package dev.deltaforge.spark.runner;

import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.spark.worker.WorkerPlugin;
import dev.deltaforge.store.Store;
import dev.deltaforge.worker.leader.ClusterRunner;
import dev.deltaforge.worker.leader.Member;
import dev.deltaforge.worker.leader.WorkerPool;
import dev.deltaforge.worker.leader.WorkerSource;
import java.util.List;
import java.util.function.Function;
import org.apache.spark.SparkConf;

/** The workers inside an application's executors, which take the small runs on a team's Spark. */
record ExecutorWorkers(SparkRunner spark, SparkConf conf) implements WorkerSource {
  /** Names the processes that are the workers. Our launcher sets it to {@code ingest}. */
  static final String KIND = "spark.deltaforge.workers";

  /** Returns a runner on the application that {@code start} makes with the given settings. */
  static Runner runner(Store store, SparkConf settings, Function<SparkConf, SparkRunner> start) {
    String kind = settings.get(KIND, "executors");
    if (kind.equals("ingest") || Settings.encrypts(settings)) {
      return start.apply(settings);
    } else if (!kind.equals("executors")) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "%s must be 'executors' or 'ingest', not '%s'.".formatted(KIND, kind));
    }

    SparkConf own = settings.clone();
    byte[] secret = WorkerPlugin.hostWorkers(own);
    SparkRunner spark = start.apply(own);
    try {
      return new ClusterRunner(
          new ExecutorWorkers(spark, spark.conf()),
          WorkerPool.ofNewWorkers(secret),
          store,
          Settings.smallRuns(spark.conf()),
          spark,
          spark.executorWait());
    } catch (RuntimeException | Error e) {
      spark.close();
      throw e;
    }
  }

  @Override
  public List<Member> members() {
    return spark.members();
  }

  @Override
  public boolean outlivesLeaders() {
    return false;
  }

  @Override
  public void expectReplacements() {
    spark.expectReplacements();
  }

  @Override
  public int deservedBy(long storeBytes) {
    return SharedCluster.of(conf).isPresent()
        ? spark.keepFor(storeBytes)
        : WorkerSource.super.deservedBy(storeBytes);
  }
}
