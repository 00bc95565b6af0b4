package dev.deltaforge.connect.deliver;

import dev.deltaforge.connect.Connector;
import dev.deltaforge.connect.ConnectorRegistry;
import dev.deltaforge.connect.SyncOrder;
import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.Step;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.Registry;
import dev.deltaforge.store.model.Version;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one sink's target to the newest version: in one step however far behind it is, unless it
 * {@linkplain Sink#versionsKept keeps several}.
 */
final class SinkConnector implements Connector {
  private static final Logger LOG = LoggerFactory.getLogger(SinkConnector.class);

  /** A target may lose a table, or be restored, while nothing is published. */
  private static final Duration RECHECK = Duration.ofMinutes(1);

  private static final Set<ErrorCode> REFUSALS = Set.of(ErrorCode.BAD_USAGE, ErrorCode.NOT_FOUND);

  private final Store store;
  private final SinkAddress address;
  private final ConnectorSpec spec;
  private final StepWriter writer;
  private volatile long recheckNanos = System.nanoTime();

  /** The last step, unless it committed. A rival that overtakes it can make it fail in any way. */
  private volatile Step unfinished;

  SinkConnector(Sinks sinks, SinkAddress address, int mostWriters) {
    this.store = sinks.store();
    this.address = address;
    this.spec = address.config().spec();
    this.writer = new StepWriter(sinks, address, mostWriters);
  }

  @Override
  public boolean seemsBehind() {
    Registry.Position position = store.consumers().peek().consumers().get(spec.name());
    return position != null
        && (position.version() != store.peekHead() || System.nanoTime() - recheckNanos >= 0);
  }

  @Override
  public void catchUp(SyncOrder order) {
    boolean reloads = order.choice() == Resume.RELOAD;
    long wanted = store.head().number();
    long passed = reloads ? Long.MAX_VALUE : 0;
    do {
      checkWanted();
      try (Sink sink = address.open()) {
        var planner = new StepPlanner(store, spec, sink, passed);
        if (planner.isAnotherStores() && !order.mayTakeOver()) {
          throw giveWay();
        }
        Step failed = unfinished;
        unfinished = null;
        if (failed != null && !order.isAskedFor() && planner.isUnderWayAfter(failed)) {
          throw failed.overtaken();
        }
        passed = planner.destination().number();
        try {
          step(planner, sink, reloads);
        } catch (DeltaForgeException e) {
          if (e.code() == ErrorCode.LOST_RACE
              && unfinished == null
              && planner.hasEarlierStepCommitted()) {
            // Nobody has taken over. That commit may have been a dead process's last message.
            catchUp(order);
            return;
          }
          // A version that the target can never hold must not keep it from one that mends that.
          if (passed >= wanted || !REFUSALS.contains(e.code())) {
            throw e;
          }
          LOG.warn("The sink '{}' leaves out version {}. {}", spec.name(), passed, e.getMessage());
        }
      } catch (Exception e) {
        throw address.config().withoutPassword(e);
      }
    } while (passed < wanted);
    recheckNanos = System.nanoTime() + RECHECK.toNanos();
  }

  @Override
  public void stop() {
    writer.stop();
  }

  private DeltaForgeException giveWay() {
    new ConnectorRegistry(store).pause(spec);
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        "Another store has taken over the target of the sink '%s', or the target was restored to that store's time. So the sink is paused here. `sink sync` takes the target back."
            .formatted(spec.name()));
  }

  private void step(StepPlanner planner, Sink sink, boolean reloads) throws Exception {
    Version version = planner.destination();
    Optional<StepPlanner.Plan> plan =
        version.number() == 0 ? Optional.empty() : planner.plan(reloads);
    if (plan.isEmpty()) {
      savePosition(version);
    } else if (mayOutlastItsConsumer(plan.get().step())) {
      long oldest =
          plan.get().feeds().stream()
              .mapToLong(it -> it.changes().from())
              .filter(from -> from > 0)
              .min()
              .orElse(version.number());
      store.kept().whilePinned(oldest, () -> take(plan.get(), sink, version));
    } else {
      take(plan.get(), sink, version);
    }
  }

  /** The consumer may hold no version during a load, or may pass its limit while it catches up. */
  private boolean mayOutlastItsConsumer(Step step) {
    return step.tables().stream().anyMatch(step::loads)
        || store.consumers().statusOf(store.consumers().peek()).stream()
            .filter(it -> it.name().equals(spec.name()))
            .anyMatch(
                it ->
                    it.lagS() == null
                        || 2 * it.lagS() > it.limit().seconds()
                        || 2 * it.lagVersions() > it.limit().versions());
  }

  private Registry take(StepPlanner.Plan plan, Sink sink, Version version) {
    try {
      checkWanted();
      sink.begin(plan.step());
      unfinished = plan.step();
      List<Sink.Receipt> receipts = writer.write(plan);
      checkWanted();
      sink.commit(plan.step(), receipts);
      unfinished = null;
    } catch (Exception e) {
      throw address.config().withoutPassword(e);
    }
    return savePosition(version);
  }

  private void checkWanted() {
    writer.checkWanted();
    store.succession().requireCurrent();
    if (!isIn(store.consumers().peek())) {
      throw new DeltaForgeException(
          ErrorCode.NOT_FOUND, "The sink '%s' has been removed.".formatted(spec.name()));
    }
  }

  /** A process that has slept since its commit must not move the position back. */
  private Registry savePosition(Version reached) {
    return store
        .consumers()
        .update(
            registry -> {
              Registry.Position old = registry.consumers().get(spec.name());
              return isIn(registry) && old.version() < reached.number()
                  ? registry.withConsumer(
                      spec.name(),
                      new Registry.Position(reached.number(), reached.id(), old.limit()))
                  : registry;
            });
  }

  private boolean isIn(Registry registry) {
    return registry.connectors().values().stream().anyMatch(entry -> entry.spec().equals(spec));
  }
}
