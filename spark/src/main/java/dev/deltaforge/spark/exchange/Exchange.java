package dev.deltaforge.spark.exchange;

import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.spark.exchange.Parcel.Addressed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The pieces of one workflow on one worker: made here, received, or being relayed. Thread-safe. */
public final class Exchange implements AutoCloseable {
  /** A piece this big takes longer to pass on than a connection does to make. */
  private static final long BIG_PIECE_BYTES = 256 << 10;

  /** What a relay has heard under one key, and has not passed on yet. */
  private record Gathered(BitSet senders, List<Addressed> pieces) {}

  private final long workflow;
  private final Address own;
  private final Arrivals arrivals;
  private final Consumer<Parcel> network;
  private final Map<Piece.Name, Piece> pieces = new HashMap<>();
  private final Map<Long, Gathered> relaying = new HashMap<>();
  private final List<Spool> outputs = new ArrayList<>();
  private long lastArrivalNanos = System.nanoTime();
  private boolean closed;

  /** {@code network} sends a parcel to its address, and must not wait. */
  public Exchange(long workflow, Address own, Spool spool, Consumer<Parcel> network) {
    this.workflow = workflow;
    this.own = own;
    this.arrivals = new Arrivals(spool);
    this.network = network;
  }

  public Arrivals arrivals() {
    return arrivals;
  }

  /** Keeps what an attempt made, and takes over the spool that holds it. */
  public synchronized void keep(List<Piece> made, Spool spool) {
    if (closed) {
      spool.close();
    } else {
      outputs.add(spool);
      made.forEach(piece -> pieces.put(piece.name(), piece));
    }
  }

  /** Sends what an attempt made towards the workers of its shards. */
  public synchronized void push(List<Piece> made, int fromShard, Grid grid) {
    List<Address> hosts = grid.addresses();
    List<Grid.Group> groups = grid.groupsFor(fromShard, hosts.size());
    List<Addressed> direct = new ArrayList<>();
    NavigableMap<Integer, List<Addressed>> byGroup = new TreeMap<>();
    groups.forEach(group -> byGroup.put(group.start(), new ArrayList<>()));
    for (Piece piece : made) {
      Address to = hosts.get(piece.name().shard());
      boolean isDirect = groups.isEmpty() || to.equals(own) || piece.bytes() >= BIG_PIECE_BYTES;
      (isDirect ? direct : byGroup.floorEntry(piece.name().shard()).getValue())
          .add(new Addressed(to, piece));
    }
    // A relay counts its senders, so it must hear from those that have nothing for it too.
    for (Grid.Group group : groups) {
      send(
          new Parcel(
              workflow, hosts.get(group.relay()), group.gathering(), byGroup.get(group.start())));
    }
    deliver(direct);
  }

  public synchronized void receive(Parcel parcel) {
    lastArrivalNanos = System.nanoTime();
    Parcel.Gathering gathering = parcel.gathering();
    if (gathering == null) {
      parcel.pieces().forEach(it -> pieces.putIfAbsent(it.piece().name(), it.piece()));
      notifyAll();
      return;
    }
    Gathered gathered =
        relaying.computeIfAbsent(
            gathering.key(), first -> new Gathered(new BitSet(), new ArrayList<>()));
    gathered.senders().set(gathering.fromShard());
    gathered.pieces().addAll(parcel.pieces());
    if (gathered.senders().cardinality() >= gathering.senders()) {
      deliver(gathered.pieces());
      gathered.pieces().clear();
    }
  }

  /** Returns a parcel with a piece that is here. */
  public synchronized Optional<Parcel> copy(Piece.Name name, Address to) {
    return Optional.ofNullable(pieces.get(name))
        .map(piece -> new Parcel(workflow, to, null, List.of(new Addressed(to, piece))));
  }

  /**
   * Waits for pieces, until they are all here or no parcel has come for {@code patience}.
   *
   * @return those that are here
   */
  public synchronized List<Piece> await(List<Piece.Name> names, Duration patience)
      throws InterruptedException {
    long start = System.nanoTime();
    for (int found = 0; found < names.size() && !closed; ) {
      long now = System.nanoTime();
      long left = patience.toNanos() - Math.min(now - start, now - lastArrivalNanos);
      if (pieces.containsKey(names.get(found))) {
        found++;
      } else if (left > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, left);
      } else {
        break;
      }
    }
    return names.stream().map(pieces::get).filter(Objects::nonNull).toList();
  }

  @Override
  public synchronized void close() {
    closed = true;
    pieces.clear();
    relaying.clear();
    notifyAll();
    arrivals.close();
    outputs.forEach(Spool::close);
  }

  /** Sends each worker its pieces in one parcel. */
  private void deliver(List<Addressed> addressed) {
    addressed.stream()
        .collect(Collectors.groupingBy(Addressed::to))
        .forEach((to, its) -> send(new Parcel(workflow, to, null, its)));
  }

  private void send(Parcel parcel) {
    if (closed) {
      return;
    }
    if (parcel.to().equals(own)) {
      receive(parcel);
    } else {
      network.accept(parcel);
    }
  }
}
