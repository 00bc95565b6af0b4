package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.testkit.JobDriver;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FaultyRunnerTest {
  static LongStream seeds() {
    return Drivers.seedsOfBothSigns(16);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void eachDeltaCountsOnceHoweverItsTasksFare(long seed, @TempDir Path folder) {
    Random random = new Random(~seed);
    AttemptFaults faults = new AttemptFaults(new Random(seed));
    try (JobDriver driver = start(seed, folder, random, faults)) {
      long retried = 0;
      for (int version = 2; version <= 10; version++) {
        RandomPipelinesTest.submitSome(driver, random);
        faults.finishLateAttempts();

        RunReport report = driver.run(Mode.INCREMENTAL);

        assertThat(report.mode()).isEqualTo(Mode.INCREMENTAL);
        driver.checkAgainstRerun();
        retried += report.tasks().retried();
      }
      assertThat(faults.struck).containsExactlyInAnyOrder(AttemptFault.values());
      assertThat(retried).isPositive();
    }
  }

  /** Each attempt writes blob files of its own, and releases the same old bodies. */
  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void eachBodyCountsOnceHoweverItsTasksFare(long seed, @TempDir Path folder) {
    Random random = new Random(~seed);
    AttemptFaults faults = new AttemptFaults(new Random(seed));
    Thresholds allInBlobs =
        WithThresholds.of(
            new Thresholds.Blobs(0, 256, 32, 0.5, 0.3, Thresholds.Differences.DEFAULT));
    try (JobDriver driver =
        Drivers.anyShape(
            new RandomJob(seed),
            folder,
            random,
            runner ->
                new WithThresholds(new InterceptingRunner(runner, faults), () -> allInBlobs))) {
      for (int version = 1; version <= 6; version++) {
        RandomPipelinesTest.submitSome(driver, random);
        driver.run(version == 1 ? Mode.FULL : Mode.INCREMENTAL);
        faults.finishLateAttempts();
      }
      try (Store store = Store.open(new LocalStorage(folder.resolve("store")))) {
        store.clean(1);
        assertThat(store.state(6).blobs()).isNotEmpty();
      }

      assertThat(faults.struck).containsExactlyInAnyOrder(AttemptFault.values());
      assertThat(driver.engine().verify(driver.job(), 6).ok()).isTrue();
      driver.checkAgainstRerun();
    }
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void theAuditRefusesADeltaThatIsAppliedTwiceOrSkipped(long seed, @TempDir Path folder) {
    Random random = new Random(~seed);
    Miscount miscount = new Miscount();
    try (JobDriver driver = start(seed, folder, random, miscount)) {
      // Each job sends blocks to the stages up to its maps. Some send none after those.
      int mapStage = Plan.of(driver.job().graph()).mapStage();
      boolean struck = true;
      for (int stage = 1; struck; stage++) {
        struck = false;
        for (boolean twice : new boolean[] {true, false}) {
          RandomJob.INPUTS.forEach(input -> driver.submit(input, RandomJob.allChanged(random)));
          miscount.plant(stage, twice);

          Throwable refusal = catchThrowable(() -> driver.run(Mode.INCREMENTAL));

          if (miscount.disarm()) {
            struck = true;
            assertThat(refusal)
                .isInstanceOfSatisfying(
                    DeltaForgeException.class,
                    e -> assertThat(e.code()).isEqualTo(ErrorCode.AUDIT_FAILED));
            assertThat(driver.run(Mode.INCREMENTAL).mode()).isEqualTo(Mode.INCREMENTAL);
          } else {
            assertThat(refusal).isNull();
            assertThat(stage).isGreaterThan(Math.max(mapStage, miscount.lastStage));
          }
          driver.checkAgainstRerun();
        }
      }
    }
  }

  private static JobDriver start(
      long seed, Path folder, Random random, InterceptingRunner.Interceptor interceptor) {
    JobDriver driver =
        Drivers.anyShape(
            new RandomJob(seed),
            folder,
            random,
            runner -> new InterceptingRunner(runner, interceptor));
    RandomPipelinesTest.submitSome(driver, random);
    driver.run(Mode.FULL);
    return driver;
  }

  private enum AttemptFault {
    FAILS_BEFORE_WRITING,
    FAILS_AFTER_WRITING,
    ONE_ATTEMPT_SENDS_AND_THE_OTHER_REPORTS,
    A_SPECULATIVE_ATTEMPT_FINISHES_AFTER_THE_COMMIT
  }

  /** Makes the first attempt of each task go wrong in one of the ways that a cluster's can. */
  static final class AttemptFaults implements InterceptingRunner.Interceptor {
    private final Random random;
    private final Set<Task<?>> tried = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<AttemptFault> struck = EnumSet.noneOf(AttemptFault.class);
    private final List<Runnable> lateAttempts = new ArrayList<>();

    AttemptFaults(Random random) {
      this.random = random;
    }

    @Override
    public synchronized <R extends Serializable> R attempt(
        int stage, Task<R> task, TaskContext context) {
      if (!tried.add(task)) {
        return task.run(context);
      }
      AttemptFault fault = AttemptFault.values()[random.nextInt(AttemptFault.values().length)];
      struck.add(fault);
      if (fault == AttemptFault.FAILS_BEFORE_WRITING) {
        throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "planted");
      }
      R result = task.run(context);
      TaskContext mute =
          new InterceptingRunner.Context(context, shuffledCopy(context.inbox()), false);
      switch (fault) {
        case FAILS_AFTER_WRITING -> throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "planted");
        case ONE_ATTEMPT_SENDS_AND_THE_OTHER_REPORTS -> result = task.run(mute);
        default -> lateAttempts.add(() -> task.run(mute));
      }
      return result;
    }

    synchronized void finishLateAttempts() {
      lateAttempts.forEach(Runnable::run);
      lateAttempts.clear();
    }

    private List<ShuffleBlock> shuffledCopy(List<ShuffleBlock> blocks) {
      List<ShuffleBlock> copies = new ArrayList<>();
      for (ShuffleBlock block : blocks) {
        byte[] bytes = new byte[block.size()];
        block.read(0, bytes, 0, bytes.length);
        copies.add(ShuffleBlock.of(bytes));
      }
      Collections.shuffle(copies, random);
      return copies;
    }
  }

  /**
   * Delivers one block twice, or not at all: the first that comes to a stage or a later one. A run
   * whose change fans out drops all its work, the fault with it, and starts again. Then the fault
   * strikes again.
   */
  private static final class Miscount implements InterceptingRunner.Interceptor {
    private int planted = -1;
    private int target = -1;
    private boolean startsAgain;
    private boolean twice;

    /** The latest stage that ran since the fault was planted. */
    private volatile int lastStage;

    synchronized void plant(int stage, boolean doubled) {
      planted = stage;
      target = stage;
      twice = doubled;
      startsAgain = false;
      lastStage = 0;
    }

    /** Takes the fault away, and returns whether it had struck. */
    synchronized boolean disarm() {
      boolean struck = target < 0;
      planted = -1;
      target = -1;
      return struck;
    }

    @Override
    public synchronized <R extends Serializable> R attempt(
        int stage, Task<R> task, TaskContext context) {
      if (startsAgain && stage == 0) {
        startsAgain = false;
        target = planted;
      }
      lastStage = Math.max(lastStage, stage);
      List<ShuffleBlock> inbox = new ArrayList<>(context.inbox());
      if (target >= 0 && stage >= target && !inbox.isEmpty()) {
        target = -1;
        ShuffleBlock block = inbox.remove(0);
        inbox.addAll(Collections.nCopies(twice ? 2 : 0, block));
      }
      try {
        return task.run(new InterceptingRunner.Context(context, inbox, true));
      } catch (DeltaForgeException e) {
        startsAgain |= e.getMessage().contains("The run starts again");
        throw e;
      }
    }
  }
}
