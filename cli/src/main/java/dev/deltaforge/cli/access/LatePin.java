package dev.deltaforge.cli.access;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.Folders;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pins a version for a long read once another process is seen to use the store. So a store at rest,
 * such as a backup, is only read.
 */
final class LatePin {
  private static final Logger LOG = LoggerFactory.getLogger(LatePin.class);
  private static final long POLL_MILLIS = 100;
  private static final long EXIT_WAIT_MILLIS = 20_000;

  private LatePin() {}

  static <T> T during(Store store, long version, Supplier<T> read) {
    Object start = signsOfUse(store);
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    Thread watcher = Daemons.start("late-pin", () -> pinOnceUsed(store, version, start, ended));
    // A signal must end the pin too, but a storage that hangs must not keep the process alive.
    Thread hook = new Thread(() -> end(ended, watcher, EXIT_WAIT_MILLIS), "late-pin-end");
    Runtime.getRuntime().addShutdownHook(hook);
    try {
      return read.get();
    } finally {
      end(ended, watcher, Long.MAX_VALUE);
      try {
        Runtime.getRuntime().removeShutdownHook(hook);
      } catch (IllegalStateException exiting) {
        // The hook has nothing left to do.
      }
    }
  }

  private static void end(CompletableFuture<Boolean> ended, Thread watcher, long waitMillis) {
    ended.complete(true);
    try {
      watcher.join(waitMillis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void pinOnceUsed(
      Store store, long version, Object start, CompletableFuture<Boolean> ended) {
    try {
      while (!ended.copy().completeOnTimeout(false, POLL_MILLIS, TimeUnit.MILLISECONDS).join()) {
        if (!signsOfUse(store).equals(start)) {
          store.kept().whilePinned(version, ended::join);
        }
      }
    } catch (DeltaForgeException e) {
      LOG.warn("Reading version {} without a pin. {}", version, e.getMessage());
    }
  }

  /** A run makes and fills its draft well before it publishes and cleans up. */
  private static Object signsOfUse(Store store) {
    long head = store.peekHead();
    List<Set<String>> drafts =
        store.storage().list(Folders.STATE).stream()
            .filter(name -> Folders.numberIn(name) > head)
            .sorted()
            .map(name -> Set.copyOf(store.storage().list(Folders.STATE + "/" + name)))
            .toList();
    return List.of(head, store.peekAccepted(), drafts);
  }
}
