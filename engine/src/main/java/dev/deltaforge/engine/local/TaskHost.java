package dev.deltaforge.engine.local;

import dev.deltaforge.engine.task.EarlyFiles;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.io.FileIO;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/** The threads, memory and caches that all tasks of one process share. Thread-safe. */
public final class TaskHost implements AutoCloseable {
  /** A task is not worth starting for less input than this. */
  private static final long LEAST_SHARD_BYTES = 512 << 10;

  /** Of only two shards, one often has most of the work (journal/waits-of-two-jvms.md). */
  private static final int LEAST_PARALLEL_SHARDS = 4;

  /** Threads with this much input each take it in several tasks, so that they end together. */
  private static final long LONG_SHARD_BYTES = 64 << 20;

  private static final int MOST_TASKS_A_THREAD = 4;
  private static final long LEAST_TASK_MEMORY = 48 << 20;

  private final FileIO cached;
  private final FileIO originals;
  private final BlockCache lookupCache;
  private final int threads;
  private final long taskMemory;
  private final AtomicLong blockMemory;
  private final TaskThreads foreground;
  private final TaskThreads background;
  private volatile Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

  /** What the tasks of one workflow draw on. The workflow closes the early files. */
  public record Lane(
      TaskThreads threads,
      FileIO files,
      EarlyFiles earlyFiles,
      BlockCache lookupCache,
      long taskMemory,
      AtomicLong blockMemory,
      Path scratch) {
    /** Returns a place for blocks. */
    public Spool newSpool() {
      return new Spool(scratch, blockMemory);
    }
  }

  /** The blocks between stages may take a third as much memory as all tasks together. */
  TaskHost(FileIO cached, FileIO originals, int threads, long taskMemory, BlockCache lookupCache) {
    this.cached = cached;
    this.originals = originals;
    this.lookupCache = lookupCache;
    this.threads = threads;
    this.taskMemory = taskMemory;
    blockMemory = new AtomicLong(threads * taskMemory / 3);
    foreground = new TaskThreads(threads);
    background = new TaskThreads(threads);
  }

  /** Returns one with up to this many threads, or fewer if the heap is small. */
  public static TaskHost of(FileIO cached, FileIO originals, int threads, BlockCache lookupCache) {
    int affordable = affordable(threads);
    return new TaskHost(cached, originals, affordable, taskShareOfHeap() / affordable, lookupCache);
  }

  /** Returns one whose tasks share so much memory, for a process that has other work too. */
  public static TaskHost within(
      long bytes, FileIO cached, FileIO originals, int threads, BlockCache lookupCache) {
    return new TaskHost(cached, originals, threads, bytes / threads, lookupCache);
  }

  /** Returns for how many of so many threads this process's heap has room. */
  public static int affordable(int threads) {
    return (int) Math.max(1, Math.min(threads, taskShareOfHeap() / LEAST_TASK_MEMORY));
  }

  /** As {@link dev.deltaforge.engine.task.Runner#shards}, for one host with so many threads. */
  public static int shards(int threads, long inputBytes, int partitions) {
    long filled = inputBytes / LEAST_SHARD_BYTES;
    long worthwhile = filled < 2 ? 1 : Math.max(LEAST_PARALLEL_SHARDS, filled);
    long each = Math.min(MOST_TASKS_A_THREAD, 1 + inputBytes / threads / LONG_SHARD_BYTES);
    long shards =
        worthwhile < threads ? Long.highestOneBit(worthwhile) : threads * Long.highestOneBit(each);
    return (int) Math.min(partitions, shards);
  }

  public void useScratch(Path folder) {
    scratch = folder;
  }

  /** Returns the store's files through this machine's cache. */
  public FileIO cachedFiles() {
    return cached;
  }

  /** Returns a place for blocks. */
  public Spool newSpool() {
    return new Spool(scratch, blockMemory);
  }

  public int threads() {
    return threads;
  }

  /**
   * Returns the lane for a workflow of the job with this key. Background tasks have threads of
   * their own, so a run never queues behind them: the operating system shares the cores. While they
   * work, every task gets half the usual memory.
   */
  public Lane lane(String job, boolean isCached, boolean isBackground) {
    FileIO files = isCached ? cached : originals;
    return new Lane(
        (isBackground ? background : foreground).readyFor(job),
        files,
        new EarlyFiles(files),
        lookupCache,
        isBackground || background.isBusy() ? taskMemory / 2 : taskMemory,
        blockMemory,
        scratch);
  }

  @Override
  public void close() {
    foreground.close();
    background.close();
  }

  private static long taskShareOfHeap() {
    return Runtime.getRuntime().maxMemory() * 2 / 5;
  }
}
