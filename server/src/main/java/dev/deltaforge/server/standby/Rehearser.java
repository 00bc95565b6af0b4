package dev.deltaforge.server.standby;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.Cancellations;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.lifecycle.deploy.Deployments;
import dev.deltaforge.lifecycle.rollback.Rehearsal;
import dev.deltaforge.server.election.Election;
import dev.deltaforge.server.election.Timer;
import dev.deltaforge.server.schedule.DaemonThreads;
import dev.deltaforge.store.Store;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a spare runner makes a {@link Rehearsal}. Compiled code stays, so a few are enough
 * until the job changes or an executor is replaced, and ticks then pay nothing. Thread-safe.
 */
final class Rehearser {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearser.class);
  private static final int ROUNDS = 3;
  private static final int MOST_FAILURES = 6;
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);
  private static final Duration LONGEST_WAIT_FOR_A_PAUSE = Duration.ofSeconds(10);
  private static final Duration BETWEEN_SERIES = Duration.ofMinutes(10);
  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(100);

  /** A leader that has paused for a second cleans up, and deletes a draft that it has overtaken. */
  private static final Duration BEFORE_CLEAN_UP = Duration.ofMillis(400);

  private final Election election;
  private final Store store;
  private final Supplier<JobCode> job;
  private final Cancellations cancellations = new Cancellations();

  Rehearser(Election election, Store store, Supplier<JobCode> fallback) {
    this.election = election;
    this.store = store;
    var deployments = new Deployments(store);
    job = () -> deployments.publisher().orElseGet(fallback);
  }

  /**
   * Returns once it is no longer {@code wanted}. Calls {@code onWarm} when it has done what it can.
   */
  void keepWarm(Runner runner, BooleanSupplier wanted, Runnable onWarm)
      throws InterruptedException {
    var series = new Series(runner, wanted);
    while (wanted.getAsBoolean()) {
      series.accompanyLeader();
      if (!series.advance()) {
        onWarm.run();
      }
      Thread.sleep(BETWEEN_LOOKS.toMillis());
      series = series.isOutdated() ? new Series(runner, wanted) : series;
    }
  }

  /** The rehearsals for one job and one set of executors. */
  private final class Series {
    private final Runner runner;
    private final BooleanSupplier wanted;
    private final Timer age = new Timer();
    private final Timer busy = new Timer();
    private int rounds;
    private int failures;
    private int comparisons;
    private long comparedHead = -1;
    private long unsuitableHead = -1;
    private String rehearsedJob = "";
    private int workers;
    private int newWorkers;
    private int newWhenDone;

    Series(Runner runner, BooleanSupplier wanted) {
      this.wanted = wanted;
      this.runner = cancellations.cancellable(runner);
      workers = runner.workers().size();
      age.restart();
    }

    /**
     * Rehearses if the leader pauses, or has not for long. Returns whether more can be done now.
     */
    boolean advance() throws InterruptedException {
      if (rounds == ROUNDS || failures == MOST_FAILURES) {
        return false;
      }
      try {
        JobCode code = job.get();
        long head = store.peekHead();
        if (head != unsuitableHead && isGoodMoment()) {
          rehearse(code, head);
        }
        return head != unsuitableHead && rounds < ROUNDS;
      } catch (RuntimeException e) {
        failures++;
        LOG.info("A rehearsal was cut short, which harms nothing: {}", e.getMessage());
        return true;
      }
    }

    /**
     * Batches are gone once they are published, so the stages that read them warm up beside a run.
     */
    void accompanyLeader() throws InterruptedException {
      if (comparisons == ROUNDS || election.activity().running() == null) {
        return;
      }
      try {
        long head = store.peekHead();
        if (head != comparedHead) {
          comparedHead = head;
          JobCode code = job.get();
          if (attempt(() -> Rehearsal.compareKeys(store, runner, code), () -> isOvertaken(head))) {
            comparisons++;
          }
        }
      } catch (RuntimeException e) {
        comparisons++;
        LOG.info("A comparison of keys was cut short, which harms nothing: {}", e.getMessage());
      }
    }

    boolean isOutdated() {
      int before = workers;
      workers = runner.workers().size();
      newWorkers += Math.max(0, workers - before);
      // Warm executors stand in for a few cold ones, but not for so many.
      if (rounds == ROUNDS && 3 * (newWorkers - newWhenDone) > workers) {
        return true;
      }
      if (!age.exceeds(BETWEEN_SERIES)) {
        return false;
      }
      age.restart();
      try {
        return newWorkers > 0 || rounds < ROUNDS || !job.get().identity().equals(rehearsedJob);
      } catch (DeltaForgeException cannotTell) {
        return false;
      }
    }

    private boolean isGoodMoment() {
      busy.startIfStopped();
      return (election.activity().running() == null && election.uploads() == 0)
          || busy.exceeds(LONGEST_WAIT_FOR_A_PAUSE);
    }

    /** Returns the result of some work, or throws if it had to be cancelled. */
    private boolean attempt(Supplier<Boolean> work, BooleanSupplier mustStop)
        throws InterruptedException {
      CompletableFuture<Boolean> result =
          CompletableFuture.supplyAsync(
              () -> cancellations.during("rehearsal", work),
              task -> DaemonThreads.named("rehearsal").newThread(task).start());
      while (!result.isDone()) {
        Thread.sleep(BETWEEN_CHECKS.toMillis());
        if (!wanted.getAsBoolean() || mustStop.getAsBoolean()) {
          cancellations.cancelAll();
        }
      }
      return result.join();
    }

    private void rehearse(JobCode code, long head) throws InterruptedException {
      busy.stop();
      var pause = new Timer();
      BooleanSupplier mustStop =
          () -> {
            pause.runWhile(election.activity().running() == null);
            return pause.exceeds(BEFORE_CLEAN_UP) && isOvertaken(head);
          };
      if (attempt(() -> Rehearsal.run(store, runner, code), mustStop)) {
        newWhenDone = newWorkers;
        rehearsedJob = code.identity();
        LOG.info("Rehearsal {} of {} is done.", ++rounds, ROUNDS);
      } else {
        unsuitableHead = head;
      }
    }

    private boolean isOvertaken(long head) {
      try {
        return store.peekHead() != head;
      } catch (DeltaForgeException cannotTell) {
        return true;
      }
    }
  }
}
