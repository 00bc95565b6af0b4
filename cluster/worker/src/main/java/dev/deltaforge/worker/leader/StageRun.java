package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.task.LostBlockException;
import dev.deltaforge.engine.task.NoExecutorException;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.protocol.TaskCounts;
import dev.deltaforge.worker.link.Address;
import dev.deltaforge.worker.link.Link;
import dev.deltaforge.worker.task.CallPermit;
import dev.deltaforge.worker.task.MapAttempts;
import dev.deltaforge.worker.task.Messages;
import java.io.Serializable;
import java.lang.reflect.UndeclaredThrowableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one stage to its end. One rule covers killed, frozen and unreachable workers: a task that
 * is needed has an attempt on a worker that answers. Nothing is ended on suspicion, and the first
 * attempt to finish counts, so a false suspicion only wastes work. For the workflow's thread.
 */
final class StageRun<R extends Serializable> {
  private static final Logger LOG = LoggerFactory.getLogger(StageRun.class);
  private static final int MOST_FAILURES = 3;

  /** If so many workers fall silent over one task, the task is the likely cause. */
  private static final int MOST_AT_ONCE = 3;

  /** A task gets a second attempt once it has taken this long, and twice as long as most. */
  private static final Duration LEAST_BEFORE_HEDGE = Duration.ofMillis(500);

  private static final Duration BEFORE_HEDGE_WITHOUT_MEDIAN = Duration.ofSeconds(10);
  private static final Duration WITHOUT_ANY_WORKER = Duration.ofSeconds(15);

  /** A task that has no result yet. */
  private static final class Pending {
    final Task<?> task;
    final List<Try> tries = new ArrayList<>();
    final List<Connection> failedOn = new ArrayList<>();
    int started;

    /** Before this time, an attempt that was given up may still call a service. */
    long notBeforeNanos = System.nanoTime();

    Pending(Task<?> task) {
      this.task = task;
    }
  }

  private final WorkerWorkflow workflow;
  private final Stage<R> stage;
  private final Map<Integer, Pending> pending = new LinkedHashMap<>();
  private final Map<Integer, Try> tries = new HashMap<>();
  private final Map<Integer, WorkerWorkflow.Winner> winnersByShard = new HashMap<>();
  private final List<Long> nanosOfWinners = new ArrayList<>();

  /** Where each shard's pieces are pushed. It is fixed for the stage, once that has begun. */
  private List<Connection> receivers;

  private long lastWithWorkersNanos = System.nanoTime();
  private String lastLoss = "A worker that holds blocks does not answer.";
  private Throwable failure;
  private boolean isStopping;
  private boolean isUrgent = true;

  StageRun(WorkerWorkflow workflow, Stage<R> stage) {
    this.workflow = workflow;
    this.stage = stage;
    stage.tasks().forEach(task -> pending.put(task.shard(), new Pending(task)));
  }

  /** After a failure it still waits for the attempts that can be heard. */
  boolean hasEnded() {
    return failure == null
        ? pending.isEmpty()
        : tries.values().stream().noneMatch(it -> it.worker.answers() || isAlone());
  }

  /** Returns whether {@link #advance} has something to do that should not wait for a round. */
  boolean isUrgent() {
    return isUrgent;
  }

  int running() {
    return tries.size();
  }

  @SuppressWarnings("unchecked") // An attempt reports its own task's result.
  List<R> results() {
    if (failure instanceof Error error) {
      throw error;
    } else if (failure != null) {
      throw failure instanceof RuntimeException e ? e : new UndeclaredThrowableException(failure);
    }
    winnersByShard.values().forEach(it -> workflow.winners.put(it.done().attempt(), it));
    return stage.tasks().stream()
        .map(it -> (R) winnersByShard.get(it.shard()).done().result())
        .toList();
  }

  void abandon(RuntimeException reason) {
    fail(reason);
    stopAll();
  }

  /** Starts the attempts that are due, and repairs what others lack. */
  void advance() {
    isUrgent = false;
    for (Try attempt : List.copyOf(tries.values())) {
      if (!isStopping
          && !attempt.lacking.isEmpty()
          && (isAlone() || attempt.worker.answers())
          && !new Repair(workflow, stage.number(), attempt).advance()) {
        abandon(LostBlockException.withWorker(lastLoss));
      }
    }
    if (failure != null) {
      return;
    }

    Map<Connection, List<Pending>> due = new LinkedHashMap<>();
    long slowNanos = slowNanos();
    for (Pending task : pending.values()) {
      if (needsAttempt(task, slowNanos)) {
        best(
                task.task.shard(),
                it -> task.tries.stream().noneMatch(other -> other.worker == it),
                task.failedOn)
            .ifPresent(worker -> due.computeIfAbsent(worker, first -> new ArrayList<>()).add(task));
      }
    }
    due.forEach(this::launch);

    if (tries.values().stream().anyMatch(it -> it.worker.answers() || isAlone())
        || pending.values().stream().anyMatch(this::mustWait)) {
      lastWithWorkersNanos = System.nanoTime();
    } else if (System.nanoTime() - lastWithWorkersNanos > WITHOUT_ANY_WORKER.toNanos()) {
      abandon(
          new NoExecutorException(
              "No worker answers for stage '%s'. Nothing was published; run again."
                  .formatted(stage.name())));
    }
  }

  /** Takes an event, or null. */
  void receive(Object event) {
    if (event instanceof Link.Question question) {
      answer(question, (Messages.Report) question.asked());
    } else if (event instanceof Repair.Fetched fetched) {
      Repair.deliver(fetched);
      isUrgent = true;
    } else if (event instanceof Connection.Closed closed) {
      lose(closed.connection());
    } else if (event instanceof Messages.Report report && tries.containsKey(report.attempt())) {
      Try attempt = tries.get(report.attempt());
      if (report instanceof Messages.Lacks lacks) {
        attempt.lackingSinceNanos = System.nanoTime();
        lacks.senders().stream().forEach(it -> attempt.lacking.put(it, new ArrayList<>()));
        isUrgent = true;
      } else if (report instanceof Messages.Done done) {
        win(attempt, done);
      } else {
        end(attempt, /* succeeded= */ false);
        retryAfter(attempt, ((Messages.Failed) report).failure());
      }
    }
  }

  /** A child is watched by its parent, which closes the link if it has to. */
  private boolean isAlone() {
    return workflow.crew.soleLeaderFrom().isEmpty();
  }

  private long slowNanos() {
    if (2 * nanosOfWinners.size() < stage.tasks().size()) {
      return BEFORE_HEDGE_WITHOUT_MEDIAN.toNanos();
    }
    // They have come in about the order of their times.
    return Math.max(
        LEAST_BEFORE_HEDGE.toNanos(), 2 * nanosOfWinners.get(nanosOfWinners.size() / 2));
  }

  private boolean mustWait(Pending task) {
    long now = System.nanoTime();
    return task.task.hasExternalEffects()
        && (now - task.notBeforeNanos < 0 || now - workflow.crew.soleLeaderFrom().orElse(now) < 0);
  }

  private boolean needsAttempt(Pending task, long slowNanos) {
    if (task.task.hasExternalEffects()) {
      // Its permit lapses unless it is renewed, so only then is it of no more use.
      List.copyOf(task.tries).stream()
          .filter(
              it ->
                  !isAlone()
                      && !it.worker.answers()
                      && System.nanoTime() - it.permitNanos > CallPermit.LIFE.toNanos())
          .forEach(this::stop);
      return task.tries.isEmpty() && !mustWait(task);
    } else if (task.tries.isEmpty()) {
      return true;
    } else if (task.task.mapsRecords() && workflow.deaths.hasDeaths()) {
      // A record may be what kills, and must not take two workers at once.
      task.tries.stream().filter(it -> !isAlone()).forEach(it -> it.worker.closeIfLongSilent());
      return false;
    }

    boolean isSlow =
        task.tries.size() == 1 && System.nanoTime() - task.tries.get(0).startNanos > slowNanos;
    return isSlow
        || (task.tries.size() < MOST_AT_ONCE
            && task.tries.stream().noneMatch(it -> it.worker.answers()));
  }

  /** Prefers the worker that the shard is on. A first retry stays with its warm cache. */
  private Optional<Connection> best(
      int shard, Predicate<Connection> isEligible, List<Connection> failedOn) {
    List<Connection> candidates = new ArrayList<>(workflow.crew.candidates(shard));
    Optional.ofNullable(workflow.hosts.get(shard))
        .filter(host -> !host.link().isClosed())
        .ifPresent(host -> candidates.add(0, host));

    Predicate<Connection> isUsable = isEligible.and(it -> isAlone() || it.answers());
    return candidates.stream()
        .filter(isUsable.and(it -> Collections.frequency(failedOn, it) < 2))
        .findFirst()
        .or(() -> candidates.stream().filter(isUsable).findFirst());
  }

  private void launch(Connection worker, List<Pending> tasks) {
    if (receivers == null || isAlone()) {
      receivers =
          IntStream.range(0, workflow.shards)
              .mapToObj(shard -> best(shard, any -> true, List.of()).orElse(worker))
              .toList();
      receivers.forEach(workflow::use);
    }
    Connection partner =
        best(tasks.get(0).task.shard(), it -> it != worker, List.of()).orElse(null);
    Stream.of(worker, partner).filter(Objects::nonNull).forEach(workflow::use);
    // A piece for its own worker goes to the partner, so that each piece is in two places.
    List<Connection> hosts = receivers;
    IntFunction<Connection> secondPlace =
        shard -> hosts.get(shard) == worker ? partner : hosts.get(shard);

    List<Address> places =
        IntStream.range(0, workflow.shards)
            .mapToObj(secondPlace)
            .map(it -> it == null ? null : it.address())
            .toList();
    List<Messages.Order> orders =
        tasks.stream().map(task -> order(task, worker, secondPlace)).toList();
    worker
        .link()
        .send(
            new Messages.Launch(
                workflow.id, workflow.work, stage.number(), orders, new Messages.Routes(places)));
  }

  private Messages.Order order(
      Pending pendingTask, Connection worker, IntFunction<Connection> secondPlace) {
    Task<?> task = pendingTask.task;
    int number = workflow.nextAttempt();
    MapAttempts.Id mapping =
        task.mapsRecords()
            ? new MapAttempts.Id(idOf(task), workflow.id + number, worker.name())
            : null;
    boolean isHedge = !pendingTask.tries.isEmpty();
    workflow.count(
        new TaskCounts(0, pendingTask.started > 0 && !isHedge ? 1 : 0, isHedge ? 1 : 0, 0));
    Try attempt = new Try(number, task, worker, mapping, secondPlace);
    tries.put(number, attempt);
    pendingTask.tries.add(attempt);

    BitSet senders = new BitSet();
    boolean isExpected = true;
    for (WorkerWorkflow.Winner winner : workflow.winners.values()) {
      BitSet reached = winner.done().reached().get(stage.number());
      if (reached != null && reached.get(task.shard())) {
        senders.set(winner.done().attempt());
        isExpected &=
            winner.maker() == worker || winner.secondPlace().apply(task.shard()) == worker;
      }
    }
    return new Messages.Order(
        number,
        pendingTask.started++ > 0,
        task,
        senders,
        isExpected,
        task.hasExternalEffects() && !isAlone(),
        mapping == null ? null : workflow.deaths.receive(new MapAttempts.Begins(mapping)));
  }

  /** Is the same when the run starts again. */
  private MapAttempts.TaskId idOf(Task<?> task) {
    Messages.Work work = workflow.work;
    return new MapAttempts.TaskId(
        Objects.hash(work.job().key(), work.isBackground(), stage.name(), workflow.shards),
        task.shard());
  }

  private void answer(Link.Question question, Messages.Report report) {
    Try attempt = tries.get(report.attempt());
    if (attempt != null && report instanceof Messages.Maps maps) {
      workflow.deaths.receive(new MapAttempts.Maps(attempt.mapping, maps.range()));
    } else if (attempt != null) {
      attempt.permitNanos = System.nanoTime();
    }
    question.answer(() -> attempt != null && !isStopping);
  }

  private void win(Try attempt, Messages.Done done) {
    int shard = attempt.task.shard();
    end(attempt, /* succeeded= */ true);
    List.copyOf(pending.get(shard).tries).forEach(this::stop);
    pending.remove(shard);

    winnersByShard.put(shard, new WorkerWorkflow.Winner(done, attempt.worker, attempt.secondPlace));
    nanosOfWinners.add(System.nanoTime() - attempt.startNanos);
    workflow.hosts.put(shard, attempt.worker);
    workflow.count(new TaskCounts(1, 0, 0, done.blocks()));
  }

  private void stop(Try attempt) {
    BitSet one = new BitSet();
    one.set(attempt.number);
    attempt.worker.link().send(new Messages.Stop(workflow.id, one));
    end(attempt, /* succeeded= */ false);
  }

  private void end(Try attempt, boolean succeeded) {
    forget(attempt);
    if (attempt.mapping != null) {
      workflow.deaths.receive(new MapAttempts.Ends(attempt.mapping, succeeded));
    }
  }

  private void forget(Try attempt) {
    tries.remove(attempt.number);
    pending.get(attempt.task.shard()).tries.remove(attempt);
  }

  private void retryAfter(Try attempt, Throwable thrown) {
    List<Connection> failedOn = pending.get(attempt.task.shard()).failedOn;
    failedOn.add(attempt.worker);
    isUrgent = true;
    if (failedOn.size() == MOST_FAILURES
        || !(thrown instanceof DeltaForgeException known
            && known.code().blame() == ErrorCode.Blame.CIRCUMSTANCE)) {
      fail(thrown);
    }
  }

  private void lose(Connection worker) {
    lastLoss =
        "The worker process was lost in stage '%s'. %s"
            .formatted(stage.name(), workflow.crew.fate(worker));
    LOG.warn(lastLoss);
    List<Try> lost = tries.values().stream().filter(it -> it.worker == worker).toList();
    lost.forEach(this::forget);

    for (Try attempt : lost) {
      if (attempt.mapping != null) {
        workflow
            .deaths
            .takeCulprit(attempt.mapping.task())
            .ifPresent(record -> fail(new PoisonRecordException(List.of(record), null)));
      }
    }
    for (Try attempt : lost) {
      // Only the link may have broken, and the worker need not know yet.
      if (!isAlone()) {
        pending.get(attempt.task.shard()).notBeforeNanos =
            attempt.permitNanos + CallPermit.LIFE.toNanos();
      }
      retryAfter(attempt, LostBlockException.withWorker(lastLoss));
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

    if (!(failure instanceof PoisonRecordException poison) || poison.isFull()) {
      stopAll();
    }
  }

  /** The attempts stay on record, so that their ends are awaited. */
  private void stopAll() {
    if (!isStopping) {
      isStopping = true;
      BitSet all = new BitSet();
      tries.keySet().forEach(all::set);
      tries.values().stream()
          .map(it -> it.worker)
          .distinct()
          .forEach(worker -> worker.link().send(new Messages.Stop(workflow.id, all)));
    }
  }
}
