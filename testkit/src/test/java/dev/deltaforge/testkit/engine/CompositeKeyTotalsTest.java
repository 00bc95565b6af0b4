package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.quarantine.Quarantines;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.RandomJob.Item;
import dev.deltaforge.zset.BlockCache;
import java.io.Serializable;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Published totals whose records each make many rows that share the key's first field. */
class CompositeKeyTotalsTest {
  /** {@link OnlyCounts} throws on an item of this amount, after it has made its rows. */
  private static final long POISON = 13;

  record Word(String tag, String text) {}

  record WordCount(String tag, String text, long count) {}

  record Reversed(@Descending String tag, @Descending String text) {}

  record WordSum(@Descending String tag, @Descending String text, long count, long sum) {}

  record Commonest(String tag, long count) {}

  record Price(BigDecimal amount, BigDecimal discount) {}

  record PriceCount(BigDecimal amount, BigDecimal discount, long count) {}

  record ManyWords() implements Job {
    @Override
    public void define(Pipeline pipeline) {
      Rows<Item> left = pipeline.input(Input.of("left", Item.class, "id"));
      Rows<Item> right = pipeline.input(Input.of("right", Item.class, "id"));
      // A join gives rows of other weights than 1 and -1.
      Rows<Item> joined =
          left.map(Item.class, item -> new Item(item.id() % 3, item.tag(), item.id() % 2))
              .groupBy(Long.class, Item::id)
              .join("pairs", right.groupBy(Long.class, Item::id), Item.class, (one, other) -> one);
      Rows<Word> words =
          left.union(right).union(joined).flatMap(Word.class, CompositeKeyTotalsTest::words);
      Rows<WordCount> counts =
          words.groupBy(Word.class, word -> word).totals("counts", WordCount.class);
      pipeline.output("counts", counts, "tag", "text");
      pipeline.output(
          "sums",
          words
              .groupBy(Reversed.class, word -> new Reversed(word.tag(), word.text()))
              .totals("sums", WordSum.class, word -> word.text().hashCode()),
          "tag",
          "text");
      pipeline.output(
          "commonest",
          counts
              .groupBy(String.class, WordCount::tag)
              .reduce("commonest", Reducers.max(Long.class, WordCount::count))
              .map(Commonest.class, Commonest::new),
          "tag");
    }
  }

  /** All rows of an item have one first field, and no other rows are shuffled. */
  record OnlyCounts() implements Job {
    @Override
    public void define(Pipeline pipeline) {
      Rows<Word> words =
          pipeline
              .input(Input.of("left", Item.class, "id"))
              .flatMap(
                  Word.class,
                  (item, out) -> {
                    LongStream.range(0, item.amount())
                        .forEach(i -> out.accept(new Word(item.tag(), "w" + (item.id() + i))));
                    if (item.amount() == POISON) {
                      throw new IllegalStateException("poison");
                    }
                  });
      pipeline.output(
          "counts",
          words.groupBy(Word.class, word -> word).totals("counts", WordCount.class),
          "tag",
          "text");
    }
  }

  /**
   * An item's words repeat, overlap with those of its other versions, and may be empty or long.
   * Some have another tag, which starts like the item's.
   */
  private static void words(Item item, Consumer<Word> out) {
    Random random = new Random(item.id());
    for (int i = 0; i < Math.floorMod(item.amount(), 40); i++) {
      String tag = random.nextInt(8) == 0 ? item.tag() + random.nextInt(3) : item.tag();
      int length = random.nextInt(16) == 0 ? 240 + random.nextInt(20) : random.nextInt(4);
      out.accept(new Word(tag, Character.toString(random.nextInt(64)).repeat(length)));
    }
  }

  static LongStream seeds() {
    return Drivers.seeds(12);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void everyVersionEqualsAPlainRerun(long seed, @TempDir Path folder) {
    RandomPipelinesTest.checkTenVersions(new ManyWords(), seed, folder, Random::nextBoolean);
  }

  @Test
  void theRowsOfAHotFirstFieldTakeTheSkewPath(@TempDir Path folder) {
    try (JobDriver driver = onEightShards(new OnlyCounts(), folder, 64 << 10, same -> same)) {
      driver.submit("left", items(5000, id -> "hot"));

      RunReport build = driver.run(Mode.FULL);

      assertThat(build.stages())
          .filteredOn(stage -> stage.name().contains("counts (hot keys)"))
          .singleElement()
          .matches(stage -> stage.tasks() == 8);
      driver.checkAgainstRerun();
    }
  }

  @ParameterizedTest(name = "{0} copies")
  @ValueSource(ints = {0, 2})
  void theAuditRefusesABlockThatIsLostOrDoubled(int copies, @TempDir Path folder) {
    int mapStage = Plan.of(JobCode.of("counts", new OnlyCounts(), Map.of()).graph()).mapStage();
    AtomicBoolean armed = new AtomicBoolean(true);
    InterceptingRunner.Interceptor miscount =
        new InterceptingRunner.Interceptor() {
          @Override
          public <R extends Serializable> R attempt(int stage, Task<R> task, TaskContext context) {
            List<ShuffleBlock> inbox = new ArrayList<>(context.inbox());
            if (stage > mapStage && !inbox.isEmpty() && armed.getAndSet(false)) {
              inbox.addAll(Collections.nCopies(copies, inbox.remove(0)));
            }
            return task.run(new InterceptingRunner.Context(context, inbox, true));
          }
        };
    try (JobDriver driver =
        onEightShards(
            new OnlyCounts(),
            folder,
            32 << 20,
            runner -> new InterceptingRunner(runner, miscount))) {
      driver.submit("left", items(200, id -> "tag " + id % 20));

      assertThatThrownBy(() -> driver.run(Mode.FULL))
          .isInstanceOfSatisfying(
              DeltaForgeException.class,
              e -> assertThat(e.code()).isEqualTo(ErrorCode.AUDIT_FAILED));

      driver.run(Mode.FULL);
      driver.checkAgainstRerun();
    }
  }

  @Test
  void aRecordThatThrowsAfterMakingRowsLeavesNone(@TempDir Path folder) {
    Store store = Drivers.newStore(folder, 8);
    try (JobDriver driver =
        new JobDriver(new OnlyCounts(), store, new ThreadRunner(store.storage(), 2))) {
      driver.submit("left", items(20, id -> "tag"));
      driver.submit("left", List.of(Change.upsert(new Item(1000, "tag", POISON))));
      assertThatThrownBy(driver::run).hasMessageContaining("poison");

      new Quarantines(store, driver.job())
          .quarantine(QuarantineRequest.of("left", List.of("1000")));
      driver.run();

      assertThat(driver.rows("counts", WordCount.class))
          .hasSize(49)
          .matches(rows -> rows.stream().mapToLong(WordCount::count).sum() == 20 * 30);
    }
  }

  /** A job may walk a set, whose order differs from one process to the next. */
  @Test
  void aRecordMayMakeItsRowsInAnotherOrderEachTime() {
    try (JobDriver driver = JobDriver.of(CompositeKeyTotalsTest::countShuffled)) {
      driver.submit("left", items(50, id -> "tag"));
      driver.run(Mode.FULL);
      driver.submit("left", items(50, id -> "tag" + id % 2));
      driver.run(Mode.INCREMENTAL);

      driver.checkAgainstRerun();
    }
  }

  private static void countShuffled(Pipeline pipeline) {
    Rows<Word> words =
        pipeline
            .input(Input.of("left", Item.class, "id"))
            .flatMap(
                Word.class,
                (item, out) -> {
                  List<Word> all = new ArrayList<>();
                  words(item, all::add);
                  Collections.shuffle(all);
                  all.forEach(out);
                });
    pipeline.output(
        "counts",
        words.groupBy(Word.class, word -> word).totals("counts", WordCount.class),
        "tag",
        "text");
  }

  @Test
  void decimalKeysAreEqualByNumber() {
    try (JobDriver driver = JobDriver.of(CompositeKeyTotalsTest::countPrices)) {
      driver.submit("left", items(50, id -> "tag"));
      driver.run(Mode.FULL);
      driver.submit("left", List.of(Change.upsert(new Item(7, "tag", 15))));
      driver.run(Mode.INCREMENTAL);

      assertThat(driver.rows("prices", PriceCount.class))
          .containsExactlyElementsOf(
              IntStream.range(0, 5)
                  .mapToObj(
                      i -> new PriceCount(new BigDecimal("1.5"), new BigDecimal(i), 49 * 6 + 3))
                  .toList());
      driver.checkAgainstRerun();
    }
  }

  /** Gives one amount three scales, and five discounts two. */
  private static void countPrices(Pipeline pipeline) {
    Rows<Price> prices =
        pipeline
            .input(Input.of("left", Item.class, "id"))
            .flatMap(
                Price.class,
                (item, out) -> {
                  for (int i = 0; i < item.amount(); i++) {
                    out.accept(
                        new Price(
                            new BigDecimal("1.5").setScale(1 + i / 10),
                            BigDecimal.valueOf(i % 5).setScale(i % 2)));
                  }
                });
    pipeline.output(
        "prices",
        prices.groupBy(Price.class, price -> price).totals("prices", PriceCount.class),
        "amount",
        "discount");
  }

  private static List<Change> items(int count, IntFunction<String> tag) {
    return IntStream.range(0, count)
        .mapToObj(id -> Change.upsert(new Item(id, tag.apply(id), 30)))
        .toList();
  }

  private static JobDriver onEightShards(
      Job job, Path folder, long memoryBytes, UnaryOperator<Runner> wrap) {
    Store store = Drivers.newStore(folder, 64);
    Runner threads =
        new ThreadRunner(
            store.storage(), 4, memoryBytes, new BlockCache(BlockCache.defaultBudgetBytes()));
    return new JobDriver(job, store, wrap.apply(new ShardsBySize(threads, bytes -> 8)));
  }
}
