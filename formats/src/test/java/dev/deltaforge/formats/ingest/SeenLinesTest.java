package dev.deltaforge.formats.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.Submission;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process that has seen a line's long string must read the line as one that has not. */
class SeenLinesTest {
  private static final String LONG = "<a href=\\\"#\\\">é\\u00e9\\n</a>".repeat(40);

  private static final List<String> VALUES =
      List.of(
          "'" + LONG + "'",
          "'" + LONG + "'",
          " '" + LONG + "'",
          "'" + LONG + "x'",
          "'" + LONG + "\\\\'",
          "'" + LONG.replace("é", "\\u00E9") + "'",
          "'short'");

  private static final List<String> ODD_VALUES =
      List.of("null", "7", "'" + LONG, "'" + LONG + "\\q'", "'" + LONG + "'x");

  @TempDir Path folder;

  record Page(String url, String html, Optional<String> text, Optional<Long> n) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void anyLineHasTheSameOutcomeWhetherItsStringWasSeenOrNot(long seed) throws IOException {
    Random random = new Random(seed);
    Input<Page> input = Input.of("pages", Page.class, "url");
    List<String> lines = Stream.generate(() -> anyLine(random)).limit(40).toList();
    try (Site warm = new Site(folder.resolve("warm"), input, "url");
        Site cold = new Site(folder.resolve("cold"), input, "url")) {
      for (int step = 0; step < 200; step++) {
        String line = lines.get(random.nextInt(lines.size())).replace("FETCHED", "" + step);
        try (Ingest fresh = new Ingest(cold.store, cold.job, 1)) {
          assertThat(outcome(warm.ingest, line)).isEqualTo(outcome(fresh, line));
        }
        if (step % 4 == 3) {
          assertThat(warm.records()).as(line).containsExactlyInAnyOrderElementsOf(cold.records());
        }
      }
    }
  }

  @Test
  void aSeenLineIsWrittenWholeOnceTheStoreHasLostItsRecord() throws IOException {
    try (Site site = new Site(folder)) {
      outcome(site.ingest, Site.page("a", LONG));
      Map<String, String> first = site.publish();
      outcome(site.ingest, Site.delete("a"));
      assertThat(site.publish()).isEmpty();

      outcome(site.ingest, Site.page("a", LONG));

      assertThat(site.lastBatch().parts().get(0).markers()).isNull();
      assertThat(site.publish()).isEqualTo(first);
    }
  }

  private static String anyLine(Random random) {
    List<String> fields =
        new ArrayList<>(List.of("'url':'" + random.nextInt(2) + "'", "'at':FETCHED"));
    fields.add("'html':" + anyValue(random));
    for (String name : List.of("html", "HTML", "text", "Text", "other")) {
      if (random.nextInt(5) == 0) {
        fields.add("'" + name + "':" + anyValue(random));
      }
    }
    if (random.nextInt(3) == 0) {
      fields.add(List.of("'n':1", "'n':2", "'n':[]", "'deleted':true").get(random.nextInt(4)));
    }
    Collections.shuffle(fields, random);
    return ("{" + String.join(",", fields) + "}\n").replace('\'', '"');
  }

  private static String anyValue(Random random) {
    List<String> values = random.nextInt(8) == 0 ? ODD_VALUES : VALUES;
    return values.get(random.nextInt(values.size()));
  }

  private static String outcome(Ingest ingest, String line) {
    try {
      var bytes = new ByteArrayInputStream(line.getBytes(UTF_8));
      ingest.submit(Submission.fresh(), "a.jsonl", StreamCompression.UNSTATED, bytes);
      return "accepted";
    } catch (DeltaForgeException e) {
      return e.getMessage();
    }
  }
}
