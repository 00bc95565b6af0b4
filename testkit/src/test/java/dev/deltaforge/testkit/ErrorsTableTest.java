package dev.deltaforge.testkit;

import static dev.deltaforge.testkit.Change.delete;
import static dev.deltaforge.testkit.Change.upsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Tried;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.protocol.Mode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ErrorsTableTest {
  record Line(int id, String text) {}

  record Value(long value) {}

  record Problem(int id, String exception) {}

  private static final String UNREADABLE = NumberFormatException.class.getName();

  private final AtomicLong calls = new AtomicLong();

  /** Emits before it throws, and no two of its messages are the same. */
  private final Job job =
      pipeline -> {
        Tried<Line, Long> numbers =
            pipeline
                .input(Input.of("lines", Line.class, "id"))
                .tryFlatMap(
                    Long.class,
                    (line, out) -> {
                      long call = calls.incrementAndGet();
                      for (String word : line.text().split(" ")) {
                        if (!word.matches("[0-9]+")) {
                          throw new NumberFormatException("in call " + call);
                        }
                        out.accept(Long.valueOf(word));
                      }
                    });
        pipeline.output(
            "values", numbers.results().map(Value.class, n -> new Value(60 / n)), "value");
        pipeline.output(
            "errors",
            numbers.failures(Problem.class, (line, exception) -> new Problem(line.id(), exception)),
            "id");
      };

  @Test
  void errorsComeAndGoWithTheirRecords() {
    try (JobDriver driver = JobDriver.of(job)) {
      Line second = new Line(2, "x");
      driver.submit("lines", List.of(upsert(new Line(1, "1 x")), upsert(second)));
      driver.run(Mode.AUTO);
      assertThat(calls).as("the two tables share one call for each record").hasValue(2);
      assertThat(driver.rows("values", Value.class)).isEmpty();
      assertThat(driver.rows("errors", Problem.class))
          .containsExactly(new Problem(1, UNREADABLE), new Problem(2, UNREADABLE));

      driver.submit("lines", List.of(upsert(new Line(1, "1 2")), delete(second)));

      assertThat(driver.run(Mode.INCREMENTAL).mode()).hasToString("incremental");
      assertThat(driver.rows("errors", Problem.class)).isEmpty();
      assertThat(driver.rows("values", Value.class)).containsExactly(new Value(30), new Value(60));
    }
  }

  @Test
  void aRowThatIsPassedOnInAnotherThreadFailsTheRunAndIsNoFailureOfItsRecord() {
    Job stray =
        pipeline ->
            pipeline.output(
                "values",
                pipeline
                    .input(Input.of("lines", Line.class, "id"))
                    .<Value>tryFlatMap(
                        Value.class,
                        (line, out) ->
                            CompletableFuture.runAsync(
                                    () -> out.accept(new Value(1)),
                                    work -> new Thread(work).start())
                                .join())
                    .results(),
                "value");
    try (JobDriver driver = JobDriver.of(stray)) {
      driver.submit("lines", List.of(upsert(new Line(1, "1"))));

      assertThatThrownBy(driver::run).hasMessageContaining("in another thread");
    }
  }

  @Test
  void errorsTableEqualsARerun() {
    List<String> texts = List.of("1", "2 3", "4 x", "x");
    JobCheck.of(job)
        .generating(Line.class, random -> new Line(random.nextInt(), texts.get(random.nextInt(4))))
        .trials(3)
        .run();
  }

  @Test
  void aMapOfOneRowToOneAlsoSendsItsFailuresToTheErrorsTable() {
    Job parse =
        pipeline -> {
          Tried<Line, Value> values =
              pipeline
                  .input(Input.of("lines", Line.class, "id"))
                  .tryMap(Value.class, line -> new Value(Long.parseLong(line.text())));
          pipeline.output("values", values.results(), "value");
          pipeline.output(
              "errors",
              values.failures(Problem.class, (line, thrown) -> new Problem(line.id(), thrown)),
              "id");
        };
    try (JobDriver driver = JobDriver.of(parse)) {
      driver.submit("lines", List.of(upsert(new Line(1, "7")), upsert(new Line(2, "x"))));
      driver.run(Mode.AUTO);

      assertThat(driver.rows("values", Value.class)).containsExactly(new Value(7));
      assertThat(driver.rows("errors", Problem.class)).containsExactly(new Problem(2, UNREADABLE));
    }
  }

  @Test
  void laterStepThatThrowsStillFailsTheRun() {
    try (JobDriver driver = JobDriver.of(job)) {
      driver.submit("lines", List.of(upsert(new Line(1, "0"))));

      assertThatThrownBy(() -> driver.run(Mode.AUTO)).hasMessageContaining("ArithmeticException");
    }
  }
}
