package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.deploy.Cutover;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.NondeterministicService.Reply;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The live job and the one that replaces it use the same costly map at once. */
class CostlyCutoversTest {
  private final NondeterministicService service = new NondeterministicService();
  private final Scoring job = new Scoring(Scoring.mapOf(service));
  private final Map<String, Reply> published = new HashMap<>();
  private Random random;
  private JobDriver driver;
  private JobCode live;
  private int interruptions;

  static LongStream seeds() {
    return Drivers.seeds(8);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void aPublishedAnswerNeverChanges(long seed, @TempDir Path folder) {
    random = new Random(~seed);
    Store store = Drivers.newStore(folder, 7);
    Runner runner = new AnyShards(new ThreadRunner(store.storage(), 2), seed);
    Runner interrupted = new BeforeEachWorkflow(runner, this::perhapsTick);
    try (JobDriver opened = new JobDriver(job, store, runner)) {
      driver = opened;
      live = driver.job();
      for (int deployment = 0; deployment < 6; deployment++) {
        driver.submit("notes", Scoring.anyChanges(random));
        tick();
        driver.submit("notes", Scoring.anyChanges(random));
        interruptions = 1 + random.nextInt(3);
        JobCode next = JobCode.of("job " + deployment, job);

        new Cutover(store, driver.engine(), interrupted, interrupted)
            .to(
                new Cutover.Request(
                    next, Mode.AUTO, true, this::perhapsTick, () -> 0, held -> false),
                Progress.IGNORED);

        live = next;
        check();
        assertThat(driver.engine().verify(live, store.head().number()).ok()).isTrue();
      }
    }
  }

  @Test
  void anOutageWhileItCatchesUpDoesNotWasteTheBuildsAnswers(@TempDir Path folder) {
    NondeterministicService newService = new NondeterministicService();
    JobCode next = JobCode.of("next", new Scoring(Scoring.mapOf(newService).version("new")));
    Store store = Drivers.newStore(folder, 7);
    Runner runner = new ThreadRunner(store.storage(), 2);
    try (JobDriver opened = new JobDriver(job, store, runner)) {
      opened.submit("notes", Scoring.notes("word", 100));
      opened.run();
      Cutover cutover = new Cutover(store, opened.engine(), runner, runner);
      Runnable overtake =
          () -> {
            opened.submit("notes", List.of(Scoring.note(100, "late")));
            opened.run();
            newService.failAfter(0);
          };
      assertThatThrownBy(
              () ->
                  cutover.to(
                      new Cutover.Request(next, Mode.AUTO, false, overtake, () -> 0, held -> false),
                      Progress.IGNORED))
          .hasMessageContaining("503");
      assertThat(newService.takeAsked()).hasSize(100);
      newService.recover();

      cutover.to(
          new Cutover.Request(next, Mode.AUTO, false, () -> {}, () -> 0, held -> false),
          Progress.IGNORED);

      assertThat(newService.takeAsked()).containsExactly("late");
      assertThat(Scoring.answersIn(opened, newService)).hasSize(101);
    }
  }

  @Test
  void aServerThatStallsUntilItsCutoverHasExpiredLeavesThePublishedAnswersAlone(
      @TempDir Path folder) {
    NondeterministicService newService = new NondeterministicService();
    JobCode next = JobCode.of("next", new Scoring(Scoring.mapOf(newService).version("new")));
    Store store = Drivers.newStore(folder, 7);
    Runner runner = new ThreadRunner(store.storage(), 2);
    try (JobDriver opened = new JobDriver(job, store, runner)) {
      opened.submit("notes", Scoring.notes("word", 100));
      opened.run();
      Runnable anotherServerGoesOn =
          () -> {
            for (int id = 100; id < 140; id++) {
              opened.submit("notes", List.of(Scoring.note(id, "word0")));
              opened.engine().run(next, Mode.INCREMENTAL);
            }
            store.clean(1);
          };
      // By the other server's clock, the stall outlasts the build's lease.
      Clock earlier = Clock.offset(Clock.systemUTC(), Duration.ofHours(-1));
      Store stalling =
          Store.open(stallingAfterVersion(2, store.storage(), anotherServerGoesOn), earlier);

      RunReport report =
          new Cutover(stalling, Lifecycle.engine(stalling, runner), runner, runner)
              .to(
                  new Cutover.Request(next, Mode.AUTO, false, () -> {}, () -> 0, held -> false),
                  Progress.IGNORED);

      assertThat(report.mode()).as("the server cannot tell who won").isEqualTo(Mode.NONE);
      assertThat(opened.engine().verify(next, store.head().number()).ok()).isTrue();
      assertThat(Scoring.answersIn(opened, newService)).hasSize(100);
    }
  }

  /** Returns a storage that does something else between writing a version and saying so. */
  private static Storage stallingAfterVersion(long number, Storage real, Runnable meanwhile) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          try {
            Object result = method.invoke(real, arguments);
            if (method.getName().equals("putIfAbsent")
                && arguments[0].equals("logs/versions/0/" + number)) {
              meanwhile.run();
            }
            return result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return Intercepted.storage(handler);
  }

  private void perhapsTick() {
    if (interruptions > 0 && random.nextBoolean()) {
      interruptions--;
      if (random.nextBoolean()) {
        driver.submit("notes", Scoring.anyChanges(random));
      }
      tick();
    }
  }

  private void tick() {
    driver.engine().run(live, Mode.INCREMENTAL);
    check();
  }

  private void check() {
    driver.checkAgainstRerun();
    Scoring.answersIn(driver, service)
        .forEach(
            (word, reply) ->
                assertThat(published.computeIfAbsent(word, first -> reply)).isEqualTo(reply));
  }
}
