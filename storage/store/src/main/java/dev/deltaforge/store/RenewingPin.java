package dev.deltaforge.store;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A pin that renews itself until it is closed. Its lease is short, since a holder that dies keeps
 * every later version too. A store that is full or read-only takes no pin, and can still be read:
 * at worst the version expires.
 */
final class RenewingPin implements AutoCloseable {
  static final Duration LEASE = Duration.ofMinutes(10);

  private static final Logger LOG = LoggerFactory.getLogger(RenewingPin.class);
  private static final long RENEWAL_MILLIS = LEASE.toMillis() / 4;

  private final Pin pin;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  RenewingPin(Pin pin) {
    this.pin = pin;
    renew();
    var unused =
        timer.scheduleWithFixedDelay(
            this::renew, RENEWAL_MILLIS, RENEWAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public synchronized void close() {
    timer.shutdown();
    pin.close();
  }

  /** A renewal that came after the close would bring the pin back for a whole lease. */
  private synchronized void renew() {
    if (timer.isShutdown()) {
      return;
    }
    try {
      pin.renew(LEASE);
    } catch (RuntimeException e) {
      LOG.warn("Reading version {} without a pin. {}", pin.version(), e.getMessage());
    }
  }
}
