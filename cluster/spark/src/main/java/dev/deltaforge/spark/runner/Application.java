package dev.deltaforge.spark.runner;

import dev.deltaforge.engine.task.ExecutorWait;
import dev.deltaforge.engine.task.NoExecutorException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.spark.placement.ExecutorRegistry;
import dev.deltaforge.spark.placement.StartupWait;
import dev.deltaforge.spark.shuffle.HopChoices;
import dev.deltaforge.spark.spi.ClusterManager;
import dev.deltaforge.spark.worker.DriverSide;
import dev.deltaforge.spark.worker.WorkerPlugin;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;

/** One Spark application, from when it has its executors until it is stopped or killed. */
final class Application implements AutoCloseable {
  private static final Duration LONGEST_STOP = Duration.ofSeconds(20);
  private static final Duration POLL = Duration.ofMillis(20);

  private static final Duration FOR_THE_WORKERS = Duration.ofSeconds(15);
  private static final Duration LONGEST_WAIT_FOR_THE_LAST = Duration.ofMinutes(2);

  /**
   * Held from before an application starts until it has stopped. Spark keeps its state in static
   * fields, and two that start at once, as for a leader that is elected again, wreck each other.
   */
  private static final Semaphore ONLY_ONE = new Semaphore(1, true);

  private final AtomicBoolean hasPermit = new AtomicBoolean(true);
  private final SparkContext spark;
  private final SparkConf conf;
  private final SparkEnv environment = SparkEnv.get();
  private final DriverSide driver = DriverSide.current();
  private final ExecutorRegistry registry = driver.registry();
  private final HopChoices hopChoices = driver.hopChoices();
  private final Semaphore backgroundTurn = new Semaphore(1, true);

  /** There is one only on a shared cluster. */
  private final Optional<ExecutorPool> pool;

  private volatile Duration startup = Duration.ZERO;
  private volatile long expectsUntilNanos = System.nanoTime();

  private Application(SparkContext spark, int kept) {
    this.spark = spark;
    conf = spark.getConf();
    registry.keep(kept);
    pool = SharedCluster.of(conf).map(shared -> ExecutorPool.start(spark, registry, shared));
    spark.addSparkListener(new FailureLog());
  }

  /** On a shared cluster it asks for {@code kept} executors. */
  static Application start(SparkConf settings, int kept, ExecutorWait wait) {
    SparkConf conf = settings.clone();

    SharedCluster.of(conf)
        .map(shared -> Math.min(kept, shared.mostExecutors()))
        .ifPresent(count -> conf.set("spark.executor.instances", "" + count));
    Optional<ClusterManager> manager =
        ServiceLoader.load(ClusterManager.class).stream()
            .map(ServiceLoader.Provider::get)
            .filter(adapter -> adapter.manages(conf.get("spark.master")))
            .findFirst();
    awaitTheLast();
    SparkContext spark = null;
    Application application = null;
    try {
      spark = connect(conf, manager, wait);
      application = new Application(spark, kept);

      ClusterOffer offer = new ClusterOffer(application.registry, wait);
      if (manager.isPresent()) {
        manager.get().watch(spark, offer);
      }
      application.awaitExecutors(offer, wait);
      return application;
    } catch (Throwable failure) {
      if (application != null) {
        application.close();
      } else {
        try {
          Optional.ofNullable(spark).ifPresent(SparkContext::stop);
        } finally {
          ONLY_ONE.release();
        }
      }
      throw failure;
    }
  }

  private static void awaitTheLast() {
    try {
      if (ONLY_ONE.tryAcquire(LONGEST_WAIT_FOR_THE_LAST.toSeconds(), TimeUnit.SECONDS)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "This process's last application on Spark has not ended yet. Nothing was published; run again.");
  }

  private static SparkContext connect(
      SparkConf conf, Optional<ClusterManager> manager, ExecutorWait wait) {
    try {
      // Spark would try for another minute, and another server may reach the master at once.
      if (manager.isPresent()
          && !manager.get().awaitMaster(conf)
          && !wait.goesOn(ChronoUnit.FOREVER.getDuration())) {
        throw new IllegalStateException("this server reaches no master, and lets another lead");
      }
      manager.ifPresent(adapter -> adapter.prepare(conf, wait::hasNoSuccessor));
      return new SparkContext(conf);
    } catch (Exception e) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "Cannot start an application on Spark at %s: %s. Check that its master is up."
              .formatted(conf.get("spark.master"), e.getMessage()),
          e);
    }
  }

  SparkContext spark() {
    return spark;
  }

  ExecutorRegistry registry() {
    return registry;
  }

  SparkConf conf() {
    return conf;
  }

  Optional<ExecutorPool> pool() {
    return pool;
  }

  HopChoices hopChoices() {
    return hopChoices;
  }

  /** Background workflows take turns stage by stage, or together they would fill every core. */
  Semaphore backgroundTurn() {
    return backgroundTurn;
  }

  /**
   * Says that a small run may have ended the executors, and that its record has yet to be found.
   */
  void expectReplacements() {
    expectsUntilNanos =
        System.nanoTime()
            + 2 * StartupWait.forReplacements(true, pool.isPresent(), startup).toNanos();
  }

  Duration longestWithoutExecutors() {
    boolean searches = driver.countsDeaths() || System.nanoTime() - expectsUntilNanos < 0;
    return StartupWait.forReplacements(searches, pool.isPresent(), startup);
  }

  /** Stops it, since a new application may fare better, and returns what to tell the caller. */
  DeltaForgeException giveUpForLackOfExecutors() {
    close();
    return new NoExecutorException(
        """
        Spark at %s gives no executor. Nothing was published. Check that workers are up, that \
        each offers %s of memory, and that no other application, such as a server's, holds their cores."""
            .formatted(spark.master(), conf.get("spark.executor.memory")));
  }

  /** Waits also if another thread began to stop it, since a process can have only one. */
  @Override
  public void close() {
    try {
      stop();
    } finally {
      if (hasPermit.getAndSet(false)) {
        ONLY_ONE.release();
      }
    }
  }

  private void stop() {
    spark.stop();
    long deadline = System.nanoTime() + LONGEST_STOP.toNanos();
    while (SparkEnv.get() == environment && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private void awaitExecutors(ClusterOffer offer, ExecutorWait wait) {
    StartupWait ofAll = new StartupWait(pool.isPresent());
    long start = System.nanoTime();
    Duration offeredAfter = Duration.ZERO;
    while (!spark.isStopped() && !Thread.currentThread().isInterrupted()) {
      Duration waited = Duration.ofNanos(System.nanoTime() - start);
      startup = registry.cores() == 0 ? waited : startup;
      // On a shared cluster an application may well have to queue.
      if (pool.isPresent() || !offer.hasWorkers() || registry.cores() > 0) {
        offeredAfter = waited;
      }
      if (!wait.goesOn(waited.minus(offeredAfter))) {
        break;
      } else if (ofAll.areAwaited(waited, registry.cores(), expectedCores(offer))) {
        LockSupport.parkNanos(POLL.toNanos());
      } else {
        break;
      }
    }
    if (registry.cores() == 0) {
      throw giveUpForLackOfExecutors();
    }
    if (WorkerPlugin.linkSecret(conf).isPresent()) {
      awaitWorkers(wait);
    }
  }

  /** Pairs that are made without some of them would not find their caches. */
  private void awaitWorkers(ExecutorWait wait) {
    int expected = Math.min(registry.executorsToKeep(), registry.present().size());
    for (long start = System.nanoTime();
        registry.workers().size() < expected
            && System.nanoTime() - start < FOR_THE_WORKERS.toNanos()
            && !spark.isStopped()
            && wait.goesOn(Duration.ZERO); ) {
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private int expectedCores(ClusterOffer offer) {
    int offered = spark.isLocal() ? 1 : offer.cores();
    if (pool.isPresent()) {
      offered = Math.min(offered, registry.executorsToKeep() * registry.tasksPerHeap());
    }
    return Math.min(offered, conf.getInt("spark.cores.max", Integer.MAX_VALUE));
  }
}
