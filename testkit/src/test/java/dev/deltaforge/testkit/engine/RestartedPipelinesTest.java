package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Job;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Thresholds.FanOut;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.zset.BlockCache;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Makes every random pipeline start again in both ways: as a full run, and on more shards. Left to
 * chance, the way depends on the store's random secret, and on which task is the first to stop its
 * stage. Here a run starts on one shard, and stops at whichever key comes first.
 */
class RestartedPipelinesTest {
  /** Negative deviations raise the estimate, so the first key seems to exceed every limit. */
  private static final FanOut AT_THE_FIRST_KEY = new FanOut(1, 1 << 30, -1e9, 0);

  private static final FanOut NEVER = new FanOut(Long.MAX_VALUE, 16, 2, 4);

  static LongStream seeds() {
    return Drivers.seeds(16);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void eitherKindOfRestartEqualsAPlainRerun(long seed, @TempDir Path folder) {
    Random random = new Random(~seed);
    Job job = seed % 2 == 0 ? new RandomJob(seed) : new RandomTotals(seed);
    Store store = Drivers.newStore(folder, 2 + random.nextInt(11));
    AnyThresholds others = new AnyThresholds(random.nextLong());
    AtomicReference<FanOut> fanOut = new AtomicReference<>(NEVER);
    Runner runner =
        new WithThresholds(
            new ThreadRunner(
                store.storage(), 3, 32 << 20, new BlockCache(BlockCache.defaultBudgetBytes())),
            () -> WithThresholds.of(others.get(), fanOut.get()));
    try (JobDriver driver = new JobDriver(job, store, runner)) {
      RandomJob.INPUTS.forEach(input -> driver.submit(input, RandomJob.allChanged(random)));
      driver.run(Mode.FULL);
      for (Mode asked : new Mode[] {Mode.AUTO, Mode.INCREMENTAL}) {
        RandomJob.INPUTS.forEach(input -> driver.submit(input, fewChanges(random)));
        fanOut.set(AT_THE_FIRST_KEY);

        RunReport report = driver.run(asked);

        assertThat(report.reason()).contains("fans out");
        assertThat(report.mode()).isEqualTo(asked == Mode.AUTO ? Mode.FULL : Mode.INCREMENTAL);
        driver.checkAgainstRerun();

        // The state that a restart leaves must serve the next run.
        fanOut.set(NEVER);
        RandomPipelinesTest.submitSome(driver, random);
        driver.run(Mode.INCREMENTAL);
        driver.checkAgainstRerun();
        RandomJob.INPUTS.forEach(input -> driver.submit(input, RandomJob.allChanged(random)));
        driver.run(Mode.INCREMENTAL);
        driver.checkAgainstRerun();
      }
      assertThat(driver.engine().verify(driver.job(), 7).ok()).isTrue();
    }
  }

  /**
   * Returns so few updates and inserts that a run which may choose begins as an incremental one.
   */
  private static List<Change> fewChanges(Random random) {
    return IntStream.range(0, 12)
        .mapToObj(i -> Change.upsert(new RandomJob.Item(random.nextInt(240), "new", i - 6)))
        .toList();
  }
}
