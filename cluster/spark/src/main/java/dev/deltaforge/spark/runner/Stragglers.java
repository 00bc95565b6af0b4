package dev.deltaforge.spark.runner;

import dev.deltaforge.protocol.Machines.Slow;
import dev.deltaforge.protocol.Machines.Straggler;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Finds the machines on which attempts take much longer than the median of their stage. An attempt
 * counts while it still runs, and also if it fails or is killed, since a frozen machine finishes
 * none. Only the stages under way keep their attempts. Not thread-safe.
 */
final class Stragglers {
  /** An attempt is slow if it exceeds the median both by this factor and by this time. */
  private static final double FACTOR = 1.5;

  private static final long LEAST_DELAY_MILLIS = 1000;

  private static final class AttemptTime {
    final String host;
    final long startMillis;
    long endMillis = Long.MAX_VALUE;
    boolean succeeded;

    AttemptTime(String host, long startMillis) {
      this.host = host;
      this.startMillis = startMillis;
    }

    long millisAt(long nowMillis) {
      return Math.min(endMillis, nowMillis) - startMillis;
    }
  }

  private record OpenStage(String name, Map<Long, AttemptTime> attempts) {}

  private final Map<Integer, OpenStage> open = new HashMap<>();
  private final Map<String, Integer> attemptsByHost = new HashMap<>();

  /** The slow attempts of the stages that have ended. */
  private final Map<String, Slow> settled = new HashMap<>();

  private int running;

  void started(int stage, String name, long attempt, String host, long atMillis) {
    open.computeIfAbsent(stage, first -> new OpenStage(name, new HashMap<>()))
        .attempts()
        .put(attempt, new AttemptTime(host, atMillis));
    attemptsByHost.merge(host, 1, Integer::sum);
    running++;
  }

  /** Ignores an attempt that has ended before, or whose stage has. */
  void ended(int stage, long attempt, boolean succeeded, long atMillis) {
    AttemptTime known = open.containsKey(stage) ? open.get(stage).attempts().get(attempt) : null;
    if (known != null && known.endMillis == Long.MAX_VALUE) {
      known.endMillis = atMillis;
      known.succeeded = succeeded;
      running--;
    }
  }

  /** Ends every stage. An attempt that still runs holds nothing up from now on. */
  void settle(long atMillis) {
    open.values().forEach(stage -> addSlowAttempts(stage, atMillis, settled));
    open.clear();
    running = 0;
  }

  int running() {
    return running;
  }

  /** Returns every machine that has had a slow attempt, in no order. */
  List<Slow> slowAt(long nowMillis) {
    Map<String, Slow> all = new HashMap<>(settled);
    open.values().forEach(stage -> addSlowAttempts(stage, nowMillis, all));
    return all.values().stream()
        .map(
            slow ->
                new Slow(
                    slow.host(),
                    attemptsByHost.get(slow.host()),
                    slow.slowAttempts(),
                    slow.delayS(),
                    slow.worst()))
        .toList();
  }

  private static void addSlowAttempts(OpenStage stage, long nowMillis, Map<String, Slow> byHost) {
    OptionalLong typical = typicalMillis(stage.attempts().values(), nowMillis);
    if (typical.isEmpty()) {
      return;
    }
    long median = typical.getAsLong();
    for (AttemptTime attempt : stage.attempts().values()) {
      long took = attempt.millisAt(nowMillis);
      if (took > FACTOR * median && took - median >= LEAST_DELAY_MILLIS) {
        var straggler = new Straggler(stage.name(), took / 1e3, median / 1e3);
        var slow = new Slow(attempt.host, 1, 1, (took - median) / 1e3, straggler);
        byHost.merge(attempt.host, slow, Slow::plus);
      }
    }
  }

  /**
   * Estimates the stage's median. The first attempts to succeed are the quickest, so those that
   * have run for longer without an end count too. Those that have only just begun say nothing yet.
   */
  private static OptionalLong typicalMillis(Collection<AttemptTime> attempts, long nowMillis) {
    long[] succeeded =
        attempts.stream()
            .filter(it -> it.succeeded)
            .mapToLong(it -> it.millisAt(nowMillis))
            .toArray();
    if (succeeded.length == 0) {
      return OptionalLong.empty();
    }
    long early = median(LongStream.of(succeeded));
    LongStream longer =
        attempts.stream()
            .filter(it -> it.endMillis == Long.MAX_VALUE)
            .mapToLong(it -> it.millisAt(nowMillis))
            .filter(millis -> millis > early);
    return OptionalLong.of(median(LongStream.concat(LongStream.of(succeeded), longer)));
  }

  private static long median(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted[(sorted.length - 1) / 2];
  }
}
