package dev.deltaforge.engine.compaction;

import static java.util.stream.Collectors.toSet;

import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.Draft;
import dev.deltaforge.store.FutureDraft;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Segment;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts segments beside the runs, if that takes longer than their pauses. A job reads at least
 * one partition of a set, so in a large store it fits into no short pause, nor into a small run.
 *
 * <p>Runs only add segments, so the sum of some can replace them in any later state that still has
 * them. But a version may name only its own draft's new files. So a round aims at a version that is
 * twice as far off as the last round needed, and writes to that one's {@link FutureDraft}. If it is
 * late it is dropped, and the next aims further. There is one at a time. Thread-safe.
 */
public final class LongRounds {
  private static final Logger LOG = LoggerFactory.getLogger(LongRounds.class);

  private final Store store;
  private boolean isEnabled;
  private boolean pausesSuffice = true;
  private boolean isWanted;
  private double bytesAVersion;
  private Round round;
  private DamagedFileException damage;

  /** A draft with a round's files, and the state that names them. */
  public record Finished(Draft draft, State state) {}

  /** Does nothing until it is {@linkplain #enable enabled}. */
  public LongRounds(Store store) {
    this.store = store;
  }

  /** For a process that will make many more runs. Others must wait for what is overdue. */
  public synchronized void enable() {
    isEnabled = true;
  }

  /** Returns whether some job was left to a round, and none is under way. */
  public synchronized boolean isDue() {
    return isWanted && round == null;
  }

  /** Starts a round on the head's state, if its files fit. Returns how many bytes it reads. */
  public long start(Compactor compactor, long head, long budgetBytes, long freeBytes) {
    List<CompactionJob> jobs = compactor.chooseLong(store.state(head), budgetBytes);
    long bytes = CompactionJob.bytesOf(jobs);
    synchronized (this) {
      isWanted = false;
      // Only the version that it aims at frees what it replaces, so the batches must still fit.
      if (jobs.isEmpty() || 2 * bytes > freeBytes) {
        return 0;
      }
      bytesAVersion = bytesAVersion > 0 ? bytesAVersion : compactor.shortBytes() / 2.0;
      round = new Round(compactor, jobs, head);
      LOG.info("Compacting {} bytes beside the runs, for version {}.", bytes, round.aim);
      Daemons.startWhenPossible("compaction", round::run);
    }
    return bytes;
  }

  /** Returns the round that was meant for the version after {@code head}, if it is in time. */
  public synchronized Optional<Finished> takeFor(Version head) {
    long next = store.numberAfter(head.number());
    if (round == null || round.aim > next) {
      return Optional.empty();
    }
    try {
      if (round.result == null) {
        round.noteSpeed(round.aim);
        return Optional.empty();
      }
      return round.aim < next
          ? Optional.empty()
          : round
              .result
              .appliedTo(store.state(head.number()))
              .flatMap(state -> round.draft.after(head).map(draft -> new Finished(draft, state)));
    } finally {
      drop();
    }
  }

  /** Returns damage that a round has found since the last call, if the state names that file. */
  public synchronized Optional<DamagedFileException> damageIn(State state) {
    Optional<DamagedFileException> found = Optional.ofNullable(damage);
    damage = null;
    return found.filter(it -> state.files().contains(it.path()));
  }

  /** Ends the round that is under way, if any, and deletes its files. */
  public synchronized void drop() {
    if (round != null) {
      round.compactor.abandon();
      round.draft.close();
      round = null;
    }
  }

  /** Returns the segments that other compactions must leave alone. */
  synchronized Set<Segment> busy() {
    return round == null ? Set.of() : round.segments;
  }

  synchronized boolean isEnabled() {
    return isEnabled;
  }

  synchronized boolean pausesSuffice() {
    return pausesSuffice;
  }

  /** Notes that a job was too long for a run or a pause. */
  synchronized void want() {
    isWanted = true;
  }

  /** Notes that a pause has ended before its first long round did. */
  synchronized void noteShortPause() {
    pausesSuffice = !isEnabled;
    isWanted = isEnabled;
  }

  /** Returns whether the result is still wanted. */
  private synchronized boolean finish(Round ended, CompactedSegments result, long head) {
    ended.result = result;
    ended.noteSpeed(head + 1);
    pausesSuffice |= head == ended.base;
    return round == ended;
  }

  private synchronized void giveUp(Round ended) {
    if (round == ended) {
      round = null;
    }
  }

  private synchronized void fail(Round ended, Throwable failure) {
    if (round == ended) {
      round = null;
      if (failure instanceof DamagedFileException found && !found.mayReturn()) {
        damage = found;
      }
      LOG.warn("Compaction failed, and will be tried again: {}", failure.toString());
    }
  }

  private final class Round {
    private final Compactor compactor;
    private final List<CompactionJob> jobs;
    private final Set<Segment> segments;
    private final long longestBytes;
    private final long base;
    private final long aim;
    private final FutureDraft draft;
    private CompactedSegments result;

    Round(Compactor compactor, List<CompactionJob> jobs, long base) {
      this.compactor = compactor;
      this.jobs = jobs;
      this.base = base;
      segments = jobs.stream().flatMap(job -> job.segments().stream()).collect(toSet());
      longestBytes = jobs.stream().mapToLong(CompactionJob::bytes).max().orElseThrow();
      aim = base + 1 + (long) Math.ceil(2 * longestBytes / bytesAVersion);
      draft = store.futureDraft(aim);
    }

    void noteSpeed(long reached) {
      bytesAVersion = (double) longestBytes / Math.max(1, reached - base);
    }

    void run() {
      boolean isKept = false;
      try {
        var destination = new Destination(draft.inputFolder(), draft.stateFolder());
        CompactedSegments made = compactor.merge(jobs, store.state(base), destination);
        long head = store.head().number();
        // Another process's erasing run cannot delete what the tasks have written after it.
        if (draft.isAbandoned() || made.appliedTo(store.state(head)).isEmpty()) {
          giveUp(this);
        }
        isKept = finish(this, made, head);
      } catch (Throwable e) {
        fail(this, e);
      } finally {
        if (!isKept) {
          // Its tasks may have written more since it was dropped.
          draft.close();
        }
      }
    }
  }
}
