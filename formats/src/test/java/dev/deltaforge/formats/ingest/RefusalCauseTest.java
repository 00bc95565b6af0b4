package dev.deltaforge.formats.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.Submission;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A refusal names what is really wrong with its batch. */
class RefusalCauseTest {
  record Order(long id, String shop) {}

  private static final Input<Order> ORDERS = Input.of("orders", Order.class, "id").orderedBy("seq");
  private static final String NUMBER = "{\"id\": 1000010, \"shop\": \"Oslo\", \"seq\": 1}\n";
  private static final String TIME = NUMBER.replace("1}", "\"2020-09-13T12:26:40Z\"}");

  @TempDir Path folder;

  @Test
  void theFirstLineWithTheWrongKindOfOrderValueIsNamed() throws IOException {
    try (Site site = new Site(folder, ORDERS, "id")) {
      site.file("numbers.jsonl", NUMBER);
      site.file("late.jsonl", NUMBER.repeat(200_000) + TIME + TIME);
      site.file("early.jsonl", "\n" + TIME + NUMBER);
      site.file("times.jsonl", TIME);

      assertThatThrownBy(() -> site.submit("numbers.jsonl", "late.jsonl"))
          .hasMessageFindingMatch("has times .* line 200001 of \\S*late.jsonl");
      site.submit("numbers.jsonl");
      assertThatThrownBy(() -> site.submit("early.jsonl"))
          .hasMessageFindingMatch("has times .* line 2 of \\S*early.jsonl");
      assertThatThrownBy(() -> site.submit("times.jsonl"))
          .hasMessageFindingMatch("has times .* line 1 of \\S*times.jsonl");
    }
  }

  @Test
  void anotherInputsFileIsNoSnapshot() throws IOException {
    JobCode both =
        JobCode.of(
            "both",
            pipeline -> {
              pipeline.output("copy", pipeline.input(Site.PAGES), "url");
              pipeline.output("shops", pipeline.input(ORDERS), "id");
            });
    try (Site site = new Site(folder);
        Ingest ingest = new Ingest(site.store, both, 2)) {
      ingest.submit(
          Submission.fresh().withInput("pages"),
          List.of(site.file("a.jsonl", Site.pages(0, 3, "A"))));
      var orders =
          ingest.stage(
              "orders",
              "b.jsonl",
              StreamCompression.UNSTATED,
              new ByteArrayInputStream(NUMBER.getBytes(UTF_8)));
      var snapshot = new Submission("s", Optional.of("pages"), Submission.Kind.SNAPSHOT, false);

      assertThatThrownBy(() -> ingest.accept(snapshot, List.of(orders)))
          .isInstanceOf(SendAgainException.class)
          .hasMessageContaining("was read for the input 'orders'");
    }
  }
}
