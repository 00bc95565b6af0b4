package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class WarmUpRunsTest {
  private static final int PAGES = 400;

  @Test
  void smallRunsBesideABuildLeaveNeitherRowsNorFiles(@TempDir Path folder) {
    Store store = Drivers.newStore(folder, 8);
    var cluster = new Cluster(new ThreadRunner(store.storage(), 2));
    var mapped = new AtomicLong();
    try (JobDriver driver = new JobDriver(new Pages(mapped), store, cluster)) {
      driver.sendFilesOf(PAGES / 4);
      driver.submit(
          "pages",
          Pages.range(
              0,
              PAGES,
              it -> Change.upsert(new Pages.Page(it.id(), it.id(), 10, "x".repeat(100_000)))));

      driver.run();

      assertThat(cluster.smallRuns).hasValue(4);
      assertThat(mapped).hasValueBetween(PAGES + 16, PAGES + 40);
      assertThat(store.storage().list("state")).hasSize(1);
      driver.checkAgainstRerun();
    }
  }

  /** Has one shard for small runs, and holds a build back until they have ended. */
  private static final class Cluster implements Runner {
    final AtomicInteger smallRuns = new AtomicInteger();
    private final CompletableFuture<Thread> warming = new CompletableFuture<>();
    private final Runner threads;

    Cluster(Runner threads) {
      this.threads = threads;
    }

    @Override
    public int shards(long inputBytes, int partitions) {
      return 1;
    }

    @Override
    public Runner large() {
      return new ShardsBySize(this, any -> 4);
    }

    @Override
    public List<String> preferredWorkers() {
      return List.of("worker");
    }

    @Override
    public Workflow open(JobCode job, int shards) {
      if (shards == 1) {
        smallRuns.incrementAndGet();
        warming.complete(Thread.currentThread());
      } else {
        try {
          warming.get().join();
        } catch (Exception e) {
          throw new IllegalStateException(e);
        }
      }
      return threads.open(job, shards);
    }

    @Override
    public void close() {
      threads.close();
    }
  }
}
