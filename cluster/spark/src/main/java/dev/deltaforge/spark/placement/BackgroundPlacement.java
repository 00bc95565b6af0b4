package dev.deltaforge.spark.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Where background work goes: first to the cores that small runs do not use, and then evenly to the
 * preferred workers, so that each keeps a free core for as long as possible.
 */
final class BackgroundPlacement {
  /** A worker for each core, in the order in which they are taken. */
  private final List<Worker> cores;

  private final long otherCores;

  /** One core. The more of its worker's cores are taken before it, the later it is. */
  private record Core(Worker worker, boolean isPreferred, double share) {}

  BackgroundPlacement(List<Worker> workers, Set<String> preferredNames) {
    List<Core> all = new ArrayList<>();
    for (Worker worker : workers) {
      for (int core = 1; worker.isHere() && core <= worker.cores(); core++) {
        all.add(
            new Core(
                worker, preferredNames.contains(worker.name()), (double) core / worker.cores()));
      }
    }
    all.sort(Comparator.comparing(Core::isPreferred).thenComparingDouble(Core::share));
    cores = all.stream().map(Core::worker).toList();
    otherCores = all.stream().filter(core -> !core.isPreferred()).count();
  }

  /** Returns the executors for a shard, or none if there are none. */
  List<String> executors(int shard) {
    return cores.isEmpty() ? List.of() : cores.get(shard % cores.size()).executors();
  }

  boolean reachesPreferred(int shards) {
    return shards > otherCores;
  }
}
