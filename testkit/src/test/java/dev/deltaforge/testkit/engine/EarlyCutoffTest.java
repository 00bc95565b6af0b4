package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A large record goes no further than its first map if that gives the same result as before. */
class EarlyCutoffTest {
  private static final int RECORDS = 20;
  private static final String PADDING = "x".repeat(20_000);

  record Document(long id, String text, String noise) {}

  record Text(long id, String text, long unused) {}

  record Sum(long id, long sum) {}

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

  /** Sends all documents with new noise, and returns how often the run called the later map. */
  private long fetch(JobDriver driver, String text) {
    String noise = PADDING + fetches;
    driver.submit(
        "documents",
        LongStream.range(0, RECORDS)
            .<Change>mapToObj(id -> Change.upsert(new Document(id, text, noise)))
            .toList());
    laterCalls.set(0);
    driver.run(fetches++ == 0 ? Mode.FULL : Mode.INCREMENTAL);
    long calls = laterCalls.get();
    driver.checkAgainstRerun();
    return calls;
  }
}
