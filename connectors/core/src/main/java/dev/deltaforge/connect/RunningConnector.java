package dev.deltaforge.connect;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.store.io.Daemons;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one connector, a call at a time, and notes in the store how each call ended. */
final class RunningConnector {
  private static final Logger LOG = LoggerFactory.getLogger(RunningConnector.class);
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final int MOST_DOUBLINGS = 4;

  /** A row or a setting that the other system refuses stays refused until somebody acts. */
  private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofSeconds(30);

  /** So a long load that is refused at its end does not keep the workers busy for ever. */
  private static final int REST_TO_WORK = 4;

  private final PasswordGrant grant;
  private final ConnectorConfig config;
  private final ConnectorSpec spec;
  private final Connector connector;
  private final ConnectorRegistry registry;
  private final Alarm alarm = new Alarm();
  private final AtomicBoolean hasThread = new AtomicBoolean();
  private final AtomicInteger failuresInARow = new AtomicInteger();
  private volatile boolean stopped;

  RunningConnector(PasswordGrant grant, Connector connector, ConnectorRegistry registry) {
    this.grant = grant;
    this.config = grant.config();
    this.spec = config.spec();
    this.connector = connector;
    this.registry = registry;
  }

  synchronized void catchUp(SyncOrder order) {
    try {
      connector.catchUp(order);
      order.spend();
    } catch (Throwable e) {
      // Spark does not declare its checked exceptions, and a module may lack a class.
      DeltaForgeException failure = grant.explain(config.withoutPassword(e));
      if (!stopped) {
        LOG.warn(
            "The {} '{}' is behind ({} failures in a row). {}",
            spec.kind(),
            spec.name(),
            failuresInARow.incrementAndGet(),
            failure.getMessage());
        // The process that took over notes its own outcome.
        if (failure.code() != ErrorCode.LOST_RACE) {
          registry.note(spec, failure);
        }
      }
      throw failure;
    }
    if (failuresInARow.getAndSet(0) > 0) {
      // An operator's sync ends the pause that followed the failure.
      alarm.ring();
    }
    registry.note(spec, null);
  }

  void keepGoing() {
    if (!hasThread.getAndSet(true)) {
      Daemons.startWhenPossible(spec.kind() + "-" + spec.name(), this::loop);
    }
  }

  /** New versions do not cut the pause after a failure short. */
  void wake() {
    if (failuresInARow.get() == 0) {
      alarm.ring();
    }
  }

  void stop() {
    stopped = true;
    connector.stop();
    alarm.ring();
  }

  private void loop() {
    var rivalry = new SinkContention(registry, spec);
    while (!stopped) {
      Duration pause = POLL;
      long startNanos = System.nanoTime();
      try {
        if (failuresInARow.get() > 0 || connector.seemsBehind()) {
          rivalry.tryUnlessTaken(() -> catchUp(SyncOrder.NONE));
        }
      } catch (DeltaForgeException e) {
        pause =
            e.code().blame() == ErrorCode.Blame.CIRCUMSTANCE
                ? POLL.multipliedBy(1L << Math.min(failuresInARow.get(), MOST_DOUBLINGS))
                    .dividedBy(2)
                : PAUSE_AFTER_REFUSAL.plusNanos(REST_TO_WORK * (System.nanoTime() - startNanos));
        if (e.code() == ErrorCode.LOST_RACE && spec.kind() == ConnectorSpec.Kind.SINK) {
          rivalry.noteLostRace();
        }
      } catch (RuntimeException | Error e) {
        LOG.warn("{}", config.withoutPassword(e).getMessage());
      }
      alarm.await(pause);
    }
  }
}
