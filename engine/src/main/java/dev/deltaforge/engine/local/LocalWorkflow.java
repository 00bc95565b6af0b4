package dev.deltaforge.engine.local;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobLoader;
import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.engine.task.WorkflowStatus;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.engine.watch.TaskSupervisor;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.protocol.Machines;
import dev.deltaforge.protocol.TaskCounts;
import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;

/** Stages on a thread pool. An attempt's blocks are delivered only once it has succeeded. */
final class LocalWorkflow implements Workflow {
  private static final int ATTEMPTS = 3;

  /** This is allocated beforehand, since the failure may be that the heap is full. */
  private static final BinaryOperator<Throwable> EITHER = LocalWorkflow::either;

  private final TaskThreads pool;
  private final TaskHost.Lane lane;
  private final JobCode job;
  private final Duration recordBudget;

  private final Map<Integer, StageBlocks> blocksByStage = new ConcurrentHashMap<>();
  private final AtomicReference<TaskCounts> counts = new AtomicReference<>(TaskCounts.NONE);
  private final AtomicInteger running = new AtomicInteger();
  private volatile boolean abandoned;

  /** The blocks for one stage. */
  private record StageBlocks(Spool spool, Map<Integer, List<ShuffleBlock>> byShard) {}

  private record SentBlock(int stage, int shard, ShuffleBlock block) {}

  LocalWorkflow(TaskHost.Lane lane, JobCode job, Duration recordBudget) {
    this.pool = lane.threads();
    this.lane = lane;
    this.job = job;
    this.recordBudget = recordBudget;
  }

  @Override
  public <R extends Serializable> List<R> run(Stage<R> stage) {
    AtomicReference<Throwable> failure = new AtomicReference<>();
    List<CompletableFuture<R>> results = new ArrayList<>();
    for (Task<R> task : stage.tasks()) {
      CompletableFuture<R> result = new CompletableFuture<>();
      results.add(result);
      new Attempt<>(stage.number(), task, 1, failure, result).start();
    }
    // Every task is awaited, so that none still writes when the caller tidies up after a failure.
    List<R> done = results.stream().map(CompletableFuture::join).toList();
    if (failure.get() instanceof RuntimeException e) {
      throw e;
    } else if (failure.get() instanceof Error e) {
      throw e;
    }
    if (!stage.sendsTo().isEmpty() && blocksByStage.containsKey(stage.number())) {
      blocksByStage.remove(stage.number()).spool().close();
    }
    return done;
  }

  @Override
  public void abandon() {
    abandoned = true;
  }

  @Override
  public TaskCounts counts() {
    return counts.get();
  }

  @Override
  public WorkflowStatus status() {
    TaskCounts soFar = counts.get();
    return new WorkflowStatus(soFar.total(), running.get(), soFar.retried(), 0, Machines.NONE);
  }

  @Override
  public void close() {
    lane.earlyFiles().close();
    lane.earlyFiles().awaitQuiet();
    blocksByStage.values().forEach(blocks -> blocks.spool().close());
    blocksByStage.clear();
  }

  /** After a poison record the other tasks still run, so that one run names all such records. */
  private static boolean stopsOthers(Throwable failure) {
    return failure instanceof PoisonRecordException poison ? poison.isFull() : failure != null;
  }

  private static Throwable either(Throwable first, Throwable second) {
    if (first instanceof PoisonRecordException some
        && second instanceof PoisonRecordException more) {
      return some.plus(more);
    }
    return first == null ? second : first;
  }

  private synchronized void deliver(List<SentBlock> blocks) {
    for (SentBlock sent : blocks) {
      blocksOf(sent.stage())
          .byShard()
          .computeIfAbsent(sent.shard(), shard -> new ArrayList<>())
          .add(sent.block());
    }
  }

  private StageBlocks blocksOf(int stage) {
    return blocksByStage.computeIfAbsent(
        stage, number -> new StageBlocks(lane.newSpool(), new HashMap<>()));
  }

  /** Completes the task's result, with null once this or another task has failed for good. */
  private final class Attempt<R extends Serializable> extends LaneContext implements Runnable {
    private final int stage;
    private final Task<R> task;
    private final int number;
    private final AtomicReference<Throwable> failure;
    private final CompletableFuture<R> result;
    private final List<SentBlock> sent = new ArrayList<>();
    private final AtomicBoolean hasEnded = new AtomicBoolean();
    private boolean hasBegun;

    Attempt(
        int stage,
        Task<R> task,
        int number,
        AtomicReference<Throwable> failure,
        CompletableFuture<R> result) {
      super(lane);
      this.stage = stage;
      this.task = task;
      this.number = number;
      this.failure = failure;
      this.result = result;
    }

    void start() {
      try {
        pool.execute(this);
      } catch (OutOfMemoryError noThread) {
        failure.accumulateAndGet(noThread, EITHER);
        result.complete(null);
      }
    }

    @Override
    public void run() {
      if (stopsOthers(failure.get())) {
        result.complete(null);
        return;
      }

      running.incrementAndGet();
      try {
        R done =
            new TaskSupervisor(recordBudget, this::checkWanted, null, this::giveUp)
                .run(this::runAfresh);
        deliver(sent);
        counts.accumulateAndGet(new TaskCounts(1, number - 1, 0, sent.size()), TaskCounts::plus);
        running.decrementAndGet();
        result.complete(done);
      } catch (Throwable e) {
        fail(e);
      }
    }

    private R runAfresh() {
      if (hasBegun && failure.get() != null) {
        // A failure taints the other tasks' classes. To repeat them gains nothing.
        throw new CancellationException("Another task has failed.");
      }
      hasBegun = true;
      sent.clear();
      return task.run(this);
    }

    private void giveUp(RuntimeException reason) {
      pool.replace();
      fail(reason);
    }

    private void fail(Throwable thrown) {
      if (hasEnded.getAndSet(true)) {
        return;
      }

      running.decrementAndGet();
      if (number < ATTEMPTS
          && thrown instanceof DeltaForgeException known
          && known.code().blame() == ErrorCode.Blame.CIRCUMSTANCE) {
        new Attempt<>(stage, task, number + 1, failure, result).start();
      } else {
        failure.accumulateAndGet(thrown, EITHER);
        result.complete(null);
      }
    }

    @Override
    public Graph graph() {
      if (!JobClasses.areTainted(job.graph().loader())) {
        return job.graph();
      }
      // A job under test has no jars in the store.
      return job.jars().isEmpty()
          ? JobLoader.afresh(job.graph()).orElseThrow()
          : JobName.of(job).load(files());
    }

    @Override
    public List<ShuffleBlock> inbox() {
      return blocksOf(stage).byShard().getOrDefault(task.shard(), List.of());
    }

    @Override
    public boolean isRetry() {
      return number > 1;
    }

    @Override
    public void checkWanted() {
      if (abandoned) {
        throw new CancellationException("The workflow was abandoned.");
      } else if (failure.get() instanceof DeltaForgeException e
          && e.code() == ErrorCode.CANCELLED) {
        throw new CancellationException("Another task has ended the stage.");
      } else if (pool.isClosed()) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE, "The runner was closed. The batches stay pending.");
      }
    }

    @Override
    public void send(int toStage, int toShard, byte[] block) {
      sent.add(new SentBlock(toStage, toShard, blocksOf(toStage).spool().add(block)));
    }
  }
}
