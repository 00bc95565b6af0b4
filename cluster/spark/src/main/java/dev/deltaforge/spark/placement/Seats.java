package dev.deltaforge.spark.placement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A worker's <em>seat</em> is the text whose hash chooses its shards: usually its host.
 *
 * <p>On a shared cluster a lost executor is replaced somewhere else, and every new pod has a new
 * address. A new hash would move other workers' shards too, away from their caches. So there a
 * replacement inherits the vacant seat.
 */
final class Seats {
  private final Map<String, String> byWorker = new HashMap<>();
  private final Queue<String> vacant = new ArrayDeque<>();

  /** Returns each worker's seat. Until a worker's executor has come, only its host is known. */
  static List<String> of(List<Worker> workers) {
    Map<String, Long> onHost =
        workers.stream().collect(Collectors.groupingBy(Worker::host, Collectors.counting()));
    return workers.stream()
        .map(
            it ->
                it.seat() != null ? it.seat() : onHost.get(it.host()) == 1 ? it.host() : it.name())
        .toList();
  }

  /** Returns the workers, in the seats that they had in the last call or else in vacant ones. */
  List<Worker> handOver(List<Worker> workers) {
    Set<String> names = workers.stream().map(Worker::name).collect(Collectors.toSet());
    for (String name : List.copyOf(byWorker.keySet())) {
      if (!names.contains(name)) {
        vacant.add(byWorker.remove(name));
      }
    }
    List<String> own = of(workers);
    List<Worker> seated = new ArrayList<>();
    for (Worker worker : workers) {
      String seat = byWorker.get(worker.name());
      if (seat == null) {
        seat = take(own.get(seated.size()));
        byWorker.put(worker.name(), seat);
      }
      seated.add(
          new Worker(worker.name(), worker.host(), worker.cores(), worker.executors(), seat));
    }
    return seated;
  }

  private String take(String own) {
    if (!vacant.isEmpty()) {
      return vacant.remove(own) ? own : vacant.remove();
    }
    // An address may be given out again while an heir still has its seat.
    return byWorker.containsValue(own) ? take(own + "+") : own;
  }
}
