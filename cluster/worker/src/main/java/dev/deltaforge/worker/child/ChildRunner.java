package dev.deltaforge.worker.child;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.local.TaskHost;
import dev.deltaforge.engine.task.FaultInjection;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.worker.leader.Connection;
import dev.deltaforge.worker.leader.Crew;
import dev.deltaforge.worker.leader.Lease;
import dev.deltaforge.worker.leader.WorkerWorkflow;
import dev.deltaforge.worker.task.MapAttempts;
import dev.deltaforge.worker.task.Messages;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Stream;

/** Runs tasks in a child, whose heap is as large as this process's. It leaves the child running. */
public final class ChildRunner implements Runner {
  private final ChildWorker child;
  private final Storage storage;
  private final Duration recordBudget;
  private final boolean isCached;
  private final boolean isBackground;
  private final Shared shared;

  /** What all views of a runner have in common. */
  private static final class Shared {
    final Set<WorkerWorkflow> workflows = Collections.newSetFromMap(new WeakHashMap<>());
    boolean isClosed;
  }

  public ChildRunner(ChildWorker child, Storage storage, Duration recordBudget) {
    this(child, storage, recordBudget, true, false, new Shared());
  }

  private ChildRunner(
      ChildWorker child,
      Storage storage,
      Duration recordBudget,
      boolean isCached,
      boolean isBackground,
      Shared shared) {
    this.child = child;
    this.storage = storage;
    this.recordBudget = recordBudget;
    this.isCached = isCached;
    this.isBackground = isBackground;
    this.shared = shared;
  }

  @Override
  public int shards(long inputBytes, int partitions) {
    return TaskHost.shards(slots(), inputBytes, partitions);
  }

  @Override
  public int slots() {
    return TaskHost.affordable(child.threads());
  }

  @Override
  public Runner uncached() {
    return new ChildRunner(child, storage, recordBudget, false, isBackground, shared);
  }

  @Override
  public Runner background() {
    return new ChildRunner(child, storage, recordBudget, isCached, true, shared);
  }

  @Override
  public boolean isOnOneMachine() {
    return true;
  }

  @Override
  public Workflow open(JobCode job, int shards) {
    var work =
        new Messages.Work(
            JobName.of(job),
            isCached,
            isBackground,
            /* isResident= */ false,
            recordBudget,
            FaultInjection.NONE,
            storage.route());
    var workflow = new WorkerWorkflow(new OneChild(), work, shards, slots(), failure -> failure);
    synchronized (shared) {
      shared.workflows.add(workflow);
      if (shared.isClosed) {
        stopAll();
      }
    }
    return workflow;
  }

  @Override
  public void close() {
    if (isCached && !isBackground) {
      stopAll();
    }
  }

  /** Keeps to one child for as long as that lives, since it holds the blocks. */
  private final class OneChild implements Crew {
    private final Map<Connection, Lease> leases = new HashMap<>();
    private Connection current;

    @Override
    public List<Connection> pair(int shard) {
      if (current == null) {
        Lease lease = child.lease();
        current = lease.connection();
        Optional.ofNullable(leases.put(current, lease)).ifPresent(Lease::close);
      }
      return List.of(current);
    }

    @Override
    public Stream<Connection> others(int shard) {
      return Stream.empty();
    }

    @Override
    public String fate(Connection lost) {
      current = lost == current ? null : current;
      return leases.get(lost).fate();
    }

    @Override
    public Optional<MapAttempts> deaths() {
      return Optional.of(child.deaths());
    }

    @Override
    public void close() {
      leases.values().forEach(Lease::close);
      leases.clear();
    }
  }

  private void stopAll() {
    var reason =
        new DeltaForgeException(
            ErrorCode.UNAVAILABLE, "The runner was closed. The batches stay pending.");
    synchronized (shared) {
      shared.isClosed = true;
      shared.workflows.forEach(workflow -> workflow.stop(reason));
    }
  }
}
