package dev.deltaforge.spark.placement;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.engine.exchange.Lanes;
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
 * Matches lanes to workers: rendezvous hashing, with no core taking a second lane while another has
 * none.
 *
 * <p>Each worker has a fixed liking for each partition, and likes a lane as much as the best
 * partition in it. The strongest likings are served first. So a change of workers moves few lanes,
 * and when the lanes are cut anew a worker tends to keep some of what it had. A worker that is away
 * keeps its lanes, and only those go to stand-ins.
 *
 * <p>A cold cache makes a tick's task thirty times as slow. So each lane has an understudy: a
 * worker that keeps its state in reserve and is the first to stand in. That is a worker without a
 * lane if there are enough of those, and else the worker of the next lane.
 */
final class Homes {
  private static final Hasher64 HASH = Hashing.komihash5_0();
  private static final int FIELD_BITS = 16;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  private static final int NOBODY = -1;

  private final List<Worker> workers;
  private final Lanes lanes;
  private final long[] pairs;

  /** For each lane, the index of its worker, who may be away. */
  private final int[] owners;

  /** The owners once those who are away are forgotten, as they are by a new leader. */
  private final int[] heirs;

  /** For each lane, the index of its understudy, or {@link #NOBODY}. */
  private final int[] understudies;

  /** The owners with stand-ins, by how many lanes a run has. */
  private final Map<Integer, int[]> hosts = new HashMap<>();

  /** The executors that small runs depend on, or null until somebody asks. */
  private Set<String> needed;

  private Homes(int partitions, List<Worker> workers, int mostCores, boolean hasUnderstudies) {
    this.workers = workers;
    int cores = coresOf(worker -> true);
    lanes = new Lanes(Capacity.fewestLanes(Math.min(cores, mostCores), partitions), partitions);
    pairs = pairsByLiking(partitions);
    owners = matchAmong(worker -> true);
    int coresHere = coresOf(Worker::isHere);
    heirs = lanes.count() <= coresHere && coresHere < cores ? matchAmong(Worker::isHere) : owners;
    understudies = hasUnderstudies ? chooseUnderstudies() : nobodyForEachLane();
  }

  /** Returns the homes of the saved state, which take at most so many of the workers' cores. */
  static Homes ofState(int partitions, List<Worker> workers, int mostCores) {
    return new Homes(partitions, workers, mostCores, true);
  }

  /** Returns the places for a run too large for those homes, on all the workers. */
  static Homes ofLargeRuns(int partitions, List<Worker> workers) {
    return new Homes(partitions, workers, Integer.MAX_VALUE, false);
  }

  Lanes lanes() {
    return lanes;
  }

  /** Returns the executors that suit one of so many lanes best, or none if there are none. */
  List<String> executors(int lane, int count) {
    return executorsOf(hosts.computeIfAbsent(count, this::withStandIns)[homeOf(lane, count)]);
  }

  /** Returns the names of the workers that run the usual lanes now, stand-ins included. */
  List<String> workerNames() {
    return IntStream.of(hosts.computeIfAbsent(owners.length, this::withStandIns))
        .filter(worker -> worker != NOBODY)
        .distinct()
        .mapToObj(worker -> workers.get(worker).name())
        .toList();
  }

  /** Returns the executors of a lane's understudy, if the run's lanes are the usual ones. */
  List<String> understudy(int lane, int count) {
    return executorsOf(understudyOf(lane, count));
  }

  /** Returns the executors that will have one of the usual lanes if nobody comes back. */
  List<String> heir(int lane) {
    return executorsOf(heirs[lane]);
  }

  /** Returns whether an executor has, stands in for, understudies or will inherit a usual lane. */
  boolean dependOn(String executor) {
    if (needed == null) {
      needed =
          Stream.of(hosts.computeIfAbsent(owners.length, this::withStandIns), understudies, heirs)
              .flatMapToInt(IntStream::of)
              .mapToObj(this::executorsOf)
              .flatMap(List::stream)
              .collect(Collectors.toSet());
    }
    return needed.contains(executor);
  }

  Turnout turnout() {
    int atHome = 0;
    int understudied = 0;
    for (int lane = 0; lane < owners.length; lane++) {
      if (!executorsOf(owners[lane]).isEmpty()) {
        atHome++;
      } else if (!executorsOf(understudies[lane]).isEmpty()) {
        understudied++;
      }
    }
    return new Turnout(owners.length, atHome, understudied);
  }

  private List<String> executorsOf(int worker) {
    return worker == NOBODY ? List.of() : workers.get(worker).executors();
  }

  /** A run that cuts other lanes is big, and wants an idle core more than a warm cache. */
  private int understudyOf(int lane, int count) {
    return count == owners.length ? understudies[lane] : NOBODY;
  }

  private int[] chooseUnderstudies() {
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

  private int nextOwner(int lane) {
    for (int step = 1; step < owners.length; step++) {
      int next = owners[(lane + step) % owners.length];
      if (next != owners[lane]) {
        return next;
      }
    }
    return NOBODY;
  }

  /** However a run cuts its lanes, each is at home where its middle partition is. */
  private int homeOf(int lane, int count) {
    return (2 * lane + 1) * lanes.count() / (2 * count);
  }

  /** A run with fewer lanes leaves some homes idle, and those stand in first. */
  private int[] withStandIns(int count) {
    int[] byLane = owners.clone();
    int[] loads = new int[workers.size()];
    for (int home :
        IntStream.range(0, count).map(lane -> homeOf(lane, count)).distinct().toArray()) {
      byLane[home] =
          IntStream.of(owners[home], understudyOf(home, count))
              .filter(worker -> !executorsOf(worker).isEmpty())
              .findFirst()
              .orElse(NOBODY);
      if (byLane[home] != NOBODY) {
        loads[byLane[home]]++;
      }
    }
    match(byLane, loads, Worker::isHere);
    return byLane;
  }

  private int[] matchAmong(Predicate<Worker> eligible) {
    int[] byLane = nobodyForEachLane();
    match(byLane, new int[workers.size()], eligible);
    return byLane;
  }

  private int[] nobodyForEachLane() {
    int[] byLane = new int[lanes.count()];
    Arrays.fill(byLane, NOBODY);
    return byLane;
  }

  private int coresOf(Predicate<Worker> counted) {
    return workers.stream().filter(counted).mapToInt(Worker::cores).sum();
  }

  /** Returns every (rank, lane, worker), packed and in order. The best rank is the lowest. */
  private long[] pairsByLiking(int partitions) {
    int lanes = this.lanes.count();
    long[] pairs = new long[lanes * workers.size()];
    Map<String, Long> onHost =
        workers.stream().collect(Collectors.groupingBy(Worker::host, Collectors.counting()));
    for (int worker = 0; worker < workers.size(); worker++) {
      // Until a worker's executor has come, only its host is known.
      String host = workers.get(worker).host();
      String identity = onHost.get(host) == 1 ? host : workers.get(worker).name();
      long seed = HASH.hashBytesToLong(identity.getBytes(UTF_8));
      int[] ranks = new int[lanes];
      Arrays.fill(ranks, Integer.MAX_VALUE);
      for (int partition = 0; partition < partitions; partition++) {
        int lane = (int) ((long) partition * lanes / partitions);
        ranks[lane] = Math.min(ranks[lane], (int) HASH.hashLongLongToLong(seed, partition));
      }
      for (int lane = 0; lane < lanes; lane++) {
        pairs[worker * lanes + lane] =
            (long) ranks[lane] << 2 * FIELD_BITS | (long) lane << FIELD_BITS | worker;
      }
    }
    Arrays.sort(pairs);
    return pairs;
  }

  private void match(int[] byLane, int[] loads, Predicate<Worker> eligible) {
    if (workers.stream().noneMatch(eligible)) {
      return;
    }
    for (int perCore = 1; IntStream.of(byLane).anyMatch(host -> host == NOBODY); perCore++) {
      for (long pair : pairs) {
        int lane = (int) (pair >> FIELD_BITS) & FIELD_MASK;
        int index = (int) pair & FIELD_MASK;
        Worker worker = workers.get(index);
        if (byLane[lane] == NOBODY
            && loads[index] < perCore * worker.cores()
            && eligible.test(worker)) {
          byLane[lane] = index;
          loads[index]++;
        }
      }
    }
  }
}
