package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Incremental runs map a few kept records again, and stop if one gives other rows than it did. */
class SampledCheckTest {
  record Item(long id, long value) {}

  private long edits;

  @Test
  void aClockThatOneUnchangedRecordReadsStopsARunAndAFullRunGetsPastIt() {
    AtomicLong clock = new AtomicLong();
    try (JobDriver driver = built(40, item -> item.id() == 17 ? new Item(17, clock.get()) : item)) {
      changeOtherInput(driver, 320, 10);
      clock.set(1);

      assertThatThrownBy(() -> changeOtherInput(driver, 320, 50))
          .hasMessageContainingAll("non-deterministic", "map items", "17", "stay pending");

      driver.run(Mode.FULL);
      assertThat(driver.rows("out", Item.class)).contains(new Item(17, 1));
    }
  }

  @Test
  void everyRecordHasOneTurnInARoundAndEachRunTakesFew() {
    Queue<Long> mapped = new ConcurrentLinkedQueue<>();
    try (JobDriver driver =
        built(
            9000,
            item -> {
              mapped.add(item.id());
              return item;
            })) {
      mapped.clear();

      for (int run = 0; run < 200 && mapped.size() < 9000; run++) {
        int before = mapped.size();
        changeOtherInput(driver, 12_800, 1);
        assertThat(mapped.size() - before).isLessThanOrEqualTo(400);
      }

      assertThat(mapped).hasSize(9000).doesNotHaveDuplicates();
      driver.checkAgainstRerun();
    }
  }

  @Test
  void anUnchangedRecordThatNoLongerFitsTheHeapStopsNoRunAndHidesNoOther() {
    AtomicBoolean isHeapSmall = new AtomicBoolean();
    AtomicLong clock = new AtomicLong();
    UnaryOperator<Item> map =
        item -> {
          if (item.id() % 10 == 3 && isHeapSmall.get()) {
            throw new OutOfMemoryError("Java heap space");
          }
          return item.id() == 17 ? new Item(17, clock.get()) : item;
        };
    try (JobDriver driver = built(20, map)) {
      isHeapSmall.set(true);
      changeOtherInput(driver, 320, 40);
      assertThat(driver.rows("out", Item.class)).hasSize(20);

      clock.set(1);
      assertThatThrownBy(() -> changeOtherInput(driver, 320, 50))
          .hasMessageContainingAll("non-deterministic", "17");
    }
  }

  private static JobDriver built(int items, UnaryOperator<Item> map) {
    Job job =
        pipeline -> {
          pipeline.output(
              "out",
              pipeline.input(Input.of("items", Item.class, "id")).map(Item.class, map),
              "id");
          pipeline.output("edited", pipeline.input(Input.of("edits", Item.class, "id")), "id");
        };
    JobDriver driver = JobDriver.of(job);
    driver.submit("items", upserts(items, 0));
    driver.run();
    return driver;
  }

  private void changeOtherInput(JobDriver driver, int records, int runs) {
    for (int run = 0; run < runs; run++) {
      driver.submit("edits", upserts(records, ++edits));
      driver.run(Mode.INCREMENTAL);
    }
  }

  private static List<Change> upserts(int count, long value) {
    return LongStream.range(0, count)
        .<Change>mapToObj(id -> Change.upsert(new Item(id, value)))
        .toList();
  }
}
