package dev.deltaforge.engine.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.PlanFingerprint;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.protocol.RunStatus;
import dev.deltaforge.protocol.TaskCounts;
import dev.deltaforge.store.io.LocalStorage;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardRunnerTest {
  private static final JobCode JOB =
      new JobCode("none", null, "none", List.of(), PlanFingerprint.NONE, Map.of());

  @TempDir Path folder;

  @Test
  void resultsComeInTheOrderOfTheTasksAndTheStageIsShownAfterEarlierOnes() {
    List<RunStatus> heard = new CopyOnWriteArrayList<>();
    try (Runner runner = new ThreadRunner(new LocalStorage(folder), 2);
        ProgressTracker tracker = new ProgressTracker(1, heard::add)) {
      ShardRunner shards = new ShardRunner(runner, JOB, tracker);
      shards.run("first", 1, List.of(new Echo(0)));
      var done = shards.run("second", 8, List.of(new Echo(5), new Echo(1)));

      assertThat(done.results()).containsExactly(5, 1);
      assertThat(done.tasks().total()).isEqualTo(2);
      assertThat(heard).extracting(RunStatus::stage).startsWith(0).endsWith(1);
    }
  }

  @Test
  void aStageWithoutTasksNeedsNoRunnerAndIsNotShown() {
    List<RunStatus> heard = new CopyOnWriteArrayList<>();
    try (ProgressTracker tracker = new ProgressTracker(1, heard::add)) {
      var done = new ShardRunner(null, JOB, tracker).run("idle", 4, List.<Echo>of());

      assertThat(done.results()).isEmpty();
      assertThat(done.tasks()).isEqualTo(TaskCounts.NONE);
      assertThat(heard).isEmpty();
    }
  }

  @Test
  void aStageThatStartsAfterItWasAbandonedFails() {
    try (Runner runner = new ThreadRunner(new LocalStorage(folder), 2)) {
      ShardRunner shards = new ShardRunner(runner, JOB, ProgressTracker.unwatched());
      shards.abandon();

      assertThatThrownBy(() -> shards.run("late", 1, List.of(new Echo(0))))
          .isInstanceOf(CancellationException.class);
    }
  }

  private record Echo(int shard) implements Task<Integer> {
    @Override
    public Integer run(TaskContext context) {
      return shard;
    }
  }
}
