package dev.deltaforge.server.routes;

import dev.deltaforge.connect.ConnectorRegistry;
import dev.deltaforge.engine.report.LastBatchTimes;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.check.Holds;
import dev.deltaforge.lifecycle.deploy.DeploymentReport;
import dev.deltaforge.lifecycle.deploy.Deployments;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.ConsumerStatus;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.server.http.RequestLimiter;
import dev.deltaforge.server.schedule.Signal;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.metadata.Registry;
import dev.deltaforge.store.model.Version;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Reads the store's latest version and the number of accepted batches. A read that the storage does
 * not confirm within a deadline fails, so that the client can try another server. A sealed store
 * has no latest version. Thread-safe.
 */
public final class HeadReader implements RecentVersion.Head, AutoCloseable {
  private static final Duration DEADLINE = Duration.ofSeconds(3);

  /** The leader announces its versions, so this only finds those of a command beside it. */
  private static final Duration BACKGROUND_POLL = Duration.ofMillis(500);

  /**
   * The latest version, and the batches after it.
   *
   * @param pendingSince when the first of them arrived; null if there is none
   * @param deployment the newest deployment; null if it is live
   */
  record Position(
      Version version,
      long accepted,
      Instant pendingSince,
      DeploymentReport deployment,
      List<ConnectorStatus> connectors,
      List<ConsumerStatus> consumers,
      List<Hold> holds) {}

  private final ExecutorService threads =
      Executors.newCachedThreadPool(Daemons.named("head-reader"));
  private final Store store;
  private final Signal wakeUp;
  private final Duration poll;
  private final CoalescingReader<Version> version;
  private final CoalescingReader<Position> position;
  private final CoalescingReader<Long> unconfirmedVersion;
  private final CoalescingReader<Map<String, Instant>> arrivals;
  private volatile Map.Entry<Long, Instant> lastArrival = Map.entry(0L, Instant.EPOCH);
  private volatile long lastPolled;
  private volatile boolean stopping;

  /**
   * {@code wakeUp} is raised when a version may be new. Without that, waiters check every {@code
   * poll}.
   */
  public HeadReader(Store store, Signal wakeUp, Duration poll) {
    this.poll = poll;
    this.store = store;
    this.wakeUp = wakeUp;
    version = new CoalescingReader<>(() -> unlessSealed(store::headUnshared), DEADLINE);
    position = new CoalescingReader<>(() -> unlessSealed(this::readPosition), DEADLINE);
    arrivals = new CoalescingReader<>(new LastBatchTimes(store)::latest, DEADLINE);
    unconfirmedVersion = new CoalescingReader<>(() -> unlessSealed(store::peekHead), DEADLINE);
  }

  /** See {@link CoalescingReader#soon}. */
  CompletableFuture<Version> versionSoon() {
    return version.soon();
  }

  @Override
  public Version version() throws InterruptedException {
    return version.get();
  }

  Map<String, Instant> arrivals() throws InterruptedException {
    return arrivals.get();
  }

  Position position() throws InterruptedException {
    return position.get();
  }

  @Override
  public void awaitAfter(long number, Duration most) throws InterruptedException {
    awaitAfter(number, most, BACKGROUND_POLL);
  }

  /** As {@link #awaitAfter}, for a client. It needs one of the turns only if it has to wait. */
  void pollAfter(long number, Duration most, RequestLimiter turns) throws InterruptedException {
    long latest = unconfirmedVersion.get();
    lastPolled = latest;
    if (latest <= number) {
      try (RequestLimiter.Permit permit = turns.enter()) {
        awaitAfter(number, most, poll);
      }
    }
  }

  /** Returns whether a poll has found a version after this one. Never blocks. */
  boolean hasSeenAfter(long number) {
    return lastPolled > number;
  }

  private void awaitAfter(long number, Duration most, Duration every) throws InterruptedException {
    long deadline = System.nanoTime() + most.toNanos();
    long seen = wakeUp.count();
    while (unconfirmedVersion.get() <= number && deadline - System.nanoTime() > 0) {
      if (stopping) {
        throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "This server is stopping. Ask again.");
      }
      // All who wait wake at the same moments, and so share one read of the store.
      wakeUp.await(seen, every.minusNanos(Math.floorMod(System.nanoTime(), every.toNanos())));
      seen = wakeUp.count();
    }
  }

  /** Refuses all who wait for a version, now or later. Other reads go on. */
  public void endWaits() {
    stopping = true;
    wakeUp.raise();
  }

  @Override
  public void close() {
    threads.shutdown();
    version.close();
    position.close();
    arrivals.close();
    unconfirmedVersion.close();
  }

  /**
   * Looks for the seal beside the read, so that a remote storage adds no round trip. Their order
   * does not matter: a store that is unsealed after a request began had no successor before.
   */
  private <T> T unlessSealed(Supplier<T> read) {
    Supplier<T> check =
        () -> {
          store.succession().requireCurrent();
          return null;
        };
    return store.storage().each(List.of(check, read), Supplier::get).get(1);
  }

  /** A batch's entry may be large, so it is read only once. */
  private Instant arrivalOf(long batch) {
    Map.Entry<Long, Instant> known = lastArrival;
    if (known.getKey() != batch) {
      known = Map.entry(batch, store.batches(batch - 1, batch).get(0).received());
      lastArrival = known;
    }
    return known.getValue();
  }

  /** Reads the logs side by side, since all who wait for a version wait for this too. */
  private Position readPosition() {
    var batches = CompletableFuture.supplyAsync(store::accepted, threads);
    var consumers = CompletableFuture.supplyAsync(store.consumers()::peek, threads);
    return store.atHead(
        head -> {
          Optional<DeploymentReport> deployment = new Deployments(store).peekUnderWay(head);
          long accepted = Math.max(batches.join(), head.inputVersion());
          Instant since =
              accepted > head.inputVersion() ? arrivalOf(head.inputVersion() + 1) : null;
          Registry registry = consumers.join();
          return new Position(
              head,
              accepted,
              since,
              deployment.orElse(null),
              new ConnectorRegistry(store).statusOf(registry),
              store.consumers().statusOf(registry),
              new Holds(store).current(head, Deployments.numberIfBuilding(deployment)));
        });
  }
}
