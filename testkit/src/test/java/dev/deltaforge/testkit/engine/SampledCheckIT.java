package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.SampledCheckTest.Item;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Waits for the real limit on a call that does not return. */
class SampledCheckIT {
  @Test
  void anUnchangedRecordThatNowTakesTooLongStopsNoRun(@TempDir Path folder) {
    AtomicInteger calls = new AtomicInteger();
    UnaryOperator<Item> map =
        item -> {
          calls.addAndGet(item.id() == 1 ? 1 : 0);
          while (item.id() == 1 && calls.get() > 1) {
            LockSupport.parkNanos(10_000_000);
          }
          return item;
        };
    Job job =
        pipeline ->
            pipeline.output(
                "out",
                pipeline.input(Input.of("items", Item.class, "id")).map(Item.class, map),
                "id");
    Store store = Drivers.newStore(folder, 1);
    var runner = new ThreadRunner(store.storage(), 1).withRecordBudget(Duration.ofSeconds(3));
    try (JobDriver driver = new JobDriver(job, store, runner)) {
      for (long id = 1; id <= 2; id++) {
        driver.submit("items", List.of(Change.upsert(new Item(id, 0))));
        driver.run(Mode.INCREMENTAL);
      }

      assertThat(calls).hasValue(2);
      assertThat(driver.rows("out", Item.class)).hasSize(2);
    }
  }
}
