package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.zset.BlockCache;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class AbandonedCompactionsTest implements InterceptingRunner.Interceptor {
  /** What happens around the next task, if anything. */
  private final AtomicReference<CutIn> next = new AtomicReference<>();

  private record CutIn(Runnable run, boolean afterTheTask) {}

  static LongStream seeds() {
    return Drivers.seedsOfBothSigns(8);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void aRunAndACleanUpInTheMiddleOfACompactionLoseNothing(long seed, @TempDir Path folder) {
    Random random = new Random(~seed);
    Store store = Drivers.newStore(folder, 7);
    Runner runner =
        new InterceptingRunner(
            new AnyShards(
                new ThreadRunner(
                    store.storage(), 3, 32 << 20, new BlockCache(BlockCache.defaultBudgetBytes())),
                seed),
            this);
    try (JobDriver driver = new JobDriver(new RandomJob(seed), store, runner)) {
      Runnable run =
          () -> {
            driver.run();
            store.clean(1);
          };
      int cutIns = 0;
      for (int version = 1; version <= 25; version++) {
        RandomPipelinesTest.submitSome(driver, random);
        boolean armed = random.nextInt(4) > 0;
        next.set(armed ? new CutIn(run, random.nextBoolean()) : null);

        driver.engine().prepare(driver.job());

        boolean cutIn = next.getAndSet(null) == null && armed;
        cutIns += cutIn ? 1 : 0;
        assertThat(driver.run().mode() == Mode.NONE).isEqualTo(cutIn);
        assertThat(store.head().number()).isEqualTo(version);
        driver.checkAgainstRerun();
      }
      assertThat(cutIns).isPositive();
      assertThat(driver.engine().verify(driver.job(), store.head().number()).ok()).isTrue();
    }
  }

  @Override
  public <R extends Serializable> R attempt(int stage, Task<R> task, TaskContext context) {
    CutIn cutIn = next.getAndSet(null);
    if (cutIn != null && !cutIn.afterTheTask()) {
      cutIn.run().run();
    }
    R result = task.run(context);
    if (cutIn != null && cutIn.afterTheTask()) {
      cutIn.run().run();
    }
    return result;
  }
}
