package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.task.SmallRuns;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.worker.link.Address;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a leader's {@link Pairs} up to date, connected and recorded. Thread-safe. */
final class Placement implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Placement.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration FOR_A_FIRST_ANSWER = Duration.ofSeconds(3);

  /** The workers at one moment. There are no pairs if none is in reach. */
  record View(Pairs pairs, List<Member> listed) {
    int threads() {
      return Math.max(pairs.shards(), listed.stream().mapToInt(Member::threads).sum());
    }
  }

  private final WorkerSource source;
  private final WorkerPool pool;
  private final Pairing pairing;
  private final PairsRecord record;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Daemons.named("placement"));
  private volatile View view;
  private volatile Pairs recorded;

  /** {@code chore} runs once a second, on the thread that looks after the workers. */
  Placement(
      WorkerSource source,
      WorkerPool pool,
      Store store,
      SmallRuns settings,
      Consumer<Pairs> chore) {
    this.source = source;
    this.pool = pool;
    record = new PairsRecord(store.storage(), listsAll() ? Folders.PAIRS : Folders.EXECUTOR_PAIRS);
    recorded = record.read();
    pairing = new Pairing(recorded, store.partitions(), settings.workers());
    pairing.growTo(source.deservedBy(0));
    if (!source.outlivesLeaders()) {
      pairing.awaitNobody();
    }

    long start = System.nanoTime();
    while (mayGetPairs(Duration.ofNanos(System.nanoTime() - start))) {
      LockSupport.parkNanos(PERIOD.toNanos() / 50);
    }
    var unused =
        timer.scheduleWithFixedDelay(
            () -> tend(chore), PERIOD.toMillis(), PERIOD.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Looks again first while nothing depends on the pairs, since workers may still be coming. */
  synchronized View view() {
    return pairing.isSettled() && view.pairs.shards() > 0 ? view : refresh();
  }

  List<Member> listed() {
    return view.listed;
  }

  /** Returns whether large work has no other workers than the listed ones. */
  boolean listsAll() {
    return source.outlivesLeaders();
  }

  /** Returns the view for work that will fill caches. From then on the pairs seldom change. */
  synchronized View settle() {
    View now = view();
    pairing.settle();
    return now;
  }

  /** Notes a size that the store has, or is about to have. */
  synchronized void growTo(long bytes) {
    pairing.growTo(source.deservedBy(bytes));
    refresh();
  }

  @Override
  public void close() {
    timer.shutdown();
  }

  /** A server that has just started has no list yet, but the recorded workers may well answer. */
  private boolean mayGetPairs(Duration waited) {
    View now = refresh();
    return now.listed.isEmpty()
        ? now.pairs.shards() < recorded.shards() && waited.compareTo(PERIOD) < 0
        : now.pairs.shards() == 0 && waited.compareTo(FOR_A_FIRST_ANSWER) < 0;
  }

  private synchronized View refresh() {
    List<Member> listed = source.members();
    Pairs pairs =
        pairing.update(listed, it -> source.outlivesLeaders() && pool.hears(it), System.nanoTime());
    pool.tend(pairs, listed);
    if (view != null && pairing.isSettled() && view.pairs.shards() == pairs.shards()) {
      Set<Address> before = Set.copyOf(view.pairs.owners());
      pairs.owners().stream()
          .filter(heir -> !before.contains(heir))
          .forEach(heir -> pool.to(heir).standing().putOnProbation());
    }

    // A team's network may keep the leader from the executors' workers. Then Spark does it all.
    boolean isInReach =
        source.outlivesLeaders()
            ? !listed.isEmpty() || pairs.owners().stream().anyMatch(pool::hears)
            : listed.stream().anyMatch(it -> pool.reaches(it.address()));
    view = new View(isInReach ? pairs : Pairs.NONE, listed);
    return view;
  }

  private void tend(Consumer<Pairs> chore) {
    try {
      chore.accept(view().pairs);
      Pairs now;
      synchronized (this) {
        now = refresh().pairs;
        if (!pairing.isSettled() || now.shards() == 0 || now.equals(recorded)) {
          return;
        }
      }
      if (record.write(now)) {
        LOG.info("Small runs have {} shards, on these workers: {}", now.shards(), now.owners());
        recorded = now;
      }
    } catch (RuntimeException | Error e) {
      LOG.warn("Cannot look after the workers.", e);
    }
  }
}
