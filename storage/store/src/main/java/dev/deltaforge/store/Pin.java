package dev.deltaforge.store;

import dev.deltaforge.store.clean.LeaseReleaser;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.log.Register;
import dev.deltaforge.store.metadata.RetentionState;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Keeps a version, and all after it, from expiring, in every process. The lease frees the version
 * if its holder dies. A holder that outstays its lease may get {@code EXPIRED}, but never wrong
 * rows.
 */
public final class Pin implements AutoCloseable {

  private static final Duration TOLERATED_SLOWNESS = Duration.ofSeconds(1);

  private final Register<RetentionState> retentionState;
  private final LeaseReleaser releaser;
  private final Clock clock;
  private final long version;
  private final String name;
  private final Scope scope;

  /** Rises before each renewal that finds the pin gone, and so would hide that it had lapsed. */
  private final AtomicLong takes = new AtomicLong();

  /** How far the clock has been seen to be behind the storage's. */
  private volatile Duration slowBy = Duration.ZERO;

  /** What stays besides the kept versions. */
  enum Scope {
    /** The files that the pinned version is read from. */
    VERSION,
    /** Those, and the batches that came after that version. */
    LATER_BATCHES,
    /** The files that any kept version is read from. */
    ALL_VERSIONS,
    /** Every file of the store. */
    STORE
  }

  Pin(
      Register<RetentionState> retentionState,
      LeaseReleaser releaser,
      Clock clock,
      long version,
      Scope scope) {
    this.scope = scope;
    this.retentionState = retentionState;
    this.releaser = releaser;
    this.clock = clock;
    this.version = version;
    this.name = Folders.uniqueName(version);
  }

  public long version() {
    return version;
  }

  /** Returns another pin, which keeps every file of the store once it is {@link #renew}ed. */
  Pin halting() {
    return new Pin(retentionState, releaser, clock, version, Scope.STORE);
  }

  /** Returns a test of whether every clean-up from now on has honoured this pin. */
  BooleanSupplier holdsFromNow() {
    long before = takes.get();
    return () -> retentionState.get().pins().containsKey(name) && takes.get() == before;
  }

  /** Returns a record of its store, or of a copy, without this pin. */
  RetentionState endedIn(RetentionState state) {
    return state.withoutPin(name);
  }

  /** Makes the lease last from now on, or throws {@code EXPIRED}. */
  public void renew(Duration lease) {
    Instant now = clock.instant().plus(slowBy);
    commit(now.plus(lease), lease);
    // Cleaners would take a lease from a slow clock for one that has run out.
    Instant written = retentionState.writtenAt().orElse(now);
    Duration behind = Duration.between(clock.instant(), written);
    if (behind.minus(slowBy).compareTo(TOLERATED_SLOWNESS) > 0) {
      slowBy = behind;
      commit(written.plus(lease), lease);
    }
  }

  private void commit(Instant until, Duration lease) {
    var next =
        new RetentionState.Lease(
            version,
            until,
            scope == Scope.STORE,
            scope == Scope.ALL_VERSIONS,
            scope == Scope.LATER_BATCHES,
            null,
            lease.toSeconds(),
            null);
    retentionState
        .update(
            before -> {
              takes.addAndGet(before.pins().containsKey(name) ? 0 : 1);
              return before.withPin(name, next);
            })
        .checkKept(version);
  }

  @Override
  public void close() {
    releaser.release(name, version, () -> retentionState.update(this::endedIn));
  }
}
