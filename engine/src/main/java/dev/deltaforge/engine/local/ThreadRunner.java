package dev.deltaforge.engine.local;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.engine.watch.TaskSupervisor;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.cache.DiskCache;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.io.FileIO;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Runs tasks in this process, within a share of its heap. A task that does not stop keeps its
 * thread, so this is for tests, and for commands that end soon.
 */
public final class ThreadRunner implements Runner {
  private final TaskHost host;
  private volatile Duration recordBudget = TaskSupervisor.DEFAULT_RECORD_BUDGET;

  /** Returns the runner of a command, with this machine's disk cache. */
  public static ThreadRunner of(Store store, int threads, BlockCache cache) {
    FileIO cached = DiskCache.fromEnvironment().wrap(store.storage(), store.id());
    return new ThreadRunner(TaskHost.of(cached, store.storage(), threads, cache));
  }

  /** Uses up to this many threads, or fewer if the heap is small. */
  public ThreadRunner(FileIO files, int threads) {
    this(files, threads, new BlockCache(BlockCache.defaultBudgetBytes()));
  }

  /** The same, with a lookup cache of the caller's choice. */
  public ThreadRunner(FileIO files, int threads, BlockCache cache) {
    this(TaskHost.of(files, files, threads, cache));
  }

  /** Gives each task this much memory. */
  public ThreadRunner(FileIO files, int threads, long taskMemory, BlockCache cache) {
    this(new TaskHost(files, files, threads, taskMemory, cache));
  }

  private ThreadRunner(TaskHost host) {
    this.host = host;
  }

  /** Sets the folder for what tasks cannot hold in memory. It must precede the first workflow. */
  public void useScratch(Path folder) {
    host.useScratch(folder);
  }

  /** Sets how much CPU time the maps may spend on one input record, and returns this runner. */
  public ThreadRunner withRecordBudget(Duration budget) {
    recordBudget = budget;
    return this;
  }

  @Override
  public int shards(long inputBytes, int partitions) {
    return TaskHost.shards(host.threads(), inputBytes, partitions);
  }

  @Override
  public int slots() {
    return host.threads();
  }

  @Override
  public boolean isOnOneMachine() {
    return true;
  }

  @Override
  public Workflow open(JobCode job, int shards) {
    return new View(true, false).open(job, shards);
  }

  @Override
  public Runner uncached() {
    return new View(false, false);
  }

  @Override
  public Runner background() {
    return new View(true, true);
  }

  @Override
  public void close() {
    host.close();
  }

  private final class View implements Runner {
    private final boolean isCached;
    private final boolean isBackground;

    View(boolean isCached, boolean isBackground) {
      this.isCached = isCached;
      this.isBackground = isBackground;
    }

    @Override
    public Runner uncached() {
      return new View(false, isBackground);
    }

    @Override
    public Runner background() {
      return new View(isCached, true);
    }

    @Override
    public int slots() {
      return host.threads();
    }

    @Override
    public int shards(long inputBytes, int partitions) {
      return ThreadRunner.this.shards(inputBytes, partitions);
    }

    @Override
    public boolean isOnOneMachine() {
      return true;
    }

    @Override
    public Workflow open(JobCode job, int shards) {
      String load = "" + System.identityHashCode(job.graph() == null ? null : job.graph().loader());
      return new LocalWorkflow(host.lane(load, isCached, isBackground), job, recordBudget);
    }

    @Override
    public void close() {}
  }
}
