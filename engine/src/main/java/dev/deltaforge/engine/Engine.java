package dev.deltaforge.engine;

import dev.deltaforge.engine.compaction.Compactor;
import dev.deltaforge.engine.compaction.LongRounds;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.run.Explainer;
import dev.deltaforge.engine.run.ModeChoice;
import dev.deltaforge.engine.run.Phases;
import dev.deltaforge.engine.run.Run;
import dev.deltaforge.engine.run.RunPhase;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.run.StateOutage;
import dev.deltaforge.engine.run.Verifier;
import dev.deltaforge.engine.run.VersionRepairer;
import dev.deltaforge.engine.slice.RunSize;
import dev.deltaforge.engine.slice.SliceSizes;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Explanation;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Verification;
import dev.deltaforge.store.Draft;
import dev.deltaforge.store.OpenDrafts;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes versions of one store. Any number of engines may try at once, in any process: one of
 * them wins the commit of each version, and the others continue from that version. Thread-safe; the
 * runs of one engine are serialized.
 */
public final class Engine {
  private static final Logger LOG = LoggerFactory.getLogger(Engine.class);

  /** A run on fewer bytes of batches leaves little behind if it is killed. */
  private static final long LARGE_RUN_BYTES = 16 << 20;

  /** So does one on less than this part of both the store and the room that it has to spare. */
  private static final int LARGE_RUN_SHARE = 16;

  /** A run that has failed on some of the pending batches goes on to so many times as many. */
  private static final long WIDENING = 4;

  private final Store store;
  private final Runner runner;
  private final Phases phases;
  private final LongRounds longRounds;

  /** The next version, which background compaction began after the last run; or null. */
  private NextVersion prepared;

  /** Only the next run frees what compaction replaces, so its batches must still fit. */
  private volatile long roomForBatches;

  private boolean hasPublished;

  /** The head after which a run of this engine last lost its draft or its race. */
  private long lostAfter = -1;

  /** The head after which a run of this engine last failed in any way. */
  private long failedAfter = -1;

  /**
   * How many bytes background compaction may read next. Each run adds to it in proportion to what
   * it wrote, which bounds the write amplification.
   */
  private final AtomicLong compactionBudget = new AtomicLong(Compactor.budgetFor(0));

  /** A run that needs a phase which the engine lacks is refused. */
  public Engine(Store store, Runner runner, Phases phases) {
    this.store = store;
    this.runner = runner;
    this.phases = phases;
    longRounds = new LongRounds(store);
  }

  /** Lets long compactions go on beside the runs. For a process that will make many. */
  public void compactBesideRuns() {
    longRounds.enable();
  }

  /** Deletes what was compacted for a later version. For a process that stops making runs. */
  public void dropLongRound() {
    longRounds.drop();
  }

  /** As {@link #run(JobSource, Mode, Progress)}, with one job and without progress reports. */
  public RunReport run(JobCode job, Mode mode) {
    return run(() -> job, mode, Progress.IGNORED);
  }

  /**
   * Returns once a version that reflects every batch accepted before the call is published. If they
   * do not fit in one run, that takes several versions, and only the first is a full run on
   * request.
   */
  public RunReport run(JobSource job, Mode mode, Progress progress) {
    return drain(job, mode, progress, store::accepted);
  }

  /**
   * Makes a full run if the latest version still names a file that a reader found damaged.
   *
   * @param mayReturn whether the file was only out of reach
   */
  public RunReport repair(JobSource job, String file, boolean mayReturn, Progress progress) {
    ModeChooser modes =
        (head, batches, code) -> ModeChoice.afterDamage(file, store.state(head.number()));
    Function<Runner, RunReport> rebuild =
        on -> publishOne(job, on, progress, store::accepted, modes);
    State state = store.atHead(head -> store.state(head.number()));
    if (!mayReturn || !state.files().contains(file)) {
      return rebuild.apply(runner);
    }
    StateOutage outage = new StateOutage(store.storage(), runner, file);
    return outage.awaitEnd(state)
        ? idleAt(store.head())
        : outage.rebuildUnlessItEnds(rebuild).orElseGet(() -> idleAt(store.head()));
  }

  private RunReport drain(JobSource job, Mode mode, Progress progress, LongSupplier accepted) {
    // The first look at the batch log sets the goal, so that a steady stream cannot move it.
    AtomicLong goal = new AtomicLong(-1);
    LongSupplier upTo =
        () -> {
          long now = accepted.getAsLong();
          goal.compareAndSet(-1, now);
          return now;
        };
    RunReport report = publishOne(job, runner, progress, upTo, asked(mode));
    while (report.inputVersion() < goal.get()) {
      Mode later = mode == Mode.FULL ? Mode.AUTO : mode;
      report =
          report.followedBy(
              after(report, () -> publishOne(job, runner, progress, upTo, asked(later))));
    }
    return report;
  }

  /** Makes a request's next run. If a check holds it, the error names the version before. */
  public static RunReport after(RunReport earlier, Supplier<RunReport> next) {
    try {
      return next.get();
    } catch (DeltaForgeException e) {
      if (earlier.mode() == Mode.NONE || e.code() != ErrorCode.CHECK_FAILED) {
        throw e;
      }
      throw new DeltaForgeException(
          e.code(),
          "Version %d (input version %d) was published first. %s"
              .formatted(earlier.version(), earlier.inputVersion(), e.getMessage()),
          e);
    }
  }

  /** Returns the report of a run that found nothing to add to this version. */
  public static RunReport idleAt(Version head) {
    return RunReport.none(head.number(), head.inputVersion(), head.report())
        .withVersionId(head.id());
  }

  private interface ModeChooser {
    ModeChoice choose(Version head, List<Batch> batches, JobCode job);
  }

  private static ModeChooser asked(Mode mode) {
    return (head, batches, job) -> ModeChoice.before(head, batches, job, mode);
  }

  /** Publishes as many batches as fit. If that fails, it takes more, since one may correct them. */
  private synchronized RunReport publishOne(
      JobSource job, Runner on, Progress progress, LongSupplier accepted, ModeChooser modes) {
    long start = System.nanoTime();
    RunReport report =
        store.atHead(
            head -> {
              JobCode code = job.get();
              long after = head.inputVersion();
              long upTo = accepted.getAsLong();
              List<Batch> batches = firstRun(head, code, upTo);
              while (true) {
                boolean hasAll = after + batches.size() >= upTo;
                try {
                  var attempt = new Attempt(batches, modes.choose(head, batches, code), hasAll);
                  return advance(
                      head, attempt, job, runAfter(head, code, progress).with(on), start);
                } catch (DeltaForgeException e) {
                  if (!e.code().isLasting() || hasAll) {
                    throw e;
                  }
                  LOG.warn("The run takes in later batches too. {}", e.getMessage());
                  batches = store.batches(after, Math.min(upTo, after + WIDENING * batches.size()));
                }
              }
            });
    if (report.mode() != Mode.NONE) {
      progress.published(report);
      startLongRoundIfDue(job, report.version());
    }
    return report;
  }

  private void startLongRoundIfDue(JobSource job, long head) {
    if (!longRounds.isDue()) {
      return;
    }
    try {
      Runner beside = runner.backgroundInPlace();
      var compactor =
          new Compactor(beside, job.get(), store.partitions(), ProgressTracker.unwatched());
      long bytes = longRounds.start(compactor, head, compactionBudget.get(), freeBytes());
      compactionBudget.updateAndGet(budget -> Math.max(0, budget - bytes));
    } catch (RuntimeException e) {
      LOG.warn("Compaction could not start, and will be tried again: {}", e.toString());
    }
  }

  /** Approved batches make a version of their own, so that later ones cannot hold them again. */
  private List<Batch> firstRun(Version head, JobCode job, long upTo) {
    long after = head.inputVersion();
    var size = new RunSize(store, runner);
    LongPredicate fits = head.number() == 0 ? size::fitsInFull : size::fits;
    return phases
        .approvedInput(store, head, job)
        .filter(approved -> after < approved && approved <= upTo)
        .map(approved -> store.batches(after, approved))
        .orElseGet(() -> store.backlog().firstRun(after, upTo, fits));
  }

  /**
   * Compacts the saved state between runs, for the next run to commit. That run does not wait: it
   * takes the rounds that are finished, and this method then returns.
   */
  public void prepare(JobCode job) {
    NextVersion next;
    long budget;
    synchronized (this) {
      NextVersion earlier = prepared;
      Version head = store.head();
      next = nextAfter(head);
      if (next != earlier) {
        roomForBatches = freeBytes() / 2;
      }
      budget = Math.min(compactionBudget.getAndSet(0), roomForBatches);
      // As for a large run: if this process is killed, no version may come to free the files.
      if (mayLeaveMuch(budget, head) && !next.follows(lostAfter)) {
        next.allowAbandoning();
      }
    }
    runner.expect(store.state(store.head().number()));
    try {
      compactionBudget.addAndGet(
          next.compact(
              new Compactor(runner, job, store.partitions(), ProgressTracker.unwatched()), budget));
    } catch (RuntimeException e) {
      store.damagedBodies().note(e);
      // The next run must learn of damage.
      if (!(e instanceof DamagedFileException)) {
        discard(next);
      }
      throw e;
    }
    // A compaction may exceed its budget.
    if (freeBytes() < roomForBatches) {
      compactionBudget.set(0);
      discard(next);
    }
  }

  private long freeBytes() {
    return store.storage().freeBytes().orElse(Long.MAX_VALUE);
  }

  /** What a compaction wrote may fill the disk, and then no batch comes to start a run. */
  private synchronized void discard(NextVersion next) {
    if (prepared == next) {
      prepared = null;
      next.claim().close();
    }
  }

  /** As {@link #verify(JobCode, long, Progress)}, without progress reports. */
  public Verification verify(JobCode job, long number) {
    return verify(job, number, Progress.IGNORED);
  }

  /** Computes a version again from its input, and compares. */
  public Verification verify(JobCode job, long number, Progress progress) {
    try (ProgressTracker tracker = new ProgressTracker(number, progress)) {
      Run run = Run.on(store, runner.uncached(), job, tracker);
      return new Verifier(store, run, phases).verify(number);
    } catch (DeltaForgeException e) {
      if (!SliceSizes.lacksScratch(e)) {
        throw e;
      }
      throw e.reworded(
          e.getMessage()
              + " A check takes no slices, so it needs room for a whole run:"
              + " `verify STORE --scratch DIR` uses a larger disk.",
          e);
    }
  }

  /**
   * Computes again the tables of the versions before {@code head} that damage has made unreadable.
   * Nothing depends on that, so a failure is only logged.
   */
  public void mendBefore(long head, Function<Version, JobCode> makerOf) {
    try {
      JobCode job = makerOf.apply(store.head());
      Run run = Run.on(store, runner.uncached(), job, ProgressTracker.unwatched());
      new VersionRepairer(store, run, makerOf).repairBefore(head);
    } catch (RuntimeException e) {
      LOG.warn(
          "Version {} is published, but older ones may be unreadable. {}", head, e.getMessage());
    }
  }

  /** Describes the job's steps, their state, and what the next run would do. */
  public Explanation explain(JobCode job) {
    return store.atHead(
        head ->
            new Explainer(store, job, head)
                .explain(store.batches(head.inputVersion(), store.accepted()), phases));
  }

  /** Returns the phases for a caller that computes a {@link NextVersion} of its own. */
  public RunPhase inEachAttempt() {
    return phases.inEachAttempt();
  }

  /** Lets the caller publish while it holds the runs' lock, so that no run here can overtake it. */
  public synchronized RunReport inTurn(Supplier<RunReport> publish) {
    RunReport report = publish.get();
    compactionBudget.addAndGet(Compactor.budgetFor(report.bytesWritten()));
    return report;
  }

  /**
   * One try at a version.
   *
   * @param hasAll whether no later batch is pending, with which to try again
   */
  private record Attempt(List<Batch> batches, ModeChoice choice, boolean hasAll) {}

  /** Tries to publish the version after {@code head}. */
  private RunReport advance(
      Version head, Attempt attempt, JobSource source, Run run, long startNanos) {
    List<Batch> batches = attempt.batches;
    ModeChoice choice = attempt.choice;
    if (choice.mode() == Mode.NONE) {
      return idleAt(head);
    }
    if (choice.isFull()) {
      // Its files may hold rows that this run is to erase.
      longRounds.drop();
    }
    long rawBytes = batches.stream().mapToLong(Batch::rawBytes).sum();
    boolean isLarge =
        choice.isFull()
            || mayLeaveMuch(rawBytes, head)
            || (rawBytes >= LARGE_RUN_BYTES && !fits(batches));
    boolean mayHaveSlices =
        !hasPublished
            || failedAfter == head.number()
            || choice.isFull()
            || rawBytes >= LARGE_RUN_BYTES
            || !fits(batches);
    NextVersion next = claimAfter(head, mayHaveSlices ? store.resumeDraft(head) : Optional.empty());
    try (next;
        var unused = new WarmUpRuns(run, head, batches).startIfWorthwhile()) {
      next.expectCommit();
      // A run gives way only once, or overlapping processes could end each other's runs for ever.
      if (head.number() != lostAfter && (!hasPublished || isLarge)) {
        next.allowAbandoning();
      }
      if (!hasPublished) {
        // In a crash loop each process gets here, so what the killed ones wrote cannot pile up.
        freeSpace(OpenDrafts::abandonAllButTheLatest);
      }
      RunResult computed =
          phases
              .aroundAttempts()
              .around(
                  next.start(run, batches, choice), start -> next.compute(start, inEachAttempt()));
      RunResult result =
          choice.isFullOnRequest()
              ? next.withoutRemnants(run, batches, computed, phases)
              : computed;
      Supplier<RunReport> commit = () -> next.commit(run, batches, result, startNanos);
      RunReport report =
          run.job().identity().equals(head.job())
              ? commit.get()
              : source.takeOver(run.job(), commit);
      hasPublished = true;

      compactionBudget.addAndGet(Compactor.budgetFor(report.bytesWritten()));
      return report;
    } catch (DeltaForgeException e) {
      failedAfter = head.number();
      if ((e.code().isLasting() && attempt.hasAll)
          || e instanceof DiskFullException
          || (e.code() == ErrorCode.UNAVAILABLE && next.isMostlyWaste())) {
        // Each repeat would leave more files beside the checkpoints.
        next.giveUp();
      }
      if (e instanceof DiskFullException) {
        longRounds.drop();
        freeSpace(OpenDrafts::abandonAll);
      } else if (e.code() == ErrorCode.LOST_RACE) {
        lostAfter = head.number();
      }
      throw e;
    } finally {
      run.tracker().close();
    }
  }

  private boolean fits(List<Batch> batches) {
    return new RunSize(store, runner).fits(batches.stream().mapToLong(Batch::recordBytes).sum());
  }

  /** Otherwise the next version frees it soon enough, and the commit is spared the draft's seal. */
  private boolean mayLeaveMuch(long bytes, Version head) {
    return bytes >= LARGE_RUN_BYTES
        && bytes >= Math.min(roomForBatches, store.state(head.number()).bytes()) / LARGE_RUN_SHARE;
  }

  private void freeSpace(Consumer<OpenDrafts> abandon) {
    try {
      abandon.accept(store.openDrafts());
    } catch (DeltaForgeException e) {
      LOG.warn("The files of killed runs stay until a later clean-up. {}", e.getMessage());
    }
  }

  private Run runAfter(Version head, JobCode job, Progress progress) {
    return Run.on(
        store, runner, job, new ProgressTracker(store.numberAfter(head.number()), progress));
  }

  private NextVersion claimAfter(Version head, Optional<Draft> resumed) {
    NextVersion own = nextAfter(head).claim();
    prepared = null;
    if (resumed.isEmpty() && own.hasItsFiles(store.storage())) {
      return own;
    }
    own.close();
    if (resumed.isEmpty()) {
      LOG.warn("A file that was compacted ahead is lost, so the run does without that work.");
      return NextVersion.after(head, store, longRounds).claim();
    }
    return new NextVersion(resumed.get(), store.state(head.number())).claim();
  }

  private NextVersion nextAfter(Version head) {
    if (prepared != null && !prepared.follows(head.number())) {
      NextVersion overtaken = prepared;
      prepared = null;
      overtaken.claim().close();
    }
    if (prepared == null) {
      prepared = NextVersion.after(head, store, longRounds);
    }
    return prepared;
  }
}
