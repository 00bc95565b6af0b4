package dev.deltaforge.spark.placement;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.spark.scheduler.cluster.ExecutorInfo;

/**
 * Tracks which executors are here, and which workers have left. An executor takes part once Spark
 * has added it and it has reported where its cache is. Guarded by the lock of {@link
 * ExecutorRegistry}.
 *
 * <p>A worker that has just left still counts, because it may be restarting. To reassign the shards
 * would cost every worker part of its cache, which costs more than a few small runs on a
 * substitute.
 *
 * <p>On a shared cluster only a fixed number of executors are kept, and only those can be preferred
 * workers. The others are borrowed for large runs, and no shard moves when they come or go.
 */
final class WorkerMembership {
  static final Duration GRACE = Duration.ofMinutes(5);

  /** How long after the master listed a worker its executor is thought to be starting. */
  static final Duration START = Duration.ofSeconds(30);

  private record Absence(String host, int cores, Instant until) {
    Worker asWorker(String name) {
      return new Worker(name, host, cores, List.of());
    }
  }

  private final InstantSource clock;
  private final Map<String, ExecutorInfo> executors = new TreeMap<>();
  private final Map<String, String> caches = new HashMap<>();
  private final Map<String, Absence> absent = new HashMap<>();

  /** By host, the workers that the master has listed and whose first executor has not come yet. */
  private final Map<String, Absence> expected = new HashMap<>();

  /** The executors that are not borrowed, in the order in which they were chosen. */
  private final List<String> kept = new ArrayList<>();

  private final Set<String> borrowed = new LinkedHashSet<>();
  private final Seats seats = new Seats();
  private int mostKept = Integer.MAX_VALUE;
  private Instant expectedSince = Instant.MIN;
  private boolean changed;

  WorkerMembership(InstantSource clock) {
    this.clock = clock;
  }

  /** Replaces the workers that are expected. Each must be the only one on its host. */
  void expect(Map<String, Integer> coresByHost) {
    expectedSince = clock.instant();
    Instant until = expectedSince.plus(GRACE);
    expected.clear();
    coresByHost.forEach((host, cores) -> expected.put(host, new Absence(host, cores, until)));
    changed = true;
  }

  /** Returns the cores of the workers that were expected a moment ago, and not listed as here. */
  int coresOnTheirWay() {
    return clock.instant().isBefore(expectedSince.plus(START))
        ? expected.values().stream().mapToInt(Absence::cores).sum()
        : 0;
  }

  void keepAtMost(int executors) {
    mostKept = executors;
    chooseKept();
  }

  void add(String executor, ExecutorInfo info) {
    if (executors.put(executor, info) == null && isIntroduced(executor)) {
      arrived(executor);
    }
  }

  void introduce(String executor, String cache) {
    if (caches.put(executor, cache) == null && executors.containsKey(executor)) {
      arrived(executor);
    }
  }

  void remove(String executor) {
    ExecutorInfo info = executors.remove(executor);
    String cache = caches.remove(executor);
    borrowed.remove(executor);
    if (kept.remove(executor)) {
      absent.put(
          nameOf(info, cache),
          new Absence(info.executorHost(), info.totalCores(), clock.instant().plus(GRACE)));
    }
    chooseKept();
  }

  List<String> borrowed() {
    return List.copyOf(borrowed);
  }

  boolean isIntroduced(String executor) {
    return caches.containsKey(executor);
  }

  /** Returns all that Spark has added, introduced or not. */
  Set<String> executors() {
    return executors.keySet();
  }

  String hostOf(String executor) {
    return executors.get(executor).executorHost();
  }

  int cores() {
    return executors.entrySet().stream()
        .filter(executor -> isIntroduced(executor.getKey()))
        .mapToInt(executor -> executor.getValue().totalCores())
        .sum();
  }

  int mostCoresOfOne() {
    return executors.values().stream().mapToInt(ExecutorInfo::totalCores).max().orElse(1);
  }

  /**
   * Forgets the workers that have been away too long, and returns whether the last list is out of
   * date.
   */
  boolean update() {
    Instant now = clock.instant();
    changed |= absent.values().removeIf(absence -> absence.until().isBefore(now));
    changed |= expected.values().removeIf(absence -> absence.until().isBefore(now));
    return changed;
  }

  /** Lists the workers by name. Those that are away or {@code excluded} have no executors. */
  List<Worker> list(Set<String> excluded) {
    Map<String, Worker> byName = new TreeMap<>();
    kept.forEach(
        id ->
            byName.merge(
                nameOf(executors.get(id), caches.get(id)),
                asWorker(id, "", excluded),
                Worker::plus));
    absent.keySet().removeAll(byName.keySet());
    while (kept.size() + absent.size() > mostKept) {
      // A worker that left has been replaced, and no room is left for it.
      absent.remove(absent.keySet().iterator().next());
    }
    absent.forEach((name, gone) -> byName.put(name, gone.asWorker(name)));
    byName.values().forEach(worker -> expected.remove(worker.host()));
    expected.forEach((host, coming) -> byName.put(host, coming.asWorker(host)));
    changed = false;
    List<Worker> workers = List.copyOf(byName.values());
    return mostKept == Integer.MAX_VALUE ? workers : seats.handOver(workers);
  }

  /**
   * Lists each borrowed executor as a worker of its own, even if it shares a preferred worker's
   * cache.
   */
  List<Worker> listBorrowed(Set<String> excluded) {
    return borrowed.stream().map(id -> asWorker(id, "#" + id, excluded)).toList();
  }

  private void arrived(String executor) {
    borrowed.add(executor);
    chooseKept();
  }

  private void chooseKept() {
    changed = true;
    while (kept.size() > mostKept) {
      borrowed.add(kept.remove(kept.size() - 1));
    }
    for (var next = borrowed.iterator(); next.hasNext() && kept.size() < mostKept; next.remove()) {
      kept.add(next.next());
    }
  }

  private Worker asWorker(String id, String suffix, Set<String> excluded) {
    ExecutorInfo executor = executors.get(id);
    return new Worker(
        nameOf(executor, caches.get(id)) + suffix,
        executor.executorHost(),
        executor.totalCores(),
        excluded.contains(id) ? List.of() : List.of(id));
  }

  private static String nameOf(ExecutorInfo executor, String cache) {
    return executor.executorHost() + cache;
  }
}
