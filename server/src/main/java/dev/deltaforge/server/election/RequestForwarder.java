package dev.deltaforge.server.election;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.cache.ChildData;
import org.apache.curator.framework.recipes.cache.CuratorCache;
import org.apache.curator.framework.recipes.cache.CuratorCacheListener;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards requests to the leader through ZooKeeper. Each is an ephemeral node of the sender's
 * session: at version 0 it holds the request, and the first leader to finish overwrites it with the
 * reply. Both are signed with their path, since a stranger may have made the folder, and so have
 * access to it.
 */
final class RequestForwarder {
  private static final Logger LOG = LoggerFactory.getLogger(RequestForwarder.class);
  private static final String FOLDER = "/orders";
  private static final int UNANSWERED = 0;

  /** ZooKeeper closes the connection of a client that sends it a megabyte. */
  private static final int LONGEST_NODE_BYTES = 512 << 10;

  private static final Reply TOO_LONG =
      new Reply(null, ErrorCode.UNAVAILABLE, "The answer is too long to pass on. Ask the leader.");

  private static final Reply FORGED =
      new Reply(
          null, ErrorCode.UNAVAILABLE, "The answer in ZooKeeper is not the leader's. Ask again.");

  /** Either a result, or a code and a message. */
  private record Reply(JsonNode result, ErrorCode code, String message) {}

  private final CuratorFramework zookeeper;
  private final Signer signer;

  RequestForwarder(CuratorFramework zookeeper, Signer signer) {
    this.signer = signer;
    this.zookeeper = zookeeper;
  }

  JsonNode ask(LeaderRequest request) throws Exception {
    byte[] written = WIRE.write(request);
    if (written.length > LONGEST_NODE_BYTES) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE, "The request is too long to pass on. Name a folder, not its files.");
    }
    String path = FOLDER + "/" + UUID.randomUUID();
    try {
      byte[] sealed = awaitReply(path, signer.seal("request " + path, written));
      Reply reply =
          signer
              .open("reply " + path, sealed)
              .map(json -> WIRE.read(json, Reply.class))
              .orElse(FORGED);
      if (reply.code() != null) {
        throw new DeltaForgeException(reply.code(), reply.message());
      }
      return reply.result();
    } finally {
      zookeeper.delete().quietly().guaranteed().inBackground().forPath(path);
    }
  }

  /** Hands {@code leader} every unanswered request, old or new, until the result is closed. */
  CuratorCache deliverTo(Leader leader) {
    CuratorCache requests = CuratorCache.build(zookeeper, FOLDER);
    requests
        .listenable()
        .addListener(
            CuratorCacheListener.builder()
                .forCreatesAndChanges((old, node) -> deliver(node, leader))
                .build());
    requests.start();
    return requests;
  }

  private byte[] awaitReply(String path, byte[] request) throws Exception {
    var changed = new Semaphore(0);
    Watcher watcher = event -> changed.release();
    var stat = new Stat();
    while (true) {
      try {
        byte[] data = zookeeper.getData().storingStatIn(stat).usingWatcher(watcher).forPath(path);
        if (stat.getVersion() != UNANSWERED) {
          return data;
        }
        changed.tryAcquire(1, TimeUnit.SECONDS);
      } catch (KeeperException.NoNodeException notYetOrLostWithTheSession) {
        zookeeper
            .create()
            .idempotent()
            .creatingParentsIfNeeded()
            .withMode(CreateMode.EPHEMERAL)
            .forPath(path, request);
      }
    }
  }

  private void deliver(ChildData node, Leader leader) {
    if (node.getPath().equals(FOLDER) || node.getStat().getVersion() != UNANSWERED) {
      return;
    }
    Optional<byte[]> request = signer.open("request " + node.getPath(), node.getData());
    if (request.isEmpty()) {
      LOG.warn("Ignored a request in ZooKeeper that no server of this store has signed.");
      return;
    }
    leader
        .handle(WIRE.read(request.get(), LeaderRequest.class))
        .whenCompleteAsync(
            (result, failure) -> {
              if (failure instanceof DeltaForgeException known) {
                reply(node, new Reply(null, known.code(), known.getMessage()), leader);
              } else if (!(failure instanceof CancellationException)) {
                reply(node, new Reply(result, null, null), leader);
              }
            });
  }

  private void reply(ChildData node, Reply reply, Leader leader) {
    byte[] whole = WIRE.write(reply);
    byte[] written = whole.length > LONGEST_NODE_BYTES ? WIRE.write(TOO_LONG) : whole;
    try {
      zookeeper
          .setData()
          .withVersion(UNANSWERED)
          .forPath(node.getPath(), signer.seal("reply " + node.getPath(), written));
    } catch (KeeperException.NoNodeException | KeeperException.BadVersionException e) {
      LOG.debug("{} was withdrawn, or answered by another leader.", node.getPath());
    } catch (Exception e) {
      LOG.warn("Cannot reply through ZooKeeper, so the next leader will: {}", e.toString());
      leader.resignation().complete(null);
    }
  }
}
