package dev.deltaforge.store.io;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Has the calling thread fail to make another, as it does at the system's limit on threads. */
public final class NoThreads {
  private NoThreads() {}

  /** Makes a call whose first new thread fails. The call may throw that error, or handle it. */
  public static void forAMoment(Runnable call) {
    var fault =
        new InheritableThreadLocal<Boolean>() {
          boolean hasStruck;

          @Override
          protected Boolean childValue(Boolean parents) {
            if (hasStruck) {
              return parents;
            }
            hasStruck = true;
            throw new OutOfMemoryError("unable to create native thread");
          }
        };
    startTheJdksTimer();
    fault.set(true);
    try {
      call.run();
    } catch (OutOfMemoryError expected) {
      // What counts is how later calls fare.
    } finally {
      fault.remove();
    }
    if (!fault.hasStruck) {
      throw new AssertionError("The call made no thread.");
    }
  }

  private static void startTheJdksTimer() {
    new CompletableFuture<>().completeOnTimeout(null, 1, TimeUnit.MILLISECONDS).join();
  }
}
