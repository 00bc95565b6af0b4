package dev.deltaforge.server.schedule;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.server.election.Activity.Failure;
import dev.deltaforge.server.election.LeaderRequest;
import dev.deltaforge.store.io.Watch;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** What a leader does with the store and the cluster. Thread-safe. */
public interface LeaderWork extends AutoCloseable {
  /** Takes the cluster. Returns when the latest version was published, if there is one. */
  Optional<Instant> connect();

  /** Returns how many batches seem to be waiting. Cheap enough to ask many times a second. */
  long seemsPending();

  /** Returns the input version from which {@link #seemsPending} counts. */
  long seemsPublished();

  /** Calls {@code listener} when any process may have accepted a batch, while it is live. */
  Watch watchBatches(Runnable listener);

  /**
   * Returns the id of an approved hold whose batches were pending when this process last saw the
   * holds change. It costs no read otherwise.
   */
  Optional<String> approval();

  /** Returns whether a deployment seems to wait for its build. Cheap. */
  boolean seemsToBuild();

  /** Calls {@code listener} when any process may have deployed a job, while it is live. */
  Watch watchDeployment(Runnable listener);

  /** Executes a request, and tells {@code progress} how a run or a verification gets on. */
  JsonNode execute(LeaderRequest request, Progress progress);

  /**
   * Builds a newly deployed job beside the runs, if there is one, and returns whether that
   * published a version.
   */
  boolean buildDeployment(Progress progress);

  /** Returns the longest that a batch waited for the last version published here. */
  Optional<Duration> lastFreshness();

  /** Returns the failure that an earlier leader has noted, unless a version has followed it. */
  default Optional<Failure> unresolvedFailure() {
    return Optional.empty();
  }

  /** Notes in the store that a run published nothing. */
  void noteFailure(Failure failure);

  /** Checks the tables of the versions before this one, and repairs them, beside the runs. */
  void mendBefore(long version);

  /** Compacts saved state, for the next run to commit. */
  void compact();

  /** Removes what no kept version needs. */
  void clean();

  /** Gives the cluster back, which ends whatever is running on it. */
  @Override
  void close();
}
