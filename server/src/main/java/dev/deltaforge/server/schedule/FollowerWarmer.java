package dev.deltaforge.server.schedule;

import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.server.election.Election;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Daemons;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a follower read what its first run would: the logs, the newest state and the job. Otherwise a
 * new leader spends longer on those than on the election. It only fills this process's caches.
 */
public final class FollowerWarmer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FollowerWarmer.class);
  private static final Duration BETWEEN_READS = Duration.ofSeconds(3);
  private static final Duration WITHOUT_NEWS = Duration.ofMinutes(1);

  private final Store store;
  private final Election election;
  private final Signal news;
  private volatile boolean isClosed;
  private long knownVersion = -1;

  /** Starts at once. {@code news} is raised when another server has some. */
  public FollowerWarmer(Store store, Election election, Signal news) {
    this.store = store;
    this.election = election;
    this.news = news;
    Daemons.start("follower", this::follow);
  }

  @Override
  public void close() {
    isClosed = true;
    news.raise();
  }

  private void follow() {
    try {
      for (long seen = news.count(); !isClosed; seen = news.count()) {
        if (!election.leads() && election.members().size() > 1) {
          catchUp();
        }
        Thread.sleep(BETWEEN_READS.toMillis());
        news.await(seen, WITHOUT_NEWS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void catchUp() {
    try {
      var unusedAccepted = store.peekAccepted();
      long version = store.peekHead();
      if (version != knownVersion) {
        knownVersion = version;
        var unusedRetention = store.retention();
        var unusedState = store.state(version);
        var unusedPlan = Jobs.live(store).map(job -> Plan.of(job.graph()));
      }
    } catch (RuntimeException | LinkageError e) {
      LOG.debug("A run would meet this too, and report it.", e);
    }
  }
}
