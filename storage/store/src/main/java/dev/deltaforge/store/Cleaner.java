package dev.deltaforge.store;

import static java.time.ZoneOffset.UTC;

import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.protocol.CleanUp;
import dev.deltaforge.store.clean.DraftSweep;
import dev.deltaforge.store.clean.IdSweep;
import dev.deltaforge.store.clean.LeaseReleaser;
import dev.deltaforge.store.clean.ReservedSpace;
import dev.deltaforge.store.clean.UploadSweep;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.BatchLog;
import dev.deltaforge.store.metadata.ClockSetbacks;
import dev.deltaforge.store.metadata.MendedTables;
import dev.deltaforge.store.metadata.Registry;
import dev.deltaforge.store.metadata.RetentionState;
import dev.deltaforge.store.metadata.RetentionState.Progress;
import dev.deltaforge.store.metadata.SourceMarks;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.metadata.VersionLog;
import dev.deltaforge.store.model.Version;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One clean-up, in four steps: commit which versions have expired and which are full versions,
 * delete the files that nothing needs any more, record that progress, and shorten the logs.
 */
final class Cleaner {
  private static final Logger LOG = LoggerFactory.getLogger(Cleaner.class);

  /** An upload that is not accepted, or a draft that gets no new file, for so long is abandoned. */
  private static final Duration ABANDON_AFTER = Duration.ofDays(1);

  /** A rollback writes no files, so its request is short. */
  private static final Duration ABANDON_ROLLBACK_AFTER = Duration.ofMinutes(1);

  private static final Duration TOLERATED_LEAD = Duration.ofSeconds(30);

  private final Storage storage;
  private final StoreLogs logs;
  private final OpenDrafts open;
  private final Clock clock;
  private final Duration ahead;
  private final Instant now;
  private int deleted;

  Cleaner(Storage storage, StoreLogs logs, OpenDrafts open, Clock clock) {
    this.open = open;
    this.storage = storage;
    this.logs = logs;
    this.clock = clock;
    this.ahead = clock.equals(Clock.systemUTC()) ? leadOverTheStorage() : Duration.ZERO;
    this.now = clock.instant().minus(ahead);
  }

  /**
   * Returns how far the clock is ahead of the storage's, so that nothing is given up before its
   * time has passed by both. A recent entry proves that it is not, and otherwise a new file tells.
   */
  private Duration leadOverTheStorage() {
    Instant own = clock.instant();
    Instant written = logs.versions().lastWrittenAt().orElse(Instant.EPOCH);
    // The first is a storage that keeps no times.
    if (written.equals(Instant.EPOCH) || written.plus(TOLERATED_LEAD).isAfter(own)) {
      return Duration.ZERO;
    }
    try {
      return StorageClock.read(storage)
          .map(time -> Duration.between(time, own))
          .filter(lead -> lead.compareTo(TOLERATED_LEAD) > 0)
          .orElse(Duration.ZERO);
    } catch (DeltaForgeException e) {
      // Clean-up must work on a full disk, and reports any other failure by itself.
      return Duration.ZERO;
    }
  }

  CleanUp clean(RetentionOptions options, long upTo) {
    storage.finishDeletes();
    return new ReservedSpace(storage).spendIfNeeded(() -> expire(options, upTo));
  }

  private CleanUp expire(RetentionOptions options, long upTo) {
    RetentionState before = logs.retentionState().get();
    if (logs.batches().gate().awaitsSuccessor(logs.batches().peek())) {
      // The takeover may have to write out any batch that is still here.
      return new CleanUp(before.oldestKept(), 0, 0);
    }
    Retention retention = options.over(before);
    before.holds().forEach(this::shortenIfAbandoned);
    // Version 0 is the empty one of a new store, and nobody counts it.
    long keptBefore = Math.max(logs.versions().after(0), before.oldestKept());
    Version head = logs.versions().head();
    before = withClock(before, head);
    long counted =
        upTo >= head.number() ? head.number() : logs.versions().isSkipped(upTo) ? 0 : upTo;
    long byCount = logs.versions().step(counted, 1L - retention.versions());
    long due = oldestWanted(retention, before, byCount, counted);
    long wanted =
        due <= before.oldestKept() || isHeld(options, before)
            ? Math.min(due, before.oldestKept())
            : new KeptBases(storage, logs, clock).fenceBefore(due, head);
    LeaseReleaser releaser = new LeaseReleaser(storage);
    List<String> released = before.pins().isEmpty() ? List.of() : releaser.pending();
    List<String> overtaken = Branch.overtaken(before, logs.versions(), head, now);

    Set<String> branchesBefore = new HashSet<>();
    RetentionState fenced =
        logs.retentionState()
            .update(
                retentionState -> {
                  branchesBefore.addAll(retentionState.branches().keySet());
                  // A server may have asked for more since `wanted` was chosen.
                  boolean stands = options.over(retentionState).equals(retention);
                  Instant written =
                      retentionState.pins().isEmpty()
                          ? now
                          : logs.retentionState().writtenAt().orElse(now);
                  // By an earlier time, a lease that was taken since would seem a fast clock's.
                  Instant own = clock.instant();
                  Instant latest = own.isAfter(written) ? own : written;
                  return retentionState
                      .lapsing(released)
                      .lapsing(overtaken)
                      .expiringBefore(
                          stands
                              ? Math.min(wanted, oldestConsumed(retentionState, head.number()))
                              : 0,
                          own.minus(ahead),
                          latest,
                          head.inputVersion())
                      .sparingFullVersions(
                          head.number(),
                          Math.min(byCount, oldestConsumed(retentionState, head.number())),
                          this::hasDelta,
                          logs.versions()::after);
                });
    releaser.forget(released);
    if (!fenced.haltsCleanUp()) {
      // Another cleaner may have known a later head. Its record counts as done only if the drafts
      // up to that one are swept too.
      long newest =
          Math.max(
              head.number(), Math.max(fenced.oldestKept(), fenced.fullVersionsOrAll().allFrom()));
      sweep(
          fenced.done(),
          new Progress(
              fenced.oldestKept(), newest, lastUnneededBatch(fenced, head), fenced.checkpoints()),
          new DraftSweep.Branches(branchesBefore, fenced.branches().keySet()));
    }
    long expired = Math.max(0, logs.versions().countBetween(keptBefore, fenced.oldestKept()));
    return new CleanUp(fenced.oldestKept(), expired, deleted);
  }

  /** Commits what has become of the storage's clock, before anything is judged by it. */
  private RetentionState withClock(RetentionState state, Version head) {
    Optional<Instant> found = ClockSetbacks.find(logs, state, head.number());
    return state.withClockAt(now, found).equals(state)
        ? state
        : logs.retentionState().update(latest -> latest.withClockAt(now, found));
  }

  /**
   * A version that a lease holds has not expired. If its entry is damaged, the lease keeps no
   * batch.
   */
  private long lastUnneededBatch(RetentionState state, Version head) {
    return state.pins().values().stream()
        .filter(RetentionState.Lease::keepsBatches)
        .flatMap(
            it ->
                Damage.unlessDamaged(() -> logs.versions().version(it.version()).orElse(null))
                    .stream())
        .mapToLong(leased -> Math.max(leased.inputVersion(), state.done().inputVersion()))
        .reduce(head.inputVersion(), Math::min);
  }

  private boolean isHeld(RetentionOptions options, RetentionState state) {
    boolean isHeld =
        options.equals(RetentionOptions.NONE) && new RetentionHold(storage, logs).applies(state);
    if (isHeld) {
      LOG.warn(
          "No version expires until a server has started on this restored or upgraded store, or --keep is given.");
    }
    return isHeld;
  }

  /** Returns the oldest version that a consumer has, among those that are within their limits. */
  private long oldestConsumed(RetentionState state, long head) {
    return state.registryOrEmpty().consumers().values().stream()
        .filter(it -> it.version() > 0 && it.version() >= state.oldestKept())
        .filter(it -> logs.versions().countBetween(it.version(), head) <= it.limit().versions())
        .filter(
            it ->
                oldestByAge(Duration.ofSeconds(it.limit().seconds()), state, it.version(), head)
                    == it.version())
        .mapToLong(Registry.Position::version)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private long oldestWanted(Retention retention, RetentionState state, long byCount, long head) {
    if (retention.age().isZero()) {
      return byCount;
    }
    long oldest = state.oldestKept();
    while (oldest < byCount) {
      long next = oldestByAge(retention.age(), state, oldest, head);
      if (next == oldest) {
        break;
      }
      oldest = Math.min(next, byCount);
    }
    return oldest;
  }

  /**
   * Returns {@code version}, unless it was replaced longer ago than {@code age}. Then it returns
   * the later version whose time shows that.
   */
  private long oldestByAge(Duration age, RetentionState state, long version, long head) {
    VersionLog versions = logs.versions();
    for (long next = versions.after(version); next <= head; next = versions.after(next)) {
      Instant published = versions.publishedByEitherClock(next).orElse(null);
      if (published == null) {
        return next;
      }
      // A time that is still to come is a fast clock's, and the next version's stands in for it.
      if (!published.isAfter(now)) {
        Instant since = state.setbacksOrNone().dating(published);
        return Duration.between(since, now).compareTo(age) > 0 ? next : version;
      }
    }
    return version;
  }

  /** If an older version is damaged, the one before it keeps all its own files. */
  private boolean hasDelta(long version) {
    try {
      return logs.versions().delta(version).isPresent();
    } catch (DamagedFileException e) {
      if (!logs.versions().isSuperseded(version)) {
        throw e;
      }
      return false;
    }
  }

  /**
   * Ends an old rollback lease at the place of its rollback, or at once if that has none. As for an
   * upload, the clock only chooses when: behind the upload fence, the rollback is among the
   * accepted batches or never will be. That fence also refuses all older uploads, so those get
   * their own time first.
   */
  private void shortenIfAbandoned(String name, RetentionState.RollbackLease lease) {
    long began = Folders.numberIn(name);
    BatchLog batches = logs.batches();
    if (began >= now.minus(ABANDON_ROLLBACK_AFTER).toEpochMilli()) {
      return;
    }
    if (lease.lastPlace() > batches.head().accepted()) {
      if (UploadSweep.anyUnderWay(
          storage, batches, now.minus(ABANDON_AFTER).toEpochMilli(), began)) {
        return;
      }
      batches.fenceUploads(began + 1);
    }
    // A batch whose entry is gone is published, and needs no lease either.
    long place =
        batches.entries().values().stream()
            .flatMap(entry -> entry.receipts().stream())
            .filter(receipt -> name.endsWith(receipt.upload()))
            .mapToLong(Receipt::number)
            .findAny()
            .orElse(0);
    logs.retentionState().update(state -> state.shorteningRollbackLease(name, place));
  }

  private void sweep(Progress done, Progress goal, DraftSweep.Branches branches) {
    DraftSweep drafts = new DraftSweep(storage, logs.versions(), done, goal, branches);
    delete(drafts.garbage());
    drafts.syncFolders();
    delete(new MendedTables(storage).garbage(goal.oldestKept()));
    deleted += open.abandonIdleSince(now.minus(ABANDON_AFTER));
    delete(new UploadSweep(storage, logs.batches(), done, goal).garbage(now.minus(ABANDON_AFTER)));
    if (goal.version() / DraftSweep.AGE_OF_SECOND_SEARCH
        > done.version() / DraftSweep.AGE_OF_SECOND_SEARCH) {
      storage.abandonUnfinished(now.minus(ABANDON_AFTER));
    }

    RetentionState swept = logs.retentionState().update(state -> state.having(goal));
    logs.versions().dropBefore(swept.done().oldestKept());
    delete(new IdSweep(storage, logs).garbage(swept));
    delete(SourceMarks.garbage(storage, logs.batches().known()));
    delete(Folders.expiredRefetchLists(storage, LocalDate.ofInstant(now, UTC).toEpochDay()));
  }

  private void delete(List<String> garbage) {
    // The listing and the deletes must be in the store whose logs have judged the files.
    storage.delete(garbage, logs.identityGuard()::check);
    deleted += garbage.size();
  }
}
