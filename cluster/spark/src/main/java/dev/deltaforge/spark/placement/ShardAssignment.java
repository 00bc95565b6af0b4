package dev.deltaforge.spark.placement;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.engine.shuffle.Shards;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Assigns shards to workers by rendezvous hashing, with no core taking a second shard while another
 * has none.
 *
 * <p>Each pair of a worker and a partition has a fixed score, and a worker's score for a shard is
 * its best score for any partition in it. Pairs are matched in the order of their scores. So a
 * change of workers moves few shards, and when the number of shards changes a worker tends to keep
 * some of its partitions. A worker that is away keeps its shards, and only those run on
 * substitutes.
 *
 * <p>A cold cache makes a small run's task thirty times as slow. So each shard has a standby
 * replica: a second worker that caches its state, and is the first choice of substitute. That is a
 * worker without a shard if there are enough of those, and otherwise the worker of the next shard.
 */
final class ShardAssignment {
  private static final Hasher64 HASH = Hashing.komihash5_0();
  private static final int FIELD_BITS = 16;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  private static final int NOBODY = -1;

  private final List<Worker> workers;
  private final Set<String> slowHosts;
  private final Shards shards;
  private final long[] pairs;

  /** For each shard, the index of its worker, which may be away. */
  private final int[] owners;

  /** The owners once the workers that are away are forgotten, as they are by a new leader. */
  private final int[] successors;

  /** For each shard, the index of its standby replica, or {@link #NOBODY}. */
  private final int[] standbys;

  /** The owners with substitutes, by how many shards a run has. */
  private final Map<Integer, int[]> hosts = new HashMap<>();

  /** The executors that small runs depend on, or null until somebody asks. */
  private Set<String> needed;

  private ShardAssignment(
      int partitions,
      List<Worker> workers,
      int mostCores,
      Set<String> slowHosts,
      boolean hasStandbys) {
    this.slowHosts = slowHosts;
    this.workers = workers;
    int cores = coresOf(worker -> true);
    shards = new Shards(Shards.fewest(Math.min(cores, mostCores), partitions), partitions);
    pairs = pairsByScore(partitions);
    owners = matchAmong(worker -> true);
    int coresHere = coresOf(Worker::isHere);
    successors =
        shards.count() <= coresHere && coresHere < cores ? matchAmong(Worker::isHere) : owners;
    standbys = hasStandbys ? chooseStandbys() : nobodyForEachShard();
  }

  /** Returns the assignment to preferred workers, which uses at most {@code mostCores} cores. */
  static ShardAssignment ofState(
      int partitions, List<Worker> workers, int mostCores, Set<String> slowHosts) {
    return new ShardAssignment(partitions, workers, mostCores, slowHosts, true);
  }

  /** Returns the assignment for a run that is too large for those, which uses all the workers. */
  static ShardAssignment ofLargeRuns(int partitions, List<Worker> workers) {
    return new ShardAssignment(partitions, workers, Integer.MAX_VALUE, Set.of(), false);
  }

  Shards shards() {
    return shards;
  }

  /** Returns the executors that suit one of so many shards best, or none if there are none. */
  List<String> executors(int shard, int count) {
    return executorsOf(
        hosts.computeIfAbsent(count, this::withSubstitutes)[usualShardOf(shard, count)]);
  }

  /** Returns the names of the workers that run the usual shards now, substitutes included. */
  List<String> workerNames() {
    return IntStream.of(hosts.computeIfAbsent(owners.length, this::withSubstitutes))
        .filter(worker -> worker != NOBODY)
        .distinct()
        .mapToObj(worker -> workers.get(worker).name())
        .toList();
  }

  /** Returns the executors of a shard's standby replica, if the run's shards are the usual ones. */
  List<String> standby(int shard, int count) {
    return executorsOf(standbyOf(shard, count));
  }

  /** Returns the executors that will have one of the usual shards if nobody comes back. */
  List<String> successor(int shard) {
    return executorsOf(successors[shard]);
  }

  /**
   * Returns whether an executor is a usual shard's owner, substitute, standby replica or successor.
   */
  boolean dependOn(String executor) {
    if (needed == null) {
      needed =
          Stream.of(
                  hosts.computeIfAbsent(owners.length, this::withSubstitutes), standbys, successors)
              .flatMapToInt(IntStream::of)
              .mapToObj(this::executorsOf)
              .flatMap(List::stream)
              .collect(Collectors.toSet());
    }
    return needed.contains(executor);
  }

  ShardCoverage coverage() {
    int onPreferred = 0;
    int onStandby = 0;
    for (int shard = 0; shard < owners.length; shard++) {
      if (!executorsOf(owners[shard]).isEmpty()) {
        onPreferred++;
      } else if (!executorsOf(standbys[shard]).isEmpty()) {
        onStandby++;
      }
    }
    return new ShardCoverage(owners.length, onPreferred, onStandby);
  }

  private List<String> executorsOf(int worker) {
    return worker == NOBODY ? List.of() : workers.get(worker).executors();
  }

  /**
   * A run with another number of shards is large, and gains more from an idle core than from a warm
   * cache.
   */
  private int standbyOf(int shard, int count) {
    return count == owners.length ? standbys[shard] : NOBODY;
  }

  private int[] chooseStandbys() {
    Set<String> busy =
        IntStream.of(owners)
            .filter(owner -> owner != NOBODY)
            .mapToObj(owner -> workers.get(owner).name())
            .collect(Collectors.toSet());
    Predicate<Worker> isSpare = worker -> !busy.contains(worker.name());
    return coresOf(isSpare) >= owners.length
        ? matchAmong(isSpare)
        : IntStream.range(0, owners.length).map(this::nextOwner).toArray();
  }

  private int nextOwner(int shard) {
    for (int step = 1; step < owners.length; step++) {
      int next = owners[(shard + step) % owners.length];
      if (next != owners[shard]) {
        return next;
      }
    }
    return NOBODY;
  }

  /** Maps one of {@code count} shards to the usual shard that contains its middle partition. */
  private int usualShardOf(int shard, int count) {
    return (2 * shard + 1) * shards.count() / (2 * count);
  }

  /**
   * A run with fewer shards leaves some preferred workers idle, and those are the first
   * substitutes.
   */
  private int[] withSubstitutes(int count) {
    int[] byShard = owners.clone();
    int[] loads = new int[workers.size()];
    for (int usual :
        IntStream.range(0, count).map(shard -> usualShardOf(shard, count)).distinct().toArray()) {
      byShard[usual] =
          IntStream.of(owners[usual], standbyOf(usual, count))
              .filter(worker -> !executorsOf(worker).isEmpty())
              .findFirst()
              .orElse(NOBODY);
      if (byShard[usual] != NOBODY) {
        loads[byShard[usual]]++;
      }
    }
    match(byShard, loads, Worker::isHere);
    return byShard;
  }

  /** Leaves slow hosts out, if the others have a core for each shard. */
  private int[] matchAmong(Predicate<Worker> eligible) {
    int[] byShard = nobodyForEachShard();
    Predicate<Worker> fast = eligible.and(worker -> !slowHosts.contains(worker.host()));
    match(byShard, new int[workers.size()], coresOf(fast) >= byShard.length ? fast : eligible);
    return byShard;
  }

  private int[] nobodyForEachShard() {
    int[] byShard = new int[shards.count()];
    Arrays.fill(byShard, NOBODY);
    return byShard;
  }

  private int coresOf(Predicate<Worker> counted) {
    return workers.stream().filter(counted).mapToInt(Worker::cores).sum();
  }

  /** Returns every (rank, shard, worker), packed and in order. The best rank is the lowest. */
  private long[] pairsByScore(int partitions) {
    int shards = this.shards.count();
    long[] pairs = new long[shards * workers.size()];
    List<String> seats = Seats.of(workers);
    for (int worker = 0; worker < workers.size(); worker++) {
      long seed = HASH.hashBytesToLong(seats.get(worker).getBytes(UTF_8));
      int[] ranks = new int[shards];
      Arrays.fill(ranks, Integer.MAX_VALUE);
      for (int partition = 0; partition < partitions; partition++) {
        int shard = (int) ((long) partition * shards / partitions);
        ranks[shard] = Math.min(ranks[shard], (int) HASH.hashLongLongToLong(seed, partition));
      }
      for (int shard = 0; shard < shards; shard++) {
        pairs[worker * shards + shard] =
            (long) ranks[shard] << 2 * FIELD_BITS | (long) shard << FIELD_BITS | worker;
      }
    }
    Arrays.sort(pairs);
    return pairs;
  }

  private void match(int[] byShard, int[] loads, Predicate<Worker> eligible) {
    if (workers.stream().noneMatch(eligible)) {
      return;
    }
    for (int perCore = 1; IntStream.of(byShard).anyMatch(host -> host == NOBODY); perCore++) {
      for (long pair : pairs) {
        int shard = (int) (pair >> FIELD_BITS) & FIELD_MASK;
        int index = (int) pair & FIELD_MASK;
        Worker worker = workers.get(index);
        if (byShard[shard] == NOBODY
            && loads[index] < perCore * worker.cores()
            && eligible.test(worker)) {
          byShard[shard] = index;
          loads[index]++;
        }
      }
    }
  }
}
