package dev.deltaforge.spark.placement;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.spark.FetchFailed;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.cluster.ExecutorInfo;

/**
 * The workers of one application, as the driver hears of them. Thread-safe.
 *
 * <p>A worker that has just left still counts. It may be restarting, and to cut the lanes anew
 * would cost every worker part of its cache, which is dearer than a few small runs with a stand-in.
 */
public final class Roster extends SparkListener {
  static final Duration GRACE = Duration.ofMinutes(5);
  static final Duration SHUNNED = Duration.ofSeconds(30);

  /** Above this much input for each core, a stand-in's double share costs more than cold caches. */
  static final long BIG_RUN_BYTES = 64L << 20;

  private record Absence(int cores, Instant until) {}

  private record Placement(int lanes, int partitions, List<Worker> workers) {}

  private final InstantSource clock;
  private final Silences silences = new Silences();

  // By executor. It takes part once Spark has added it and it has said where its cache is.
  private final Map<String, ExecutorInfo> executors = new TreeMap<>();
  private final Map<String, String> caches = new HashMap<>();
  private final Map<String, Instant> shunnedUntil = new HashMap<>();

  private final Map<String, Absence> absent = new HashMap<>();
  private long losses;

  // Derived from the above, and asked for once for each task.
  private boolean changed;
  private List<Worker> workers = List.of();
  private Placement placement;
  private Homes homes;

  public Roster(InstantSource clock) {
    this.clock = clock;
  }

  /** Notes that an executor is ready, and has its cache in that folder of its host. */
  public synchronized void introduce(String executor, String cache) {
    caches.put(executor, cache);
    changed = true;
  }

  @Override
  public synchronized void onExecutorAdded(SparkListenerExecutorAdded event) {
    executors.put(event.executorId(), event.executorInfo());
    changed = true;
  }

  @Override
  public synchronized void onExecutorRemoved(SparkListenerExecutorRemoved event) {
    ExecutorInfo executor = executors.remove(event.executorId());
    String cache = caches.remove(event.executorId());
    silences.forget(event.executorId());
    changed = true;
    if (executor != null && cache != null) {
      losses++;
      absent.put(
          executor.executorHost() + cache,
          new Absence(executor.totalCores(), clock.instant().plus(GRACE)));
    }
  }

  /** Output that a peer could not fetch is made again elsewhere: the link may be at fault. */
  @Override
  public synchronized void onTaskEnd(SparkListenerTaskEnd event) {
    if (event.reason() instanceof FetchFailed failure && failure.bmAddress() != null) {
      shunnedUntil.put(failure.bmAddress().executorId(), clock.instant().plus(SHUNNED));
      changed = true;
    }
  }

  public Silences silences() {
    return silences;
  }

  /** Returns how many executors have left, each with the output that it held. */
  public synchronized long losses() {
    return losses;
  }

  /** Returns the cores of the executors that are here. */
  public synchronized int cores() {
    return executors.entrySet().stream()
        .filter(executor -> caches.containsKey(executor.getKey()))
        .mapToInt(executor -> executor.getValue().totalCores())
        .sum();
  }

  /** Returns the names of the workers that are here. */
  public synchronized List<String> present() {
    return workers().stream().filter(worker -> !worker.isAway()).map(Worker::name).toList();
  }

  /** Returns the most tasks that share one executor's heap. */
  public synchronized int tasksPerHeap() {
    return executors.values().stream().mapToInt(ExecutorInfo::totalCores).max().orElse(1);
  }

  /** Returns into how many lanes to cut the partitions for so much input. */
  public synchronized int lanes(long inputBytes, int partitions) {
    int cores = cores();
    if (cores == 0 || inputBytes <= BIG_RUN_BYTES * cores) {
      cores = workers().stream().mapToInt(Worker::cores).sum();
    }
    return Homes.lanes(Math.max(1, cores), partitions);
  }

  /** Returns the locations where Spark should run a lane's task now. */
  public synchronized List<String> home(int lane, int lanes, int partitions) {
    Placement current = new Placement(lanes, partitions, workers());
    if (!current.equals(placement)) {
      homes = new Homes(lanes, partitions, current.workers());
    }
    placement = current;
    return homes.executors(lane);
  }

  private List<Worker> workers() {
    Instant now = clock.instant();
    boolean forgotten = absent.values().removeIf(absence -> absence.until().isBefore(now));
    boolean forgiven = shunnedUntil.values().removeIf(until -> until.isBefore(now));
    if (changed || forgotten || forgiven) {
      workers = listWorkers();
      changed = false;
    }
    return workers;
  }

  private List<Worker> listWorkers() {
    Map<String, Worker> byName = new TreeMap<>();
    executors.forEach(
        (id, executor) -> {
          if (caches.containsKey(id)) {
            String name = executor.executorHost() + caches.get(id);
            List<String> location =
                shunnedUntil.containsKey(id)
                    ? List.of()
                    : List.of("executor_" + executor.executorHost() + "_" + id);
            byName.merge(name, new Worker(name, executor.totalCores(), location), Worker::plus);
          }
        });
    absent.keySet().removeAll(byName.keySet());
    absent.forEach((name, gone) -> byName.put(name, new Worker(name, gone.cores(), List.of())));
    return List.copyOf(byName.values());
  }
}
