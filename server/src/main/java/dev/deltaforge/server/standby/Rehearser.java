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

    private void rehearse(JobCode code, long head) throws InterruptedException {
      busy.stop();
      CompletableFuture<Boolean> rehearsal =
          CompletableFuture.supplyAsync(
              () -> cancellations.during("rehearsal", () -> Rehearsal.run(store, runner, code)),
              work -> DaemonThreads.named("rehearsal").newThread(work).start());
      var pause = new Timer();
      while (!rehearsal.isDone()) {
        Thread.sleep(BETWEEN_CHECKS.toMillis());
        pause.runWhile(election.activity().running() == null);
        if (!wanted.getAsBoolean() || (pause.exceeds(BEFORE_CLEAN_UP) && isOvertaken(head))) {
          cancellations.cancelAll();
        }
      }
      if (rehearsal.join()) {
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
