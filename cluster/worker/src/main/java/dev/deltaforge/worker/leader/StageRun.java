package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.task.AttemptLog;
import dev.deltaforge.engine.task.LostBlockException;
import dev.deltaforge.engine.task.NoExecutorException;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.Workflow;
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
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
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

  /** A task that takes so many workers along is the likely cause, and must not take more. */
  private static final int MOST_LOSSES = 2;

  /** A child is replaced, and so many deaths name a record. */
  private static final int MOST_DEATHS = 3;

  /** If calls fail on so many workers, the fault is the service's. One is of another pair. */
  private static final int MOST_CALLERS = 3;

  private static final Duration WITHOUT_ANY_WORKER = Duration.ofSeconds(10);

  /** After a poison record, the least time for the other tasks to name theirs. */
  private static final Duration FOR_MORE_POISON = Duration.ofSeconds(10);

  private static final Duration FOR_A_STOP = Duration.ofSeconds(5);

  /** If more attempts complain of missing blocks, the workers are probably just slow to send. */
  private static final int MOST_PROMPT_REPAIRS = 48;

  private static final Duration BEFORE_FURTHER_REPAIRS = Duration.ofSeconds(1);

  private final WorkerWorkflow workflow;
  private final Crew crew;
  private final WorkerChoice choice;
  private final Hedges hedges;
  private final Stage<R> stage;
  private final AttemptLog log;
  private final long startNanos = System.nanoTime();
  private final Map<Integer, PendingTask> pending = new LinkedHashMap<>();
  private final Map<Integer, Try> tries = new HashMap<>();
  private final Map<Integer, Winner> winnersByShard = new HashMap<>();
  private final Map<Integer, Try> shadows = new HashMap<>();

  /** Empty, unless the blocks take two hops. */
  private Optional<Relays> relays = Optional.empty();

  /** Before this time, an attempt whose link was lost may still call a service. */
  private long quietFromNanos = System.nanoTime();

  private long lastWithWorkersNanos = System.nanoTime();
  private String lastLoss = "A worker that holds blocks does not answer.";
  private boolean hasLostAWorker;

  /** Whether the last death has narrowed the search for a record that kills. */
  private boolean hasNarrowed;

  /** After a failure, when the attempts that go on are stopped, or else left behind. */
  private long deadlineNanos;

  private int complaints;
  private Throwable failure;
  private boolean isStopping;
  private boolean isUrgent = true;

  StageRun(WorkerWorkflow workflow, Stage<R> stage) {
    this.workflow = workflow;
    crew = workflow.crew;
    choice = new WorkerChoice(crew);
    hedges = new Hedges(crew, stage.tasks().size(), workflow.shuffles(stage));
    this.stage = stage;
    log = new AttemptLog("workers", stage);
    stage.tasks().forEach(task -> pending.put(task.shard(), new PendingTask(task)));
  }

  /** After a failure it still waits for the attempts that can be heard, or may call a service. */
  boolean hasEnded() {
    return failure == null
        ? pending.isEmpty()
        : System.nanoTime() - quietFromNanos >= 0
            && tries.values().stream().noneMatch(it -> crew.hears(it.worker) || hasPermit(it));
  }

  /** Returns whether {@link #advance} has something to do that should not wait for a round. */
  boolean isUrgent() {
    return isUrgent;
  }

  int running() {
    return tries.size();
  }

  @SuppressWarnings("unchecked") // An attempt reports its own task's result.
  List<R> results(UnaryOperator<Throwable> onFailure) {
    log.write();
    if (failure != null) {
      Throwable thrown = onFailure.apply(failure);
      if (thrown instanceof Error error) {
        throw error;
      }
      throw thrown instanceof RuntimeException e ? e : new UndeclaredThrowableException(thrown);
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
      windDown();
      return;
    }
    Dispatch dispatch = new Dispatch(workflow, stage, shard -> choice.of(shard, any -> true));
    startMissing(dispatch);
    hedges.startDue(pending.values(), (task, worker) -> launch(task, worker, dispatch));
    dispatch.send();
    relays = relays.or(dispatch::relays);

    if (tries.values().stream().anyMatch(it -> crew.hears(it.worker))
        || pending.values().stream().anyMatch(this::mustWait)) {
      lastWithWorkersNanos = System.nanoTime();
    } else if (System.nanoTime() - lastWithWorkersNanos > WITHOUT_ANY_WORKER.toNanos()) {
      String message = "No worker answers for stage '%s'.".formatted(stage.name());
      abandon(
          hasLostAWorker
              ? new DeltaForgeException(ErrorCode.UNAVAILABLE, message + " " + lastLoss)
              : new NoExecutorException(message));
    }
  }

  /** A worker that answers may have a hung disk. A child in that state ends by itself. */
  private void windDown() {
    if (crew.isAlone() || System.nanoTime() - deadlineNanos < 0) {
      return;
    } else if (!isStopping) {
      stopAll();
      return;
    }
    for (Try stuck : List.copyOf(tries.values())) {
      if (!hasPermit(stuck)) {
        stuck.expectWithin(workflow, 0);
        forget(stuck);
      }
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
    } else if (event instanceof Messages.Report report && shadows.containsKey(report.attempt())) {
      hearOfShadow(shadows.get(report.attempt()), report);
    } else if (event instanceof Messages.Report report && tries.containsKey(report.attempt())) {
      Try attempt = tries.get(report.attempt());
      if (report instanceof Messages.Lacks lacks) {
        lacks.senders().stream().forEach(attempt.repairIn(workflow, stage)::add);
        if (++complaints > MOST_PROMPT_REPAIRS) {
          attempt.repairFromNanos = System.nanoTime() + BEFORE_FURTHER_REPAIRS.toNanos();
        }
        repair(attempt);
      } else if (report instanceof Messages.Done done) {
        finish(attempt, done);
      } else if (report instanceof Messages.Retries) {
        attempt.addTo(log);
        attempt.restart();
        workflow.count(new TaskCounts(0, 1, 0, 0));
        var unused = failedOn(attempt);
      } else if (report instanceof Messages.Failed failed) {
        end(attempt, /* succeeded= */ false);
        if (!failed.isWorthARetry() || failedOn(attempt) >= MOST_FAILURES) {
          fail(failed.failure());
        }
      }
    }
  }

  /** Takes null too. */
  private void repair(Try attempt) {
    if (attempt != null
        && attempt.repair != null
        && !isStopping
        && System.nanoTime() - attempt.repairFromNanos >= 0
        && crew.hears(attempt.worker)
        && !attempt.repair.advance()) {
      abandon(lostBlocks());
    }
  }

  private LostBlockException lostBlocks() {
    return hasNarrowed
        ? LostBlockException.afterProgress(lastLoss)
        : LostBlockException.withWorker(lastLoss);
  }

  private boolean hasPermit(Try attempt) {
    return attempt.task.hasExternalEffects()
        && System.nanoTime() - attempt.permitNanos <= CallPermit.LIFE.toNanos();
  }

  private boolean mustWait(PendingTask task) {
    return task.task.hasExternalEffects()
        && (System.nanoTime() - quietFromNanos < 0 || crew.mayHaveRivals());
  }

  /** Gives an attempt to each task that has none. */
  private void startMissing(Dispatch dispatch) {
    Map<PendingTask, Connection> borrowed = new LinkedHashMap<>();
    for (PendingTask task : pending.values()) {
      if (task.task.hasExternalEffects()) {
        // Its permit lapses unless it is renewed, so only then is it of no more use.
        List.copyOf(task.tries).stream()
            .filter(it -> !crew.hears(it.worker) && !hasPermit(it))
            .forEach(it -> stop(it, /* hasLost= */ false));
      }
      if (task.tries.isEmpty() && !mustWait(task)) {
        Connection worker = choice.of(task.task, any -> true, task.failedOn).orElse(null);
        if (worker == crew.pair(task.task.shard()).get(0)) {
          launch(task, worker, dispatch);
        } else if (worker != null) {
          borrowed.put(task, worker);
        }
      } else if (task.tries.size() == 1 && task.newest().isQueued) {
        offerShadow(task, dispatch);
      }
    }
    // A worker's own tasks come first, so a shadow has as long as its absence costs the stage.
    borrowed.forEach((task, worker) -> launch(task, worker, dispatch));
  }

  private void launch(PendingTask pendingTask, Connection worker, Dispatch dispatch) {
    Task<?> task = pendingTask.task;
    int number = workflow.nextAttempt();
    MapAttempts.Id mapping =
        task.mapsRecords() && crew.isAlone()
            ? new MapAttempts.Id(idOf(task), workflow.id + number, worker.name())
            : null;
    Connection partner = choice.of(task.shard(), it -> it != worker).orElse(null);
    Try attempt =
        new Try(number, task, worker, mapping, dispatch.routes(task.shard(), worker, partner));
    boolean isRetry = pendingTask.started++ > 0;
    boolean isHedge = !pendingTask.tries.isEmpty();
    workflow.count(new TaskCounts(0, isRetry && !isHedge ? 1 : 0, isHedge ? 1 : 0, 0));
    tries.put(number, attempt);
    pendingTask.tries.forEach(slow -> dispatch.doubt(slow.worker));
    pendingTask.tries.add(attempt);
    hedges.ordered(attempt);
    dispatch.add(attempt, isRetry);
    isUrgent |= attempt.repair != null;
    if (!isRetry) {
      offerShadow(pendingTask, dispatch);
    }
  }

  private void offerShadow(PendingTask pendingTask, Dispatch dispatch) {
    Task<?> task = pendingTask.task;
    Connection worker = pendingTask.newest().worker;
    Connection owner = crew.pair(task.shard()).get(0);
    if (owner != worker
        && pendingTask.shadow == null
        && owner.isFree()
        && !owner.isFit()
        && owner.answers()
        && workflow.shuffles(stage)
        && !task.hasExternalEffects()) {
      Routes<Connection> routes = dispatch.routes(task.shard(), owner, worker);
      Try shadow = new Try(workflow.nextAttempt(), task, owner, null, routes);
      shadow.isShadow = true;
      pendingTask.shadow = shadow;
      shadows.put(shadow.number, shadow);
      hedges.ordered(shadow);
      dispatch.add(shadow, /* isRetry= */ false);
    }
  }

  /** A shadow counts if it is first, but only once no later stage would depend on its worker. */
  private void hearOfShadow(Try shadow, Messages.Report report) {
    if (report instanceof Messages.Done done) {
      shadow.done = done;
      hedges.ended(shadow);
    } else if (report instanceof Messages.Failed) {
      hedges.ended(shadow);
    } else if (report instanceof Messages.Pushed
        && pending.containsKey(shadow.task.shard())
        && !(shadow.done.result() instanceof Workflow.Caller caller && caller.hasFailedCalls())) {
      win(shadow, shadow.done);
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
      deaths().receive(new MapAttempts.Maps(attempt.mapping, maps.range()));
    } else if (attempt != null && !isStopping) {
      attempt.permitNanos = System.nanoTime();
    }
    question.answer(() -> attempt != null && !isStopping);
  }

  /**
   * A result with failed calls counts only if it saves answers, or no other worker is left to try.
   */
  private void finish(Try attempt, Messages.Done done) {
    List<Connection> failedOn = pending.get(attempt.task.shard()).failedOn;
    if (done.result() instanceof Workflow.Caller caller && caller.hasFailedCalls()) {
      boolean hasOther =
          failedOn.size() + 1 < MOST_CALLERS
              && choice
                  .of(attempt.task.shard(), it -> it != attempt.worker && !failedOn.contains(it))
                  .isPresent();
      if (hasOther && !caller.savesAnswers()) {
        end(attempt, /* succeeded= */ false);
        var unused = failedOn(attempt);
        return;
      }
      failedOn.clear();
    }
    win(attempt, done);
  }

  private void win(Try attempt, Messages.Done done) {
    int shard = attempt.task.shard();
    attempt.done = done;
    end(attempt, /* succeeded= */ true);
    PendingTask task = pending.get(shard);
    // The task is sound, so the fault was theirs: a full disk, say.
    task.failedOn.stream()
        .filter(worker -> worker != attempt.worker && !task.runsOn(worker))
        .forEach(worker -> worker.standing().failedAlone(attempt.task));
    for (Try loser : List.copyOf(task.tries)) {
      if (loser.number < attempt.number && !loser.wasQueued && !attempt.isShadow) {
        loser.expectWithin(workflow, 0);
      }
      stop(loser, /* hasLost= */ true);
    }
    if (task.shadow != null) {
      task.shadow.expectWithin(workflow, attempt.ageNanos() + Hedges.JITTER.toNanos());
    }
    pending.remove(shard);

    Winner winner = new Winner(attempt);
    winnersByShard.put(shard, winner);
    relays.ifPresent(it -> it.won(winner));
    hedges.won(attempt);
    workflow.count(new TaskCounts(1, 0, 0, done.blocks()));
  }

  private void stop(Try attempt, boolean hasLost) {
    BitSet one = new BitSet();
    one.set(attempt.number);
    attempt.worker.link().send(new Messages.Stop(workflow.id, one, hasLost));
    end(attempt, /* succeeded= */ false);
  }

  private void end(Try attempt, boolean succeeded) {
    forget(attempt);
    if (attempt.mapping != null) {
      deaths().receive(new MapAttempts.Ends(attempt.mapping, succeeded));
    }
  }

  private void forget(Try attempt) {
    attempt.addTo(log);
    hedges.ended(attempt);
    tries.remove(attempt.number);
    pending.get(attempt.task.shard()).tries.remove(attempt);
  }

  /** Notes where a task has failed, and returns how often it has. */
  private int failedOn(Try attempt) {
    List<Connection> workers = pending.get(attempt.task.shard()).failedOn;
    workers.add(attempt.worker);
    isUrgent = true;
    return workers.size();
  }

  private void lose(Connection worker) {
    lastLoss =
        "The worker process was lost in stage '%s'. %s".formatted(stage.name(), crew.fate(worker));
    LOG.warn(lastLoss);
    List<Try> lost = tries.values().stream().filter(it -> it.worker == worker).toList();
    if (!crew.isAlone() && worker.link().framesHeard() == 0) {
      // It was gone before it got them, so this says nothing of their tasks.
      lost.forEach(attempt -> end(attempt, /* succeeded= */ false));
      isUrgent = true;
      return;
    }
    hasLostAWorker = true;
    hasNarrowed = false;
    lost.forEach(this::forget);
    lost.stream().filter(it -> it.mapping != null).forEach(it -> countDeath(it.mapping.task()));
    for (Try attempt : lost) {
      // Only the link may have broken, and the worker need not know yet.
      if (!crew.isAlone() && hasPermit(attempt)) {
        long lapse = attempt.permitNanos + CallPermit.LIFE.toNanos();
        quietFromNanos = lapse - quietFromNanos > 0 ? lapse : quietFromNanos;
      }
      var unused = failedOn(attempt);
      int losses = ++pending.get(attempt.task.shard()).losses;
      if (crew.isAlone() && losses >= MOST_DEATHS) {
        fail(lostBlocks());
      } else if (!crew.isAlone() && losses >= MOST_LOSSES) {
        fail(
            new DeltaForgeException(ErrorCode.UNAVAILABLE, "A task lost two workers. " + lastLoss));
      }
    }
  }

  private void countDeath(MapAttempts.TaskId task) {
    hasNarrowed |= deaths().hasNarrowed(task);
    deaths()
        .takeCulprit(task)
        .ifPresent(record -> fail(new PoisonRecordException(List.of(record), null)));
  }

  /** Only a child's attempts report their records. */
  private MapAttempts deaths() {
    return crew.deaths().orElseThrow();
  }

  /** After a poison record the other tasks still run, so that one run names all such records. */
  private void fail(Throwable next) {
    if (failure instanceof PoisonRecordException some
        && next instanceof PoisonRecordException more) {
      failure = some.plus(more);
    } else if (failure == null) {
      failure = next;
      long now = System.nanoTime();
      deadlineNanos = now + Math.max(FOR_MORE_POISON.toNanos(), now - startNanos);
    }

    if (!(failure instanceof PoisonRecordException poison) || poison.isFull()) {
      stopAll();
    }
  }

  /** The attempts stay on record, so that their ends are awaited. */
  private void stopAll() {
    if (!isStopping) {
      isStopping = true;
      deadlineNanos = System.nanoTime() + FOR_A_STOP.toNanos();
      BitSet all = new BitSet();
      tries.keySet().forEach(all::set);
      tries.values().stream()
          .map(it -> it.worker)
          .distinct()
          .forEach(worker -> worker.link().send(new Messages.Stop(workflow.id, all, false)));
    }
  }
}
