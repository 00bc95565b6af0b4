package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.State;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.zset.Segment;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sound jobs whose plan or index once grew much faster than they do. */
class LargeShapesTest {
  record Item(long id, long code) {}

  private static final Input<Item> ITEMS = Input.of("items", Item.class, "id");

  @Test
  void sixHundredFiltersInARowFitTheStack() {
    Job job =
        pipeline -> {
          Rows<Item> items = pipeline.input(ITEMS);
          for (long i = 1; i <= 600; i++) {
            long bad = -i;
            items = items.filter(item -> item.code() != bad);
          }
          pipeline.output("items", items, "id");
        };
    try (JobDriver driver = JobDriver.of(job)) {
      driver.submit("items", items(50));
      driver.run();

      driver.checkAgainstRerun();
    }
  }

  @Test
  void soDoesTheLongestChainOfFunctionsThatUseStreams() {
    try (JobDriver driver = JobDriver.of(chainWithFrames(40))) {
      driver.submit("items", items(5));
      driver.run();

      assertThat(driver.rows("items", Item.class)).hasSize(5);
    }
  }

  @Test
  void noRecordIsBlamedForAChainThatOverflowsTheStack() {
    try (JobDriver driver = JobDriver.of(chainWithFrames(480))) {
      driver.submit("items", items(5));

      assertThatThrownBy(driver::run)
          .isNotInstanceOf(PoisonRecordException.class)
          .hasMessageContaining("StackOverflowError");
    }
  }

  @Test
  void norIfADeepFunctionComesBeforeThatChain() {
    try (JobDriver driver = JobDriver.of(chainWithFrames(1100, 480))) {
      driver.submit("items", items(5));

      assertThatThrownBy(driver::run)
          .isNotInstanceOf(PoisonRecordException.class)
          .hasMessageContaining("StackOverflowError");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 150, 740})
  void aRecordIsBlamedForAnEndlessRecursionBeforeAChain(int maps) {
    Job job =
        pipeline -> {
          Rows<Item> items = pipeline.input(ITEMS).flatMap(Item.class, LargeShapesTest::walk);
          for (int i = 0; i < maps; i++) {
            items = items.map(Item.class, item -> item);
          }
          pipeline.output("items", items.filter(item -> item.id() != 3), "id");
        };
    try (JobDriver driver = JobDriver.of(job)) {
      driver.submit("items", items(5));

      assertThatThrownBy(driver::run)
          .isInstanceOfSatisfying(
              PoisonRecordException.class,
              e -> assertThat(e.records()).extracting(FailedRecord::key).containsExactly("3"))
          .hasMessageContaining("StackOverflowError");
    }
  }

  private static void walk(Item item, Consumer<Item> out) {
    out.accept(item);
    if (item.id() == 3) {
      walk(item, out);
    }
  }

  private static Job chainWithFrames(int frames) {
    return chainWithFrames(frames, frames);
  }

  private static Job chainWithFrames(int inFirst, int inOthers) {
    return pipeline -> {
      Rows<Item> items = pipeline.input(ITEMS);
      for (int i = 0; i < 745; i++) {
        int frames = i == 0 ? inFirst : inOthers;
        items = items.flatMap(Item.class, (item, out) -> passOn(item, out, frames));
      }
      pipeline.output("items", items, "id");
    };
  }

  /** Keeps its arguments across the call, so that compiled frames are not much smaller. */
  private static long passOn(Item item, Consumer<Item> out, int frames) {
    if (frames == 0) {
      out.accept(item);
      return 0;
    }
    long a = item.id() + frames;
    long b = item.code() * frames;
    long c = a ^ (b >> 3);
    return ((passOn(item, out, frames - 1) * a) ^ b) * c + out.hashCode() + item.id();
  }

  @Test
  void aChainThatNoStackWouldHoldIsRefusedInDefine() {
    Job job =
        pipeline -> {
          Rows<Item> items = pipeline.input(ITEMS);
          for (int i = 0; i < 20_000; i++) {
            items = items.filter(item -> true).union(items);
          }
          pipeline.output("items", items, "id");
        };

    assertThatThrownBy(() -> JobDriver.of(job).close()).hasMessageContaining("750 steps");
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aChainOfSplitsThatAreUnitedAgainCostsOnlyItsLength() {
    Job job =
        pipeline -> {
          Rows<Item> items = pipeline.input(ITEMS);
          for (long i = 0; i < 40; i++) {
            long bad = i;
            items =
                items
                    .filter(item -> item.code() == bad)
                    .map(Item.class, item -> new Item(item.id(), 100 + bad))
                    .union(items.filter(item -> item.code() != bad));
          }
          pipeline.output(
              "least",
              items
                  .groupBy(Long.class, item -> item.id() % 5)
                  .reduce("least", Reducers.min(Long.class, Item::code))
                  .map(Item.class, Item::new),
              "id");
        };
    try (JobDriver driver = JobDriver.of(job)) {
      driver.submit("items", items(50));
      driver.run();
      driver.submit("items", List.of(Change.delete(new Item(41, 41))));
      driver.run(Mode.INCREMENTAL);

      driver.checkAgainstRerun();
      assertThat(driver.engine().explain(driver.job()).steps()).isNotEmpty();
      assertThat(driver.engine().verify(driver.job(), 2).ok()).isTrue();
    }
  }

  @ParameterizedTest(name = "{0} rows for each key")
  @ValueSource(ints = {2, 300})
  void rowsThatShareALongKeyDoNotRepeatItInTheIndex(int copies, @TempDir Path folder) {
    String text = new BigInteger(200_000, new Random(1)).toString(32);
    Job job =
        pipeline ->
            pipeline.output(
                "first",
                pipeline
                    .input(ITEMS)
                    .groupBy(String.class, item -> item.id() / copies + text)
                    .reduce("first", Reducers.min(Long.class, Item::id))
                    .map(Item.class, (key, id) -> new Item(id, key.length())),
                "id");
    Store store = Store.create(new LocalStorage(folder), 1);
    try (JobDriver driver = new JobDriver(job, store, new ThreadRunner(store.storage(), 1))) {
      driver.submit("items", items(300));
      driver.run();
      State state = store.state(1);
      driver.submit("items", items(40).stream().map(it -> Change.delete(it.record())).toList());
      driver.run(Mode.INCREMENTAL);

      driver.checkAgainstRerun();
      assertThat(
              state.sets().keySet().stream()
                  .flatMap(set -> state.segments(set).stream())
                  .map(Segment::rootSize))
          .allMatch(bytes -> bytes < 3 * text.length());
    }
  }

  private static List<Change> items(int count) {
    return LongStream.range(0, count).mapToObj(id -> Change.upsert(new Item(id, id))).toList();
  }
}
