package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.testkit.JobDriver;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random histories with rollbacks anywhere among the batches. The driver's model of a rollback is a
 * copy of plain maps, and shares nothing with the engine's.
 */
class RandomRollbacksTest {
  static LongStream seeds() {
    return Drivers.seedsOfBothSigns(24);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void everyVersionEqualsAPlainRerun(long seed, @TempDir Path folder) {
    check(seed, folder, same -> same);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void soItDoesWhileBodiesMoveBetweenBlobFiles(long seed, @TempDir Path folder) {
    AnyThresholds any = new AnyThresholds(seed);
    check(seed, folder, runner -> new WithThresholds(runner, () -> WithThresholds.of(any.blobs())));
  }

  static LongStream fewSeeds() {
    return Drivers.seeds(6);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("fewSeeds")
  void soItDoesInSlices(long seed, @TempDir Path folder) {
    check(seed, Drivers.slicedAt(700, folder), same -> same);
  }

  private static void check(long seed, Path folder, UnaryOperator<Runner> wrap) {
    Random random = new Random(~seed);
    try (JobDriver driver = Drivers.anyShape(new RandomJob(seed), folder, random, wrap);
        Store store = Store.open(new LocalStorage(folder.resolve("store")))) {
      List<Long> ran = new ArrayList<>(List.of(0L));
      while (ran.size() <= 12) {
        for (int acts = 1 + random.nextInt(3); acts > 0; acts--) {
          if (random.nextInt(5) < 2) {
            long oldest = store.kept().oldest();
            long expired = ran.stream().filter(version -> version < oldest).count();
            driver.rollBack(ran.get((int) random.nextLong(expired, ran.size())));
          } else {
            RandomPipelinesTest.submitSome(driver, random);
          }
          if (random.nextInt(6) == 0) {
            store.clean(1 + random.nextInt(6));
          }
        }
        Mode mode = ran.size() == 1 || random.nextInt(6) == 0 ? Mode.FULL : Mode.INCREMENTAL;
        assertThat(driver.run(mode).mode()).isEqualTo(mode);
        ran.add(store.head().number());
        driver.checkAgainstRerun();
        if (random.nextBoolean()) {
          driver.engine().prepare(driver.job());
        }
      }
      assertThat(driver.engine().verify(driver.job(), ran.get(12)).ok()).isTrue();
    }
  }
}
