package dev.deltaforge.engine.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.PlanFingerprint;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Machines;
import dev.deltaforge.protocol.Machines.Excluded;
import dev.deltaforge.protocol.Machines.Slow;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunStatus;
import dev.deltaforge.store.io.LocalStorage;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ProgressTrackerTest {
  private static final JobCode JOB =
      new JobCode("none", null, "none", List.of(), PlanFingerprint.NONE, Map.of());
  private static final Semaphore RELEASE = new Semaphore(0);
  private static final AtomicBoolean FAIL_ONCE = new AtomicBoolean();

  @TempDir Path folder;

  @Test
  void tasksAreCountedByStageAndRetriesOverAllWorkflows() throws Exception {
    BlockingQueue<RunStatus> heard = new LinkedBlockingQueue<>();
    try (Runner runner = new ThreadRunner(new LocalStorage(folder), 2);
        ProgressTracker tracker = new ProgressTracker(7, heard::add);
        Workflow first = runner.open(JOB, 5);
        Workflow second = runner.open(JOB, 5)) {
      FAIL_ONCE.set(true);
      RELEASE.release(5 + 5 + 3);
      tracker.run(first, stage(0), 2);
      tracker.run(second, stage(0), 2);
      var last = CompletableFuture.runAsync(() -> tracker.run(second, stage(1), 2));

      RunStatus status;
      do {
        status = heard.take();
      } while (status.stage() == 0 || status.tasks().done() < 3 || status.tasks().running() != 2);
      RELEASE.release(2);
      last.get();

      assertThat(status.tasks()).isEqualTo(new RunStatus.Tasks(5, 3, 2, 1, 0));
      assertThat(status.version()).isEqualTo(7);
    }
  }

  @Test
  void aListenerThatThrowsNeitherFailsTheStageNorEndsTheSampling() {
    Progress broken =
        status -> {
          // The tasks can end only after the timer has called twice.
          RELEASE.release(status.tasks().running());
          throw new IllegalStateException("The display is broken.");
        };
    try (Runner runner = new ThreadRunner(new LocalStorage(folder), 3);
        ProgressTracker tracker = new ProgressTracker(7, broken);
        Workflow workflow = runner.open(JOB, 5)) {
      assertThat(tracker.run(workflow, stage(0), 1)).hasSize(5);
    } finally {
      RELEASE.drainPermits();
    }
  }

  @Test
  void aThousandTroubledMachinesMakeAShortReportWithTheWorstFirst() {
    var straggler = new Machines.Straggler("map", 9, 2);
    Machines all =
        Machines.of(
            IntStream.range(0, 1000).mapToObj(i -> new Slow("m" + i, 1, 1, i, straggler)).toList(),
            IntStream.range(0, 1000).mapToObj(i -> new Excluded("m" + i, "", i == 500)).toList());

    Machines twice = all.followedBy(all);

    assertThat(twice.slowest()).hasSize(5).startsWith(new Slow("m999", 2, 2, 1998, straggler));
    assertThat(twice.excluded()).hasSize(20).startsWith(new Excluded("m500", "", true));
    assertThat(twice.excludedCount()).isEqualTo(1000);
  }

  private static Stage<String> stage(int number) {
    return new Stage<>(
        number, "held", List.of(), IntStream.range(0, 5).mapToObj(Held::new).toList());
  }

  private record Held(int shard) implements Task<String> {
    @Override
    public String run(TaskContext context) {
      if (FAIL_ONCE.getAndSet(false)) {
        throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The storage is away.");
      }
      RELEASE.acquireUninterruptibly();
      return "";
    }
  }
}
