package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Job;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.PlanFingerprint;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.deploy.Cutover;
import dev.deltaforge.lifecycle.quarantine.Quarantines;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.QuarantineModel.Key;
import dev.deltaforge.testkit.engine.RandomJob.Item;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One random pipeline replaces another, which meanwhile publishes batches, snapshots, quarantines
 * and rollbacks, compacts its state and cleans up.
 */
@Tag("ordered") // Its last check needs what all its methods have reached.
class RandomCutoversTest {
  private static final AtomicInteger CAUGHT_UP = new AtomicInteger();
  private static final AtomicInteger TOOK_PENDING = new AtomicInteger();
  private static final AtomicLong DIFFERENCES = new AtomicLong();

  private final Map<Long, QuarantineModel> modelsByVersion = new HashMap<>();
  private final Map<String, JobDriver> checkers = new HashMap<>();
  private QuarantineModel model = new QuarantineModel();
  private Random random;
  private JobDriver feeder;
  private Store store;
  private Runner runner;
  private Engine engine;
  private JobCode live;
  private int interruptions;

  static LongStream seeds() {
    return Drivers.seedsOfBothSigns(24);
  }

  @AfterAll
  static void theSeedsSwitchInBothWays() {
    if (seeds().count() >= 24) {
      assertThat(CAUGHT_UP).hasPositiveValue();
      assertThat(TOOK_PENDING).hasPositiveValue();
      assertThat(DIFFERENCES).hasPositiveValue();
    }
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void everyVersionEqualsARerunOfTheJobThatItNames(long seed, @TempDir Path folder) {
    random = new Random(~seed);
    store = Drivers.newStore(folder, 1 + random.nextInt(12));
    Runner threads = new AnyShards(new ThreadRunner(store.storage(), 2), seed);
    runner = new WithThresholds(threads, new AnyThresholds(seed));
    engine = Lifecycle.engine(store, runner);
    try (JobDriver first = new JobDriver(new RandomJob(seed), store, runner)) {
      feeder = first;
      live = draw();
      submit(RandomJob.INPUTS.get(0), RandomJob.allChanged(random));
      tick();
      for (int deployment = 0; deployment < 3; deployment++) {
        switchTo(draw());
        tick();
      }
      store.clean(1);
      assertThat(store.kept().oldest()).isEqualTo(store.head().number());
      assertThat(engine.verify(live, store.head().number()).ok()).isTrue();
    } finally {
      checkers.values().forEach(JobDriver::close);
    }
  }

  static LongStream fewSeeds() {
    return Drivers.seeds(4);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("fewSeeds")
  void theSameHoldsInSlices(long seed, @TempDir Path folder) {
    everyVersionEqualsARerunOfTheJobThatItNames(seed, Drivers.slicedAt(700, folder));
  }

  private JobCode draw() {
    long seed = random.nextLong();
    Job job = random.nextBoolean() ? new RandomJob(seed) : new RandomTotals(seed);
    checkers.put("job" + seed, new JobDriver(job, store, runner));
    return JobCode.of("job" + seed, job);
  }

  private void switchTo(JobCode next) {
    interruptions = random.nextInt(5);
    boolean takesPending = random.nextBoolean();
    if (takesPending) {
      acceptAnyBatch();
    }
    Runner interrupted = new BeforeEachWorkflow(runner, this::perhapsTick);
    var request =
        new Cutover.Request(
            next, Mode.AUTO, takesPending, this::perhapsTick, () -> 0, held -> false);

    RunReport report =
        new Cutover(store, engine, interrupted, interrupted).to(request, Progress.IGNORED);

    live = next;
    Version version = store.head();
    assertThat(version.job()).isEqualTo(next.identity());
    assertThat(version.inputVersion()).isEqualTo(report.inputVersion()).isEqualTo(store.accepted());
    CAUGHT_UP.addAndGet(report.stages().get(0).name().equals("catch up") ? 1 : 0);
    DIFFERENCES.addAndGet(Drivers.differencesIn(store, version.number()));
    TOOK_PENDING.addAndGet(store.batchIdsOf(version).size());
    check();
  }

  private void perhapsTick() {
    if (interruptions > 0 && random.nextInt(3) > 0) {
      interruptions--;
      for (int ticks = 1 + random.nextInt(3); ticks > 0; ticks--) {
        tick();
      }
    }
  }

  private void tick() {
    for (int batches = 1 + random.nextInt(3); batches > 0; batches--) {
      acceptAnyBatch();
    }
    engine.run(live, random.nextInt(9) == 0 ? Mode.FULL : Mode.INCREMENTAL);
    check();
    if (random.nextBoolean()) {
      engine.prepare(live);
    }
    long oldest = store.clean(1 + random.nextInt(4)).oldestKept();
    long kept = random.nextLong(Math.max(1, oldest), store.head().number() + 1);
    JobDriver maker = checkers.get(store.version(kept).job());
    JobCode job =
        new JobCode(
            store.version(kept).job(),
            maker.job().graph(),
            "",
            List.of(),
            PlanFingerprint.NONE,
            Map.of());
    assertThat(engine.verify(job, kept).damage()).isEmpty();
  }

  private void check() {
    checkers.get(store.head().job()).checkAgainstRerun(model.live());
    modelsByVersion.put(store.head().number(), model.copy());
  }

  private void acceptAnyBatch() {
    String input = RandomJob.INPUTS.get(random.nextInt(2));
    long version = store.head().number() - random.nextInt(3);
    Key key = new Key(input, random.nextInt(120));
    int kind = random.nextInt(10);
    if (kind == 0 && version >= store.kept().oldest() && modelsByVersion.containsKey(version)) {
      store.rollBack(Submission.fresh().id(), version, true);
      model = modelsByVersion.get(version).copy();
    } else if (kind == 1) {
      List<Change> changes = RandomJob.anyChanges(random, 150);
      feeder.submitSnapshot(input, changes);
      model.submitSnapshot(input, changes);
    } else if (kind == 2) {
      new Quarantines(store, live).releaseAll(QuarantineRequest.of(input, List.of()));
      model.quarantined().keySet().removeIf(other -> other.input().equals(input));
    } else if (kind <= 5 && model.record(key) != null) {
      Item item = model.record(key);
      QuarantineRequest request = QuarantineRequest.of(input, List.of("" + key.id()));
      new Quarantines(store, live).quarantine(request);
      model.quarantine(input, item, request.id());
    } else {
      submit(input, RandomJob.anyChanges(random, random.nextBoolean() ? 6 : 200));
    }
  }

  private void submit(String input, List<Change> changes) {
    feeder.submit(input, changes);
    model.submit(input, changes);
  }
}
