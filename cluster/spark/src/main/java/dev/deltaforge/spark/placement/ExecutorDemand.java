package dev.deltaforge.spark.placement;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks a shared cluster for the executors that are needed, and gives the others back.
 *
 * <p>Say that 128 executors cache the state. Those are <em>kept</em>. A run of 667 shards makes
 * this ask for 667, and a minute after that run the 539 <em>borrowed</em> ones are ended. Nothing
 * depends on the cluster granting them: a run starts on those that are here. Thread-safe.
 */
public final class ExecutorDemand {
  private static final Logger LOG = LoggerFactory.getLogger(ExecutorDemand.class);
  private static final int UNKNOWN = -1;

  /** The cluster manager. Its calls may block, and may fail. */
  public interface Cluster {
    /** Asks for so many executors in all, and returns whether the request arrived. */
    boolean request(int executors);

    /** Ends these executors, and lowers the last request by as many. */
    void release(List<String> executors);
  }

  private final ExecutorRegistry registry;
  private final Cluster cluster;
  private final InstantSource clock;
  private final Duration idle;

  /** The most executors that any work has wanted since the borrowed ones were last given back. */
  private int wanted;

  private Instant lastWanted;

  // Only the thread that adjusts uses these.
  private int requested = UNKNOWN;
  private final List<String> surplus = new ArrayList<>();

  /** Borrowed executors are kept until they have been {@code idle} for so long. */
  public ExecutorDemand(
      ExecutorRegistry registry, Cluster cluster, InstantSource clock, Duration idle) {
    this.registry = registry;
    this.cluster = cluster;
    this.clock = clock;
    this.idle = idle;
    lastWanted = clock.instant();
  }

  /**
   * Notes that work could use so many executors in all, and returns whether that raises the demand.
   */
  public synchronized boolean want(int executors) {
    lastWanted = clock.instant();
    boolean isMore = executors > Math.max(wanted, registry.executorsToKeep());
    wanted = Math.max(wanted, executors);
    return isMore;
  }

  /** Brings the cluster in line with the demand. One thread calls this, again and again. */
  public void adjust() {
    int total;
    synchronized (this) {
      if (mayGiveBack()) {
        wanted = 0;
        surplus.addAll(registry.dismissBorrowed());
      }
      total = Math.max(wanted, registry.executorsToKeep());
    }
    if (!surplus.isEmpty()) {
      LOG.info("Giving back {} executors", surplus.size());
      requested = UNKNOWN;
      cluster.release(List.copyOf(surplus));
      surplus.clear();
    }
    if (total != requested && cluster.request(total)) {
      LOG.info("Asked for {} executors in all", total);
      requested = total;
    }
  }

  private boolean mayGiveBack() {
    Instant now = clock.instant();
    lastWanted = registry.workInProgress().isEmpty() ? lastWanted : now;
    return !now.isBefore(lastWanted.plus(idle)) && registry.workInProgress().isEmpty();
  }
}
