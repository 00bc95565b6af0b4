package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.JobModule;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.lifecycle.backfill.BackfillReport;
import dev.deltaforge.lifecycle.deploy.Deployer;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.jar.JarOutputStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A large record goes no further than its first map if that gives the same result as before. */
class EarlyCutoffTest {
  private static final int RECORDS = 20;
  private static final String PADDING = "x".repeat(20_000);

  record Document(long id, String text, String noise) {}

  record Text(long id, String text, long unused) {}

  record Sum(long id, long sum) {}

  public static final class Reading implements JobModule<Rows<Text>> {
    @Override
    public Rows<Text> define(Pipeline pipeline) {
      Rows<Text> texts =
          pipeline
              .input(Input.of("documents", Document.class, "id"))
              .map(Text.class, it -> new Text(it.id(), it.text(), 0));
      pipeline.output("texts", texts, "id");
      return texts;
    }
  }

  public static final class Summing implements Job {
    @Override
    public void define(Pipeline pipeline) {
      long factor = pipeline.parameters().integer("factor");
      pipeline.output(
          "sums",
          pipeline
              .include(Reading.class)
              .map(Sum.class, it -> new Sum(it.id(), factor * it.text().chars().sum())),
          "id");
    }
  }

  private final AtomicLong laterCalls = new AtomicLong();
  private int fetches;

  @Test
  void laterMapsRunOnlyOnceTheFirstOnesResultChanges() {
    try (JobDriver driver = driver((it, out) -> out.accept(new Text(it.id(), it.text(), 0)))) {
      assertThat(fetch(driver, "a")).isEqualTo(RECORDS);
      // The sampled check maps one record whole.
      assertThat(fetch(driver, "a")).isLessThanOrEqualTo(1);
      assertThat(fetch(driver, "a")).isLessThanOrEqualTo(1);
      assertThat(fetch(driver, "b")).isGreaterThanOrEqualTo(2 * RECORDS);
      assertThat(fetch(driver, "b")).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void aMapThatAddsOrDropsResultsAfterAnEqualOneIsNotCutOff() {
    try (JobDriver driver =
        driver(
            (it, out) ->
                it.text().lines().forEach(line -> out.accept(new Text(it.id(), line, 0))))) {
      for (String text : List.of("a", "a\nb", "a\nc", "a", "", "a")) {
        fetch(driver, text);

        assertThat(driver.rows("sums", Sum.class)).hasSize(RECORDS * (int) text.lines().count());
      }
    }
  }

  @Test
  void resultsThatACodecWouldSaveAlikeStillDiffer() {
    try (JobDriver driver =
        driver(
            (it, out) ->
                out.accept(new Text(it.id(), it.text().equals("a") ? "\ud800" : "\ud801", 0)))) {
      fetch(driver, "a");
      fetch(driver, "b");

      assertThat(driver.rows("sums", Sum.class)).contains(new Sum(0, 0xd801));
    }
  }

  @Test
  void aResultMayHoldACounterThatNoRowDependsOn() {
    AtomicLong counter = new AtomicLong();
    try (JobDriver driver =
        driver((it, out) -> out.accept(new Text(it.id(), it.text(), counter.incrementAndGet())))) {
      fetch(driver, "a");
      fetch(driver, "a");
      fetch(driver, "b");

      assertThat(driver.rows("sums", Sum.class)).contains(new Sum(0, 'b'));
    }
  }

  @Test
  void theHashesFollowABackfillOfTheLaterMaps(@TempDir Path folder) throws IOException {
    Path jar = folder.resolve("job.jar");
    try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar))) {
      RandomEditsTest.addNests(out, List.of(EarlyCutoffTest.class));
    }
    Store store = Drivers.newStore(folder, 2);
    Function<String, JobCode> deploy =
        it -> Jobs.deploy(store, Summing.class.getName(), List.of(jar), Map.of("factor", it));
    Runner runner = new ThreadRunner(store.storage(), 1);
    try (JobDriver driver = new JobDriver(new Summing(), Map.of("factor", "1"), store, runner)) {
      JobCode first = deploy.apply("1");
      submit(driver, "a");
      driver.engine().run(first, Mode.FULL);
      JobCode next = deploy.apply("2");
      assertThat(Deployer.preview(store, next).steps())
          .extracting(BackfillReport.Step::action)
          .contains("keep", "remap", "rebuild");

      for (String text : List.of("a", "a", "b")) {
        submit(driver, text);
        assertThat(driver.engine().run(next, Mode.INCREMENTAL).mode()).isEqualTo(Mode.INCREMENTAL);
        driver.checkAgainstRerunWith(new Summing(), Map.of("factor", "2"));
      }
    }
  }

  @Test
  void aResultThatWasRolledBackIsNotCutOffWhenItComesAgain() {
    try (JobDriver driver = driver((it, out) -> out.accept(new Text(it.id(), it.text(), 0)))) {
      fetch(driver, "a");
      fetch(driver, "b");
      driver.rollBack(1);
      fetch(driver, "b");

      assertThat(driver.rows("sums", Sum.class)).contains(new Sum(0, 'b'));
    }
  }

  private JobDriver driver(BiConsumer<Document, Consumer<Text>> first) {
    AtomicLong calls = laterCalls;
    Job job =
        pipeline ->
            pipeline.output(
                "sums",
                pipeline
                    .input(Input.of("documents", Document.class, "id"))
                    .flatMap(Text.class, first)
                    .map(
                        Sum.class,
                        text -> {
                          calls.incrementAndGet();
                          return new Sum(text.id(), text.text().chars().sum());
                        }),
                "id",
                "sum");
    return JobDriver.of(job);
  }

  private void submit(JobDriver driver, String text) {
    String noise = PADDING + fetches++;
    driver.submit(
        "documents",
        LongStream.range(0, RECORDS)
            .<Change>mapToObj(id -> Change.upsert(new Document(id, text, noise)))
            .toList());
  }

  /** Sends all documents with new noise, and returns how often the run called the later map. */
  private long fetch(JobDriver driver, String text) {
    submit(driver, text);
    laterCalls.set(0);
    driver.run(fetches == 1 ? Mode.FULL : Mode.INCREMENTAL);
    long calls = laterCalls.get();
    driver.checkAgainstRerun();
    return calls;
  }
}
