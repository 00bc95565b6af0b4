package dev.deltaforge.shuffle.fetch;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** What one executor knows of the others, from the driver and from its own fetches. Thread-safe. */
public final class Peers {
  /**
   * For this long, a peer that failed or was overtaken by a hedge is asked only after the others.
   */
  private static final Duration SUSPICION = Duration.ofSeconds(30);

  private final Set<String> departed = ConcurrentHashMap.newKeySet();
  private final Map<Object, List<Peer>> awaited = new ConcurrentHashMap<>();
  private final Map<Peer, Long> suspectedSinceNanos = new ConcurrentHashMap<>();
  private final AtomicLong usualNanos = new AtomicLong();
  private volatile List<Peer> relays = List.of();

  /** Returns the executors that fetches are waiting for, so that the driver can say who is gone. */
  public List<String> awaited() {
    return awaited.values().stream().flatMap(List::stream).map(Peer::executor).distinct().toList();
  }

  /** Stores this executor's relay peers, and the executors that the driver has given up. */
  public void update(List<Peer> relays, Collection<String> departed) {
    this.relays = relays;
    this.departed.addAll(departed);
  }

  /** Returns the executors that fetch and keep replicas for this one, the best first. */
  public List<Peer> relays() {
    return bestFirst(relays);
  }

  /** Leaves out the departed, and puts the suspects last. */
  List<Peer> bestFirst(List<Peer> peers) {
    return present(peers).stream().sorted(Comparator.comparing(this::isSuspect)).toList();
  }

  List<Peer> present(List<Peer> peers) {
    return peers.stream().filter(peer -> !departed.contains(peer.executor())).toList();
  }

  void await(Object fetch, List<Peer> holders) {
    awaited.put(fetch, holders);
  }

  void ended(Object fetch) {
    awaited.remove(fetch);
  }

  /** Returns whether the suspicion is new. */
  boolean suspect(Peer peer) {
    boolean isNew = !isSuspect(peer);
    suspectedSinceNanos.put(peer, System.nanoTime());
    return isNew;
  }

  boolean isSuspect(Peer peer) {
    Long since = suspectedSinceNanos.get(peer);
    return since != null && System.nanoTime() - since < SUSPICION.toNanos();
  }

  /**
   * Notes a direct fetch, even one that came too late to be used. That clears its holder, since
   * often only the first packet to a new peer is slow.
   */
  void fetched(Peer holder, Duration time) {
    suspectedSinceNanos.remove(holder);
    usualNanos.updateAndGet(usual -> (7 * usual + time.toNanos()) / 8);
  }

  Duration usualFetch() {
    return Duration.ofNanos(usualNanos.get());
  }
}
