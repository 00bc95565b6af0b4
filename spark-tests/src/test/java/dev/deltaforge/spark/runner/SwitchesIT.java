package dev.deltaforge.spark.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.spark.runner.Couriers.Load;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The plug-in with parts of it switched off. */
@Timeout(300)
class SwitchesIT {
  private static final int WORKERS = 3;

  @ParameterizedTest(name = "without {0}")
  @CsvSource({
    "manager",
    "relays replicas inMemory linkTimeouts sweeper failureDetector exclusion redundantAttempts"
  })
  void outputHasNoReplicaAndIsMadeAgainWhenItsExecutorDies(String parts, @TempDir Path folder)
      throws Exception {
    try (Standalone cluster = new Standalone(folder.resolve("spark"), WORKERS);
        Store store = Store.create(new LocalStorage(folder.resolve("store")), WORKERS)) {
      SparkConf settings =
          cluster.applicationSettings("exchange.driverBytes=0", "exchange.replicateAfter=0s");
      Stream.of(parts.split(" "))
          .forEach(part -> settings.set("spark.deltaforge.shufflePlugin." + part, "false"));
      try (Runner runner = new SparkRunner(cluster.url(), store, settings);
          Couriers couriers = new Couriers(runner, WORKERS, new Load(3, 50))) {
        couriers.run(0, 1);
        Standalone.signal("KILL", couriers.run(1, 2).get(0).process());

        couriers.run(2);

        assertThat(couriers.counts().retried()).isPositive();
      }
    }
  }
}
