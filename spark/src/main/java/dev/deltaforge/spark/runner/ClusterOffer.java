package dev.deltaforge.spark.runner;

import dev.deltaforge.spark.placement.Roster;
import dev.deltaforge.spark.spi.ClusterManager;
import java.util.Map;

/** What the cluster manager has said so far of the workers that will come. Thread-safe. */
final class ClusterOffer implements ClusterManager.Listener {
  private final Roster roster;
  private volatile int cores = Integer.MAX_VALUE;
  private volatile boolean namesWorkers;

  ClusterOffer(Roster roster) {
    this.roster = roster;
  }

  /** Returns the cores of all live workers, or more until the manager has told. */
  int cores() {
    return cores;
  }

  /** Returns whether the roster knows which workers will come, and so which are the homes. */
  boolean namesWorkers() {
    return namesWorkers;
  }

  @Override
  public boolean hasExecutors() {
    return roster.cores() > 0;
  }

  @Override
  public void clusterHas(int cores) {
    this.cores = cores;
  }

  @Override
  public void expect(Map<String, Integer> coresByHost) {
    // Of a shared cluster's workers we keep only the first few that come.
    if (!roster.isShared()) {
      roster.expect(coresByHost);
      namesWorkers = !coresByHost.isEmpty();
    }
  }
}
