package dev.deltaforge.spark.runner;

import dev.deltaforge.spark.exchange.Link;
import dev.deltaforge.spark.placement.ExecutorRegistry;
import dev.deltaforge.spark.worker.Residents;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Chooses the resident workers for one workflow's shards. Confined to its thread. */
final class ResidentHosts {
  /** A worker that a run waits for is probed after so long. */
  static final Duration QUIET = Duration.ofMillis(250);

  private static final Duration POLL = Duration.ofMillis(2);

  /** The first retry stays with the task's warm cache. */
  private static final int FAILURES_TO_MOVE = 2;

  private final ExecutorRegistry registry;
  private final Residents residents;
  private final long workflow;

  /** The worker of each shard, to which its pieces are pushed. It is null if there was none. */
  private final Link[] hosts;

  /** The shards that were taken from workers whose executors are cold. */
  private final Map<Integer, Link> spared = new HashMap<>();

  ResidentHosts(ExecutorRegistry registry, Residents residents, long workflow, int shards) {
    this.registry = registry;
    this.residents = residents;
    this.workflow = workflow;
    hosts = new Link[shards];
    Map<String, Integer> loads = new HashMap<>();
    for (int shard = 0; shard < shards; shard++) {
      Optional<String> executor =
          registry.preferredExecutors(shard, shards).stream()
              .min(Comparator.comparing(id -> loads.getOrDefault(id, 0)));
      executor.ifPresent(id -> loads.merge(id, 1, Integer::sum));
      hosts[shard] = executor.flatMap(id -> residents.linkTo(id, workflow)).orElse(null);
    }
    // A few warm workers would take longer over all shards than the cold ones over their own.
    if (2 * loads.keySet().stream().filter(residents::isCold).count() > loads.size()) {
      loads.keySet().forEach(residents::markWarm);
    }
  }

  /** Returns false if a firewall, say, keeps the driver from most. It waits for new links. */
  boolean areReachable() {
    if (Arrays.asList(hosts).contains(null)) {
      return false;
    }
    while (true) {
      boolean isOpen = Stream.of(hosts).anyMatch(Link::isConnecting);
      if (2 * Stream.of(hosts).filter(it -> !it.isConnecting() && it.answers()).count()
          >= hosts.length) {
        return true;
      } else if (!isOpen || Thread.currentThread().isInterrupted()) {
        return false;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  /**
   * Moves the shards of workers that are cold or do not answer, and returns the worker of each
   * shard.
   */
  List<Link> current() {
    for (int shard = 0; shard < hosts.length; shard++) {
      if (isCold(hosts[shard])) {
        spared.putIfAbsent(shard, hosts[shard]);
      }
      if (!hosts[shard].answers() || isCold(hosts[shard])) {
        hosts[shard].probe(QUIET);
        hosts[shard] = best(shard, any -> true).orElse(hosts[shard]);
      }
    }
    return List.of(hosts);
  }

  /** Returns the cold workers that would otherwise have run a shard, by shard. */
  Map<Integer, Link> spared() {
    return spared;
  }

  int shardsOn(Link link) {
    return Collections.frequency(Arrays.asList(hosts), link);
  }

  /** Notes where a shard's task has finished, since what it sent to its own shard lies there. */
  void finishedOn(int shard, Link link) {
    hosts[shard] = link;
  }

  /** Returns the best of the {@code eligible} workers for another attempt of a task. */
  Optional<Link> forAttempt(ResidentTask task, Predicate<Link> eligible) {
    Predicate<Link> isFree = eligible.and(link -> !task.runsOn(link));
    if (task.only != null) {
      return Optional.of(task.only).filter(isFree);
    }
    Predicate<Link> isSound =
        link -> Collections.frequency(task.failedOn, link.address().executor()) < FAILURES_TO_MOVE;
    return best(task.shard(), isFree.and(isSound)).or(() -> best(task.shard(), isFree));
  }

  private boolean isCold(Link link) {
    return residents.isCold(link.address().executor());
  }

  /**
   * Tries the shard's present worker, those that cache its state, and then any. Cold ones come
   * last.
   */
  private Optional<Link> best(int shard, Predicate<Link> eligible) {
    if (hosts[shard].answers() && !isCold(hosts[shard]) && eligible.test(hosts[shard])) {
      return Optional.of(hosts[shard]);
    }
    List<String> others = new ArrayList<>(residents.executors());
    others.removeAll(registry.excluded());
    Collections.rotate(others, shard);
    List<String> all = new ArrayList<>(registry.preferredExecutors(shard, hosts.length));
    all.addAll(registry.standbyExecutors(shard, hosts.length));
    all.addAll(others);
    all.sort(Comparator.comparing(residents::isCold));
    return all.stream()
        .filter(registry::isAlive)
        .flatMap(executor -> residents.linkTo(executor, workflow).stream())
        .filter(eligible.and(Link::answers))
        .findFirst();
  }
}
