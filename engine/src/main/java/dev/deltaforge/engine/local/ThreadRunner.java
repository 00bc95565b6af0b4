package dev.deltaforge.engine.local;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.engine.watch.TaskSupervisor;
import dev.deltaforge.engine.watch.TaskThread;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.cache.DiskCache;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.io.FileIO;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Runs tasks in this process, within a share of its heap. */
public final class ThreadRunner implements Runner {
  /** A task is not worth starting for less input than this. */
  private static final long LEAST_SHARD_BYTES = 512 << 10;

  /** Threads with this much input each take it in several tasks, so that they end together. */
  private static final long LONG_SHARD_BYTES = 64 << 20;

  private static final int MOST_TASKS_A_THREAD = 4;
  private static final long LEAST_TASK_MEMORY = 48 << 20;

  private final int threads;
  private final TaskThreads pool;
  private final TaskThreads backgroundPool;
  private Resources resources;
  private volatile Resources originals;
  private volatile Duration recordBudget = TaskSupervisor.DEFAULT_RECORD_BUDGET;
  private final Map<CrashLog.Place, CrashLog> crashLogs = new ConcurrentHashMap<>();

  /** What the tasks of all workflows draw on. */
  record Resources(
      FileIO files, BlockCache lookupCache, long taskMemory, AtomicLong blockMemory, Path scratch) {
    Resources reading(FileIO other) {
      return new Resources(other, lookupCache, taskMemory, blockMemory, scratch);
    }

    Resources spillingTo(Path folder) {
      return new Resources(files, lookupCache, taskMemory, blockMemory, folder);
    }

    Resources withHalfTheTaskMemory() {
      return new Resources(files, lookupCache, taskMemory / 2, blockMemory, scratch);
    }
  }

  /** Returns the runner of a command or a server, with this machine's disk cache and crash log. */
  public static ThreadRunner of(Store store, int threads, BlockCache cache) {
    FileIO cached = DiskCache.fromEnvironment().wrap(store.storage(), store.id());
    ThreadRunner runner = new ThreadRunner(cached, threads, cache);
    runner.originals = runner.resources.reading(store.storage());
    return runner.withCrashLog(store.storage());
  }

  /** Uses up to this many threads, or fewer if the heap is small. */
  public ThreadRunner(FileIO files, int threads) {
    this(files, threads, new BlockCache(BlockCache.defaultBudgetBytes()));
  }

  /** The same, with a lookup cache of the caller's choice. */
  public ThreadRunner(FileIO files, int threads, BlockCache cache) {
    this(files, affordable(threads), taskShareOfHeap() / affordable(threads), cache);
  }

  /**
   * Gives each task this much memory. The blocks between stages may take a third as much as all
   * tasks together.
   */
  public ThreadRunner(FileIO files, int threads, long taskMemory) {
    this(files, threads, taskMemory, new BlockCache(BlockCache.defaultBudgetBytes()));
  }

  /** The same, with a lookup cache of the caller's choice. */
  public ThreadRunner(FileIO files, int threads, long taskMemory, BlockCache cache) {
    this.threads = threads;
    this.resources =
        new Resources(
            files,
            cache,
            taskMemory,
            new AtomicLong(threads * taskMemory / 3),
            Path.of(System.getProperty("java.io.tmpdir")));
    this.originals = resources;
    this.pool = new TaskThreads(threads);
    this.backgroundPool = new TaskThreads(threads);
  }

  /** Sets the folder for what tasks cannot hold in memory. It must precede the first workflow. */
  public void useScratch(Path folder) {
    resources = resources.spillingTo(folder);
    originals = originals.spillingTo(folder);
  }

  /** Sets how much CPU time the maps may spend on one input record, and returns this runner. */
  public ThreadRunner withRecordBudget(Duration budget) {
    recordBudget = budget;
    return this;
  }

  /**
   * Has it find a record that ends the process, with the help of the next processes that work on
   * this store. Returns this runner.
   */
  public ThreadRunner withCrashLog(Storage store) {
    for (CrashLog.Place place : CrashLog.Place.values()) {
      crashLogs.put(place, new CrashLog(resources.scratch(), store, place));
    }
    return this;
  }

  @Override
  public int shards(long inputBytes, int partitions) {
    long worthwhile = Math.max(1, inputBytes / LEAST_SHARD_BYTES);
    long each = Math.min(MOST_TASKS_A_THREAD, 1 + inputBytes / threads / LONG_SHARD_BYTES);
    long shards =
        worthwhile < threads ? Long.highestOneBit(worthwhile) : threads * Long.highestOneBit(each);
    return (int) Math.min(partitions, shards);
  }

  @Override
  public int slots() {
    return threads;
  }

  @Override
  public Workflow open(JobCode job, int shards) {
    return new View(resources, pool, CrashLog.Place.STORE).open(job, shards);
  }

  @Override
  public Runner uncached() {
    return new View(originals, pool, CrashLog.Place.TEMPORARY);
  }

  /**
   * {@inheritDoc}
   *
   * <p>Its tasks have threads of their own, so a run never queues behind them: the operating system
   * shares the cores. While they work, every task gets half the usual memory.
   */
  @Override
  public Runner background() {
    return new View(resources, backgroundPool, CrashLog.Place.STORE);
  }

  @Override
  public void close() {
    pool.close();
    backgroundPool.close();
  }

  private static long taskShareOfHeap() {
    return Runtime.getRuntime().maxMemory() * 2 / 5;
  }

  private static int affordable(int threads) {
    return (int) Math.max(1, Math.min(threads, taskShareOfHeap() / LEAST_TASK_MEMORY));
  }

  private final class View implements Runner {
    private final Resources own;
    private final TaskThreads ownPool;
    private final CrashLog.Place notes;

    View(Resources own, TaskThreads ownPool, CrashLog.Place notes) {
      this.notes = notes;
      this.own = own;
      this.ownPool = ownPool;
    }

    @Override
    public Runner uncached() {
      return new View(originals, ownPool, CrashLog.Place.TEMPORARY);
    }

    @Override
    public Runner background() {
      return new View(own, backgroundPool, notes);
    }

    @Override
    public int slots() {
      return threads;
    }

    @Override
    public int shards(long inputBytes, int partitions) {
      return ThreadRunner.this.shards(inputBytes, partitions);
    }

    @Override
    public Workflow open(JobCode job, int shards) {
      boolean shares = ownPool == backgroundPool || backgroundPool.isBusy();
      return new LocalWorkflow(
          ownPool.readyFor(job),
          shares ? own.withHalfTheTaskMemory() : own,
          job,
          recordBudget,
          crashLogs.get(notes));
    }

    @Override
    public void close() {}
  }

  /**
   * A fixed number of threads, which are replaced when the job changes. Libraries keep their
   * objects in a {@link ThreadLocal}, so a thread that has run a job keeps that job from being
   * unloaded.
   */
  static final class TaskThreads implements Executor {
    private final int threads;
    private volatile ThreadPoolExecutor pool;
    private volatile boolean isClosed;
    private WeakReference<ClassLoader> lastJob = new WeakReference<>(null);

    TaskThreads(int threads) {
      this.threads = threads;
      pool = newPool();
    }

    /** Threads that are at work stay until a later call, so that there are never too many. */
    synchronized TaskThreads readyFor(JobCode job) {
      ClassLoader loader = job.graph() == null ? null : job.graph().loader();
      if ((!lastJob.refersTo(loader) || JobClasses.areTainted(loader)) && !isBusy() && !isClosed) {
        pool.shutdown();
        pool = newPool();
        lastJob = new WeakReference<>(loader);
      }
      return this;
    }

    /** Goes on without a thread that is stuck. Those that are at work end with their tasks. */
    synchronized void replaceThreads() {
      if (!isClosed) {
        List<Runnable> waiting = new ArrayList<>();
        pool.getQueue().drainTo(waiting);
        pool.shutdown();
        pool = newPool();
        waiting.forEach(pool::execute);
      }
    }

    @Override
    public synchronized void execute(Runnable task) {
      pool.execute(task);
    }

    boolean isBusy() {
      return pool.getActiveCount() > 0 || !pool.getQueue().isEmpty();
    }

    boolean isClosed() {
      return isClosed;
    }

    /** Tasks that have not begun, or come later, are still run: they fail at once, and say why. */
    synchronized void close() {
      isClosed = true;
      pool.shutdownNow().forEach(Runnable::run);
    }

    private ThreadPoolExecutor newPool() {
      return new ThreadPoolExecutor(
          threads,
          threads,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          TaskThread::new,
          (tooLate, closed) -> tooLate.run());
    }
  }
}
