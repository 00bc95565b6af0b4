package dev.deltaforge.spark.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.cost.SlowHosts;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.protocol.Machines;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.spark.runner.StandaloneIT.Words;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.State;
import dev.deltaforge.worker.task.FileToCache;
import java.io.IOException;
import java.io.Serializable;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkEnv;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tasks run where their state is cached, also after a fault. Each test has a cluster of its own.
 */
@Timeout(300)
@Tag("long")
class PreferredWorkersIT {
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
    connect(patientSettings().set("spark.speculation", "false"));
  }

  @AfterEach
  void stop() {
    runner.close();
    store.close();
    cluster.close();
  }

  @Test
  void substitutesFetchALostWorkersStateBeforeAnyRunAsksForIt() throws Exception {
    List<FileToCache> files = build();
    ProcessHandle lost;
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, WORKERS)) {
      lost = ProcessHandle.of(run(workflow, new Naming(0)).process()).orElseThrow();
    }

    Standalone.signal("STOP", lost.parent().orElseThrow().pid());
    Standalone.signal("STOP", lost.pid());
    cluster.emptyCaches();
    runner.expect(store.state(1));

    while (files.stream().anyMatch(file -> cluster.copies(store, file) == 0)) {
      Thread.sleep(100);
    }
    assertThat(runner.workers()).hasSize(WORKERS - 1);
  }

  @Test
  void derivedStateIsCachedTwiceBeforeAnyoneIsLost() throws Exception {
    List<FileToCache> files = build();

    runner.expect(store.state(1));

    List<FileToCache> derived =
        files.stream().filter(file -> Folders.isDerived(file.path())).toList();
    assertThat(derived).hasSizeGreaterThanOrEqualTo(WORKERS);
    while (derived.stream().anyMatch(file -> cluster.copies(store, file) < 2)) {
      Thread.sleep(100);
    }
    assertThat(files)
        .filteredOn(file -> !derived.contains(file))
        .allMatch(file -> cluster.copies(store, file) == 1);
  }

  @Test
  void aSpeculativeAttemptRunsOnTheStandby() throws InterruptedException {
    runner.close();
    connect(patientSettings().set("spark.speculation.minTaskRuntime", "300ms"));
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, WORKERS)) {
      for (int round = 0; round < 3 * WORKERS; round++) {
        int shard = round % WORKERS;
        int next = (shard + 1) % WORKERS;
        Executor standby = run(workflow, new Naming(next));
        List<Task<Executor>> tasks = List.of(new Stalling(shard), new Naming(next));

        assertThat(workflow.run(new Stage<>(0, "stall", List.of(), tasks)).get(0))
            .isEqualTo(standby);
      }
    }
  }

  @Test
  void aBatchWithFewChangesRunsOnTheOnePreferredWorkerAndOneWithManyOnAllWorkers()
      throws Exception {
    runner.close();
    connect(
        patientSettings()
            .set("spark.deltaforge.preferredWorkers", "1")
            .set("spark.deltaforge.preferredWorkers.runBytes", "100k"));
    JobCode job = Jobs.deploy(store, Words.class.getName(), List.of(cluster.testJar()));

    assertThat(widestStage(job, "first", 20_000)).isEqualTo(WORKERS);
    assertThat(widestStage(job, "second", 20_000)).isEqualTo(WORKERS);
    assertThat(widestStage(job, "second", 20_020)).isOne();
    assertThat(runner.preferredWorkers()).singleElement().isIn(runner.workers());
    assertThat(Lifecycle.engine(store, runner).verify(job, 3).ok()).isTrue();
  }

  @Test
  void aWorkerThatWasSlowInAPublishedFullRunIsNoLongerPreferredNorByTheNextLeader()
      throws Exception {
    runner.close();
    SparkConf settings =
        patientSettings()
            .set("spark.deltaforge.preferredWorkers", "1")
            .set("spark.speculation", "false");
    connect(settings);
    List<String> first = runner.preferredWorkers();
    String slow;
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, 1)) {
      slow = run(workflow, new Naming(0)).id();
    }

    Map<String, Double> paces;
    do {
      try (Workflow unpublished = runner.open(SyntheticWorkflow.NO_JOB, WORKERS)) {
        var tasks = IntStream.range(0, WORKERS).mapToObj(shard -> new SlowOn(shard, slow)).toList();
        unpublished.run(new Stage<>(0, "map", List.of(1), tasks));
        paces = unpublished.paces();
      }
    } while (SlowHosts.of(SlowHosts.rate(State.EMPTY, paces)).names().stream()
        .noneMatch(first.get(0)::startsWith));
    assertThat(runner.preferredWorkers()).isEqualTo(first);

    JobCode job = Jobs.deploy(store, Prices.class.getName(), List.of(cluster.testJar()));
    submit(job, "rates", 1, day -> "{\"day\":1,\"rate\":1}");
    Lifecycle.engine(store, withPaces(Runner.class, runner, paces)).run(job, Mode.FULL);
    runner.expect(store.state(1));
    List<String> chosen = runner.preferredWorkers();
    assertThat(chosen).isNotEqualTo(first);

    submit(job, "rates", 1, day -> "{\"day\":1,\"rate\":2}");
    Lifecycle.engine(store, withPaces(Runner.class, runner, Map.of("other", 1.0)))
        .run(job, Mode.INCREMENTAL);
    runner.close();
    cluster.emptyCaches();
    connect(settings);

    assertThat(runner.preferredWorkers()).isEqualTo(chosen);
  }

  /** A job's own code may not ask where it runs, so its workflows report the paces of another. */
  private static <T> T withPaces(Class<T> type, T real, Map<String, Double> paces) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          Object result = method.getName().equals("paces") ? paces : method.invoke(real, arguments);
          return result instanceof Workflow opened
              ? withPaces(Workflow.class, opened, paces)
              : result;
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private record SlowOn(int shard, String executor) implements Task<String> {
    @Override
    public String run(TaskContext context) {
      context.send(1, 0, new byte[1]);
      long millis = SparkEnv.get().executorId().equals(executor) ? 5000 : 1100;
      return new CompletableFuture<String>()
          .completeOnTimeout("", millis, TimeUnit.MILLISECONDS)
          .join();
    }
  }

  @Test
  void aChangeThatFansOutLeavesTheOnePreferredWorkerAndNoTaskOrWorkerIsBlamed() throws Exception {
    runner.close();
    connect(
        patientSettings()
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

  /** So that no task leaves its preferred worker merely because this machine is slow. */
  private SparkConf patientSettings() {
    return cluster.applicationSettings().set("spark.locality.wait.process", "5m");
  }

  private void connect(SparkConf settings) throws InterruptedException {
    runner = new SparkRunner(cluster.url(), store, settings);
    while (runner.workers().size() < WORKERS) {
      Thread.sleep(100);
    }
  }

  private static Executor run(Workflow workflow, Naming task) {
    return workflow.run(new Stage<>(0, "name", List.of(), List.of(task))).get(0);
  }

  private record Executor(String id, long process) implements Serializable {}

  /** Waits until a speculative attempt has won. */
  private record Stalling(int shard) implements Task<Executor> {
    @Override
    public Executor run(TaskContext context) {
      while (org.apache.spark.TaskContext.get().attemptNumber() == 0) {
        context.checkWanted();
        LockSupport.parkNanos(1_000_000);
      }
      return new Naming(shard).run(context);
    }
  }

  /** Names its executor. */
  private record Naming(int shard) implements Task<Executor> {
    @Override
    public Executor run(TaskContext context) {

      return new Executor(SparkEnv.get().executorId(), ProcessHandle.current().pid());
    }
  }
}
