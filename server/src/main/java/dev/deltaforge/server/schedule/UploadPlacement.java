package dev.deltaforge.server.schedule;

import dev.deltaforge.engine.ingest.BatchFiles;
import dev.deltaforge.server.election.Council;
import dev.deltaforge.server.election.Order;
import dev.deltaforge.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells this server's storage which hosts do the small runs, so that an upload's bytes are already
 * there when the run reads them. It asks the leader again after each new version.
 */
public final class UploadPlacement implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(UploadPlacement.class);
  private static final int PERIOD_SECONDS = 3;

  private final Store store;
  private final Council council;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Threads.named("placement"));

  /** The version at which the leader was last asked. Only {@link #thread} uses it. */
  private long placedAt = -1;

  public UploadPlacement(Store store, Council council) {
    this.store = store;
    this.council = council;
    if (BatchFiles.isUrl(store.storage().location())) {
      thread.scheduleWithFixedDelay(this::follow, PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
    }
  }

  @Override
  public void close() {
    thread.shutdown();
  }

  private void follow() {
    try {
      long version = store.peekHead();
      if (version != placedAt) {
        // Only one try: a question makes a leader without a cluster connect again.
        placedAt = version;
        List<String> hosts = new ArrayList<>();
        // A worker's name is its host, followed by the path of its cache.
        council
            .ask(new Order.ListWorkers())
            .path("homes")
            .forEach(home -> hosts.add(home.asText().split("/", 2)[0]));
        store.storage().sendUploadsTo(hosts);
      }
    } catch (RuntimeException e) {
      LOG.debug("Uploads go where they went before.", e);
    }
  }
}
