package dev.deltaforge.spark.placement;

import dev.deltaforge.protocol.Machines.Excluded;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Remembers, for operators, when and why each machine last got no tasks. It decides nothing.
 * Thread-safe.
 */
public final class Exclusions {
  private static final Duration REMEMBERED = Duration.ofMinutes(5);

  private static final int LONGEST_CAUSE = 120;

  private record Term(String reason, Instant until) {}

  private final InstantSource clock;
  private final Map<String, String> hostsByExecutor = new HashMap<>();
  private final Map<String, Term> termsByHost = new HashMap<>();

  Exclusions(InstantSource clock) {
    this.clock = clock;
  }

  /** Returns the machines that were excluded at any time from {@code start} until now. */
  public synchronized List<Excluded> since(Instant start) {
    Instant now = clock.instant();
    List<Excluded> found = new ArrayList<>();
    termsByHost.forEach(
        (host, term) -> {
          if (term.until().isAfter(start)) {
            found.add(new Excluded(host, term.reason(), term.until().isAfter(now)));
          }
        });
    return found;
  }

  /** A new executor gets tasks, whatever became of the last one on its machine. */
  synchronized void added(String executor, String host) {
    hostsByExecutor.put(executor, host);
    Instant now = clock.instant();
    termsByHost.computeIfPresent(
        host, (same, term) -> term.until().isAfter(now) ? new Term(term.reason(), now) : term);
  }

  synchronized void excluded(String executor, String reason, Instant until) {
    termsByHost.put(hostsByExecutor.get(executor), new Term(reason, until));
  }

  /** An executor that was given back is no loss. */
  synchronized void forget(String executor) {
    hostsByExecutor.remove(executor);
  }

  /** A machine that stays away is listed for as long as its shards are kept for it. */
  synchronized void lost(String executor, String cause) {
    String host = hostsByExecutor.remove(executor);
    if (host != null) {
      // Spark's messages go on with advice.
      String sentence = cause.split("\\. |\\n", 2)[0];
      String reason =
          "lost its executor: " + sentence.substring(0, Math.min(LONGEST_CAUSE, sentence.length()));
      Duration absence = hostsByExecutor.containsValue(host) ? Duration.ZERO : REMEMBERED;
      termsByHost.put(host, new Term(reason, clock.instant().plus(absence)));
    }
  }
}
