package dev.deltaforge.engine.task;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.io.FileIO;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** What one attempt of a task can reach. */
public interface TaskContext {
  /** Returns the store's files, perhaps through a cache. */
  FileIO files();

  /**
   * Returns what the workflow's tasks here share. Only for a runner that delivers the blocks of the
   * very attempt whose result counts, and mostly keeps a shard's tasks in one process.
   */
  default Optional<EarlyFiles> earlyFiles() {
    return Optional.empty();
  }

  /** Returns what earlier tasks in this process have kept of the segments that they looked into. */
  BlockCache lookupCache();

  /** Returns the job's pipeline, which other tasks share. */
  Graph graph();

  /** Returns how much of the heap the attempt may fill with its own buffers. */
  long memoryBytes();

  /** Returns a local folder for temporary files. */
  Path scratch();

  /** Returns the blocks sent to this task, in any order. */
  List<ShuffleBlock> inbox();

  /** Returns whether the runner has started this task before. */
  default boolean isRetry() {
    return false;
  }

  /** Throws if nobody waits for this attempt any more. Any thread may ask. */
  void checkWanted();

  /**
   * Returns whether a service may be called now. It may wait for the leader to say so. Any thread
   * may ask.
   */
  default boolean mayCall() {
    return true;
  }

  /** Sends bytes, which now belong to the runner, to a shard of a later stage. */
  void send(int stage, int shard, byte[] block);
}
