package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Crash;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.FaultyStorage;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.NondeterministicService.Reply;
import dev.deltaforge.zset.BlockCache;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random histories of a job whose costly map never gives the same answer twice. All kept versions
 * must agree on each value's answer, and a value that one of them uses is never asked for.
 */
class RandomCostlyMapsTest {
  private final NondeterministicService service = new NondeterministicService();
  private final Scoring job = new Scoring(Scoring.mapOf(service));
  private final NavigableMap<Long, Map<String, Reply>> answersByVersion = new TreeMap<>();
  private Store store;

  static LongStream seeds() {
    return Drivers.seeds(8);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void throughFullRunsRollbacksOutagesDamageAndCleanUp(long seed, @TempDir Path folder) {
    Random random = new Random(~seed);
    store = Drivers.newStore(folder, 1 + random.nextInt(12));
    Runner threads =
        new ThreadRunner(
            store.storage(),
            3,
            random.nextBoolean() ? 6 << 10 : 32 << 20,
            new BlockCache(BlockCache.defaultBudgetBytes()));
    Runner runner = new WithThresholds(new AnyShards(threads, seed), new AnyThresholds(seed));
    try (JobDriver driver = new JobDriver(job, store, runner)) {
      for (int round = 0; round < 30; round++) {
        change(driver, random);
        if (round > 0 && random.nextInt(8) == 0) {
          loseDerivedFiles();
          driver.run(Mode.FULL);
        } else {
          runThroughOutages(driver, random);
        }
        assertThat(checkHead(driver)).doesNotHaveDuplicates();
        assertThat(driver.engine().verify(driver.job(), store.head().number()).ok()).isTrue();
        assertThat(service.takeAsked()).isEmpty();
        store.clean(1 + random.nextInt(5));
        if (random.nextBoolean()) {
          driver.engine().prepare(driver.job());
        }
      }
    }
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void thoughTasksFailAndSpeculativeAttemptsGetOtherAnswers(long seed, @TempDir Path folder) {
    Random random = new Random(~seed);
    FaultyRunnerTest.AttemptFaults faults = new FaultyRunnerTest.AttemptFaults(new Random(seed));
    store = Drivers.newStore(folder, 7);
    Runner threads = new AnyShards(new ThreadRunner(store.storage(), 3), seed);
    try (JobDriver driver = new JobDriver(job, store, new InterceptingRunner(threads, faults))) {
      boolean repeatedACall = false;
      for (int round = 0; round < 10; round++) {
        change(driver, random);
        driver.run(random.nextInt(4) == 0 ? Mode.FULL : Mode.INCREMENTAL);
        faults.finishLateAttempts();
        List<String> asked = checkHead(driver);
        repeatedACall |= asked.stream().distinct().count() < asked.size();
      }
      assertThat(repeatedACall).isTrue();
    }
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void thoughThePowerFailsAtAnyStep(long seed) {
    Random random = new Random(~seed);
    Disk disk = new Disk(seed);
    Store.create(disk.connect(), 7).close();
    FaultyStorage storage = disk.connect();
    store = Store.open(storage);
    long struck = 0;
    try (JobDriver driver = new JobDriver(job, store, new ThreadRunner(storage, 1))) {
      for (int round = 0; round < 25; round++) {
        change(driver, random);
        storage.faults().loseReplies(0.3);
        storage.faults().fail(0.005);
        storage.faults().crashAt(random.nextInt(1 << 3 + random.nextInt(7)));
        try {
          driver.engine().prepare(driver.job());
          runThroughOutages(driver, random);
          store.clean(3);
        } catch (Crash expected) {
          // The process is dead, and whatever it had not synced is about to be lost.
        } catch (DeltaForgeException e) {
          assertThat(e).hasMessageContaining("as the test wished");
        }
        struck += storage.faults().struck();
        disk.losePower();
        storage = disk.connect();
        store = Store.open(storage);
        driver.restart(store, new AnyShards(new ThreadRunner(storage, 1), random.nextLong()));
        service.recover();
        driver.run();
        checkHead(driver);
      }
    }
    assertThat(struck).isPositive();
  }

  private void loseDerivedFiles() {
    Set<String> files = store.state(store.head().number()).files();
    store.storage().delete(files.stream().filter(Folders::isDerived).toList());
  }

  private void change(JobDriver driver, Random random) {
    if (store.head().number() > 0 && random.nextInt(4) == 0) {
      driver.rollBack(random.nextLong(store.kept().oldest(), store.head().number() + 1));
    }
    driver.submit("notes", Scoring.anyChanges(random));
  }

  private void runThroughOutages(JobDriver driver, Random random) {
    while (true) {
      service.failAfter(random.nextInt(3) == 0 ? random.nextInt(4) : Long.MAX_VALUE);
      try {
        driver.run(random.nextInt(4) == 0 ? Mode.FULL : Mode.INCREMENTAL);
        service.recover();
        return;
      } catch (DeltaForgeException e) {
        if (!e.getMessage().contains("503")) {
          throw e;
        }
      }
    }
  }

  /** Returns the values that were asked for since the last check. */
  private List<String> checkHead(JobDriver driver) {
    driver.checkAgainstRerun();
    Map<String, Reply> kept = new HashMap<>();
    answersByVersion
        .subMap(store.kept().oldest(), store.head().number())
        .values()
        .forEach(kept::putAll);
    Map<String, Reply> now = Scoring.answersIn(driver, service);
    now.forEach((word, reply) -> assertThat(kept.getOrDefault(word, reply)).isEqualTo(reply));
    answersByVersion.put(store.head().number(), now);
    List<String> asked = service.takeAsked();
    assertThat(asked).noneMatch(kept::containsKey);
    return asked;
  }
}
