package dev.deltaforge.spark.placement;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  /** Above this much input for each core, a stand-in's double share costs more than cold caches. */
  static final long BIG_RUN_BYTES = 64L << 20;

  /**
   * More lanes would even the work out little further, and the exchange grows with their square.
   */
  private static final int MOST_LANES_PER_HOME = 8;

  private static final int MOST_ROAMING_LANES = 1024;

  private record Absence(int cores, Instant until) {}

  private final InstantSource clock;
  private final int partitions;
  private final Silences silences = new Silences();
  private final Stakes stakes = new Stakes();
  private final Stock stock = new Stock();
  private final Shuffles shuffles = new Shuffles();
  private final Bench bench;

  // By executor. It takes part once Spark has added it and it has said where its cache is.
  private final Map<String, ExecutorInfo> executors = new TreeMap<>();
  private final Map<String, String> caches = new HashMap<>();

  private final Map<String, Absence> absent = new HashMap<>();
  private long losses;

  // Derived from the above, and asked for once for each task.
  private boolean changed;
  private List<Worker> workers = List.of();
  private Set<String> benched = Set.of();
  private Homes homes;

  public Roster(InstantSource clock, int partitions) {
    this.clock = clock;
    this.partitions = partitions;
    bench = new Bench(clock);
  }

  /** Notes that an executor is ready, and has its cache in that folder of its host. */
  public synchronized void introduce(String executor, String cache) {
    caches.put(executor, cache);
    changed = true;
  }

  /** Notes a sign of life, unless it comes from an executor that was given up. */
  public synchronized void heard(String executor, long freeBytes) {
    if (caches.containsKey(executor)) {
      silences.heard(executor);
      shuffles.hasFree(executor, freeBytes);
    }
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
    shuffles.forget(event.executorId());
    bench.forget(event.executorId());
    changed = true;
    if (executor != null && cache != null) {
      losses++;
      absent.put(
          executor.executorHost() + cache,
          new Absence(executor.totalCores(), clock.instant().plus(GRACE)));
    }
  }

  @Override
  public synchronized void onTaskEnd(SparkListenerTaskEnd event) {
    if (event.reason() instanceof FetchFailed) {
      losses++;
    }
    if (executors.containsKey(event.taskInfo().executorId())) {
      bench.judge(event.taskInfo(), event.reason(), executors.keySet());
    }
  }

  public Silences silences() {
    return silences;
  }

  public Stakes stakes() {
    return stakes;
  }

  public Shuffles shuffles() {
    return shuffles;
  }

  public Stock stock() {
    return stock;
  }

  /** Returns the executors that are to get no tasks for now. */
  public synchronized Set<String> benched() {
    refresh();
    return benched;
  }

  /** Returns the files that an executor should hold, or none if it has been told already. */
  public synchronized Stock.Share newsFor(String executor) {
    // Or the homes would be worked out again for each executor that joins a new application.
    return stock.isEmpty() ? Stock.Share.NONE : stock.newsFor(executor, homes());
  }

  /** Returns how often output was lost, with its executor or as a fetch failed. */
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
    return workers().stream().filter(Worker::isHere).map(Worker::name).toList();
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

  /** Returns as {@link #lanes}, but cuts the lanes finer for big work, within the same homes. */
  public synchronized int roamingLanes(long inputBytes, int partitions) {
    int homes =
        Homes.lanes(Math.max(1, workers().stream().mapToInt(Worker::cores).sum()), partitions);
    long worthwhile = Math.min(MOST_LANES_PER_HOME, inputBytes / homes / BIG_RUN_BYTES);
    long each = Math.min(worthwhile, Math.min(MOST_ROAMING_LANES, partitions) / homes);
    return each > 1 ? homes * (int) each : lanes(inputBytes, partitions);
  }

  /** Returns how many of so many lanes share a home. */
  public synchronized int lanesPerHome(int lanes) {
    return Math.max(1, lanes / homes().lanes().count());
  }

  /**
   * Returns the locations where Spark should run a lane's task now. Spark prefers an executor to a
   * host, so the understudy gets only twins, and tasks that cannot wait for their home.
   */
  public synchronized List<String> home(int lane, int lanes) {
    return Stream.concat(
            homes().executors(lane, lanes).stream().map(id -> "executor_" + hostOf(id) + "_" + id),
            homes().understudy(lane, lanes).stream().map(this::hostOf))
        .toList();
  }

  /** Returns for each of so many lanes the hosts where its task should run now. */
  public synchronized List<List<String>> hosts(int lanes) {
    return IntStream.range(0, lanes)
        .mapToObj(lane -> homes().executors(lane, lanes))
        .map(ids -> ids.stream().map(this::hostOf).toList())
        .toList();
  }

  private String hostOf(String executor) {
    return executors.get(executor).executorHost();
  }

  private Homes homes() {
    refresh();
    if (homes == null) {
      homes = new Homes(partitions, workers);
    }
    return homes;
  }

  private List<Worker> workers() {
    refresh();
    return workers;
  }

  private void refresh() {
    Instant now = clock.instant();
    boolean forgotten = absent.values().removeIf(absence -> absence.until().isBefore(now));
    Set<String> seated = bench.executors();
    // If there are no others, a poor executor is better than none.
    Set<String> benchedNow = seated.size() < executors.size() ? seated : Set.of();
    if (changed || forgotten || !benchedNow.equals(benched)) {
      benched = benchedNow;
      workers = listWorkers();
      homes = null;
      changed = false;
    }
  }

  private List<Worker> listWorkers() {
    Map<String, Worker> byName = new TreeMap<>();
    executors.forEach(
        (id, executor) -> {
          if (caches.containsKey(id)) {
            String name = executor.executorHost() + caches.get(id);
            List<String> ids = benched.contains(id) ? List.of() : List.of(id);
            byName.merge(name, new Worker(name, executor.totalCores(), ids), Worker::plus);
          }
        });
    absent.keySet().removeAll(byName.keySet());
    absent.forEach((name, gone) -> byName.put(name, new Worker(name, gone.cores(), List.of())));
    return List.copyOf(byName.values());
  }
}
