package dev.deltaforge.server.election;

import dev.deltaforge.store.io.Daemons;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * A daemon thread that repeats one step, whatever fails. A job may even fill the heap for a while.
 */
public final class RepeatingThread {
  private static final Duration AFTER_A_FAILURE = Duration.ofMillis(200);

  public interface Step {
    void run() throws InterruptedException;
  }

  private RepeatingThread() {}

  public static Thread start(String name, BooleanSupplier goesOn, Step step) {
    return Daemons.start(name, () -> repeat(goesOn, step));
  }

  private static void repeat(BooleanSupplier goesOn, Step step) {
    while (goesOn.getAsBoolean()) {
      try {
        step.run();
      } catch (InterruptedException e) {
        return;
      } catch (RuntimeException | OutOfMemoryError e) {
        LockSupport.parkNanos(AFTER_A_FAILURE.toNanos());
      }
    }
  }
}
