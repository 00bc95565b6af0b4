package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.engine.task.WorkflowStatus;
import dev.deltaforge.protocol.Machines;
import dev.deltaforge.protocol.TaskCounts;
import dev.deltaforge.worker.task.Messages;
import java.io.Serializable;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * Runs stages on workers, and remembers the attempt of each task that counts. Later stages get the
 * blocks of those attempts and of no other. If such blocks are out of reach, the run starts again.
 */
public final class WorkerWorkflow implements Workflow {
  /** How often it looks for silent workers, missing pieces and slow tasks. */
  private static final Duration ROUND = Duration.ofMillis(10);

  /**
   * An attempt that waits for blocks fails after twice this time, and its retry would wait anew.
   */
  private static final Duration MOST_PATIENCE = Duration.ofSeconds(30);

  private static final Object WAKE_UP = new Object();

  final long id = ThreadLocalRandom.current().nextLong();
  final Crew crew;
  final Messages.Work work;
  final int shards;
  private final UnaryOperator<Throwable> onFailure;

  /** By attempt. */
  final Map<Integer, Winner> winners = new HashMap<>();

  long openedNanos = System.nanoTime();

  private final int slots;
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  private final Set<Connection> used = new HashSet<>();
  private int attempts;
  private boolean shuffles;
  private volatile TaskCounts counts = TaskCounts.NONE;
  private volatile int running;
  private volatile RuntimeException reasonToStop;

  /**
   * {@code onFailure} gets what has ended a stage that was still wanted, and says what to throw.
   */
  public WorkerWorkflow(
      Crew crew, Messages.Work work, int shards, int slots, UnaryOperator<Throwable> onFailure) {
    this.crew = crew;
    this.work = work;
    this.shards = shards;
    this.slots = slots;
    this.onFailure = onFailure;
  }

  /** An interrupt ends nothing, since no task should still write when the caller tidies up. */
  @Override
  public <R extends Serializable> List<R> run(Stage<R> stage) {
    StageRun<R> run = new StageRun<>(this, stage);
    boolean isInterrupted = false;
    try {
      for (long nextRound = System.nanoTime(); !run.hasEnded(); ) {
        if (reasonToStop != null) {
          run.abandon(reasonToStop);
        }
        if (run.isUrgent() || System.nanoTime() - nextRound >= 0) {
          run.advance();
          nextRound = System.nanoTime() + ROUND.toNanos();
        }
        running = Math.min(slots, run.running());
        try {
          if (!run.hasEnded()) {
            run.receive(events.poll(nextRound - System.nanoTime(), TimeUnit.NANOSECONDS));
          }
        } catch (InterruptedException e) {
          isInterrupted = true;
        }
      }
      return run.results(failure -> reasonToStop == null ? onFailure.apply(failure) : failure);
    } finally {
      running = 0;
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  @Override
  public void abandon() {
    stop(new CancellationException("The workflow was abandoned."));
  }

  /** As {@link #abandon}, with the failure to report. */
  public void stop(RuntimeException reason) {
    reasonToStop = reason;
    events.add(WAKE_UP);
  }

  @Override
  public TaskCounts counts() {
    return counts;
  }

  @Override
  public WorkflowStatus status() {
    TaskCounts soFar = counts;
    return new WorkflowStatus(
        soFar.total(), running, soFar.retried(), soFar.speculated(), Machines.NONE);
  }

  @Override
  public void close() {
    for (Connection worker : used) {
      worker.forget(id);
      worker.link().send(new Messages.End(id));
    }
    used.clear();
    crew.close();
  }

  /**
   * Returns whether to go on waiting for a worker that has owed blocks for so long. It may only
   * have paused, so a long run waits for half of what it would lose by starting again. And while
   * other workers' parcels are coming in, the network may be full, which no new start cures.
   */
  boolean waitsFor(Connection holder, long waitedNanos) {
    if (waitedNanos <= crew.patience().toNanos()) {
      return true;
    } else if (waitedNanos > MOST_PATIENCE.toNanos() || isZoneLost(crew.zoneOf(holder))) {
      return false;
    }
    return waitedNanos < (System.nanoTime() - waitedNanos - openedNanos) / 2
        || used.stream()
            .anyMatch(it -> it != holder && it.link().hasHeardAPartWithin(crew.patience()));
  }

  /** Workers do not pause all at once. */
  private boolean isZoneLost(String zone) {
    List<Connection> workers = used.stream().filter(it -> crew.zoneOf(it).equals(zone)).toList();
    return !zone.isEmpty()
        && workers.size() > 1
        && workers.stream()
            .noneMatch(it -> it.answers() || it.link().hasHeardWithin(crew.patience()));
  }

  int nextAttempt() {
    return attempts++;
  }

  /** Notes that a worker will hold something of this workflow's. Returns whether that is news. */
  boolean use(Connection worker) {
    boolean isNew = used.add(worker);
    if (isNew) {
      worker.listen(id, events::add);
    }
    return isNew;
  }

  /** Returns what the attempts of a stage share. */
  Messages.Work workFor(Stage<?> stage) {
    // Work without a shuffle is compaction or the like, behind which no run should queue.
    return crew.isAlone() || shuffles(stage) || stage.tasks().get(0).holdsUpARun()
        ? work
        : work.inBackground();
  }

  boolean shuffles(Stage<?> stage) {
    shuffles |= !stage.sendsTo().isEmpty();
    return shuffles;
  }

  void post(Object event) {
    events.add(event);
  }

  void count(TaskCounts more) {
    counts = counts.plus(more);
  }
}
