package dev.deltaforge.server.election;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.api.ACLProvider;
import org.apache.curator.framework.imps.CuratorFrameworkState;
import org.apache.curator.framework.recipes.cache.CuratorCache;
import org.apache.curator.framework.recipes.leader.LeaderSelector;
import org.apache.curator.framework.recipes.leader.LeaderSelectorListenerAdapter;
import org.apache.curator.framework.state.SessionConnectionStateErrorPolicy;
import org.apache.curator.retry.RetryNTimes;
import org.apache.curator.utils.ThreadUtils;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.ACL;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Servers that elect their leader through ZooKeeper. */
public final class ZooKeeperElection implements Election {
  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperElection.class);

  /** How long a leader stays the leader if it is frozen, or its machine is lost or cut off. */
  private static final int SESSION_MILLIS = 4000;

  private static final int WITHDRAWAL_MILLIS = 2000;
  private static final String ELECTION = "/election";

  private final CuratorFramework zookeeper;
  private final RequestForwarder forwarder;
  private final StatusBroadcast broadcast;
  private final ExecutorService selectorThread =
      Executors.newSingleThreadExecutor(ThreadUtils.newThreadFactory("LeaderSelector"));
  private final LeaderSelector selector;
  private final ElectionWatcher watcher;
  private final LeaderCrashDetector crashDetector;
  private volatile Supplier<Leader> term;
  private volatile Runnable listener = () -> {};
  private volatile Leader leader;

  /**
   * Returns the election of the store in this place. A backup has the id and the secret of its
   * original, so its lineage and place are part of the election's name. So is the secret, since the
   * nodes of an earlier one would keep their access lists.
   *
   * @param secret shuts out even those who can read the store
   */
  public static ZooKeeperElection of(String connect, Store store, Optional<String> secret) {
    Signer signer = new Signer(store.secret());
    HexFormat hex = HexFormat.of();
    String password =
        hex.formatHex(signer.sign("election password", secret.orElse("").getBytes(UTF_8)));
    String place =
        hex.formatHex(
            signer.sign(
                "election of " + store.lineage() + placeOf(store), password.getBytes(UTF_8)));
    return new ZooKeeperElection(
        connect, store.id() + "-" + place.substring(0, 16), Optional.of(password));
  }

  private static String placeOf(Store store) {
    String location = store.storage().location();
    try {
      return location.startsWith("/") ? Path.of(location).toRealPath().toString() : location;
    } catch (IOException e) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE, "Cannot find %s: %s.".formatted(location, e), e);
    }
  }

  /**
   * @param connect may end in a path, which is made if it is missing
   * @param storeId keeps the elections of different stores apart
   * @param secret if present, only its holders may read or write what these servers share
   */
  public ZooKeeperElection(String connect, String storeId, Optional<String> secret) {
    String[] serversAndPath = connect.split("/", 2);
    String path = serversAndPath.length == 1 ? "" : serversAndPath[1].replaceFirst("/+$", "");
    String namespace = (path.isEmpty() ? "" : path + "/") + "deltaforge-" + storeId;
    CuratorFrameworkFactory.Builder builder =
        CuratorFrameworkFactory.builder()
            .connectString(serversAndPath[0])
            .namespace(namespace)
            .defaultData(new byte[0])
            .ensembleTracker(false)
            .sessionTimeoutMs(SESSION_MILLIS)
            .connectionTimeoutMs(SESSION_MILLIS)
            .retryPolicy(new RetryNTimes(3, 200))
            // The loss of one ZooKeeper server must not cost the leader its cluster.
            .connectionStateErrorPolicy(new SessionConnectionStateErrorPolicy());
    secret.ifPresent(
        text ->
            builder
                .authorization("digest", ("deltaforge:" + text).getBytes(UTF_8))
                .aclProvider(new SecretHoldersAcl("/" + namespace)));
    zookeeper = builder.build();
    zookeeper.start();
    Signer signer = new Signer((namespace + secret.orElse("")).getBytes(UTF_8));
    forwarder = new RequestForwarder(zookeeper, signer);
    broadcast = new StatusBroadcast(zookeeper, signer, () -> listener.run());
    selector = new LeaderSelector(zookeeper, ELECTION, selectorThread, new LeadershipListener());
    watcher = new ElectionWatcher(zookeeper, ELECTION);
    crashDetector =
        new LeaderCrashDetector(
            zookeeper, () -> leads() ? Optional.empty() : watcher.leadersNode());
  }

  @Override
  public void join(String url, Supplier<Leader> newTerm) {
    term = newTerm;
    selector.setId(url);
    selector.autoRequeue();
    selector.start();
    crashDetector.start();
  }

  @Override
  public JsonNode ask(LeaderRequest request) {
    return Optional.ofNullable(leader)
        .flatMap(request::awaitResultFrom)
        .orElseGet(() -> call("reach the leader", () -> forwarder.ask(request)));
  }

  @Override
  public void announce(Activity activity) {
    broadcast.announce(activity);
  }

  @Override
  public Activity activity() {
    return broadcast.activity();
  }

  @Override
  public void countUploads(int change) {
    broadcast.countUploads(change);
  }

  @Override
  public int uploads() {
    return broadcast.uploads();
  }

  @Override
  public void countQueued(int change) {
    broadcast.queued().add(change);
  }

  @Override
  public boolean hasLongQueue() {
    return broadcast.queued().isWellAboveAverage();
  }

  @Override
  public void listen(Runnable newListener) {
    listener = newListener;
  }

  /** Only a command that writes to the store itself is not broadcast. */
  @Override
  public Duration pollInterval() {
    return Duration.ofMillis(500);
  }

  @Override
  public List<Candidate> members() {
    if (!zookeeper.getZookeeperClient().isConnected()) {
      return List.of();
    }
    return call("list the servers", selector::getParticipants).stream()
        .map(server -> new Candidate(server.getId(), server.isLeader()))
        .toList();
  }

  @Override
  public boolean leads() {
    return leader != null;
  }

  @Override
  public void close() {
    crashDetector.close();
    watcher.close();
    Optional<Leader> last = Optional.ofNullable(leader);
    if (term != null) {
      selector.close();
    }
    last.ifPresent(Leader::close);
    awaitWithdrawal();
    broadcast.close();
    zookeeper.close();
  }

  /** Curator logs an error if the session ends before the election has deleted its node. */
  private void awaitWithdrawal() {
    selectorThread.shutdown();
    try {
      var unused = selectorThread.awaitTermination(WITHDRAWAL_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private <T> T call(String purpose, Callable<T> work) {
    try {
      return work.call();
    } catch (DeltaForgeException e) {
      throw e;
    } catch (Exception e) {
      if (zookeeper.getState() == CuratorFrameworkState.STOPPED) {
        throw LeaderRequest.serverStopping();
      }
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "Cannot %s through ZooKeeper (%s). Accepted batches are safe. Ask again."
              .formatted(purpose, e),
          e);
    }
  }

  /**
   * Leads until the leader resigns or its election node is deleted, or Curator interrupts as the
   * session is lost.
   */
  private final class LeadershipListener extends LeaderSelectorListenerAdapter {
    @Override
    public void takeLeadership(CuratorFramework client) throws Exception {
      CompletableFuture<Void> removal = watcher.ownNodeRemoval();
      try (Leader elected = term.get();
          CuratorCache deliveries = forwarder.deliverTo(elected)) {
        LOG.info("This server now leads.");
        leader = elected;
        try {
          CompletableFuture.anyOf(elected.resignation(), removal).get();
        } catch (InterruptedException lostLeadership) {
          LOG.debug("The leadership was lost.", lostLeadership);
        } finally {
          leader = null;
          LOG.info("This server no longer leads.");
        }
      } finally {
        broadcast.withdraw();
      }
    }
  }

  /** Closes the election's own nodes. Those above it may hold other stores' elections too. */
  private record SecretHoldersAcl(String root) implements ACLProvider {
    @Override
    public List<ACL> getDefaultAcl() {
      return ZooDefs.Ids.CREATOR_ALL_ACL;
    }

    @Override
    public List<ACL> getAclForPath(String path) {
      return root.startsWith(path + "/") ? ZooDefs.Ids.OPEN_ACL_UNSAFE : getDefaultAcl();
    }
  }
}
