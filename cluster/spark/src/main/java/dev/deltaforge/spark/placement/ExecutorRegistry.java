package dev.deltaforge.spark.placement;

import dev.deltaforge.engine.job.Release;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.spark.spi.RunnerState;
import dev.deltaforge.worker.leader.Member;
import dev.deltaforge.worker.leader.WorkerSource;
import dev.deltaforge.worker.link.Address;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Stream;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorExcludedForStage;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.scheduler.cluster.ExecutorInfo;

/**
 * The driver's view of one application's executors. On a shared cluster only the first few are
 * <em>kept</em>, and the others are <em>borrowed</em> for large work. Thread-safe.
 */
public final class ExecutorRegistry extends SparkListener implements RunnerState {
  private final Map<String, ExecutorInfo> executors = new HashMap<>();

  /** Those whose plug-in has spoken, in that order. Spark may tell of them before or after. */
  private final Set<String> introduced = new LinkedHashSet<>();

  private final Map<String, Integer> workerPorts = new HashMap<>();
  private final Set<String> everAdded = new HashSet<>();
  private final Set<String> dismissed = new HashSet<>();
  private final CompletableFuture<String> idReused = new CompletableFuture<>();
  private final Map<String, String> otherReleases = new HashMap<>();
  private final InstantSource clock;
  private final WorkInProgress workInProgress = new WorkInProgress();
  private final DiskSpace disks = new DiskSpace();
  private final Exclusions exclusions;
  private final Map<String, Instant> excludedUntil = new HashMap<>();
  private volatile boolean isCutOff;
  private int mostKept = Integer.MAX_VALUE;

  /** How many executors a shared cluster may be asked for, or 0 if the cluster is ours. */
  private int mostExecutors;

  public ExecutorRegistry(InstantSource clock) {
    exclusions = new Exclusions(clock);
    this.clock = clock;
  }

  /** From now on gives executors back, and counts on so many in all for large work. */
  public synchronized void share(int mostExecutors) {
    this.mostExecutors = mostExecutors;
  }

  /** Sets how many executors of a shared cluster it holds between runs. */
  public synchronized void keep(int executors) {
    mostKept = executors;
  }

  /** Returns how many executors the application holds between runs, at most. */
  public synchronized int executorsToKeep() {
    return isShared() ? Math.min(mostKept, mostExecutors) : Integer.MAX_VALUE;
  }

  /** Returns how many executors of a shared cluster it takes to have so many cores. */
  public synchronized int executorsFor(int cores) {
    return Math.min(mostExecutors, (cores - 1) / tasksPerHeap() + 1);
  }

  /**
   * Forgets the borrowed executors, and returns them for the caller to end. Spark may tell of that
   * only seconds later, and no work must count on them meanwhile.
   */
  synchronized List<String> dismissBorrowed() {
    List<String> borrowed = here().skip(executorsToKeep()).toList();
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
          if (isAlive(executor) && executors.containsKey(executor)) {
            throw new DeltaForgeException(
                ErrorCode.UNAVAILABLE,
                """
                The executor on %s runs DeltaForge %s, and this server runs %s. Nothing was \
                published. Upgrade and restart every worker, and run again."""
                    .formatted(executors.get(executor).executorHost(), release, Release.OWN));
          }
        });
  }

  /** Notes that an executor is ready for tasks. */
  public synchronized void introduce(String executor) {
    introduced.add(executor);
  }

  /** Notes where the worker in an executor listens. */
  public synchronized void listensOn(String executor, int port) {
    if (isAlive(executor)) {
      workerPorts.put(executor, port);
    }
  }

  /** Returns what Spark has told of an executor so far. */
  public synchronized Optional<ExecutorInfo> infoOf(String executor) {
    return Optional.ofNullable(executors.get(executor));
  }

  /** Returns whether an executor has been introduced, and not removed since. */
  public synchronized boolean isAlive(String executor) {
    return introduced.contains(executor);
  }

  /** Notes the room on an executor's disk, unless that executor was given up. */
  public synchronized void hasFree(String executor, long bytes) {
    if (isAlive(executor) && executors.containsKey(executor)) {
      disks.hasFree(executor, executors.get(executor).executorHost(), bytes);
    }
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
  public synchronized void exclude(String executor, String reason, Instant until) {
    if (executors.containsKey(executor)
        && until.isAfter(excludedUntil.getOrDefault(executor, Instant.MIN))) {
      excludedUntil.put(executor, until);
      // The only executor goes on getting tasks.
      if (executors.size() > 1) {
        exclusions.excluded(executor, reason, until);
      }
    }
  }

  @Override
  public synchronized Set<String> excluded() {
    Instant now = clock.instant();
    excludedUntil.values().removeIf(until -> until.isBefore(now));
    // If there are no others, a poor executor is better than none.
    return excludedUntil.size() < executors.size() ? Set.copyOf(excludedUntil.keySet()) : Set.of();
  }

  /** Spark's own exclusion lasts only as long as the stage, so it is only reported. */
  @Override
  public synchronized void onExecutorExcludedForStage(SparkListenerExecutorExcludedForStage event) {
    if (executors.containsKey(event.executorId())) {
      exclusions.excluded(event.executorId(), "several tasks of one stage failed", clock.instant());
    }
  }

  @Override
  public synchronized void onExecutorAdded(SparkListenerExecutorAdded event) {
    if (!everAdded.add(event.executorId())) {
      idReused.complete(event.executorId());
    }
    executors.put(event.executorId(), event.executorInfo());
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

  public DiskSpace disks() {
    return disks;
  }

  /** Returns the cores of the executors that are here. */
  public synchronized int cores() {
    return here().map(executors::get).mapToInt(ExecutorInfo::totalCores).sum();
  }

  /** Returns the names of the executors that are here and get tasks. */
  public synchronized List<String> present() {
    Set<String> excluded = excluded();
    return here()
        .filter(it -> !excluded.contains(it))
        .map(it -> executors.get(it).executorHost() + "/" + it)
        .toList();
  }

  /**
   * Returns the workers in the kept executors, as far as they listen and are of a fitting release.
   */
  public synchronized List<Member> workers() {
    List<Member> workers = new ArrayList<>();
    for (String id : here().limit(executorsToKeep()).toList()) {
      if (workerPorts.containsKey(id) && !otherReleases.containsKey(id)) {
        ExecutorInfo info = executors.get(id);
        var address = new Address(info.executorHost(), workerPorts.get(id));
        workers.add(new Member(address, "", info.totalCores(), 0));
      }
    }
    return workers;
  }

  /** Returns the most tasks that share one executor's heap. */
  public synchronized int tasksPerHeap() {
    return executors.values().stream().mapToInt(ExecutorInfo::totalCores).max().orElse(1);
  }

  /** On a shared cluster this counts the cores that a large run would ask for. */
  public synchronized Capacity capacity(long smallRunBytes) {
    int fewest = (isShared() ? executorsToKeep() : WorkerSource.FEWEST) * tasksPerHeap();
    return new Capacity(
        isShared() ? mostExecutors * tasksPerHeap() : cores(), fewest, smallRunBytes);
  }

  private Stream<String> here() {
    return introduced.stream().filter(executors::containsKey);
  }

  private void forget(String executor) {
    executors.remove(executor);
    introduced.remove(executor);
    workerPorts.remove(executor);
    disks.forget(executor);
    excludedUntil.remove(executor);
  }
}
