package dev.deltaforge.testkit.engine;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.engine.task.WorkflowStatus;
import dev.deltaforge.protocol.TaskCounts;
import dev.deltaforge.store.io.FilePosition;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.io.FileIO;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.List;

/** Wraps a runner, so that a test can intercept each attempt of each task. */
record InterceptingRunner(Runner runner, Interceptor interceptor) implements Runner {
  interface Interceptor {
    <R extends Serializable> R attempt(int stage, Task<R> task, TaskContext context);

    default boolean mayLoseBlocks() {
      return false;
    }

    default boolean attemptsDiffered() {
      return false;
    }
  }

  /** An attempt's context with other shuffle input. Unless {@code sends}, its output is dropped. */
  record Context(TaskContext real, List<ShuffleBlock> inbox, boolean sends) implements TaskContext {
    @Override
    public FileIO files() {
      return real.files();
    }

    @Override
    public BlockCache lookupCache() {
      return real.lookupCache();
    }

    @Override
    public Graph graph() {
      return real.graph();
    }

    @Override
    public long memoryBytes() {
      return real.memoryBytes();
    }

    @Override
    public Path scratch() {
      return real.scratch();
    }

    @Override
    public void checkWanted() {
      real.checkWanted();
    }

    @Override
    public void send(int stage, int shard, byte[] block) {
      if (sends) {
        real.send(stage, shard, block);
      }
    }
  }

  private record Intercepted<R extends Serializable>(
      int stage, Task<R> task, Interceptor interceptor) implements Task<R> {
    @Override
    public int shard() {
      return task.shard();
    }

    @Override
    public R run(TaskContext context) {
      return interceptor.attempt(stage, task, context);
    }
  }

  @Override
  public int shards(long inputBytes, int partitions) {
    return runner.shards(inputBytes, partitions);
  }

  @Override
  public int shardsOnOffer(long inputBytes, int partitions) {
    return runner.shardsOnOffer(inputBytes, partitions);
  }

  @Override
  public int[] readers(List<FilePosition> positions, int shards) {
    return runner.readers(positions, shards);
  }

  @Override
  public Workflow open(JobCode job, int shards) {
    Workflow workflow = runner.open(job, shards);
    return new Workflow() {
      @Override
      public <R extends Serializable> List<R> run(Stage<R> stage) {
        List<Intercepted<R>> tasks =
            stage.tasks().stream()
                .map(t -> new Intercepted<>(stage.number(), t, interceptor))
                .toList();
        return workflow.run(new Stage<>(stage.number(), stage.name(), stage.sendsTo(), tasks));
      }

      @Override
      public boolean attemptsDiffered() {
        return interceptor.attemptsDiffered();
      }

      @Override
      public boolean mayLoseBlocks() {
        return interceptor.mayLoseBlocks();
      }

      @Override
      public void abandon() {
        workflow.abandon();
      }

      @Override
      public TaskCounts counts() {
        return workflow.counts();
      }

      @Override
      public WorkflowStatus status() {
        return workflow.status();
      }

      @Override
      public void close() {
        workflow.close();
      }
    };
  }

  @Override
  public void close() {
    runner.close();
  }
}
