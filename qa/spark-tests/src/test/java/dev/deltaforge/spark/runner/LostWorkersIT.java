package dev.deltaforge.spark.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.protocol.Machines;
import dev.deltaforge.shuffle.fetch.Fetching;
import dev.deltaforge.spark.runner.SyntheticWorkflow.Load;
import dev.deltaforge.spark.worker.DriverSide;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The death of a worker costs the work that was on it, and no more. */
@Timeout(300)
class LostWorkersIT {
  private static final int WORKERS = 3;

  @TempDir static Path preferred;
  private static Standalone cluster;

  @TempDir Path folder;
  private Store store;
  private Runner runner;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new Standalone(preferred, WORKERS);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void disconnect() {
    runner.close();
    store.close();
  }

  /** The big output is replicated for its size. Its blocks go through files, and not memory. */
  @ParameterizedTest(name = "after {0}, with {1} blocks")
  @CsvSource({"0s, 1", "1h, 700"})
  void replicatedOutputOutlivesItsExecutorAndNoTaskRunsAgain(String after, int blocks)
      throws Exception {
    connect("shuffle.replicateAfter=" + after);
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, WORKERS)) {
      workflow.run(stage(0, List.of(), AwaitRelays::new));
    }
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, 2, new Load(blocks, 50_000))) {
      var victim = synthetic.run(0, 1).get(0);
      Standalone.signal("KILL", victim.process());
      await(() -> !DriverSide.current().registry().isAlive(victim.executor()));

      synthetic.run(1);

      assertThat(synthetic.counts().retried()).isZero();
    }
  }

  /** Each task sends about 12 MB, or 3. */
  @ParameterizedTest(name = "{0} blocks")
  @CsvSource({"100, true", "25, false"})
  void earlyOutputIsReplicatedOnlyIfItIsLarge(int blocks, boolean isReplicated) throws Exception {
    connect("shuffle.replicateAfter=1h");
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, WORKERS)) {
      workflow.run(stage(0, List.of(), AwaitRelays::new));
    }
    try (SyntheticWorkflow synthetic =
        new SyntheticWorkflow(runner, WORKERS, new Load(blocks, 50_000))) {
      var victim = synthetic.run(0, 1).get(0);
      Standalone.signal("KILL", victim.process());
      await(() -> !DriverSide.current().registry().isAlive(victim.executor()));

      synthetic.run(1);

      assertThat(synthetic.counts().retried() == 0).isEqualTo(isReplicated);
    }
  }

  /** Small blocks come in pages, and those of over 1 MiB singly. */
  @ParameterizedTest(name = "{0} blocks")
  @CsvSource({"1", "30"})
  void onTheGridOutputOutlivesItsExecutorAndNoTaskOnlyRelays(int blocks) throws Exception {
    connect("shuffle.gridAbove=2", "shuffle.directPeers=1");
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, 9, new Load(blocks, 50_000))) {
      var victim = synthetic.run(0, 1, 2).get(0);
      synthetic.run(1, 2);
      Standalone.signal("KILL", victim.process());
      await(() -> !DriverSide.current().registry().isAlive(victim.executor()));

      synthetic.run(2);

      assertThat(synthetic.counts().retried()).isZero();
      assertThat(synthetic.counts().total()).isEqualTo(3 * 9);
    }
  }

  /** The frozen executor first fails to serve its stripes, and then to take new ones. */
  @Test
  void onTheGridAFrozenExecutorCostsNoBlock() throws Exception {
    connect("shuffle.gridAbove=2");
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, 9, new Load(1, 50_000))) {
      long victim = synthetic.run(0, 1, 2).get(0).process();
      Standalone.signal("STOP", victim);
      try {
        synthetic.run(1, 2);
        synthetic.run(2);
      } finally {
        ProcessHandle.of(victim).ifPresent(ProcessHandle::destroyForcibly);
      }
    }
  }

  @Test
  void onTheGridBlocksThatLoseMakerAndKeeperAreMadeAgain() throws Exception {
    connect("shuffle.gridAbove=2");
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, 9, new Load(1, 50_000))) {
      var makers = synthetic.run(0, 1, 2, 3).stream().map(SyntheticWorkflow.Receipt::process);
      synthetic.run(1, 2, 3);
      synthetic.run(2, 3);
      for (long victim : makers.distinct().limit(2).toList()) {
        Standalone.signal("KILL", victim);
      }

      synthetic.run(3);
    }
  }

  @Test
  void tasksThatHaveTheirInputRunOnWhileALostOneIsMadeAgain() throws Exception {
    connect("shuffle.replicateAfter=1h");
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, WORKERS)) {
      workflow.run(stage(0, List.of(1), Send::new));
      CompletableFuture<List<String>> counted =
          CompletableFuture.supplyAsync(
              () -> workflow.run(stage(1, List.of(), shard -> new Hold(shard, folder + ""))));
      await(() -> attempts().size() == WORKERS);
      List<String> firsts = attempts();

      Standalone.signal("KILL", Long.parseLong(firsts.get(0).split("-", -1)[2]));
      await(() -> attempts().size() > WORKERS);
      List<String> survivors = firsts.subList(1, WORKERS);
      for (String survivor : survivors) {
        Files.createFile(folder.resolve("release " + survivor));
      }
      await(() -> survivors.stream().allMatch(one -> Files.exists(folder.resolve("end " + one))));
      Files.createFile(folder.resolve("release all"));

      assertThat(survivors).noneMatch(one -> Files.exists(folder.resolve("killed " + one)));
      assertThat(counted.get()).hasSize(WORKERS).doesNotContain(firsts.get(0));
    }
  }

  @Test
  void statusCountsTasksAndNamesTheMachineThatFroze() throws Exception {
    connect("shuffle.replicateAfter=1h");
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, WORKERS)) {
      CompletableFuture<List<String>> counted =
          CompletableFuture.supplyAsync(
              () -> workflow.run(stage(0, List.of(), shard -> new Hold(shard, folder + ""))));
      await(() -> attempts().size() == WORKERS && workflow.status().running() == WORKERS);
      assertThat(workflow.status().done()).isZero();
      long victim = Long.parseLong(attempts().get(0).split("-", -1)[2]);
      List<String> arguments =
          List.of(Files.readString(Path.of("/proc/" + victim + "/cmdline")).split("\0", -1));
      String host = arguments.get(arguments.indexOf("--hostname") + 1);

      Standalone.signal("STOP", victim);
      Files.createFile(folder.resolve("release all"));
      await(() -> workflow.status().done() >= WORKERS - 1);
      assertThat(counted.get()).hasSize(WORKERS);
      await(() -> workflow.status().retried() == 1 && workflow.status().running() == 0);

      Machines machines = workflow.status().machines();
      assertThat(workflow.status().done()).isEqualTo(WORKERS);
      assertThat(machines.slowest().get(0).host()).isEqualTo(host);
      assertThat(machines.excluded())
          .extracting(Machines.Excluded::host, Machines.Excluded::reason)
          .containsExactly(tuple(host, "lost its executor: it was silent for too long"));
      Standalone.signal("KILL", victim);
    }
  }

  private void connect(String... settings) {
    store = Store.create(new LocalStorage(folder.resolve("store")), WORKERS);
    runner =
        new SparkRunner(
            cluster.url(),
            store,
            cluster.applicationSettings(settings).set("spark.speculation", "false"));
    await(() -> runner.workers().size() == WORKERS);
  }

  private List<String> attempts() {
    return Stream.of(folder.toFile().list())
        .filter(name -> name.startsWith("attempt-"))
        .sorted()
        .toList();
  }

  private static Stage<String> stage(
      int number, List<Integer> sendsTo, IntFunction<Task<String>> task) {
    return new Stage<>(
        number, "stage " + number, sendsTo, IntStream.range(0, WORKERS).mapToObj(task).toList());
  }

  private static void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      if (Thread.interrupted()) {
        throw new IllegalStateException("Interrupted while waiting.");
      }
      LockSupport.parkNanos(10_000_000);
    }
  }

  private record AwaitRelays(int shard) implements Task<String> {
    @Override
    public String run(TaskContext context) {
      await(() -> !Fetching.current().peers().relays().isEmpty());
      return "";
    }
  }

  private record Send(int shard) implements Task<String> {
    @Override
    public String run(TaskContext context) {
      IntStream.range(0, WORKERS).forEach(to -> context.send(1, to, new byte[] {1}));
      return "";
    }
  }

  /** Names its attempt by a file, and waits to be released. */
  private record Hold(int shard, String folder) implements Task<String> {
    @Override
    public String run(TaskContext context) {
      long attempt = org.apache.spark.TaskContext.get().taskAttemptId();
      String name = "attempt-%d-%d-%d".formatted(shard, ProcessHandle.current().pid(), attempt);
      mark(name);
      try {
        await(() -> isMarked("release " + name) || isMarked("release all"));
        return name;
      } catch (IllegalStateException interrupted) {
        mark("killed " + name);
        throw interrupted;
      } finally {
        mark("end " + name);
      }
    }

    private boolean isMarked(String name) {
      return Files.exists(Path.of(folder, name));
    }

    private void mark(String name) {
      try {
        Files.createFile(Path.of(folder, name));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
