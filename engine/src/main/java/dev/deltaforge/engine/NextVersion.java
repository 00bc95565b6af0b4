package dev.deltaforge.engine;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.engine.compaction.Compactor;
import dev.deltaforge.engine.compaction.LongRounds;
import dev.deltaforge.engine.input.Erasure;
import dev.deltaforge.engine.input.LostInput;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.input.SampleReport;
import dev.deltaforge.engine.job.JobBinding;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.report.LastBatchTimes;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.report.ShardRunner;
import dev.deltaforge.engine.run.ModeChoice;
import dev.deltaforge.engine.run.NoiseReport;
import dev.deltaforge.engine.run.Phases;
import dev.deltaforge.engine.run.QuotedKeys;
import dev.deltaforge.engine.run.Run;
import dev.deltaforge.engine.run.RunPhase;
import dev.deltaforge.engine.run.RunPhase.Start;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.run.StateOutage;
import dev.deltaforge.engine.slice.SliceSizes;
import dev.deltaforge.engine.slice.SlicedRun;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.task.LostBlockException;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.json.Json;
import dev.deltaforge.store.DamagedBodies;
import dev.deltaforge.store.Draft;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.SourcePoint;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * A version that is being computed: the place for its files, and the state that its run starts
 * from.
 *
 * <p>Until a run claims it, another thread may compact that state, round by round. The run takes
 * the rounds that are finished and abandons the one in progress, whose files no version will refer
 * to.
 */
public final class NextVersion implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int ATTEMPTS = 3;

  /** With those that follow progress. Each task with a record that kills may take one. */
  private static final int MOST_ATTEMPTS = ATTEMPTS + PoisonRecordException.MOST_RECORDS;

  /** Files that are younger count as a run's own, so that a busy server's ticks need no look. */
  private static final Duration TRUST = Duration.ofSeconds(2);

  private final Version base;
  private final Draft draft;
  private final Map<String, Integer> outages = new HashMap<>();
  private State state;
  private Compactor compacting;
  private DamagedFileException damage;
  private boolean claimed;

  /**
   * Whether compaction found nothing left to do, so that the run need not look for overdue work.
   */
  private boolean isSettled;

  /** The state from which the run started, or its last slice. */
  private State lastStart;

  /** Those of the engine, if it has made this version. */
  private Optional<LongRounds> longRounds = Optional.empty();

  /** The files that compaction has written for this version. */
  private Set<String> ahead = Set.of();

  private long trustedUntilNanos = System.nanoTime();

  /** Starts the version after the head, with the long round that was meant for it. */
  static NextVersion after(Version head, Store store, LongRounds longRounds) {
    NextVersion next =
        longRounds
            .takeFor(head)
            .map(round -> ofRound(round, store.state(head.number())))
            .orElseGet(() -> new NextVersion(store.draft(head), store.state(head.number())));
    next.longRounds = Optional.of(longRounds);
    next.damage = longRounds.damageIn(next.state).orElse(null);
    return next;
  }

  private static NextVersion ofRound(LongRounds.Finished round, State before) {
    NextVersion next = new NextVersion(round.draft(), round.state());
    next.ahead = filesAdded(before, round.state(), Set.of());
    return next;
  }

  private static Set<String> filesAdded(State before, State after, Set<String> addedEarlier) {
    Set<String> old = new HashSet<>(before.files());
    old.removeAll(addedEarlier);
    Set<String> added = new HashSet<>(after.files());
    added.removeAll(old);
    return added;
  }

  /**
   * Returns whether what was compacted ahead can still be read. No version names those files, so no
   * repair knows of them, and a commit would put them in the place of sound ones.
   */
  synchronized boolean hasItsFiles(Storage storage) {
    return System.nanoTime() - trustedUntilNanos < 0
        || !storage
            .each(List.copyOf(ahead), it -> storage.size(it).isPresent() && storage.isInReach(it))
            .contains(false);
  }

  /** Starts from {@code state}, which for a branch's draft need not be that of its base. */
  public NextVersion(Draft draft, State state) {
    this.base = draft.base();
    this.state = state;
    this.draft = draft;
  }

  boolean follows(long version) {
    return version == base.number();
  }

  /**
   * Compacts until a run claims this version, or no compaction is worthwhile. Returns the unspent
   * budget if work may be left, and otherwise zero.
   */
  long compact(Compactor compactor, long budgetBytes) {
    long left = budgetBytes;
    try {
      Optional<Destination> destination = begin(compactor);
      while (destination.isPresent() && left > 0) {
        Optional<Compactor.Round> round =
            compactor.worthwhile(state(), left, destination.get(), longRounds.orElseThrow());
        if (round.isEmpty()) {
          settle();
          return 0;
        } else if (!adopt(round.get().state())) {
          break;
        }
        left -= round.get().bytes();
      }
    } catch (RuntimeException e) {
      failed(e);
    }
    return Math.max(0, left);
  }

  /** Ends the compaction, without waiting for it. */
  synchronized NextVersion claim() {
    claimed = true;
    Optional.ofNullable(compacting).ifPresent(Compactor::abandon);
    return this;
  }

  boolean isMostlyWaste() {
    return draft.isMostlyWaste();
  }

  void giveUp() {
    draft.giveUp();
  }

  void expectCommit() {
    draft.expectCommit();
  }

  void allowAbandoning() {
    draft.allowAbandoning();
  }

  /** Returns what a run on these batches starts from, before any phase. */
  public Start start(Run run, List<Batch> batches, ModeChoice choice) {
    return new Start(run, base, state(), batches, choice, destination(), false);
  }

  /**
   * Makes the run inside its phases. Damaged state turns it into a full run, and so does a damaged
   * body, since a full run reads none that it replaces. Other damaged input stops it, unless it is
   * a {@link LostInput} that a snapshot replaces. A lost block that no retry of a task could
   * replace makes it start again.
   */
  public RunResult compute(Start asked, RunPhase phases) {
    NoiseReport.of(base).checkPlatformOf(asked.job());
    Start start = asked.with(asked.choice().orFullForZoneRules(asked.job(), asked.state()));
    for (int attempt = 1, inVain = 0; ; attempt++) {
      try {
        return attempt(start, phases);
      } catch (LostBlockException e) {
        inVain += e.followsProgress() ? 0 : 1;
        if (inVain == ATTEMPTS || attempt == MOST_ATTEMPTS) {
          throw e.ifItRecurs();
        }
        LoggerFactory.getLogger(NextVersion.class).warn("The run starts again. {}", e.getMessage());
      }
    }
  }

  private RunResult attempt(Start start, RunPhase phases) {
    ModeChoice choice = start.choice();
    try {
      if (!choice.isFull()) {
        checkUndamaged();
      }
      lastStart = state();
      RunResult result = phases.around(start, this::run);
      RunResult compacted =
          isSettled()
              ? result.withDeadBytes(lastStart)
              : result.withOverdueCompactions(
                  start.run().compactor(),
                  lastStart,
                  destination(),
                  longRounds.orElseGet(() -> new LongRounds(start.store())));
      RunResult noted =
          compacted.storedAs(
              Erasure.notedIfFirst(start.state(), start.batches(), compacted.state()));
      return choice.isFullOnRequest() ? erased(start.run(), noted) : noted;
    } catch (DamagedFileException e) {
      draft.checkNotOvertaken();
      start.store().damagedBodies().note(e);
      Start full = start.with(ModeChoice.full("saved state is damaged: " + e.getMessage()));
      Optional<State> rest =
          LostInput.withoutReplaced(e.path(), start.store(), start.state(), start.batches());
      if (rest.isPresent()) {
        return attempt((choice.isFull() ? start : full).with(rest.get()), phases);
      } else if (choice.isFull()
          || !(Folders.isDerived(e.path()) || DamagedBodies.areIn(e.path(), start.state()))) {
        throw LostInput.withWayOut(e, start.state());
      }
      // A file that only this process can reach must not be waited for again and again.
      return e.mayReturn() && outages.merge(e.path(), 1, Integer::sum) <= ATTEMPTS
          ? afterOutage(e.path(), start, full, phases)
          : attempt(full, phases);
    } catch (DeltaForgeException e) {
      // A task cannot create a file in a folder that another process has deleted.
      if (e.code() == ErrorCode.UNAVAILABLE && !(e instanceof DiskFullException)) {
        draft.checkNotOvertaken();
      }
      if (SlicedRun.needsFullRun(start, e)) {
        return attempt(start.with(ModeChoice.full("a change outgrows the scratch disk")), phases);
      }
      throw e;
    }
  }

  private RunResult erased(Run run, RunResult result) {
    var tasks = new ShardRunner(run.runner(), run.job(), run.tracker());
    List<String> obstacles = new ArrayList<>();
    State state =
        new Erasure(run.store(), run.runner(), tasks, destination())
            .of(
                result.state(),
                run.store().storage().freeBytes().orElse(Long.MAX_VALUE),
                obstacles::add);
    return result.storedAs(state).notErased(obstacles);
  }

  /**
   * Erases what lies outside the versions' files, once nothing but the commit is left to do. A full
   * run also repairs damage, so a failure here only goes into its reason.
   */
  RunResult withoutRemnants(Run run, List<Batch> batches, RunResult result, Phases phases) {
    Store store = run.store();
    List<String> obstacles = new ArrayList<>();
    try {
      store.openDrafts().abandonBeyond(draft.number());
      obstacles.addAll(phases.eraseRemnants(store, base));
      obstacles.addAll(store.remnants().erase(base, base.inputVersion() + batches.size()));
      RunReport report =
          result.report(run.job().graph(), 0, 0, Duration.ZERO, ProgressTracker.unwatched());
      new QuotedKeys(store)
          .obstacleAfter(base, JSON.valueToTree(report), result.state())
          .ifPresent(obstacles::add);
    } catch (DeltaForgeException e) {
      obstacles.add(e.getMessage());
    }
    return result.notErased(obstacles);
  }

  private RunResult afterOutage(String file, Start start, Start full, RunPhase phases) {
    Run run = start.run();
    StateOutage outage = new StateOutage(start.store().storage(), run.runner(), file);
    run.tracker().waitFor(file);
    return outage.awaitEnd(start.state())
        ? attempt(start, phases)
        : outage
            .rebuildUnlessItEnds(runner -> attempt(full.with(run.with(runner)), phases))
            .orElseGet(() -> attempt(start, phases));
  }

  /** Publishes the result of the batches that follow the base, or throws {@code LOST_RACE}. */
  public RunReport commit(Run run, List<Batch> pending, RunResult result, long startNanos) {
    List<Batch> batches = Stream.concat(pending.stream(), result.laterBatches().stream()).toList();
    JobCode job = run.job();
    long number = draft.number();
    long inputVersion = base.inputVersion() + batches.size();
    Duration wall = Duration.ofNanos(System.nanoTime() - startNanos);
    RunReport report = result.report(job.graph(), number, inputVersion, wall, run.tracker());
    Instant now = Instant.now();
    ObjectNode saved = JSON.valueToTree(report);
    SampleReport.after(base, result.state(), now)
        .ifPresent(sample -> saved.set(SampleReport.FIELD, Json.WIRE.tree(sample)));
    NoiseReport.addTo(saved, run, base, batches, result);
    LastBatchTimes.addTo(saved, base, batches, job.graph());
    SourcePoint.addTo(saved, SourcePoint.after(base, batches, run.store().sources().known()));
    SourceMove.addFilesTo(saved, batches);
    Version version =
        new Version(
            number,
            inputVersion,
            now,
            batches.stream().map(Batch::id).toList(),
            job.identity(),
            result.tables(job.graph()),
            saved);
    if (!base.job().equals(job.identity())
        && JobBinding.of(job).inputs().values().stream().anyMatch(it -> it.since() > 0)) {
      run.store().fenceFunctions();
    }
    draft.commit(version, result.state(), result.written());
    return report.withVersionId(version.id());
  }

  @Override
  public void close() {
    draft.close();
  }

  /** The end of the chain. What a phase should have taken care of must not get past here. */
  private RunResult run(Start start) {
    refuseIf(start.has(Batch.Kind.ROLLBACK), "a rollback is pending");
    refuseIf(!start.keepsAnswers() && start.hasCostlyMaps(), "the job has a costly map");
    if (!SlicedRun.isPossible(start)) {
      return inOnePiece(start);
    }
    SliceSizes sizes = SlicedRun.sizesFor(start);
    return sizes.search(
        () -> inOnePiece(start),
        bytes -> {
          SlicedRun slices = new SlicedRun(start, draft, state(), bytes);
          RunResult result = slices.compute(bytes < sizes.firstBytes() ? bytes : Long.MAX_VALUE);
          lastStart = slices.lastStart();
          return result;
        });
  }

  private static RunResult inOnePiece(Start start) {
    return start
        .run()
        .compute(
            start.state(), PendingInput.of(start.batches()), start.choice(), start.destination());
  }

  private static void refuseIf(boolean needsPhase, String why) {
    if (needsPhase) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "Nothing was published: %s, and this engine has no phase for that.".formatted(why));
    }
  }

  private synchronized State state() {
    return state;
  }

  private Destination destination() {
    return new Destination(draft.inputFolder(), draft.stateFolder());
  }

  /** Throws the damage that compaction found, if any, as the run might not read that file. */
  private synchronized void checkUndamaged() {
    if (damage != null) {
      throw damage;
    }
  }

  private synchronized Optional<Destination> begin(Compactor compactor) {
    compacting = compactor;
    return claimed ? Optional.empty() : Optional.of(destination());
  }

  private synchronized boolean adopt(State compacted) {
    if (!claimed) {
      trustedUntilNanos = ahead.isEmpty() ? System.nanoTime() + TRUST.toNanos() : trustedUntilNanos;
      ahead = filesAdded(state, compacted, ahead);
      state = compacted;
    }
    return !claimed;
  }

  private synchronized void settle() {
    isSettled |= !claimed;
  }

  private synchronized boolean isSettled() {
    return isSettled;
  }

  private synchronized void failed(RuntimeException e) {
    if (!claimed) {
      damage = e instanceof DamagedFileException found && !found.mayReturn() ? found : damage;
      throw e;
    }
  }
}
