package dev.deltaforge.worker.task;

import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.worker.link.Address;
import dev.deltaforge.worker.link.Link;
import dev.deltaforge.worker.task.Messages.Delivery;
import dev.deltaforge.worker.task.Messages.Piece;
import dev.deltaforge.worker.task.Messages.Tail;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * This worker's blocks of all workflows, and its links to its peers. It pushes without guarantees:
 * the maker keeps each piece, and the leader repairs what does not arrive. Thread-safe.
 */
final class Exchange implements AutoCloseable {
  /** Pushes are under way when a stage begins. One that takes longer has probably gone astray. */
  static final Duration FOR_A_PUSH = Duration.ofMillis(300);

  /** A frozen peer must not fill this process's heap. */
  private static final long MOST_QUEUED_BYTES = 2 * Blocks.PARCEL_BYTES;

  private static final Duration FOR_A_FULL_LINK = Duration.ofMillis(500);
  private static final Duration POLL = Duration.ofMillis(2);

  /** Pieces may come before a workflow's first order, or after its end. */
  private static final Duration UNCLAIMED_FOR = Duration.ofMinutes(1);

  private static final Link.Receiver DEAF =
      new Link.Receiver() {
        @Override
        public void receive(Link from, Object message) {}

        @Override
        public void closed(Link link) {}
      };

  private final ExecutorService forwards = Daemons.pool("forward", 2);
  private final Supplier<Spool> spools;
  private final byte[] secret;
  private final Map<Long, Blocks> byWorkflow = new HashMap<>();
  private final Map<Long, Link> claimed = new HashMap<>();
  private final Map<Address, Link> peers = new HashMap<>();

  Exchange(Supplier<Spool> spools, byte[] secret) {
    this.spools = spools;
    this.secret = secret;
  }

  /** Returns a workflow's blocks, which stay until {@link #drop}. */
  synchronized Blocks claim(long workflow, Link leader) {
    claimed.put(workflow, leader);
    return byWorkflow.computeIfAbsent(workflow, first -> new Blocks(spools));
  }

  /** A leader's old link may close only after its new one has claimed the blocks. */
  synchronized void drop(long workflow, Link leader) {
    claimed.remove(workflow, leader);
    dropUnclaimed(workflow);
  }

  void receive(Messages.Parcel parcel) {
    blocksOf(parcel.channel()).receive(parcel);
  }

  Messages.Fetched fetch(Messages.Fetch fetch) {
    Deque<Tail> rest = new ArrayDeque<>(fetch.wanted());
    var parcel = Messages.Parcel.of(fetch.channel(), blocksOf(fetch.channel()).pack(rest));
    return new Messages.Fetched(parcel, List.copyOf(rest));
  }

  /** Opens the links that are missing, while the attempt runs. */
  void prepare(Routes<Address> routes) {
    routes.places().stream().filter(Objects::nonNull).forEach(this::linkTo);
  }

  /** Sends an attempt's pieces to their second places. Returns false if it has given up on one. */
  boolean push(long workflow, Blocks.Output output, Routes<Address> routes) {
    return send(workflow, byPlace(output.pieces(), routes), output.attempt());
  }

  /** Runs an action once pieces that were pushed have arrived, if they ever do. */
  void afterArrival(long workflow, Iterable<Piece> pieces, Routes<Address> routes, Runnable then) {
    // A link keeps its order, so any answer shows that the parcels before its question are there.
    CompletableFuture<?>[] answers =
        byPlace(pieces, routes).keySet().stream()
            .map(peer -> linkTo(peer).ask(new Messages.Fetch(workflow, List.of())))
            .toArray(CompletableFuture<?>[]::new);
    var unused = CompletableFuture.allOf(answers).thenRun(then);
  }

  private static Map<Address, Deque<Tail>> byPlace(Iterable<Piece> pieces, Routes<Address> routes) {
    Map<Address, Deque<Tail>> byPeer = new HashMap<>();
    for (Piece piece : pieces) {
      Address to = routes.placeOf(piece.shard());
      if (to != null) {
        byPeer.computeIfAbsent(to, first -> new ArrayDeque<>()).add(new Tail(piece, 0));
      }
    }
    return byPeer;
  }

  void forward(Messages.Forward order) {
    BitSet senders = new BitSet();
    order.deliveries().forEach(it -> senders.or(it.senders()));
    passOn(order.channel(), senders, here -> byReader(order, here));
  }

  void relay(Messages.Relay order) {
    BitSet senders = new BitSet();
    order.senders().forEach(it -> senders.set(it.attempt()));
    passOn(order.channel(), senders, here -> byReader(order, here));
  }

  /** Passes on the pieces of the senders that are here, and those of each other once it is. */
  private void passOn(
      long workflow, BitSet senders, Function<BitSet, Map<Address, Deque<Tail>>> byReader) {
    Blocks blocks = blocksOf(workflow);
    BitSet here = new BitSet();
    for (int at = senders.nextSetBit(0); at >= 0; at = senders.nextSetBit(at + 1)) {
      CompletableFuture<Void> arrival = blocks.arrivalOf(at);
      if (arrival.isDone()) {
        here.set(at);
      } else {
        BitSet late = new BitSet();
        late.set(at);
        var unused = arrival.thenRun(() -> passOn(workflow, () -> byReader.apply(late)));
      }
    }
    passOn(workflow, () -> byReader.apply(here));
  }

  private void passOn(long workflow, Supplier<Map<Address, Deque<Tail>>> byReader) {
    forwards.execute(
        () -> {
          try {
            var unused = send(workflow, byReader.get(), -1);
          } catch (DeltaForgeException e) {
            LoggerFactory.getLogger(Exchange.class).debug("The leader sees to what lacks.", e);
          }
        });
  }

  private static Map<Address, Deque<Tail>> byReader(Messages.Forward order, BitSet here) {
    Map<Address, Deque<Tail>> byPeer = new HashMap<>();
    for (Delivery each : order.deliveries()) {
      Deque<Tail> tails = byPeer.computeIfAbsent(each.to(), first -> new ArrayDeque<>());
      each.senders().stream()
          .filter(here::get)
          .forEach(it -> tails.add(new Tail(new Piece(it, order.stage(), each.shard()), 0)));
    }
    return byPeer;
  }

  private Map<Address, Deque<Tail>> byReader(Messages.Relay order, BitSet here) {
    Blocks blocks = blocksOf(order.channel());
    Map<Address, Deque<Tail>> byPeer = new HashMap<>();
    for (int index = 0; index < order.readers().size(); index++) {
      Address reader = order.readers().get(index);
      int shard = order.firstShard() + index;
      if (reader != null) {
        int[] senders =
            order.senders().stream()
                .filter(it -> here.get(it.attempt()) && it.shard() != shard)
                .mapToInt(Messages.Sender::attempt)
                .toArray();
        byPeer
            .computeIfAbsent(reader, first -> new ArrayDeque<>())
            .addAll(blocks.list(senders, shard));
      }
    }
    return byPeer;
  }

  /**
   * Serves the peers in turn, as fast as each takes parcels. It gives up on one that takes none, if
   * that one is silent too, or has had twice the time of most. On a full network all are slow.
   *
   * @param pusher the attempt that made the pieces here, or else negative
   */
  private boolean send(long workflow, Map<Address, Deque<Tail>> byPeer, int pusher) {
    byPeer.values().removeIf(Deque::isEmpty);
    Blocks blocks = blocksOf(workflow);
    boolean hasSentAll = true;
    long startNanos = System.nanoTime();
    long nanosOfMost = 0;
    int half = (byPeer.size() + 1) / 2;
    while (!byPeer.isEmpty()) {
      long nanos = System.nanoTime() - startNanos;
      nanosOfMost = byPeer.size() > half ? nanos : nanosOfMost;
      boolean hasSent = false;
      for (Map.Entry<Address, Deque<Tail>> peer : byPeer.entrySet()) {
        Link link = linkTo(peer.getKey());
        if (link.queuedBytes() < MOST_QUEUED_BYTES) {
          List<Messages.Part> parts = blocks.pack(peer.getValue());
          link.send(new Messages.Parcel(workflow, parts, peer.getValue().isEmpty() ? pusher : -1));
          hasSent = true;
        } else if (link.hasWrittenNothingFor(FOR_A_FULL_LINK)
            && (nanos > 2 * nanosOfMost || !link.hasHeardWithin(FOR_A_FULL_LINK))) {
          peer.getValue().clear();
          hasSentAll = false;
        }
      }
      byPeer.values().removeIf(Deque::isEmpty);
      if (!hasSent && !byPeer.isEmpty()) {
        LockSupport.parkNanos(POLL.toNanos());
      }
    }
    return hasSentAll;
  }

  @Override
  public synchronized void close() {
    forwards.shutdownNow();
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
    if (!claimed.containsKey(workflow)) {
      Optional.ofNullable(byWorkflow.remove(workflow)).ifPresent(Blocks::close);
    }
  }

  private synchronized Link linkTo(Address peer) {
    if (peers.containsKey(peer) && peers.get(peer).isClosed()) {
      peers.values().removeIf(Link::isClosed);
    }
    return peers.computeIfAbsent(peer, any -> Link.dial(peer.host(), peer.port(), secret, DEAF));
  }
}
