package dev.deltaforge.engine.report;

import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.engine.task.WorkflowStatus;
import dev.deltaforge.protocol.Machines;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunStatus;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.RequestMeter;
import java.io.Serializable;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Follows one run or verification through its workflows, which come one after another, and reports
 * to a {@link Progress}. It samples them, so what it costs does not depend on the number of tasks.
 * Thread-safe.
 */
public final class ProgressTracker implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(Daemons.named("deltaforge-progress"));

  /** {@code tasksBefore} counts those of the workflow's earlier stages. */
  private record Current(
      Workflow workflow, int number, int stages, String name, int tasks, long tasksBefore) {}

  private final long version;
  private final Progress progress;
  private final Instant started = Instant.now();
  private final RequestMeter requests = new RequestMeter();

  /** The sum of the workflows before the current one. */
  private WorkflowStatus earlier = WorkflowStatus.NONE;

  private Current current;
  private RunStatus reported;
  private Future<?> sampling;
  private boolean closed;
  private boolean isPaused;

  public ProgressTracker(long version, Progress progress) {
    this.version = version;
    this.progress = progress;
  }

  /** Returns one for work that nobody watches, which needs no closing. */
  public static ProgressTracker unwatched() {
    return new ProgressTracker(0, Progress.IGNORED);
  }

  /** Runs a stage, and shows it as one of {@code stages} stages. */
  public <R extends Serializable> List<R> run(Workflow workflow, Stage<R> stage, int stages) {
    begin(workflow, stage, stage.number(), stages);
    return workflow.run(stage);
  }

  /** Runs a stage that is not in the plan, and numbers it after those that are known so far. */
  <R extends Serializable> List<R> runExtra(Workflow workflow, Stage<R> stage) {
    synchronized (this) {
      int number = current == null ? 0 : current.stages();
      begin(workflow, stage, number, number + 1);
    }
    return workflow.run(stage);
  }

  /** Shows what the current stage is held up by, until the next one begins. */
  public synchronized void waitFor(String what) {
    if (current != null) {
      String name = "waiting for " + what;
      current =
          new Current(
              current.workflow,
              current.number,
              current.stages,
              name,
              current.tasks,
              current.tasksBefore);
    }
  }

  public RequestMeter requests() {
    return requests;
  }

  /** Returns the machines that have been slow or excluded so far. */
  public synchronized Machines machines() {
    return sum().machines();
  }

  /** Once this returns, nothing more is reported. */
  /** Says that nothing is under way, until the next stage begins. */
  public synchronized void pause() {
    isPaused = true;
    reported = null;
    progress.paused();
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (sampling != null) {
      sampling.cancel(false);
    }
  }

  private synchronized void begin(Workflow workflow, Stage<?> stage, int number, int stages) {
    isPaused = false;
    long tasksBefore = 0;
    if (current != null && current.workflow() == workflow) {
      tasksBefore = current.tasksBefore() + current.tasks();
    } else {
      earlier = sum();
    }
    current =
        new Current(workflow, number, stages, stage.name(), stage.tasks().size(), tasksBefore);
    if (progress == Progress.IGNORED) {
      return;
    }
    report();
    if (sampling == null && !closed) {
      long millis = PERIOD.toMillis();
      sampling = TIMER.scheduleWithFixedDelay(this::report, millis, millis, TimeUnit.MILLISECONDS);
    }
  }

  private synchronized void report() {
    WorkflowStatus sum = sum();
    int done = (int) Math.max(0, sum.done() - current.tasksBefore());
    var tasks =
        new RunStatus.Tasks(current.tasks(), done, sum.running(), sum.retried(), sum.speculated());
    var status =
        new RunStatus(
            version,
            started,
            current.number(),
            current.stages(),
            current.name(),
            tasks,
            sum.machines());
    if (!closed && !isPaused && !status.equals(reported)) {
      reported = status;
      try {
        progress.update(status);
      } catch (RuntimeException e) {
        LoggerFactory.getLogger(ProgressTracker.class)
            .warn("Cannot show progress: {}", e.toString());
      }
    }
  }

  /** Returns the current workflow's status, with the attempts and machines of the earlier ones. */
  private WorkflowStatus sum() {
    WorkflowStatus now = current == null ? WorkflowStatus.NONE : current.workflow().status();
    return new WorkflowStatus(
        now.done(),
        now.running(),
        earlier.retried() + now.retried(),
        earlier.speculated() + now.speculated(),
        earlier.machines().followedBy(now.machines()));
  }
}
