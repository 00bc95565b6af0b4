package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Groups;
import dev.deltaforge.api.Job;
import dev.deltaforge.api.Keyed;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.protocol.Explanation;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.zset.BlockCache;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HotKeysTest {
  private static final int VALUES_A_RECORD = 1000;

  /** Stands for a run of values, from {@code id * VALUES_A_RECORD}, under one key. */
  record Block(long id, String key) {}

  record Value(String key, long value) {}

  record Summary(String key, List<Long> least, long tiedMax, long product) {}

  record Summaries() implements Job {
    @Override
    public void define(Pipeline pipeline) {
      var groups = values(pipeline);
      var least = groups.reduce("least", Reducers.top(5, Long.class, Value::value));
      var max = groups.reduce("max", Reducers.max(Long.class, v -> v.value / 20_000));
      var product =
          groups.reduce(
              "product", Reducers.merging(Long.class, v -> 2 * v.value + 3, (a, b) -> a * b));
      pipeline.output(
          "summaries",
          Keyed.zip(
              "summary",
              List.of(least, max, product),
              Summary.class,
              (key, of) ->
                  new Summary(key, of.get(least, null), of.get(max, 0L), of.get(product, 0L))),
          "key");
    }
  }

  record Totals() implements Job {
    @Override
    public void define(Pipeline pipeline) {
      pipeline.output(
          "totals",
          values(pipeline)
              .reduceWhole(
                  "total",
                  Value.class,
                  (key, values, out) -> {
                    long total = 0;
                    for (Value value : values) {
                      total += value.value;
                    }
                    out.accept(new Value(key, total));
                  }),
          "key");
    }
  }

  private JobDriver driver;

  @BeforeEach
  void start(@TempDir Path folder) {
    Store store = Drivers.newStore(folder, 16);
    driver =
        new JobDriver(
            new Summaries(), store, new AnyShards(new ThreadRunner(store.storage(), 4), 1));
  }

  @AfterEach
  void stop() {
    driver.close();
  }

  @Test
  void aKeyTurnsHotAndThenColdAndIsExactAllTheWay() {
    publish(blocks(0, 40, Change::upsert), Mode.FULL);
    assertThat(hotKeys()).isEmpty();

    publish(blocks(40, 300, Change::upsert), Mode.INCREMENTAL);
    assertThat(hotKeys()).containsOnly("giant").hasSize(3);

    Random random = new Random(1);
    for (int leader = 0; leader < 300; leader += 60) {
      driver.submit("blocks", List.of(Change.upsert(new Block(random.nextInt(300), "small"))));
      publish(blocks(leader, leader + 60, Change::delete), Mode.INCREMENTAL);
    }
    assertThat(hotKeys()).isEmpty();
  }

  @Test
  void aChangeToAHotKeyRewritesLittleOfIt() {
    long saved = publish(blocks(0, 400, Change::upsert), Mode.FULL).bytesWritten();
    assertThat(hotKeys()).containsOnly("giant");

    RunReport report = publish(blocks(0, 1, Change::delete), Mode.INCREMENTAL);

    assertThat(report.bytesWritten()).isLessThan(saved / 20);
  }

  /** Otherwise a build on many shards would list every key of a big record as skewed. */
  @Test
  void aKeyThatOnlyOneRecordFeedsIsNotTakenToBeAsFrequentInEveryShard(@TempDir Path folder) {
    driver.close();
    Store store = Store.create(new LocalStorage(folder.resolve("wide")), 128);
    driver =
        new JobDriver(
            new Summaries(),
            store,
            new ShardsBySize(new ThreadRunner(store.storage(), 4), bytes -> 128));

    publish(
        IntStream.range(0, 20).mapToObj(id -> Change.upsert(new Block(id, "own " + id))).toList(),
        Mode.FULL);

    assertThat(hotKeys()).isEmpty();
  }

  @Test
  void anArbitraryReducerStreamsAKeyFarBeyondItsMemoryAndExplainNamesIt(@TempDir Path folder) {
    driver.close();
    Store store = Store.create(new LocalStorage(folder.resolve("small")), 16);
    driver =
        new JobDriver(
            new Totals(),
            store,
            new ThreadRunner(
                store.storage(), 2, 64 << 10, new BlockCache(BlockCache.defaultBudgetBytes())));
    publish(blocks(0, 100, Change::upsert), Mode.FULL);

    publish(blocks(0, 1, Change::delete), Mode.INCREMENTAL);

    Explanation.HotKey named = driver.engine().explain(driver.job()).hotKeys().get(0);
    assertThat(List.of(named.step(), named.key())).containsExactly("total", "giant");
    assertThat(named.rows()).isEqualTo((100 + 99) * VALUES_A_RECORD);
    assertThat(named.remedy()).contains("mergeable");
  }

  private static Groups<String, Value> values(Pipeline pipeline) {
    return pipeline
        .input(Input.of("blocks", Block.class, "id"))
        .<Value>flatMap(
            Value.class,
            (block, out) ->
                LongStream.range(0, VALUES_A_RECORD)
                    .forEach(i -> out.accept(new Value(block.key, block.id * VALUES_A_RECORD + i))))
        .groupBy(String.class, Value::key);
  }

  private RunReport publish(List<Change> changes, Mode mode) {
    driver.submit("blocks", changes);
    RunReport report = driver.run(mode);
    assertThat(report.mode()).isEqualTo(mode);
    driver.checkAgainstRerun();
    return report;
  }

  private List<String> hotKeys() {
    return driver.engine().explain(driver.job()).hotKeys().stream()
        .map(Explanation.HotKey::key)
        .toList();
  }

  private static List<Change> blocks(int from, int to, Function<Record, Change> change) {
    return IntStream.range(from, to).mapToObj(id -> change.apply(new Block(id, "giant"))).toList();
  }
}
