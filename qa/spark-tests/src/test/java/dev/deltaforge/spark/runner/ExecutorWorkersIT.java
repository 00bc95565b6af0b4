package dev.deltaforge.spark.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.protocol.Machines;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.spark.runner.StandaloneIT.Words;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.worker.task.FileToCache;
import java.io.File;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.apache.spark.util.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Small runs go to the workers in the executors of a stock Spark. Each test has a cluster of its
 * own.
 */
@Timeout(300)
@Tag("long")
class ExecutorWorkersIT {
  private static final int WORKERS = 3;
  private static final int PARTITIONS = 6;

  @TempDir Path folder;
  private Standalone cluster;
  private Store store;
  private Runner runner;

  @BeforeEach
  void start() throws Exception {
    cluster = new Standalone(folder.resolve("spark"), WORKERS);
    store = Store.create(new LocalStorage(folder.resolve("store")), PARTITIONS);
    connect(cluster.applicationSettings());
  }

  @AfterEach
  void stop() {
    runner.close();
    store.close();
    cluster.close();
  }

  @Test
  void partnersCacheAllOfEachOthersFilesBeforeAnyoneIsLost() throws Exception {
    List<FileToCache> files = build();

    runner.expect(store.state(1));

    assertThat(files).hasSizeGreaterThanOrEqualTo(2 * WORKERS);
    awaitCopies(files, 2);
  }

  @Test
  void partnersFetchALostMachinesStateBeforeAnyRunAsksForIt() throws Exception {
    List<FileToCache> files = build();
    ProcessHandle lost = ProcessHandle.of(executorOfEachShard().get(0).process()).orElseThrow();

    Standalone.signal("STOP", lost.parent().orElseThrow().pid());
    Standalone.signal("STOP", lost.pid());
    cluster.emptyCaches();
    runner.expect(store.state(1));

    awaitCopies(files, 1);
    while (runner.workers().size() != WORKERS - 1) {
      Thread.sleep(100);
    }
  }

  @Test
  void anHeirWithAnEmptyDiskFetchesItsFilesBeforeAnyRunAsksForThem() throws Exception {
    List<FileToCache> files = build();
    Executor lost = executorOfEachShard().get(0);
    runner.expect(store.state(1));
    awaitCopies(files, 2);

    Standalone.signal("STOP", lost.process());
    Utils.deleteRecursively(new File(lost.cache()));
    assertThat(files).anyMatch(file -> cluster.copies(store, file) < 2);
    Standalone.signal("KILL", lost.process());

    awaitCopies(files, 2);
  }

  private void awaitCopies(List<FileToCache> files, int least) throws InterruptedException {
    while (files.stream().anyMatch(file -> cluster.copies(store, file) < least)) {
      Thread.sleep(100);
    }
  }

  @Test
  void aWorkerWhoseTasksKeepFailingGetsNoMore() {
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, WORKERS)) {
      Executor sick = workflow.run(namingStage(null)).get(0);

      assertThat(workflow.run(namingStage(sick))).doesNotContain(sick);
      long retried = workflow.counts().retried();
      assertThat(workflow.run(namingStage(sick))).doesNotContain(sick);

      assertThat(workflow.counts().retried()).isPositive().isEqualTo(retried);
    }
  }

  @Test
  void aFrozenOrKilledExecutorsTasksGoToItsPartnerAndItsHeirGetsThemBack() throws Exception {
    List<Executor> before = executorOfEachShard();
    assertThat(before).doesNotHaveDuplicates().noneMatch(Executor::isSparkTask);

    Standalone.signal("STOP", before.get(0).process());
    assertThat(executorOfEachShard().get(0)).isEqualTo(before.get(1));

    Standalone.signal("KILL", before.get(0).process());
    while (before.contains(executorOfEachShard().get(0))) {
      Thread.sleep(100);
    }
  }

  @Test
  void aNewLeaderGivesEachHostTheShardThatItHad() throws Exception {
    build();
    List<String> before = hostsOfShards();
    runner.close();

    connect(cluster.applicationSettings());

    assertThat(hostsOfShards()).hasSize(WORKERS).isEqualTo(before);
  }

  private List<String> hostsOfShards() {
    return runner.preferredWorkers().stream().map(it -> it.replaceAll(":.*", "")).toList();
  }

  private List<Executor> executorOfEachShard() {
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, WORKERS)) {
      return workflow.run(namingStage(null));
    }
  }

  private static Stage<Executor> namingStage(Executor sick) {
    var tasks = IntStream.range(0, WORKERS).mapToObj(shard -> new Naming(shard, sick)).toList();
    return new Stage<>(0, "name", List.of(1), tasks);
  }

  @Test
  void aBatchWithFewChangesRunsOnTheOnePreferredWorkerAndOneWithManyOnAllWorkers()
      throws Exception {
    runner.close();
    connect(
        cluster
            .applicationSettings()
            .set("spark.deltaforge.preferredWorkers", "1")
            .set("spark.deltaforge.preferredWorkers.runBytes", "100k"));
    JobCode job = Jobs.deploy(store, Words.class.getName(), List.of(cluster.testJar()));

    assertThat(widestStage(job, "first", 20_000)).isEqualTo(WORKERS);
    assertThat(widestStage(job, "first", 20_020)).isOne();
    assertThat(widestStage(job, "second", 20_020)).isEqualTo(WORKERS);
    assertThat(widestStage(job, "second", 20_040)).isOne();
    assertThat(runner.preferredWorkers()).hasSize(1);
    assertThat(Lifecycle.engine(store, runner).verify(job, 4).ok()).isTrue();
  }

  @Test
  void aChangeThatFansOutLeavesTheOnePreferredWorkerAndNoTaskOrWorkerIsBlamed() throws Exception {
    runner.close();
    connect(
        cluster
            .applicationSettings()
            .set("spark.speculation", "false")
            .set("spark.deltaforge.preferredWorkers", "1")
            .set("spark.deltaforge.preferredWorkers.runBytes", "100k"));
    JobCode job = Jobs.deploy(store, Prices.class.getName(), List.of(cluster.testJar()));
    submit(job, "sales", 100_000, id -> "{\"id\":%d,\"day\":%d}".formatted(id, id % 500));
    submit(job, "rates", 500, day -> "{\"day\":%d,\"rate\":1}".formatted(day));
    Lifecycle.engine(store, runner).run(job, Mode.FULL);

    // More restarts than the failures that would have a worker excluded.
    for (int round = 2; round < 6; round++) {
      String line = "{\"day\":%d,\"rate\":" + round + "}";
      submit(job, "rates", 500, line::formatted);
      RunReport report = Lifecycle.engine(store, runner).run(job, Mode.INCREMENTAL);

      assertThat(report.stages())
          .filteredOn(stage -> stage.name().startsWith("convert"))
          .extracting(stage -> stage.tasks())
          .containsExactly(1, WORKERS);
      assertThat(report.tasks().retried()).isZero();
      assertThat(report.machines()).isEqualTo(Machines.NONE);
    }
    assertThat(Lifecycle.engine(store, runner).verify(job, 5).ok()).isTrue();
  }

  /** Each changed rate reaches all the sales of its day. */
  public static final class Prices implements Job {
    record Sale(long id, long day) {}

    record Rate(long day, long rate) {}

    record Price(long id, long rate) {}

    @Override
    public void define(Pipeline pipeline) {
      var rates = pipeline.input(Input.of("rates", Rate.class, "day"));
      pipeline.output(
          "prices",
          pipeline
              .input(Input.of("sales", Sale.class, "id"))
              .groupBy(Long.class, Sale::day)
              .join(
                  "convert",
                  rates.groupBy(Long.class, Rate::day),
                  Price.class,
                  (sale, at) -> new Price(sale.id(), at.rate())),
          "id");
    }
  }

  private void submit(JobCode job, String input, int records, IntFunction<String> line)
      throws IOException {
    Path batch =
        Files.write(
            Files.createTempFile(folder, input, ".jsonl"),
            IntStream.range(0, records).mapToObj(line).toList());
    try (Ingest ingest = Jobs.ingest(store, () -> job, 1)) {
      ingest.submit(Submission.fresh().withInput(input), List.of(batch));
    }
  }

  /** Publishes so many notes with this word, and returns the most tasks that a stage had. */
  private long widestStage(JobCode job, String word, int notes) throws IOException {
    Stream<String> lines =
        IntStream.range(0, notes)
            .mapToObj(id -> "{\"id\":%d,\"text\":\"%s n%x\"}".formatted(id, word, id));
    Path batch = Files.write(folder.resolve(word + notes + ".jsonl"), lines.toList());
    try (Ingest ingest = Jobs.ingest(store, () -> job, 1)) {
      ingest.submit(Submission.fresh(), List.of(batch));
    }
    Mode mode = store.head().number() == 0 ? Mode.FULL : Mode.INCREMENTAL;
    return Lifecycle.engine(store, runner).run(job, mode).stages().stream()
        .mapToLong(stage -> stage.tasks())
        .max()
        .orElseThrow();
  }

  /** Makes version 1, and returns the files that its preferred workers should hold. */
  private List<FileToCache> build() throws IOException {
    JobCode job = Jobs.deploy(store, Words.class.getName(), List.of(cluster.testJar()));
    Stream<String> notes =
        new Random(0)
            .longs(200_000)
            .mapToObj(id -> "{\"id\":%d,\"text\":\"all %x\"}".formatted(id, id * id));
    Path batch = Files.write(folder.resolve("notes.jsonl"), notes.toList());
    try (Ingest ingest = Jobs.ingest(store, () -> job, 2)) {
      ingest.submit(Submission.fresh(), List.of(batch));
    }
    Lifecycle.engine(store, runner).run(job, Mode.AUTO);
    return FileToCache.of(store.state(1));
  }

  private void connect(SparkConf settings) throws InterruptedException {
    runner =
        ExecutorWorkers.runner(
            store,
            settings.set("spark.deltaforge.shufflePlugin", "false"),
            conf -> new SparkRunner(cluster.url(), store, conf));
    while (runner.workers().size() < WORKERS
        || (!settings.contains("spark.deltaforge.preferredWorkers")
            && runner.preferredWorkers().size() < WORKERS)) {
      Thread.sleep(100);
    }
  }

  private record Executor(long process, boolean isSparkTask, String cache)
      implements Serializable {}

  /** Names its executor, unless that is the sick one. */
  private record Naming(int shard, Executor sick) implements Task<Executor> {
    @Override
    public Executor run(TaskContext context) {
      var own =
          new Executor(
              ProcessHandle.current().pid(),
              org.apache.spark.TaskContext.get() != null,
              System.getenv("DELTAFORGE_CACHE_DIR"));
      if (own.equals(sick)) {
        throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "No space left on device");
      }
      return own;
    }
  }
}
