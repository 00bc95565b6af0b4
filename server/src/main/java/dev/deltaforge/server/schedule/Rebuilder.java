package dev.deltaforge.server.schedule;

import dev.deltaforge.store.io.Watch;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a new deployment on a thread of its own while runs go on. It looks for one every second,
 * unless the storage tells it of changes. After a failure that did not end the deployment it waits,
 * each time twice as long.
 */
final class Rebuilder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuilder.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration LONGEST_BACK_OFF = Duration.ofSeconds(30);

  private final Work work;
  private final Announcer announcer;
  private final Runnable switched;
  private final Bell changes = new Bell();
  private final CountDownLatch closed = new CountDownLatch(1);
  private Duration pause = PERIOD;

  /** {@code switched} is called whenever a new job has published its first version. */
  Rebuilder(Work work, Announcer announcer, Runnable switched) {
    this.work = work;
    this.announcer = announcer;
    this.switched = switched;
    Threads.named("rebuild").newThread(this::keepLooking).start();
  }

  @Override
  public void close() {
    closed.countDown();
    changes.ring();
  }

  private void keepLooking() {
    try (Watch watch = work.watchDeployment(changes::ring)) {
      for (long wait = pause.toMillis(); !closed.await(wait, TimeUnit.MILLISECONDS); ) {
        long heard = changes.rings();
        // A build writes to the log that is watched, so news must not cut its pauses short.
        boolean sleeps = !look() && watch.isLive() && closed.getCount() > 0;
        if (sleeps) {
          changes.await(heard, Timetable.LONGEST_SLEEP);
        }
        wait = sleeps ? 0 : pause.toMillis();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns whether there was something to build, or may have been. */
  private boolean look() {
    try {
      boolean waits = work.seemsToBuild();
      if (waits) {
        build();
      }
      pause = PERIOD;
      return waits;
    } catch (Throwable e) {
      if (closed.getCount() > 0) {
        LOG.warn("The new job could not be built: {}", e.toString());
      }
      pause = Collections.min(List.of(pause.multipliedBy(2), LONGEST_BACK_OFF));
      return true;
    }
  }

  private void build() {
    try {
      if (work.rebuild(announcer::building)) {
        switched.run();
      }
    } finally {
      announcer.building(null);
    }
  }
}
