package dev.deltaforge.spark.runner;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.task.AttemptLog;
import dev.deltaforge.engine.task.LostBlockException;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.engine.task.WorkflowStatus;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.protocol.TaskCounts;
import dev.deltaforge.spark.placement.ExecutorRegistry;
import dev.deltaforge.spark.shuffle.BlockCounts;
import dev.deltaforge.spark.shuffle.Checksummed;
import dev.deltaforge.spark.shuffle.Routing;
import dev.deltaforge.spark.shuffle.ShufflePlanner;
import dev.deltaforge.spark.shuffle.ShuffleStage;
import dev.deltaforge.spark.spi.RunnerState;
import dev.deltaforge.spark.worker.Outcome;
import dev.deltaforge.spark.worker.Reads;
import dev.deltaforge.spark.worker.StageFunction;
import java.io.Serializable;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.spark.SparkContext;
import org.apache.spark.util.CollectionAccumulator;

/**
 * Runs each stage as a Spark job, and gets the results by an accumulator.
 *
 * <p>An accumulator hears from every attempt that finishes, so only each task's first outcome
 * counts. Spark may later rerun a task to remake lost output: its files are then named by nobody,
 * and its blocks are equivalent to those of the attempt that counts, or the audit fails.
 */
final class SparkWorkflow implements Workflow {
  private static final long TURN_POLL_MILLIS = 200;

  private final Application application;
  private final SparkContext spark;
  private final Supplier<String> route;
  private final JobName job;
  private final int shards;
  private final Reads reads;
  private final boolean isBackground;
  private final int gridShards;
  private final Routing routing;
  private final ShufflePlanner planner;
  private final BlockCounts sent;
  private final String group = UUID.randomUUID().toString();
  private final AttemptTracker attempts = new AttemptTracker(group);
  private final Instant opened = Instant.now();
  private final List<Long> stageIds = new ArrayList<>();

  /** The outcomes of the finished stages, to which reruns still add. */
  private final List<CollectionAccumulator<? extends Checksummed<? extends Outcome<?>>>> finished =
      new ArrayList<>();

  private int jobs;
  private long tasks;
  private long blocks;
  private volatile boolean abandoned;
  private volatile LongSupplier tasksDone = () -> 0;
  private volatile WorkflowStatus statusAtClose;

  SparkWorkflow(
      Application application,
      Supplier<String> route,
      JobCode job,
      int shards,
      Reads reads,
      boolean isBackground,
      Runner.ShardHosts hosts) {
    this.isBackground = isBackground;
    this.route = route;
    this.application = application;
    this.job = JobName.of(job);
    this.shards = shards;
    this.reads = reads;
    sent = new BlockCounts(shards);
    spark = application.spark();
    ExecutorRegistry registry = application.registry();
    boolean isOnGrid =
        Settings.usesGrid(application.conf(), Math.min(shards, registry.present().size()));
    gridShards = isOnGrid ? shards : 0;
    routing = Settings.routing(application.conf(), isOnGrid);
    int waves = Math.max(1, Math.round((float) shards / Math.max(1, registry.cores())));
    // A task that names a host waits for none, so fast machines still take over tasks.
    planner =
        new ShufflePlanner(
            spark,
            shards,
            waves,
            shard -> hosts.of(shard, shards).stream().toList(),
            registry.disks());
    spark.addSparkListener(attempts);
    registry.workInProgress().began(this);
    if (!isBackground) {
      application.pool().ifPresent(pool -> pool.borrowForRun(shards));
    }
  }

  @Override
  public <R extends Serializable> List<R> run(Stage<R> stage) {
    if (stage.tasks().isEmpty()) {
      return List.of();
    } else if (!isBackground) {
      return runNow(stage);
    }
    awaitTurn();
    try {
      return runNow(stage);
    } finally {
      application.backgroundTurn().release();
    }
  }

  private void awaitTurn() {
    try {
      while (!application.backgroundTurn().tryAcquire(TURN_POLL_MILLIS, TimeUnit.MILLISECONDS)) {
        checkWanted();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The work was interrupted.", e);
    }
  }

  private void checkWanted() {
    if (abandoned) {
      throw new CancellationException("The workflow was abandoned.");
    }
  }

  private <R extends Serializable> List<R> runNow(Stage<R> stage) {
    CollectionAccumulator<Checksummed<Outcome<R>>> outcomes = new CollectionAccumulator<>();
    AttemptLog log = new AttemptLog("spark", stage);
    ShuffleStage output;
    SparkJob running;
    try {
      spark.register(outcomes);
      stageIds.add(outcomes.id());
      application.hopChoices().open(outcomes.id());
      describeJob(stage.name());
      output = planner.plan(stage, work(stage, outcomes));
      running = new SparkJob(application, group, stage.name(), output.job());
    } catch (IllegalStateException e) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "The Spark application ended before stage '%s'. Nothing was published; run again."
              .formatted(stage.name()),
          e);
    }
    jobs++;
    long tasksBefore = tasks;
    tasksDone = () -> tasksBefore + firstsOf(outcomes).size();
    tasks += stage.tasks().size();
    running.await(
        () -> {
          checkWanted();
          application.registry().checkReleases();
          finished.forEach(earlier -> throwFailure(earlier.value(), true));
          List<Checksummed<Outcome<R>>> soFar = outcomes.value();
          throwIfBlocksWereMissed(stage.number(), soFar);
          throwFailure(soFar, false);
        });
    throwFailure(outcomes.value(), true);
    finished.add(outcomes);

    Map<Integer, Outcome.Done<R>> firsts = firstsOf(outcomes);
    if (AttemptLog.isOn()) {
      attempts.catchUp(jobs);
      attempts.addTo(log, outcomes.value().stream().map(Checksummed::get).toList());
      log.write();
    }
    if (firsts.size() != stage.tasks().size()) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "Spark lost results of stage '%s'. Nothing was published; run again."
              .formatted(stage.name()));
    }
    blocks += firsts.values().stream().mapToLong(Outcome.Done::blocks).sum();
    firsts.values().forEach(done -> sent.add(done.counts()));
    planner.sent(
        output, stage.sendsTo(), firsts.values().stream().map(Outcome.Done::sent).toList());
    return stage.tasks().stream().map(task -> firsts.get(task.shard()).result()).toList();
  }

  /** No checksum covers the index of a shuffle file, or shows that it ends between two frames. */
  @Override
  public boolean mayLoseBlocks() {
    return true;
  }

  @Override
  public boolean attemptsDiffered() {
    for (var stage : finished) {
      Map<Integer, Object> firsts = new HashMap<>();
      for (Checksummed<? extends Outcome<?>> outcome : stage.value()) {
        if (outcome.get() instanceof Outcome.Done<?> done
            && done.result() instanceof Sender sender) {
          Object sent = sender.summaryOfSent();
          if (!firsts.computeIfAbsent(done.shard(), shard -> sent).equals(sent)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  @Override
  public void abandon() {
    abandoned = true;
  }

  @Override
  public TaskCounts counts() {
    attempts.catchUp(jobs);
    long total = tasks + planner.relayTasks();
    return new TaskCounts(
        total, Math.max(0, attempts.regular() - total), attempts.speculative(), blocks);
  }

  @Override
  public WorkflowStatus status() {
    WorkflowStatus last = statusAtClose;
    return last != null
        ? last
        : attempts.status(tasksDone.getAsLong(), application.registry().exclusions().since(opened));
  }

  @Override
  public void close() {
    statusAtClose = status();
    application.registry().workInProgress().ended(this);
    stageIds.forEach(application.hopChoices()::close);
    spark.removeSparkListener(attempts);
    planner.close();
  }

  private void describeJob(String stage) {
    // Or Spark walks the stack to name each RDD and job.
    spark.setCallSite(stage);
    spark.setLocalProperty("callSite.long", stage);
    spark.setLocalProperty(
        RunnerState.WORKFLOW_MILLIS, "" + Duration.between(opened, Instant.now()).toMillis());
    spark.setLocalProperty(RunnerState.GRID_SHARDS, "" + gridShards);
  }

  private <R extends Serializable> StageFunction<R> work(
      Stage<R> stage, CollectionAccumulator<Checksummed<Outcome<R>>> outcomes) {
    return new StageFunction<>(
        job,
        shards,
        List.copyOf(stage.sendsTo()),
        stage.tasks().size(),
        routing,
        application.registry().tasksPerHeap(),
        reads,
        route.get(),
        Settings.faults(application.conf()),
        outcomes);
  }

  private static <R extends Serializable> Map<Integer, Outcome.Done<R>> firstsOf(
      CollectionAccumulator<Checksummed<Outcome<R>>> outcomes) {
    Map<Integer, Outcome.Done<R>> firsts = new HashMap<>();
    for (Checksummed<Outcome<R>> outcome : outcomes.value()) {
      if (outcome.get() instanceof Outcome.Done<R> done) {
        firsts.putIfAbsent(done.shard(), done);
      }
    }
    return firsts;
  }

  /** The job's code gets a task's rows before the audit does, and may throw for lack of some. */
  private <R> void throwIfBlocksWereMissed(int stage, List<Checksummed<Outcome<R>>> outcomes) {
    for (Checksummed<Outcome<R>> outcome : outcomes) {
      if (outcome.get() instanceof Outcome.Failed<R> failed
          && failed.failure().code().blame() == ErrorCode.Blame.JOB
          && !(failed.failure() instanceof PoisonRecordException)
          && !sent.agreesWith(stage, failed.shard(), failed.received())) {
        throw LostBlockException.suspected(failed.failure());
      }
    }
  }

  /** Poison records wait for the stage to end, so that one run names all of them. */
  private static void throwFailure(
      List<? extends Checksummed<? extends Outcome<?>>> outcomes, boolean ended) {
    PoisonRecordException all = null;
    for (Checksummed<? extends Outcome<?>> outcome : outcomes) {
      if (outcome.get() instanceof Outcome.Failed<?> failed) {
        if (!(failed.failure() instanceof PoisonRecordException poison)) {
          throw failed.failure();
        }
        all = all == null ? poison : all.plus(poison);
      }
    }
    if (all != null && (ended || all.isFull())) {
      throw all;
    }
  }
}
