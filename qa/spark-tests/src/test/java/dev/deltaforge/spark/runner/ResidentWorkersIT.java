package dev.deltaforge.spark.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.spark.exchange.Address;
import dev.deltaforge.spark.runner.SyntheticWorkflow.Load;
import dev.deltaforge.spark.runner.SyntheticWorkflow.Receipt;
import dev.deltaforge.spark.worker.DriverSide;
import dev.deltaforge.spark.worker.Residents;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.zset.io.NewFile;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small runs on resident workers that are killed, frozen or slow. */
@Timeout(300)
class ResidentWorkersIT {
  private static final int WORKERS = 4;
  private static final Load TINY = new Load(3, 50);

  @TempDir static Path folder;
  private static Standalone cluster;
  private static Store store;
  private static Runner runner;

  /** Without the shuffle plug-in, and with these timeouts, nobody gives up a frozen executor. */
  @BeforeAll
  static void start() throws IOException {
    cluster = new Standalone(folder.resolve("spark"), WORKERS);
    store = Store.create(new LocalStorage(folder.resolve("store")), WORKERS);
    runner =
        new SparkRunner(
            cluster.url(),
            store,
            cluster
                .applicationSettings("shuffle.directPeers=1", "shufflePlugin=false")
                .set("spark.network.timeout", "600s")
                .set("spark.storage.blockManagerHeartbeatTimeoutMs", "600s"));
  }

  @AfterAll
  static void stop() {
    runner.close();
    store.close();
    cluster.close();
  }

  @BeforeEach
  void awaitWorkers() throws InterruptedException {
    while (runner.workers().size() < WORKERS) {
      Thread.sleep(50);
    }
    while (Set.copyOf(processes()).size() < WORKERS) {
      Thread.sleep(50);
    }
  }

  /** The victim is a sender, a receiver and a relay, and holds what it sent to its own shard. */
  @ParameterizedTest(name = "SIG{0}")
  @ValueSource(strings = {"KILL", "STOP"})
  void aLostWorkersShardIsDoneElsewhereAndCountsOnce(String signal) throws Exception {
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(open(), WORKERS, TINY)) {
      synthetic.run(0, 1, 3);
      long victim = synthetic.run(1, 2).get(0).process();
      Standalone.signal(signal, victim);
      try {
        assertThat(synthetic.run(2, 3, 4)).noneMatch(receipt -> receipt.process() == victim);
        synthetic.run(3, 4);
      } finally {
        Standalone.signal("CONT", victim);
      }
      synthetic.run(4);

      assertThat(synthetic.counts().retried()).isPositive();
      assertThat(synthetic.counts().total()).isEqualTo(5 * WORKERS);
    }
  }

  @Test
  void aWorkerThatWasWronglySuspectedGetsItsShardBack() throws Exception {
    long victim = processes().get(0);
    Standalone.signal("STOP", victim);
    try {
      assertThat(processes()).doesNotContain(victim);
      // The substitute divides its heap between two shards.
      var tasks = IntStream.range(0, WORKERS).mapToObj(SharesOfHeap::new).toList();
      try (Workflow workflow = open()) {
        assertThat(workflow.run(new Stage<>(0, "look", List.of(), tasks))).contains(8L);
      }
    } finally {
      Standalone.signal("CONT", victim);
    }
    while (!processes().contains(victim)) {
      assertThat(ProcessHandle.of(victim)).isPresent();
    }
  }

  @Test
  void aNewExecutorGetsItsShardOnlyAfterARehearsalThatSavesNothing() throws Exception {
    Residents residents = DriverSide.current().residents();
    List<Long> before = processes();
    Standalone.signal("KILL", before.get(0));
    while (residents.executors().stream().noneMatch(residents::isCold)
        || runner.workers().size() < WORKERS) {
      Thread.sleep(50);
    }
    Path visits = Files.createDirectory(folder.resolve("visits"));
    Path saved = Files.createDirectories(folder.resolve("store/saved"));

    try (Workflow workflow = open()) {
      var stage = new Stage<>(0, "save", List.of(), List.of(new Saving(0, visits + "")));
      assertThat(workflow.run(stage)).isSubsetOf(before);
    }
    while (residents.executors().stream().anyMatch(residents::isCold)) {
      Thread.sleep(50);
    }

    List<String> old = before.stream().map(String::valueOf).toList();
    assertThat(visits.toFile().list()).anyMatch(process -> !old.contains(process));
    assertThat(saved.toFile().list()).isNotEmpty().isSubsetOf(old);
  }

  /** A proxy passes on the driver's connection, and leaves those of the peers unanswered. */
  @Test
  void aWorkerThatNoPeerReachesGetsItsBlocksThroughTheDriver() throws IOException {
    Residents residents = DriverSide.current().residents();
    long look = residents.begin(report -> {});
    String executor = residents.executors().iterator().next();
    Address real = residents.linkTo(executor, look).orElseThrow().address();
    try (ServerSocket proxy = new ServerSocket(0, WORKERS, InetAddress.getByName(real.host()))) {
      residents.introduce(new Address(executor, real.host(), proxy.getLocalPort()));
      assertThat(residents.linkTo(executor, look)).isPresent();
      try (Socket driver = proxy.accept();
          Socket worker = new Socket(real.host(), real.port())) {
        copy(driver, worker);
        copy(worker, driver);
        for (boolean tookPart = false; !tookPart; ) {
          try (SyntheticWorkflow synthetic = new SyntheticWorkflow(open(), WORKERS, TINY)) {
            synthetic.run(0, 1, 2);
            synthetic.run(1, 2);
            tookPart = synthetic.run(2).stream().anyMatch(it -> it.executor().equals(executor));
          }
        }
      }
    } finally {
      residents.introduce(real);
      residents.end(look);
    }
  }

  private static void copy(Socket from, Socket to) {
    new Thread(new FutureTask<>(() -> from.getInputStream().transferTo(to.getOutputStream())))
        .start();
  }

  @Test
  void aTaskMaySendAndGetMoreThanFitsItsShareOfTheHeap() {
    try (SyntheticWorkflow synthetic =
        new SyntheticWorkflow(open(), WORKERS, new Load(600, 50_000))) {
      synthetic.run(0, 1);
      assertThat(synthetic.run(1)).hasSize(WORKERS);
    }
  }

  @Test
  void aStuckTaskOnAWorkerThatAnswersGetsASpeculativeAttempt() {
    try (Workflow workflow = open()) {
      var tasks = IntStream.range(0, WORKERS).mapToObj(FirstIsStuck::new).toList();

      assertThat(workflow.run(new Stage<>(0, "wait", List.of(), tasks)))
          .containsExactly(0, 1, 2, 3);
      assertThat(workflow.counts().speculated()).isPositive();
    }
  }

  private static List<Long> processes() {
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(open(), WORKERS, TINY)) {
      return synthetic.run(0).stream().map(Receipt::process).toList();
    }
  }

  private static Workflow open() {
    Workflow workflow = runner.openIncremental(SyntheticWorkflow.NO_JOB, WORKERS, 0);
    assertThat(workflow).isInstanceOf(ResidentWorkflow.class);
    return workflow;
  }

  /** Names its process by a file in the store, and by one outside. */
  private record Saving(int shard, String visits) implements Task<Long> {
    @Override
    public Long run(TaskContext context) {
      long process = ProcessHandle.current().pid();
      new File(visits, "" + process).mkdir();
      try (NewFile file = context.files().create("saved/" + process)) {
        file.finish();
      }
      return process;
    }
  }

  private record SharesOfHeap(int shard) implements Task<Long> {
    @Override
    public Long run(TaskContext context) {
      return Runtime.getRuntime().maxMemory() / context.memoryBytes();
    }
  }

  private record FirstIsStuck(int shard) implements Task<Integer> {
    @Override
    public Integer run(TaskContext context) {
      while (shard == 0 && !context.isRetry()) {
        context.checkWanted();
        LockSupport.parkNanos(10_000_000);
      }
      return shard;
    }
  }
}
