package dev.deltaforge.engine.job;

import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.store.Store;
import java.lang.ref.WeakReference;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The jobs that this process has loaded. A job may fill much of the heap, so it stays loaded only
 * while it is live or being built, or while some work still uses its classes. Thread-safe.
 *
 * <p>A process that has the store open knows which jobs those are. An executor holds those that its
 * driver does, as each task's {@link JobName} tells it.
 */
public final class LoadedJobs {
  private static final Map<String, Slot> SLOTS = new ConcurrentHashMap<>();

  /** By store, and then by the key of a deployment. Guarded by the class, as is the next. */
  private static final Map<Store, Map<String, JobCode>> DEPLOYED = new WeakHashMap<>();

  /** Those that tasks have asked for, by {@linkplain #keyOf key}. */
  private static final Map<String, JobCode> NAMED = new HashMap<>();

  private LoadedJobs() {}

  /** Has a lock of its own, so that a slow {@code define} holds up no other job. */
  private static final class Slot {
    private volatile WeakReference<JobCode> job;

    synchronized JobCode cached(Supplier<JobCode> load) {
      JobCode known = job == null ? null : job.get();
      if (known == null || isTainted(known)) {
        job = null;
        known = load.get();
        job = new WeakReference<>(known);
      }
      return known;
    }

    boolean isUnloaded() {
      WeakReference<JobCode> last = job;
      return last != null && last.refersTo(null);
    }
  }

  /** Returns a deployment's job, and holds it until {@link #keepOnly} leaves it out. */
  public static JobCode deployed(Store store, String key, Supplier<JobCode> load) {
    JobCode job = cached(key, load);
    synchronized (LoadedJobs.class) {
      DEPLOYED.computeIfAbsent(store, none -> new HashMap<>()).put(key, job);
    }
    return job;
  }

  /** Lets go of the store's jobs, except those of the deployments with these keys. */
  public static synchronized void keepOnly(Store store, Collection<String> keys) {
    Map<String, JobCode> held = DEPLOYED.get(store);
    if (held != null && held.keySet().retainAll(keys)) {
      NAMED.keySet().retainAll(keys());
    }
  }

  /** Returns a task's job, and first lets go of any other that its driver does not hold. */
  static JobCode named(String key, List<String> heldByDriver, Supplier<JobCode> load) {
    synchronized (LoadedJobs.class) {
      NAMED.keySet().removeIf(other -> !other.equals(key) && !heldByDriver.contains(other));
    }
    JobCode job = cached(key, load);
    synchronized (LoadedJobs.class) {
      NAMED.put(key, job);
    }
    return job;
  }

  /**
   * Returns the key by which tasks ask for a job. Each deployment has another, even of one
   * identity: an executor may have defined the job while a file that it reads was different.
   */
  static String keyOf(JobCode job) {
    return job.identity()
        + (job.graph().loader() instanceof JobLoader loader ? " " + loader.deployedAtMillis() : "");
  }

  /** Returns the job with this key if it is held for a deployment, and drops a task's copy. */
  static synchronized Optional<JobCode> find(String key) {
    Optional<JobCode> found =
        held().stream().filter(it -> keyOf(it).equals(key) && !isTainted(it)).findAny();
    found.ifPresent(any -> NAMED.remove(key));
    return found;
  }

  /** Returns the keys of the jobs that are held for deployments. */
  static List<String> keys() {
    return held().stream().map(LoadedJobs::keyOf).toList();
  }

  private static synchronized List<JobCode> held() {
    return DEPLOYED.values().stream().flatMap(jobs -> jobs.values().stream()).toList();
  }

  private static JobCode cached(String key, Supplier<JobCode> load) {
    JobCode job = SLOTS.computeIfAbsent(key, none -> new Slot()).cached(load);
    SLOTS.values().removeIf(Slot::isUnloaded);
    return job;
  }

  private static boolean isTainted(JobCode job) {
    if (job.graph().loader() instanceof JobLoader loader) {
      loader.checkFiles();
    }
    return JobClasses.areTainted(job.graph().loader());
  }
}
