package dev.deltaforge.spark.runner;

import dev.deltaforge.spark.placement.Arrivals;
import dev.deltaforge.spark.placement.Roster;
import dev.deltaforge.spark.worker.WorkerPlugin;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkContext$;

/** One Spark application, from when it has its executors until it is stopped or killed. */
final class Application implements AutoCloseable {
  private static final Duration LONGEST_STOP = Duration.ofSeconds(20);
  private static final Duration POLL = Duration.ofMillis(20);

  /** Each look matches lanes to workers anew, and holds up the executors that arrive meanwhile. */
  private static final Duration BETWEEN_TURNOUTS = Duration.ofMillis(200);

  private final SparkContext spark;
  private final Roster roster;
  private final Supervisor supervisor;
  private final Roaming roaming;
  private final Semaphore backgroundTurn = new Semaphore(1, true);

  private Application(SparkContext spark) {
    this.spark = spark;
    roster = WorkerPlugin.roster(spark);
    supervisor = new Supervisor(spark, roster);
    spark.addSparkListener(new NeedlessAttempts(spark, roster));
    spark.addSparkListener(new FailureLog());
    roaming = new Roaming(spark.conf());
  }

  static Application start(SparkConf conf, int homeWorkers) {
    boolean standalone = conf.get("spark.master").startsWith("spark://");
    SparkContext spark;
    try {
      if (standalone) {
        Masters.awaitLeader(conf);
      }
      spark = new SparkContext(conf);
    } catch (Exception e) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "Cannot start an application on Spark at %s: %s. Check that its master is up."
              .formatted(conf.get("spark.master"), e.getMessage()),
          e);
    }
    InlineBroadcasts.install(spark);
    HomeRetries.install(spark);
    if (spark.ui().isEmpty() && spark.statusStore().listener().isDefined()) {
      // It keeps a record of every task, which only the web pages show.
      spark.removeSparkListener(spark.statusStore().listener().get());
    }
    Application application = new Application(spark);
    application.roster.limitHomes(homeWorkers, Settings.smallRunBytes(conf));
    application.awaitExecutors(
        standalone ? Optional.of(Registration.watch(spark, application.roster)) : Optional.empty());
    return application;
  }

  SparkContext spark() {
    return spark;
  }

  Roster roster() {
    return roster;
  }

  Roaming roaming() {
    return roaming;
  }

  /** Background workflows take turns stage by stage, or together they would fill every core. */
  Semaphore backgroundTurn() {
    return backgroundTurn;
  }

  /** Stops it, since a new application may fare better, and returns what to tell the caller. */
  DeltaForgeException giveUpForLackOfExecutors() {
    close();
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        """
        Spark at %s gives no executor. Nothing was published. Check that workers are up, that \
        each offers %s of memory, and that no other application holds their cores."""
            .formatted(spark.master(), spark.conf().get("spark.executor.memory")));
  }

  /** Waits also if another thread began to stop it, since a process can have only one. */
  @Override
  public void close() {
    supervisor.close();
    spark.stop();
    long deadline = System.nanoTime() + LONGEST_STOP.toNanos();
    while (SparkContext$.MODULE$.getActive().contains(spark) && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  /** A run that starts without the homes finds cold caches, so let them come. */
  private void awaitExecutors(Optional<Registration> master) {
    Arrivals ofHomes = new Arrivals();
    Arrivals ofAll = new Arrivals();
    long start = System.nanoTime();
    while (!spark.isStopped() && !Thread.currentThread().isInterrupted()) {
      Duration waited = Duration.ofNanos(System.nanoTime() - start);
      if (master.filter(Registration::knowsHomes).isPresent()) {
        if (!ofHomes.areAwaited(waited, roster.turnout())) {
          break;
        }
        LockSupport.parkNanos(BETWEEN_TURNOUTS.toNanos());
      } else if (ofAll.areAwaited(waited, roster.cores(), expectedCores(master))) {
        LockSupport.parkNanos(POLL.toNanos());
      } else {
        break;
      }
    }
    if (roster.cores() == 0) {
      throw giveUpForLackOfExecutors();
    }
  }

  private int expectedCores(Optional<Registration> master) {
    int offered =
        master.map(Registration::clusterCores).orElse(spark.isLocal() ? 1 : Integer.MAX_VALUE);
    return Math.min(offered, spark.conf().getInt("spark.cores.max", Integer.MAX_VALUE));
  }
}
