package dev.deltaforge.connect;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.ConsumerLimit;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.SyncRequest;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.Watch;
import dev.deltaforge.store.metadata.Registry;
import dev.deltaforge.store.metadata.Revisions;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a store's connectors in this process: when asked, or all the time once it {@linkplain
 * #supervise supervises} them. Each has a thread of its own, so none waits for another, and no run
 * waits for any. Those threads are never interrupted, since that would close files that readers
 * share. Thread-safe.
 */
public final class Connectors implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Connectors.class);
  private static final Duration POLL = Duration.ofSeconds(2);
  private static final Duration POLL_IF_WATCHED = Duration.ofMinutes(1);

  private final ConnectorRegistry registry;
  private final Map<ConnectorSpec.Kind, Connector.Factory> factories;
  private final UnaryOperator<String> environment;
  private final Map<ConnectorSpec, RunningConnector> running = new ConcurrentHashMap<>();
  private final Alarm alarm = new Alarm();
  private volatile boolean closed;

  /** {@code environment} gives the value of a variable, or null. */
  public Connectors(
      Store store,
      Map<ConnectorSpec.Kind, Connector.Factory> factories,
      UnaryOperator<String> environment) {
    this.registry = new ConnectorRegistry(store);
    this.factories = factories;
    this.environment = environment;
  }

  /**
   * Checks a connector, and saves it in the store.
   *
   * @param limit of a sink's consumer; null for the default
   * @param seen the revision that the request names
   */
  public ConnectorStatus add(ConnectorSpec spec, ConsumerLimit limit, long seen) {
    return registry.add(spec, limit, factoryOf(spec), seen);
  }

  /** Catches a connector up on the caller's thread, and ends its pause if it has one. */
  public ConnectorStatus sync(
      ConnectorSpec.Kind kind, String name, SyncRequest request, long seen) {
    ConnectorSpec spec = registry.status(kind, name).spec();
    if (kind == ConnectorSpec.Kind.SINK) {
      syncSink(spec, request, seen);
    } else {
      syncSource(spec, request, seen);
    }
    return registry.status(kind, name);
  }

  /** Keeps all connectors going, also those that any process adds later, until this is closed. */
  public void supervise() {
    Daemons.start("connectors", this::followRegistry);
  }

  /** Has the connectors look for work now, as after a new version. Never waits. */
  public void wake() {
    running.values().forEach(RunningConnector::wake);
  }

  /** Does not wait for work under way, which is harmless. */
  @Override
  public void close() {
    closed = true;
    alarm.ring();
    running.values().forEach(RunningConnector::stop);
  }

  /** Only an open order ends a sink's pause, since a late copy would take the target back. */
  private void syncSink(ConnectorSpec spec, SyncRequest request, long seen) {
    SyncOrder order = SyncOrder.place(registry.store(), spec, request, seen);
    if (order.mayTakeOver()) {
      registry.resume(spec);
      carryOut(spec, order);
      // The sink's own thread may have come first, and given way.
      registry.resume(spec);
      return;
    }
    requireUnpaused(spec);
    try {
      carryOut(spec, order);
    } catch (DeltaForgeException e) {
      requireUnpaused(spec);
      throw e;
    }
  }

  private void requireUnpaused(ConnectorSpec spec) {
    if (registry.status(spec.kind(), spec.name()).paused()) {
      Revisions revisions = registry.store().consumers().registry().revisions();
      throw revisions.refusalOf(Registry.keyOf(spec.kind(), spec.name()));
    }
  }

  /** Gives no final answer to a choice while another process could still carry it out. */
  private void syncSource(ConnectorSpec spec, SyncRequest request, long seen) {
    SyncOrder order = SyncOrder.NONE;
    try {
      order = SyncOrder.place(registry.store(), spec, request, seen);
      registry.resume(spec);
      carryOut(spec, order);
      if (request.choice() != Resume.NONE) {
        registry.fence(spec.kind(), spec.name());
      }
    } catch (DeltaForgeException e) {
      if (request.choice() == Resume.NONE || e.code().blame() == ErrorCode.Blame.CIRCUMSTANCE) {
        throw e;
      }
      registry.fence(spec.kind(), spec.name());
      if (!order.hasBatchOf(spec)) {
        throw e;
      }
      // The batch may be another process's, and then the refusal is no longer true.
      runningOf(spec).catchUp(SyncOrder.NONE);
    }
  }

  private void carryOut(ConnectorSpec spec, SyncOrder order) {
    try {
      runningOf(spec).catchUp(order);
    } catch (DeltaForgeException e) {
      if (e.code().blame() != ErrorCode.Blame.CIRCUMSTANCE) {
        order.refuse();
      }
      throw e;
    }
  }

  private void followRegistry() {
    try (Watch watch = registry.store().consumers().watch(alarm::ring)) {
      while (!closed) {
        boolean isCurrent = false;
        try {
          matchRegistry();
          isCurrent = true;
        } catch (RuntimeException | Error e) {
          LOG.debug("The connectors cannot be listed.", e);
        }
        alarm.await(isCurrent && watch.isLive() ? POLL_IF_WATCHED : POLL);
      }
    }
  }

  /** Holds the lock, so that an old list cannot stop a connector that was just added and synced. */
  private synchronized void matchRegistry() {
    Set<ConnectorSpec> active = registry.active();
    for (ConnectorSpec spec : Set.copyOf(running.keySet())) {
      if (!active.contains(spec)) {
        running.remove(spec).stop();
      }
    }
    active.forEach(spec -> runningOf(spec).keepGoing());
  }

  private synchronized RunningConnector runningOf(ConnectorSpec spec) {
    var grant = new PasswordGrant(spec, environment);
    RunningConnector connector =
        running.computeIfAbsent(
            spec,
            same -> new RunningConnector(grant, factoryOf(spec).create(grant.config()), registry));
    if (closed) {
      connector.stop();
    }
    return connector;
  }

  private Connector.Factory factoryOf(ConnectorSpec spec) {
    Connector.Factory factory = factories.get(spec.kind());
    Usage.require(factory != null, "This process cannot run a %s.".formatted(spec.kind()));
    return factory;
  }
}
