package dev.deltaforge.spark.worker;

import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.spark.exchange.Address;
import dev.deltaforge.spark.exchange.Arrivals;
import dev.deltaforge.spark.exchange.Link;
import dev.deltaforge.spark.exchange.Links;
import dev.deltaforge.spark.exchange.Parcel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;

/** The driver's links to the {@link ResidentWorker}s of one application. Thread-safe. */
public final class Residents extends SparkListener implements Link.Receiver, AutoCloseable {
  /** For the parcels that pass through the driver, beyond which they wait on its disk. */
  private static final long MEMORY_BYTES = 64 << 20;

  private record Open(
      Arrivals passing, Consumer<ResidentCalls.Report> reports, Set<Link> used, long startNanos) {}

  private final Links links;
  private final Map<String, Address> addresses = new ConcurrentHashMap<>();
  private final Map<Long, Open> open = new ConcurrentHashMap<>();
  private final AtomicLong memory = new AtomicLong(MEMORY_BYTES);
  private final AtomicLong numbers = new AtomicLong();

  /** The executors that came after the first workflow, and whether each is being warmed up. */
  private final Map<String, Boolean> cold = new ConcurrentHashMap<>();

  Residents(String secret) {
    links = new Links(secret, this);
  }

  /** Links are not encrypted, so there are none where Spark's own connections are. */
  public static boolean areAllowed(SparkConf conf) {
    return Stream.of(
            "spark.network.crypto.enabled",
            "spark.authenticate.enableSaslEncryption",
            "spark.ssl.rpc.enabled")
        .noneMatch(setting -> conf.getBoolean(setting, false));
  }

  /** Notes where an executor listens. */
  public void introduce(Address address) {
    if (numbers.get() > 0 && !addresses.containsKey(address.executor())) {
      cold.put(address.executor(), false);
    }
    addresses.put(address.executor(), address);
  }

  /** Returns whether an executor has yet to load and compile what the others have. */
  public boolean isCold(String executor) {
    return cold.containsKey(executor);
  }

  /** Returns true once for a cold executor. That caller must warm it up, and then say so. */
  public boolean claimCold(String executor) {
    return cold.replace(executor, false, true);
  }

  public void markWarm(String executor) {
    cold.remove(executor);
  }

  /** Returns a number for a workflow, a stage or an attempt. Each is higher than the last. */
  public long nextNumber() {
    return numbers.incrementAndGet();
  }

  /** Returns the executors that have a resident worker. */
  public Set<String> executors() {
    return addresses.keySet();
  }

  /** Returns the link to an executor, which will be told when the workflow ends. */
  public Optional<Link> linkTo(String executor, long workflow) {
    Optional<Link> link = Optional.ofNullable(addresses.get(executor)).map(links::to);
    link.ifPresent(open.get(workflow).used()::add);
    return link;
  }

  /** Returns the number of a new workflow, whose reports go to a consumer that must not wait. */
  public synchronized long begin(Consumer<ResidentCalls.Report> reports) {
    long workflow = nextNumber();
    Spool spool = new Spool(Path.of(System.getProperty("java.io.tmpdir")), memory);
    open.put(
        workflow,
        new Open(new Arrivals(spool), reports, ConcurrentHashMap.newKeySet(), System.nanoTime()));
    return workflow;
  }

  boolean hasWorkflowOlderThan(Duration age) {
    return open.values().stream()
        .anyMatch(it -> System.nanoTime() - it.startNanos() > age.toNanos());
  }

  /** Has the workers kill a workflow's attempts, and drop its pieces. */
  public synchronized void end(long workflow) {
    Open ended = open.remove(workflow);
    if (ended != null) {
      var call = new ResidentCalls.Ended(numbers.get(), Set.copyOf(open.keySet()));
      ended.used().forEach(link -> link.send(call));
      ended.passing().close();
    }
  }

  @Override
  public void onExecutorRemoved(SparkListenerExecutorRemoved event) {
    Optional.ofNullable(addresses.remove(event.executorId())).ifPresent(links::drop);
    cold.remove(event.executorId());
  }

  @Override
  public Optional<Arrivals> arrivalsOf(long workflow) {
    return Optional.ofNullable(open.get(workflow)).map(Open::passing);
  }

  @Override
  public void receive(Link from, Object message) {
    if (message instanceof Parcel parcel) {
      if (addresses.containsKey(parcel.to().executor())) {
        links.to(parcel.to()).send(parcel);
      }
    } else if (message instanceof ResidentCalls.Report report) {
      Optional.ofNullable(open.get(report.workflow())).ifPresent(it -> it.reports().accept(report));
    }
  }

  /** A workflow looks at its links many times a second. */
  @Override
  public void closed(Link link) {}

  @Override
  public void close() {
    links.close();
  }
}
