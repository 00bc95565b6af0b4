package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.operator.Operator.Role;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.scan.VersionScan;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.Pages.Page;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run's number of shards follows what changed, and not what was sent. */
class ParallelismTest {
  private static final int PAGES = 1000;
  private static final int PREFERRED_WORKERS = 2;
  private static final int ALL = 8;
  private static final int SMALL_RUN = 64 << 10;

  private final List<Integer> shardCounts = new ArrayList<>();
  private final AtomicInteger fetchTasks = new AtomicInteger();
  private final AtomicInteger questionsToAll = new AtomicInteger();
  private int preferredWorkers = PREFERRED_WORKERS;
  private int allWorkers = ALL;
  private Store store;
  private Runner twoPreferred;
  private JobDriver driver;

  @BeforeEach
  void build(@TempDir Path folder) {
    store = Drivers.newStore(folder, 16);
    Runner threads =
        new InterceptingRunner(new ThreadRunner(store.storage(), 4), this::countFetches);
    twoPreferred = new Cluster(threads);
    driver = new JobDriver(new Pages(new AtomicLong()), store, twoPreferred);
    driver.submit("pages", Pages.range(0, PAGES, Change::upsert));
    driver.run(Mode.FULL);
    shardCounts.clear();
    fetchTasks.set(0);
    questionsToAll.set(0);
  }

  @AfterEach
  void stop() {
    driver.close();
  }

  @Test
  void aRecrawlThatChangesLittleStaysOnThePreferredWorkers() {
    recrawl(20);

    assertThat(shardCounts).containsExactly(PREFERRED_WORKERS);
    assertThat(questionsToAll).as("a question would start Spark").hasValue(0);
  }

  @Test
  void aRecrawlThatChangesMuchMovesToAllWorkersBeforeItReadsABody() {
    recrawl(PAGES / 2);

    assertThat(shardCounts).containsExactly(PREFERRED_WORKERS, ALL);
    assertThat(fetchTasks).as("one task for the batch's one part").hasValue(1);
  }

  @Test
  void theReportOfARunThatMovesCountsWhatItDidBefore() {
    RunReport report = recrawl(PAGES / 2);

    assertThat(report.stages().stream().map(RunReport.StageReport::name))
        .startsWith(
            "scan pages (before a restart)",
            "detect changes in pages (before a restart)",
            "scan pages",
            "detect changes in pages");
    assertThat(report.tasks().total())
        .isEqualTo(report.stages().stream().mapToInt(RunReport.StageReport::tasks).sum());
  }

  @Test
  void aBigRecrawlHasNoShardForAWorkerThatIsAway() {
    preferredWorkers = ALL;
    allWorkers = ALL - 1;

    recrawl(PAGES);

    assertThat(shardCounts).containsExactly(ALL, ALL - 1);
    assertThat(fetchTasks).as("the pairs have only compared").hasValue(1);
  }

  @Test
  void norHasAFullRun() {
    preferredWorkers = ALL;
    allWorkers = ALL - 1;

    driver.run(Mode.FULL);

    assertThat(shardCounts).containsExactly(ALL - 1);
  }

  @Test
  void blobFilesAreCompactedOnThePreferredWorkers() {
    driver.submit("pages", Pages.range(0, PAGES, ParallelismTest::withLargeBody));
    driver.run(Mode.INCREMENTAL);
    driver.submit("pages", Pages.range(0, PAGES * 6 / 10, Change::delete));
    driver.run(Mode.INCREMENTAL);
    shardCounts.clear();

    driver.engine().prepare(driver.job());

    assertThat(shardCounts).containsOnly(PREFERRED_WORKERS);
  }

  @Test
  void onlyALargeScanAsForAnExportGoesToAllWorkers() {
    scanHead();
    assertThat(shardCounts).containsExactly(PREFERRED_WORKERS);
    assertThat(questionsToAll).as("a question would start Spark").hasValue(0);

    driver.submit("pages", Pages.range(PAGES, 20 * PAGES, Change::upsert));
    driver.run(Mode.FULL);
    shardCounts.clear();
    scanHead();

    assertThat(shardCounts).containsExactly(ALL);
  }

  private void scanHead() {
    long head = store.head().number();
    var scan =
        new VersionScan(store, head, twoPreferred, driver.job(), ProgressTracker.unwatched());
    assertThat(scan.tablesThatDiffer()).isEmpty();
  }

  private static Change withLargeBody(Page page) {
    byte[] noise = new byte[1000];
    new Random(page.id()).nextBytes(noise);
    return Change.upsert(
        new Page(page.id(), page.first(), page.links(), HexFormat.of().formatHex(noise)));
  }

  private RunReport recrawl(int changed) {
    List<Change> lines =
        new ArrayList<>(Pages.range(0, changed, page -> Change.upsert(page.relinked())));
    lines.addAll(Pages.range(changed, PAGES, Change::upsert));
    driver.submit("pages", lines);
    RunReport report = driver.run(Mode.INCREMENTAL);
    assertThat(report.changedRecords()).isEqualTo(changed);
    driver.checkAgainstRerun();
    return report;
  }

  private <R extends Serializable> R countFetches(int stage, Task<R> task, TaskContext context) {
    if (Plan.of(context.graph()).roleOf(stage) == Role.READS_RECORDS) {
      fetchTasks.incrementAndGet();
    }
    return task.run(context);
  }

  /** Leaves large work to all workers, and notes the shard count of each workflow. */
  private final class Cluster implements Runner {
    private final Runner runner;

    Cluster(Runner runner) {
      this.runner = runner;
    }

    @Override
    public int shards(long inputBytes, int partitions) {
      return preferredWorkers;
    }

    @Override
    public long mostBytes() {
      return SMALL_RUN;
    }

    @Override
    public Runner large() {
      return new ShardsBySize(
          this,
          any -> {
            questionsToAll.incrementAndGet();
            return allWorkers;
          });
    }

    @Override
    public Workflow open(JobCode job, int shards) {
      shardCounts.add(shards);
      return runner.open(job, shards);
    }

    @Override
    public void close() {
      runner.close();
    }
  }
}
