package dev.deltaforge.spark.placement;

import dev.deltaforge.spark.spi.RunnerState;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorExcludedForStage;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;

/**
 * What the driver hears of one application's workers, and where that puts each lane. Thread-safe.
 */
public final class Roster extends SparkListener implements RunnerState {
  private final int partitions;
  private final InstantSource clock;
  private final WorkInProgress workInProgress = new WorkInProgress();
  private final Stock stock = new Stock();
  private final DiskSpace disks = new DiskSpace();
  private final Attendance attendance;
  private final Exclusions exclusions;
  private final Map<String, Instant> excludedUntil = new HashMap<>();
  private int homeWorkers = Integer.MAX_VALUE;
  private long smallRunBytes = Long.MAX_VALUE;

  /** How many executors a shared cluster may be asked for, or 0 if the cluster is ours. */
  private int mostExecutors;

  // Derived from the above, and asked for once for each task.
  private List<Worker> workers = List.of();
  private List<Worker> withBorrowed = List.of();
  private Set<String> benched = Set.of();
  private Homes homes;
  private Homes largeRuns;
  private Sidelines sidelines;

  public Roster(InstantSource clock, int partitions) {
    this.partitions = partitions;
    attendance = new Attendance(clock);
    exclusions = new Exclusions(clock);
    this.clock = clock;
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
      attendance.keepAtMost(executorsToKeep());
    }
  }

  /** From now on keeps one executor for each home, and counts on so many in all for large runs. */
  public synchronized void share(int mostExecutors) {
    this.mostExecutors = mostExecutors;
    attendance.keepAtMost(executorsToKeep());
  }

  /** Returns how many executors the application holds between runs, at most. */
  public synchronized int executorsToKeep() {
    return isShared() ? Math.min(homeWorkers, mostExecutors) : Integer.MAX_VALUE;
  }

  /** Returns how many executors of a shared cluster it takes to have so many cores. */
  public synchronized int executorsFor(int cores) {
    return Math.min(mostExecutors, (cores - 1) / attendance.mostCoresOfOne() + 1);
  }

  /**
   * Forgets the executors that are here only for large runs, and returns them for the caller to
   * end. Spark may tell of that only seconds later, and no work must count on them meanwhile.
   */
  synchronized List<String> dismissBorrowed() {
    List<String> borrowed = attendance.borrowed();
    borrowed.forEach(this::forget);
    borrowed.forEach(exclusions::forget);
    return borrowed;
  }

  /** Returns whether this application gives executors back. */
  public synchronized boolean isShared() {
    return mostExecutors > 0;
  }

  /** Notes that an executor is ready, and has its cache in that folder of its host. */
  public synchronized void introduce(String executor, String cache) {
    attendance.introduce(executor, cache);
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

  /** Returns whether an executor has been introduced, and not removed since. */
  public synchronized boolean isAlive(String executor) {
    return attendance.isIntroduced(executor);
  }

  /** Notes the room on an executor's disk, unless that executor was given up. */
  public synchronized void hasFree(String executor, long bytes) {
    if (isAlive(executor)) {
      disks.hasFree(executor, bytes);
    }
  }

  /** Returns whether an executor caches state, or may have to before long. */
  public synchronized boolean cachesState(String executor) {
    return stock.isEmpty() || homes().dependOn(executor);
  }

  @Override
  public Duration oldestWorkflow() {
    return workInProgress.oldest();
  }

  @Override
  public synchronized boolean needs(String executor) {
    return workInProgress.leavesHomes() || homes().dependOn(executor);
  }

  @Override
  public synchronized void exclude(String executor, String reason, Instant until) {
    if (attendance.executors().contains(executor)) {
      excludedUntil.put(executor, until);
      // The only executor goes on getting tasks.
      if (attendance.executors().size() > 1) {
        exclusions.benched(executor, reason, until);
      }
    }
  }

  @Override
  public synchronized Set<String> excluded() {
    refresh();
    return benched;
  }

  /** Spark's own exclusion lasts only as long as the stage, so it is reported but moves no lane. */
  @Override
  public synchronized void onExecutorExcludedForStage(SparkListenerExecutorExcludedForStage event) {
    if (attendance.executors().contains(event.executorId())) {
      exclusions.benched(event.executorId(), "several tasks of one stage failed", clock.instant());
    }
  }

  @Override
  public synchronized void onExecutorAdded(SparkListenerExecutorAdded event) {
    attendance.add(event.executorId(), event.executorInfo());
    exclusions.added(event.executorId(), event.executorInfo().executorHost());
  }

  @Override
  public synchronized void onExecutorRemoved(SparkListenerExecutorRemoved event) {
    forget(event.executorId());
    exclusions.lost(event.executorId(), event.reason());
  }

  public Exclusions exclusions() {
    return exclusions;
  }

  public WorkInProgress workInProgress() {
    return workInProgress;
  }

  public DiskSpace disks() {
    return disks;
  }

  public Stock stock() {
    return stock;
  }

  /** Returns the files that an executor should hold, or none if it has been told already. */
  public synchronized Stock.Share newsFor(String executor) {
    // Or the homes would be worked out again for each executor that joins a new application.
    return stock.isEmpty() ? Stock.Share.NONE : stock.newsFor(executor, homes());
  }

  /** Returns the cores of the executors that are here. */
  public synchronized int cores() {
    return attendance.cores();
  }

  /** Returns the names of the workers that are here. */
  public synchronized List<String> present() {
    refresh();
    return withBorrowed.stream().filter(Worker::isHere).map(Worker::name).toList();
  }

  /** Returns the names of the workers that a small run would use now, in the order of the lanes. */
  public synchronized List<String> homeNames() {
    return homes().workerNames();
  }

  /** Returns the most tasks that share one executor's heap. */
  public synchronized int tasksPerHeap() {
    return attendance.mostCoresOfOne();
  }

  /** On a shared cluster this counts the cores that a large run would ask for. */
  public synchronized Capacity capacity() {
    Capacity here = capacityHere();
    int most = mostExecutors * attendance.mostCoresOfOne();
    return isShared() ? new Capacity(most, most, here.homeCores(), smallRunBytes) : here;
  }

  /** Counts only the cores that the application has, or has just had. */
  public synchronized Capacity capacityHere() {
    int known = workers().stream().mapToInt(Worker::cores).sum();
    if (isShared()) {
      int homeCores = Math.min(known, executorsToKeep() * attendance.mostCoresOfOne());
      return new Capacity(cores(), Math.max(cores(), homeCores), homeCores, smallRunBytes);
    }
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
   *
   * <p>Spark is set to wait for an executor, but not for a host. So while the homes are crowded,
   * only a host is named, and any idle core takes the task at once.
   */
  public synchronized List<String> home(int lane, int lanes) {
    Homes places = placesFor(lanes);
    List<String> understudy =
        workInProgress.crowdsHomes() ? List.of() : places.understudy(lane, lanes);
    return Stream.concat(
            places.executors(lane, lanes).stream().map(this::locationOf),
            understudy.stream().map(attendance::hostOf))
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

  private void forget(String executor) {
    attendance.remove(executor);
    disks.forget(executor);
    excludedUntil.remove(executor);
  }

  private String locationOf(String executor) {
    String host = attendance.hostOf(executor);
    return workInProgress.crowdsHomes() ? host : "executor_" + host + "_" + executor;
  }

  private Sidelines sidelines() {
    Homes current = homes();
    if (sidelines == null) {
      sidelines = new Sidelines(withBorrowed, Set.copyOf(current.workerNames()));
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
      largeRuns = Homes.ofLargeRuns(partitions, withBorrowed);
    }
    return largeRuns;
  }

  private List<Worker> workers() {
    refresh();
    return workers;
  }

  private void refresh() {
    Instant now = clock.instant();
    excludedUntil.values().removeIf(until -> until.isBefore(now));
    Set<String> seated = Set.copyOf(excludedUntil.keySet());
    // If there are no others, a poor executor is better than none.
    Set<String> benchedNow = seated.size() < attendance.executors().size() ? seated : Set.of();
    if (attendance.update() || !benchedNow.equals(benched)) {
      benched = benchedNow;
      workers = attendance.list(benched);
      withBorrowed =
          Stream.concat(workers.stream(), attendance.listBorrowed(benched).stream()).toList();
      homes = null;
    }
  }
}
