package dev.deltaforge.connect;

import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.store.io.Daemons;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Settles which of several processes runs a sink, since each one's try ends the other's step. A
 * process that has lost a race shows a <em>heartbeat</em> in the store while it tries again. One
 * that has lost twice waits until no heartbeat has come for a while. So it outwaits a step of any
 * length, and soon replaces a rival that has died. Safety rests on none of this. For one thread.
 */
final class SinkContention {
  private static final Logger LOG = LoggerFactory.getLogger(SinkContention.class);
  private static final Duration BETWEEN_HEARTBEATS = Duration.ofSeconds(3);
  private static final Duration SILENCE = Duration.ofSeconds(15);

  private final ConnectorRegistry registry;
  private final ConnectorSpec spec;
  private int lostRaces;
  private Long lastHeartbeat;
  private long heardNanos;

  SinkContention(ConnectorRegistry registry, ConnectorSpec spec) {
    this.registry = registry;
    this.spec = spec;
  }

  void noteLostRace() {
    lostRaces++;
    heardNanos = System.nanoTime();
  }

  /** Does nothing while a rival seems to be at work. */
  void tryUnlessTaken(Runnable work) {
    if (lostRaces == 0) {
      work.run();
    } else if (lostRaces == 1 || isSilent()) {
      withHeartbeats(work);
      lostRaces = 0;
    }
  }

  private boolean isSilent() {
    Long heartbeat = registry.heartbeatOf(spec);
    if (!Objects.equals(heartbeat, lastHeartbeat)) {
      lastHeartbeat = heartbeat;
      heardNanos = System.nanoTime();
    }
    return System.nanoTime() - heardNanos > SILENCE.toNanos();
  }

  private void withHeartbeats(Runnable work) {
    var isOver = new AtomicBoolean();
    var alarm = new Alarm();
    Daemons.start(
        "heartbeat-" + spec.name(),
        () -> {
          for (alarm.await(BETWEEN_HEARTBEATS); !isOver.get(); alarm.await(BETWEEN_HEARTBEATS)) {
            try {
              registry.beat(spec);
            } catch (RuntimeException e) {
              LOG.debug("The heartbeat of the sink '{}' cannot be saved.", spec.name(), e);
            }
          }
        });
    try {
      work.run();
    } finally {
      isOver.set(true);
      alarm.ring();
    }
  }
}
