package dev.deltaforge.spark.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.spark.placement.ExecutorRegistry;
import dev.deltaforge.spark.placement.PreferredWorkerCount;
import dev.deltaforge.spark.runner.StandaloneIT.Words;
import dev.deltaforge.spark.worker.DriverSide;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.IntStream;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.cluster.ExecutorInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import scala.collection.immutable.Map$;

@Timeout(120)
class StandbyWidthTest {
  private static final int WORKERS = 64;

  @Test
  void aRunnerThatStartedOnAnEmptyStoreFollowsWhatAnotherHasPublished(@TempDir Path folder)
      throws IOException {
    try (Store store = Store.create(new LocalStorage(folder.resolve("store")), WORKERS);
        Runner leader = new ThreadRunner(store.storage(), 1);
        Runner standby =
            new SparkRunner(
                "local[1]",
                store,
                Standalone.settings("cache.size=2")
                    .set("spark.local.dir", folder.resolve("spark") + ""))) {
      ExecutorRegistry registry = DriverSide.current().registry();
      for (int id = 0; id < WORKERS; id++) {
        var info = new ExecutorInfo("host" + id, 1, Map$.MODULE$.empty());
        registry.onExecutorAdded(new SparkListenerExecutorAdded(0, "" + id, info));
        registry.introduce("" + id, "/cache");
      }
      assertThat(standby.shardsOnPreferredWorkers(0, WORKERS))
          .isEqualTo(PreferredWorkerCount.FEWEST);

      Path jar = folder.resolve("tests.jar");
      ToolProvider.findFirst("jar")
          .orElseThrow()
          .run(System.out, System.err, "-cf", jar + "", "-C", "target/test-classes", "dev");
      JobCode job = Jobs.deploy(store, Words.class.getName(), List.of(jar));
      var notes =
          IntStream.range(0, 100).mapToObj("{\"id\":%d,\"text\":\"red hen\"}"::formatted).toList();
      try (Ingest ingest = Jobs.ingest(store, () -> job, 1)) {
        ingest.submit(
            Submission.fresh(), List.of(Files.write(folder.resolve("notes.jsonl"), notes)));
      }
      Lifecycle.engine(store, leader).run(job, Mode.AUTO);

      assertThat(standby.shardsOnPreferredWorkers(0, WORKERS)).isEqualTo(WORKERS);
    }
  }
}
