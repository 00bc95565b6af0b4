package dev.deltaforge.spark.worker;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.spark.host.Scratch;
import dev.deltaforge.spark.shuffle.BundleWriter;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.io.FileIO;
import java.nio.file.Path;
import java.util.List;

/** What an engine's task sees of its executor. */
record AttemptContext(
    ExecutorResources resources,
    Reads reads,
    JobName job,
    int tasksPerHeap,
    List<ShuffleBlock> inbox,
    BundleWriter writer,
    SupervisedAttempt attempt,
    org.apache.spark.TaskContext spark)
    implements TaskContext {

  @Override
  public FileIO files() {
    return reads == Reads.CACHED ? resources.files() : resources.storage();
  }

  @Override
  public BlockCache lookupCache() {
    return reads == Reads.CACHED ? resources.lookupCache() : BlockCache.NONE;
  }

  @Override
  public Graph graph() {
    return JobThreads.load(() -> job.load(files()));
  }

  @Override
  public long memoryBytes() {
    return ExecutorResources.TASKS_BYTES / tasksPerHeap;
  }

  @Override
  public Path scratch() {
    return Scratch.current();
  }

  @Override
  public boolean isRetry() {
    return spark.attemptNumber() > 0;
  }

  @Override
  public void checkWanted() {
    SparkCalls.endIfKilled(spark);
  }

  @Override
  public boolean mayCall() {
    return attempt.mayCall();
  }

  @Override
  public void send(int stage, int shard, byte[] block) {
    checkWanted();
    writer.send(stage, shard, block);
  }
}
