package dev.deltaforge.server.election;

import static dev.deltaforge.protocol.json.Json.WIRE;

import java.io.IOException;
import java.util.Optional;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.cache.CuratorCache;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Broadcasts the leader's activity and the upload counts to every server through ZooKeeper.
 * Delivery is best effort: a lost update only delays a run, or leaves a display out of date.
 *
 * <p>The activity is encrypted, since a stranger may have made its node, and a failure may quote a
 * record.
 */
final class StatusBroadcast implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StatusBroadcast.class);
  private static final String FOLDER = "/news";
  private static final String ACTIVITY = FOLDER + "/activity";
  private static final String UPLOADS = FOLDER + "/uploads-";
  private static final String QUEUED = FOLDER + "/queued-";

  private record Envelope(byte[] encrypted) {}

  private final CuratorFramework zookeeper;
  private final Signer signer;
  private final CuratorCache nodes;
  private final Runnable listener;
  private final UploadCounts uploads;
  private final UploadCounts queued;

  /** What this server last announced; null unless it leads. */
  private volatile Activity own;

  StatusBroadcast(CuratorFramework zookeeper, Signer signer, Runnable listener) {
    this.signer = signer;
    this.zookeeper = zookeeper;
    this.listener = listener;
    nodes = CuratorCache.build(zookeeper, FOLDER);
    uploads = new UploadCounts(zookeeper, nodes, UPLOADS);
    queued = new UploadCounts(zookeeper, nodes, QUEUED);
    nodes
        .listenable()
        .addListener(
            (type, before, after) -> {
              listener.run();
              if (after != null && after.getPath().equals(ACTIVITY)) {
                correct();
              }
            });
    zookeeper
        .getConnectionStateListenable()
        .addListener(
            (client, state) -> {
              correct();
              uploads.repeat();
              queued.repeat();
            });
    nodes.start();
    // An idle server must be counted too, and may have connected before anyone listened.
    queued.add(0);
  }

  synchronized void announce(Activity activity) {
    own = activity;
    post(ACTIVITY, WIRE.write(new Envelope(signer.encrypt(ACTIVITY, WIRE.write(activity)))));
  }

  /** Stops announcing, so that the next leader can. */
  synchronized void withdraw() {
    own = null;
  }

  void countUploads(int change) {
    uploads.add(change);
    listener.run();
  }

  int uploads() {
    return uploads.total();
  }

  /** Returns the counts of the uploads that wait to be read. */
  UploadCounts queued() {
    return queued;
  }

  /**
   * Without ZooKeeper, a server would never hear that the work which it last heard of has ended.
   */
  Activity activity() {
    Activity here = own;
    if (here != null) {
      return here;
    }
    return zookeeper.getZookeeperClient().isConnected() ? posted() : posted().withoutWork();
  }

  @Override
  public void close() {
    nodes.close();
  }

  /**
   * Posts this leader's last announcement again if it was lost, or a former leader overwrote it.
   */
  private synchronized void correct() {
    if (own != null && !own.equals(posted())) {
      announce(own);
    }
  }

  private Activity posted() {
    return nodes
        .get(ACTIVITY)
        .flatMap(node -> open(node.getData()))
        .map(json -> WIRE.read(json, Activity.class))
        .orElse(Activity.NONE);
  }

  private Optional<byte[]> open(byte[] data) {
    try {
      return signer.decrypt(ACTIVITY, WIRE.mapper().readValue(data, Envelope.class).encrypted());
    } catch (IOException | RuntimeException notAnEnvelope) {
      return Optional.empty();
    }
  }

  private void post(String path, byte[] data) {
    listener.run();
    try {
      if (zookeeper.getZookeeperClient().isConnected()) {
        zookeeper.create().orSetData().creatingParentsIfNeeded().inBackground().forPath(path, data);
      }
    } catch (Exception e) {
      LOG.debug("The other servers miss a status update.", e);
    }
  }
}
