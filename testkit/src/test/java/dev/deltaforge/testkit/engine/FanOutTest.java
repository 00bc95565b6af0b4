package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.JobModule;
import dev.deltaforge.api.Parameters;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.RunReport.StageReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.jar.JarOutputStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A few changed rates reach every sale. These runs are too short to be timed, so only rows count.
 */
class FanOutTest {
  private static final int DAYS = 400;
  private static final int SALES = 20_000;
  private static final int WIDE = 4;

  record Sale(long id, long day) {}

  /** Each of the day's sales becomes {@code copies} rows, after the stage that follows the join. */
  record Rate(long day, long rate, long copies, String source) {}

  record Converted(long id, long value, long copies) {}

  @TempDir Path folder;
  private UnaryOperator<Runner> wrap = same -> same;
  private Thresholds others = Thresholds.DEFAULT;
  private Store store;
  private JobDriver driver;

  @AfterEach
  void stop() {
    driver.close();
  }

  @Test
  void aSmallChangeThatFansOutStartsAgainOnMoreShards() {
    build(id -> id % DAYS);

    RunReport report = changeRates(Mode.AUTO, FanOutTest::everyFourthChanged);

    assertThat(report.mode()).isEqualTo(Mode.INCREMENTAL);
    assertThat(report.reason()).contains("in 'convert' the change fans out");
    assertThat(tasksOf("convert (before a restart)", report)).containsExactly(1);
    assertThat(tasksOf("convert", report)).containsExactly(WIDE);
  }

  @Test
  void aSmallChangeThatDoesNotFanOutKeepsToOneShardRightAfterOneThatDid() {
    build(id -> id % DAYS);
    assertThat(changeRates(Mode.AUTO, FanOutTest::everyFourthChanged).reason())
        .contains("fans out");

    driver.submit("sales", upserts(300, id -> new Sale(id, (id + 1) % DAYS)));
    RunReport report = publish(Mode.AUTO);

    assertThat(report.mode()).isEqualTo(Mode.INCREMENTAL);
    assertThat(report.stages()).allMatch(stage -> stage.tasks() == 1);
    assertThat(report.stages()).noneMatch(stage -> stage.name().contains("restart"));
  }

  @Test
  void aChangeThatCostsMoreThanAFullRunTurnsIntoOne() {
    build(id -> id % DAYS);

    RunReport report = changeRates(Mode.AUTO, day -> new Rate(day, 2, 8, ""));

    assertThat(report.mode()).isEqualTo(Mode.FULL);
    assertThat(report.reason()).endsWith("which cost more than a full run");
    assertThat(report.changedRecords()).isEqualTo(DAYS);
  }

  @Test
  void soItDoesInAJobThatHasOnlyGrownBySmallBatches() {
    start(new Rates(rates -> rates));
    changeRates(Mode.FULL, day -> new Rate(day, 1, 1, ""));
    for (long from = 0; from < SALES; from += 1000) {
      long first = from;
      driver.submit("sales", upserts(1000, id -> new Sale(first + id, (first + id) % DAYS)));
      driver.run(Mode.INCREMENTAL);
    }

    assertThat(changeRates(Mode.AUTO, FanOutTest::everyFourthChanged).mode())
        .isEqualTo(Mode.INCREMENTAL);
    assertThat(changeRates(Mode.AUTO, day -> new Rate(day, 3, 8, "")).reason())
        .endsWith("which cost more than a full run");
  }

  @ParameterizedTest
  @CsvSource({"table, FULL", "sales, INCREMENTAL"})
  void whatAFullRunCostsIsForgottenOnlyIfADeploymentMapsTheInputAgain(String edit, Mode then)
      throws IOException {
    build(id -> id % DAYS);
    driver.engine().run(deploy(Map.of()), Mode.FULL);
    // After a second edit that keeps the maps, what was forgotten must not come back.
    JobCode edited = deploy(Map.of(edit, "1"));
    assertThat(driver.engine().run(edited, Mode.AUTO).mode()).isEqualTo(Mode.INCREMENTAL);
    Map<String, String> parameters = Map.of(edit, "1", "unused", "1");
    JobCode job = deploy(parameters);
    driver.submit("rates", upserts(DAYS, day -> new Rate(day, 2, 8, "")));

    RunReport report = driver.engine().run(job, Mode.AUTO);

    assertThat(report.mode()).isEqualTo(then);
    assertThat(report.reason()).contains("every step keeps its state");
    driver.checkAgainstRerunWith(new Editable(), parameters);
  }

  @Test
  void aForcedIncrementalRunOnlyAddsShards() {
    build(id -> id % DAYS);

    RunReport report = changeRates(Mode.INCREMENTAL, day -> new Rate(day, 2, 8, ""));

    assertThat(report.mode()).isEqualTo(Mode.INCREMENTAL);
    assertThat(tasksOf("convert", report)).containsExactly(WIDE);
  }

  @Test
  void growthInLaterStagesIsForeseenOnceItHasBeenSeen() {
    build(id -> id % DAYS);
    changeRates(Mode.INCREMENTAL, day -> new Rate(day, 2, 8, ""));

    RunReport report = changeRates(Mode.AUTO, day -> new Rate(day, 3, 8, ""));

    assertThat(report.mode()).isEqualTo(Mode.FULL);
    assertThat(report.reason()).matches(".*in 'convert' [^;]* more than a full run");
  }

  @Test
  void rowsThatCancelAreNotExpectedInLaterStages() {
    build(id -> id % DAYS);
    changeRates(Mode.INCREMENTAL, day -> new Rate(day, 2, 8, ""));

    RunReport report = changeRates(Mode.AUTO, day -> new Rate(day, 2, 8, "another bank"));

    assertThat(report.mode()).isEqualTo(Mode.INCREMENTAL);
    assertThat(changeRates(Mode.AUTO, day -> new Rate(day, 3, 8, "")).reason())
        .as("that run has not made the next one look cheap")
        .matches(".*in 'convert' [^;]* more than a full run");
  }

  @Test
  void oneGiantKeyIsNotTakenForASampleOfMany() {
    build(id -> id % 4 == 0 ? 7 : id % DAYS);

    driver.submit("rates", List.of(Change.upsert(new Rate(7, 2, 0, ""))));
    RunReport report = publish(Mode.AUTO);

    assertThat(report.mode()).isEqualTo(Mode.INCREMENTAL);
    assertThat(report.stages()).noneMatch(stage -> stage.name().contains("restart"));
  }

  @Test
  void theRowsOfLaterStagesAreNotPutDownToAStageForHotKeys() {
    others = WithThresholds.of(new Thresholds.Skew(50, 0, 0, 4096, 4), Thresholds.TopK.DEFAULT);
    start(
        pipeline -> {
          Rows<Sale> sales = pipeline.input(Input.of("sales", Sale.class, "id"));
          pipeline.output(
              "last",
              sales
                  .groupBy(Long.class, Sale::day)
                  .reduce("last", Reducers.max(Long.class, Sale::id))
                  .map(Sale.class, (day, id) -> new Sale(id, day)),
              "id");
        });
    driver.submit("sales", upserts(SALES, id -> new Sale(id, id < 500 ? -1 : id)));
    publish(Mode.FULL);

    driver.submit("sales", upserts(2000, id -> new Sale(SALES + id, -2 - id % 10)));
    RunReport report = publish(Mode.AUTO);

    assertThat(report.stages()).anyMatch(stage -> stage.name().contains("hot keys"));
    assertThat(report.reason()).doesNotContain("fans out");
  }

  @Test
  void aRunThatHasCalledACostlyMapDoesNotCallItAgain() {
    AtomicInteger calls = new AtomicInteger();
    CostlyMap<String, Long> audit =
        CostlyMap.of("audit", String.class, Long.class, source -> (long) calls.incrementAndGet());
    build(
        id -> id % DAYS,
        rates -> rates.costlyMap(audit, Rate::source, Rate.class, (rate, answer) -> rate));
    calls.set(0);

    driver.submit("rates", upserts(DAYS, day -> new Rate(day, 2, 1, "bank " + day)));
    driver.run(Mode.AUTO);

    assertThat(calls).hasValue(DAYS);
    driver.checkAgainstRerun();
  }

  /**
   * Spark repeats a finished task whose output is lost, and that attempt may estimate otherwise.
   */
  @Test
  void aStopThatComesAfterCostlyCallsFailsTheRunAndKeepsTheAnswers() {
    AtomicInteger calls = new AtomicInteger();
    CostlyMap<String, Long> audit =
        CostlyMap.of("audit", String.class, Long.class, source -> (long) calls.incrementAndGet());
    AtomicReference<RuntimeException> stop = new AtomicReference<>();
    AtomicBoolean repeated = new AtomicBoolean();
    InterceptingRunner.Interceptor repeatsTheStop =
        new InterceptingRunner.Interceptor() {
          @Override
          public <R extends Serializable> R attempt(int stage, Task<R> task, TaskContext context) {
            if (calls.get() == 1 + DAYS && !repeated.getAndSet(true)) {
              throw stop.get();
            }
            try {
              return task.run(context);
            } catch (DeltaForgeException e) {
              stop.set(e);
              throw e;
            }
          }
        };
    wrap = runner -> new InterceptingRunner(runner, repeatsTheStop);
    build(
        id -> id % DAYS,
        rates -> rates.costlyMap(audit, Rate::source, Rate.class, (rate, answer) -> rate));
    assertThat(changeRates(Mode.AUTO, FanOutTest::everyFourthChanged).reason())
        .contains("fans out");

    driver.submit("rates", upserts(DAYS, day -> new Rate(day, 3, 1, "bank " + day)));
    assertThatThrownBy(driver::run).hasMessageContaining("run again");
    driver.run();

    assertThat(calls).hasValue(1 + DAYS);
    driver.checkAgainstRerun();
  }

  /**
   * On a shared Spark cluster, background work borrows an executor for each shard that it takes.
   */
  @Test
  void aSmallRunTakesNoShardsForWorkThatItDoesNotHave() {
    LongAccumulator mostTaken = new LongAccumulator(Math::max, 0);
    wrap = runner -> new Lending(runner, mostTaken::accumulate);
    build(id -> id % DAYS);
    mostTaken.reset();

    driver.submit("sales", upserts(300, id -> new Sale(id, (id + 1) % DAYS)));
    driver.run(Mode.AUTO);

    assertThat(mostTaken.get()).isOne();
  }

  @Test
  void cleanUpDeletesTheFilesOfAnAbandonedStart() throws IOException {
    others = WithThresholds.of(Thresholds.Skew.DEFAULT, Thresholds.TopK.DEFAULT);
    build(id -> id % DAYS);
    RunReport report = changeRates(Mode.AUTO, FanOutTest::everyFourthChanged);
    assertThat(report.reason()).contains("fans out");
    assertThat(unnamedFilesOf(report.version())).isNotEmpty();

    store.clean(1);

    assertThat(unnamedFilesOf(report.version())).isEmpty();
    assertThat(driver.engine().verify(driver.job(), report.version()).ok()).isTrue();
  }

  /** Each start trains a dictionary, since it cannot see the blob files of the one before. */
  @ParameterizedTest
  @CsvSource({"4, 1, INCREMENTAL", "1, 8, FULL"})
  void ofTheDictionariesOfTwoStartsOnlyTheLastIsKept(int stride, int copies, Mode then)
      throws IOException {
    others =
        WithThresholds.of(
            new Thresholds.Blobs(128, 16 << 10, 32, 0.5, 0.3, Thresholds.Differences.DEFAULT));
    build(id -> id % DAYS);
    LongFunction<String> bank = day -> "the bank of day %d; ".formatted(day).repeat(12);
    driver.submit(
        "rates", upserts(DAYS / stride, n -> new Rate(n * stride, 2, copies, bank.apply(n))));

    RunReport report = publish(Mode.AUTO);

    assertThat(report.reason()).contains("fans out");
    assertThat(report.mode()).isEqualTo(then);
    assertThat(unnamedFilesOf(report.version())).anyMatch(file -> file.endsWith(".dict"));
    assertThat(store.state(report.version()).files())
        .filteredOn(file -> file.endsWith(".dict"))
        .hasSize(1);

    store.clean(1);

    assertThat(unnamedFilesOf(report.version())).isEmpty();
    assertThat(driver.engine().verify(driver.job(), report.version()).ok()).isTrue();
    changeRates(Mode.INCREMENTAL, day -> new Rate(day, 3, 1, bank.apply(day)));
  }

  private List<String> unnamedFilesOf(long version) throws IOException {
    Path root = folder.resolve("store");
    var named = store.state(version).files();
    var folders = named.stream().map(file -> root.resolve(file).getParent()).toList();
    try (Stream<Path> all = Files.walk(root)) {
      return all.filter(file -> folders.contains(file.getParent()))
          .map(file -> root.relativize(file).toString())
          .filter(file -> !named.contains(file))
          .toList();
    }
  }

  private void build(LongFunction<Long> dayOfSale) {
    build(dayOfSale, rates -> rates);
  }

  private void build(LongFunction<Long> dayOfSale, UnaryOperator<Rows<Rate>> onRates) {
    start(new Rates(onRates));
    driver.submit("sales", upserts(SALES, id -> new Sale(id, dayOfSale.apply(id))));
    changeRates(Mode.FULL, day -> new Rate(day, 1, 1, ""));
  }

  private void start(Job job) {
    store = Drivers.newStore(folder, 32);
    Thresholds.FanOut usual = Thresholds.FanOut.DEFAULT;
    Thresholds early =
        WithThresholds.of(
            others,
            new Thresholds.FanOut(256, usual.rowBytes(), usual.deviations(), usual.leastGain()));
    Runner shards =
        new ShardsBySize(new ThreadRunner(store.storage(), 4), bytes -> bytes > 1 << 18 ? WIDE : 1);
    driver = new JobDriver(job, store, new WithThresholds(wrap.apply(shards), () -> early));
  }

  private JobCode deploy(Map<String, String> parameters) throws IOException {
    Path jar = folder.resolve("job.jar");
    try (var out = new JarOutputStream(Files.newOutputStream(jar))) {
      RandomEditsTest.addNests(out, List.of(FanOutTest.class));
    }
    return Jobs.deploy(store, Editable.class.getName(), List.of(jar), parameters);
  }

  private RunReport changeRates(Mode mode, LongFunction<Record> rate) {
    driver.submit("rates", upserts(DAYS, rate));
    return publish(mode);
  }

  private RunReport publish(Mode mode) {
    RunReport report = driver.run(mode);
    driver.checkAgainstRerun();
    return report;
  }

  private static Rate everyFourthChanged(long day) {
    return new Rate(day, day % 4 == 0 ? 2 : 1, 1, "");
  }

  private static List<Change> upserts(int count, LongFunction<Record> record) {
    return LongStream.range(0, count).mapToObj(record).map(Change::upsert).toList();
  }

  private static List<Integer> tasksOf(String stage, RunReport report) {
    return report.stages().stream()
        .filter(it -> it.name().equals(stage))
        .map(StageReport::tasks)
        .toList();
  }

  private record Lending(Runner runner, IntConsumer taken) implements Runner {
    @Override
    public int shards(long inputBytes, int partitions) {
      int shards = runner.shards(inputBytes, partitions);
      taken.accept(shards);
      return shards;
    }

    @Override
    public int shardsOnOffer(long inputBytes, int partitions) {
      return runner.shards(inputBytes, partitions);
    }

    @Override
    public Workflow open(JobCode job, int shards) {
      return runner.open(job, shards);
    }

    @Override
    public void close() {
      runner.close();
    }
  }

  /** Its parameters add a table below saved state, or one that an input feeds. */
  public static final class Editable implements Job {
    @Override
    public void define(Pipeline pipeline) {
      pipeline.include(ExtraTables.class);
      pipeline.parameters().integer("unused", 0);
    }
  }

  record Conversion(Rows<Sale> sales, Rows<Converted> copies) {}

  public static final class Convert implements JobModule<Conversion> {
    @Override
    public Conversion define(Pipeline pipeline) {
      Rows<Sale> sales = pipeline.input(Input.of("sales", Sale.class, "id"));
      return new Conversion(sales, new Rates(rates -> rates).define(pipeline, sales));
    }
  }

  public static final class ExtraTables implements JobModule<Void> {
    @Override
    public Void define(Pipeline pipeline) {
      Parameters edits = pipeline.parameters();
      Conversion conversion = pipeline.include(Convert.class);
      if (edits.integer("table", 0) > 0) {
        pipeline.output("first", conversion.copies.filter(it -> it.copies() == 0), "id");
      }
      if (edits.integer("sales", 0) > 0) {
        pipeline.output("sales", conversion.sales, "id");
      }
      return null;
    }
  }

  private record Rates(UnaryOperator<Rows<Rate>> onRates) implements Job {
    @Override
    public void define(Pipeline pipeline) {
      define(pipeline, pipeline.input(Input.of("sales", Sale.class, "id")));
    }

    Rows<Converted> define(Pipeline pipeline, Rows<Sale> sales) {
      Rows<Rate> rates = onRates.apply(pipeline.input(Input.of("rates", Rate.class, "day")));
      Rows<Converted> copies =
          sales
              .groupBy(Long.class, Sale::day)
              .join(
                  "convert",
                  rates.groupBy(Long.class, Rate::day),
                  Converted.class,
                  (sale, at) -> new Converted(sale.id(), at.rate(), at.copies()))
              .distinct()
              .flatMap(
                  Converted.class,
                  (sale, out) ->
                      LongStream.range(0, sale.copies())
                          .forEach(n -> out.accept(new Converted(sale.id(), sale.value(), n))))
              .distinct();
      pipeline.output("copies", copies, "id", "value", "copies");
      return copies;
    }
  }
}
