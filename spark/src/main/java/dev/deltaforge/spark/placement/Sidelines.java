package dev.deltaforge.spark.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Where background work goes: first to the cores that small runs do not use, and then evenly to the
 * homes, so that each keeps a free core for as long as possible.
 */
final class Sidelines {
  /** A worker for each core, in the order in which they are taken. */
  private final List<Worker> cores;

  private final long besideHomes;

  /** One core. The more of its worker's cores are taken before it, the later it is. */
  private record Core(Worker worker, boolean isHome, double share) {}

  Sidelines(List<Worker> workers, Set<String> homeNames) {
    List<Core> all = new ArrayList<>();
    for (Worker worker : workers) {
      for (int core = 1; worker.isHere() && core <= worker.cores(); core++) {
        all.add(
            new Core(worker, homeNames.contains(worker.name()), (double) core / worker.cores()));
      }
    }
    all.sort(Comparator.comparing(Core::isHome).thenComparingDouble(Core::share));
    cores = all.stream().map(Core::worker).toList();
    besideHomes = all.stream().filter(core -> !core.isHome()).count();
  }

  /** Returns the executors for a lane, or none if there are none. */
  List<String> executors(int lane) {
    return cores.isEmpty() ? List.of() : cores.get(lane % cores.size()).executors();
  }

  boolean reachHomes(int lanes) {
    return lanes > besideHomes;
  }
}
