package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.LostBlockException;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.zset.Segment;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DamageTest {
  @TempDir Path folder;
  private Store store;

  static LongStream seeds() {
    return Drivers.seedsOfBothSigns(12);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void aRunThatMeetsDamagedStateRecomputesItAndOneThatDoesNotIsStillRight(long seed)
      throws IOException {
    Random random = new Random(~seed);
    try (JobDriver driver = start(new RandomJob(seed), seed)) {
      int deploymentRunner = 0;
      RandomPipelinesTest.submitSome(driver, random);
      driver.run();
      for (int round = 0; deploymentRunner < 5; round++) {
        assertThat(round).isLessThan(300);
        List<String> derived = files().stream().filter(Folders::isDerived).toList();
        Path victim = folder.resolve(derived.get(random.nextInt(derived.size())));
        byte[] sound = damage(victim, random);
        try {
          driver.engine().prepare(driver.job());
        } catch (DamagedFileException e) {
          assertThat(folder.resolve(e.path())).isEqualTo(victim);
        }
        RandomPipelinesTest.submitSome(driver, random);

        RunReport report = driver.run();

        if (report.mode() == Mode.FULL) {
          assertThat(report.reason()).contains("damaged", victim.getFileName().toString());
          deploymentRunner++;
        } else {
          Files.write(victim, sound);
        }
        driver.checkAgainstRerun();
      }
    }
  }

  @Test
  void damagedInputStopsEveryRunUntilItIsRestored() throws IOException {
    try (JobDriver driver = start(new Pages(new AtomicLong()), 0)) {
      driver.submit("pages", Pages.range(0, 100, Change::upsert));
      driver.run();
      String victim = files().stream().filter(file -> !Folders.isDerived(file)).findFirst().get();
      Path backup = Files.move(folder.resolve(victim), folder.resolve("backup"));
      driver.submit("pages", Pages.range(0, 100, page -> Change.upsert(page.relinked())));

      for (Mode mode : List.of(Mode.INCREMENTAL, Mode.AUTO, Mode.FULL)) {
        assertThatThrownBy(() -> driver.run(mode)).hasMessageContaining(victim);
      }
      Files.move(backup, folder.resolve(victim));

      assertThat(driver.run().version()).isEqualTo(2);
      driver.checkAgainstRerun();
    }
  }

  @Test
  void aRunWhoseSpilledBlockIsDamagedStartsAgain() {
    AtomicInteger workflows = new AtomicInteger();
    store = Drivers.newStore(folder, 7);
    ThreadRunner threads = new ThreadRunner(store.storage(), 2);
    Runner runner =
        new InterceptingRunner(
            new BeforeEachWorkflow(threads, workflows::incrementAndGet),
            new InterceptingRunner.Interceptor() {
              @Override
              public <R extends Serializable> R attempt(
                  int stage, Task<R> task, TaskContext context) {
                if (workflows.get() == 1 && !context.inbox().isEmpty()) {
                  throw LostBlockException.damaged("A spilled block");
                }
                return task.run(context);
              }
            });
    try (threads;
        JobDriver driver = new JobDriver(new Pages(new AtomicLong()), store, runner)) {
      driver.submit("pages", Pages.range(0, 100, Change::upsert));

      assertThat(driver.run().version()).isEqualTo(1);
      assertThat(workflows.get()).isGreaterThan(1);
      driver.checkAgainstRerun();
    }
  }

  @Test
  void aRunStartsAgainIfARepeatedTaskSentOtherBlocks() {
    AtomicInteger workflows = new AtomicInteger();
    store = Drivers.newStore(folder, 7);
    ThreadRunner threads = new ThreadRunner(store.storage(), 2);
    Runner runner =
        new InterceptingRunner(
            new BeforeEachWorkflow(threads, workflows::incrementAndGet),
            new InterceptingRunner.Interceptor() {
              @Override
              public <R extends Serializable> R attempt(
                  int stage, Task<R> task, TaskContext context) {
                return task.run(
                    attemptsDiffered()
                        ? new InterceptingRunner.Context(context, List.of(), true)
                        : context);
              }

              @Override
              public boolean attemptsDiffered() {
                return workflows.get() == 1;
              }
            });
    try (threads;
        JobDriver driver = new JobDriver(new Pages(new AtomicLong()), store, runner)) {
      driver.submit("pages", Pages.range(0, 100, Change::upsert));

      assertThat(driver.run().version()).isEqualTo(1);
      driver.checkAgainstRerun();
    }
  }

  @Test
  void theJobIsNotBlamedForWhatItDoesWithTheBlocksOfTwoAttempts() {
    record Item(long id) {}
    AtomicInteger workflows = new AtomicInteger();
    Job job =
        pipeline ->
            pipeline.output(
                "items",
                pipeline
                    .input(Input.of("items", Item.class, "id"))
                    .groupBy(Long.class, Item::id)
                    .<Item>reduceWhole(
                        "pairs",
                        Item.class,
                        (id, items, out) -> out.accept(new Item(id / (workflows.get() - 1)))));
    store = Drivers.newStore(folder, 7);
    ThreadRunner threads = new ThreadRunner(store.storage(), 2);
    Runner runner =
        new InterceptingRunner(
            new BeforeEachWorkflow(threads, workflows::incrementAndGet),
            new InterceptingRunner.Interceptor() {
              @Override
              public <R extends Serializable> R attempt(
                  int stage, Task<R> task, TaskContext context) {
                return task.run(context);
              }

              @Override
              public boolean attemptsDiffered() {
                return workflows.get() == 1;
              }
            });
    try (threads;
        JobDriver driver = new JobDriver(job, store, runner)) {
      driver.submit("items", List.of(Change.upsert(new Item(1))));

      assertThat(driver.run().version()).isEqualTo(1);
    }
  }

  @Test
  void whereBlocksMayVanishARefusalOfTheAuditCountsOnlyIfItRecurs() {
    AtomicInteger workflows = new AtomicInteger();
    store = Drivers.newStore(folder, 7);
    ThreadRunner threads = new ThreadRunner(store.storage(), 2);
    Runner runner =
        new InterceptingRunner(
            new BeforeEachWorkflow(threads, workflows::incrementAndGet),
            new InterceptingRunner.Interceptor() {
              @Override
              public <R extends Serializable> R attempt(
                  int stage, Task<R> task, TaskContext context) {
                return task.run(
                    workflows.get() <= 4
                        ? new InterceptingRunner.Context(context, List.of(), true)
                        : context);
              }

              @Override
              public boolean mayLoseBlocks() {
                return true;
              }
            });
    try (threads;
        JobDriver driver = new JobDriver(new Pages(new AtomicLong()), store, runner)) {
      driver.submit("pages", Pages.range(0, 100, Change::upsert));

      assertThatThrownBy(driver::run).hasFieldOrPropertyWithValue("code", ErrorCode.AUDIT_FAILED);
      assertThat(workflows).hasValue(3);
      assertThat(driver.run().version()).isEqualTo(1);
      driver.checkAgainstRerun();
    }
  }

  private JobDriver start(Job job, long seed) {
    folder = folder.resolve("store");
    store = Store.create(new LocalStorage(folder), 7);
    return new JobDriver(job, store, new AnyShards(new ThreadRunner(store.storage(), 2), seed));
  }

  private List<String> files() {
    return store.state(store.head().number()).sets().values().stream()
        .flatMap(List::stream)
        .map(Segment::file)
        .distinct()
        .toList();
  }

  /** Deletes the file, cuts it short or flips a bit of it, and returns what it held. */
  private static byte[] damage(Path file, Random random) throws IOException {
    byte[] sound = Files.readAllBytes(file);
    byte[] flipped = sound.clone();
    flipped[random.nextInt(sound.length)] ^= 1;
    switch (random.nextInt(3)) {
      case 0 -> Files.delete(file);
      case 1 -> Files.write(file, Arrays.copyOf(sound, random.nextInt(sound.length)));
      default -> Files.write(file, flipped);
    }
    return sound;
  }
}
