package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.task.LostBlockException;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.engine.task.WorkflowStatus;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.protocol.Machines;
import dev.deltaforge.protocol.TaskCounts;
import dev.deltaforge.worker.link.Link;
import dev.deltaforge.worker.task.MapAttempts;
import dev.deltaforge.worker.task.Messages;
import java.io.Serializable;
import java.lang.reflect.UndeclaredThrowableException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs stages on a worker. A task has one attempt at a time, and later stages get the blocks of the
 * one that finished. If the worker dies, its tasks go to the next one, unless blocks died with it.
 */
public final class WorkerWorkflow implements Workflow {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerWorkflow.class);
  private static final int ATTEMPTS = 3;
  private static final Object WAKE_UP = new Object();

  private final long id = ThreadLocalRandom.current().nextLong();
  private final Supplier<Lease> workers;
  private final Messages.Work work;
  private final int shards;
  private final int slots;
  private final MapAttempts deaths;
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  private final List<Messages.Done> winners = new ArrayList<>();
  private Lease worker;
  private int attempts;
  private volatile TaskCounts counts = TaskCounts.NONE;
  private volatile int running;
  private volatile RuntimeException reasonToStop;

  /** {@code deaths} must outlive it, since a run starts again after a worker's death. */
  public WorkerWorkflow(
      Supplier<Lease> workers, Messages.Work work, int shards, int slots, MapAttempts deaths) {
    this.workers = workers;
    this.work = work;
    this.shards = shards;
    this.slots = slots;
    this.deaths = deaths;
  }

  @Override
  public <R extends Serializable> List<R> run(Stage<R> stage) {
    return stage.tasks().isEmpty() ? List.of() : new StageRun<>(stage).toEnd();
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
    return new WorkflowStatus(soFar.total(), running, soFar.retried(), 0, Machines.NONE);
  }

  @Override
  public void close() {
    if (worker != null) {
      worker.connection().forget(id);
      worker.connection().link().send(new Messages.End(id));
      worker.close();
      worker = null;
    }
  }

  private Link link() {
    if (worker == null) {
      worker = workers.get();
      worker.connection().listen(id, events::add);
    }
    return worker.connection().link();
  }

  /** An interrupt ends nothing, since no task may still write when the caller tidies up. */
  private Object nextEvent() {
    boolean isInterrupted = false;
    try {
      while (true) {
        try {
          return events.take();
        } catch (InterruptedException e) {
          isInterrupted = true;
        }
      }
    } finally {
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** An attempt that has not reported. {@code mapping} is null unless it maps records. */
  private record Try(Task<?> task, int number, MapAttempts.Id mapping) {}

  private final class StageRun<R extends Serializable> {
    private final Stage<R> stage;
    private final Map<Integer, Try> tries = new HashMap<>();
    private final Map<Integer, Messages.Done> doneByShard = new HashMap<>();
    private Throwable failure;
    private boolean isStopping;

    StageRun(Stage<R> stage) {
      this.stage = stage;
    }

    @SuppressWarnings("unchecked") // An attempt reports its own task's result.
    List<R> toEnd() {
      launch(stage.tasks().stream().map(task -> new Try(task, 0, null)).toList());
      while (!tries.isEmpty()) {
        running = Math.min(slots, tries.size());
        receive(nextEvent());
      }
      running = 0;

      if (failure instanceof Error error) {
        throw error;
      } else if (failure != null) {
        throw failure instanceof RuntimeException e ? e : new UndeclaredThrowableException(failure);
      }
      winners.addAll(doneByShard.values());
      return stage.tasks().stream().map(it -> (R) doneByShard.get(it.shard()).result()).toList();
    }

    /** Starts the attempts that follow these. */
    private void launch(List<Try> earlier) {
      if (reasonToStop != null) {
        fail(reasonToStop);
        return;
      }

      Link link = link();
      List<Messages.Order> orders = new ArrayList<>();
      for (Try last : earlier) {
        Task<?> task = last.task();
        MapAttempts.Id mapping =
            task.mapsRecords()
                ? new MapAttempts.Id(idOf(task), id + attempts, worker.connection().name())
                : null;
        tries.put(attempts, new Try(task, last.number() + 1, mapping));
        orders.add(
            new Messages.Order(
                attempts++,
                last.number() > 0,
                task,
                sendersTo(task.shard()),
                mapping == null ? null : deaths.receive(new MapAttempts.Begins(mapping))));
      }
      link.send(new Messages.Launch(id, work, stage.number(), orders));
    }

    /** Is the same when the run starts again. */
    private MapAttempts.TaskId idOf(Task<?> task) {
      return new MapAttempts.TaskId(
          Objects.hash(work.job().key(), work.isBackground(), stage.name(), shards), task.shard());
    }

    private BitSet sendersTo(int shard) {
      BitSet senders = new BitSet();
      for (Messages.Done winner : winners) {
        BitSet reached = winner.reached().get(stage.number());
        senders.set(winner.attempt(), reached != null && reached.get(shard));
      }
      return senders;
    }

    private void receive(Object event) {
      if (reasonToStop != null) {
        fail(reasonToStop);
      }

      if (event instanceof Link.Question question) {
        var maps = (Messages.Maps) question.asked();
        Optional.ofNullable(tries.get(maps.attempt()))
            .ifPresent(it -> deaths.receive(new MapAttempts.Maps(it.mapping(), maps.range())));
        question.answer(() -> null);
      } else if (event instanceof Messages.Report report && tries.containsKey(report.attempt())) {
        end(tries.remove(report.attempt()), report);
      } else if (event instanceof Connection.Closed closed
          && closed.connection() == worker.connection()) {
        loseWorker();
      }
    }

    private void end(Try attempt, Messages.Report report) {
      if (attempt.mapping() != null) {
        deaths.receive(new MapAttempts.Ends(attempt.mapping(), report instanceof Messages.Done));
      }

      if (report instanceof Messages.Done done) {
        doneByShard.put(attempt.task().shard(), done);
        counts = counts.plus(new TaskCounts(1, attempt.number() - 1, 0, done.blocks()));
        return;
      }

      Throwable thrown = ((Messages.Failed) report).failure();
      boolean isTransient =
          thrown instanceof DeltaForgeException known
              && known.code().blame() == ErrorCode.Blame.CIRCUMSTANCE;
      if (isTransient && attempt.number() < ATTEMPTS && failure == null) {
        launch(List.of(attempt));
      } else {
        fail(thrown);
      }
    }

    private void loseWorker() {
      String fate =
          "The worker process was lost in stage '%s'. %s".formatted(stage.name(), worker.fate());
      LOG.warn(fate);
      List<Try> lost = List.copyOf(tries.values());
      tries.clear();
      close();

      for (Try attempt : lost) {
        if (attempt.mapping() != null) {
          deaths
              .takeCulprit(attempt.mapping().task())
              .ifPresent(record -> fail(new PoisonRecordException(List.of(record), null)));
        }
      }

      boolean hadBlocks =
          Stream.concat(winners.stream(), doneByShard.values().stream())
              .flatMap(done -> done.reached().keySet().stream())
              .anyMatch(to -> to >= stage.number());
      if (hadBlocks || lost.stream().anyMatch(attempt -> attempt.number() == ATTEMPTS)) {
        fail(LostBlockException.withWorker(fate));
      } else if (failure == null) {
        launch(lost);
      }
    }

    /** After a poison record the other tasks still run, so that one run names all such records. */
    private void fail(Throwable next) {
      if (failure instanceof PoisonRecordException some
          && next instanceof PoisonRecordException more) {
        failure = some.plus(more);
      } else if (failure == null) {
        failure = next;
      }

      boolean goesOn =
          failure instanceof PoisonRecordException poison
              && !poison.isFull()
              && reasonToStop == null;
      if (!goesOn && !isStopping && worker != null) {
        isStopping = true;
        BitSet all = new BitSet();
        tries.keySet().forEach(all::set);
        link().send(new Messages.Stop(id, all));
      }
    }
  }
}
