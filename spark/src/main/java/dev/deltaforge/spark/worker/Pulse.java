package dev.deltaforge.spark.worker;

import java.io.Serializable;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.util.ThreadUtils;
import org.slf4j.LoggerFactory;

/** An executor's sign of life, which is far lighter than Spark's heartbeat. */
final class Pulse implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** What the driver hears. */
  record Beat(String executor) implements Serializable {}

  private final PluginContext driver;
  private final ScheduledExecutorService beats =
      ThreadUtils.newDaemonSingleThreadScheduledExecutor("pulse");

  Pulse(PluginContext driver) {
    this.driver = driver;
    var unused =
        beats.scheduleWithFixedDelay(this::beat, 0, PERIOD.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    beats.shutdownNow();
  }

  private void beat() {
    try {
      driver.send(new Beat(driver.executorID()));
    } catch (Exception e) {
      LoggerFactory.getLogger(Pulse.class).debug("The driver did not hear a beat", e);
    }
  }
}
