package dev.deltaforge.formats.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.protocol.Submission;
import java.io.IOException;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot's bodies are compressed, as all are on a cluster, so its large ones travel packed. */
class PackedRecordsTest extends SiteTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void largeAndSmallRecordsOfOneBlockKeepTheirBodies(int seed) throws IOException {
    Random random = new Random(seed);
    Map<String, String> pages = new TreeMap<>();
    for (int round = 0; round < 3; round++) {
      StringBuilder rows = new StringBuilder("url,html\n");
      for (int page = 0; page < 300; page++) {
        String url = "u" + page;
        if (round == 0 || random.nextInt(1 + round) == 0) {
          pages.put(url, text(random));
        }
        rows.append(url).append(',').append(pages.get(url)).append('\n');
      }
      site.file("a.csv", rows.toString());
      site.submit(Submission.fresh().withKind(Submission.Kind.SNAPSHOT), "a.csv");
      assertThat(site.lastBatch().parts())
          .allMatch(part -> part.original() == null && !part.hasPlainBodies());
      assertThat(site.publish()).isEqualTo(pages);
    }
  }

  private static String text(Random random) {
    int length = random.nextInt(random.nextBoolean() ? 3000 : 80_000);
    return new String(random.ints(length, 'a', 'z').toArray(), 0, length);
  }
}
