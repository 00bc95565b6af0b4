package dev.deltaforge.shuffle.health;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.shuffle.fetch.Peer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses each executor's relays, which fetch on its behalf and keep its replicas: those that
 * follow it on a ring. So every executor relays for about as many as relay for it, and needs few
 * connections for that. The order is by hash, because neighbours in a rack fail together.
 * Thread-safe.
 */
public final class RelayRing {
  /** An executor that misses half of its links still reaches one of them, 255 times in 256. */
  private static final int RELAYS = 8;

  /** A stripe that none of so many executors takes stays without a replica. */
  private static final int KEEPERS_IN_A_ROW = 4;

  private final NavigableMap<Long, Peer> byPlace = new TreeMap<>();
  private final Set<String> departed = new HashSet<>();

  synchronized void add(Peer peer) {
    if (!departed.contains(peer.executor())) {
      byPlace.put(placeOf(peer.executor()), peer);
    }
  }

  synchronized void remove(String executor) {
    byPlace.remove(placeOf(executor));
    departed.add(executor);
  }

  /** Returns those of {@code executors} that have left for good. */
  public synchronized List<String> departed(List<String> executors) {
    return executors.stream().filter(departed::contains).toList();
  }

  /** Returns relays on other hosts, since executors on one host share its links and its fate. */
  public synchronized List<Peer> relaysOf(String executor, Set<String> excluded) {
    long place = placeOf(executor);
    Peer self = byPlace.get(place);
    List<Peer> relays = new ArrayList<>();
    for (var arc : List.of(byPlace.tailMap(place, false), byPlace.headMap(place, false))) {
      for (Peer peer : arc.values()) {
        if (self == null || relays.size() == RELAYS) {
          return relays;
        }
        if (canServe(peer, self, excluded)) {
          relays.add(peer);
        }
      }
    }
    return relays;
  }

  /**
   * Cuts the ring into about √n rows, and returns the executors of each that may keep a stripe of
   * this one's output. Each executor is the first choice of about as many others.
   */
  public synchronized List<List<Peer>> keepersOf(String executor, Set<String> excluded) {
    List<Peer> all = List.copyOf(byPlace.values());
    Peer self = byPlace.get(placeOf(executor));
    if (self == null) {
      return List.of(List.of());
    }
    List<Peer> relays = relaysOf(executor, excluded);
    int column = all.indexOf(self);
    int count = (int) Math.round(Math.sqrt(all.size()));
    List<List<Peer>> rows = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      List<Peer> row = all.subList(i * all.size() / count, (i + 1) * all.size() / count);
      Stream<Peer> inRow =
          IntStream.range(column, column + row.size()).mapToObj(at -> row.get(at % row.size()));
      // The whole row may share this executor's host.
      rows.add(
          Stream.concat(inRow, relays.stream())
              .distinct()
              .filter(peer -> canServe(peer, self, excluded))
              .limit(KEEPERS_IN_A_ROW)
              .toList());
    }
    return rows;
  }

  private static boolean canServe(Peer peer, Peer self, Set<String> excluded) {
    return !peer.host().equals(self.host()) && !excluded.contains(peer.executor());
  }

  private static long placeOf(String executor) {
    return Hashing.komihash5_0().hashCharsToLong(executor);
  }
}
