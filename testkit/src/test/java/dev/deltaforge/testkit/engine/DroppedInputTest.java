package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.lifecycle.deploy.Cutover;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DroppedInputTest {
  record Item(long id) {}

  @Test
  void aBuildLeavesPendingABatchThatComesAtItsStartForAnInputThatItDrops(@TempDir Path folder) {
    Store store = Drivers.newStore(folder, 2);
    Runner runner = new ThreadRunner(store.storage(), 1);
    try (JobDriver driver = new JobDriver(copying("kept", "dropped"), store, runner)) {
      driver.submit("kept", List.of(Change.upsert(new Item(1))));
      driver.run();
      var request =
          new Cutover.Request(
              JobCode.of("next", copying("kept")),
              Mode.AUTO,
              true,
              () -> {},
              () -> 0,
              held -> false);
      driver.submit("dropped", List.of(Change.upsert(new Item(2))));

      new Cutover(store, driver.engine(), runner, runner).to(request, Progress.IGNORED);

      assertThat(store.head().job()).isEqualTo(request.job().identity());
      assertThat(store.head().inputVersion()).isEqualTo(1);
    }
  }

  private static Job copying(String... inputs) {
    return pipeline ->
        List.of(inputs)
            .forEach(
                name ->
                    pipeline.output(name, pipeline.input(Input.of(name, Item.class, "id")), "id"));
  }
}
