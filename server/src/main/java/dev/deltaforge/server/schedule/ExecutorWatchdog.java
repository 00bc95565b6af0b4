package dev.deltaforge.server.schedule;

import dev.deltaforge.engine.task.ExecutorWait;
import dev.deltaforge.errors.DeltaForgeException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a leader resign when no master answers, or the cluster has workers and yet no executor comes,
 * since they may reach another server. They may also just be slow to start. So a server does this
 * once in ten minutes, and otherwise waits in full. One serves all terms of a server. Thread-safe.
 */
public final class ExecutorWatchdog {
  private static final Logger LOG = LoggerFactory.getLogger(ExecutorWatchdog.class);

  /** Leaves the next leader time to publish within a minute. */
  static final Duration PATIENCE = Duration.ofSeconds(35);

  static final Duration BETWEEN_RESIGNATIONS = Duration.ofMinutes(10);

  private final BooleanSupplier hasRivals;
  private final LongSupplier nanos;
  private long notBeforeNanos;

  public ExecutorWatchdog(BooleanSupplier hasRivals, LongSupplier nanos) {
    this.hasRivals = hasRivals;
    this.nanos = nanos;
    notBeforeNanos = nanos.getAsLong();
  }

  /** Returns the wait of one term. It ends with {@code end}, and may complete that. */
  public ExecutorWait during(CompletableFuture<Void> end) {
    return inVain -> {
      if (!end.isDone() && inVain.compareTo(PATIENCE) > 0 && mayResign()) {
        LOG.warn("No executor reaches this server, so it lets another lead.");
        end.complete(null);
      }
      return !end.isDone();
    };
  }

  private synchronized boolean mayResign() {
    if (nanos.getAsLong() - notBeforeNanos < 0) {
      return false;
    }
    boolean resigns = false;
    try {
      resigns = hasRivals.getAsBoolean();
    } catch (DeltaForgeException e) {
      LOG.debug("The other servers cannot be listed.", e);
    }
    Duration pause = resigns ? BETWEEN_RESIGNATIONS : Duration.ofSeconds(1);
    notBeforeNanos = nanos.getAsLong() + pause.toNanos();
    return resigns;
  }
}
