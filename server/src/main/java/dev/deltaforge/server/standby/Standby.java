package dev.deltaforge.server.standby;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.ExecutorWait;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.server.election.Candidate;
import dev.deltaforge.server.election.Loop;
import dev.deltaforge.server.election.Readiness;
import dev.deltaforge.server.election.StoreElection;
import dev.deltaforge.server.election.Timer;
import dev.deltaforge.store.Store;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a {@link SpareRunner} while this server is next in line, for its next term. Thread-safe.
 */
public final class Standby implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Standby.class);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

  /** Lets a new leader make its first run before more executors start on the same cores. */
  private static final Duration BEFORE_STARTING = Duration.ofSeconds(4);

  private static final Duration LONGEST_WAIT_FOR_A_PAUSE = Duration.ofSeconds(30);
  private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(20);

  /** An application that {@code run --spark} has ended seems cut off, until it learns of that. */
  private static final Duration TO_ASK_THE_MASTER = Duration.ofSeconds(1);

  private final StoreElection election;
  private final Function<ExecutorWait, Runner> runners;
  private final Rehearser rehearser;
  private final Timer cutOff = new Timer();
  private final Timer inLine = new Timer();
  private final Timer sinceFailure = new Timer();
  private SpareRunner spare;
  private BooleanSupplier leaderIsCutOff = () -> false;
  private volatile boolean closed;

  /** {@code job} makes the runs, unless the store has deployments. */
  public Standby(
      StoreElection election,
      Store store,
      Supplier<JobCode> job,
      Function<ExecutorWait, Runner> runners) {
    this.election = election;
    this.runners = runners;
    rehearser = new Rehearser(election, store, job);
    Loop.start(
        "standby",
        () -> !closed,
        () -> {
          Thread.sleep(BETWEEN_LOOKS.toMillis());
          look();
        });
  }

  /** Returns the runner for a term: the spare one if there is one, and otherwise a new one. */
  public Runner runnerFor(ExecutorWait term) {
    Runner runner = take().flatMap(it -> it.promote(term)).orElseGet(() -> runners.apply(term));
    synchronized (this) {
      leaderIsCutOff = () -> term.goesOn(Duration.ZERO) && runner.isCutOff();
    }
    return runner;
  }

  @Override
  public void close() {
    closed = true;
    take().ifPresent(SpareRunner::close);
  }

  private synchronized Optional<SpareRunner> take() {
    Optional<SpareRunner> taken = Optional.ofNullable(spare);
    spare = null;
    return taken;
  }

  private synchronized void look() {
    cutOff.runWhile(leaderIsCutOff.getAsBoolean());
    // Its successor has no standby until executors come again, so the lead cannot go round.
    if (cutOff.exceeds(TO_ASK_THE_MASTER)
        && election.members().stream().anyMatch(Candidate::standby)) {
      LOG.warn("No executor reaches this server, so it lets the standby lead.");
      election.resign();
    }
    if (spare != null && spare.hasFailed()) {
      sinceFailure.restart();
    }
    boolean hasFailed = sinceFailure.isWithin(AFTER_A_FAILURE);
    if (hasFailed || election.isBehindAnother()) {
      take().ifPresent(SpareRunner::close);
    }
    inLine.runWhile(!hasFailed && election.isNextInLine());
    boolean isPause = election.activity().running() == null;
    if (spare == null
        && !closed
        && inLine.exceeds(isPause ? BEFORE_STARTING : LONGEST_WAIT_FOR_A_PAUSE)) {
      spare = SpareRunner.start(runners, rehearser);
    }
    if (spare != null) {
      election.declare(spare.readiness());
    } else {
      election.declare(hasFailed ? Readiness.DOUBTFUL : Readiness.COLD);
    }
  }
}
