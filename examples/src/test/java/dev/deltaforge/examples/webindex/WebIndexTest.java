package dev.deltaforge.examples.webindex;

import static dev.deltaforge.testkit.Change.delete;
import static dev.deltaforge.testkit.Change.upsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.codec.Utf8;
import dev.deltaforge.examples.Drivers;
import dev.deltaforge.examples.webindex.Extraction.Fetched;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WebIndexTest {
  @TempDir Path folder;

  @Test
  void fuzzedPagesComeAndGoAsInARerun() {
    Fuzz fuzz = new Fuzz(4);
    Random random = new Random(4);
    List<String> urls = new ArrayList<>();
    while (urls.size() < 300) {
      ByTheBook.normalForm(fuzz.absoluteUrl())
          .filter(url -> Url.parse(url).isPresent())
          .map(Surrogates::mend)
          .ifPresent(urls::add);
    }
    try (JobDriver job = Drivers.start(new WebIndex(), folder)) {
      for (int version = 1; version <= 6; version++) {
        List<Change> batch = new ArrayList<>();
        for (int line = 0; line < 100; line++) {
          Fetched page = new Fetched(urls.get(random.nextInt(urls.size())), Utf8.of(fuzz.html()));
          batch.add(random.nextInt(4) == 0 ? delete(page) : upsert(page));
        }
        job.submit("crawl", batch);

        assertThat(job.run(Mode.INCREMENTAL).mode())
            .isEqualTo(version == 1 ? Mode.FULL : Mode.INCREMENTAL);
        job.checkAgainstRerun();
      }
    }
  }

  @Test
  void evenADeleteNeedsAUrlWithANormalForm() {
    try (JobDriver job = Drivers.start(new WebIndex(), folder)) {
      assertThatThrownBy(
              () -> job.submit("crawl", List.of(delete(new Fetched("ftp://a.com/", Utf8.of(""))))))
          .hasMessageContaining("http:// or https://");
    }
  }
}
