package dev.deltaforge.spark.placement;

import dev.deltaforge.engine.job.Release;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.spark.spi.RunnerState;
import dev.deltaforge.worker.task.FileList;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorExcludedForStage;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;

/**
 * The driver's view of one application's executors, and of where each shard should run.
 * Thread-safe.
 */
public final class ExecutorRegistry extends SparkListener implements RunnerState {
  private final Set<String> everAdded = new HashSet<>();
  private final Set<String> dismissed = new HashSet<>();
  private final CompletableFuture<String> idReused = new CompletableFuture<>();
  private final Map<String, String> otherReleases = new HashMap<>();
  private final int partitions;
  private final InstantSource clock;
  private final WorkInProgress workInProgress = new WorkInProgress();
  private final CacheAssignment cacheAssignment = new CacheAssignment();
  private final DiskSpace disks = new DiskSpace();
  private final WorkerMembership membership;
  private final Exclusions exclusions;
  private final Map<String, Instant> excludedUntil = new HashMap<>();
  private volatile boolean isCutOff;
  private int preferredWorkers = Integer.MAX_VALUE;
  private long smallRunBytes = Long.MAX_VALUE;
  private Set<String> slowHosts = Set.of();

  /** How many executors a shared cluster may be asked for, or 0 if the cluster is ours. */
  private int mostExecutors;

  // Derived from the above, and asked for once for each task.
  private List<Worker> workers = List.of();
  private List<Worker> withBorrowed = List.of();
  private Set<String> excluded = Set.of();
  private ShardAssignment assignment;
  private ShardAssignment largeRuns;
  private BackgroundPlacement background;

  public ExecutorRegistry(InstantSource clock, int partitions) {
    this.partitions = partitions;
    membership = new WorkerMembership(clock);
    exclusions = new Exclusions(clock);
    this.clock = clock;
  }

  /**
   * Limits the preferred cores to as many as the largest {@code workers} workers have. Those cores
   * cache the saved state, and do the runs that map at most {@code smallRunBytes} on each. They may
   * belong to any workers. Until this is called, every worker is preferred.
   */
  public synchronized void limitPreferredWorkers(int workers, long smallRunBytes) {
    this.smallRunBytes = smallRunBytes;
    if (workers != preferredWorkers) {
      preferredWorkers = workers;
      assignment = null;
      membership.keepAtMost(executorsToKeep());
    }
  }

  /**
   * From now on keeps one executor for each preferred worker, and counts on so many in all for
   * large runs.
   */
  public synchronized void share(int mostExecutors) {
    this.mostExecutors = mostExecutors;
    membership.keepAtMost(executorsToKeep());
  }

  /** Returns how many executors the application holds between runs, at most. */
  public synchronized int executorsToKeep() {
    return isShared() ? Math.min(preferredWorkers, mostExecutors) : Integer.MAX_VALUE;
  }

  /** Returns how many executors of a shared cluster it takes to have so many cores. */
  public synchronized int executorsFor(int cores) {
    return Math.min(mostExecutors, (cores - 1) / membership.mostCoresOfOne() + 1);
  }

  /**
   * Forgets the executors that are here only for large runs, and returns them for the caller to
   * end. Spark may tell of that only seconds later, and no work must count on them meanwhile.
   */
  synchronized List<String> dismissBorrowed() {
    List<String> borrowed = membership.borrowed();
    borrowed.forEach(this::forget);
    borrowed.forEach(exclusions::forget);
    dismissed.addAll(borrowed);
    return borrowed;
  }

  /**
   * Returns whether an executor was given back, and so must end itself. Spark asks the cluster only
   * once to end an executor, and that request is lost with a master.
   */
  public synchronized boolean isDismissed(String executor) {
    return dismissed.contains(executor);
  }

  /** Returns whether this application gives executors back. */
  public synchronized boolean isShared() {
    return mostExecutors > 0;
  }

  /** Notes an executor's release. */
  public synchronized void hasRelease(String executor, String release) {
    if (!Release.fits(release)) {
      otherReleases.put(executor, release);
    }
  }

  /**
   * Throws while it has an executor of a release that does not fit, whose engine might compute
   * other rows.
   */
  public synchronized void checkReleases() {
    otherReleases.forEach(
        (executor, release) -> {
          if (isAlive(executor) && membership.executors().contains(executor)) {
            throw new DeltaForgeException(
                ErrorCode.UNAVAILABLE,
                """
                The executor on %s runs DeltaForge %s, and this server runs %s. Nothing was \
                published. Upgrade and restart every worker, and run again."""
                    .formatted(membership.hostOf(executor), release, Release.OWN));
          }
        });
  }

  /** Notes that an executor is ready, and has its cache in that folder of its host. */
  public synchronized void introduce(String executor, String cache) {
    membership.introduce(executor, cache);
  }

  /**
   * Counts these workers as away until their executors come. So the shards are assigned as they
   * were under the last leader, in whatever order the executors arrive.
   */
  public synchronized void expect(Map<String, Integer> coresByHost) {
    membership.expect(coresByHost);
  }

  /** Returns how many shards have their preferred worker or their standby replica here. */
  public synchronized ShardCoverage coverage() {
    return assignment().coverage();
  }

  /** Returns whether an executor has been introduced, and not removed since. */
  public synchronized boolean isAlive(String executor) {
    return membership.isIntroduced(executor);
  }

  /** Notes the room on an executor's disk, unless that executor was given up. */
  public synchronized void hasFree(String executor, long bytes) {
    if (isAlive(executor)) {
      disks.hasFree(executor, membership.hostOf(executor), bytes);
    }
  }

  /** Returns whether an executor caches state, or may have to before long. */
  public synchronized boolean cachesState(String executor) {
    return cacheAssignment.isEmpty() || assignment().dependOn(executor);
  }

  @Override
  public void setCutOff(boolean isCutOff) {
    this.isCutOff = isCutOff;
  }

  public boolean isCutOff() {
    return isCutOff;
  }

  @Override
  public Duration oldestWorkflow() {
    return workInProgress.oldest();
  }

  @Override
  public synchronized boolean needs(String executor) {
    return workInProgress.usesAnyWorker() || assignment().dependOn(executor);
  }

  @Override
  public synchronized void exclude(String executor, String reason, Instant until) {
    if (membership.executors().contains(executor)
        && until.isAfter(excludedUntil.getOrDefault(executor, Instant.MIN))) {
      excludedUntil.put(executor, until);
      // The only executor goes on getting tasks.
      if (membership.executors().size() > 1) {
        exclusions.excluded(executor, reason, until);
      }
    }
  }

  @Override
  public synchronized Set<String> excluded() {
    refresh();
    return excluded;
  }

  /**
   * Spark's own exclusion lasts only as long as the stage, so it is reported but moves no shard.
   */
  @Override
  public synchronized void onExecutorExcludedForStage(SparkListenerExecutorExcludedForStage event) {
    if (membership.executors().contains(event.executorId())) {
      exclusions.excluded(event.executorId(), "several tasks of one stage failed", clock.instant());
    }
  }

  @Override
  public synchronized void onExecutorAdded(SparkListenerExecutorAdded event) {
    if (!everAdded.add(event.executorId())) {
      idReused.complete(event.executorId());
    }
    membership.add(event.executorId(), event.executorInfo());
    exclusions.added(event.executorId(), event.executorInfo().executorHost());
  }

  @Override
  public synchronized void onExecutorRemoved(SparkListenerExecutorRemoved event) {
    dismissed.remove(event.executorId());
    forget(event.executorId());
    exclusions.lost(event.executorId(), event.reason());
  }

  /**
   * Completes when a new executor has the id of an earlier one. A standalone master that recovers
   * counts on from the highest id that is still alive.
   */
  public CompletionStage<String> idReused() {
    return idReused;
  }

  public Exclusions exclusions() {
    return exclusions;
  }

  public WorkInProgress workInProgress() {
    return workInProgress;
  }

  /** Prefers no worker on these hosts, if the others have enough cores. */
  public synchronized void avoid(Set<String> slowHosts) {
    if (!slowHosts.equals(this.slowHosts)) {
      this.slowHosts = slowHosts;
      assignment = null;
    }
  }

  public DiskSpace disks() {
    return disks;
  }

  public CacheAssignment cacheAssignment() {
    return cacheAssignment;
  }

  /** Returns the files that an executor should hold, or none if it has been told already. */
  public synchronized FileList updateFor(String executor) {
    // Otherwise the assignment would be computed again for each executor that joins a new
    // application.
    return cacheAssignment.isEmpty()
        ? FileList.NONE
        : cacheAssignment.updateFor(executor, assignment());
  }

  /** Returns the cores of the executors that are here. */
  public synchronized int cores() {
    return membership.cores();
  }

  /** Returns the names of the workers that are here. */
  public synchronized List<String> present() {
    refresh();
    return withBorrowed.stream().filter(Worker::isHere).map(Worker::name).toList();
  }

  /**
   * Returns the names of the workers that a small run would use now, in the order of the shards.
   */
  public synchronized List<String> preferredNames() {
    return assignment().workerNames();
  }

  /** Returns the most tasks that share one executor's heap. */
  public synchronized int tasksPerHeap() {
    return membership.mostCoresOfOne();
  }

  /** On a shared cluster this counts the cores that a large run would ask for. */
  public synchronized Capacity capacity() {
    Capacity here = capacityHere();
    int most = mostExecutors * membership.mostCoresOfOne();
    return isShared() ? new Capacity(most, most, here.preferredCores(), smallRunBytes) : here;
  }

  /** Counts only the cores that the application has, or has just had. */
  public synchronized Capacity capacityHere() {
    int known = workers().stream().mapToInt(Worker::cores).sum();
    if (isShared()) {
      int preferredCores = Math.min(known, executorsToKeep() * membership.mostCoresOfOne());
      return new Capacity(
          cores(), Math.max(cores(), preferredCores), preferredCores, smallRunBytes);
    }
    long largest = workers().stream().mapToInt(Worker::cores).max().orElse(1);
    int preferredCores = (int) Math.min(known, preferredWorkers * largest);
    // Only the preferred workers were waited for. The others take a large run's tasks as they come.
    int coming = preferredCores < known ? membership.coresOnTheirWay() : 0;
    return new Capacity(cores() + coming, known, preferredCores, smallRunBytes);
  }

  /** Returns whether a run of so many shards is too large to care where the state is cached. */
  public synchronized boolean isLarge(int shards) {
    return shardsPerWorker(shards) > 1 || assignmentFor(shards) != assignment();
  }

  /** Returns how many of so many shards share a preferred worker. */
  public synchronized int shardsPerWorker(int shards) {
    return Math.max(1, Math.round((float) shards / assignmentFor(shards).shards().count()));
  }

  /**
   * Returns the preferred locations of a shard's task. Spark prefers an executor to a host, so the
   * standby replica, which is named by its host, gets only speculative attempts and tasks whose
   * locality wait has expired.
   *
   * <p>Spark is set to wait for an executor, but not for a host. So while the preferred workers are
   * saturated, only a host is named, and any idle core takes the task at once.
   */
  public synchronized List<String> preferredLocations(int shard, int shards) {
    ShardAssignment assigned = assignmentFor(shards);
    List<String> standby =
        workInProgress.saturatesPreferred() ? List.of() : assigned.standby(shard, shards);
    return Stream.concat(
            assigned.executors(shard, shards).stream().map(this::locationOf),
            standby.stream().map(membership::hostOf))
        .toList();
  }

  /**
   * As {@link #preferredLocations}, for a shard of background work, which stays out of the way of
   * small runs.
   */
  public synchronized List<String> backgroundLocations(int shard) {
    return background().executors(shard).stream().map(this::locationOf).toList();
  }

  /** Returns whether so many shards of background work take cores from the preferred workers. */
  public synchronized boolean saturatesPreferred(int shards) {
    return background().reachesPreferred(shards);
  }

  /** Returns for each of so many shards the hosts where its task should run now. */
  public synchronized List<List<String>> hosts(int shards) {
    ShardAssignment assigned = assignmentFor(shards);
    return IntStream.range(0, shards)
        .mapToObj(shard -> assigned.executors(shard, shards))
        .map(ids -> ids.stream().map(membership::hostOf).toList())
        .toList();
  }

  private void forget(String executor) {
    membership.remove(executor);
    disks.forget(executor);
    excludedUntil.remove(executor);
  }

  private String locationOf(String executor) {
    String host = membership.hostOf(executor);
    return workInProgress.saturatesPreferred() ? host : "executor_" + host + "_" + executor;
  }

  private BackgroundPlacement background() {
    ShardAssignment current = assignment();
    if (background == null) {
      background = new BackgroundPlacement(withBorrowed, Set.copyOf(current.workerNames()));
    }
    return background;
  }

  private ShardAssignment assignment() {
    refresh();
    if (assignment == null) {
      Capacity capacity = capacity();
      background = null;
      assignment =
          ShardAssignment.ofState(partitions, workers, capacity.preferredCores(), slowHosts);
      largeRuns = capacity.hasOtherWorkers(partitions) ? null : assignment;
    }
    return assignment;
  }

  private ShardAssignment assignmentFor(int shards) {
    if (shards <= assignment().shards().count()) {
      return assignment;
    }
    if (largeRuns == null) {
      largeRuns = ShardAssignment.ofLargeRuns(partitions, withBorrowed);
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
    Set<String> candidates = Set.copyOf(excludedUntil.keySet());
    // If there are no others, a poor executor is better than none.
    Set<String> excludedNow =
        candidates.size() < membership.executors().size() ? candidates : Set.of();
    if (membership.update() || !excludedNow.equals(excluded)) {
      excluded = excludedNow;
      workers = membership.list(excluded);
      withBorrowed =
          Stream.concat(workers.stream(), membership.listBorrowed(excluded).stream()).toList();
      assignment = null;
    }
  }
}
