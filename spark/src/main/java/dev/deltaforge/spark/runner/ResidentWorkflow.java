package dev.deltaforge.spark.runner;

import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.engine.task.WorkflowStatus;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.protocol.TaskCounts;
import dev.deltaforge.spark.shuffle.Routing;
import dev.deltaforge.spark.worker.Outcome;
import dev.deltaforge.spark.worker.ResidentCalls;
import dev.deltaforge.spark.worker.StageWork;
import java.io.Serializable;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.SparkConf;
import org.slf4j.LoggerFactory;

/** Runs a small run's stages on the executors' resident workers, without any Spark job. */
final class ResidentWorkflow implements Workflow {
  /** How often it looks for closed links, silent workers and slow tasks. */
  static final Duration ROUND = Duration.ofMillis(25);

  private final Application application;
  private final StageWorks works;
  private final Routing routing;
  private final Speculation speculation;
  private final BlockingQueue<ResidentCalls.Report> reports = new LinkedBlockingQueue<>();
  private final long id;
  private final ResidentHosts hosts;
  private final ResidentScheduler scheduler;
  private final Instant opened = Instant.now();
  private final AtomicLong done = new AtomicLong();
  private final List<ResidentTask> finished = new ArrayList<>();
  private long tasks;
  private long blocks;

  /** Counts rounds and not time, so that a pause of the driver is not held against the workers. */
  private int idleRounds;

  private volatile boolean abandoned;
  private volatile WorkflowStatus statusAtClose;

  private ResidentWorkflow(Application application, StageWorks works) {
    this.application = application;
    this.works = works;
    SparkConf conf = application.conf();
    routing = Settings.routing(conf, /* isOnGrid= */ false);
    speculation = Speculation.of(conf);
    id = application.residents().begin(reports::add);
    hosts = new ResidentHosts(application.registry(), application.residents(), id, works.shards());
    scheduler =
        new ResidentScheduler(
            application.residents(),
            hosts,
            id,
            Integer.parseInt(conf.get("spark.task.maxFailures")));
    application
        .registry()
        .workInProgress()
        .began(this, /* usesAnyWorker= */ false, /* saturatesPreferred= */ false);
  }

  /** Returns nothing if the driver cannot reach the resident workers. */
  static Optional<Workflow> open(Application application, StageWorks works) {
    ResidentWorkflow workflow = new ResidentWorkflow(application, works);
    if (workflow.hosts.areReachable()) {
      return Optional.of(workflow);
    }
    workflow.close();
    LoggerFactory.getLogger(ResidentWorkflow.class)
        .warn(
            "The executors' resident workers do not answer, so this run takes Spark jobs, which are slower.");
    return Optional.empty();
  }

  @Override
  @SuppressWarnings("unchecked") // A task's outcome holds its own result.
  public <R extends Serializable> List<R> run(Stage<R> stage) {
    if (stage.tasks().isEmpty()) {
      return List.of();
    }
    // Stages on Spark have the numbers from 0 up.
    StageWork work = works.of(stage, -application.residents().nextNumber());
    List<ResidentTask> all =
        stage.tasks().stream().map(task -> new ResidentTask(stage, work, task)).toList();
    BitSet relayed = new BitSet();
    if (routing.allowsTwoHops(all.size())) {
      all.forEach(task -> relayed.set(task.shard()));
    }
    tasks += all.size();
    try {
      scheduler.begin(all, relayed);
      await(all);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The work was interrupted.", e);
    } finally {
      scheduler.endStage();
    }
    finished.addAll(all);
    blocks += all.stream().mapToLong(task -> task.outputs.get(0).outcome().blocks()).sum();
    return all.stream().map(task -> (R) task.outputs.get(0).outcome().result()).toList();
  }

  /** Poison records wait for the stage to end, so that one run names all of them. */
  private void await(List<ResidentTask> all) throws InterruptedException {
    Set<ResidentTask> pending = new LinkedHashSet<>(all);
    List<Long> nanos = new ArrayList<>();
    PoisonRecordException poison = null;
    idleRounds = 0;
    long nextRound = System.nanoTime();
    while (!pending.isEmpty()) {
      if (System.nanoTime() - nextRound >= 0) {
        check();
        speculate(pending, speculation.slowAfterNanos(nanos, all.size()));
        scheduler.advance(pending);
        nextRound = System.nanoTime() + ROUND.toNanos();
      }
      ResidentCalls.Report report =
          reports.poll(nextRound - System.nanoTime(), TimeUnit.NANOSECONDS);
      ResidentScheduler.Ending ending =
          report == null ? null : scheduler.receive(report).orElse(null);
      if (ending == null) {
        continue;
      }
      boolean wasPending = pending.remove(ending.task());
      if (ending.outcome() instanceof Outcome.Failed<?> failed) {
        if (!(failed.failure() instanceof PoisonRecordException more)) {
          throw failed.failure();
        }
        poison = poison == null ? more : poison.plus(more);
        if (poison.isFull() || !wasPending) {
          break;
        }
      } else if (wasPending) {
        nanos.add(ending.nanos());
        done.incrementAndGet();
      }
    }
    check();
    if (poison != null) {
      throw poison;
    }
  }

  private void speculate(Set<ResidentTask> pending, long slowAfterNanos) {
    long now = System.nanoTime();
    for (ResidentTask task : pending) {
      if (task.tries.size() == 1 && now - task.tries.get(0).startNanos > slowAfterNanos) {
        scheduler.speculate(task);
      }
    }
  }

  private void check() {
    if (abandoned) {
      throw new CancellationException("The workflow was abandoned.");
    } else if (application.spark().isStopped()) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "The Spark application has ended. Nothing was published; run again.");
    }
    application.registry().checkReleases();
    idleRounds = scheduler.isIdle() ? idleRounds + 1 : 0;
    if (idleRounds > SparkJob.LONGEST_WITHOUT_EXECUTORS.dividedBy(ROUND)) {
      throw application.giveUpForLackOfExecutors();
    }
  }

  @Override
  public boolean attemptsDiffered() {
    return scheduler.outputsDiffer();
  }

  @Override
  public void abandon() {
    abandoned = true;
  }

  @Override
  public TaskCounts counts() {
    WorkflowStatus status = status();
    return new TaskCounts(tasks, status.retried(), status.speculated(), blocks);
  }

  @Override
  public WorkflowStatus status() {
    WorkflowStatus last = statusAtClose;
    return last != null
        ? last
        : scheduler.status(done.get(), application.registry().exclusions().since(opened));
  }

  @Override
  public void close() {
    if (statusAtClose != null) {
      return;
    }
    statusAtClose = status();
    application.registry().workInProgress().ended(this);
    new WarmUp(application.residents(), id, scheduler, reports).thenEnd(hosts.spared(), finished);
  }
}
