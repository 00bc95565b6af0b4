package dev.deltaforge.spark.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.spark.runner.SyntheticWorkflow.Load;
import dev.deltaforge.spark.worker.DriverSide;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.apache.spark.SparkConf;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Resident workers in Spark's local mode. {@link ResidentWorkersIT} has several processes. */
@Timeout(120)
class ResidentWorkflowTest {
  private static final Load TINY = new Load(2, 20);

  @TempDir Path folder;
  private Store store;
  private Runner runner;

  @AfterEach
  void stop() {
    runner.close();
    store.close();
  }

  @ParameterizedTest(name = "directPeers={0}, faults.fail={1}")
  @CsvSource({"48, 0", "1, 0", "1, 0.2"})
  void eachShardGetsJustWhatWasSentToIt(String peers, double failing) {
    start(Standalone.settings("shuffle.directPeers=" + peers, "faults.fail=" + failing));
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(open(11), 11, TINY)) {
      synthetic.run(0, 2, 255);
      synthetic.run(2, List.of(9, 0, 4), 255);
      synthetic.run(255);
      synthetic.run(255, List.of(3));

      assertThat(synthetic.counts().total()).isEqualTo(26);
      assertThat(synthetic.counts().blocks()).isEqualTo((11 * 2 + 3) * 11 * 2);
      assertThat(synthetic.counts().retried() > 0).isEqualTo(failing > 0);
    }
  }

  @Test
  void onlySmallRunsBypassSpark() {
    start(Standalone.settings());

    assertThat(runsOnSpark(4, 1 << 20)).isFalse();
    assertThat(runsOnSpark(4, 1L << 40)).isTrue();
    assertThat(runsOnSpark(64, 0)).isTrue();
  }

  @Test
  void whereSparkEncryptsItRunsEverything() {
    start(
        Standalone.settings()
            .set("spark.authenticate", "true")
            .set("spark.network.crypto.enabled", "true"));

    assertThat(runsOnSpark(4, 0)).isTrue();
    assertThat(DriverSide.current().residents().executors()).isEmpty();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"USER_CODE, 0", "OVERLOADED, 9"})
  void aFailureArrivesWithItsCodeAndIsRetriedOnlyIfThatMayHelp(ErrorCode code, int retries) {
    start(Standalone.settings());
    try (Workflow workflow = open(1)) {
      assertThatThrownBy(
              () -> workflow.run(new Stage<>(0, "map", List.of(), List.of(new Failing(0, code)))))
          .hasFieldOrPropertyWithValue("code", code);
      assertThat(workflow.counts().retried()).isEqualTo(retries);
    }
  }

  @Test
  void anAbandonedWorkflowGivesUpEverySlot() throws InterruptedException {
    start(Standalone.settings());
    try (Workflow workflow = open(12)) {
      var tasks = IntStream.range(0, 12).mapToObj(Endless::new).toList();
      var stage =
          CompletableFuture.runAsync(() -> workflow.run(new Stage<>(0, "wait", List.of(), tasks)));
      Endless.BEGUN.acquire(12);
      workflow.abandon();

      assertThatThrownBy(stage::join).hasCauseInstanceOf(CancellationException.class);
    }
    assertThat(runsOnSpark(4, 0)).isFalse();
  }

  private void start(SparkConf settings) {
    store = Store.create(new LocalStorage(folder.resolve("store")), 64);
    runner =
        new SparkRunner(
            "local[12]", store, settings.set("spark.local.dir", folder.resolve("spark") + ""));
  }

  private Workflow open(int shards) {
    Workflow workflow = runner.openIncremental(SyntheticWorkflow.NO_JOB, shards, 0);
    assertThat(workflow).isInstanceOf(ResidentWorkflow.class);
    return workflow;
  }

  private boolean runsOnSpark(int shards, long bytes) {
    try (Workflow workflow = runner.openIncremental(SyntheticWorkflow.NO_JOB, shards, bytes)) {
      return workflow.run(new Stage<>(0, "look", List.of(), List.of(new IsOfSpark(0)))).get(0);
    }
  }

  private record IsOfSpark(int shard) implements Task<Boolean> {
    @Override
    public Boolean run(TaskContext context) {
      return org.apache.spark.TaskContext.get() != null;
    }
  }

  private record Failing(int shard, ErrorCode code) implements Task<String> {
    @Override
    public String run(TaskContext context) {
      throw new DeltaForgeException(code, "It failed.");
    }
  }

  private record Endless(int shard) implements Task<String> {
    static final Semaphore BEGUN = new Semaphore(0);

    @Override
    public String run(TaskContext context) {
      BEGUN.release();
      try {
        new CountDownLatch(1).await();
        return "never";
      } catch (InterruptedException e) {
        throw new DeltaForgeException(ErrorCode.USER_CODE, "interrupted", e);
      }
    }
  }
}
