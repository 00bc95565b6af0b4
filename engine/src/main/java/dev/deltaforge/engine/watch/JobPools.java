package dev.deltaforge.engine.watch;

import java.lang.ref.WeakReference;
import java.sql.Driver;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.Timer;
import java.util.WeakHashMap;
import java.util.concurrent.ExecutorService;
import org.slf4j.LoggerFactory;

/**
 * What one load of a job has started or registered: thread pools, timers, threads, shutdown hooks,
 * JDBC drivers and MBeans. Each would keep its classes, and all their static fields, in memory for
 * ever. Thread-safe.
 */
public final class JobPools {
  /** Tasks and uploads that began in tainted classes may be using them for a while yet. */
  private static final int SPARED = 2;

  private static final Deque<WeakReference<JobPools>> TAINTED = new ArrayDeque<>();

  private final Set<Object> pools = Collections.newSetFromMap(new WeakHashMap<>());
  private final Map<Object, Undo> registered = new WeakHashMap<>();
  private final DirectMemory directMemory = new DirectMemory();
  private boolean isTainted;
  private volatile boolean isClosed;

  /** The loaders of the modules whose JDBC drivers are registered. */
  private final Set<ClassLoader> withDrivers =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  /** Takes back a registration. It must not hold its argument, which the job may let go of. */
  interface Undo {
    void of(Object registered) throws Throwable;
  }

  /** Says that its classes are tainted, and closes the pools of those that were so longest ago. */
  public void noteTainted() {
    JobPools oldest;
    synchronized (TAINTED) {
      if (isTainted) {
        return;
      }
      isTainted = true;
      TAINTED.add(new WeakReference<>(this));
      oldest = TAINTED.size() > SPARED ? TAINTED.remove().get() : null;
    }
    if (oldest != null) {
      oldest.close();
    }
  }

  /** Lets its threads end, and gives up all that it holds. */
  public void close() {
    isClosed = true;
    List<Object> all;
    Map<Object, Undo> registrations;
    synchronized (this) {
      all = new ArrayList<>(pools);
      registrations = new IdentityHashMap<>(registered);
      registered.clear();
    }
    for (Thread thread : threads()) {
      if (poolsOf(thread) == this && JobFrames.runsOnlyTheJob(thread)) {
        silence(thread);
        thread.interrupt();
      }
    }
    for (Object pool : all) {
      if (pool instanceof ExecutorService executor) {
        executor.shutdown();
      } else if (pool instanceof Timer timer) {
        timer.cancel();
      } else if (pool instanceof Thread thread) {
        // It may not have reached the job's code yet.
        silence(thread);
        thread.interrupt();
      }
    }
    registrations.forEach(JobPools::undo);
  }

  public DirectMemory directMemory() {
    return directMemory;
  }

  /** Returns whether the job's code may now fail for lack of its pools. */
  public boolean isClosed() {
    return isClosed;
  }

  /** Returns whether this thread was started by a load that is closed, and runs only its code. */
  static boolean isLeftBehind() {
    Thread thread = Thread.currentThread();
    JobPools pools = poolsOf(thread);
    // The JDK's own threads inherit a loader too, and go on to work for other loads.
    return pools != null
        && pools.isClosed
        && JvmHooks.callersLoader().orElse(null) instanceof JobClasses caller
        && caller.pools() == pools
        && JobFrames.runsOnlyTheJob(thread);
  }

  /** A Spark executor ends if any of its threads dies of an exception. */
  static void silence(Thread thread) {
    thread.setUncaughtExceptionHandler((dead, thrown) -> {});
  }

  /**
   * Registers the JDBC drivers in a job's jars. The JDK looks for drivers only once for the
   * process, and hides those of one class loader from another.
   */
  void registerDrivers(ClassLoader job) {
    if (!withDrivers.contains(job)) {
      try {
        // A driver registers itself as its class is initialized.
        ServiceLoader.load(Driver.class, job).forEach(driver -> {});
      } catch (ServiceConfigurationError ignored) {
        // So does the JDK, and the call then says that it has no driver.
      }
      withDrivers.add(job);
    }
  }

  synchronized void onClose(Object registration, Undo undo) {
    registered.put(registration, undo);
  }

  /** A thread inherits the loader from the one that starts it. */
  private static JobPools poolsOf(Thread thread) {
    return thread.getContextClassLoader() instanceof JobClasses job ? job.pools() : null;
  }

  /** Returns all threads of the process. */
  public static List<Thread> threads() {
    ThreadGroup root = Thread.currentThread().getThreadGroup();
    while (root.getParent() != null) {
      root = root.getParent();
    }
    Thread[] all = new Thread[2 * root.activeCount() + 16];
    return Arrays.asList(all).subList(0, root.enumerate(all));
  }

  private static void undo(Object registration, Undo undo) {
    try {
      undo.of(registration);
    } catch (Throwable e) {
      LoggerFactory.getLogger(JobPools.class).debug("A discarded job stays in memory.", e);
    }
  }

  synchronized void add(Object pool) {
    pools.add(pool);
  }
}
