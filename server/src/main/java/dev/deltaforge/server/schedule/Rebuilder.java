package dev.deltaforge.server.schedule;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for a new deployment every second, and builds it on a thread of its own while runs go on.
 * After a failure that did not end the deployment it waits, each time twice as long.
 */
final class Rebuilder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuilder.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration LONGEST_BACK_OFF = Duration.ofSeconds(30);

  private final Work work;
  private final Announcer announcer;
  private final Runnable switched;
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(
          1, Threads.named("rebuild"), new ThreadPoolExecutor.DiscardPolicy());
  private Duration pause = PERIOD;

  /** {@code switched} is called whenever a new job has published its first version. */
  Rebuilder(Work work, Announcer announcer, Runnable switched) {
    this.work = work;
    this.announcer = announcer;
    this.switched = switched;
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    lookLater();
  }

  @Override
  public void close() {
    thread.shutdown();
  }

  private void look() {
    try {
      if (work.rebuild(announcer::building)) {
        switched.run();
      }
      pause = PERIOD;
    } catch (Throwable e) {
      if (!thread.isShutdown()) {
        LOG.warn("The new job could not be built: {}", e.toString());
      }
      pause = Collections.min(List.of(pause.multipliedBy(2), LONGEST_BACK_OFF));
    } finally {
      lookLater();
      announcer.building(null);
    }
  }

  private void lookLater() {
    var unused = thread.schedule(this::look, pause.toMillis(), TimeUnit.MILLISECONDS);
  }
}
