package dev.deltaforge.store;

import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Draft.DraftFolders;
import dev.deltaforge.store.clean.LeaseReleaser;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.Register;
import dev.deltaforge.store.metadata.RetentionState;
import dev.deltaforge.store.metadata.SavedState;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.metadata.VersionLog;
import dev.deltaforge.store.model.Version;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A state that grows beside the published versions, and may become one of them in a single commit.
 *
 * <p>For example, a branch starts from version 5, while versions 6 to 9 are published as usual. It
 * then publishes version 10, which names the branch's own files and files of version 5, even those
 * that version 6 let go. To make that safe, the branch has a lease in the retention log. Clean-up
 * keeps version 5 with all its files, keeps all later versions, and spares the branch's folders.
 * Before the commit, the branch writes "10" into its lease, which then lasts until versions 5 to 9
 * can expire together.
 *
 * <p>The lease renews itself. The clock decides only when a branch is given up: a branch that has
 * lost its lease can never publish. Thread-safe.
 */
public final class Branch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Branch.class);
  private static final Duration LEASE = RetentionState.BRANCH_LEASE;
  private static final Duration RENEWAL = Duration.ofSeconds(2);

  /** A branch that has missed so many renewals has probably died. */
  private static final int MISSED_RENEWALS = 4;

  private static final int LOOKS_PER_RENEWAL = 10;

  private final StoreLogs logs;
  private final LeaseReleaser releaser;
  private final Clock clock;
  private final Limits limits;
  private final DraftFolders folders;
  private final String name;
  private final Version base;
  private final boolean isJoined;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Daemons.named("deltaforge-branch-lease"));
  private volatile boolean closed;
  private volatile boolean isGivenUp;
  private volatile boolean lingers;

  /**
   * Starts from the newest version, unless it can join a branch that is shared for this purpose.
   */
  Branch(
      Storage storage,
      StoreLogs logs,
      OpenDrafts drafts,
      Clock clock,
      Limits limits,
      String purpose) {
    this.limits = limits;
    this.logs = logs;
    this.clock = clock;
    releaser = new LeaseReleaser(storage);
    Set<String> leased = logs.retentionState().peek().branches().keySet();
    Optional<String> shared =
        leased.isEmpty()
            ? Optional.empty()
            : drafts.joinShared(folder -> leased.contains(Folders.randomPartOf(folder)), purpose);
    Optional<Version> itsBase = shared.map(Folders::randomPartOf).flatMap(this::joinLease);
    isJoined = itsBase.isPresent();
    if (isJoined) {
      name = Folders.randomPartOf(shared.get());
      base = itsBase.get();
      folders = new DraftFolders(storage, drafts, shared.get(), purpose).joined();
    } else {
      shared.ifPresent(drafts::close);
      name = Folders.randomPartOf(Folders.uniqueName(0));
      base = leaseHead();
      // A cleaner that has not seen the lease knows no later version than this, so it stays away.
      long number = logs.versions().after(logs.versions().head().number());
      folders = new DraftFolders(storage, drafts, number + "-" + name, purpose);
    }
    long period = RENEWAL.toMillis();
    var unused = timer.scheduleWithFixedDelay(this::renew, period, period, TimeUnit.MILLISECONDS);
  }

  /** Waits for a build to renew its lease, unless none has lately. The answer is only a hint. */
  static boolean anySeemsAlive(Register<RetentionState> retentionState, Clock clock) {
    Set<Instant> first = freshLeases(retentionState.get(), clock);
    for (int look = 0; look < MISSED_RENEWALS * LOOKS_PER_RENEWAL; look++) {
      Set<Instant> now = freshLeases(retentionState.peek(), clock);
      if (now.isEmpty() || !first.containsAll(now)) {
        return !now.isEmpty();
      }
      LockSupport.parkNanos(RENEWAL.toNanos() / LOOKS_PER_RENEWAL);
    }
    return false;
  }

  private static Set<Instant> freshLeases(RetentionState retentionState, Clock clock) {
    Instant lately = leastEndOfFreshLease(clock.instant());
    return retentionState.branches().values().stream()
        .map(RetentionState.Lease::until)
        .filter(lately::isBefore)
        .collect(Collectors.toSet());
  }

  private static Instant leastEndOfFreshLease(Instant now) {
    return now.plus(LEASE).minus(RENEWAL.multipliedBy(MISSED_RENEWALS));
  }

  /**
   * Returns the leases that are no longer renewed, and that nobody will join, because another build
   * has replaced the job since. To end them early is as safe as a fast clock is.
   */
  static List<String> overtaken(
      RetentionState retentionState, VersionLog versions, Version head, Instant now) {
    Map<String, RetentionState.Lease> leases = retentionState.branches();
    leases
        .values()
        .removeIf(
            lease ->
                leastEndOfFreshLease(now).isBefore(lease.end())
                    || Damage.unlessDamaged(() -> versions.version(lease.version()).orElse(null))
                        .orElse(head)
                        .job()
                        .equals(head.job()));
    return List.copyOf(leases.keySet());
  }

  /** Returns whether another process began it. */
  public boolean isJoined() {
    return isJoined;
  }

  /** Returns the version that it started from. */
  public Version base() {
    return base;
  }

  /**
   * Starts an attempt to publish the branch after {@code head}. All of a branch's drafts share its
   * folders, and may name its files and those of its {@link #base}. They delete nothing. Only
   * {@code LOST_RACE} may be followed by another commit.
   */
  public Draft draft(Version head) {
    folders.allowAbandoning();
    return new Draft(folders, logs.versions(), limits, head, this);
  }

  /** Throws {@code EXPIRED} if the lease is lost, which explains any file that is missing. */
  public void checkHeld() {
    require(logs.retentionState().get());
    if (folders.areLost()) {
      throw lost();
    }
  }

  /**
   * Returns whether a version names its files, or may. That can be so even after {@code LOST_RACE},
   * if the version expired before the commit could tell who had written it.
   */
  public boolean mayBePublished() {
    return folders.mayBeNamed();
  }

  /** See {@link Draft#isMostlyWaste}. */
  public boolean isMostlyWaste() {
    return Checkpoints.areOutweighedIn(folders);
  }

  /** Has {@link #close} end the lease even if the branch has checkpoints, and deletes those. */
  public void giveUp() {
    isGivenUp = true;
    folders.giveUp();
  }

  /** Has {@link #close} leave the files and the lease to clean-up, as a crash would. */
  public void linger() {
    lingers = true;
  }

  /**
   * Deletes its files and ends its lease, unless it was published, or may have been. If it has
   * checkpoints, they stay for another process until the lease runs out.
   */
  @Override
  public void close() {
    closed = true;
    timer.shutdown();
    if (lingers) {
      folders.leave();
      return;
    }
    folders.close();
    if (folders.isShared() && !folders.mayBeNamed() && !isGivenUp) {
      return;
    }
    // Another process may have published a branch that is shared.
    UnaryOperator<RetentionState> end =
        retentionState ->
            folders.mayBeNamed() || folders.isShared()
                ? retentionState.lapsing(List.of(name))
                : retentionState.withoutPin(name);
    releaser.release(name, base.number(), () -> logs.retentionState().update(end));
  }

  SavedState baseState() {
    return logs.versions().saved(base.number()).orElseThrow(Branch::lost);
  }

  /** Must come before each commit. */
  void aimAt(long version) {
    if (folders.mayBeNamed()) {
      throw new IllegalStateException("A branch that may have been published is at its end.");
    }
    // An aim never falls, since another process may have published the branch at a higher one.
    require(
        change(
            lease ->
                RetentionState.Lease.ofBranch(
                    base.number(), lease.until(), Math.max(version, lease.branchAim()))));
    if (!folders.seal()) {
      throw lost();
    }
  }

  /** Renews another process's lease and returns its version, unless it has ended or has an aim. */
  private Optional<Version> joinLease(String lease) {
    Instant until = clock.instant().plus(LEASE);
    Function<RetentionState, Optional<Long>> versionIn =
        state ->
            Optional.ofNullable(state.branches().get(lease))
                .filter(it -> it.branchAim() == 0)
                .map(RetentionState.Lease::version);
    RetentionState renewed =
        logs.retentionState()
            .update(
                state ->
                    versionIn
                        .apply(state)
                        .map(
                            it -> state.withPin(lease, RetentionState.Lease.ofBranch(it, until, 0)))
                        .orElse(state));
    return versionIn.apply(renewed).flatMap(logs.versions()::version);
  }

  /** Tries again if clean-up has freed the derived files of the version that seemed the newest. */
  private Version leaseHead() {
    while (true) {
      Version head = logs.versions().head();
      long number = head.number();
      Instant until = clock.instant().plus(LEASE);
      RetentionState.Lease lease = RetentionState.Lease.ofBranch(number, until, 0);
      RetentionState after =
          logs.retentionState()
              .update(
                  retentionState ->
                      retentionState.fullVersionsOrAll().baseOf(number) == number
                          ? retentionState.withPin(name, lease)
                          : retentionState);
      if (after.pins().containsKey(name)) {
        return head;
      }
    }
  }

  private void renew() {
    Instant until = clock.instant().plus(LEASE);
    try {
      change(lease -> closed ? lease : lease.endingAt(until));
    } catch (RuntimeException e) {
      LOG.warn("Could not renew the lease on version {}: {}", base.number(), e.getMessage());
    }
  }

  /** Never brings back a lease that clean-up has ended. */
  private RetentionState change(UnaryOperator<RetentionState.Lease> change) {
    return logs.retentionState()
        .update(
            retentionState -> {
              RetentionState.Lease lease = retentionState.pins().get(name);
              return lease == null
                  ? retentionState
                  : retentionState.withPin(name, change.apply(lease));
            });
  }

  private void require(RetentionState retentionState) {
    if (!retentionState.pins().containsKey(name)) {
      throw lost();
    }
  }

  private static DeltaForgeException lost() {
    return new DeltaForgeException(
        ErrorCode.EXPIRED,
        "The shadow build's lease ran out, and clean-up took its files. Nothing is lost: it starts again.");
  }
}
