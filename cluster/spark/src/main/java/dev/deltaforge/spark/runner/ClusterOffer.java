package dev.deltaforge.spark.runner;

import dev.deltaforge.engine.task.ExecutorWait;
import dev.deltaforge.spark.placement.ExecutorRegistry;
import dev.deltaforge.spark.spi.ClusterManager;
import java.time.Duration;

/** What the cluster manager has said so far of the workers that will come. Thread-safe. */
final class ClusterOffer implements ClusterManager.Listener {
  private final ExecutorRegistry registry;
  private final ExecutorWait owner;
  private volatile int cores = Integer.MAX_VALUE;

  ClusterOffer(ExecutorRegistry registry, ExecutorWait owner) {
    this.owner = owner;
    this.registry = registry;
  }

  /** Returns the cores of all live workers, or more until the manager has told. */
  int cores() {
    return cores;
  }

  /** Returns whether the manager has told of a live worker. */
  boolean hasWorkers() {
    int told = cores;
    return told > 0 && told < Integer.MAX_VALUE;
  }

  @Override
  public boolean leads() {
    return owner.goesOn(Duration.ZERO);
  }

  @Override
  public boolean hasNoSuccessor() {
    return owner.hasNoSuccessor();
  }

  @Override
  public boolean hasExecutors() {
    return registry.cores() > 0;
  }

  @Override
  public boolean isCutOff() {
    return registry.isCutOff();
  }

  @Override
  public void clusterHas(int cores) {
    this.cores = cores;
  }
}
