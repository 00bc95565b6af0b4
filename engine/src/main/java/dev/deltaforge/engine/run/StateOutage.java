package dev.deltaforge.engine.run;

import dev.deltaforge.engine.cost.CostModel;
import dev.deltaforge.engine.task.Cancellations;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.State;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of saved state whose holders are all away. It is waited for, in proportion to what a full
 * run would cost, and that run is abandoned if the file returns.
 */
public record StateOutage(Storage storage, Runner runner, String file) {
  private static final Logger LOG = LoggerFactory.getLogger(StateOutage.class);

  /** What a core gets through in a full run of web pages. */
  private static final long BYTES_A_CORE_SECOND = 4 << 20;

  /** So the wait adds at most a tenth to a rebuild that turns out to be needed. */
  private static final int REBUILD_TO_WAIT = 10;

  private static final long POLL_MILLIS = 500;

  /** Returns whether the file came back in time. */
  public boolean awaitEnd(State state) {
    if (storage.isInReach(file)) {
      return true;
    }
    Duration patience =
        patience(CostModel.inputBytesIn(state), runner.cores(), storage.usualOutage());
    long deadline = System.nanoTime() + patience.toNanos();
    LOG.warn(
        "{} is out of reach. It is rebuilt unless it returns in {} s.", file, patience.toSeconds());
    while (!storage.isInReach(file)) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      } else if (Cancellations.isCancelledOnThisThread() || !pause()) {
        throw new DeltaForgeException(ErrorCode.CANCELLED, "The wait for " + file + " was ended.");
      }
    }
    return true;
  }

  /** Returns the result of a full run, or nothing if the file's return has stopped it. */
  public <T> Optional<T> rebuildUnlessItEnds(Function<Runner, T> fullRun) {
    Cancellations cancellations = new Cancellations();
    AtomicBoolean isBack = new AtomicBoolean();
    Thread watcher =
        new Thread(
            () -> {
              while (!isBack.get() && pause()) {
                isBack.set(storage.isInReach(file));
              }
              cancellations.requestAll();
            },
            "deltaforge-state-outage");
    watcher.setDaemon(true);
    try {
      return Optional.of(
          cancellations.during(
              "full run",
              () -> {
                watcher.start();
                return fullRun.apply(cancellations.cancellable(runner));
              }));
    } catch (DeltaForgeException e) {
      if (!isBack.get() || Cancellations.isCancelledOnThisThread()) {
        throw e;
      }
      LOG.warn("{} is back, so the full run is abandoned.", file);
      return Optional.empty();
    } finally {
      watcher.interrupt();
    }
  }

  private static Duration patience(long inputBytes, int cores, Duration usualOutage) {
    long share = inputBytes / BYTES_A_CORE_SECOND / Math.max(1, cores) / REBUILD_TO_WAIT;
    return usualOutage.plusSeconds(share);
  }

  private static boolean pause() {
    try {
      Thread.sleep(POLL_MILLIS);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
