package dev.deltaforge.spark.runner;

import dev.deltaforge.spark.placement.ExecutorDemand;
import dev.deltaforge.spark.placement.ExecutorRegistry;
import dev.deltaforge.store.io.Daemons;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.SparkContext;
import org.slf4j.LoggerFactory;
import scala.collection.immutable.Map$;
import scala.jdk.javaapi.CollectionConverters;

/** Grows and shrinks an application on a shared cluster, by Spark's developer API. Thread-safe. */
final class ExecutorPool implements ExecutorDemand.Cluster {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(5);
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

  private final SparkContext spark;
  private final ExecutorRegistry registry;
  private final ExecutorDemand demand;

  private ExecutorPool(SparkContext spark, ExecutorRegistry registry, Duration idle) {
    this.spark = spark;
    this.registry = registry;
    demand = new ExecutorDemand(registry, this, InstantSource.system(), idle);
  }

  /** Returns a pool that works until the application stops. */
  static ExecutorPool start(SparkContext spark, ExecutorRegistry registry, SharedCluster settings) {
    registry.share(settings.mostExecutors());
    ExecutorPool pool = new ExecutorPool(spark, registry, settings.idle());
    Daemons.pool("deltaforge-executors", 1).execute(pool::keepAdjusting);
    return pool;
  }

  /** Asks for a core for each shard of a run, which does not wait for them. */
  void borrowForRun(int shards) {
    demand.want(registry.executorsFor(shards));
  }

  /**
   * Asks for a core for each shard of background work beside the kept executors, and waits a while
   * for them. Such work must be cut for the cores that do come, or its tasks would queue in front
   * of runs.
   */
  void borrowForBackground(int shards) {
    int executors =
        registry.executorsFor(registry.executorsToKeep() * registry.tasksPerHeap() + shards);
    boolean isMore = demand.want(executors);
    long deadline = System.nanoTime() + LONGEST_WAIT.toNanos();
    while (isMore
        && registry.executorsFor(registry.cores()) < executors
        && System.nanoTime() - deadline < 0
        && !spark.isStopped()
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(POLL.toNanos());
      demand.want(executors);
    }
  }

  @Override
  public boolean request(int executors) {
    return spark.requestTotalExecutors(executors, 0, Map$.MODULE$.empty());
  }

  @Override
  public void release(List<String> executors) {
    spark.killExecutors(CollectionConverters.asScala(executors).toList());
  }

  private void keepAdjusting() {
    while (!spark.isStopped()) {
      Duration pause = POLL;
      try {
        demand.adjust();
      } catch (Exception e) {
        pause = AFTER_A_FAILURE;
        if (!spark.isStopped()) {
          LoggerFactory.getLogger(ExecutorPool.class)
              .warn("Cannot change the number of executors, and will try again: {}", e.toString());
        }
      }
      LockSupport.parkNanos(pause.toNanos());
    }
  }
}
