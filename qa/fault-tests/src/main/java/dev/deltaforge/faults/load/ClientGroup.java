package dev.deltaforge.faults.load;

import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.faults.load.Calls.Unanswered;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Clients that each repeat a step until all are stopped. A client's own crash is never lost. */
final class ClientGroup {
  private static final long RETRY_MILLIS = 50;

  private final List<CompletableFuture<Void>> clients = new ArrayList<>();
  private volatile boolean stopped;

  void start(long pauseMillis, Runnable step) {
    Runnable work =
        () -> {
          while (!stopped) {
            Clock.pause(succeeds(step) ? pauseMillis : RETRY_MILLIS);
          }
        };
    once(work);
  }

  void once(Runnable step) {
    clients.add(
        CompletableFuture.runAsync(
            () -> succeeds(step), task -> new Thread(task, "client").start()));
  }

  /** Returns once every client has finished its step. */
  void stop() {
    stopped = true;
    CompletableFuture.allOf(clients.toArray(CompletableFuture[]::new)).join();
  }

  static boolean succeeds(Runnable step) {
    try {
      step.run();
      return true;
    } catch (Unanswered recorded) {
      return false;
    }
  }
}
