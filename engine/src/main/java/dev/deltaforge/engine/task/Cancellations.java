package dev.deltaforge.engine.task;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.FilePosition;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The runs and verifications that one process has under way, which an administrator may cancel.
 *
 * <p>To cancel one abandons the workflows that its thread has opened, or opens later. It is never
 * interrupted, so a run that has finished its last stage still commits. Thread-safe.
 */
public final class Cancellations {
  /** How long a cancellation waits to see its effect. */
  static final long TIMEOUT_SECONDS = 30;

  private static final ThreadLocal<Operation> CURRENT = new ThreadLocal<>();

  private final Optional<Storage> storage;
  private final Map<Thread, Operation> underWay = new ConcurrentHashMap<>();

  /** Operations are numbered on from here, so that another process's numbers name none of them. */
  private final long firstNumber = ThreadLocalRandom.current().nextLong(1L << 52);

  private final AtomicLong lastNumber = new AtomicLong(firstNumber);

  /** Its operations also obey the {@link CancelRequests} in this store. */
  public Cancellations(Storage storage) {
    this.storage = Optional.of(storage);
  }

  /** Its operations obey only {@link #cancelAll}. */
  public Cancellations() {
    this.storage = Optional.empty();
  }

  /** Returns a view of {@code runner} whose workflows can be cancelled. */
  public Runner cancellable(Runner runner) {
    return new CancellableRunner(runner);
  }

  /** Does the work, which must use a {@link #cancellable} runner on this thread. */
  public <T> T during(String name, Supplier<T> work) {
    Operation outer = CURRENT.get();
    Operation operation = new Operation(name, outer, lastNumber.incrementAndGet());
    underWay.put(Thread.currentThread(), operation);
    Optional<CancelRequests.Listener> requests =
        storage.map(it -> CancelRequests.listen(it, name, operation::cancel));
    boolean stopped = false;
    CURRENT.set(operation);
    try {
      return work.get();
    } catch (RuntimeException e) {
      stopped = operation.isCancelled();
      throw stopped ? cancelled(name, e) : e;
    } finally {
      CURRENT.set(outer);
      underWay.remove(Thread.currentThread());
      if (requests.isPresent()) {
        requests.get().ended(stopped);
      }
      operation.stopped.complete(stopped);
    }
  }

  /** For work that waits without a workflow, which a cancellation would have ended. */
  public static boolean isCancelledOnThisThread() {
    return Stream.iterate(CURRENT.get(), Objects::nonNull, operation -> operation.outer)
        .anyMatch(Operation::isCancelled);
  }

  /** Cancels all that is under way, and does not wait. */
  public void requestAll() {
    underWay.values().forEach(Operation::cancel);
  }

  /**
   * Cancels all that is under way, and returns the names of the operations that stopped before they
   * could finish.
   */
  public List<String> cancelAll() {
    return cancelUpTo(lastBegun());
  }

  /** Returns the number of the operation that began last. */
  public long lastBegun() {
    return lastNumber.get();
  }

  /** As {@link #cancelAll}, for those that had begun when {@link #lastBegun} gave this number. */
  public List<String> cancelUpTo(long last) {
    List<Operation> operations =
        underWay.values().stream().filter(it -> it.number <= last && last <= lastBegun()).toList();
    operations.forEach(Operation::cancel);
    return operations.stream()
        .filter(Operation::awaitStop)
        .map(operation -> operation.name)
        .sorted()
        .toList();
  }

  /** Returns the failure for an operation that has been told to stop, and has not. */
  static DeltaForgeException stillRunning(String name) {
    return new DeltaForgeException(
        ErrorCode.CANCELLED,
        "The %s is cancelled, but has not stopped after %d s. It may be waiting for the storage."
            .formatted(name, TIMEOUT_SECONDS));
  }

  private static DeltaForgeException cancelled(String name, Throwable cause) {
    return new DeltaForgeException(
        ErrorCode.CANCELLED,
        "The %s was cancelled. Accepted batches are safe, and stay pending.".formatted(name),
        cause);
  }

  private static final class Operation {
    private final String name;
    private final Operation outer;
    private final long number;
    private final List<Workflow> workflows = new ArrayList<>();
    private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    private boolean cancelled;

    Operation(String name, Operation outer, long number) {
      this.number = number;
      this.outer = outer;
      this.name = name;
    }

    synchronized void add(Workflow workflow) {
      workflows.add(workflow);
      if (cancelled) {
        workflow.abandon();
      }
    }

    synchronized void cancel() {
      cancelled = true;
      workflows.forEach(Workflow::abandon);
    }

    synchronized boolean isCancelled() {
      return cancelled;
    }

    boolean awaitStop() {
      Boolean result =
          stopped.copy().completeOnTimeout(null, TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
      if (result == null) {
        throw stillRunning(name);
      }
      return result;
    }
  }

  private final class CancellableRunner implements Runner {
    private final Runner runner;

    CancellableRunner(Runner runner) {
      this.runner = runner;
    }

    @Override
    public boolean isOnOneMachine() {
      return runner.isOnOneMachine();
    }

    @Override
    public Workflow open(JobCode job, int shards) {
      return watched(runner.open(job, shards));
    }

    private Workflow watched(Workflow workflow) {
      Operation operation = underWay.get(Thread.currentThread());
      if (operation != null) {
        operation.add(workflow);
      }
      return workflow;
    }

    @Override
    public Runner uncached() {
      return new CancellableRunner(runner.uncached());
    }

    @Override
    public Runner background() {
      return new CancellableRunner(runner.background());
    }

    @Override
    public Runner backgroundInPlace() {
      return new CancellableRunner(runner.backgroundInPlace());
    }

    @Override
    public int shards(long inputBytes, int partitions) {
      return runner.shards(inputBytes, partitions);
    }

    @Override
    public long mostBytes() {
      return runner.mostBytes();
    }

    @Override
    public Runner large() {
      return new CancellableRunner(runner.large());
    }

    @Override
    public void growTo(long inputBytes) {
      runner.growTo(inputBytes);
    }

    @Override
    public int shardsOnOffer(long inputBytes, int partitions) {
      return runner.shardsOnOffer(inputBytes, partitions);
    }

    @Override
    public int slots() {
      return runner.slots();
    }

    @Override
    public int cores() {
      return runner.cores();
    }

    @Override
    public long scratchBytes() {
      return runner.scratchBytes();
    }

    @Override
    public double scratchShare() {
      return runner.scratchShare();
    }

    @Override
    public int[] readers(List<FilePosition> positions, int shards) {
      return runner.readers(positions, shards);
    }

    @Override
    public void expect(State state) {
      runner.expect(state);
    }

    @Override
    public Thresholds thresholds() {
      return runner.thresholds();
    }

    @Override
    public List<String> workers() {
      return runner.workers();
    }

    @Override
    public List<String> preferredWorkers() {
      return runner.preferredWorkers();
    }

    @Override
    public void close() {
      runner.close();
    }
  }
}
