package dev.deltaforge.formats.ingest;

import static dev.deltaforge.formats.ingest.Site.delete;
import static dev.deltaforge.formats.ingest.Site.pages;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.formats.source.LocalFile;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyCensusTest extends SiteTest {
  @ParameterizedTest
  @ValueSource(longs = {20_000, 1_000_000})
  void itFindsEachKeptOrPendingKeyThatIsNotMentioned(long keysInASlice) throws IOException {
    site.file("kept", pages(0, 90_000, ""));
    site.submit("kept");
    site.publish();
    site.file("pending", delete(0) + pages(90_000, 90_002, ""));
    site.submit("pending");

    var keys = new InputKeys(site.store, "pages", Site.PAGES.keyShape());
    try (var census = new KeyCensus(site.ingest, keys, keysInASlice)) {
      mention(census, pages(3, 90_001, ""));
      mention(census, delete(2) + delete("unknown"));
      assertThat(census.countUnmentioned()).as("the keys 1 and 90001").isEqualTo(2);
    }
    assertThat(site.store.accepted()).isEqualTo(2);
  }

  private void mention(KeyCensus census, String lines) throws IOException {
    census.mention(List.of(new LocalFile(site.file("mentions", lines).toString())));
  }
}
