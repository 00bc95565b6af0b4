package dev.deltaforge.server.routes;

import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.model.Version;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The version from which a server answers reads that say {@code at_least}. While there are any
 * reads, a thread follows the head, so that none of those waits for the storage. Thread-safe.
 *
 * <p>Invariant: a version is given out only if it was still the latest {@link #MOST_STALE} ago.
 */
final class RecentVersion implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RecentVersion.class);

  static final Duration MOST_STALE = Duration.ofSeconds(5);
  private static final Duration CONFIRM_EVERY = Duration.ofSeconds(1);
  private static final Duration FOLLOW_FOR = Duration.ofMinutes(1);

  /** The store's head. */
  interface Head {
    /** Returns the latest version, as a look that begins after this call finds it. */
    Version version() throws InterruptedException;

    /** Waits until there seems to be a version after {@code number}, or for {@code most}. */
    void awaitAfter(long number, Duration most) throws InterruptedException;
  }

  private record Confirmed(Version version, long askedNanos) {}

  private final Head head;
  private final Consumer<Version> prepare;
  private final LongSupplier clock;
  private final AtomicReference<Confirmed> recent = new AtomicReference<>();
  private final AtomicBoolean following = new AtomicBoolean();
  private volatile long lastWantedNanos;
  private volatile boolean closed;

  /** {@code prepare} gets each new version before any read does, unless a read insists on it. */
  RecentVersion(Head head, Consumer<Version> prepare, LongSupplier clock) {
    this.head = head;
    this.prepare = prepare;
    this.clock = clock;
  }

  /** Has each new version prepared for a while. Never blocks. */
  void keepFollowing() {
    lastWantedNanos = clock.getAsLong();
    if (!following.get() && !following.getAndSet(true)) {
      Daemons.startWhenPossible("head-follower", this::follow);
    }
  }

  /** Returns a version from {@code least} on, if that takes no look at the storage. */
  Optional<Version> known(long least) {
    keepFollowing();
    long now = clock.getAsLong();
    return Optional.ofNullable(recent.get())
        .filter(it -> now - it.askedNanos < MOST_STALE.toNanos() && it.version.number() >= least)
        .map(Confirmed::version);
  }

  /** Returns a version from {@code least} on, or the latest if there is none. */
  Version atLeast(long least) throws InterruptedException {
    Optional<Version> known = known(least);
    return known.isPresent() ? known.get() : confirm(unprepared -> {});
  }

  @Override
  public void close() {
    closed = true;
  }

  private Version confirm(Consumer<Version> beforeUse) throws InterruptedException {
    long asked = clock.getAsLong();
    Version latest = head.version();
    beforeUse.accept(latest);
    recent.accumulateAndGet(
        new Confirmed(latest, asked),
        (old, found) -> old != null && old.version.number() > latest.number() ? old : found);
    return latest;
  }

  private void follow() {
    try {
      while (!closed && clock.getAsLong() - lastWantedNanos < FOLLOW_FOR.toNanos()) {
        try {
          head.awaitAfter(confirm(prepare).number(), CONFIRM_EVERY);
        } catch (RuntimeException e) {
          LOG.debug("The head is not confirmed. If that lasts, reads will say why.", e);
          Thread.sleep(CONFIRM_EVERY.toMillis() / 4);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      following.set(false);
    }
  }
}
