package dev.deltaforge.engine.task;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.Storage;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Cancels what other processes do on a store, through empty files at its top. The request is {@code
 * cancel-MILLIS}. An operation that began before that time sees it within a second, and answers
 * with {@code cancel-MILLIS.NAME.ID.seen}. When it has ended it adds {@code .stopped}, or {@code
 * .finished} if it was too late. Whoever asked removes all of these.
 */
public final class CancelRequests {
  private static final String PREFIX = "cancel-";
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration TIME_TO_ANSWER = PERIOD.multipliedBy(3);

  /** Each poll has a thread of its own, since a storage that hangs would hold up all the others. */
  private static final Executor LATER =
      CompletableFuture.delayedExecutor(
          PERIOD.toMillis(),
          TimeUnit.MILLISECONDS,
          poll -> Daemons.startWhenPossible("deltaforge-cancel-requests", poll));

  private CancelRequests() {}

  /**
   * Asks every run and verification on the store to stop, and returns the names of those that did.
   */
  public static List<String> cancelAll(Storage storage) {
    String request = PREFIX + System.currentTimeMillis();
    storage.putIfAbsent(request, new byte[0]);
    try {
      long start = System.nanoTime();
      while (true) {
        LockSupport.parkNanos(PERIOD.toNanos() / 5);
        Duration waited = Duration.ofNanos(System.nanoTime() - start);
        List<String> answers = filesOf(storage, request + ".");
        List<String> running = answers.stream().filter(a -> isRunning(a, answers)).toList();
        if (running.isEmpty() && waited.compareTo(TIME_TO_ANSWER) > 0) {
          return answers.stream()
              .filter(answer -> answer.endsWith(".stopped"))
              .map(CancelRequests::nameIn)
              .sorted()
              .toList();
        } else if (waited.toSeconds() > Cancellations.TIMEOUT_SECONDS) {
          throw Cancellations.stillRunning(nameIn(running.get(0)));
        }
      }
    } finally {
      storage.delete(filesOf(storage, request));
    }
  }

  static Listener listen(Storage storage, String name, Runnable cancel) {
    Listener listener = new Listener(storage, name, cancel);
    listener.poll();
    return listener;
  }

  private static boolean isRunning(String answer, List<String> answers) {
    return answer.endsWith(".seen")
        && !answers.contains(answer + ".stopped")
        && !answers.contains(answer + ".finished");
  }

  private static String nameIn(String answer) {
    return answer.split("\\.", -1)[1];
  }

  private static List<String> filesOf(Storage storage, String prefix) {
    return storage.list("").stream().filter(name -> name.startsWith(prefix)).toList();
  }

  /** Looks for a request on behalf of one operation. */
  static final class Listener {
    private final Storage storage;
    private final String name;
    private final Runnable cancel;

    /** The requests that were there when it began; or null, until the storage has answered. */
    private volatile List<String> earlier;

    private volatile boolean ended;
    private String answer;

    private Listener(Storage storage, String name, Runnable cancel) {
      this.storage = storage;
      this.name = name;
      this.cancel = cancel;
    }

    synchronized void ended(boolean stopped) {
      ended = true;
      if (answer != null) {
        write(answer + (stopped ? ".stopped" : ".finished"));
      }
    }

    private void poll() {
      if (ended) {
        return;
      }
      try {
        List<String> requests = filesOf(storage, PREFIX);
        earlier = earlier == null ? requests : earlier;
        requests.stream().filter(this::applies).findAny().ifPresent(this::obey);
      } catch (RuntimeException ignored) {
        // The operation itself reports a storage that stays unavailable. If the first poll threw,
        // nobody would get this listener, and so end it.
      } finally {
        LATER.execute(this::poll);
      }
    }

    /** A request that a crash has left behind does not cancel what begins later. */
    private boolean applies(String file) {
      return file.matches(PREFIX + "\\d{1,18}") && !earlier.contains(file);
    }

    private synchronized void obey(String request) {
      if (!ended && answer == null) {
        cancel.run();
        answer = "%s.%s.%s.seen".formatted(request, name, UUID.randomUUID());
        write(answer);
      }
    }

    private void write(String file) {
      try {
        storage.putIfAbsent(file, new byte[0]);
      } catch (DeltaForgeException ignored) {
        // Without its answer, the operation is cancelled all the same.
      }
    }
  }
}
