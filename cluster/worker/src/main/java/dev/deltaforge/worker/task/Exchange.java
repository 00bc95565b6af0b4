package dev.deltaforge.worker.task;

import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.engine.watch.Heap;
import dev.deltaforge.worker.link.Address;
import dev.deltaforge.worker.link.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * This worker's blocks of all workflows, and its links to its peers. It pushes without guarantees:
 * the maker keeps each piece, and the leader repairs what does not arrive. Thread-safe.
 */
final class Exchange implements AutoCloseable {
  /** A frozen peer must not fill this process's heap. */
  private static final long MOST_QUEUED_BYTES = Heap.MAX_BYTES / 32;

  /** Pieces may come before a workflow's first order, or after its end. */
  private static final Duration UNCLAIMED_FOR = Duration.ofMinutes(1);

  private static final Link.Receiver DEAF =
      new Link.Receiver() {
        @Override
        public void receive(Link from, Object message) {}

        @Override
        public void closed(Link link) {}
      };

  private final Supplier<Spool> spools;
  private final byte[] secret;
  private final Map<Long, Blocks> byWorkflow = new HashMap<>();
  private final Set<Long> claimed = new HashSet<>();
  private final Map<Address, Link> peers = new HashMap<>();

  Exchange(Supplier<Spool> spools, byte[] secret) {
    this.spools = spools;
    this.secret = secret;
  }

  /** Returns a workflow's blocks, which stay until {@link #drop}. */
  synchronized Blocks claim(long workflow) {
    claimed.add(workflow);
    return byWorkflow.computeIfAbsent(workflow, first -> new Blocks(spools));
  }

  synchronized void drop(long workflow) {
    claimed.remove(workflow);
    Optional.ofNullable(byWorkflow.remove(workflow)).ifPresent(Blocks::close);
  }

  void receive(Messages.Parcel parcel) {
    parcel.pieces().forEach(blocksOf(parcel.channel())::receive);
  }

  /** Returns those of the pieces that are here. */
  Messages.Parcel fetch(Messages.Fetch fetch) {
    Blocks blocks = blocksOf(fetch.channel());
    return new Messages.Parcel(
        fetch.channel(),
        fetch.senders().stream()
            .mapToObj(attempt -> blocks.copy(attempt, fetch.stage(), fetch.shard()))
            .flatMap(Optional::stream)
            .toList());
  }

  /** Sends an attempt's pieces to their second places, in one parcel for each peer. */
  void push(long workflow, int attempt, Map<Integer, BitSet> reached, Messages.Routes routes) {
    Blocks blocks = blocksOf(workflow);
    Map<Address, List<Messages.Piece>> parcels = new HashMap<>();
    reached.forEach(
        (stage, shards) ->
            shards.stream()
                .forEach(
                    shard -> {
                      Address to = routes.secondPlaceOf(shard);
                      if (to != null) {
                        blocks
                            .copy(attempt, stage, shard)
                            .ifPresent(
                                parcels.computeIfAbsent(to, first -> new ArrayList<>())::add);
                      }
                    }));

    parcels.forEach(
        (to, pieces) -> {
          Link peer = linkTo(to);
          if (peer.queuedBytes() < MOST_QUEUED_BYTES) {
            peer.send(new Messages.Parcel(workflow, pieces));
          }
        });
  }

  @Override
  public synchronized void close() {
    peers.values().forEach(Link::close);
    byWorkflow.values().forEach(Blocks::close);
  }

  private synchronized Blocks blocksOf(long workflow) {
    if (!byWorkflow.containsKey(workflow)) {
      byWorkflow.put(workflow, new Blocks(spools));
      CompletableFuture.delayedExecutor(UNCLAIMED_FOR.toSeconds(), TimeUnit.SECONDS)
          .execute(() -> dropUnclaimed(workflow));
    }
    return byWorkflow.get(workflow);
  }

  private synchronized void dropUnclaimed(long workflow) {
    if (!claimed.contains(workflow)) {
      drop(workflow);
    }
  }

  private synchronized Link linkTo(Address peer) {
    peers.values().removeIf(Link::isClosed);
    return peers.computeIfAbsent(peer, any -> Link.dial(peer.host(), peer.port(), secret, DEAF));
  }
}
