package dev.deltaforge.store;

import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.clean.LeaseReleaser;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.metadata.ClockSetbacks;
import dev.deltaforge.store.metadata.FullVersions;
import dev.deltaforge.store.metadata.MendedTables;
import dev.deltaforge.store.metadata.RetentionState;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.metadata.TableDelta;
import dev.deltaforge.store.metadata.VersionLog;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SignedSegments;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reads versions that clean-up may expire at any moment. A read takes no lock. If it finds a file
 * missing, it asks whether the version has expired, and only otherwise reports damage.
 */
public final class KeptVersions {
  private static final int DEEP = 4 * FullVersions.MOST_DELTAS;

  private final StoreLogs logs;
  private final MendedTables mended;
  private final LeaseReleaser releaser;
  private final Clock clock;

  KeptVersions(StoreLogs logs, MendedTables mended, LeaseReleaser releaser, Clock clock) {
    this.mended = mended;
    this.logs = logs;
    this.releaser = releaser;
    this.clock = clock;
  }

  Version version(long number) {
    return find(number, logs.versions()::version);
  }

  /** Returns a version that may just have expired, for a caller that checks that if it matters. */
  public Version published(long number) {
    requirePublished(number);
    return entryFor(number, number, logs.versions()::version);
  }

  State state(long number) {
    return find(number, logs.versions()::state);
  }

  /** Runs a read of a version's files, and throws {@code EXPIRED} if clean-up took one. */
  public <T> T reading(long version, Supplier<T> read) {
    try {
      return read.get();
    } catch (DamagedFileException e) {
      require(version);
      throw e;
    }
  }

  /**
   * Returns the version whose derived files a kept version is now read from, or throws {@code
   * EXPIRED}. Only a version that is its own base has its operators' state. Confirmed.
   */
  public long baseOf(long version) {
    return baseIn(logs.retentionState().get(), version);
  }

  /**
   * Returns the segments that now add up to a kept version's table. Clean-up may delete them at any
   * time unless the version is pinned, and then this returns others or throws {@code EXPIRED}.
   * Confirmed.
   */
  public SignedSegments table(long version, String name) {
    requirePublished(version);
    long base = baseOf(version);
    return mendedFor(version)
        .map(copy -> tableFrom(copy.version(), copy.tables(), version, name))
        .orElseGet(() -> tableFrom(base, version, name));
  }

  /** Returns whether the version with this number and this id is kept. */
  public boolean has(long number, String id) {
    try {
      return version(number).id().equals(id);
    } catch (DeltaForgeException e) {
      if (e.code() != ErrorCode.NOT_FOUND && e.code() != ErrorCode.EXPIRED) {
        throw e;
      }
      return false;
    }
  }

  /**
   * Returns what the runs after one kept version, up to a later one, added to a table. Unlike the
   * difference of the two tables' segments, that has none which compaction rewrote. It is empty if
   * one of those runs recorded no delta, or if they are more than the two tables can depend on: a
   * reader holds a block of each.
   */
  public Optional<SignedSegments> deltas(long from, long to, String name) {
    return from > 0
            && from <= to
            && to - from <= 2 * FullVersions.MOST_DELTAS
            && reading(from, () -> deltasLead(from, to))
        ? Optional.of(SignedSegments.of(written(from, to, Table.setOf(name))))
        : Optional.empty();
  }

  /** Returns whether this process knows of a later version. Costs nothing. */
  public boolean isSuperseded(long version) {
    return logs.versions().isSuperseded(version);
  }

  /**
   * Returns whether a read of this version subtracts the deltas of hundreds of later ones. For a
   * recent version, that costs nothing.
   */
  public boolean isDeep(long version) {
    VersionLog versions = logs.versions();
    if (version <= 0 || !isSuperseded(version) || !isSuperseded(versions.step(version, DEEP))) {
      return false;
    }
    long base = logs.retentionState().peek().fullVersionsOrAll().baseOf(version);
    return versions.countBetween(version, base) > DEEP;
  }

  public MendedTables mended() {
    return mended;
  }

  /** Returns whether a version's tables were computed again after damage. */
  public boolean isMended(long version) {
    return mendedAt(version).isPresent();
  }

  /** Returns a walk for whoever wants the tables of many versions. */
  public TableWalk walk() {
    return new TableWalk(this, logs);
  }

  Optional<MendedTables.Copy> mendedAt(long version) {
    return mended.firstIn(version, version, this::isOfThisStore);
  }

  /** Returns the mended tables that a version is read from: its own, or a later one's. */
  Optional<MendedTables.Copy> mendedFor(long version) {
    return mended.firstIn(
        version,
        Long.MAX_VALUE,
        copy -> isOfThisStore(copy) && deltasLead(version, copy.version()));
  }

  TableDelta deltaFor(long version, long later) {
    return entryFor(version, later, logs.versions()::delta);
  }

  /** A delta's files stay for as long as the version before it is kept. */
  private boolean deltasLead(long from, long to) {
    for (long number = to; number > from; number = logs.versions().before(number)) {
      if (logs.versions().delta(number).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** A backup may have copied the tables of a version that its original published later. */
  private boolean isOfThisStore(MendedTables.Copy copy) {
    return !logs.versions().isSkipped(copy.version())
        && logs.versions().version(copy.version()).filter(copy::hasTheTablesOf).isPresent();
  }

  /**
   * As {@link #table}, but usually without a barrier, so that it also works while the storage can
   * confirm nothing. The segments always add up to the table, but clean-up may have deleted some
   * already, and damaged ones may have been replaced. A reader starts on these, and asks {@link
   * #table} if it misses a file.
   */
  public SignedSegments peekTable(long version, String name) {
    requirePublished(version);
    boolean isOld = logs.versions().isSuperseded(version);
    return tableFrom(
        isOld ? baseIn(logs.retentionState().peek(), version) : version, version, name);
  }

  /** As {@link #reading}, for a read so long that the version is pinned meanwhile. */
  public <T> T whilePinned(long version, Supplier<T> read) {
    requirePublished(version);
    if (logs.hasEarlierFormat()) {
      // A pin is a commit, and would shut out the release that still serves this store.
      return reading(version, read);
    }
    Pin pin = new Pin(logs.retentionState(), releaser, clock, version, Pin.Scope.VERSION);
    try (RenewingPin unused = new RenewingPin(pin)) {
      return reading(version, read);
    }
  }

  /**
   * Keeps a version from expiring, or throws {@code NOT_FOUND} or {@code EXPIRED}. This writes to
   * the store.
   */
  public Pin pin(long version, Duration lease) {
    return pin(version, lease, Pin.Scope.VERSION);
  }

  /** As in {@link #whilePinned}, a store of an earlier format gets no pin. */
  Optional<RenewingPin> pinWithBatches(Version version) {
    return logs.hasEarlierFormat()
        ? Optional.empty()
        : Optional.of(
            new RenewingPin(
                new Pin(
                    logs.retentionState(),
                    releaser,
                    clock,
                    version.number(),
                    Pin.Scope.LATER_BATCHES)));
  }

  Pin pin(long version, Duration lease, Pin.Scope scope) {
    requirePublished(version);
    Pin pin = new Pin(logs.retentionState(), releaser, clock, version, scope);
    pin.renew(lease);
    // Once the clock is right, any other entry would hide that a slow one has dated the pin.
    Instant now = clock.instant();
    ClockSetbacks.behindLastVersion(logs, now)
        .ifPresent(
            from -> logs.retentionState().update(it -> it.withClockAt(now, Optional.of(from))));
    return pin;
  }

  <T> T atHead(Function<Version, T> work) {
    Version head = logs.versions().head();
    while (true) {
      try {
        return work.apply(head);
      } catch (DeltaForgeException e) {
        long tried = head.number();
        head = logs.versions().head();
        if (head.number() == tried && e.code() != ErrorCode.LOST_RACE) {
          throw e;
        }
      }
    }
  }

  /** Returns at most {@code limit} of those that are not damaged, newest first, without 0. */
  public List<Version> history(int limit) {
    return readable().limit(limit).toList();
  }

  /** Returns all but version 0, and reads each when it is asked for. Throws at a damaged one. */
  public Stream<Version> newestFirst() {
    return numbers().flatMap(number -> logs.versions().version(number).stream());
  }

  /** As {@link #newestFirst}, but passes over damaged entries. */
  Stream<Version> readable() {
    return numbers()
        .flatMap(number -> Damage.unlessDamaged(() -> logs.versions().version(number)).stream())
        .flatMap(Optional::stream);
  }

  private Stream<Long> numbers() {
    long oldest = Math.max(1, oldest());
    return Stream.iterate(
        logs.versions().head().number(), it -> it >= oldest, logs.versions()::before);
  }

  /** Returns the confirmed number of the oldest version that has not expired. */
  public long oldest() {
    return logs.retentionState().get().oldestKept();
  }

  /** Throws {@code EXPIRED} if clean-up has taken the version, which explains a missing file. */
  public void require(long version) {
    logs.retentionState().get().checkKept(version);
  }

  static long baseIn(RetentionState retentionState, long version) {
    retentionState.checkKept(version);
    return retentionState.fullVersionsOrAll().baseOf(version);
  }

  private SignedSegments tableFrom(long base, long version, String name) {
    return tableFrom(base, entryFor(version, base, logs.versions()::state), version, name);
  }

  private SignedSegments tableFrom(long base, State ofBase, long version, String name) {
    String set = Table.setOf(name);
    return SignedSegments.of(ofBase.segments(set))
        .minus(SignedSegments.of(written(version, base, set)));
  }

  private List<Segment> written(long version, long base, String set) {
    List<Segment> since = new ArrayList<>();
    for (long later = logs.versions().after(version);
        later <= base;
        later = logs.versions().after(later)) {
      since.addAll(deltaFor(version, later).segments(set));
    }
    return since;
  }

  private void requirePublished(long number) {
    if (!logs.versions().has(number)) {
      long newest = logs.versions().head().number();
      throw new DeltaForgeException(
          ErrorCode.NOT_FOUND,
          "There is no version %d; the newest is %d.".formatted(number, newest));
    }
    if (logs.versions().isSkipped(number)) {
      throw new DeltaForgeException(
          ErrorCode.EXPIRED,
          """
          There is no version %d here: this store was restored from a backup of version %d, and \
          went on at %d. Whoever has read a version in between must start from a fresh read."""
              .formatted(number, logs.versions().step(number, 0), logs.versions().after(number)));
    }
  }

  /** Only an older version is checked for expiry beforehand, since most reads are of the newest. */
  private <T> T find(long number, LongFunction<Optional<T>> lookup) {
    requirePublished(number);
    if (logs.versions().isSuperseded(number)) {
      logs.retentionState().peek().checkKept(number);
    }
    return entryFor(number, number, lookup);
  }

  /** Reads from the entry {@code number}, which is there for as long as {@code version} is kept. */
  private <T> T entryFor(long version, long number, LongFunction<Optional<T>> lookup) {
    return reading(
        version,
        () ->
            lookup
                .apply(number)
                .orElseThrow(
                    () -> new DamagedFileException(Folders.LOGS, "it lacks version " + number)));
  }
}
