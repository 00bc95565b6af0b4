package dev.deltaforge.formats.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.input.ReplacesSurrogates;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.run.Phases;
import dev.deltaforge.formats.export.Exporter;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportInputTest {
  record Point(int x, Optional<String> label) {}

  @ReplacesSurrogates
  record Sale(
      @Descending String name,
      long id,
      DayOfWeek day,
      BigDecimal price,
      boolean paid,
      Optional<Double> ratio,
      List<Point> points) {}

  private static final Input<Sale> SALES = Input.of("sales", Sale.class, "name", "id");

  private static final String AWKWARD =
      """
      {"name":"\\u0000\\n\\"\\ud83d\\ude00\\ud800","id":-9223372036854775808,"day":"MONDAY",\
      "price":1.50,"paid":true,"ratio":"NaN","points":[{"x":-1},{"x":2,"label":""}]}
      {"name":"","id":1,"day":"SUNDAY","price":1e3,"paid":false,"ratio":-0.0,"points":[]}
      {"name":"","id":2,"day":"SUNDAY","price":-1e-999,"paid":false,"ratio":4.9e-324,"points":[]}
      {"name":"","id":3,"day":"SUNDAY","price":0.00,"paid":false,"ratio":"-Infinity","points":[]}
      {"name":"gone","id":4,"day":"SUNDAY","price":1e999,"paid":false,"points":[]}
      """;

  @Test
  void aRoundTripKeepsEveryValue(@TempDir Path folder) throws IOException {
    try (Site from = new Site(folder.resolve("from"), SALES, "name");
        Site to = new Site(folder.resolve("to"), SALES, "name")) {
      from.file("first", AWKWARD);
      from.file("second", "{\"name\":\"gone\",\"id\":4,\"deleted\":true}");
      from.submit("first");
      from.records();
      from.submit("second");
      from.records();

      new Exporter(from.store, from.runner, from.job)
          .exportInputs(2, List.of("sales"), to.folder.toString());
      to.submit("sales");
      from.ingest.submit(Submission.fresh(), List.of(to.folder.resolve("sales")));

      assertThat(to.records()).hasSize(4);
      assertThat(to.store.head().tables()).isEqualTo(from.store.head().tables());
      assertThat(
              new Engine(from.store, from.runner, Phases.NONE)
                  .run(from.job, Mode.AUTO)
                  .changedRecords())
          .isZero();
    }
  }

  record Rate(BigDecimal percent, String name) {}

  @Test
  void aDecimalKeyKeepsItsScale(@TempDir Path folder) throws IOException {
    Input<Rate> rates = Input.of("rates", Rate.class, "percent");
    try (Site from = new Site(folder.resolve("from"), rates, "percent");
        Site to = new Site(folder.resolve("to"), rates, "percent")) {
      from.file("first", "{\"percent\":1.50,\"name\":\"low\"}");
      from.submit("first");
      from.records();

      new Exporter(from.store, from.runner, from.job)
          .exportInputs(1, List.of("rates"), to.folder.toString());
      to.submit("rates");

      assertThat(to.records()).hasSize(1);
      assertThat(to.store.head().tables()).isEqualTo(from.store.head().tables());
    }
  }
}
