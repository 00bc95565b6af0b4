package dev.deltaforge.engine.watch;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/**
 * Says that this process should give way to a new one. Java can neither stop a thread nor undo what
 * a full heap has done to other threads, so the end of the process is the only cure for both.
 * Thread-safe.
 */
public final class Retirement {
  /** The exit code of a process that has run out of memory. The JVM uses it for that too. */
  public static final int OUT_OF_MEMORY = 3;

  private static final AtomicBoolean IS_POSSIBLE = new AtomicBoolean();
  private static final CompletableFuture<String> REASON = new CompletableFuture<>();

  private Retirement() {}

  /**
   * Declares that something starts this process again, and that no reader depends on it. From now
   * on it ends at once if its collector thrashes, or if any thread dies for lack of memory.
   *
   * @return the reason, once the process is to end as soon as its work allows
   */
  public static CompletionStage<String> enable() {
    if (IS_POSSIBLE.compareAndSet(false, true)) {
      Runtime runtime = Runtime.getRuntime();
      Runnable halt = () -> runtime.halt(OUT_OF_MEMORY);
      // To halt loads a class, for which a full heap has no room. This loads it too.
      runtime.removeShutdownHook(Thread.currentThread());
      GcThrashingDetector.start(halt);

      Thread.UncaughtExceptionHandler before = Thread.getDefaultUncaughtExceptionHandler();
      Thread.setDefaultUncaughtExceptionHandler(
          (thread, thrown) -> {
            if (Heap.ranOut(thrown)) {
              halt.run();
            } else if (before != null) {
              before.uncaughtException(thread, thrown);
            } else {
              LoggerFactory.getLogger(Retirement.class)
                  .warn("The thread {} has failed.", thread.getName(), thrown);
            }
          });
    }
    return REASON.minimalCompletionStage();
  }

  /** Returns whether this process can be ended, and so may run any of a job's code. */
  public static boolean isPossible() {
    return IS_POSSIBLE.get();
  }

  /** Asks for it. The first reason counts. */
  static void request(String reason) {
    REASON.complete(reason);
  }
}
