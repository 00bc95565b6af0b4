package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Limits;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobCheck;
import dev.deltaforge.testkit.JobDriver;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChecksTest {
  private static final AtomicInteger CALLS = new AtomicInteger();

  record Doc(long id, String text) {}

  private static Job shrinkingAtMost(double share, UnaryOperator<Rows<Doc>> steps) {
    return pipeline -> {
      pipeline.expect("index").shrinksAtMost(share);
      pipeline.output(
          "index", steps.apply(pipeline.input(Input.of("docs", Doc.class, "id"))), "id");
    };
  }

  @Test
  void manySmallLossesAddUpAndExactlyTheShareIsAllowed() {
    try (JobDriver driver = JobDriver.of(shrinkingAtMost(0.29, docs -> docs))) {
      publishAHundred(driver);
      for (int id = 0; id < 29; id++) {
        driver.submit("docs", changes(id, id + 1, Change::delete));
        driver.run();
      }
      driver.submit("docs", changes(29, 30, Change::delete));

      assertThatThrownBy(driver::run).hasMessageContaining("from 100 rows to 70");
      assertThat(driver.rows("index", Doc.class)).hasSize(71);
      driver.approve();
      driver.run();
      driver.submit("docs", changes(30, 50, Change::delete));
      driver.run();
      assertThat(driver.rows("index", Doc.class)).hasSize(50);
    }
  }

  @Test
  void aHeldRunNamesTheVersionThatItPublishedFirst() {
    try (JobDriver driver = JobDriver.of(shrinkingAtMost(0.1, docs -> docs))) {
      publishAHundred(driver);
      driver.submit("docs", changes(0, 20, Change::delete));
      assertThatThrownBy(driver::run).hasMessageStartingWith("A check holds");
      driver.approve();
      driver.submit("docs", changes(20, 60, Change::delete));

      assertThatThrownBy(driver::run)
          .hasMessageStartingWith("Version 2 (input version 2) was published first. A check holds");
    }
  }

  @Test
  void aHeldRunKeepsTheAnswersThatItPaidFor() {
    var model =
        CostlyMap.of("model", Long.class, String.class, id -> "call " + CALLS.incrementAndGet())
            .version("1");
    Job job =
        shrinkingAtMost(
            0.1,
            docs ->
                docs.costlyMap(model, Doc::id, Doc.class, (doc, text) -> new Doc(doc.id, text)));
    try (JobDriver driver = JobDriver.of(job)) {
      publishAHundred(driver);
      driver.submitSnapshot("docs", changes(200, 210, Change::upsert));
      assertThatThrownBy(driver::run).hasMessageContaining("to 10");
      assertThatThrownBy(driver::run).hasMessageContaining("to 10");
      driver.approve();
      driver.run();

      assertThat(CALLS).hasValue(110);
      driver.checkAgainstRerun();
    }
  }

  @Test
  void aHeldRunQuarantinesNothing(@TempDir Path folder) {
    Job job = shrinkingAtMost(0, docs -> docs.filter(doc -> doc.text.charAt(0) > 0));
    Store store = Drivers.newStore(folder, 2);
    Runner runner = new ThreadRunner(store.storage(), 1);
    try (JobDriver driver = new JobDriver(job, store, runner)) {
      Engine engine = Lifecycle.engine(store, runner, new PoisonPolicy(5));
      publishAHundred(driver);
      driver.submit("docs", List.of(Change.upsert(new Doc(1, ""))));

      assertThatThrownBy(() -> engine.run(driver.job(), Mode.AUTO)).hasMessageContaining("to 99");
      assertThat(store.accepted()).isEqualTo(2);
      driver.approve();
      driver.submit("docs", List.of(Change.upsert(new Doc(2, "edited"))));
      assertThat(engine.run(driver.job(), Mode.AUTO).quarantinedRecords()).isEqualTo(1);
    }
  }

  @Test
  void retriesOfAnApprovedRunThatALaterBatchHoldsAddNoQuarantines(@TempDir Path folder) {
    Job job = shrinkingAtMost(0, docs -> docs.filter(doc -> doc.text.charAt(0) > 0));
    Store store = Drivers.newStore(folder, 2);
    Runner runner = new ThreadRunner(store.storage(), 1);
    try (JobDriver driver = new JobDriver(job, store, runner)) {
      Engine engine = Lifecycle.engine(store, runner, new PoisonPolicy(5));
      publishAHundred(driver);
      driver.submit("docs", List.of(Change.upsert(new Doc(1, ""))));
      assertThatThrownBy(() -> engine.run(driver.job(), Mode.AUTO)).hasMessageContaining("to 99");
      driver.approve();
      driver.submit("docs", changes(50, 100, Change::delete));

      assertThatThrownBy(() -> engine.run(driver.job(), Mode.AUTO)).hasMessageContaining("to 49");
      long accepted = store.accepted();
      assertThatThrownBy(() -> engine.run(driver.job(), Mode.AUTO)).hasMessageContaining("to 49");
      assertThat(store.accepted()).isEqualTo(accepted);
      assertThat(driver.rows("index", Doc.class)).hasSize(100);

      driver.approve();
      assertThat(engine.run(driver.job(), Mode.AUTO).quarantinedRecords()).isEqualTo(1);
      assertThat(driver.rows("index", Doc.class)).hasSize(49);
    }
  }

  @Test
  void aBoundedRunReachesTheBatchThatCorrectsItOrTheLastThatWasApproved(@TempDir Path folder) {
    Store store =
        Drivers.newStore(folder, 2, new Limits(1000, 2, 1 << 30, 1000, 4096, Long.MAX_VALUE));
    Runner runner = new ThreadRunner(store.storage(), 1);
    try (JobDriver driver = new JobDriver(shrinkingAtMost(0.05, docs -> docs), store, runner)) {
      Runnable lose90 =
          () -> {
            IntStream.range(0, 9)
                .forEach(i -> driver.submit("docs", changes(10 * i, 10 * i + 10, Change::delete)));
            assertThatThrownBy(driver::run).hasMessageContaining("from 100 rows to 10,");
          };
      publishAHundred(driver);
      lose90.run();
      publishAHundred(driver);
      lose90.run();
      driver.approve();

      assertThat(driver.run().version()).isEqualTo(3);
      driver.checkAgainstRerun();
    }
  }

  @Test
  void aMistakenCheckRefusesItsJob() {
    for (double share : new double[] {-0.1, 1, 10, Double.NaN}) {
      assertThatThrownBy(() -> Pipeline.graphOf(shrinkingAtMost(share, docs -> docs)))
          .hasMessageContaining("0.1 for a tenth");
    }
    Map.of("indx", "no such table", "index", "two checks")
        .forEach(
            (table, problem) -> {
              Job job =
                  pipeline -> {
                    shrinkingAtMost(0, docs -> docs).define(pipeline);
                    pipeline.expect(table).isEmpty();
                  };
              assertThatThrownBy(() -> Pipeline.graphOf(job)).hasMessageContaining(problem);
            });
  }

  @Test
  void randomHistoriesAreNotHeld() {
    assertThatCode(JobCheck.of(shrinkingAtMost(0, docs -> docs))::run).doesNotThrowAnyException();
  }

  private static void publishAHundred(JobDriver driver) {
    driver.submit("docs", changes(0, 100, Change::upsert));
    driver.run();
  }

  private static List<Change> changes(int from, int to, Function<Doc, Change> change) {
    return IntStream.range(from, to).mapToObj(id -> change.apply(new Doc(id, "text"))).toList();
  }
}
