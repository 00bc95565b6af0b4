package dev.deltaforge.store.metadata;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/**
 * What clean-up may delete, and how far it has come. Pins and the fence share this one record, so
 * that a pin either comes before the fence and holds it back, or comes after it and sees it.
 *
 * <p>The names of the components are part of the stored format. That is why the rollback leases are
 * called {@code holds} here, and the full versions {@code checkpoints}.
 *
 * @param oldestKept the version fence: all versions before it have expired
 * @param pins the leases of readers and branches, by a name of their choice
 * @param holds the leases of rollbacks, by a name that ends in that of the request's upload
 * @param checkpoints the full versions, or null while every version is one
 * @param policy what servers were last told to keep, or null if they never were
 * @param registry the consumers and connectors, or null if there are none
 * @param setbacks null unless the storage's clock was ever seen to go back
 */
// Format 7 kept these for the replay of a restore.
@JsonIgnoreProperties("notes")
public record RetentionState(
    long oldestKept,
    Map<String, Lease> pins,
    Progress done,
    ArchivedIds ids,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, RollbackLease> holds,
    @JsonInclude(JsonInclude.Include.NON_NULL) FullVersions checkpoints,
    @JsonInclude(JsonInclude.Include.NON_NULL) Policy policy,
    @JsonInclude(JsonInclude.Include.NON_NULL) Registry registry,
    @JsonInclude(JsonInclude.Include.NON_NULL) ClockSetbacks setbacks) {
  /** How long a branch's lease lasts from its last renewal. */
  public static final Duration BRANCH_LEASE = Duration.ofMinutes(10);

  static final RetentionState NEW =
      new RetentionState(
          0,
          Map.of(),
          new Progress(0, 0, 0, null),
          ArchivedIds.NONE,
          Map.of(),
          null,
          null,
          null,
          null);

  public RetentionState {
    holds = holds == null ? Map.of() : holds;
  }

  /**
   * Keeps a version, and all after it, until the batch numbered {@code lastPlace} is published. The
   * log accepts its rollback at that place or earlier, or never, so no clock is involved.
   */
  public record RollbackLease(long version, long lastPlace) {}

  /**
   * Keeps a version, and all after it, for a time. The files that this version is read from stay.
   *
   * @param halts whether nothing at all may be deleted
   * @param freezes whether the files that every kept version is read from must stay
   * @param keepsBatches whether the batches after this version must stay, with their files
   * @param branchAim null, unless this is the lease of a branch. Then it is the last version that
   *     the branch has tried to publish, or 0. Once it has tried, the lease outlasts its time until
   *     the fence can pass that version in one step.
   * @param seconds the length for which it was taken, or null in an earlier format
   * @param earlierEnd null, unless {@code until} is further off than that length. Then either its
   *     taker's clock was fast or the cleaner's is slow, so this end counts only while that is so
   */
  @JsonIgnoreProperties("scratch") // Format 7 wrote this.
  public record Lease(
      long version,
      Instant until,
      boolean halts,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean freezes,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keepsBatches,
      @JsonInclude(JsonInclude.Include.NON_NULL) Long branchAim,
      @JsonInclude(JsonInclude.Include.NON_NULL) Long seconds,
      @JsonInclude(JsonInclude.Include.NON_NULL) Instant earlierEnd) {
    public static Lease ofBranch(long base, Instant until, long aim) {
      return new Lease(base, until, false, false, false, aim, BRANCH_LEASE.toSeconds(), null);
    }

    private Lease lapsed() {
      return endingAt(Instant.EPOCH);
    }

    public Lease endingAt(Instant end) {
      return new Lease(version, end, halts, freezes, keepsBatches, branchAim, seconds, null);
    }

    /** Returns when its time runs out, as the last clean-up saw it. */
    public Instant end() {
      return earlierEnd == null ? until : earlierEnd;
    }

    private Lease asSeenAt(Instant now) {
      if (!isTooFarOff(until, now)) {
        return endingAt(until);
      }
      Instant end = isTooFarOff(end(), now) ? now.plusSeconds(seconds) : end();
      return new Lease(version, until, halts, freezes, keepsBatches, branchAim, seconds, end);
    }

    private boolean isTooFarOff(Instant end, Instant now) {
      return seconds != null
          && Duration.between(now, end).minus(ClockSetbacks.CLOCKS_MAY_DIFFER).toSeconds()
              > seconds;
    }

    private Lease countingFrom(Instant now) {
      boolean stays =
          seconds == null || equals(lapsed()) || until.isAfter(now.plusSeconds(seconds));
      return stays ? this : endingAt(now.plusSeconds(seconds));
    }

    /** Returns the version that the fence must be able to reach before this lease can end. */
    private long lastsUntilVersion() {
      return branchAim == null ? 0 : branchAim;
    }
  }

  /**
   * What need not be done again.
   *
   * @param oldestKept the files that only versions before this one name are gone
   * @param version the files of failed attempts at versions up to this one are gone
   * @param inputVersion the uploads of batches up to this one are gone
   * @param checkpoints the derived files that neither these full versions nor a delta need are
   *     gone; or null
   */
  public record Progress(
      long oldestKept,
      long version,
      long inputVersion,
      @JsonInclude(JsonInclude.Include.NON_NULL) FullVersions checkpoints) {
    public FullVersions fullVersionsOrAll() {
      return checkpoints == null ? FullVersions.ALL : checkpoints;
    }
  }

  public FullVersions fullVersionsOrAll() {
    return checkpoints == null ? FullVersions.ALL : checkpoints;
  }

  /** What a clean-up keeps unless it is told otherwise: see {@code Retention}. */
  public record Policy(int versions, long ageMillis) {
    private static final Policy DEFAULT = new Policy(48, 0);
  }

  public Policy policyOrDefault() {
    return policy == null ? Policy.DEFAULT : policy;
  }

  public Registry registryOrEmpty() {
    return registry == null ? Registry.EMPTY : registry;
  }

  public RetentionState withRegistry(Registry next) {
    Registry saved = next.equals(Registry.EMPTY) ? null : next;
    return new RetentionState(
        oldestKept, pins, done, ids, holds, checkpoints, policy, saved, setbacks);
  }

  public RetentionState withPolicy(Policy next) {
    return new RetentionState(
        oldestKept, pins, done, ids, holds, checkpoints, next, registry, setbacks);
  }

  /** Gives up the full versions before {@code head} that no pin and no bound on reads needs. */
  public RetentionState sparingFullVersions(
      long head, long boundedFrom, LongPredicate hasDelta, LongUnaryOperator after) {
    if (pins.values().stream().anyMatch(Lease::freezes)) {
      return this;
    }
    List<Long> pinned = pins.values().stream().map(Lease::version).toList();
    FullVersions fewer =
        fullVersionsOrAll().advancedTo(head, oldestKept, boundedFrom, pinned, hasDelta, after);
    return fewer.equals(fullVersionsOrAll())
        ? this
        : new RetentionState(oldestKept, pins, done, ids, holds, fewer, policy, registry, setbacks);
  }

  public ClockSetbacks setbacksOrNone() {
    return setbacks == null ? ClockSetbacks.NONE : setbacks;
  }

  /** Notes a setback that was just found, and whether the clock has made up for any. */
  public RetentionState withClockAt(Instant now, Optional<Instant> found) {
    ClockSetbacks known = found.map(setbacksOrNone()::with).orElse(setbacksOrNone());
    ClockSetbacks next = known.at(now);
    Map<String, Lease> leases = new HashMap<>(pins);
    if (!next.equals(known)) {
      leases.replaceAll((name, lease) -> lease.countingFrom(now));
    }
    return next.equals(setbacksOrNone())
        ? this
        : new RetentionState(
            oldestKept, leases, done, ids, holds, checkpoints, policy, registry, next);
  }

  /** Throws {@code EXPIRED} if the version is behind the fence. */
  public void checkKept(long version) {
    if (version < oldestKept) {
      throw new DeltaForgeException(
          ErrorCode.EXPIRED,
          "Version %d has been cleaned up; the oldest kept is %d. Read a newer version, and pin it first if the read is long."
              .formatted(version, oldestKept));
    }
  }

  /**
   * Ends the leases that have run out and the rollback leases that a published input version has
   * passed, and moves the fence as near {@code wanted} as it may go.
   *
   * @param latest a time by which all leases had been taken, even if {@code now} is a slow clock's
   */
  public RetentionState expiringBefore(
      long wanted, Instant now, Instant latest, long publishedInput) {
    Map<String, Lease> live = new HashMap<>(pins);
    live.replaceAll((name, lease) -> lease.asSeenAt(latest));
    Map<String, RollbackLease> needed = new HashMap<>(holds);
    needed.values().removeIf(lease -> lease.lastPlace <= publishedInput);
    long allowed =
        needed.values().stream().mapToLong(RollbackLease::version).reduce(wanted, Math::min);
    long fence = Math.max(oldestKept, fenceAllowedBy(live.values(), allowed, now));
    live.values().removeIf(lease -> hasEnded(lease, now, fence));
    return new RetentionState(
        fence, live, done, ids, needed, checkpoints, policy, registry, setbacks);
  }

  /** A lease that holds the fence back may keep that of an earlier branch from ending. */
  private long fenceAllowedBy(Collection<Lease> leases, long wanted, Instant now) {
    long allowed =
        leases.stream()
            .filter(lease -> !hasEnded(lease, now, Math.max(oldestKept, wanted)))
            .mapToLong(Lease::version)
            .reduce(wanted, Math::min);
    return allowed == wanted ? wanted : fenceAllowedBy(leases, allowed, now);
  }

  private static boolean hasEnded(Lease lease, Instant now, long fence) {
    return lease.end().isBefore(now) && lease.lastsUntilVersion() <= fence;
  }

  /** Returns the leases of branches, by their names. */
  public Map<String, Lease> branches() {
    Map<String, Lease> branches = new HashMap<>(pins);
    branches.values().removeIf(lease -> lease.branchAim == null);
    return branches;
  }

  /** Returns whether a clean-up that finds this record must delete nothing. */
  public boolean haltsCleanUp() {
    return pins.values().stream().anyMatch(Lease::halts);
  }

  /** Adds or renews a lease, unless its version has expired. */
  public RetentionState withPin(String name, Lease lease) {
    if (lease.version < oldestKept) {
      return this;
    }
    Map<String, Lease> more = new HashMap<>(pins);
    more.put(name, lease);
    return new RetentionState(
        oldestKept, more, done, ids, holds, checkpoints, policy, registry, setbacks);
  }

  /** Makes the time of these leases run out. The next clean-up that may end them does so. */
  public RetentionState lapsing(List<String> names) {
    Map<String, Lease> after = new HashMap<>(pins);
    names.forEach(name -> after.computeIfPresent(name, (same, lease) -> lease.lapsed()));
    return new RetentionState(
        oldestKept, after, done, ids, holds, checkpoints, policy, registry, setbacks);
  }

  /** Ends every lease, and expires all versions before this one. */
  public RetentionState keepingOnly(long version) {
    return new RetentionState(
        version, Map.of(), done, ids, Map.of(), checkpoints, policy, registry, setbacks);
  }

  public RetentionState withoutPin(String name) {
    Map<String, Lease> fewer = new HashMap<>(pins);
    fewer.remove(name);
    return new RetentionState(
        oldestKept, fewer, done, ids, holds, checkpoints, policy, registry, setbacks);
  }

  /** Adds or replaces a rollback lease, unless its version has expired. */
  public RetentionState withRollbackLease(String name, RollbackLease lease) {
    if (lease.version < oldestKept) {
      return this;
    }
    Map<String, RollbackLease> more = new HashMap<>(holds);
    more.put(name, lease);
    return new RetentionState(
        oldestKept, pins, done, ids, more, checkpoints, policy, registry, setbacks);
  }

  public RetentionState withoutRollbackLease(String name) {
    Map<String, RollbackLease> fewer = new HashMap<>(holds);
    fewer.remove(name);
    return new RetentionState(
        oldestKept, pins, done, ids, fewer, checkpoints, policy, registry, setbacks);
  }

  /** Ends a rollback lease at {@code lastPlace}, unless it has ended or ends sooner. */
  public RetentionState shorteningRollbackLease(String name, long lastPlace) {
    RollbackLease lease = holds.get(name);
    return lease == null || lease.lastPlace <= lastPlace
        ? this
        : withRollbackLease(name, new RollbackLease(lease.version, lastPlace));
  }

  /** Returns whether the version is kept until the batch at this place is published. */
  boolean hasRollbackLease(long version, long place) {
    return holds.values().stream().anyMatch(it -> it.version == version && it.lastPlace >= place);
  }

  /** Records progress, but never undoes another cleaner's. */
  public RetentionState having(Progress made) {
    Progress both =
        new Progress(
            Math.max(done.oldestKept, made.oldestKept),
            Math.max(done.version, made.version),
            Math.max(done.inputVersion, made.inputVersion),
            made.fullVersionsOrAll().revision() > done.fullVersionsOrAll().revision()
                ? made.checkpoints
                : done.checkpoints);
    return new RetentionState(
        oldestKept, pins, both, ids, holds, checkpoints, policy, registry, setbacks);
  }

  /** Replaces the archived ids, unless another cleaner has since replaced {@code before}. */
  public RetentionState replacing(ArchivedIds before, ArchivedIds after) {
    return ids.equals(before)
        ? new RetentionState(
            oldestKept, pins, done, after, holds, checkpoints, policy, registry, setbacks)
        : this;
  }
}
