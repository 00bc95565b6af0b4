package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Groups;
import dev.deltaforge.api.Job;
import dev.deltaforge.api.Keyed;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.operator.RoundTrip;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.RandomJob.Item;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Jobs that break the rules where only one check stands between them and a wrong table. */
class GuardsTest {
  record Counted(long key, long count) {}

  /** Is another key each time that a step reads it back, but passes the check as it is saved. */
  record Drifting(long number) {
    Drifting {
      boolean isChecked =
          StackWalker.getInstance()
              .walk(all -> all.anyMatch(it -> it.getClassName().equals(RoundTrip.class.getName())));
      number += isChecked ? 0 : 1;
    }
  }

  @Test
  void aCountThatFallsBelowZeroStopsTheRun() {
    AtomicLong key = new AtomicLong(1);
    // The input's own maps are checked by their saved hashes, so the key comes after a reducer.
    Job job =
        pipeline -> {
          Groups<Long, Item> groups =
              items(pipeline).distinct().groupBy(Long.class, item -> key.get());
          pipeline.output(
              "counts",
              groups.reduce("count", Reducers.count()).map(Counted.class, Counted::new),
              "key");
        };
    try (JobDriver driver = JobDriver.of(job)) {
      Item item = new Item(1, "", 0);
      driver.submit("items", List.of(Change.upsert(item)));
      driver.run();
      key.set(2);
      driver.submit("items", List.of(Change.delete(item)));

      assertRunFails(driver, ErrorCode.AUDIT_FAILED, "step 'count', at key 2");
      assertThat(driver.rows("counts", Counted.class)).containsExactly(new Counted(1, 1));
    }
  }

  @Test
  void aKeyThatLeavesItsShardBetweenAReducerAndItsZipStopsTheRun(@TempDir Path folder) {
    Job job =
        pipeline -> {
          Keyed<Drifting, Long> counts =
              items(pipeline)
                  .groupBy(Drifting.class, item -> new Drifting(item.id()))
                  .reduce("count", Reducers.count());
          Rows<Counted> zipped =
              Keyed.zip(
                  "zip",
                  List.of(counts),
                  Counted.class,
                  (key, values) -> new Counted(key.number, values.get(counts, 0L)));
          pipeline.output("counts", zipped, "key");
        };
    Store store = Drivers.newStore(folder, 16);
    Runner runner = new ShardsBySize(new ThreadRunner(store.storage(), 1), bytes -> 4);
    try (JobDriver driver = new JobDriver(job, store, runner)) {
      driver.submit("items", RandomJob.allChanged(new Random(1)));

      assertRunFails(driver, ErrorCode.NON_DETERMINISTIC, "changed as it was read back");
      assertThat(store.head().number()).isZero();
    }
  }

  private static Rows<Item> items(Pipeline pipeline) {
    return pipeline.input(Input.of("items", Item.class, "id"));
  }

  private static void assertRunFails(JobDriver driver, ErrorCode code, String words) {
    assertThatThrownBy(driver::run)
        .hasMessageContaining(words)
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
