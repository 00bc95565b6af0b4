package dev.deltaforge.engine.watch;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.FailedRecord;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * What a running task shares with its {@link Watchdog}. The task counts the records that it enters
 * and leaves, and looks for an alarm whenever the job's code hands it a row. Neither takes a lock
 * or reads a clock. The public methods are for the task's own thread.
 */
public final class TaskMonitor implements AutoCloseable {
  private static final ThreadLocal<TaskMonitor> CURRENT =
      ThreadLocal.withInitial(
          () ->
              new TaskMonitor(
                  new TaskSupervisor(
                      TaskSupervisor.DEFAULT_RECORD_BUDGET, () -> {}, null, never -> {}),
                  false,
                  Set.of()));

  /** The optional work in which threads were given up. Each task's next attempt takes its own. */
  private static final Set<Object> GIVEN_UP = ConcurrentHashMap.newKeySet();

  private static final AtomicLong SHORTAGES = new AtomicLong();

  /** Those of the shortages that may have been any task's. */
  private static final AtomicLong OWNERLESS = new AtomicLong();

  /** The input records that a task maps. */
  public interface Records {
    /** Describes the record under way, should the process die on it. */
    FailedRecord current();

    /** Returns the task's failure if that record has used up its budget. Any thread may ask. */
    DeltaForgeException overBudget();
  }

  /** Where a task is at work. */
  public interface Place {
    /** Returns words such as "in step 'count', at key red". */
    String describe();
  }

  private final TaskSupervisor supervisor;
  private final boolean isolated;

  /** Record n is position 2n + 1. An even position is outside any record. */
  private final AtomicLong position = new AtomicLong();

  /** How often a flush has begun or ended, and so odd during one. */
  private final AtomicLong flushes = new AtomicLong();

  /** The position of a record that has used up its budget. */
  private volatile long overBudget = -1;

  private volatile boolean unwanted;
  private volatile boolean overdue;

  private volatile JobClasses classes;
  private volatile DeltaForgeException stall;
  private volatile String placeOfFault = "";
  private final Set<Object> restartReasons;
  private boolean mustRestart;
  private boolean leavesOutWork;
  private volatile Supplier<Object> optionalWork;
  private final Queue<Throwable> overflowTraces = new ArrayDeque<>();
  private volatile boolean computes;
  private boolean resultStands;
  private boolean hasCollected;
  private Runnable release;

  // The watchdog reads these without a lock. They stand still whenever it matters.
  private long steps;
  private long stepsBeforeKey;
  private Place place;

  private final long shortagesBefore = SHORTAGES.get();
  private final long ownerlessBefore = OWNERLESS.get();
  private boolean causedTaint;
  private boolean wasInterrupted;
  private int interrupts;
  private boolean closed;
  private volatile Future<?> watchdog;
  private Records records;
  private long nextToReport;

  private TaskMonitor(TaskSupervisor supervisor, boolean isolated, Set<Object> restartReasons) {
    this.restartReasons = restartReasons;
    this.isolated = isolated;
    this.supervisor = supervisor;
    nextToReport = supervisor.crashReporter() == null ? Long.MAX_VALUE : 0;
  }

  /** Starts to watch this thread. {@code release} is run if the task is given up. */
  static TaskMonitor start(
      TaskSupervisor supervisor, boolean isolated, Runnable release, Set<Object> restartReasons) {
    TaskMonitor monitor = new TaskMonitor(supervisor, isolated, restartReasons);
    monitor.release = release;
    monitor.watchdog = Watchdog.start(monitor, supervisor);
    CURRENT.set(monitor);
    TaskThread.runs(monitor);
    return monitor;
  }

  /** Returns the monitor of this thread's task; outside a task, one that never raises an alarm. */
  public static TaskMonitor current() {
    return CURRENT.get();
  }

  /** Throws {@link TaskStop} if the task, or the record under way, is to stop. */
  public void check() {
    if (unwanted || isAlarmed()) {
      throw new TaskStop();
    }
    endIfRestarting();
  }

  /** Returns whether {@link #check} will end the task, because nobody waits for it. */
  public boolean isUnwanted() {
    return unwanted;
  }

  private void endIfRestarting() {
    if (mustRestart) {
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The task has to start again.");
    }
  }

  /**
   * As {@link #check}, for a call that a function of the job's makes into the engine. To throw here
   * cuts that function short, which taints its classes. So a task that is merely unwanted, such as
   * a speculative attempt that has lost, is first given time to reach its next key.
   */
  public void checkWithinFunction() {
    steps++;
    if (overdue || isAlarmed()) {
      taint();
      throw new TaskStop();
    }
  }

  /** Says whose code the task is about to run. */
  public void uses(ClassLoader loader) {
    classes = loader instanceof JobClasses reloadable ? reloadable : null;
    if (classes != null && Thread.currentThread().isInterrupted()) {
      // They have run nothing for this task yet, and so are spared the interrupt.
      classes = null;
      throw TaskSupervisor.interrupted(null);
    }
  }

  /** As {@link #uses}, for a task whose result is void if the guard refuses the job anything. */
  public void computesWith(ClassLoader loader) {
    uses(loader);
    computes = classes != null && watchdog != null;
  }

  /** Notes where the task is, since one record may be what fills a disk each time. */
  public void noteMachineFault() {
    if (watchdog != null && place != null && placeOfFault.isEmpty()) {
      placeOfFault = " The job was " + place.describe() + ".";
    }
  }

  /**
   * Returns the task's failure, if the machine has failed its classes or the guard has refused them
   * anything. For any thread.
   */
  public Optional<DeltaForgeException> notedFailure() {
    Optional<JobClasses> computing = Optional.ofNullable(computes ? classes : null);
    return computing
        .flatMap(JobClasses::machineFault)
        .map(
            fault ->
                fault.reworded(
                    fault.getMessage()
                        + placeOfFault
                        + " Nothing was published, and the batches stay pending."))
        .or(() -> computing.flatMap(TaskMonitor::refusalOf));
  }

  private static Optional<DeltaForgeException> refusalOf(JobClasses classes) {
    return classes
        .refusal()
        .map(
            refusal ->
                new DeltaForgeException(
                    ErrorCode.USER_CODE,
                    refusal.getMessage()
                        + " Nothing was published, and the batches stay pending."));
  }

  void checkNothingNoted() {
    notedFailure()
        .ifPresent(
            failure -> {
              throw failure;
            });
  }

  /** Says that this thread is about to define a job. Outside a task, it does nothing. */
  public void loads(ClassLoader loader) {
    if (watchdog != null) {
      uses(loader);
    }
  }

  /** Says that the task has got on by one row. */
  public void step() {
    steps++;
  }

  /** Says where the task goes on, and returns where it was, which may be null. */
  public Place moveTo(Place next) {
    Place before = place;
    place = next;
    stepsBeforeKey = ++steps;
    return before;
  }

  /** Returns a number that changes whenever the task moves to another key or record. */
  public long keyMark() {
    return stepsBeforeKey;
  }

  /**
   * Drops this attempt at the task, whatever becomes of it, and has the task start again. The
   * attempt ends at its next record or key, so that no function of the job's is cut short.
   */
  public void restartFor(Supplier<Object> reason) {
    if (watchdog == null) {
      throw new IllegalStateException("Only a supervised task can start again.");
    } else if (!mustRestart) {
      restartReasons.add(reason.get());
      mustRestart = true;
    }
  }

  /**
   * Does work that the task can do without. If it runs out of time, or out of heap with no other
   * task running, the task {@linkplain #restartFor starts again} for it.
   */
  public int tryOptional(Supplier<Object> name, IntSupplier work) {
    optionalWork = name;
    try {
      return work.getAsInt();
    } catch (DeltaForgeException | TaskStop e) {
      if (!unwanted && (stall != null || (isolated && e instanceof OutOfHeapException))) {
        taint();
        restartReasons.add(name.get());
        mustRestart = true;
        leavesOutWork = true;
        endIfRestarting();
      }
      throw e;
    } finally {
      optionalWork = null;
    }
  }

  /** Returns whether the attempt was stuck in work that the next one would do again. */
  boolean wouldStallAgain() {
    return stall != null && !leavesOutWork;
  }

  /** Returns whether an earlier attempt was dropped for an equal reason. */
  public boolean wasRestartedFor(Supplier<Object> reason) {
    if (!GIVEN_UP.isEmpty() && GIVEN_UP.remove(reason.get())) {
      restartReasons.add(reason.get());
    }
    return !restartReasons.isEmpty() && restartReasons.contains(reason.get());
  }

  boolean mustRestart() {
    return mustRestart;
  }

  /** Returns a trace of each place where a row was being passed on as the stack overflowed. */
  public Queue<Throwable> overflowTraces() {
    return overflowTraces;
  }

  /** Returns whether no other task runs in this process. */
  public boolean isIsolated() {
    return isolated;
  }

  /**
   * Says what the task has caught. Unless the engine threw that, it may have ended a function of
   * the job's half-way, and so taints its classes.
   */
  public void noteThrown(Throwable thrown) {
    if (!(thrown instanceof DeltaForgeException
        || thrown instanceof TaskStop
        || isOrderToStop(thrown))) {
      noteCutShort();
    }
  }

  /** Says that a function has thrown, and that the task goes on in the same classes. */
  public void noteCollected() {
    hasCollected = true;
  }

  /** Returns whether that has happened since the last call. */
  public boolean takeCollected() {
    boolean had = hasCollected;
    hasCollected = false;
    return had;
  }

  /** Says that the task's failure came from what an earlier call had left in its classes. */
  public void noteVictim() {
    causedTaint = false;
  }

  /** Says that the task's result holds nothing that its classes computed once they were tainted. */
  public void noteResultStands() {
    resultStands = true;
  }

  boolean resultStands() {
    return resultStands;
  }

  /** Returns whether the task's {@link JobClasses} are tainted, by itself or by another task. */
  public boolean isTainted() {
    if (watchdog != null && OWNERLESS.get() != ownerlessBefore) {
      taint();
    }
    return classes != null && classes.isTainted();
  }

  /** Returns whether the task's classes have lost their threads. */
  boolean isDiscarded() {
    return classes != null && classes.pools().isClosed();
  }

  /** Says that a failure of this task's is about to be thrown through a function of the job's. */
  public void noteCutShort() {
    causedTaint |= !isTainted();
    taint();
  }

  /** Returns whether the task's failure may come from classes that were tainted before it. */
  public boolean mayHaveMetTaint() {
    return isTainted() && !causedTaint;
  }

  /** Says that the job's code has met a full heap, whether or not it caught the error. */
  public void noteOutOfMemory() {
    SHORTAGES.incrementAndGet();
    taint();
    Retirement.request("its heap has run out");
  }

  /** Says that some thread has lacked memory, and taints the classes of every running task. */
  static void noteOwnerlessShortage() {
    SHORTAGES.incrementAndGet();
    OWNERLESS.incrementAndGet();
  }

  /** Returns whether this is a lack of direct memory that the task's own classes have caused. */
  public boolean hasExhaustedDirectMemory(Throwable thrown) {
    return classes != null && classes.pools().directMemory().explains(thrown);
  }

  /** Returns whether the job's code has met a lack of memory during the task, on any thread. */
  public boolean ranOutOfMemory() {
    return SHORTAGES.get() != shortagesBefore;
  }

  /** Returns how often any job's code in this process has met a lack of memory. */
  public static long shortages() {
    return SHORTAGES.get();
  }

  /** Begins a sequence of records. */
  public void beginRecords(Records next) {
    records = next;
  }

  public void enterRecord() {
    endIfRestarting();
    long before = position.getPlain();
    if (before / 2 >= nextToReport) {
      report();
    }

    position.setRelease(before + 1);
  }

  /** Ends a record that was mapped, unless an alarm was raised first. */
  public void leaveRecord() {
    check();
    position.setRelease(position.getPlain() + 1);
  }

  /**
   * Ends a record that failed, and returns whether it had used up its budget. Throws if unwanted.
   */
  public boolean abandonRecord() {
    long abandoned = position();
    synchronized (this) {
      position.set(abandoned + 1);
      clearOwnInterrupt();
    }
    supervisor.checkWanted().run();
    return abandoned == overBudget;
  }

  public void endRecords() {
    if (supervisor.crashReporter() != null) {
      supervisor.crashReporter().outsideRecords();
      nextToReport = 0;
    }
  }

  /** Sorts and sends the rows of many records, which is no fault of the one under way. */
  public void flush(Runnable flush) {
    checkWithinFunction();
    boolean reported = supervisor.crashReporter() != null && position() % 2 == 1;
    if (reported) {
      supervisor.crashReporter().outsideRecords();
    }
    flushes.incrementAndGet();
    flush.run();
    flushes.incrementAndGet();
    if (reported) {
      report();
    }
  }

  /** Returns whether a flush is under way, or has failed. */
  public boolean isFlushing() {
    return flushes() % 2 == 1;
  }

  /** Returns how many milliseconds of CPU time one record may take. */
  public long budgetMillis() {
    return supervisor.recordBudget().toMillis();
  }

  @Override
  public synchronized void close() {
    closed = true;
    watchdog.cancel(false);
    clearOwnInterrupt();
    CURRENT.remove();
    TaskThread.runs(null);
  }

  long steps() {
    return steps;
  }

  long stepsInKey() {
    return steps - stepsBeforeKey;
  }

  /** Ends the task, which has stood still in the job's code for so long. */
  void markStuck(Duration time) {
    if (stall == null) {
      stall = stuck(time);
    }
  }

  /** Returns the failure of a task that was stuck, and otherwise null. */
  DeltaForgeException stall() {
    return stall;
  }

  /** Lets everybody go on without the task, whose thread does not heed an interrupt. */
  void giveUp() {
    Supplier<Object> optional = optionalWork;
    if (stall != null && optional != null) {
      GIVEN_UP.add(optional.get());
      giveUp(new DeltaForgeException(ErrorCode.UNAVAILABLE, stall.getMessage()));
    } else if (stall != null) {
      giveUp(stall);
    } else if (position() == overBudget) {
      giveUp(records.overBudget());
    } else {
      giveUp(
          new DeltaForgeException(
              ErrorCode.UNAVAILABLE,
              "A task waited for another, which had failed. Nothing was published; run again."));
    }
  }

  /** Fails the task from another thread, and lets everybody go on without its own. */
  public void giveUp(DeltaForgeException failure) {
    RuntimeException reason = reasonToStop();
    synchronized (this) {
      if (closed || watchdog == null) {
        return;
      }

      taint();
      // Should it ever wake, it ends at once.
      unwanted = true;
      overdue = true;
      watchdog.cancel(false);
    }
    release.run();
    if (reason == null) {
      retireIfRunning();
    } else {
      // It may only have lost a race in the middle of a long, sound call.
      var unused =
          Watchdog.TIMER.schedule(this::retireIfRunning, budgetMillis(), TimeUnit.MILLISECONDS);
    }
    supervisor.giveUp().accept(reason == null ? failure : reason);
  }

  private synchronized void retireIfRunning() {
    if (!closed) {
      Retirement.request("a task does not return from the job's code");
    }
  }

  /** Returns why nobody waits for the task any more, or null if somebody does. */
  RuntimeException reasonToStop() {
    try {
      supervisor.checkWanted().run();
      return null;
    } catch (RuntimeException unwanted) {
      return unwanted;
    }
  }

  long position() {
    return position.get();
  }

  long flushes() {
    return flushes.get();
  }

  void markOverBudget(long at) {
    overBudget = at;
  }

  /** An overdue task is stopped even in the middle of a function. */
  void markUnwanted(boolean isOverdue) {
    unwanted = true;
    overdue = isOverdue;
  }

  /** Interrupts the task if it is in the job's code, and returns whether it was. */
  synchronized boolean interrupt(Thread task) {
    if (closed || !JobFrames.isInJob(task)) {
      return false;
    }
    taint();
    wasInterrupted = true;
    interrupts++;
    task.interrupt();
    return true;
  }

  /** Returns how often the watchdog has interrupted the task. */
  public synchronized int interrupts() {
    return interrupts;
  }

  /** Says that the job's code was cut short, and may have left its static fields half updated. */
  public void taint() {
    if (classes != null) {
      classes.taint();
    }
  }

  /** Returns whether the task is stuck, or the record under way has used up its budget. */
  boolean isAlarmed() {
    return stall != null || (overBudget >= 0 && overBudget == position());
  }

  /** An operator that passes the order on may have wrapped it once. */
  private boolean isOrderToStop(Throwable thrown) {
    RuntimeException order = thrown instanceof RuntimeException ? reasonToStop() : null;
    return order != null
        && (order.getClass().isInstance(thrown) || order.getClass().isInstance(thrown.getCause()));
  }

  private DeltaForgeException stuck(Duration time) {
    Place at = place;
    return new DeltaForgeException(
        ErrorCode.USER_CODE,
        """
        The job is stuck %s: its code has not returned for %d s. Nothing was published, and the \
        batches stay pending. If it waits for a service, run again once that is back. If it needs \
        that long, raise --record-budget. Otherwise fix the job, or replace, delete or quarantine \
        the record at fault."""
            .formatted(at == null ? "in a task" : at.describe(), time.toSeconds()));
  }

  private void report() {
    nextToReport = supervisor.crashReporter().beforeRecord(position() / 2, records.current());
  }

  /** An interrupt would close the next file that the thread reads. */
  private synchronized void clearOwnInterrupt() {
    if (wasInterrupted) {
      wasInterrupted = false;
      var unused = Thread.interrupted();
    }
  }
}
