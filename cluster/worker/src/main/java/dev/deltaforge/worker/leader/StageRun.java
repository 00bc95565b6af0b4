package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.task.AttemptLog;
import dev.deltaforge.engine.task.LostBlockException;
import dev.deltaforge.engine.task.NoExecutorException;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.protocol.TaskCounts;
import dev.deltaforge.worker.link.Link;
import dev.deltaforge.worker.task.CallPermit;
import dev.deltaforge.worker.task.MapAttempts;
import dev.deltaforge.worker.task.Messages;
import dev.deltaforge.worker.task.Routes;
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
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one stage to its end. One rule covers killed, frozen and unreachable workers: a task that
 * is needed has an attempt on a worker that answers. Nothing is ended on suspicion, and the first
 * attempt to finish counts, so a false suspicion only wastes work. For the workflow's thread.
 */
final class StageRun<R extends Serializable> {
  private static final Logger LOG = LoggerFactory.getLogger(StageRun.class);

  /** As on Spark. With three, 1% of failures would end one run in 250 that has 4,000 tasks. */
  private static final int MOST_FAILURES = 10;

  /** If so many workers fall silent over one task, the task is the likely cause. */
  private static final int MOST_AT_ONCE = 3;

  /** A task gets a second attempt once it has taken this long, and twice as long as most. */
  private static final Duration LEAST_BEFORE_HEDGE = Duration.ofMillis(200);

  /** The same without a median, outside a run, or for a worker that lacks the shard's cache. */
  private static final Duration BEFORE_LATE_HEDGE = Duration.ofSeconds(10);

  private static final Duration WITHOUT_ANY_WORKER = Duration.ofSeconds(15);

  /** A record that kills is found only if this leader goes on counting the deaths. */
  private static final Duration FOR_A_REPLACEMENT = Duration.ofSeconds(60);

  /** If more attempts complain of missing blocks, the workers are probably just slow to send. */
  private static final int MOST_PROMPT_REPAIRS = 48;

  private static final Duration BEFORE_FURTHER_REPAIRS = Duration.ofSeconds(1);

  /** A task that has no result yet. */
  private static final class Pending {
    final Task<?> task;
    final List<Try> tries = new ArrayList<>();
    final List<Connection> failedOn = new ArrayList<>();
    int started;

    /** Null, unless its owner is on probation. */
    Try shadow;

    Pending(Task<?> task) {
      this.task = task;
    }
  }

  private final WorkerWorkflow workflow;
  private final Stage<R> stage;
  private final AttemptLog log;
  private final Map<Integer, Pending> pending = new LinkedHashMap<>();
  private final Map<Integer, Try> tries = new HashMap<>();
  private final Map<Integer, WorkerWorkflow.Winner> winnersByShard = new HashMap<>();
  private final List<Long> nanosOfWinners = new ArrayList<>();

  /** Before this time, an attempt whose link was lost may still call a service. */
  private long quietFromNanos = System.nanoTime();

  private long lastWithWorkersNanos = System.nanoTime();
  private String lastLoss = "A worker that holds blocks does not answer.";
  private int complaints;
  private Throwable failure;
  private boolean isStopping;
  private boolean isUrgent = true;

  StageRun(WorkerWorkflow workflow, Stage<R> stage) {
    this.workflow = workflow;
    this.stage = stage;
    log = new AttemptLog("workers", stage);
    stage.tasks().forEach(task -> pending.put(task.shard(), new Pending(task)));
  }

  /** After a failure it still waits for the attempts that can be heard, or may call a service. */
  boolean hasEnded() {
    return failure == null
        ? pending.isEmpty()
        : System.nanoTime() - quietFromNanos >= 0
            && tries.values().stream().noneMatch(it -> isHeard(it.worker) || hasPermit(it));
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
    log.write();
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
    tries.values().forEach(this::repair);
    if (failure != null) {
      return;
    }

    Dispatch dispatch = new Dispatch(workflow, stage, this::hostOf);
    long slowNanos = slowNanos();
    for (Pending task : pending.values()) {
      workerDueFor(task, slowNanos).ifPresent(worker -> launch(task, worker, dispatch));
    }
    dispatch.send();

    if (tries.values().stream().anyMatch(it -> isHeard(it.worker))
        || pending.values().stream().anyMatch(this::mustWait)) {
      lastWithWorkersNanos = System.nanoTime();
    } else if (System.nanoTime() - lastWithWorkersNanos
        > (workflow.deaths.hasDeaths() ? FOR_A_REPLACEMENT : WITHOUT_ANY_WORKER).toNanos()) {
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
    } else if (event instanceof Repair.Answer answer) {
      answer.repair().deliver(answer.holder(), answer.fetched());
      repair(tries.get(answer.repair().attempt()));
    } else if (event instanceof Connection.Closed closed) {
      lose(closed.connection());
    } else if (event instanceof Messages.Report report && tries.containsKey(report.attempt())) {
      Try attempt = tries.get(report.attempt());
      if (report instanceof Messages.Lacks lacks) {
        lacks.senders().stream().forEach(attempt.repairIn(workflow, stage)::add);
        if (++complaints > MOST_PROMPT_REPAIRS) {
          attempt.repairFromNanos = System.nanoTime() + BEFORE_FURTHER_REPAIRS.toNanos();
        }
        repair(attempt);
      } else if (report instanceof Messages.Done done) {
        win(attempt, done);
      } else {
        end(attempt, /* succeeded= */ false);
        retryAfter(attempt, ((Messages.Failed) report).failure());
      }
    }
  }

  /** Takes null too. */
  private void repair(Try attempt) {
    if (attempt != null
        && attempt.repair != null
        && !isStopping
        && System.nanoTime() - attempt.repairFromNanos >= 0
        && isHeard(attempt.worker)
        && !attempt.repair.advance()) {
      abandon(LostBlockException.withWorker(lastLoss));
    }
  }

  private boolean isHeard(Connection worker) {
    return workflow.isAlone() || worker.answers();
  }

  private boolean hasPermit(Try attempt) {
    return attempt.task.hasExternalEffects()
        && System.nanoTime() - attempt.permitNanos <= CallPermit.LIFE.toNanos();
  }

  private long slowNanos() {
    if (2 * nanosOfWinners.size() < stage.tasks().size()) {
      return BEFORE_LATE_HEDGE.toNanos();
    }
    // They have come in about the order of their times.
    return Math.max(
        (workflow.shuffles(stage) ? LEAST_BEFORE_HEDGE : BEFORE_LATE_HEDGE).toNanos(),
        2 * nanosOfWinners.get(nanosOfWinners.size() / 2));
  }

  private boolean mustWait(Pending task) {
    long now = System.nanoTime();
    return task.task.hasExternalEffects()
        && (now - quietFromNanos < 0 || now - workflow.crew.soleLeaderFrom().orElse(now) < 0);
  }

  /** Returns whether two attempts of a task may run at once. */
  private boolean mayRace(Task<?> task) {
    // A record may be what kills, and must not take two workers at once.
    return !task.hasExternalEffects() && !(task.mapsRecords() && workflow.deaths.hasDeaths());
  }

  /** Returns the worker on which a task should get another attempt now, if it should. */
  private Optional<Connection> workerDueFor(Pending task, long slowNanos) {
    int shard = task.task.shard();
    if (task.task.hasExternalEffects()) {
      // Its permit lapses unless it is renewed, so only then is it of no more use.
      List.copyOf(task.tries).stream()
          .filter(it -> !isHeard(it.worker) && !hasPermit(it))
          .forEach(this::stop);
    }
    if (task.tries.isEmpty()) {
      return mustWait(task) ? Optional.empty() : best(shard, any -> true, task.failedOn);
    }

    long age = task.tries.size() == 1 ? task.tries.get(0).ageNanos() : 0;
    boolean isSilent = task.tries.stream().noneMatch(it -> isHeard(it.worker));
    if (!isSilent && age <= slowNanos) {
      return Optional.empty();
    } else if (!mayRace(task.task) || task.tries.size() == MOST_AT_ONCE) {
      task.tries.stream().filter(it -> isSilent).forEach(it -> it.worker.closeIfLongSilent());
      return Optional.empty();
    }
    Predicate<Connection> isOther = it -> task.tries.stream().noneMatch(own -> own.worker == it);
    return isSilent || age > BEFORE_LATE_HEDGE.toNanos()
        ? best(shard, isOther, task.failedOn)
        : workflow.crew.pair(shard).stream()
            .filter(isOther.and(Connection::isFit).and(this::isHeard))
            .findFirst();
  }

  private Optional<Connection> hostOf(int shard) {
    return best(shard, any -> true, List.of());
  }

  /** The one place that chooses a worker. A first retry stays with its warm cache. */
  private Optional<Connection> best(
      int shard, Predicate<Connection> isEligible, List<Connection> failedOn) {
    List<Connection> pair = workflow.crew.pair(shard);
    Predicate<Connection> isUsable = isEligible.and(this::isHeard);
    Predicate<Connection> isFresh = isUsable.and(it -> Collections.frequency(failedOn, it) < 2);
    return first(pair, isFresh.and(Connection::isFit))
        .or(() -> first(pair, isFresh.and(Connection::isFree)))
        .or(() -> first(pair, isFresh))
        .or(() -> workflow.crew.others(shard).filter(isFresh).findFirst())
        .or(() -> first(pair, isUsable))
        .or(() -> workflow.crew.others(shard).filter(isUsable).findFirst());
  }

  private static Optional<Connection> first(List<Connection> pair, Predicate<Connection> suits) {
    for (Connection worker : pair) {
      if (suits.test(worker)) {
        return Optional.of(worker);
      }
    }
    return Optional.empty();
  }

  private void launch(Pending pendingTask, Connection worker, Dispatch dispatch) {
    Task<?> task = pendingTask.task;
    int number = workflow.nextAttempt();
    MapAttempts.Id mapping =
        task.mapsRecords()
            ? new MapAttempts.Id(idOf(task), workflow.id + number, worker.name())
            : null;
    Connection partner = best(task.shard(), it -> it != worker, List.of()).orElse(null);
    Try attempt =
        new Try(number, task, worker, mapping, dispatch.routes(task.shard(), worker, partner));
    boolean isRetry = pendingTask.started++ > 0;
    boolean isHedge = !pendingTask.tries.isEmpty();
    workflow.count(new TaskCounts(0, isRetry && !isHedge ? 1 : 0, isHedge ? 1 : 0, 0));
    tries.put(number, attempt);
    pendingTask.tries.forEach(slow -> dispatch.doubt(slow.worker));
    pendingTask.tries.add(attempt);
    dispatch.add(attempt, isRetry);
    isUrgent |= attempt.repair != null;

    Connection owner = workflow.crew.pair(task.shard()).get(0);
    if (owner != worker
        && !isRetry
        && owner.isFree()
        && owner.answers()
        && workflow.shuffles(stage)
        && mayRace(task)) {
      pendingTask.shadow =
          new Try(workflow.nextAttempt(), task, owner, null, Routes.none(workflow.shards));
      dispatch.add(pendingTask.shadow, /* isRetry= */ false);
    }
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
    } else if (attempt != null && !isStopping) {
      attempt.permitNanos = System.nanoTime();
    }
    question.answer(() -> attempt != null && !isStopping);
  }

  private void win(Try attempt, Messages.Done done) {
    int shard = attempt.task.shard();
    attempt.done = done;
    end(attempt, /* succeeded= */ true);
    Pending task = pending.get(shard);
    for (Try loser : List.copyOf(task.tries)) {
      if (loser.number < attempt.number) {
        loser.expectWithin(workflow, 0);
      }
      stop(loser);
    }
    if (task.shadow != null) {
      task.shadow.expectWithin(workflow, attempt.ageNanos() + LEAST_BEFORE_HEDGE.toNanos() / 4);
    }
    // The task is sound, so the fault was theirs: a full disk, say.
    task.failedOn.stream()
        .filter(worker -> worker != attempt.worker)
        .forEach(worker -> worker.standing().putOnProbation());
    pending.remove(shard);

    winnersByShard.put(shard, new WorkerWorkflow.Winner(done, attempt.worker, attempt.routes));
    nanosOfWinners.add(attempt.ageNanos());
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
    attempt.addTo(log);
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
    if (!workflow.isAlone() && worker.link().framesHeard() == 0) {
      // It was gone before it got them, so this says nothing of their tasks.
      lost.forEach(attempt -> end(attempt, /* succeeded= */ false));
      isUrgent = true;
      return;
    }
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
      if (!workflow.isAlone() && hasPermit(attempt)) {
        long lapse = attempt.permitNanos + CallPermit.LIFE.toNanos();
        quietFromNanos = lapse - quietFromNanos > 0 ? lapse : quietFromNanos;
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
