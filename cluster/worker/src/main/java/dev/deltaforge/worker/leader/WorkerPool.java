package dev.deltaforge.worker.leader;

import dev.deltaforge.worker.link.Address;
import dev.deltaforge.worker.link.Link;
import dev.deltaforge.worker.task.CallPermit;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** One leader's connections to a cluster's workers. Thread-safe. */
public final class WorkerPool implements AutoCloseable {
  private static final Duration BETWEEN_DIALS = Duration.ofSeconds(1);

  /**
   * A silent worker may only be busy. So that such workers cannot make a run start again and again,
   * they get far longer for a while after the first time.
   */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final Duration LONG_PATIENCE = Duration.ofSeconds(30);
  private static final Duration LONG_PATIENCE_LASTS = Duration.ofMinutes(1);

  /** Each executor has a new address. */
  private static final int MOST_REMEMBERED = 1000;

  private record Dialled(Connection connection, long nanos, boolean isFirst) {}

  private final byte[] secret;
  private final long term;
  private final Map<Address, Dialled> byAddress = new ConcurrentHashMap<>();

  private final long soleLeaderFrom;
  private volatile long patientUntilNanos = System.nanoTime();
  private volatile boolean isClosed;

  /** Returns one for workers that earlier leaders may have used. */
  public static WorkerPool ofTerm(long term, byte[] secret) {
    // The last leader may renew a permit once more as it wakes, before it learns of its end.
    return new WorkerPool(secret, term, CallPermit.LIFE.multipliedBy(2));
  }

  /** Returns one for workers that have had no other leader. */
  public static WorkerPool ofNewWorkers(byte[] secret) {
    return new WorkerPool(secret, 0, Duration.ZERO);
  }

  private WorkerPool(byte[] secret, long term, Duration beforeCalls) {
    this.secret = secret;
    this.term = term;
    soleLeaderFrom = System.nanoTime() + beforeCalls.toNanos();
  }

  /** Returns the connection to a worker, which is made anew at times while it is closed. */
  Connection to(Address worker) {
    Dialled known = byAddress.get(worker);
    return known != null && !isDue(known) ? known.connection : dial(worker);
  }

  /** Returns whether a worker has been heard on its connection, and still answers. */
  boolean hears(Address worker) {
    Connection connection = to(worker);
    return connection.answers() && connection.link().framesHeard() > 0;
  }

  /** Returns whether a worker has been heard on its open connection, however long ago. */
  boolean reaches(Address worker) {
    Link link = to(worker).link();
    return link.framesHeard() > 0 && !link.isClosed();
  }

  /** Probes the owners, and closes the connections to all but them and the listed workers. */
  void tend(Pairs pairs, Collection<Member> listed) {
    Set<Address> kept = new HashSet<>(pairs.owners());
    kept.forEach(owner -> to(owner).closeIfLongSilent());
    listed.forEach(member -> kept.add(member.address()));
    // A run under way may still name such a worker, and must find that it is doubted.
    byAddress.forEach(
        (address, dialled) -> {
          if (!kept.contains(address)) {
            dialled.connection.close();
          }
        });
    if (byAddress.size() > kept.size() + MOST_REMEMBERED) {
      byAddress.keySet().retainAll(kept);
    }
  }

  Crew crewOf(Pairs pairs, Supplier<List<Member>> listed, int shards, int gridAbove) {
    Duration patience = System.nanoTime() - patientUntilNanos < 0 ? LONG_PATIENCE : PATIENCE;
    Map<Address, Integer> threads = new HashMap<>();
    pairs.owners().forEach(owner -> threads.merge(owner, 1, Integer::sum));
    Map<Address, String> zones = new HashMap<>();
    for (Member member : listed.get()) {
      threads.put(member.address(), member.threads());
      zones.put(member.address(), member.zone());
    }
    return new Crew() {
      @Override
      public int threads(Connection worker) {
        return threads.getOrDefault(worker.address(), 1);
      }

      @Override
      public String zoneOf(Connection worker) {
        return zones.getOrDefault(worker.address(), "");
      }

      @Override
      public int gridAbove() {
        return gridAbove;
      }

      @Override
      public Duration patience() {
        return patience;
      }

      @Override
      public void giveUpOn(Connection silent) {
        silent.standing().putOnProbation();
        patientUntilNanos = System.nanoTime() + LONG_PATIENCE_LASTS.toNanos();
      }

      @Override
      public List<Connection> pair(int shard) {
        List<Address> pair = pairs.of(pairs.shardAt(shard, shards));
        return pair.size() == 1
            ? List.of(to(pair.get(0)))
            : List.of(to(pair.get(0)), to(pair.get(1)));
      }

      @Override
      public Stream<Connection> others(int shard) {
        int own = pairs.shardAt(shard, shards);
        // The owners' code is warm, so they come before the spare workers.
        Stream<Address> spares =
            Stream.of(listed)
                .flatMap(it -> from(own, it.get().stream().map(Member::address).toList()));
        return Stream.concat(from(own + 2, pairs.owners()), spares).map(WorkerPool.this::to);
      }

      @Override
      public String fate(Connection lost) {
        return "Its link ended (%s). See the log of the worker at %s."
            .formatted(lost.link().ending(), lost.address());
      }

      @Override
      public boolean mayHaveRivals() {
        return System.nanoTime() - soleLeaderFrom < 0;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    byAddress.values().forEach(it -> it.connection.close());
  }

  private static Stream<Address> from(int first, List<Address> ring) {
    return IntStream.range(0, ring.size()).mapToObj(i -> ring.get((first + i) % ring.size()));
  }

  private boolean isDue(Dialled known) {
    return known.connection.link().isClosed()
        && !isClosed
        && System.nanoTime() - known.nanos > BETWEEN_DIALS.toNanos();
  }

  private synchronized Connection dial(Address worker) {
    Dialled known = byAddress.get(worker);
    if (known == null || isDue(known)) {
      if (known != null && (known.isFirst || known.connection.link().framesHeard() > 0)) {
        LoggerFactory.getLogger(WorkerPool.class)
            .info(
                "The link to the worker at {} ended: {}", worker, known.connection.link().ending());
      }
      var connection = new Connection(worker, secret, term, /* isDoubted= */ known != null);
      known = new Dialled(connection, System.nanoTime(), /* isFirst= */ known == null);
      byAddress.put(worker, known);
    }
    if (isClosed) {
      known.connection.close();
    }
    return known.connection;
  }
}
