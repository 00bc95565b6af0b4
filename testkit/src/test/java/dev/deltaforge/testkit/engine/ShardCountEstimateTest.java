package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport.StageReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.RandomJob.Item;
import dev.deltaforge.zset.BlockCache;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every batch here sends all pages again, which is enough input for eight shards. */
class ShardCountEstimateTest {
  private static final int PAGES = 2000;
  private static final String MARKUP = "x".repeat(3000);

  @TempDir Path folder;

  @Test
  void mostlyUnchangedBatchesTakeFewShardsUntilOneChangesMuch() {
    Store store = Drivers.newStore(folder, 8);
    ThreadRunner runner =
        new ThreadRunner(
            store.storage(), 8, 48L << 20, new BlockCache(BlockCache.defaultBudgetBytes()));
    try (JobDriver driver = new JobDriver(new Pages(new AtomicLong()), store, runner)) {
      driver.ingest().markings().markFrom(Integer.MAX_VALUE);
      resend(driver, 0);
      driver.run();

      assertThat(shardsAfterChanging(20, driver)).as("with nothing to go by").isEqualTo(8);
      assertThat(shardsAfterChanging(40, driver)).as("as predicted").isEqualTo(1);
      assertThat(shardsAfterChanging(PAGES, driver)).as("against the prediction").isEqualTo(8);
      assertThat(shardsAfterChanging(PAGES - 20, driver)).as("after a large change").isEqualTo(8);
    }
  }

  @Test
  void markersTellAtOnceThatABatchNeedsFewShards() {
    Store store = Drivers.newStore(folder, 8);
    ThreadRunner runner =
        new ThreadRunner(
            store.storage(), 8, 48L << 20, new BlockCache(BlockCache.defaultBudgetBytes()));
    try (JobDriver driver = new JobDriver(new Pages(new AtomicLong()), store, runner)) {
      resend(driver, 0);
      driver.run();

      assertThat(shardsAfterChanging(20, driver)).isEqualTo(1);
      assertThat(shardsAfterChanging(PAGES, driver)).isEqualTo(8);
    }
  }

  @Test
  void theKeysOfMarkersAreNotLookedUp() {
    Store store = Drivers.newStore(folder, 8);
    ThreadRunner runner = new ThreadRunner(store.storage(), 1, 48L << 20, BlockCache.NONE);
    try (JobDriver driver = new JobDriver(new Pages(new AtomicLong()), store, runner)) {
      resend(driver, 0);
      driver.run();
      long fingerprintBytes = store.state(1).bytesOf(SetNames.fingerprints("pages"));
      resend(driver, 0);

      assertThat(driver.run(Mode.INCREMENTAL).bytesRead()).isLessThan(fingerprintBytes);
    }
  }

  @Test
  void smallRecordsThatEachMakeManyRowsTakeMoreShardsOnceThatIsKnown() {
    Store store = Drivers.newStore(folder, 8);
    ThreadRunner runner =
        new ThreadRunner(
            store.storage(), 8, 48L << 20, new BlockCache(BlockCache.defaultBudgetBytes()));
    try (JobDriver driver = new JobDriver(new CompositeKeyTotalsTest.OnlyCounts(), store, runner)) {
      List<Integer> shards = new ArrayList<>();
      for (int run = 0; run < 3; run++) {
        String tag = "run " + run;
        driver.submit(
            "left",
            LongStream.range(0, 2000)
                .mapToObj(id -> Change.upsert(new Item(id, tag + id, 30)))
                .toList());
        shards.add(
            driver.run(run == 0 ? Mode.FULL : Mode.INCREMENTAL).stages().stream()
                .mapToInt(StageReport::tasks)
                .max()
                .orElseThrow());
      }

      assertThat(shards.get(2)).isGreaterThan(1);
      driver.checkAgainstRerun();
    }
  }

  private static int shardsAfterChanging(int changedPages, JobDriver driver) {
    resend(driver, changedPages);
    int shards =
        driver.run(Mode.INCREMENTAL).stages().stream()
            .filter(stage -> stage.name().equals("detect changes in pages"))
            .findFirst()
            .orElseThrow()
            .tasks();
    driver.checkAgainstRerun();
    return shards;
  }

  /** Sends all pages, of which the first so many differ from the original ones. */
  private static void resend(JobDriver driver, int changedPages) {
    driver.submit(
        "pages",
        Pages.range(
            0,
            PAGES,
            usual -> {
              Pages.Page page = new Pages.Page(usual.id(), usual.first(), usual.links(), MARKUP);
              return Change.upsert(page.id() < changedPages ? page.relinked() : page);
            }));
  }
}
