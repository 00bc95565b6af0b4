package dev.deltaforge.server.election;

import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.ProgressDeadline;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this server's writes hang, which they may while its listings work. A refusal
 * counts as an answer, since a full disk is as full for any other server. Thread-safe.
 */
final class WriteProbe {
  /** Longer than a storage takes to give up one connection, and to try another. */
  private static final Duration LIMIT = Duration.ofSeconds(15);

  private static final Duration PERIOD = Duration.ofSeconds(5);

  private final Runnable write;
  private final AtomicBoolean isUnderWay = new AtomicBoolean();
  private final Stopwatch sinceAnswer = new Stopwatch();
  private volatile boolean isOverdue;

  WriteProbe(Runnable write) {
    this.write = write;
  }

  /** Begins a write on another thread, unless one is under way or has lately ended. */
  void renew() {
    if (!wasLatelyAnswered() && !isUnderWay.getAndSet(true)) {
      Daemons.startWhenPossible("write-probe", this::probe);
    }
  }

  boolean wasLatelyAnswered() {
    return sinceAnswer.isWithin(PERIOD);
  }

  boolean isOverdue() {
    return isOverdue;
  }

  private void probe() {
    try (var unused = ProgressDeadline.start(LIMIT, () -> 0, () -> isOverdue = true)) {
      write.run();
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(WriteProbe.class).debug("The store has refused a write.", e);
    } finally {
      isOverdue = false;
      sinceAnswer.restart();
      isUnderWay.set(false);
    }
  }
}
