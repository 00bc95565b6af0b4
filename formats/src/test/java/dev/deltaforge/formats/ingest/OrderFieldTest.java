package dev.deltaforge.formats.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.protocol.Format;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every format must give an ordered input's field, if only as a null. */
class OrderFieldTest {
  private static final Input<Site.Page> INPUT = Site.PAGES.orderedBy("seq");

  @TempDir Path folder;

  @Test
  void aCsvFileNeedsTheColumnButItsCellsMayBeEmpty() throws IOException {
    try (Site site = new Site(folder, INPUT, "url")) {
      site.file("without.csv", "url,html\na,old\n");
      site.file("with.csv", "url,html,seq\na,first,5\na,last,\n");

      assertThatThrownBy(() -> site.submit("without.csv")).hasMessageContaining("seq");
      site.submit("with.csv");

      assertThat(site.publish()).containsEntry("a", "last");
    }
  }

  @ParameterizedTest
  @CsvSource({"JSONL,5,new", "PARQUET,5,new", "JSONL,null,late", "PARQUET,null,late"})
  void anExportLoadsWithItsValues(Format format, String value, String winner) throws IOException {
    try (Site old = new Site(folder.resolve("old"), INPUT, "url");
        Site copy = new Site(folder.resolve("copy"), INPUT, "url")) {
      old.file("a.jsonl", line("a", "new", value) + line("b", "new", "null"));
      old.submit("a.jsonl");
      old.publish();
      String name = "export." + format.name().toLowerCase(Locale.ROOT);
      copy.file(name, old.export("pages", format));
      copy.file("late.jsonl", line("a", "late", "4"));

      copy.submit(name);
      copy.submit("late.jsonl");

      assertThat(copy.publish()).isEqualTo(Map.of("a", winner, "b", "new"));
    }
  }

  private static String line(String url, String html, String seq) {
    return "{\"url\":\"%s\",\"html\":\"%s\",\"seq\":%s}\n".formatted(url, html, seq);
  }
}
