package dev.deltaforge.worker.leader;

import dev.deltaforge.worker.link.Address;
import dev.deltaforge.worker.task.CallPermit;
import dev.deltaforge.worker.task.MapAttempts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * One leader's connections to a cluster's resident workers, and the shards that each should run.
 * Thread-safe.
 */
public final class WorkerPool implements AutoCloseable {
  /** Without relays, each worker has a link to every other. */
  private static final int MOST_SHARDS = 64;

  private static final Duration BETWEEN_DIALS = Duration.ofSeconds(1);

  /** What a worker says of itself. */
  public record Member(Address address, String zone, int threads, long scratchBytes) {}

  private static final class Seat {
    final Address address;
    Connection connection;
    long dialledNanos;

    Seat(Address address) {
      this.address = address;
    }
  }

  private final Supplier<List<Member>> members;
  private final byte[] secret;
  private final Map<Address, Seat> seats = new HashMap<>();
  private final MapAttempts deaths = new MapAttempts(this::isAlive);

  /** The last leader may renew a permit once more as it wakes, before it learns of its end. */
  private final long soleLeaderFrom = System.nanoTime() + 2 * CallPermit.LIFE.toNanos();

  private boolean isClosed;

  public WorkerPool(Supplier<List<Member>> members, byte[] secret) {
    this.members = members;
    this.secret = secret;
  }

  /** Returns the workers in a fixed order, in which the zones take turns. */
  List<Member> members() {
    List<Member> listed = inOrder(members.get());
    synchronized (this) {
      Set<Address> gone = new HashSet<>(seats.keySet());
      for (Member member : listed) {
        gone.remove(member.address());
        var unused = connectionOf(seats.computeIfAbsent(member.address(), Seat::new));
      }
      gone.forEach(address -> seats.remove(address).connection.close());
    }
    return listed;
  }

  static List<Member> inOrder(List<Member> workers) {
    Map<String, Integer> counts = new HashMap<>();
    Map<Member, Integer> rankInZone = new HashMap<>();
    workers.stream()
        .sorted(Comparator.comparing(it -> it.address().toString()))
        .forEach(it -> rankInZone.put(it, counts.merge(it.zone(), 1, Integer::sum)));
    return workers.stream()
        .sorted(Comparator.<Member, Integer>comparing(rankInZone::get).thenComparing(Member::zone))
        .toList();
  }

  /** Returns how many shards a small run has: none without workers. */
  static int shardsOn(List<Member> workers, int partitions) {
    int threads = workers.stream().mapToInt(Member::threads).sum();
    return Math.min(threads, Math.min(MOST_SHARDS, Math.max(1, partitions / 2)));
  }

  /** Returns a shard's workers: its owner, that owner's partner, and then the others. */
  static List<Member> preferenceOf(int shard, int shards, List<Member> workers) {
    long threads = workers.stream().mapToLong(Member::threads).sum();
    int owner = 0;
    for (long thread = shard * threads / shards; thread >= workers.get(owner).threads(); owner++) {
      thread -= workers.get(owner).threads();
    }

    List<Member> order = new ArrayList<>(workers);
    Collections.rotate(order, -owner);
    if (owner % 2 == 1) {
      order.add(1, order.remove(order.size() - 1));
    }
    return order;
  }

  Crew crewOf(List<Member> workers, int shards) {
    return new Crew() {
      @Override
      public List<Connection> candidates(int shard) {
        List<Connection> all = connections(preferenceOf(shard, shards, workers));
        all.sort(Comparator.comparing(Connection::isRetired));
        return all;
      }

      @Override
      public String fate(Connection lost) {
        return "See the log of the worker at %s.".formatted(lost.address());
      }

      @Override
      public OptionalLong soleLeaderFrom() {
        return OptionalLong.of(soleLeaderFrom);
      }

      @Override
      public void close() {}
    };
  }

  synchronized List<Connection> connections(List<Member> workers) {
    return workers.stream()
        .map(it -> seats.get(it.address()))
        .filter(Objects::nonNull)
        .map(this::connectionOf)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  MapAttempts deaths() {
    return deaths;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    seats.values().forEach(seat -> seat.connection.close());
  }

  private Connection connectionOf(Seat seat) {
    long now = System.nanoTime();
    boolean isFirst = seat.connection == null;
    if (!isFirst) {
      seat.connection.closeIfLongSilent();
    }
    if (isFirst
        || (seat.connection.link().isClosed()
            && !isClosed
            && now - seat.dialledNanos > BETWEEN_DIALS.toNanos())) {
      seat.connection = new Connection(seat.address, secret, /* isDoubted= */ !isFirst);
      seat.dialledNanos = now;
    }
    if (isClosed) {
      seat.connection.close();
    }
    return seat.connection;
  }

  private synchronized boolean isAlive(String connection) {
    return seats.values().stream()
        .map(seat -> seat.connection)
        .anyMatch(it -> it.name().equals(connection) && !it.link().isClosed());
  }
}
