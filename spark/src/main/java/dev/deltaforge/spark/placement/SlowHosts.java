package dev.deltaforge.spark.placement;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The machines that were slow in the last full run. Each stage of a small run waits for its slowest
 * worker, so these are not preferred where there are others.
 *
 * <p>Only a full run rates them. Its tasks do not depend on caches, and afterwards a shard can move
 * at no cost, since every cache must be filled anew. Each worker keeps its own rating, so that the
 * next leader chooses the same workers. Thread-safe.
 */
public final class SlowHosts {
  private static final double SLOWER_THAN_MEDIAN = 1.1;

  /** The hosts that this driver has rated itself. */
  private final Set<String> rated = new HashSet<>();

  private final Set<String> saidSlow = new HashSet<>();
  private final Set<String> slow = new HashSet<>();
  private Set<String> snapshot = Set.of();

  /** Takes the time of each host's tasks, as a multiple of the usual time. */
  public synchronized void rate(Map<String, Double> paces) {
    double[] sorted = paces.values().stream().mapToDouble(pace -> pace).sorted().toArray();
    rated.addAll(paces.keySet());
    paces.forEach((host, pace) -> set(host, pace > SLOWER_THAN_MEDIAN * sorted[sorted.length / 2]));
  }

  /** Takes the rating that a worker remembers, and returns the one that it should. */
  synchronized boolean recall(String host, String executor, boolean wasSlow) {
    if (rated.contains(host)) {
      return slow.contains(host);
    }
    // Only news counts, or two workers of one host that disagree would move shards for ever.
    if (wasSlow ? saidSlow.add(executor) : saidSlow.remove(executor)) {
      set(host, wasSlow);
    }
    return wasSlow;
  }

  synchronized Set<String> current() {
    snapshot = snapshot == null ? Set.copyOf(slow) : snapshot;
    return snapshot;
  }

  private void set(String host, boolean isSlow) {
    if (isSlow ? slow.add(host) : slow.remove(host)) {
      snapshot = null;
    }
  }
}
