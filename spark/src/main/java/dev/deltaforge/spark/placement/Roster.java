package dev.deltaforge.spark.placement;

import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.FetchFailed;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.SparkListenerTaskStart;

/**
 * What the driver hears of one application's workers, and where that puts each lane. Thread-safe.
 */
public final class Roster extends SparkListener {
  private final int partitions;
  private final Silences silences = new Silences();
  private final Stakes stakes = new Stakes();
  private final Stock stock = new Stock();
  private final Shuffles shuffles = new Shuffles();
  private final Ring ring = new Ring();
  private final Attendance attendance;
  private final Exclusions exclusions;
  private final Bench bench;
  private final Rests rests;
  private long fetchFailures;
  private int homeWorkers = Integer.MAX_VALUE;
  private long smallRunBytes = Long.MAX_VALUE;

  // Derived from the above, and asked for once for each task.
  private List<Worker> workers = List.of();
  private Set<String> benched = Set.of();
  private Homes homes;
  private Homes largeRuns;
  private Sidelines sidelines;

  public Roster(InstantSource clock, int partitions) {
    this.partitions = partitions;
    attendance = new Attendance(clock);
    exclusions = new Exclusions(clock);
    bench = new Bench(clock, exclusions);
    rests = new Rests(clock);
  }

  /**
   * Keeps the saved state on as many cores as so many of the largest workers have, and also the
   * runs that map at most so many bytes on each of those cores. The cores may belong to any
   * workers. Until this is called, every worker is a home.
   */
  public synchronized void limitHomes(int workers, long smallRunBytes) {
    this.smallRunBytes = smallRunBytes;
    if (workers != homeWorkers) {
      homeWorkers = workers;
      homes = null;
    }
  }

  /** Notes that an executor is ready, and has its cache in that folder of its host. */
  public synchronized void introduce(String executor, String cache) {
    attendance.introduce(executor, cache);
    rests.busy(executor);
  }

  /**
   * Counts these workers as away until their executors come. So the lanes have the homes that they
   * had under the last leader, in whatever order the executors arrive.
   */
  public synchronized void expect(Map<String, Integer> coresByHost) {
    attendance.expect(coresByHost);
  }

  /** Returns how many of the homes are here. */
  public synchronized Turnout turnout() {
    return homes().turnout();
  }

  /** Notes a sign of life, unless it comes from an executor that was given up. */
  public synchronized void heard(String executor, long freeBytes) {
    if (attendance.isIntroduced(executor)) {
      silences.heard(executor);
      shuffles.hasFree(executor, freeBytes);
    }
  }

  /**
   * Returns how long an executor that has just been heard may put off its next pulse. Only one that
   * no small run depends on may do so. A task does not shorten that time, since the executor may
   * hear of it late, or kill it before our code learns of it.
   */
  public synchronized Duration restFor(String executor, boolean isBusy) {
    if (!attendance.isIntroduced(executor)) {
      return Duration.ZERO;
    } else if (isBusy) {
      rests.busy(executor);
    }
    if (!rests.isEarnedBy(executor) || homes().dependOn(executor)) {
      return Duration.ZERO;
    }
    silences.rests(executor, Rests.LENGTH);
    return Rests.LENGTH;
  }

  @Override
  public synchronized void onTaskStart(SparkListenerTaskStart event) {
    String executor = event.taskInfo().executorId();
    if (attendance.isIntroduced(executor)) {
      rests.busy(executor);
    }
  }

  @Override
  public synchronized void onExecutorAdded(SparkListenerExecutorAdded event) {
    attendance.add(event.executorId(), event.executorInfo());
    exclusions.added(event.executorId(), event.executorInfo().executorHost());
  }

  @Override
  public synchronized void onExecutorRemoved(SparkListenerExecutorRemoved event) {
    attendance.remove(event.executorId());
    ring.remove(event.executorId());
    silences.forget(event.executorId());
    shuffles.forget(event.executorId());
    bench.forget(event.executorId());
    rests.forget(event.executorId());
    exclusions.lost(event.executorId(), event.reason());
  }

  @Override
  public synchronized void onTaskEnd(SparkListenerTaskEnd event) {
    if (event.reason() instanceof FetchFailed) {
      fetchFailures++;
    }
    if (attendance.executors().contains(event.taskInfo().executorId())) {
      bench.judge(event.taskInfo(), event.reason(), attendance.executors());
    }
  }

  public Silences silences() {
    return silences;
  }

  public Rests rests() {
    return rests;
  }

  public Exclusions exclusions() {
    return exclusions;
  }

  public Stakes stakes() {
    return stakes;
  }

  public Shuffles shuffles() {
    return shuffles;
  }

  public Ring ring() {
    return ring;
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

  /** Returns how many attempts have found their input lost. */
  public synchronized long fetchFailures() {
    return fetchFailures;
  }

  /** Returns the cores of the executors that are here. */
  public synchronized int cores() {
    return attendance.cores();
  }

  /** Returns the names of the workers that are here. */
  public synchronized List<String> present() {
    return workers().stream().filter(Worker::isHere).map(Worker::name).toList();
  }

  /** Returns the names of the workers that a small run would use now, in the order of the lanes. */
  public synchronized List<String> homeNames() {
    return homes().workerNames();
  }

  /** Returns the most tasks that share one executor's heap. */
  public synchronized int tasksPerHeap() {
    return attendance.mostCoresOfOne();
  }

  public synchronized Capacity capacity() {
    int known = workers().stream().mapToInt(Worker::cores).sum();
    long largest = workers().stream().mapToInt(Worker::cores).max().orElse(1);
    int homeCores = (int) Math.min(known, homeWorkers * largest);
    // Only the homes were waited for. The others take a large run's tasks as they come.
    int coming = homeCores < known ? attendance.coresOnTheirWay() : 0;
    return new Capacity(cores() + coming, known, homeCores, smallRunBytes);
  }

  /** Returns whether a run of so many lanes is too large to care where the state is cached. */
  public synchronized boolean roams(int lanes) {
    return lanesPerHome(lanes) > 1 || placesFor(lanes) != homes();
  }

  /** Returns how many of so many lanes share a home. */
  public synchronized int lanesPerHome(int lanes) {
    return Math.max(1, Math.round((float) lanes / placesFor(lanes).lanes().count()));
  }

  /**
   * Returns the locations where Spark should run a lane's task now. Spark prefers an executor to a
   * host, so the understudy gets only twins, and tasks that cannot wait for their home.
   */
  public synchronized List<String> home(int lane, int lanes) {
    Homes places = placesFor(lanes);
    return Stream.concat(
            places.executors(lane, lanes).stream().map(this::locationOf),
            places.understudy(lane, lanes).stream().map(attendance::hostOf))
        .toList();
  }

  /** As {@link #home}, for a lane of background work, which stays out of the way of small runs. */
  public synchronized List<String> sideline(int lane) {
    return sidelines().executors(lane).stream().map(this::locationOf).toList();
  }

  /** Returns whether so many lanes of background work take cores from the homes. */
  public synchronized boolean crowdsHomes(int lanes) {
    return sidelines().reachHomes(lanes);
  }

  /** Returns for each of so many lanes the hosts where its task should run now. */
  public synchronized List<List<String>> hosts(int lanes) {
    Homes places = placesFor(lanes);
    return IntStream.range(0, lanes)
        .mapToObj(lane -> places.executors(lane, lanes))
        .map(ids -> ids.stream().map(attendance::hostOf).toList())
        .toList();
  }

  private String locationOf(String executor) {
    return "executor_" + attendance.hostOf(executor) + "_" + executor;
  }

  private Sidelines sidelines() {
    Homes current = homes();
    if (sidelines == null) {
      sidelines = new Sidelines(workers, Set.copyOf(current.workerNames()));
    }
    return sidelines;
  }

  private Homes homes() {
    refresh();
    if (homes == null) {
      Capacity capacity = capacity();
      sidelines = null;
      homes = Homes.ofState(partitions, workers, capacity.homeCores());
      largeRuns = capacity.hasWorkersBesideHomes(partitions) ? null : homes;
    }
    return homes;
  }

  private Homes placesFor(int lanes) {
    if (lanes <= homes().lanes().count()) {
      return homes;
    }
    if (largeRuns == null) {
      largeRuns = Homes.ofLargeRuns(partitions, workers);
    }
    return largeRuns;
  }

  private List<Worker> workers() {
    refresh();
    return workers;
  }

  private void refresh() {
    Set<String> seated = bench.executors();
    // If there are no others, a poor executor is better than none.
    Set<String> benchedNow = seated.size() < attendance.executors().size() ? seated : Set.of();
    if (attendance.update() || !benchedNow.equals(benched)) {
      benched = benchedNow;
      workers = attendance.list(benched);
      homes = null;
    }
  }
}
