package dev.deltaforge.hdfs;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;

/**
 * Remembers the DataNodes that were overtaken, so that reads and writes keep away from them. The
 * NameNode cannot: a machine with a stalling disk or a thin link still sends its heartbeats.
 *
 * <p>A slow write does not say which DataNode of its pipeline was at fault, so each gets a strike,
 * and is avoided for a few seconds. The sound ones then work their strikes off, while the slow one
 * earns more, and is avoided for longer each time. Thread-safe.
 */
final class SlowDataNodes {
  private static final Duration FIRST_SUSPICION = Duration.ofSeconds(4);
  private static final int LONGER_BY_STRIKE = 4;
  private static final int MOST_STRIKES = 3;
  private static final Duration MEMORY = Duration.ofMinutes(1);

  private record Suspicion(int strikes, long untilNanos) {}

  private final LongSupplier nanoTime;
  private final Map<DatanodeInfo, Suspicion> suspects = new HashMap<>();

  SlowDataNodes(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Returns false if it is avoided already, since many calls meet one stall. */
  synchronized boolean strike(DatanodeInfo node) {
    if (avoided().containsKey(node)) {
      return false;
    }
    Suspicion last = suspects.get(node);
    int strikes = Math.min(MOST_STRIKES, last == null ? 1 : last.strikes + 1);
    long nanos = FIRST_SUSPICION.toNanos() * (long) Math.pow(LONGER_BY_STRIKE, strikes - 1);
    suspects.put(node, new Suspicion(strikes, nanoTime.getAsLong() + nanos));
    return true;
  }

  /** One good write takes off only one strike, since a slow machine has good moments. */
  synchronized void noteSound(Collection<DatanodeInfo> pipeline) {
    for (DatanodeInfo node : pipeline) {
      suspects.computeIfPresent(
          node, (any, it) -> it.strikes == 1 ? null : new Suspicion(it.strikes - 1, it.untilNanos));
    }
  }

  /** Returns the DataNodes to keep away from now, with their strikes. */
  synchronized Map<DatanodeInfo, Integer> avoided() {
    long now = nanoTime.getAsLong();
    suspects.values().removeIf(it -> now - it.untilNanos > MEMORY.toNanos());
    Map<DatanodeInfo, Integer> avoided = new HashMap<>();
    suspects.forEach(
        (node, it) -> {
          if (it.untilNanos - now > 0) {
            avoided.put(node, it.strikes);
          }
        });
    return avoided;
  }
}
