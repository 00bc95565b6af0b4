package dev.deltaforge.spark.placement;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.spark.fetch.Peer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Chooses each executor's helpers, which make its detours and keep its replicas: those that follow
 * it on a ring. So every executor helps about as many as it is helped by, and needs few connections
 * for that. The order is by hash, because neighbours in a rack fail together. Thread-safe.
 */
public final class Ring {
  /** An executor that misses half of its links still reaches one of them, 255 times in 256. */
  private static final int HELPERS = 8;

  private final NavigableMap<Long, Peer> byPlace = new TreeMap<>();
  private final Set<String> departed = new HashSet<>();

  public synchronized void add(Peer peer) {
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

  /** Returns helpers on other hosts, since executors on one host share its links and its fate. */
  public synchronized List<Peer> helpersOf(String executor, Set<String> benched) {
    long place = placeOf(executor);
    Peer self = byPlace.get(place);
    List<Peer> helpers = new ArrayList<>();
    for (var arc : List.of(byPlace.tailMap(place, false), byPlace.headMap(place, false))) {
      for (Peer peer : arc.values()) {
        if (self == null || helpers.size() == HELPERS) {
          return helpers;
        }
        if (!peer.host().equals(self.host()) && !benched.contains(peer.executor())) {
          helpers.add(peer);
        }
      }
    }
    return helpers;
  }

  private static long placeOf(String executor) {
    return Hashing.komihash5_0().hashCharsToLong(executor);
  }
}
