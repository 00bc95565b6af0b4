package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.task.AttemptLog;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.worker.task.MapAttempts;
import dev.deltaforge.worker.task.Messages;
import dev.deltaforge.worker.task.Routes;
import java.util.concurrent.TimeUnit;

/** The leader's record of an attempt that has not reported its end. For the workflow's thread. */
final class Try {
  final int number;
  final Task<?> task;
  final Connection worker;
  private long startNanos = System.nanoTime();

  /** Null, unless it maps records and may count. */
  final MapAttempts.Id mapping;

  final Routes<Connection> routes;

  /** When its {@link dev.deltaforge.worker.task.CallPermit} was last renewed. */
  long permitNanos = startNanos;

  /** Null, until it lacks a piece. */
  Repair repair;

  long repairFromNanos = startNanos;

  /** Whether it runs on a worker on probation, beside the attempt that its task relies on. */
  boolean isShadow;

  /** Whether it waits for a thread, as far as the leader can tell, and whether it ever did. */
  boolean isQueued;

  boolean wasQueued;
  private long movedNanos = startNanos;

  /** Null, unless it has finished. */
  Messages.Done done;

  Try(
      int number,
      Task<?> task,
      Connection worker,
      MapAttempts.Id mapping,
      Routes<Connection> routes) {
    this.number = number;
    this.task = task;
    this.worker = worker;
    this.mapping = mapping;
    this.routes = routes;
  }

  Repair repairIn(WorkerWorkflow workflow, Stage<?> stage) {
    repair = repair == null ? new Repair(workflow, stage.number(), this) : repair;
    return repair;
  }

  /** Has its worker count as late if it takes longer in all. */
  void expectWithin(WorkerWorkflow workflow, long nanos) {
    long late = isShadow ? nanos : Math.max(nanos, Standing.LEAST_LATE.toNanos());
    worker.standing().expect(workflow.id, number, startNanos + nanos, startNanos + late);
  }

  /** Notes that it has ended now. */
  void addTo(AttemptLog log) {
    long now = System.currentTimeMillis();
    log.add(
        task.shard(),
        worker.address().host(),
        now - TimeUnit.NANOSECONDS.toMillis(ageNanos()),
        now,
        done == null ? null : done.times(),
        done == null ? null : done.result());
  }

  /** Notes that its worker has started it again. */
  void restart() {
    startNanos = System.nanoTime();
    movedNanos = startNanos;
  }

  /** Notes that an attempt ahead of it has ended. */
  void moveUp(boolean hasThread) {
    isQueued = !hasThread;
    movedNanos = System.nanoTime();
  }

  /** Returns how long it has had its thread, or its place in the queue. */
  long nanosInPlace() {
    return System.nanoTime() - movedNanos;
  }

  long ageNanos() {
    return System.nanoTime() - startNanos;
  }
}
