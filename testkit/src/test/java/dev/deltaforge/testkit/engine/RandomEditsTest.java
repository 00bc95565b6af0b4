package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Job;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.join.Join;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.plan.PlannedStep;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.lifecycle.backfill.BackfillPlan;
import dev.deltaforge.lifecycle.backfill.StateAction;
import dev.deltaforge.lifecycle.deploy.DeploymentRunner;
import dev.deltaforge.lifecycle.deploy.Deployments;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.EditedJob.Draft;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A random pipeline is edited and deployed as a new jar between random batches. */
@Tag("ordered") // Its last check needs what all its methods have reached.
class RandomEditsTest {
  private static final int SEEDS = 40;
  private static final int SEMI_JOIN_SEEDS = 48;

  /** What the backfills did, such as "replay join", and "hot" if the step had hot keys. */
  private static final Set<String> SEEN = ConcurrentHashMap.newKeySet();

  private static final Set<String> SEEN_WITH_SEMI_JOINS = ConcurrentHashMap.newKeySet();

  static LongStream seeds() {
    return Drivers.seeds(SEEDS);
  }

  static LongStream semiJoinSeeds() {
    return Drivers.seeds(SEMI_JOIN_SEEDS);
  }

  static LongStream composedSeeds() {
    return Drivers.seeds(16);
  }

  static LongStream fewerSeeds() {
    return Drivers.seeds(4);
  }

  @AfterAll
  static void theSeedsReuseStateInEveryWay() {
    List<String> ways =
        List.of(
            "replay invertible",
            "replay ordered",
            "replay mergeable",
            "replay arbitrary",
            "replay join",
            "replay join hot",
            "replay ordered hot",
            "replay for a pushed-down top-k",
            "remap map",
            "keep map",
            "kept a table",
            "with batches");
    if (seeds().count() >= SEEDS) {
      assertThat(SEEN).containsAll(ways);
    }
    if (semiJoinSeeds().count() >= SEMI_JOIN_SEEDS) {
      assertThat(SEEN_WITH_SEMI_JOINS)
          .containsAll(ways)
          .contains("replay semi_join", "replay semi_join hot");
    }
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void everyVersionEqualsARerunOfItsJobAndUntouchedTablesAreKept(long seed, @TempDir Path folder)
      throws IOException {
    checkEdits(seed, folder, draft -> draft, SEEN);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("semiJoinSeeds")
  void soDoesEveryVersionWithSemiJoins(long seed, @TempDir Path folder) throws IOException {
    checkEdits(seed, folder, Draft::withSemiJoins, SEEN_WITH_SEMI_JOINS);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("composedSeeds")
  void soDoesEveryVersionOfTheComposedSteps(long seed, @TempDir Path folder) throws IOException {
    checkEdits(seed, folder, Draft::mostlyComposed, new HashSet<>());
  }

  @Test
  void soDoesEveryVersionWhoseTotalsShareASort(@TempDir Path folder) throws IOException {
    Set<String> seen = new HashSet<>();
    for (long seed = 0; seed < Math.max(6, fewerSeeds().count()); seed++) {
      checkEdits(seed, Files.createDirectory(folder.resolve("" + seed)), Draft::oftenSharing, seen);
    }
    assertThat(seen).contains("replay table");
  }

  @Test
  void soDoesEveryVersionWhoseStepsAreSaved(@TempDir Path folder) throws IOException {
    Set<String> seen = new HashSet<>();
    for (long seed = 0; seed < Math.max(8, fewerSeeds().count()); seed++) {
      checkEdits(seed, Files.createDirectory(folder.resolve("" + seed)), Draft::saved, seen);
    }
    assertThat(seen).contains("replay saved");
  }

  @Test
  void soDoesEveryVersionWithLoops(@TempDir Path folder) throws IOException {
    Set<String> seen = new HashSet<>();
    for (long seed = 0; seed < Math.max(8, fewerSeeds().count()); seed++) {
      checkEdits(seed, Files.createDirectory(folder.resolve("" + seed)), Draft::oftenLooping, seen);
    }
    assertThat(seen).contains("replay loop");
  }

  private static void checkEdits(
      long seed, Path folder, UnaryOperator<Draft> kind, Set<String> seen) throws IOException {
    Random random = new Random(~seed * 31);
    List<Draft> drafts = new ArrayList<>();
    for (int steps = 3 + random.nextInt(5); steps > 0; steps--) {
      drafts.add(anyDraft(random, drafts.size()));
    }
    drafts.replaceAll(kind);
    Job first = new EditedJob(drafts);
    try (JobDriver driver =
            seed % 2 == 0
                ? Drivers.anyThresholds(first, folder, random)
                : Drivers.anyShape(first, folder, random, same -> same);
        Store store = Store.open(new LocalStorage(folder.resolve("store")))) {
      JobCode job = deploy(store, drafts, folder);
      for (int round = 0; round < 14; round++) {
        List<Draft> before = List.copyOf(drafts);
        if (round > 0 && random.nextInt(3) > 0) {
          edit(drafts, random);
          drafts.replaceAll(kind);
          job = deploy(store, drafts, folder);
        }
        boolean hasBatches = round == 0 || drafts.equals(before) || random.nextBoolean();
        if (hasBatches) {
          RandomPipelinesTest.submitSome(driver, random);
        }
        State old = store.state(store.head().number());
        if (round > 0 && !drafts.equals(before)) {
          note(BackfillPlan.of(job, old), old, hasBatches, seen);
        }

        RunReport report = driver.engine().run(job, Mode.INCREMENTAL);

        assertThat(store.head().job()).isEqualTo(job.identity());
        driver.checkAgainstRerunOf(new EditedJob(drafts));
        checkHotKeysOfJoins(job, store.state(report.version()));
        if (round > 0) {
          checkReuse(before, drafts, report, hasBatches, seen);
        }
        if (random.nextInt(3) == 0) {
          driver.engine().prepare(job);
        }
      }
      assertThat(driver.engine().verify(job, store.head().number()).ok()).isTrue();
    }
  }

  /** The old job compacts away, and clean-up frees, the very files that the new job has kept. */
  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("fewerSeeds")
  void aShadowBuildKeepsUntouchedTablesToo(long seed, @TempDir Path folder) throws IOException {
    checkShadowBuilds(seed, folder, draft -> draft, SEEN);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("fewerSeeds")
  void soDoesAShadowBuildWithSemiJoins(long seed, @TempDir Path folder) throws IOException {
    checkShadowBuilds(seed, folder, Draft::withSemiJoins, SEEN_WITH_SEMI_JOINS);
  }

  private static void checkShadowBuilds(
      long seed, Path folder, UnaryOperator<Draft> kind, Set<String> seen) throws IOException {
    Random random = new Random(~seed * 37);
    List<Draft> drafts = new ArrayList<>();
    for (int steps = 3 + random.nextInt(5); steps > 0; steps--) {
      drafts.add(anyDraft(random, drafts.size()));
    }
    drafts.replaceAll(kind);
    Store store = Drivers.newStore(folder, 1 + random.nextInt(12));
    Runner threads = new AnyShards(new ThreadRunner(store.storage(), 2), seed);
    Runner runner = new WithThresholds(threads, new AnyThresholds(seed));
    try (JobDriver driver = new JobDriver(new EditedJob(drafts), store, runner)) {
      deploy(store, drafts, folder);
      Runnable tick =
          () -> {
            JobCode live = new Deployments(store).publisher().orElseThrow();
            RandomPipelinesTest.submitSome(driver, random);
            driver.engine().run(live, random.nextInt(5) == 0 ? Mode.FULL : Mode.INCREMENTAL);
            driver.engine().prepare(live);
            store.clean(1 + random.nextInt(3));
          };
      tick.run();
      for (int round = 0; round < 4; round++) {
        List<Draft> before = List.copyOf(drafts);
        while (drafts.equals(before)) {
          edit(drafts, random);
          drafts.replaceAll(kind);
        }
        JobCode job = deploy(store, drafts, folder);
        AtomicInteger ticks = new AtomicInteger(random.nextInt(4));
        Runner background =
            new BeforeEachWorkflow(
                runner,
                () -> {
                  for (int left = ticks.getAndDecrement(); left > 0; left--) {
                    tick.run();
                  }
                });

        RunReport report =
            new DeploymentRunner(
                    store, driver.engine(), background, background, store::hasLivingBranch)
                .buildInBackground(Progress.IGNORED)
                .orElseThrow();

        checkReuse(before, drafts, report, false, seen);
        for (int later = 0; later < 3; later++) {
          assertThat(store.head().job()).isEqualTo(job.identity());
          driver.checkAgainstRerunOf(new EditedJob(drafts));
          for (Version kept : store.kept().history(3)) {
            JobCode maker = new Deployments(store).makerOf(kept).orElseThrow();
            assertThat(driver.engine().verify(maker, kept.number()).ok()).isTrue();
          }
          tick.run();
        }
      }
    }
  }

  /** A table is untouched if its module and all above it are. No row may be sent to it again. */
  private static void checkReuse(
      List<Draft> before, List<Draft> now, RunReport report, boolean hadBatches, Set<String> seen) {
    assertThat(report.reason()).doesNotContain("non-deterministic");
    Map<String, String> old = EditedJob.resourcesOf(before);
    Map<String, String> untouched = EditedJob.resourcesOf(now);
    untouched.entrySet().retainAll(old.entrySet());
    for (int i = 0; i < now.size(); i++) {
      for (int source : List.of(now.get(i).one(), now.get(i).other())) {
        if (source >= 2 && !untouched.containsKey(EditedJob.resourceOf(source - 2))) {
          untouched.remove(EditedJob.resourceOf(i));
        }
      }
    }
    for (int i = 0; i < now.size(); i++) {
      if (untouched.containsKey(EditedJob.resourceOf(i)) && now.get(i).isPublishedByItsModule()) {
        seen.add("kept a table");
        assertThat(report.mode()).as(report.reason()).isEqualTo(Mode.INCREMENTAL);
        if (!hadBatches) {
          assertThat(report.stages().stream().flatMap(stage -> stage.steps().stream()))
              .extracting(RunReport.StepReport::name)
              .doesNotContain("table s" + (i + 2));
        }
      }
    }
  }

  /** Only {@code explain} reads a join's list, so no table shows that a deployment has lost it. */
  private static void checkHotKeysOfJoins(JobCode job, State state) {
    for (Plan.PlanNode planNode : Plan.of(job.graph()).planNodes()) {
      if (planNode.operator() instanceof Join<?> join) {
        long inBuckets = state.digest(Operator.setOf(join.name() + " (hot keys)")).rows();
        assertThat(join.hotKeysIn(state)).allMatch(key -> key.rows() > 0);
        assertThat(join.hotKeysIn(state).isEmpty()).as(join.name()).isEqualTo(inBuckets == 0);
      }
    }
  }

  private static void note(BackfillPlan plan, State old, boolean hasBatches, Set<String> seen) {
    if (!plan.keepsState()) {
      return;
    }
    seen.add(hasBatches ? "with batches" : "alone");
    for (StateAction action : StateAction.values()) {
      for (PlannedStep step : plan.steps(action)) {
        boolean hot = !old.segments(Operator.setOf(step.name() + " (hot keys)")).isEmpty();
        seen.add(action + " " + step.main().operator().kind().label() + (hot ? " hot" : ""));
      }
    }
    for (PlannedStep replayed : plan.steps(StateAction.REPLAY)) {
      for (PlannedStep rebuilt : plan.steps(StateAction.REBUILD)) {
        if (replayed.main().operator().sets().stream().anyMatch(rebuilt::owns)) {
          seen.add("replay for a pushed-down top-k");
        }
      }
    }
  }

  static void edit(List<Draft> drafts, Random random) {
    int place = random.nextInt(drafts.size());
    Draft old = drafts.get(place);
    switch (random.nextInt(8)) {
      case 0 -> drafts.set(place, anyDraft(random, place));
      case 1, 2 -> drafts.add(anyDraft(random, drafts.size()));
      case 3 -> drafts.subList(Math.max(2, drafts.size() - 1), drafts.size()).clear();
      case 4 -> drafts.set(place, old.with(old.knob(), !old.published()));
      default -> drafts.set(place, old.with(1 + random.nextInt(9), old.published()));
    }
  }

  static Draft anyDraft(Random random, int place) {
    return new Draft(
        random.nextInt(place + 2),
        random.nextInt(place + 2),
        random.nextLong(),
        1 + random.nextInt(9),
        random.nextInt(3) > 0,
        EditedJob.Kinds.BASIC);
  }

  static JobCode deploy(Store store, List<Draft> drafts, Path folder) throws IOException {
    Path jar = folder.resolve("edited.jar");
    try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar))) {
      addNests(
          out,
          List.of(
              EditedJob.class,
              RandomJob.class,
              RandomTotals.class,
              RandomAggregates.class,
              RandomLoops.class));
      for (var resource : EditedJob.resourcesOf(drafts).entrySet()) {
        add(out, resource.getKey(), resource.getValue().getBytes(StandardCharsets.UTF_8));
      }
    }
    return Jobs.deploy(store, EditedJob.class.getName(), List.of(jar));
  }

  static void addNests(JarOutputStream out, List<Class<?>> hosts) throws IOException {
    for (Class<?> outer : hosts) {
      for (Class<?> type : outer.getNestMembers()) {
        String name = type.getName().replace('.', '/') + ".class";
        try (InputStream in = type.getClassLoader().getResourceAsStream(name)) {
          add(out, name, in.readAllBytes());
        }
      }
    }
  }

  private static void add(JarOutputStream out, String name, byte[] bytes) throws IOException {
    JarEntry entry = new JarEntry(name);
    entry.setTime(0);
    out.putNextEntry(entry);
    out.write(bytes);
  }
}
