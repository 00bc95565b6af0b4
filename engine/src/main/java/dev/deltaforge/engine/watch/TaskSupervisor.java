package dev.deltaforge.engine.watch;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.PoisonRecordException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * How a runner runs one task: under a {@link TaskMonitor}, and a second time in isolation if the
 * heap runs out. Isolation means that no other task runs in this process. A task whose neighbour
 * filled the heap then succeeds. A record is blamed only if the heap runs out on it twice in a row,
 * and has room as soon as the task has ended, which it would not have if the job leaked memory.
 *
 * @param recordBudget how much CPU time the maps may spend on one input record
 * @param checkWanted throws if nobody waits for the task any more. Any thread may call it
 * @param crashReporter null, unless an earlier attempt may have killed its process
 * @param giveUp is told, by another thread, why to go on without a task whose thread does not stop.
 *     Whatever that thread returns later means nothing
 */
public record TaskSupervisor(
    Duration recordBudget,
    Runnable checkWanted,
    CrashReporter crashReporter,
    Consumer<RuntimeException> giveUp) {
  public static final Duration DEFAULT_RECORD_BUDGET = Duration.ofSeconds(20);

  private static final int ALL = Integer.MAX_VALUE;

  /** A task takes one permit, or all to be alone. The process has one of these, as of the heap. */
  private static final Semaphore ISOLATION = new Semaphore(ALL, true);

  /** An attempt's outcome cannot be trusted, since its {@link JobClasses} were tainted. */
  private static final class Disturbed extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean ranOutOfMemory;

    Disturbed(boolean ranOutOfMemory) {
      this.ranOutOfMemory = ranOutOfMemory;
    }
  }

  /** Runs the task beside others. Each call of {@code attempt} must start it afresh. */
  public <R> R run(Supplier<R> attempt) {
    try {
      Heap.keepReserve();
      return shared(attempt);
    } catch (Disturbed e) {
      return runIsolated(attempt);
    } catch (RuntimeException | OutOfMemoryError e) {
      if (!Heap.ranOut(e) && !(e instanceof OutOfHeapException)) {
        throw e;
      }
      return holding(
          ALL,
          release -> {
            if (!Heap.keepReserve()) {
              // No task is running, and the heap is full all the same.
              throw e;
            }
            return isolated(attempt, release, e);
          });
    }
  }

  /** Runs the task once no other is running in this process. */
  public <R> R runIsolated(Supplier<R> attempt) {
    return holding(ALL, release -> isolated(attempt, release, null));
  }

  /** A task that another has disturbed gets one more attempt before it has to run alone. */
  private <R> R shared(Supplier<R> attempt) {
    try {
      return holding(1, release -> watched(attempt, false, release));
    } catch (Disturbed e) {
      if (e.ranOutOfMemory) {
        throw e;
      }
      return holding(1, release -> watched(attempt, false, release));
    }
  }

  /** {@code earlier} is what ended the attempt before, or null. */
  private <R> R isolated(Supplier<R> attempt, Runnable release, Throwable earlier) {
    StrayWork.awaitEnd(recordBudget, checkWanted);
    Throwable last = earlier;
    for (int tries = 1; ; tries++) {
      try {
        return watched(attempt, true, release);
      } catch (OutOfHeapException e) {
        if (!e.hasSuspect() || !Heap.hasRoom() || !Heap.keepReserve()) {
          throw e;
        } else if (e.repeats(last)) {
          throw e.confirmed();
        } else if (tries == 2) {
          throw e.crowdedOut();
        }
        last = e;
      }
    }
  }

  private <R> R watched(Supplier<R> attempt, boolean isolated, Runnable release) {
    Set<Object> restartReasons = new HashSet<>();
    while (true) {
      TaskMonitor monitor = TaskMonitor.start(this, isolated, release, restartReasons);
      try {
        R result = watched(attempt, monitor);
        if (!monitor.mustRestart()) {
          return result;
        }
      } catch (DeltaForgeException e) {
        if (monitor.wouldStallAgain() || !monitor.mustRestart()) {
          throw e;
        }
      }
    }
  }

  private <R> R watched(Supplier<R> attempt, TaskMonitor monitor) {
    boolean isolated = monitor.isIsolated();
    R result;
    try (monitor) {
      monitor.check();
      result = attempt.get();
      // Code of the JDK, such as a FutureTask, may have swallowed a stop.
      monitor.check();
    } catch (RuntimeException | Error e) {
      if (Heap.ranOut(e)) {
        monitor.noteOutOfMemory();
        throw e;
      }
      monitor.noteThrown(e);
      // Before any record is blamed, since it may have failed only for a refusal or a full disk.
      monitor.checkNothingNoted();
      if (monitor.stall() != null) {
        monitor.taint();
        throw monitor.stall();
      } else if (e instanceof PoisonRecordException || e instanceof OutOfHeapException) {
        throw e;

      } else if (monitor.mayHaveMetTaint() && !isolated) {
        throw new Disturbed(monitor.ranOutOfMemory());
      } else if (e instanceof TaskStop) {
        checkWanted.run();
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE, "A task was stopped. Nothing was published; run again.");
      }
      throw e;
    }
    if (!monitor.resultStands()) {
      monitor.checkNothingNoted();
    }
    if (monitor.isTainted() && !isolated && !monitor.resultStands()) {
      throw new Disturbed(monitor.ranOutOfMemory());
    } else if (monitor.isDiscarded() && !monitor.resultStands()) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "The job was loaded afresh during a task. Nothing was published; run again.");
    }
    return result;
  }

  static DeltaForgeException interrupted(InterruptedException cause) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE, "A task was interrupted. Nothing was published; run again.", cause);
  }

  /** Gives the work what returns its permits early. */
  private <R> R holding(int permits, Function<Runnable, R> work) {
    AtomicInteger held = new AtomicInteger(permits);
    Runnable release = () -> ISOLATION.release(held.getAndSet(0));
    try {
      do {
        checkWanted.run();
      } while (!ISOLATION.tryAcquire(permits, 1, TimeUnit.SECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      checkWanted.run();
      throw interrupted(e);
    }
    try {
      return work.apply(release);
    } catch (OutOfMemoryError e) {
      // The heap may also run out around the attempt, most likely once the reserve is taken again.
      var unused = Heap.ranOut(e);
      throw e;
    } finally {
      release.run();
    }
  }
}
