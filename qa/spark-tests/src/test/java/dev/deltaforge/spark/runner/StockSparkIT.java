package dev.deltaforge.spark.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.guard.Outside;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.spark.runner.StandaloneIT.Words;
import dev.deltaforge.spark.runner.SyntheticWorkflow.Load;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The runner without the shuffle plug-in, whose jar the executors here do not even have. */
@Timeout(300)
@Tag("long")
class StockSparkIT {
  private static final int WORKERS = 3;
  private static final int PARTITIONS = 12;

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

  /** An executor strikes itself as it begins to reduce, when it holds output that others need. */
  @ParameterizedTest(name = "SIG{0}, with {1} direct peers")
  @CsvSource({"KILL, 48", "KILL, 1", "STOP, 48"})
  void aRunGivesTheRightDigestsThoughAnExecutorIsLostInTheMiddleOfIt(String signal, String peers)
      throws Exception {
    connect("shuffle.directPeers=" + peers);
    Path armed = folder.resolve("armed");
    try (Store reference = Store.create(new LocalStorage(folder.resolve("other")), PARTITIONS);
        Runner threads = new ThreadRunner(reference.storage(), 2)) {
      for (Mode mode :
          signal.equals("KILL") ? List.of(Mode.FULL, Mode.INCREMENTAL) : List.of(Mode.FULL)) {
        Path batch = writeBatch(mode.ordinal());
        Lifecycle.engine(reference, threads)
            .run(submit(reference, batch, signal, armed), Mode.FULL);
        JobCode job = submit(store, batch, signal, armed);
        Files.createFile(armed);

        RunReport report = Lifecycle.engine(store, runner).run(job, mode);

        assertThat(armed).as("the fault struck").doesNotExist();
        assertThat(report.mode()).isEqualTo(mode);
        assertThat(report.tasks().retried() + report.tasks().speculated()).isPositive();
        assertThat(store.head().tables()).isEqualTo(reference.head().tables());
      }
    }
  }

  @Test
  void outputThatIsLostHalfwayIsMadeAgainAndCountsOnce() throws Exception {
    connect("shuffle.directPeers=1");
    assertThat(SparkContext.getOrCreate().getConf().get("spark.jars")).doesNotContain("shuffle");
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, WORKERS, new Load(3, 50))) {
      synthetic.run(0, 2);
      Standalone.signal("KILL", synthetic.run(1, 3).get(0).process());

      synthetic.run(2, 4);
      synthetic.run(3, 5);

      assertThat(synthetic.counts().retried()).isPositive();
    }
  }

  private void connect(String... settings) throws InterruptedException {
    store = Store.create(new LocalStorage(folder.resolve("store")), PARTITIONS);
    runner =
        new SparkRunner(
            cluster.url(),
            store,
            cluster.applicationSettings(settings).set("spark.deltaforge.shufflePlugin", "false"));
    while (runner.workers().size() < WORKERS) {
      Thread.sleep(100);
    }
  }

  private Path writeBatch(int seed) throws IOException {
    Random random = new Random(seed);
    Stream<String> notes =
        IntStream.range(0, 5000)
            .mapToObj(id -> "{\"id\":%d,\"text\":\"w%d\"}".formatted(id, random.nextInt(500)));
    return Files.write(folder.resolve(seed + ".jsonl"), notes.toList());
  }

  private static JobCode submit(Store store, Path batch, String signal, Path armed) {
    Map<String, String> parameters = Map.of("signal", signal, "armed", armed.toString());
    JobCode job =
        Jobs.deploy(store, Striking.class.getName(), List.of(cluster.testJar()), parameters);
    try (Ingest ingest = Jobs.ingest(store, () -> job, 2)) {
      ingest.submit(Submission.fresh(), List.of(batch));
    }
    return job;
  }

  /** The executor that first sees a count, and can delete a file, sends itself a signal. */
  public static final class Striking implements Job {
    @Override
    public void define(Pipeline pipeline) {
      String signal = pipeline.parameters().string("signal");
      String armed = pipeline.parameters().string("armed");
      pipeline.output(
          "struck", Words.counts(pipeline).filter(count -> inject(signal, armed)), "word");
    }

    private static boolean inject(String signal, String armed) {
      try {
        if (Outside.delete(armed)) {
          Outside.start("kill", "-" + signal, "" + ProcessHandle.current().pid()).waitFor();
        }
        return true;
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}
