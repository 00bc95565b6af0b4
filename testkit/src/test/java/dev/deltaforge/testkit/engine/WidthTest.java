package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.report.Mode;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run's width follows what changed, and not what was sent. The batches here are equally big. */
class WidthTest {
  private static final int PAGES = 1000;
  private static final int HOMES = 2;
  private static final int ALL = 8;

  private final List<Integer> widths = new ArrayList<>();
  private final AtomicInteger fetchTasks = new AtomicInteger();
  private JobDriver driver;

  @BeforeEach
  void build(@TempDir Path folder) {
    Store store = Drivers.newStore(folder, 16);
    Runner threads = new MeddlingRunner(new ThreadRunner(store.storage(), 4), this::countFetches);
    driver = new JobDriver(new Pages(new AtomicLong()), store, new TwoHomes(threads, widths));
    driver.submit("pages", Pages.range(0, PAGES, Change::upsert));
    driver.run(Mode.FULL);
    widths.clear();
    fetchTasks.set(0);
  }

  @AfterEach
  void stop() {
    driver.close();
  }

  @Test
  void aRecrawlThatChangesLittleStaysOnTheHomes() {
    recrawl(20);

    assertThat(widths).containsExactly(HOMES);
  }

  @Test
  void aRecrawlThatChangesMuchMovesToAllWorkersBeforeItReadsABody() {
    recrawl(PAGES / 2);

    assertThat(widths).containsExactly(HOMES, ALL);
    assertThat(fetchTasks).as("one task for the batch's one part").hasValue(1);
  }

  private void recrawl(int changed) {
    List<Change> lines =
        new ArrayList<>(Pages.range(0, changed, page -> Change.upsert(page.relinked())));
    lines.addAll(Pages.range(changed, PAGES, Change::upsert));
    driver.submit("pages", lines);
    assertThat(driver.run(Mode.INCREMENTAL).changedRecords()).isEqualTo(changed);
    driver.checkAgainstRerun();
  }

  private <R extends Serializable> R countFetches(int stage, Task<R> task, TaskContext context) {
    if (stage == Plan.FETCH) {
      fetchTasks.incrementAndGet();
    }
    return task.run(context);
  }

  /** Leaves its homes for over 64 KiB of work, and notes the width of each workflow. */
  private record TwoHomes(Runner runner, List<Integer> widths) implements Runner {
    @Override
    public int lanes(long inputBytes, int partitions) {
      return inputBytes > 64 << 10 ? ALL : HOMES;
    }

    @Override
    public int homeLanes(long inputBytes, int partitions) {
      return HOMES;
    }

    @Override
    public Workflow open(JobCode job, int lanes) {
      widths.add(lanes);
      return runner.open(job, lanes);
    }

    @Override
    public void close() {
      runner.close();
    }
  }
}
