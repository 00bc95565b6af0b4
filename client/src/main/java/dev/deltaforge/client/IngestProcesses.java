package dev.deltaforge.client;

import static dev.deltaforge.protocol.json.Json.WIRE;

import dev.deltaforge.errors.DeltaForgeException;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Predicate;

/** The ingest processes that the servers list, and which of them this client uses. Thread-safe. */
final class IngestProcesses {
  /** The header by which a process of another store, at a listed address, knows to decline. */
  static final String STORE = "DeltaForge-Store";

  private static final Duration LIST_EVERY = Duration.ofSeconds(10);
  private static final Duration AVOID_FOR = Duration.ofSeconds(30);

  /** A firewall may let a client reach only the servers. Finding that out takes this long. */
  private static final Duration FIRST_PROBE = Duration.ofMillis(500);

  private static final int PROBED_AT_FIRST = 3;

  /** The process on the client's own machine is chosen until it has this many more uploads. */
  private static final int HEAD_START = 4;

  /** The answer to {@code GET /v1/ingest}. Before protocol 2, {@code mostFiles} is null. */
  record Listing(List<String> urls, String store, Long mostFiles) {}

  /** One process, and what this client knows of it. */
  final class Taker {
    final Endpoint endpoint;
    final String store;
    private int underWay;
    private long usableFromNanos = System.nanoTime();

    private Taker(Endpoint endpoint, String store, boolean isLocal) {
      underWay = isLocal ? -HEAD_START : 0;
      this.endpoint = endpoint;
      this.store = store;
    }

    /** Says that it could not be reached, was slow, or did not answer as one of ours. */
    void avoid() {
      synchronized (IngestProcesses.this) {
        usableFromNanos = System.nanoTime() + AVOID_FOR.toNanos();
      }
    }

    /** Must follow {@link #choose}. */
    void release() {
      synchronized (IngestProcesses.this) {
        underWay--;
      }
    }
  }

  private final Failover servers;
  private final Function<URI, Endpoint> endpoints;
  private final Predicate<String> isLocal;
  private final ReentrantLock listing = new ReentrantLock();
  private volatile Map<String, Taker> takers = Map.of();
  private volatile long nextListingNanos = System.nanoTime();

  IngestProcesses(List<Endpoint> servers, Function<URI, Endpoint> endpoints) {
    this(servers, endpoints, host -> ThisMachine.NAMES.contains(host));
  }

  IngestProcesses(
      List<Endpoint> servers, Function<URI, Endpoint> endpoints, Predicate<String> isLocal) {
    this.isLocal = isLocal;
    this.servers = new Failover(servers, Duration.ZERO, Optional.empty());
    this.endpoints = endpoints;
  }

  static Listing listedBy(Failover servers) {
    return WIRE.read(servers.askFor("urls", new Request("GET", "/v1/ingest")), Listing.class);
  }

  /**
   * Returns any of those that have the fewest of this client's uploads, but none that was tried.
   */
  Optional<Taker> choose(Collection<Taker> tried) {
    listIfDue();
    List<Taker> all = new ArrayList<>(takers.values());
    Collections.shuffle(all, ThreadLocalRandom.current());
    long now = System.nanoTime();
    synchronized (this) {
      Optional<Taker> best =
          all.stream()
              .filter(it -> now - it.usableFromNanos >= 0 && !tried.contains(it))
              .min(Comparator.comparingInt(it -> it.underWay));
      best.ifPresent(it -> it.underWay++);
      return best;
    }
  }

  boolean areListed() {
    listIfDue();
    return !takers.isEmpty();
  }

  /** Only a caller that has no list waits for another's question. */
  private void listIfDue() {
    if (takers.isEmpty()) {
      listing.lock();
    } else if (!listing.tryLock()) {
      return;
    }
    try {
      if (System.nanoTime() - nextListingNanos >= 0) {
        list();
        nextListingNanos = System.nanoTime() + LIST_EVERY.toNanos();
      }
    } finally {
      listing.unlock();
    }
  }

  private void list() {
    try {
      Listing listed = listedBy(servers);
      Map<String, Taker> next = new HashMap<>();
      for (String url : listed.urls()) {
        // A token that is meant for TLS must not leave in the clear.
        if (url.startsWith("https:") || !servers.anyUsesTls()) {
          String key = listed.store() + " " + url;
          next.put(
              key,
              Objects.requireNonNullElseGet(
                  takers.get(key), () -> takerAt(Endpoint.parseUrl(url), listed.store())));
        }
      }
      takers = !takers.isEmpty() || reachesAny(next.values()) ? next : Map.of();
    } catch (DeltaForgeException ignored) {
      // The last list stands. If the servers are away, the upload itself says so.
    }
  }

  private Taker takerAt(URI url, String store) {
    return new Taker(endpoints.apply(url), store, isLocal.test(url.getHost()));
  }

  /** A class of its own, so that the name is resolved once, and only on a cluster. */
  private static final class ThisMachine {
    static final List<String> NAMES = names();

    private static List<String> names() {
      try {
        InetAddress own = InetAddress.getLocalHost();
        return List.of(own.getHostName(), own.getCanonicalHostName(), own.getHostAddress());
      } catch (UnknownHostException nameless) {
        return List.of();
      }
    }
  }

  private static boolean reachesAny(Collection<Taker> listed) {
    if (listed.isEmpty()) {
      return false;
    }
    var answered = new CompletableFuture<Boolean>();
    // Thousands of clients must not all probe the same three.
    List<Taker> shuffled = new ArrayList<>(listed);
    Collections.shuffle(shuffled, ThreadLocalRandom.current());
    shuffled.stream()
        .limit(PROBED_AT_FIRST)
        .forEach(it -> it.endpoint.whenAlive(() -> answered.complete(true)));
    return answered.completeOnTimeout(false, FIRST_PROBE.toMillis(), TimeUnit.MILLISECONDS).join();
  }
}
