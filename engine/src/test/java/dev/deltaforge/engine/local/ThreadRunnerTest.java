package dev.deltaforge.engine.local;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.PlanFingerprint;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.errors.DeltaForgeException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ThreadRunnerTest {
  private final ThreadRunner runner = new ThreadRunner(null, 1);

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void closingItFailsTheStageWhoseTasksStillWaitAndAllLaterOnes() {
    Thread driver = Thread.currentThread();
    Runnable closeOnceAllAreQueued =
        () -> {
          while (LockSupport.getBlocker(driver) == null) {
            Thread.onSpinWait();
          }
          runner.close();
        };
    List<Doing> tasks = List.of(new Doing(0, closeOnceAllAreQueued), new Doing(1, () -> {}));

    try (Workflow workflow =
        runner.open(new JobCode("none", null, "", List.of(), PlanFingerprint.NONE, Map.of()), 2)) {
      for (int number = 0; number < 2; number++) {
        Stage<Integer> stage = new Stage<>(number, "any", List.of(), tasks);
        assertThatThrownBy(() -> workflow.run(stage))
            .isInstanceOf(DeltaForgeException.class)
            .hasMessageContaining("closed");
      }
    }
  }

  private record Doing(int shard, Runnable work) implements Task<Integer> {
    @Override
    public Integer run(TaskContext context) {
      work.run();
      return shard;
    }
  }
}
