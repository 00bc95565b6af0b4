package dev.deltaforge.spark.placement;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.engine.exchange.Lanes;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Matches lanes to workers: rendezvous hashing, with no core taking a second lane while another has
 * none.
 *
 * <p>Each worker has a fixed liking for each partition, and likes a lane as much as the best
 * partition in it. The strongest likings are served first. So a change of workers moves few lanes,
 * and when the lanes are cut anew a worker tends to keep some of what it had. A worker that is away
 * keeps its lanes, and only those go to stand-ins.
 */
final class Homes {
  private static final Hasher64 HASH = Hashing.komihash5_0();
  private static final int FIELD_BITS = 16;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  private final List<Worker> workers;
  private final Lanes lanes;
  private final Worker[] byLane;

  Homes(int partitions, List<Worker> workers) {
    this.workers = workers;
    int cores = workers.stream().mapToInt(Worker::cores).sum();
    lanes = new Lanes(lanes(Math.max(1, cores), partitions), partitions);
    byLane = new Worker[lanes.count()];
    long[] pairs = pairsByLiking(partitions);
    int[] loads = new int[workers.size()];
    match(pairs, loads, worker -> true);
    Arrays.setAll(
        byLane, lane -> byLane[lane] == null || byLane[lane].isAway() ? null : byLane[lane]);
    match(pairs, loads, worker -> !worker.isAway());
  }

  /**
   * Returns the fewest lanes whose longest is as short as these cores allow. It changes only now
   * and then with the cores, and those left over are there to stand in for others.
   */
  static int lanes(int cores, int partitions) {
    int longest = (partitions + cores - 1) / cores;
    return (partitions + longest - 1) / longest;
  }

  Lanes lanes() {
    return lanes;
  }

  /** Returns the executors that suit a lane best, or none if there are none at all. */
  List<String> executors(int lane) {
    return byLane[lane] == null ? List.of() : byLane[lane].executors();
  }

  /** Returns every (rank, lane, worker), packed and in order. The best rank is the lowest. */
  private long[] pairsByLiking(int partitions) {
    int lanes = byLane.length;
    long[] pairs = new long[lanes * workers.size()];
    for (int worker = 0; worker < workers.size(); worker++) {
      long seed = HASH.hashBytesToLong(workers.get(worker).name().getBytes(UTF_8));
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

  private void match(long[] pairs, int[] loads, Predicate<Worker> eligible) {
    if (workers.stream().noneMatch(eligible)) {
      return;
    }
    for (int perCore = 1; Arrays.asList(byLane).contains(null); perCore++) {
      for (long pair : pairs) {
        int lane = (int) (pair >> FIELD_BITS) & FIELD_MASK;
        int index = (int) pair & FIELD_MASK;
        Worker worker = workers.get(index);
        if (byLane[lane] == null
            && loads[index] < perCore * worker.cores()
            && eligible.test(worker)) {
          byLane[lane] = worker;
          loads[index]++;
        }
      }
    }
  }
}
