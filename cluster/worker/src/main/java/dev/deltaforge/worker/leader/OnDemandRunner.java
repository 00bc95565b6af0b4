package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.engine.task.WorkflowStatus;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.TaskCounts;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.FilePosition;
import dev.deltaforge.store.model.State;
import java.io.Serializable;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.LoggerFactory;

/**
 * Takes a runner when work needs one, and gives it back once it has long been idle. So only work
 * that has been placed here may ask it anything.
 */
final class OnDemandRunner implements Runner {
  private static final Duration IDLE = Duration.ofSeconds(60);

  /** What all views have in common. */
  private static final class Holder {
    final Supplier<Runner> runners;
    volatile BooleanSupplier isDispensable = () -> false;
    volatile Runner held;
    volatile boolean isClosed;
    final AtomicInteger users = new AtomicInteger();
    final AtomicLong uses = new AtomicLong();

    Holder(Supplier<Runner> runners) {
      this.runners = runners;
    }

    /** Call {@link #release} unless this throws. */
    synchronized Runner acquire() {
      if (held == null && !isClosed) {
        held = runners.get();
      }
      if (isClosed) {
        Optional.ofNullable(held).ifPresent(Runner::close);
        throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "This server no longer leads.");
      }
      users.incrementAndGet();
      uses.incrementAndGet();
      return held;
    }

    void release() {
      long seen = uses.get();
      if (users.decrementAndGet() == 0) {
        lookLater(seen);
      }
    }

    private void lookLater(long seen) {
      CompletableFuture.delayedExecutor(
              IDLE.toSeconds(), TimeUnit.SECONDS, work -> Daemons.start("idle-runner", work))
          .execute(() -> giveBackUnlessUsedSince(seen));
    }

    private synchronized void giveBackUnlessUsedSince(long seen) {
      if (uses.get() != seen || users.get() > 0 || held == null || isClosed) {
        return;
      } else if (!isDispensable.getAsBoolean()) {
        lookLater(seen);
        return;
      }
      Runner idle = held;
      held = null;
      idle.close();
    }
  }

  private final Holder holder;
  private final UnaryOperator<Runner> view;

  OnDemandRunner(Supplier<Runner> runners) {
    this(new Holder(runners), UnaryOperator.identity());
  }

  private OnDemandRunner(Holder holder, UnaryOperator<Runner> view) {
    this.holder = holder;
    this.view = view;
  }

  /** {@code isDispensable} says whether small work has another place to go. */
  void keepUnless(BooleanSupplier isDispensable) {
    holder.isDispensable = isDispensable;
  }

  void start() {
    var unused = ask(runner -> runner);
  }

  void startSoon() {
    Runnable start =
        () -> {
          try {
            start();
          } catch (DeltaForgeException e) {
            LoggerFactory.getLogger(OnDemandRunner.class).debug("The work will try again.", e);
          }
        };
    Daemons.start("early-runner", start);
  }

  @Override
  public Runner placedBy(ShardHosts hosts) {
    return new OnDemandRunner(holder, runner -> view.apply(runner).placedBy(hosts));
  }

  @Override
  public int shards(long inputBytes, int partitions) {
    return ask(runner -> runner.shards(inputBytes, partitions));
  }

  @Override
  public int shardsOnOffer(long inputBytes, int partitions) {
    return ask(runner -> runner.shardsOnOffer(inputBytes, partitions));
  }

  @Override
  public long mostBytes() {
    return ask(Runner::mostBytes);
  }

  @Override
  public Runner large() {
    return new OnDemandRunner(holder, runner -> view.apply(runner).large());
  }

  @Override
  public void growTo(long inputBytes) {
    var unused =
        ask(
            runner -> {
              runner.growTo(inputBytes);
              return runner;
            });
  }

  @Override
  public int cores() {
    return ask(Runner::cores);
  }

  @Override
  public long scratchBytes() {
    return ask(Runner::scratchBytes);
  }

  @Override
  public double scratchShare() {
    return ask(Runner::scratchShare);
  }

  @Override
  public int[] readers(List<FilePosition> positions, int shards) {
    return ask(runner -> runner.readers(positions, shards));
  }

  @Override
  public Runner uncached() {
    return new OnDemandRunner(holder, runner -> view.apply(runner).uncached());
  }

  @Override
  public Runner background() {
    return new OnDemandRunner(holder, runner -> view.apply(runner).background());
  }

  @Override
  public Runner backgroundInPlace() {
    return new OnDemandRunner(holder, runner -> view.apply(runner).backgroundInPlace());
  }

  @Override
  public void expect(State state) {
    var unused =
        ask(
            runner -> {
              runner.expect(state);
              return runner;
            });
  }

  @Override
  public List<String> workers() {
    return Optional.ofNullable(holder.held).map(Runner::workers).orElse(List.of());
  }

  @Override
  public List<String> preferredWorkers() {
    return Optional.ofNullable(holder.held).map(Runner::preferredWorkers).orElse(List.of());
  }

  @Override
  public Workflow open(JobCode job, int shards) {
    Runner runner = holder.acquire();
    try {
      return new Held(view.apply(runner).open(job, shards));
    } catch (RuntimeException | Error e) {
      holder.release();
      throw e;
    }
  }

  /** Does not wait for a runner in the making, which is closed when it is made. */
  @Override
  public void close() {
    holder.isClosed = true;
    Optional.ofNullable(holder.held).ifPresent(Runner::close);
  }

  private <T> T ask(Function<Runner, T> question) {
    Runner runner = holder.acquire();
    try {
      return question.apply(view.apply(runner));
    } finally {
      holder.release();
    }
  }

  private final class Held implements Workflow {
    private final Workflow workflow;
    private final AtomicBoolean isOpen = new AtomicBoolean(true);

    Held(Workflow workflow) {
      this.workflow = workflow;
    }

    @Override
    public <R extends Serializable> List<R> run(Stage<R> stage) {
      return workflow.run(stage);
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
    public boolean attemptsDiffered() {
      return workflow.attemptsDiffered();
    }

    @Override
    public boolean mayLoseBlocks() {
      return workflow.mayLoseBlocks();
    }

    @Override
    public void close() {
      try {
        workflow.close();
      } finally {
        if (isOpen.getAndSet(false)) {
          holder.release();
        }
      }
    }
  }
}
