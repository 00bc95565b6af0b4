package dev.deltaforge.testkit.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.ingest.Ingest;
import dev.deltaforge.engine.ingest.Submission;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.report.RunReport;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Spot;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.Pages.Page;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Several lanes read one archive. Its lines repeat keys, so their order has to survive that. */
class SlicedArchivesTest {
  private static final List<String> WORKERS = List.of("a", "b");

  @TempDir Path folder;
  private final Random random = new Random(1);
  private final Map<Long, Record> pages = new HashMap<>();
  private Store store;
  private JobDriver driver;

  @AfterEach
  void stop() {
    driver.close();
  }

  @ParameterizedTest(name = "{0} archives of {1} lines on {2} lanes")
  @CsvSource({"1, 20000, 16, 4", "3, 500, 7, 6", "5, 500, 7, 5", "1, 2, 16, 2"})
  void aBuildSpreadsItsArchivesOverTheLanes(int archives, int lines, int lanes, int tasks)
      throws IOException {
    start(lanes, WORKERS, false);

    assertThat(scanTasksFor(archives, lines)).isEqualTo(tasks);
  }

  @Test
  void slicesThatAreAllOfferedOneLaneAreAllRead() throws IOException {
    start(8, WORKERS, true);

    assertThat(scanTasksFor(2, 500)).isEqualTo(4);
  }

  @Test
  void aRecrawlUnpacksEachArchiveOnce() throws IOException {
    start(8, WORKERS, false);
    scanTasksFor(2, 2000);

    assertThat(scanTasksFor(2, 1000)).isEqualTo(2);
  }

  @Test
  void oneMachineUnpacksEachArchiveOnce() throws IOException {
    start(8, List.of(), false);

    assertThat(scanTasksFor(2, 500)).isEqualTo(2);
  }

  private void start(int lanes, List<String> workers, boolean prefersLastLane) {
    store = Drivers.newStore(folder, 16);
    Runner threads = new ThreadRunner(store.storage(), 3);
    Runner cluster = new Cluster(threads, lanes, workers, prefersLastLane);
    driver = new JobDriver(new Pages(new AtomicLong()), store, cluster);
  }

  /** Submits archives through the inbox, which keeps them as they are, and checks the run. */
  private int scanTasksFor(int archives, int lines) throws IOException {
    Path batch = Files.createDirectories(folder.resolve("store/inbox/" + pages.size()));
    for (int archive = 0; archive < archives; archive++) {
      writeArchive(batch.resolve(archive + ".jsonl.gz"), lines);
    }
    try (Ingest ingest = new Ingest(store, driver.job(), 2)) {
      ingest.submit(Submission.fresh(), List.of(batch));
    }
    RunReport report = driver.run();
    driver.checkAgainstRerun(Map.of("pages", pages.values()));
    assertThat(report.records()).isEqualTo(pages.size());
    return report.stages().get(0).tasks();
  }

  private void writeArchive(Path file, int lines) throws IOException {
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      for (int line = 0; line < lines; line++) {
        Page page = new Page(random.nextInt(4 * lines), random.nextInt(1_000_000), 2, "");
        pages.put(page.id(), page);
        String json = "{\"id\": %s, \"first\": %s, \"links\": 2, \"markup\": \"\"}\n";
        out.write(json.formatted(page.id(), page.first()).getBytes(UTF_8));
      }
    }
  }

  /** Has thresholds by which every archive is large. */
  private record Cluster(Runner runner, int lanes, List<String> workers, boolean prefersLastLane)
      implements Runner {
    @Override
    public int lanes(long inputBytes, int partitions) {
      return lanes;
    }

    @Override
    public int[] readers(List<Spot> spots, int count) {
      return prefersLastLane
          ? spots.stream().mapToInt(spot -> count - 1).toArray()
          : runner.readers(spots, count);
    }

    @Override
    public Thresholds thresholds() {
      return WithThresholds.of(Thresholds.Skew.DEFAULT, Thresholds.TopK.DEFAULT);
    }

    @Override
    public Workflow open(JobCode job, int count) {
      return runner.open(job, count);
    }

    @Override
    public void close() {
      runner.close();
    }
  }
}
