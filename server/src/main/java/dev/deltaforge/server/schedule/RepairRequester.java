package dev.deltaforge.server.schedule;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.server.election.Election;
import dev.deltaforge.server.election.LeaderRequest;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.Folders;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the leader recompute a damaged file that a reader met, since no run may ever read it.
 *
 * <p>One repair is asked for at a time. Damage that is met meanwhile is fixed by the same full run,
 * or will be met again.
 */
public final class RepairRequester implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RepairRequester.class);

  /** Readers must not keep the cluster busy with a repair that cannot succeed. */
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(30);

  private final Store store;
  private final Election election;
  private final ExecutorService thread =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Daemons.named("repair"),
          new DiscardPolicy());

  public RepairRequester(Store store, Election election) {
    this.store = store;
    this.election = election;
  }

  /** Does not wait. */
  public void onDamage(DamagedFileException damage) {
    if (Folders.isDerived(damage.path())) {
      thread.execute(() -> repair(damage));
    }
  }

  @Override
  public void close() {
    thread.shutdown();
  }

  private void repair(DamagedFileException damage) {
    try {
      // A repair would do nothing for an older version.
      if (store.atHead(head -> store.state(head.number())).files().contains(damage.path())) {
        LOG.warn("{} The leader is asked to repair it.", damage.getMessage());
        election.ask(new LeaderRequest.Repair(damage.path(), damage.mayReturn()));
      }
    } catch (RuntimeException e) {
      LOG.warn("{} is not repaired yet: {}", damage.path(), e.getMessage());
      LockSupport.parkNanos(PAUSE_AFTER_FAILURE.toNanos());
    }
  }
}
