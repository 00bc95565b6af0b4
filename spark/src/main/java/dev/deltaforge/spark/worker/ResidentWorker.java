package dev.deltaforge.spark.worker;

import dev.deltaforge.spark.exchange.Address;
import dev.deltaforge.spark.exchange.Arrivals;
import dev.deltaforge.spark.exchange.Exchange;
import dev.deltaforge.spark.exchange.Link;
import dev.deltaforge.spark.exchange.Links;
import dev.deltaforge.spark.exchange.Parcel;
import dev.deltaforge.spark.worker.ResidentCalls.Launch;
import dev.deltaforge.store.io.Daemons;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Takes the tasks of small runs straight from the driver, past Spark's scheduler and shuffle, and
 * holds their pieces until the workflow ends. It decides nothing. Thread-safe.
 */
final class ResidentWorker implements Link.Receiver, AutoCloseable {
  /** A peer is probed about once in a run. */
  private static final Duration PEERS_QUIET = Duration.ofSeconds(5);

  /** Every cluster manager passes it. {@code PluginContext.hostname} throws in an executor. */
  private static final Pattern HOST_ARGUMENT = Pattern.compile(" --hostname (\\S+)");

  private final ExecutorResources resources;
  private final CacheWarmer warmer;
  private final Links links;
  private final ExecutorService threads = Executors.newCachedThreadPool(Daemons.named("resident"));
  private final Map<Long, Exchange> exchanges = new HashMap<>();
  private final Map<Long, ResidentAttempt> attempts = new ConcurrentHashMap<>();
  private ResidentCalls.Ended ended = new ResidentCalls.Ended(0, Set.of());
  private Semaphore slots;
  private volatile Address own;
  private volatile Link driver;

  ResidentWorker(ExecutorResources resources, CacheWarmer warmer, String secret) {
    this.resources = resources;
    this.warmer = warmer;
    links = new Links(secret, this);
  }

  /** Returns its address, or nothing if it cannot listen there. Spark then runs all its tasks. */
  Optional<Address> listen() {
    String executor = resources.driver().executorID();
    Matcher argument = HOST_ARGUMENT.matcher(System.getProperty("sun.java.command", ""));
    String host = !executor.equals("driver") && argument.find() ? argument.group(1) : "127.0.0.1";
    try {
      int port = Integer.parseInt(System.getenv().getOrDefault("DELTAFORGE_RESIDENT_PORT", "0"));
      own = links.listen(executor, host, port == 0 ? List.of(0) : List.of(port, port + 1, 0));
    } catch (IOException | IllegalArgumentException e) {
      LoggerFactory.getLogger(ResidentWorker.class)
          .warn(
              "Small runs will be slower, as this executor cannot listen on {}: {}",
              host,
              e.toString());
    }
    return Optional.ofNullable(own);
  }

  @Override
  public Optional<Arrivals> arrivalsOf(long workflow) {
    return exchangeOf(workflow).map(Exchange::arrivals);
  }

  @Override
  public void receive(Link from, Object message) {
    if (message instanceof Parcel parcel) {
      exchangeOf(parcel.workflow()).ifPresent(exchange -> exchange.receive(parcel));
    } else {
      obey(from, message);
    }
  }

  /** The driver takes all that it did over a link for lost with it. */
  @Override
  public synchronized void closed(Link link) {
    if (link == driver) {
      drop(workflow -> true);
      driver = null;
    }
  }

  @Override
  public synchronized void close() {
    ended = new ResidentCalls.Ended(Long.MAX_VALUE, Set.of());
    drop(ended::covers);
    links.close();
    threads.shutdown();
  }

  private synchronized void obey(Link from, Object call) {
    if (driver != null && driver != from) {
      driver.close();
      closed(driver);
    }
    driver = from;
    if (call instanceof Launch launch) {
      exchangeOf(launch.workflow()).ifPresent(exchange -> start(launch, exchange, from));
    } else if (call instanceof ResidentCalls.Kill kill) {
      Optional.ofNullable(attempts.get(kill.attempt())).ifPresent(ResidentAttempt::kill);
    } else if (call instanceof ResidentCalls.Resend resend) {
      exchangeOf(resend.workflow())
          .flatMap(exchange -> exchange.copy(resend.piece(), resend.to()))
          .ifPresent(from::send);
    } else {
      ended = (ResidentCalls.Ended) call;
      drop(ended::covers);
    }
  }

  private void start(Launch launch, Exchange exchange, Link from) {
    if (slots == null) {
      slots = new Semaphore(ResidentAttempt.SLOTS_OF_A_CORE * launch.work().tasksPerHeap(), true);
    }
    ResidentAttempt attempt = new ResidentAttempt(launch, exchange, slots, from);
    attempts.put(launch.attempt(), attempt);
    threads.execute(
        () -> {
          warmer.taskStarted();
          try {
            attempt.run();
          } finally {
            attempts.remove(launch.attempt(), attempt);
            warmer.taskEnded();
          }
        });
  }

  private synchronized Optional<Exchange> exchangeOf(long workflow) {
    return ended.covers(workflow)
        ? Optional.empty()
        : Optional.of(
            exchanges.computeIfAbsent(
                workflow, first -> new Exchange(workflow, own, resources.spool(), this::send)));
  }

  /** The driver passes on what cannot go straight to a peer. */
  private void send(Parcel parcel) {
    Link peer = links.to(parcel.to());
    Link detour = driver;
    (peer.answers() || detour == null ? peer : detour).send(parcel);
    peer.probe(PEERS_QUIET);
  }

  private void drop(LongPredicate hasEnded) {
    attempts.values().stream()
        .filter(attempt -> hasEnded.test(attempt.workflow()))
        .forEach(ResidentAttempt::kill);
    for (long workflow : List.copyOf(exchanges.keySet())) {
      if (hasEnded.test(workflow)) {
        exchanges.remove(workflow).close();
      }
    }
  }
}
