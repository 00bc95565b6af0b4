package dev.deltaforge.server.schedule;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunStatus;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.Watch;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a new deployment on a thread of its own while runs go on. It looks for one every second,
 * unless the storage tells it of changes. After a failure that did not end the deployment it waits,
 * each time twice as long.
 */
final class DeploymentPoller implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DeploymentPoller.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration LONGEST_BACK_OFF = Duration.ofSeconds(30);

  private final LeaderWork work;
  private final ActivityReporter reporter;
  private final Runnable onLook;
  private final Runnable onCutover;
  private final Signal changes = new Signal();
  private final CountDownLatch closed = new CountDownLatch(1);
  private Duration pause = PERIOD;

  /**
   * {@code onLook} is called after each look at the deployments, and {@code onCutover} whenever a
   * new job has published its first version.
   */
  DeploymentPoller(
      LeaderWork work, ActivityReporter reporter, Runnable onLook, Runnable onCutover) {
    this.onLook = onLook;
    this.work = work;
    this.reporter = reporter;
    this.onCutover = onCutover;
    Daemons.startWhenPossible("deployment-poller", this::keepPolling);
  }

  @Override
  public void close() {
    closed.countDown();
    changes.raise();
  }

  /** A job that fills the heap may make any allocation fail, even that of a wait. */
  private void keepPolling() {
    while (closed.getCount() > 0 && !Thread.currentThread().isInterrupted()) {
      try {
        pollUntilClosed();
      } catch (OutOfMemoryError e) {
        LockSupport.parkNanos(PERIOD.toNanos());
      }
    }
  }

  private void pollUntilClosed() {
    try (Watch watch = work.watchDeployment(changes::raise)) {
      for (long wait = pause.toMillis(); !closed.await(wait, TimeUnit.MILLISECONDS); ) {
        long seen = changes.count();
        // A build writes to the log that is watched, so a change there must not cut its pauses
        // short.
        boolean sleeps = !poll() && watch.isLive() && closed.getCount() > 0;
        if (sleeps) {
          changes.await(seen, RunTrigger.LONGEST_SLEEP);
        }
        wait = sleeps ? 0 : pause.toMillis();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns whether there was something to build, or may have been. */
  private boolean poll() {
    try {
      boolean waits = work.seemsToBuild();
      onLook.run();
      if (waits) {
        build();
      }
      pause = PERIOD;
      return waits;
    } catch (Throwable e) {
      if (closed.getCount() > 0) {
        LOG.warn("The new job could not be built: " + e, ofTheJob(e));
      }
      pause =
          mayStillWait()
              ? Collections.min(List.of(pause.multipliedBy(2), LONGEST_BACK_OFF))
              : PERIOD;
      return true;
    }
  }

  /** The fix for a job that has failed for good must not wait. */
  private boolean mayStillWait() {
    try {
      return work.seemsToBuild();
    } catch (RuntimeException | Error e) {
      return true;
    }
  }

  /** Returns the failure if its stack trace tells the job's author something, and else null. */
  private static Throwable ofTheJob(Throwable failure) {
    return failure instanceof DeltaForgeException known && known.code() == ErrorCode.USER_CODE
        ? failure
        : null;
  }

  private void build() {
    try {
      Progress progress =
          new Progress() {
            @Override
            public void update(RunStatus status) {
              reporter.building(status);
            }

            @Override
            public void paused() {
              reporter.building(null);
            }
          };
      if (work.buildDeployment(progress)) {
        onCutover.run();
      }
    } finally {
      reporter.building(null);
    }
  }
}
