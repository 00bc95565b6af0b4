package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.guard.Outside;
import dev.deltaforge.lifecycle.backfill.BackfillReport;
import dev.deltaforge.lifecycle.deploy.Cutover;
import dev.deltaforge.lifecycle.deploy.Deployer;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.Grading.Graded;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A job with a costly map is edited and deployed, while the old job publishes and cleans up. */
class CostlyEditsTest {
  private static final List<String> KNOBS =
      List.of("model", "skipped", "offset", "weight", "concurrency", "uses");

  private final Map<String, String> parameters = new HashMap<>();

  /** By version, the answer to each question of a model and a word. */
  private final NavigableMap<Long, Map<String, String>> answers = new TreeMap<>();

  @TempDir Path folder;
  private Random random;
  private Store store;
  private Runner runner;
  private JobDriver driver;
  private JobCode live;
  private Map<String, String> liveParameters;
  private int interruptions;

  /** The version from which a build under way has started. */
  private long baseOfBuild = Long.MAX_VALUE;

  static LongStream seeds() {
    return Drivers.seeds(6);
  }

  @AfterEach
  void close() {
    driver.close();
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void keptVersionsAgreeOnEachAnswerAndNoneIsAskedForAgain(long seed) throws IOException {
    start(seed);
    for (int edit = 0; edit < 10; edit++) {
      parameters.put(KNOBS.get(random.nextInt(KNOBS.size())), "" + random.nextInt(3));
      interruptions = random.nextInt(4);
      if (random.nextBoolean()) {
        driver.submit("notes", Scoring.anyChanges(random));
      }
      switchTo(deploy());
      assertThat(driver.engine().verify(live, store.head().number()).ok()).isTrue();
      for (int ticks = random.nextInt(4); ticks > 0; ticks--) {
        tick();
      }
    }
  }

  @Test
  void onlyTheModulesThatAnEditCanAffectAreBackfilled() throws IOException {
    start(0);

    assertThat(afterEditing("concurrency")).containsExactly("remap", "rebuild", "rebuild");
    assertThat(afterEditing("weight")).containsExactly("keep", "keep", "replay");
    assertThat(afterEditing("model")).containsExactly("remap", "rebuild", "rebuild");
  }

  @Test
  void aUseOfTheMapKeepsItsStateThoughAnotherWaitsForIt() throws IOException {
    start(0);
    afterEditing("uses");

    assertThat(afterEditing("concurrency")).containsExactly("remap", "rebuild", "rebuild");
    assertThat(afterEditing("weight")).containsExactly("keep", "keep", "replay");
  }

  @Test
  void aDryRunSaysThatEveryValueWouldBeAskedFor() throws IOException {
    start(0);
    parameters.put("model", "1");

    assertThat(stepOf(Deployer.preview(store, deploy()), "grade").reason()).contains("every value");
  }

  @Test
  void aBackfillThatStartsAgainAsAFullRunKeepsItsAnswers() throws IOException {
    start(0);
    driver.submit("notes", List.of(Scoring.note(1, "bad")));
    driver.engine().run(live, Mode.INCREMENTAL);
    takeCalls();
    parameters.putAll(Map.of("model", "1", "refused", "bad"));
    driver.submit("notes", List.of(Scoring.gone(1)));

    assertThat(driver.engine().run(deploy(), Mode.AUTO).reason())
        .contains("it failed on the input");

    assertThat(takeCalls()).isNotEmpty().doesNotHaveDuplicates();
    driver.checkAgainstRerunWith(new Grading(), parameters);
  }

  /** Returns what the deployment did to the input, the costly map, and the join after it. */
  private List<String> afterEditing(String knob) throws IOException {
    parameters.put(knob, "1");
    JobCode next = deploy();
    BackfillReport plan = Deployer.preview(store, next);
    switchTo(next);
    return List.of(
        plan.steps().get(0).action(),
        stepOf(plan, "grade").action(),
        stepOf(plan, "grade (rows)").action());
  }

  private static BackfillReport.Step stepOf(BackfillReport plan, String name) {
    return plan.steps().stream().filter(step -> step.name().equals(name)).findAny().orElseThrow();
  }

  private void start(long seed) throws IOException {
    random = new Random(~seed);
    KNOBS.forEach(knob -> parameters.put(knob, "0"));
    parameters.put("log", Files.createFile(folder.resolve("calls")).toString());
    store = Drivers.newStore(folder, 1 + random.nextInt(9));
    Runner threads = new AnyShards(new ThreadRunner(store.storage(), 2), seed);
    runner = new WithThresholds(threads, new AnyThresholds(seed));
    writeJar();
    live = deploy();
    liveParameters = Map.copyOf(parameters);
    driver = new JobDriver(new Grading(), parameters, store, runner);
    tick();
  }

  private void switchTo(JobCode next) {
    Runner interrupted = new BeforeEachWorkflow(runner, this::perhapsTick);
    var request =
        new Cutover.Request(
            next, Mode.AUTO, random.nextBoolean(), this::perhapsTick, () -> 0, held -> false);
    baseOfBuild = store.head().number();
    new Cutover(store, driver.engine(), interrupted, interrupted).to(request, Progress.IGNORED);
    live = next;
    liveParameters = Map.copyOf(parameters);
    driver.engine().run(live, Mode.INCREMENTAL);
    check();
    baseOfBuild = Long.MAX_VALUE;
  }

  private void perhapsTick() {
    if (interruptions > 0 && random.nextInt(3) == 0) {
      interruptions--;
      tick();
    }
  }

  private void tick() {
    driver.submit("notes", Scoring.anyChanges(random));
    driver.engine().run(live, random.nextInt(5) == 0 ? Mode.FULL : Mode.INCREMENTAL);
    check();
    store.clean(1 + random.nextInt(3));
    if (random.nextBoolean()) {
      driver.engine().prepare(live);
    }
  }

  private void check() {
    driver.checkAgainstRerunWith(new Grading(), liveParameters);
    Map<String, String> kept = keptAnswersUpTo(Long.MAX_VALUE);
    // A build does not know what the old job is asking for, or has published since it began.
    List<String> asked = takeCalls();
    assertThat(asked).noneMatch(keptAnswersUpTo(baseOfBuild)::containsKey);
    Map<String, String> now = new HashMap<>();
    for (Graded row : driver.rows("graded", Graded.class)) {
      String question = liveParameters.get("model") + " " + row.word();
      assertThat(row.grade()).startsWith(question + " ");
      assertThat(kept.computeIfAbsent(question, first -> row.grade())).isEqualTo(row.grade());
      now.put(question, row.grade());
    }
    answers.put(store.head().number(), now);
  }

  private Map<String, String> keptAnswersUpTo(long version) {
    Map<String, String> kept = new HashMap<>();
    answers.subMap(store.kept().oldest(), true, version, true).values().forEach(kept::putAll);
    return kept;
  }

  private List<String> takeCalls() {
    try {
      List<String> calls = Files.readAllLines(folder.resolve("calls"));
      Files.write(folder.resolve("calls"), new byte[0]);
      return calls;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private JobCode deploy() {
    return Jobs.deploy(
        store, Grading.class.getName(), List.of(folder.resolve("job.jar")), parameters);
  }

  private void writeJar() throws IOException {
    try (var jar = new JarOutputStream(Files.newOutputStream(folder.resolve("job.jar")))) {
      List<Class<?>> types =
          new ArrayList<>(List.of(Scoring.class, Scoring.Note.class, Outside.class));
      types.addAll(List.of(Grading.class.getNestMembers()));
      for (Class<?> type : types) {
        String name = type.getName().replace('.', '/') + ".class";
        jar.putNextEntry(new JarEntry(name));
        try (InputStream in = type.getClassLoader().getResourceAsStream(name)) {
          in.transferTo(jar);
        }
      }
    }
  }
}
