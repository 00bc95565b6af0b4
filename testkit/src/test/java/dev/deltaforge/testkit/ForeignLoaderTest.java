package dev.deltaforge.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.api.input.Input;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The test kit sets the job's class loader as a server does, whatever the test's thread has. */
class ForeignLoaderTest {
  record Row(long id) {
    Row {
      requireOwnLoader();
    }
  }

  private final Job job = ForeignLoaderTest::define;

  @Test
  void aJobIsCheckedAndDrivenUnderItsOwnLoader() {
    Row row = new Row(1);
    try (var unused = ContextLoader.set(new ClassLoader(getClass().getClassLoader()) {});
        JobDriver driver = JobDriver.of(job)) {
      JobCheck.of(job).trials(1).run();

      driver.submit("rows", List.of(new Change(row, false)));
      driver.run();
      driver.checkAgainstRerun();
      assertThat(driver.rows("copy", Row.class)).containsExactly(row);
    }
  }

  private static void define(Pipeline pipeline) {
    requireOwnLoader();
    var rows = pipeline.input(Input.of("rows", Row.class, "id"));
    pipeline.output("copy", rows.map(Row.class, row -> new Row(row.id())), "id");
  }

  private static void requireOwnLoader() {
    assertThat(Thread.currentThread().getContextClassLoader()).isSameAs(Row.class.getClassLoader());
  }
}
