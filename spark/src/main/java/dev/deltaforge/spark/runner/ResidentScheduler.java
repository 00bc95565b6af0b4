package dev.deltaforge.spark.runner;

import dev.deltaforge.engine.task.WorkflowStatus;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Machines;
import dev.deltaforge.spark.exchange.Grid;
import dev.deltaforge.spark.exchange.Link;
import dev.deltaforge.spark.exchange.Piece;
import dev.deltaforge.spark.runner.ResidentTask.Output;
import dev.deltaforge.spark.runner.ResidentTask.Try;
import dev.deltaforge.spark.worker.Outcome;
import dev.deltaforge.spark.worker.ResidentCalls;
import dev.deltaforge.spark.worker.Residents;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the attempts of one workflow on resident workers, and sees that each gets its input.
 *
 * <p>One rule covers killed, frozen and unreachable workers: a task that is needed has an attempt
 * on a worker that answers. A piece that this attempt lacks is sent again by the worker that made
 * it. If that worker does not answer either, the piece's task is needed too. Nothing is ended on
 * suspicion, and the first attempt to finish counts, so a false suspicion only wastes work.
 *
 * <p>Confined to the workflow's thread, except for {@link #status}.
 */
final class ResidentScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(ResidentScheduler.class);

  /** If so many workers fall silent over one task, the task or the network is the cause. */
  private static final int MOST_TRIES_AT_ONCE = 3;

  private final Residents residents;
  private final ResidentHosts hosts;
  private final long workflow;
  private final int mostFailures;

  /** By stage, the tasks that may have sent to it. */
  private final Map<Integer, List<ResidentTask>> senders = new HashMap<>();

  /** By attempt, the tasks that have one under way. */
  private final Map<Long, ResidentTask> running = new HashMap<>();

  private final Stragglers stragglers = new Stragglers();
  private List<Link> pushesTo = List.of();
  private Grid grid;
  private long retried;
  private long speculated;

  ResidentScheduler(Residents residents, ResidentHosts hosts, long workflow, int mostFailures) {
    this.residents = residents;
    this.hosts = hosts;
    this.workflow = workflow;
    this.mostFailures = mostFailures;
  }

  /** Begins a stage, whose small pieces take two hops if there are any {@code relayed} shards. */
  void begin(List<ResidentTask> tasks, BitSet relayed) {
    pushesTo = hosts.current();
    grid = Grid.of(residents.nextNumber(), pushesTo.stream().map(Link::address).toList(), relayed);
    for (int later : tasks.get(0).stage.sendsTo()) {
      senders.computeIfAbsent(later, first -> new ArrayList<>()).addAll(tasks);
    }
  }

  /** Does what can be done now towards an output of each of these tasks. */
  void advance(Collection<ResidentTask> tasks) {
    Set<ResidentTask> seen = new HashSet<>();
    for (Deque<ResidentTask> needed = new ArrayDeque<>(tasks); !needed.isEmpty(); ) {
      ResidentTask task = needed.remove();
      if (seen.add(task)) {
        keepAlive(task);
        for (Try attempt : task.tries) {
          if (!attempt.isLaunched && attempt.link.answers()) {
            supply(task, attempt, needed);
          }
        }
      }
    }
  }

  /** Starts a second attempt of a slow task, if some worker is idle. */
  void speculate(ResidentTask task) {
    Set<Link> busy = new HashSet<>();
    running.values().forEach(other -> other.tries.forEach(attempt -> busy.add(attempt.link)));
    hosts.forAttempt(task, link -> !busy.contains(link)).ifPresent(link -> start(task, link));
  }

  /** A task, and how one of its attempts ended. */
  record Ending(ResidentTask task, Outcome<?> outcome, long nanos) {}

  /** Takes a worker's report, and returns the outcome in it if its attempt is still wanted. */
  Optional<Ending> receive(ResidentCalls.Report report) {
    ResidentTask task = running.get(report.attempt());
    if (task == null) {
      return Optional.empty();
    }
    Try attempt =
        task.tries.stream().filter(it -> it.id == report.attempt()).findAny().orElseThrow();
    if (report instanceof ResidentCalls.Lacks lacks) {
      attempt.lacking.or(lacks.senders());
      attempt.isLaunched = false;
    } else if (report instanceof ResidentCalls.Stumbled stumbled) {
      fail(task, attempt, stumbled.failure());
    } else if (report instanceof ResidentCalls.Finished finished) {
      end(task, attempt, /* succeeded= */ true);
      kill(task);
      if (finished.outcome() instanceof Outcome.Kept<?> kept) {
        task.outputs.add(new Output(attempt, kept));
        hosts.finishedOn(task.shard(), attempt.link);
      }
      return Optional.of(
          new Ending(task, finished.outcome(), System.nanoTime() - attempt.startNanos));
    }
    return Optional.empty();
  }

  /** Kills all attempts. */
  synchronized void endStage() {
    List.copyOf(running.values()).forEach(this::kill);
    stragglers.settle(System.currentTimeMillis());
  }

  boolean isIdle() {
    return running.isEmpty();
  }

  boolean outputsDiffer() {
    return senders.values().stream().flatMap(List::stream).anyMatch(ResidentTask::outputsDiffer);
  }

  /** Returns what it knows, together with what the caller does. Any thread may ask. */
  synchronized WorkflowStatus status(long done, List<Machines.Excluded> excluded) {
    Machines machines = Machines.of(stragglers.slowAt(System.currentTimeMillis()), excluded);
    return new WorkflowStatus(done, stragglers.running(), retried, speculated, machines);
  }

  private void keepAlive(ResidentTask task) {
    boolean answers = false;
    for (Try attempt : List.copyOf(task.tries)) {
      attempt.link.probe(ResidentHosts.QUIET);
      answers |= attempt.link.answers();
      if (attempt.link.isClosed()) {
        fail(
            task,
            attempt,
            new DeltaForgeException(
                ErrorCode.UNAVAILABLE,
                "Stage '%s' lost an executor. Nothing was published; run again."
                    .formatted(task.stage.name())));
      }
    }
    if (!answers && task.tries.size() < MOST_TRIES_AT_ONCE) {
      hosts.forAttempt(task, any -> true).ifPresent(link -> start(task, link));
    }
  }

  /** Launches an attempt if all its input is on its way, and else adds the tasks that it needs. */
  private void supply(ResidentTask task, Try attempt, Collection<ResidentTask> needed) {
    BitSet input = new BitSet();
    boolean isComplete = true;
    for (ResidentTask sender : senders.getOrDefault(task.stage.number(), List.of())) {
      Output output = obtain(sender, task, attempt);
      if (output == null) {
        // After the run's end no task may write a file, so a rehearsal has nothing made again.
        if (task.only == null) {
          needed.add(sender);
        }
        isComplete = false;
      } else if (output.reaches(task)) {
        input.set(bitOf(output));
      }
    }
    if (!isComplete) {
      return;
    }
    // All but a few shards have the first output's pieces already.
    boolean pushes = task.outputs.isEmpty() && task.only == null && !task.stage.sendsTo().isEmpty();
    attempt.pushesTo = pushes ? pushesTo : List.of();
    attempt.isLaunched = true;
    attempt.link.sendLater(
        new ResidentCalls.Launch(
            workflow,
            attempt.id,
            attempt.number,
            task.stage.number(),
            task.work,
            task.task,
            input,
            pushes ? grid : null,
            hosts.shardsOn(attempt.link) > task.work.tasksPerHeap()));
  }

  /** Returns the sender's earliest output whose piece the attempt has or can be sent, or null. */
  private Output obtain(ResidentTask sender, ResidentTask task, Try attempt) {
    for (Output output : sender.outputs) {
      int bit = bitOf(output);
      if (!output.reaches(task)
          || (output.shouldBeAt(attempt.link, task.shard()) && !attempt.lacking.get(bit))) {
        return output;
      }
      Link holder = output.attempt().link;
      holder.probe(ResidentHosts.QUIET);
      if (holder.answers()) {
        if (!attempt.requested.get(bit)) {
          attempt.requested.set(bit);
          var piece = new Piece.Name(output.attempt().id, task.stage.number(), task.shard());
          holder.send(new ResidentCalls.Resend(workflow, piece, attempt.link.address()));
        }
        return output;
      }
    }
    return null;
  }

  private int bitOf(Output output) {
    return Math.toIntExact(output.attempt().id - workflow);
  }

  private synchronized void start(ResidentTask task, Link link) {
    if (!task.tries.isEmpty()) {
      speculated++;
    } else if (task.started > 0) {
      retried++;
    }
    Try attempt = new Try(residents.nextNumber(), task.started++, link);
    task.tries.add(attempt);
    running.put(attempt.id, task);
    stragglers.started(
        task.stage.number(),
        task.stage.name(),
        attempt.id,
        link.address().host(),
        System.currentTimeMillis());
  }

  private void fail(ResidentTask task, Try attempt, DeltaForgeException failure) {
    end(task, attempt, /* succeeded= */ false);
    task.failedOn.add(attempt.link.address().executor());
    LOG.warn(
        "Task {} of stage '{}' failed on executor {}: {}",
        task.shard(),
        task.stage.name(),
        attempt.link.address(),
        failure.getMessage());
    if (task.failedOn.size() >= mostFailures) {
      throw failure;
    }
  }

  private void kill(ResidentTask task) {
    for (Try attempt : List.copyOf(task.tries)) {
      attempt.link.send(new ResidentCalls.Kill(attempt.id));
      end(task, attempt, /* succeeded= */ false);
    }
  }

  private synchronized void end(ResidentTask task, Try attempt, boolean succeeded) {
    task.tries.remove(attempt);
    running.remove(attempt.id);
    stragglers.ended(task.stage.number(), attempt.id, succeeded, System.currentTimeMillis());
  }
}
